# A fault beside a copy into its file gave `SIGBUS` (partly open)

**How it showed.** Found by a tester of [another fix](copy-reserves-its-source.md), on one mount with no fault. Processes stored to their parts of a file while one filled its own with `copy_file_range`: 136 `SIGBUS` in 183 rounds. For a new file the race was known. That fix had opened it to files that had been mapped before.

**Cause.** After the daemon's copy the kernel discards the target's pages, with any stores. So a fill that began meanwhile must be refused, and the fault's next tries mostly lock the page before the copier does.

**Fix.** The copy is left to the kernel, which makes plain writes of it, if the target has been mapped, and has a descriptor that can be (`may_meet_faults` in `filesystem/src/requests/copies.rs`). `cp` has none.

**Tests.** `doubts::a_fault_outlasts_a_copy_into_a_file_that_has_been_mapped_before` and `copies_between_files_that_were_never_mapped_reserve_nothing`.

**Cost.** Such a copy goes through the source's pages, and reserves a source that is open with `O_RDWR`.

**Undone.** At first the kernel also made copies from `O_RDONLY` sources into files that had never been mapped. A tester of that fix got zeros in 21 of 1,633 copies beside a rewrite of the source, as `sendfile` always has. A wrong byte is worse than `SIGBUS`.

**What is left.** The daemon still copies into a file that has never been mapped.
`doubts::a_files_first_fault_outlasts_a_copy_into_it` is expected to fail. Its fault has real-time priority on the copier's core, so it needs no luck.

| Not built | Why |
|---|---|
| Have the kernel make the copy again, if a fill has come meanwhile | The second copy could undo another mount's write that came after the first |
| Fill the page all the same | A store to it would be discarded in silence, though its program had seen the copied bytes |
| Always leave the copy to the kernel | It [no longer copies zeros](truncation-shows-zeros.md) beside a rewrite, but still does beside a cut to the middle of a page, and it reserves the source |
