# The guide's backup lacked the credentials of a cluster that was started afresh

**Found by** a tester of the operator's tools.

**How it showed.** Every step succeeded, and no server of the trial could start. The trial's steps also named no `--cluster`, so their `fsck` checked the live cluster.

**Cause.** A second `deputy init` puts its keys into `credentials-ID`. The guide copied only `credentials`.

**Fix.** It copies all, and names the trial's file.

**Test.** `backups::the_guides_backup_has_the_credentials…`, which runs the guide's own line.
