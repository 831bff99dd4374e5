# A woken thread passed for one that had filed its reply

Found by a tester who looked for tests that fail by chance, and traced with kprobes.

**How it showed.** On emulated Linux 6.1, `a_rename_between_directories_that_waits_to_be_saved_unmounts_nothing` lost the mount below its directory in 3 runs of 36: once in about 1,900 renames.
The mount saw the renamer asleep and [opened the old parent](raced-lookup-unmounts.md#one-rule), 7 ms before the kernel moved the dentry. A lookup then came with the old parent and the new name, and was told "absent".

**Cause.** A thread that is woken in `wait_event` first sets its state to sleeping *again*, and only then tests its condition. If its processor stalls there, `/proc` shows it asleep.
That misled every use of "filed", on every kernel, and also the waits for threads that cut pages or copy from them.

**Fix.** One function says whether a thread sleeps (`Task::activity`), and all of those use it.

| Proof of sleep | |
|---|---|
| Two looks | Only rarer |
| `/proc/TID/syscall` | Exact, but it waits for a thread in `exec`, which may be waiting for the mount |
| **`wchan` names a function** | Chosen. The kernel gives none for a thread that is on a run queue. The state and the count of switches must be the same before and after |
| It has left a core as often as it has come to one | Chosen for mounts that may not read `wchan`. It misses a thread that is preempted in those few instructions, which takes `preempt=full` or `lazy` |
| Its voluntary switches have risen since the reply | That takes a read of `/proc` for each request, and the one sleep that follows may be the wait for that very reply |

The defence behind the rule now also knows the old parent with the new name. These siblings were found by reading, or by the simulator, and are mended too:

- A look that failed, as for want of descriptors, counted as "filed", "asleep" and "not cutting". Now it proves nothing, and is made again. A mount refuses to start if `/proc` hides other programs from it.
- A stall of a virtual processor is charged to the thread, all at once. So it must be seen to gain time in two looks, or in eight where a mistake would unmount something.
- The reader counted as having no request in hand whenever it slept, even for a lock.
- Whoever does not own the parent asks for its ACL between the getattr and the lookup, and was asleep in that. That request is now held like a getattr.
- The parent opened when a lookup was filed that had found the directory under a third name, though the renamer had yet to run.
- If another mount had replaced the rename's source, a lookup beside it was given the directory that had gone.

**Tests.** `a_thread_that_only_prepares_to_sleep…` and the next in `mount/src/task.rs`. In `kernel-cache/tests/races.rs`, `one_long_stall_of_its_processor…` and the four after it. The reader and the ACL have none of their own.

**Cost.** A look at a sleeping thread takes three reads, where it took one. A wait for a busy thread takes one more tick. From Linux 6.12 a thread can stay on its run queue for a while after it has gone to sleep, and is waited for meanwhile.
