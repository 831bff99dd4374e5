# No job started on a subdirectory's mount after a rename above it

**Found by** a tester of the clients.

**How it showed.** Another mount renamed a directory above the top of a `--subdir` mount. Each `deputy run` there gave 125 until it was mounted again.

**Cause.** The job looked for that top under the path in the kernel's table of mounts. Such a mount never looks the new name up, so that path stays old.

**Fix.** If no mount in its namespace shows the file system's root, the keeper asks the machine's mount for the present path, and gives that to the daemon. Public mounts and records go on using the table's, in which all views agree.

**Test.** `job_views::a_job_starts_on_a_mount_of_a_subdirectory…`.

**Cost.** One request to the machine's mount at the start of such a job.

**Not looked into.** The same tester once saw `ESTALE` from `deputy remove ../x` in a job that ran during the rename.
