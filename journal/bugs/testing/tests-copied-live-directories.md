# Tests copied directories that servers were changing

**Symptom.** `a_disk_from_the_last_moment_before_a_clean_stop…` failed once in CI, after two full runs had passed: `cp: cannot stat '…/log/stamp.new'`.

**Cause.** It ran `cp -a` on a running server's disk, and the server renamed a file between `cp`'s listing and its `stat`.

**The class.** A search for every copy, listing and measurement of a disk or a store found three more forms:

| Form | Why it can fail |
|---|---|
| `cp -a` of a paused server's disk, in five tests and two shared set-ups | A thread that is inside `rename` or `write` stops only when that call has ended |
| `until cp -a …; do :; done`, in 14 places | The retry hides the error, but merges several moments into one copy, which no snapshot could show |
| `find store …` beside running servers, in three tests | `find` fails on a mark that is deleted under it. `-ignore_readdir_race` does not cover a directory |

A server that a test runs in its own process may also write to the store after it has been stopped, since stopping waits for no call to the store.

**Cure.** `deputy_local::snapshot` fingerprints the directory before and after the copy, bytes included, and takes only a copy between two equal fingerprints.
Each file was then the same throughout, so the copy is of one moment. `deputy_local::files_below` lists what is there throughout. Plain `cp` is left only where every process is dead.

A real snapshot was the other option. It needs a loop device or a file system with reflinks for each test, and `fsfreeze` would stall the neighbours on the same disk.
