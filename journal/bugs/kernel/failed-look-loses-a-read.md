# A look at a caller that failed or was late lost its read

Found by testers of mappings and of jobs, and by one who looked for tests that fail by chance.

**How it showed.** A plain `read` into a shared mapping, `msync` and `fsync` all succeeded, and zeros were saved. It took another `mmap` of that file during the read, and either a mapped file whose path was not UTF-8, or a daemon that needed 2 s for its look in `/proc`.

**Cause.** "No mapped buffer" and "could not tell" were the same value, so nothing was [written through](../../decisions/kernel/only-mappings-use-pages.md#reads-into-mappings).

**Fix.** Paths [are no longer parsed](name-of-a-mapping-aborts-the-mount.md). The look has no time limit, and ends early only if its caller is killed. If any step fails, that read gets `EIO`, and the mount logs why (`await_memory` in `mount/src/shell/callers.rs`).
A longer limit would only have made the choice between a loss and an error rarer.

**Tests.** In `read_buffers`: `a_read_into_a_mapping_is_saved_though_its_caller_maps_a_file_whose_name_is_not_text`, and the three after it. They keep the list of buffers in a file, whose mount is paused or which is cut.

**Cost.** While a file of the mount is mapped through `O_RDWR`, reads give `EIO` if the daemon is out of descriptors, or if their user has [256 looks that never ended](../operating/unreadable-memory-ties-up-threads.md), or their process 16.
