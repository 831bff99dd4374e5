# Calls on a file with a mapped store can't be killed while the servers are away (open)

**How it showed.** Found by a tester of mappings. With the servers paused, `msync`, `read` and `close` of such a file outlasted `SIGKILL` until the outage ended.

**Cause.** The page's write-back waits for a lease or a right. It has no caller that a signal could reach, and the kernel waits for that page uninterruptibly.

**No cure has been built.** Only an answer ends the kernel's wait, and there are two:

| Answer | Why not yet |
|---|---|
| An error | It loses the stores. One program's death would make a loss of an outage that costs only time |
| Success, while the daemon keeps the bytes | The kernel then takes the page for clean, and may drop it. Every later fill, read, write-back, sync and close of the file, and the mount's exit, must queue behind those bytes, which need a bound too. A mistake there loses data silently, where the bug only delays a death |

The second is the one to try. `write_backs.rs` in `serve` has that order already for changes and unlocks.

**Test.** `doubts::an_msync_that_waits_for_the_servers_can_be_killed` is expected to fail.
