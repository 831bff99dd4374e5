# The name of a mapped file aborted the mount

Found by two testers, of mappings and of jobs.

**How it showed.** An ordinary user mapped a file that `/proc` showed as `/SYSV`, and read from the mount into shared memory. The daemon panicked, and everybody's unsaved work went with it.

**Cause.** The `procfs` crate parsed the caller's `maps`, and took the eight characters after `/SYSV` without looking whether they were there.

**Fix.** The mount parses the first five fields of each line itself, as bytes, and never looks at the path. The crate still parses `status` and `stat`, where the thread's name is the only text that a user chooses.
The kernel escapes its line breaks in the first, and the parser of the second goes by the outermost brackets, which are the kernel's.

**Tests.** `read_buffers::a_mount_survives_a_reader_that_maps_a_file_named_like_shared_memory`, and `a_mapping_is_parsed_whatever_its_path…` in `read_call.rs`.

**Cost.** None.
