# Entries that a full disk never wrote kept the others from electing

**Found by** a tester of replication and disks.

**How it showed.** Two healthy servers lost power beside a full one. They came back, and waited for an entry that only its memory held.

**Cause.** A report gave the end of the log, synced or not, and that became the others' floor. Its holder could not campaign.

**Fix.** A follower whose disk has stalled reports only what it has synced. It has acknowledged no more, so no more can have been committed with its help.

**Test.** `entries_that_only_a_stalled_disk_was_given_do_not_keep_the_others_from_electing`.

**Cost.** None.
