# A mapped file that only grew gave `SIGBUS`

**How it showed.** Found by a tester of mappings, with no fault. One thread extended a file with `ftruncate`, three stored below its end, and one called `stat`: 26 to 42 `SIGBUS` in 10 s.

**Cause.** The `stat` put the size in doubt, so the extender counted as cutting the pages to the old end. It slept on the last page, whose fill waited for it, and was refused until the kernel gave up.

**Fix.** A truncation does not count so if the kernel has the size that the file had just before, under the same right (`filesystem/src/requests/attributes.rs`). It then zeroes only what is zero in the file too. Two runs had no `SIGBUS` in a million stores.
Raising the kernel's size before the answer also ends them, but lets a store past the old end show. The last page can't be dropped first, since a truncation holds up write-backs.

**Test.** `doubts::stores_below_the_end_of_a_file_that_only_grows_all_succeed_beside_a_stat`.

**Cost.** One more call to the client core for each truncation of a file that may have stores.

## A log that several mounts append to

**How it showed.** The same tester had three mounts append to a log, and a program on each load its last bytes: 4 to 16 `SIGBUS` in 10 s, or `EIO` from `sendfile`.

**Cause.** We printed the stack of the thread that each refused fill had waited for. All 13 were the mount's own empty setattr, by which a round brings a size while appends have each `stat` discarded. It slept on the last page, to zero it from the old end.
Our guess had been a `stat` that filed a size which was old already.

| Tried | `SIGBUS` in 10 s |
|---|---|
| Raise the kernel's size before that setattr is answered, as for a `chmod`. The setattr still found a smaller one | 6, 16, 16 |
| **Hold the setattr until the round is over, and then refuse it.** It has the inode's lock, so the round's `stat` is taken | None in 12 runs, and no page was refused |

**Fix.** The second, for files of which a page has been filled (`settle_under_lock` in `filesystem/src/requests/hold.rs`). After 250 ms the setattr is answered as before, since the round may be waiting for somebody who waits for the lock.

**Test.** `doubts::the_end_of_a_log_that_three_mounts_append_to_can_be_sent_from_each`.

**Cost.** That mount's writes to the file wait for the round.

**What is left.** By reading, a page can still be refused if a round takes longer than that, as beside a starved thread.
