# A copy reserved its source

**How it showed.** Found by a tester of mappings. After `copy_file_range` from an `O_RDWR` descriptor, other mounts got `ETXTBSY` for the source. The target had once been mapped, and closed since.

**Cause.** The daemon leaves a copy to the kernel if the target may have pages, whose stores would be discarded. That flag outlived the mapping. The kernel's own copy fills the source's pages, which reserves it.

**Fix.** If no page has been filled since the target last had no descriptor, the daemon drops them and copies by itself (`filesystem/src/requests/copies.rs`). None of those can be mapped for stores.

**Test.** `copies::a_copy_to_a_file_that_was_once_mapped_keeps_no_other_mount_from_writing_its_source`.

**What is left.** A copy into a file that has been mapped, and has stayed open or is open for reading again, still reserves its source, as `sendfile` does.
