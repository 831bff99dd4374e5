# A killed mount waits for its own answer

**How it showed.** SIGKILL to a mount in a container left it in an uninterruptible sleep, until its connection was aborted by hand.

**Cause.** An exiting process only queues the closing of its files, and then the end of its mounts if it was the last in their namespace. The kernel works that queue from the end. So it unmounted first, which on `fuseblk`
waits for the daemon, whose `/dev/fuse` was not closed yet. The guardian would have ended that, but had been killed too. Being process 1 had nothing to do with it.

**Fix.** The daemon and the keeper each hold a descriptor of their mount namespace. That then ends while the queue is worked, and its unmounting comes after all that was queued.

**Test.** `containers::a_mount_that_is_killed_alone_in_its_namespaces_ends`, which failed without the fix. The keeper's part has none.

**Cost.** One descriptor.
