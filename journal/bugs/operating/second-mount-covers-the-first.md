# A second mount covered a live one, and `sync -f` missed its loss

**How it showed.** Found while testing the operator's tools. With fstab and the unit both in use, two daemons served one mount point. Running jobs wrote through the lower one and synced the upper, so `sync -f` and `deputy loss` saw nothing when the lower was evicted. And `mount.deputy` succeeded on any mounted point, whatever directory or options it was asked for.

**Cause.** `deputy mount` looked only for a dead mount. No test started one twice.

**Fix.** It refuses a mount point that is the top of a Deputy mount, or of a bind mount from one, unless that is dead. One that gives no answer for 10 s counts as live. A lock in `/run/deputy-mounts` is held from that look until the new mount is in place. `mount.deputy` asks the running daemon for its cluster, directory, `ro`, `suid`, `dev`, `sync` and `xattrs`, and fails unless they agree.

**Left.** Two mounts that start within the same few milliseconds, each with its own `/run/deputy-mounts`, don't share the lock. The guide has containers share that directory. `so_it_is_if_each_has_a_run_of_its_own` is expected to fail.

**Tests.** `second_mount::*`

**Cost.** Up to 256 empty files in `/run`. A mount can no longer be stacked on a live one on purpose, and `mount -a` fails on one that is paused, or whose socket is in another `/run`.
