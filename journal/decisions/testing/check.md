# The black-box checker

[docs/PROMISES.md](../../../docs/PROMISES.md) says what it checks. This is why it is built that way, and what it has shown.

## Judging changes that may vanish

A linearizability checker is wrong for Deputy: an unsaved change may be seen by its own mount and then be gone. Checking only
what was synced is too weak: a stale cache answers wrongly long before anybody syncs. Two ideas gave an exact rule.

- **A sync speaks backwards.** By promise 4, a change that is followed by a successful `syncfs` was never lost. So it binds from the
  moment that it returned. About 97% of changes are settled that way, and judged as in an ordinary file system.
- **The rest are ghosts or real.** The search gives each register a second value that only one mount sees. What one register
  proves about a change is carried to the others, which is how half a rename or a hole in a prefix shows.

No library was usable, because of the ghosts. The search is per name and per cell, so it is cheap: 881,742 calls took 2.6 s
(7 s of CPU) and 8.7 MB of records. That run was on tmpfs, as a test for false alarms, and had none.

With clocks uncertain by 50 ms, the first search gave up: a mount repeats a cached read hundreds of times in that span. Repeats
are now left out when more than 64 calls are under way on one register; so are those during one long change of their own mount. Leaving out a read can't cause a false alarm.

## Injecting faults

- **Network.** TCP relays can't lose packets in one direction, and this kernel has no netem. A TUN device in each node's own
  namespace can do both, and needs no firewall.
- **Power.** SIGKILL loses nothing that was written, so it can't test a sync. Shutting down ext4 on a loop device does. It
  assumes a disk without a volatile cache: what reached the loop device survives.
- **Wrong guess:** that unmounting such a disk ends it. A mount namespace that any other process had made meanwhile kept the dead
  file system alive, `mount` found it again, and a server stopped with `EIO` after 395 s. The image is now copied in that case.
- **Store.** `fsfreeze` would leave unkillable processes, and a frozen file system if the checker died. fanotify leaves neither.

- **Wrong guess:** one queue of delayed packets for each sender. A 6 s delay to one mount then held up another's 17 ms, which got
  it evicted with no excuse in the log. Packets now leave in order of when they are due.
- **Wrong guess:** that each recording process may tie the monotonic clock to the wall clock by itself. A virtual machine stepped its wall clock
  (500 µs every 125 ms when measured), so a listing seemed to show a file 0.2 ms before its creation. A mount's processes now share one offset.

## As strict as the promises

The checker passed c8da5ff for hours, while people outside got wrong answers from it. It had been written from SEMANTICS.md, and
had taken over that document's excuses. Its load and faults had gaps in the same places. These rules replaced them:

| Was | Is |
|---|---|
| A sync spoke for its own process, and a failed one wiped the slate | A sync speaks for the whole mount, and only dealing with the loss wipes it |
| Prefix ended once anybody had been told of a loss | It holds until the loss is accepted, for new entries in a directory that is not shared |
| `EBUSY` had two excuses | It has none |
| A wait was the longest stretch without a new fault; a deaf mount got 2 s more | A wait is a sum, and other mounts' faults are not looked at |
| Any fault of a server excused all waiting | Not while probes show that every shard serves, nor for over 10 s where one server is lost |
| A stalled store excused all waiting | Not for names and attributes that are saved |
| Directories' times were not read | They must differ across a change |

Three rules now allow something that they did not, because the promises or the design of losses require it:

- Removals, and other names in a shared directory, may follow a loss that has not been reported yet.
- `EIO` from an eviction may hit any call until a `syncfs` succeeds, not only an `fsync` on a directory.
- A silence of 0.2 s, not 1.3 s, may cost a mount its unsaved work, but only while the record shows a read that had been waiting for 3 s. If a second
  mount fails 4.4 s into a reader's wait, no system can both answer in time and be patient. The old rule reported three such evictions in 36 runs.

**How to know that a shard served.** With a new leader every 3 s, the log of faults excuses every moment. We considered three kinds of evidence.
`deputy status` called a leader healthy that no client reached. Other calls' answers may come from a cache. That left probes: a `chmod` and an
`fsync` on every shard, from the reader's own mount. Only two mounts make them, since they keep streams flushed and so shrink what can be lost.

**Why a reader of its own for the store.** Soon after an outage begins, the ordinary processes are stuck on contents or in a sync, so none is left to
read a name. And once another mount has read a file, its writer holds no right that could get stuck. So each probe is read by the other mount, once.

