# A publication replaced a cache whose directory had been moved to safety

**Found by** a tester of whole trees. The cluster removed the archived version 30 s later.

**Cause.** The job used a descriptor of SRC's parent from its start.

**Fix.** It follows the path again before the clone and just before the exchange, and fails unless that leads to the same directory. It does not publish at the new place, since a user's sandbox was checked only for the old one.

**Cost.** Such a job gives 125, with its own work saved.

**Test.** `a_cache_whose_directory_has_been_moved_is_not_replaced`.

## A move after the last look

That window was taken for an instant. But the exchange waits for the kernel's lock for renames, and for other mounts' rights, so one paused reader makes it seconds long.

**Fix.** The keeper looks once more after the exchange. If the directory has been moved, it exchanges the two back, and fails. If anything but its own version comes back, another publication has met the same move, and that version stays as `.deputy-left-N`.
A check of the path in the exchange's own attempt would need the daemon to make it. A sandbox's [must go through the kernel](expiry-passes-a-read-only-mount.md).

**Cost.** The new version is in the moved directory for a moment. A move just after the exchange fails the job too. If the job dies between the two exchanges, the old version expires an hour later with `.deputy-new-N`.

**Test.** `sandboxes::a_cache_whose_directory_is_moved_while_its_exchange_waits_is_put_back`.
