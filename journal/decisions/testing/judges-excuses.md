# What the judges excuse

**Problem.** A reader of the judges compared each excuse with the documents, and found sixteen that were wider. Those for `SIGBUS` and for cached pages went first. These are the rest.

| Judge | Excused | Now | What showed |
|---|---|---|---|
| Oracle | A refused `LOCK_NB`, for any lock that was ever held, after any fault | For 1 s after the release. After a fault, that time stands still while the holder has unsaved work or no service | Nothing in 8,300 seeds |
| Oracle | A kernel's size, for 8 s after a fault | 2 s, as for a reader's clock | Seed 5795: a size too large after an append in two parts |
| Oracle | `NotAtEnd`, always | Only if the file ended elsewhere at some moment of the call | Nothing |
| Oracle | 2.5 s more for a change of size | 2.2 s | Nothing |
| Checker | `EINVAL`, if the new parent was ever inside | Not if a kept rename had moved it out | Nothing |
| Checker | Two short silences with the whole gap between them | The gap counts only if TCP's back-off could span it | Nothing |
| Checker | A job's 125, after any silence or a kill of the machine's mount | A silence that can evict, or a kill before the command began | Nothing |
| Checker | `ETXTBSY`, for 10 s after the close | 2.2 s with no fault | Nothing |
| Checker | Any failed `mmap` | Only `ENODEV` | Nothing |

**Left as they were.**

- The checker judges no size for 10 s after a change that took 1.5 s. From outside, a lost announcement looks like a starved kernel, which is a known issue that a busy machine brings by chance. The oracle sees the difference.
- It lets a directory's mtime move after its writer was killed. That is a known issue with a staged test.
- A silence of 1.3 s excuses an eviction, since the log of faults does not tell a pause from a cut, and TCP can double a cut.

**Seeds.** No seed had both mounts and an override. A second series, from 1,000,000,000, has. The first keeps its load. The second also found [a starved write](../../bugs/rights/write-starves-beside-full-buffer.md).

Of 8,300 seeds of that series, four more failed. 1000004903 was [a false cycle](../../bugs/shards/false-cycle-after-a-missed-move.md). In 1000006226 a mount was evicted that was 0.9 s away and cut off for 0.3 s, as it sent 75 batches again. In 1000005004 a create missed a wake-up, and 1000006047 has a slow `open`. [All three are traced](wait-verdicts.md#fresh-seeds-of-both-series).

**Guests.** The staged tests of sizes, appends, copies and moves now run on 6.1 and 6.12, though only one of those of appends in many pieces. All passed there, but for those that need shared mappings on 6.1. Those that race for thousands of rounds took minutes each under emulation, and run only on the host.