**Wrong guess:** that the old storms would lose enough work. A batch is saved within milliseconds, so 90 s of them gave 2 or 3 losses. Stalling a
mount's store just before it is paused gives 13 or 14.

The new checker against c8da5ff's file system, seed 1, 45 to 60 s each, on a busy machine:

| `--storms` | Violations |
|---|---|
| `losses` | 70 of a sync that succeeded over a lost change |
| `store-alone` | 22 errors; the ones shown were `EBUSY` |
| `mount-without-store` | 10 errors in the first 30 s, likewise |
| `elections` | A listing waited 23.6 s, in 18.5 s of which every shard served |
| `hidden-leader` | Readers waited out all 20.6 s, and a mount that was never harmed gave `ESTALE` |
| `second-restart` | 23 reads waited too long; the ones shown, until the first server was back |
| `mounts` | 12 stale mtimes, and 11 of a sync that succeeded over a lost change |

A hole in a prefix did not show there under its own name, since a successful sync vouched for the lost part first. So we took the new code, and let damaged
directories take entries again. 90 s of `losses` then gave 13 violations of Prefix, and no other.

## A failure whose output was lost

`deputy check --seconds 120 --seed 176621947` once failed at c8da5ff on an overloaded machine, and nobody kept what it said. Every run now writes
`report.txt`. We then ran c8da5ff's own checker 236 times, 120 of them with that seed, on twelve four-core machines: one to four checks at once, beside
up to 64 busy loops and two writers, at load averages of about 24 to 80. Three runs failed, each by the file system's fault.

| Seed | What the judge proved | Cause |
|---|---|---|
| **176621947** | `stat` showed a size from before another mount's write, which had returned 260 ms earlier | A second process on the reader's mount was truncating the file. Meanwhile the kernel ignores the size in the mount's answer, and shows the last one that it knew. |
| 1205 | A listing waited 8.4 s | A paused mount woke up deaf, and was never evicted; presumably it renewed its lease before it could know |
| 6108 | A listing waited 8.3 s | First for a dead mount, then for a live one that was stuck in an `rmdir` while cut off from one server |

We can't know that the first is the failure that was lost. Once understood, it took two mounts, and neither a fault nor overload, to repeat: 80 stale `fstat`s in 273 tries. `strace`
showed the mount answering with the right size. Trying its neighbours found worse: a `read` beside a one-byte `write` on the same mount stopped at the old end
113 times in 117. The load seldom has two processes of one mount on one file, just after another mount has extended it.

## Planted bugs

`make planted-bugs` at dd645b5, seed 1, on a busy machine. A run is judged every 30 s, so that is the least.

| Bug | `--storms` | Caught after | As |
|---|---|---|---|
| AnswerBeforeSync | all | 95 s | Saved |
| ReorderReplay | all | 33 s | Prefix |
| SkipRecall | all | 34 s | Fresh |
| SwallowError | all | 33 s | Loud |
| ReuseRange | all | 93 s | Unique |
| ReportLossOnce | `losses` | 32 s | Loud |
| AnswerBehindStore | `store-alone` | 32 s | A read of what was saved waited 9.1 s for the store |
| RestartRecallTimeout | `elections` | 62 s | A reader waited 14.4 s while every shard served |
| KeepUnreachableLeader | `hidden-leader` | 33 s | A reader waited 10.6 s beyond the 10 s for going on without a server |
| KeepDeadVoter | `second-restart` | 63 s | A reader waited 16.8 s beyond the second server's recovery |
| StaleDirTimes | all | 34 s | A directory changed, but not its mtime |

