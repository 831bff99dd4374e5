# A btrfs mount below the machine's vanished in a job

**How it showed.** Found by a tester of jobs. The job found the covered directory, and what it wrote to the local disk landed in the shared tree, with status 0.

**Cause.** To notice a mount that had gone since the table was read, the graft compared `st_dev` with the table's device. On btrfs they always differ. Any error on the way counted as "gone" too.

**Fix.** It compares the mounts' ids. A mount is left out only if a second reading of the table lacks it. Otherwise the job does not start.

**Test.** `jobs::a_mount_below_the_machines_stays_though_its_files_show_another_device`, with a file of an overlay, which needs no tools.

**Cost.** No job starts while a mount below the machine's can't be reached.
