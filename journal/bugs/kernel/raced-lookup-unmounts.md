# A lookup beside a rename or a `chmod` unmounted what was below

Found while testing the clients.

**How it showed.** On one mount under Linux 6.12, with no fault, one program polled a directory's name. Another renamed that directory, or took the poller's right to search its parent.
What was mounted below was gone in up to 50 tries of 50, and `getcwd` inside gave `ENOENT`. Linux 7.3 shows neither. It has [a rarer race](#on-73-a-lookup-ahead-of-the-answer).

**Cause.** Since [the timeouts went](stale-names.md), each step of a path revalidates its dentry, without the directory's lock. At any answer but the same node, `EINTR` or `ENOMEM`, the kernel drops the dentry and detaches its mounts.
The mount said "absent" as soon as the client core had made the rename, about the very dentry that the kernel was to move. And it said `EACCES` if the `chmod` came between the kernel's check and the core's.

**Fix,** before Linux 7.3 (`revalidations.rs`, `departures.rs`). A request does not say that it is a revalidation, but its caller's stack in `/proc` does.

- A revalidation of the old name gets the same node. Its caller found the dentry there before the rename returned, so that is fresh, unless another mount has used the name since. The core knows that it has not, if it has held the name throughout (`Departed`).
- A revalidation is not checked a second time, for files too. It reaches only a dentry that the kernel has. Any other answer leads to a real lookup, which is checked.

**Two siblings,** found by its author while mending that.

- A rename to a longer name still lost its mounts, in 17 tries of 50. By our reading, the kernel copies a request's name from the dentry only when the mount reads it, at the old length. That name has no end, and `fuser` refuses the request.
  So such a rename now holds the old parent's getattrs until it is filed, and first waits up to 50 ms for the threads that have just passed there. Then it was 0 of 100.
- At `EINTR` from a killed `rename` or `rmdir`, the kernel drops the dentry too. The mount now says `ECANCELED`, which the dying caller never sees.

A request can also come with the old parent and the new name. To spare that [brought a stale name](../jobs/claimed-directory-keeps-its-name.md), which is mended.

**Tests.** `kernel::a_rename_beside_lookups_of_the_old_name_unmounts_nothing` and the three after it, which `make test` runs on 6.1. In the simulator, `a_revalidation_beside_a_rename_keeps_the_dentry_that_is_moving` and the two after it.

**Why no judge saw it.** The model kernel has no mounts, and a dropped dentry gives no wrong entry. No test on a real kernel had a mount below.

**What that left.** The dentry was still dropped in these cases. Only the first has a test, `a_moving_dentry_is_kept_though_another_client_has_taken_its_old_parent`; the others are by reading.

- The mount loses its right on the old name before the rename is filed. To answer "found" without that right would be stale if another mount had made and removed the name meanwhile, and no shard keeps that history.
  To hold the recall until the filing would get a mount evicted for one starved caller.
- A revalidation is so late that the mount has used the old name again, or the new one in the old parent, or renamed another directory out of that parent. Or, for a longer name, it misses the 50 ms.
- The caller's stack is hidden, as without `CAP_SYS_PTRACE`. Then only a known directory is spared at a `chmod`, and only until the rename is answered.

**Cost.** Before 7.3, a lookup of a directory's last old name reads `/proc`, for as long as the mount holds that name. It may find the old name while the rename has yet to return, though another mount has seen the new one.
A directory's rename to a longer name takes 1 to 50 ms more if others have just searched its parent, and paths through that wait until its caller has run.
That wait has no limit, and no test. Beside a caller with 2 % of a CPU, another user's `stat` took up to 985 ms, where it had taken 83.

## One rule

All of those came from lookups that were on their way while the kernel moved the dentry, and had to be told from later ones afterwards. Now there are none (`departures.rs`).
Each rename of a directory holds its old parent's getattrs from when it is made until it is filed. It is answered once each thread that has passed there has run, and the mount has read what they sent.
So a lookup of the old name is a revalidation exactly if it was read before that answer. It needs no stack, no `CAP_SYS_PTRACE`, no limit of 50 ms, and no guess at a garbled name.
A thread is let in only while other mounts can't have used the old name, so "found" is never stale, whatever they do afterwards.

| Other options | |
|---|---|
| Let the recall wait for the filing, and require `CAP_SYS_PTRACE` | Leaves the starved caller, and ends mounts by ordinary users and in containers. Not built |
| Answer the unterminated request, and hold nobody | `fuser` answers it with `ENOSYS` before any of our code sees it, so that takes a fork. Nor would it do for a long name, which the move frees before it is copied. Not built |
| Give the dentry a timeout for the length of the rename | Then nobody revalidates it, and nobody is held. But it keeps that timeout under its new name, and 6.1 can't expire a dentry without dropping it. Not built |

**Tests.** `a_moving_dentry_is_kept_though…` and its two neighbours in the simulator starve the renamer and the searcher in turn, and ask whether the dentry was ever dropped. They used to ask whether a lookup that began after the rename
still found the old name. That lookup now waits, and finds nothing. On real kernels, `kernel::a_rename_beside_lookups…` has a mount without `CAP_SYS_PTRACE`, and a long name.

**Cost.** The wait behind a starved thread now applies to every rename of a directory before 7.3, and not only to a longer name. The kernel makes every change and every new name in that parent wait for the renamer in any case.

## The rule alone was not enough

On emulated 6.1 beside a busy host, `a_rename_between_directories_that_waits_to_be_saved_unmounts_nothing` failed in 6 runs of 35. A trace showed a lookup of the old name that was read just after the rename's answer, and found nothing.
So a thread had passed for having filed its reply when it had not. One way is known: a guest charges a thread for time in which the host ran something else, and 1 ms counted as enough.
But asking for 200 ms still left 3 failures in 31, so there is another, which is not traced.

Those threads now need 50 ms. And the old defence is back, behind the rule: a lookup that finds the old name absent gets the same node if its stack shows a revalidation. A mount that can't read stacks has only the rule.
That left 1 failure in 86 runs, of 30 renames each. A guess: a lookup that is read after the move comes with the new name and the old parent, which the defence does not match. [It was right](woken-thread-passes-for-asleep.md), and the other way is traced there.

## On 7.3: a lookup ahead of the answer

`exchanges::an_exchange_beside_lookups_unmounts_nothing` failed once, on a busy machine with Linux 7.3, where none of the above is switched on.

**Cause.** By its threads' stacks, that kernel follows a failed revalidation with a lookup under the parent's lock. That waits for the rename, and keeps the dentry if it gets the same node. But the mount gave it another.
A revalidation had been answered after the client core had made the exchange, and before the mount had noted that. It found each directory under its new name, which passed for another mount's move.
If the directory had last left that very name, `retire_moved` could then retire its node. Between two parents, the directory got a second node at once. How that comes to displace the first was not traced.

**Fix.** A lookup that finds a directory where a rename of this mount is taking it waits for that rename's answer, and looks again (`Reply::is_ahead_of_rename`). Its caller would have waited for the parent's lock in any case.
It applies to plain renames too, whose target is revalidated likewise. To switch `departures.rs` on for 7.3 would probably do as well, but brings its waits behind starved threads, and was not tried.

Threads called `stat` on the three names, on four cores that each also had a busy loop. The mounts below were checked and put back after every fourth exchange. Test builds, one run each:

| Mounts lost, of exchanges | Before | After |
|---|---|---|
| One parent, 3 threads | 4 of 17,526, and 0 of 43,016 | 0 of 48,388 |
| One parent, 12 threads | 17 of 16,971 | 0 of 16,697 |
| The test's mix, 12 threads | 0 of 71,716 | 0 of 73,007 |
| The same with `--sync`, which widens the window | 882 of 9,512 | 0 of 11,652 |
| That with 3 threads | 637 of 18,424 | 0 of 14,960 |
| Two parents, `--sync`, 12 threads | 108 of 6,394 | 0 of 6,581 |

**Test.** `an_exchange_beside_lookups_that_come_before_its_answer…` holds the window open by pausing the servers. It failed in 5 runs of 5 without the fix.
The simulator could not see this: its kernel drops the dentry at any failed revalidation, and has no mounts.

## What 73338cdf did

That unreleased commit met the same problem apart, and wrote what follows. Where its cure differs from the one above, [the merge](../../decisions/operating/merging-the-unreleased-work.md) left it out.

That left 1 failure in 86 runs, of 30 renames each. A guess: a lookup that is read after the move comes with the new name and the old parent, which the defence does not match.

### Asleep only in name

A ring of events in the daemon caught it. The renamer was seen running, 0.7 ms later asleep, and the parent opened. Then two lookups came with the old parent and the new name. So the guess was right, but only the effect.

The cause is the loop of `wait_event`. A thread that is woken first sets its state to sleeping *again*, and only then tests its condition. Pending interrupts are taken just there, which lasts milliseconds under emulation.
So each thread that gets a reply looks asleep for a moment before it files it. That misled every use of "filed", on every kernel, and not only this one.

| Proof of sleep | |
|---|---|
| Two looks | Only rarer |
| `/proc/TID/syscall` | Exact, but it waits for a thread in `exec`, which may be waiting for the mount |
| **`wchan` names a function** | Chosen. The kernel gives none for a thread that is on a run queue |
| It has left a core as often as it has come to one | For mounts that may not read `wchan`. It misses a thread that is preempted in those few instructions |

`a_thread_that_only_prepares_to_sleep…` shows it without emulation. Four lesser holes, found by reading on the way, are closed too:

- Whoever does not own the parent asks for its ACL between the getattr and the lookup, and was asleep in that. That request is now held like a getattr.
- A stall of a virtual processor is charged all at once. So a thread must now be seen to gain time in eight separate looks.
- The reader counted as having no request in hand whenever it slept, even for a lock.
- The second defence now knows the old parent with the new name.

A program in C that made the same race, on a machine-wide mount, lost nothing in 3,400 renames. The test itself, with the second defence off, failed in 2 runs of 10.

#### Without `CAP_SYS_PTRACE`

The last row's gap is real. Two processes on one core called `waitpid` with `WNOHANG` without end, which never sleeps, and one was looked at 3,000 times, on Debian's 6.1:

| Taken for asleep | `preempt=voluntary`, the default | `preempt=full` |
|---|---|---|
| By its state | 147 | 263 |
| By its counts of switches | 0 | 204 |
| By `wchan`, probably while it was being loaded | 1 | 1 |

That program spends much of its time in the window, where a caller spends a few instructions for each reply. No cure was found. These were thought through, and not built:

| Idea | Why not |
|---|---|
| Another file of `/proc` | `wchan`, `stack`, `syscall` and that field of `stat` all take the right to trace. `status`, `sched` and `schedstat` don't say whether the last switch was voluntary |
| Wait for the count of voluntary switches to grow | A thread that is asleep again at the first look would be waited for until it next runs, which may take the mount's answer to another |
| Read that count before each reply | A read of `/proc` for each request, and the one sleep that follows may be the wait for that very reply |
| Read `wchan` with the thread's own ids | That leaves out setuid programs, and those with more capabilities |
| Refuse to mount without the capability | Exact, but the documents promise such mounts |
| Refuse only writable shared mappings there | SQLite's write-ahead log must work on them. The unmount and the old attributes would stay |

It stays a known issue, and is no limit. The kernel does give the fact, to a mount with the capability. And the same look decides when a thread has finished cutting a file's pages to a new size, so a mistake might drop a store that `msync` then confirms.

### The wrong directory was spared

The simulator found a stale answer in the rule itself. Another mount replaced the source between the kernel's lookup and the rename. The core moved the new directory, but a lookup beside it was given the old one, which had gone before that lookup began.
A dentry is now spared only if the core has moved that very directory (`a_renames_source_that_another_mount_has_replaced…`).

### The parent opened too soon

Seed 1851 at 0655f393 had a lookup find a directory under a name that it had lost a second before. A starved searcher had held the rename's answer back, and another mount had moved the directory on, to a third name in the old parent.
The searcher found it there, and that reply also counts as taking the dentry from its old name. When it was filed, the parent opened, though the renamer had yet to run. Now only the renamer's filing opens it (`a_renames_old_parent_stays_shut…`).
