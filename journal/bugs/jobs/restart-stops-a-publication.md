# A user's cache was not published after a restart of the machine's mount

**Found by** a tester of the fixes, in [the one for expiry and read-only mounts](expiry-passes-a-read-only-mount.md). No release had it.

**How it showed.** Something was mounted anywhere on the machine's mount, and that was restarted during a user's job. `deputy job finish` then gave 1, with `ENOTCONN`.

**Cause.** The keeper makes such a user's exchange through the user's own view, whose connection had ended.

**Fix.** If that view says `ENOTCONN`, the exchange goes through the job's own mount, but still from the user's namespace. The job's daemon so reads that namespace's table. A dead view keeps its mounts there, and nothing can be renamed on it. Those and the mounts on any new view count [by their names](namesake-stops-a-publication.md).
A view that has only been unmounted does not take this way, since a user may be able to bring that about.

**Left.** The job's connection can't stop a rename on the new one between the look and the exchange. That takes a sandbox which has been given its mounts anew, on the new connection, during the job. It is by reading, and holds between any two Deputy mounts of a machine.

**Tests.** `sandboxes::a_sandboxs_cache_is_published_after_a_restart_of_the_machines_mount`. `no_restart_has_a_cache_replaced_into_which_a_sandbox_has_moved_its_mount` shows that the protection stays.
