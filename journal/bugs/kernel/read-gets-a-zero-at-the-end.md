# A read got a zero that was never in the file

**How it showed.** On a busy machine, `sizes::threads_that_read_a_file_see_all…` read a zero in place of a byte that another mount had just appended. That took about 3 runs in 100 with many at once. At 5767cf2 none of 100 did.

**Cause,** by reading. The kernel takes hold of a page, and then looks at the size. A thread that loses its processor in between copies the end of a page that has since been dropped.
The race is old, and docs/SEMANTICS.md admits it, so the simulator's oracle allows it. [Dropping the pages at each handover](copies-from-old-pages.md) probably made it likelier; the commit was not sought.

**Fix.** After it has dropped the pages, a round waits until each of the file's latest readers has slept, run for a millisecond, or begun another read. Only then is the size raised (`mount/src/shell/readers.rs`).
A size that a lookup brought waited for none. Now the kernel is made to discard a lookup's attributes for an open file, until the round has got that far.

**A bug that the fix brought.** The wait had no limit, so a user who starved a thread of their own held up root's `read` for 7.3 s. It now ends after half a second, and a reader that is starved for longer can still get the zeros.

**Tests.** That one, unchanged: beside each other, the build without the fix failed 3 runs of 100, and the one with it none of 180. That was before the limit. And `readers::tests`, and for lookups `kernel-cache: a_lookup_brings_an_open_file_no_new_size…`.

**Cost.** A change of size reaches the kernel up to half a second later while a thread that has read the file is waiting for a processor.
Such a lookup takes one notification.

**Still open** for a reader that is starved for over half a second, or is not among the latest 256. `a_size_waits_for_a_reader_that_is_starved_for_seconds` and `…_among_hundreds` are expected to fail.
By reading, the answer to a change such as `chmod` passes readers too, since the kernel never discards that. So does a second append that the mount hears of in mid-round.

No full cure was found. `filemap_read` takes no lock between the page and the size, and tells the mount nothing when it is done.

| Not built | Why |
|---|---|
| Wait without limit | That was the bug above |
| Put the new bytes into the old page, with `FUSE_NOTIFY_STORE` | That page is dropped before the right goes, when they don't exist yet. Keeping it would show mappings old bytes |
| Bypass the page cache | That ends the race, but such a descriptor refuses shared mappings. [The flag that allows them](../../decisions/kernel/open-modes.md) allows them all |
| Remember every reader | Each change of size would then read `/proc` for each thread that has ever read the file |

**Seen again,** on emulated 6.1 and 6.12 and an overloaded host. With both mounts appending, 6 reads of about 420 had zeros, in builds from before these last fixes too. On 7.3 none of 29,000 did. That was not traced: the mount's own append may raise the size over a page that has been read.