The three bugs of waiting share their heading with [what is still open](#with-the-strict-rules), so the script could pass by luck. We read the stories of
an earlier run, and each showed the planted cause. The other variants of `Bug` are not run here.

From outside, a change that was lost looks like one that a stale cache hides, so two headings name several promises. A bug may also
break another promise first. The script once accepted that; it now runs on until the bug's own promise is named.

## What it found

The causes and fixes are in [bugs.md](../../bugs/testing/first-finds.md) and [moved-directories.md](../kernel/moved-directories.md).

| Finding | How often | State |
|---|---|---|
| A listing of several writers showed a state that never existed | 3 in 63,000 listings | fixed |
| A removed name could still be opened after the mount's own rename | once | fixed |
| The same with `--sync`, after a rename that waited to be saved | 7 times in 35 minutes | fixed |
| A read gave EOF after another mount's write had returned | 1 in 2.5 million calls; first seen on separate machines | fixed |
| `EBUSY` for a holder that was dead | about once in 100 faults | fixed |
| Two silent mounts cost two recall timeouts in turn | about once in 100 faults | fixed |
| A reader waited 7 to 11 s: for a deaf mount that renewed, for a slow one twice, for kernel caches after an eviction | each once in 300 to 2,700 faults | fixed |
| `ESTALE` or `ELOOP` on a directory that another mount had moved | about 15 times an hour | fixed |
| Requests outlived a store's power cut by 13 s | 4 cuts in 6; only on separate machines | fixed |
| `EBUSY` behind a mount that heard everything 4.5 s late | twice in about 5,000 faults | fixed; we first took it, wrongly, for fixed already |
| A write that was refused with `EBUSY` could still be read on its own mount | once in 2,700 faults | fixed |
| `EINVAL` on moving a directory into its former child | always | documented |

## Rules that were changed

Each change was read by someone who had not made it.

- **Loosened, with SEMANTICS.md, and since [taken back](#as-strict-as-the-promises),** where the system was not changed: `EBUSY` behind a live mount's change across shards, and 2 s more for a
  holder that can still send. The first is wider than the text, because which inodes a change holds can't be seen from outside, so every
  verdict counts its uses. A third, for `ESTALE` on a moved directory, went with the bug.
- **Wrong, and replaced.** A mount may see its own write while that is still under way: the kernel caches the bytes before the mount hears
  of them. A lost write may fail the `fsync` of a directory that is newer than the loss. Reading a growing log to its end was timed as one call.
- **Tightened.** Times and the targets of symbolic links are now judged, and `EINVAL` needs a reason.

These changes to the tests on real mounts were checked by a second reader as well:

| Change | Verdict |
|---|---|
| `sudden_distance_costs_nothing_but_slow_reads` | It adds to `make test`, but **excuses a miss of promise 3**, which the README states. It passed a read of any length, and a run that broke off after an interim verdict. Now a read has the 30 s of any other call, and the run must reach its verdict |
| `DEPUTY_TEST_SLOWDOWN` stretches timeouts fourfold in emulated guests | The same assertions. Sleeps that must outlast a timeout are derived from it. But old kernels are not tested at the default timeout by `make test` |
| Five tests have a longer recall timeout, and one repeats its set-up until a purge has blocked | None is about that timeout. A hang or a wrong error in any attempt still fails |
| `trap_36` accepts a wait in `folio_wait` | That only says when to go on. `syncfs` must still not return, and the file must survive the mount |
| The farm's worker unpacks 100,000 files when its store goes (5aad72f) | It makes sure that there is work to lose. The same assertions |
| fsck accepts an extent into a shared pack | No shard claims such a pack. The extent must still end within its file, and be readable |
| Churn has a grace of 1 s for shared packs | Needed for a test of minutes. No test on real mounts waits out the default of 180 s |
| Tests that take the store away, and half of the checker's mounts, upload even small writes | Otherwise they would have nothing to lose or to wait for. So the tests of loss, order and `syncfs` do not run at that default, and the checker still excuses a small `fsync` that waits for the store |
| Churn overlooked the censuses in the store | Needless, since they go with the last shared pack. Taken back |

## Runs

    deputy check DIR --seconds 3600 --seed N --keep-going

With 3 servers, 4 shards and 8 mounts; "large" is `--servers 5 --shards 8`. Each of these had an eight-core virtual machine to itself.
Those under an hour were stopped for a newer commit, without the final read-back and `fsck`.

| Commit | Seed | Minutes | Faults | Violations |
|---|---|---|---|---|
| d198eb6 | 101 | 60 | 1,236 | 21 errors, 6 waits, and 1 false alarm about a mount's own write |
| d198eb6 | 102 | 15 | 325 | 4 errors |
| d198eb6 | 103, large, 1 mount with `--sync` | 15 | 316 | 1 stale name, 1 error |
| d198eb6 | 103, large, 3 with `--sync` | 20 | 409 | 6 stale names, 7 errors |
| d198eb6 | 104, large | 8 | 177 | 1 error |
| c3c1d79 | 102; 103, large, 1 with `--sync` | 7 each | 171; 164 | none |
| ac41735 | 101; 103, large, 3 with `--sync` | 23 each | 484; 475 | none |
| 7dfabc2 | 101 | 42 | 897 | 1 refused write that could be read, 1 wait |
| 7dfabc2 | 102 | 42 | 887 | 5 `EBUSY` at one moment, 1 wait |
| 7dfabc2 | 103, large, 1 with `--sync` | 42 | 885 | none; the judge gave up on one name, and passed the same record once mended |

Four earlier runs of 9 to 32 minutes, on an overloaded machine, all failed (14a6b56 to 2c17515; 1,739 faults).

### The last runs with the old rules

Commit 1367715, with the same seeds. The two hours shared one 32-core machine, at times with `make test`; the others had eight cores each.
Each run ended with a power cut on everything, the read-back and `fsck`, and passed.

| Seed | Minutes | Faults | Calls | Changes shown lost, all loudly | `EBUSY` excused by a change across shards | Longest wait of a reader | Violations |
|---|---|---|---|---|---|---|---|
| 101 | **60** | 1,235 | 10,192,279 | 1,022 | 1 | 5.0 s | none |
| 102, large, 1 with `--sync` | **60** | 1,264 | 10,268,052 | 824 | 1 | 5.1 s | none |
| 101 | 40 | 856 | 7,263,642 | 536 | 12 | 5.0 s | none |
| 102 | 40 | 865 | 6,552,355 | 603 | 5 | 5.0 s | none |
| 103, large, 1 with `--sync` | 40 | 858 | 7,827,039 | 472 | 0 | 5.0 s | none |

A seed fixes the faults but not how they meet the load, and each bug of 7dfabc2 showed once in about 2,700 faults. So these 5,078 faults
are modest evidence that the last fixes work, and do not show that no bug as rare is left.

`make demo` and `make test` (454 tests) passed from a fresh clone. Since 1367715 only tests, documents, an example and two lines of the judge have changed.

### With the strict rules

Two to four checks at once on each of eight four-core machines, some beside busy loops and writers; debug builds, and a different seed each.

| Code | Runs | Clean | Reads that waited over 6 s | Other violations |
|---|---|---|---|---|
| A draft of 3393b9a | 16 of 150 s, 20 of 330 s | 8 | 95, up to 11.7 s | 1 stale mtime; 3 evictions that the rule on short silences now allows |
| 3393b9a | 20 of 360 s, 2,646 faults | 14 | 8, up to 10.4 s | none |
| f891afb | 22 of 480 s, 3,840 faults | 15 | 12, up to 8.9 s | none |

**So Deputy does not yet keep the bound on a reader's wait.** At f891afb these were open:

- When mounts fail one after another, a writer sits out the lease of each. A reader waits behind that writer, at the shard, or on the kernel's lock of the
  directory if they share a mount. The later victims had mostly been waiting for the same right, and got it after they had failed.
- A mount that one shard has evicted gets a new timeout at the next.
- Twice a reader seemed to start its wait again with a new leader. One of those was the minute that `make test` runs, in one run of 25.
- A `stat` or `read` uses the old size while another process on its mount truncates or writes the file ([above](#a-failure-whose-output-was-lost)).
- Once, a directory kept its mtime after an `unlink` on the same mount. An `fstat` had been under way across the `unlink`, and the kernel seems to have
  cached its answer afterwards. 11,936 tries in a loop did not repeat it.

### After fencing went

Release builds, one to three checks at once on each four-core machine. Some rounds had only storms that hit mounts. No final verdict had a wrong answer.

| Code | Runs | Clean | Longest read |
|---|---|---|---|
| 4eefa82 | 27 of 200 s, 27 of 480 s | 46 | 8.8 s |
| d64e84c, with extra logging | 45 of 240 s | 38 | 6.6 s |
| 3ee5ee2 | 45 of 300 s | 41 | 6.3 s |

The bound is still not kept. Most of what is left has three mounts failing in turn. Once, one dead mount and a change of leader were enough (6.6 s): the new leader
had promised that mount a whole lease.

Two mistakes were the judge's. While a run goes on, it believed a `syncfs` though another process had not yet recorded its `deputy loss --accept`, and raised
a false alarm in 2 of 27 runs. And a first rule on `EIO` from reads forgot that removing one name of a file changes the file.
