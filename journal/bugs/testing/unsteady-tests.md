# Tests that failed now and then, or took long

| Test | Cause | Cure |
|---|---|---|
| `down_stops_everything_and_fails…`, 5 runs of 30 on busy cores | A bug. The mount exited before its driver had recorded the last loss, so `down` succeeded over lost work | Leaving waits for that. None of 60 |
| `an_override_beside_a_current_voter…`, one seed in hundreds | The chosen server crashed before its disk had the order | The command gives it again, for the same copy |
| `job_directories_spread…` | Probably a stall. One busy core does not fail it, but a pause of 0.9 s in one server does: moves give way after 0.5 s | It runs alone |
| `a_disk_that_stays_nearly_full…` | Since disks hold more, its disk was full only below about 1.5 GB, and its size depends on the logs | It takes more until the disk is full |
| `a_job_inside_a_job…` hung | Not reproduced in 140 tries. Its `pgrep` reads every process on the machine, which may be stuck in a paused mount | It looks only at its own |
| A server ended with status 0 during `up` | Only a signal does that, and no test was found that could send it | The log names the sender |
| `mounts_that_fill_the_cache_together…`, 9 runs of 400 on busy cores | A bug. One mount recounted the files while another had reserved room and not yet written | The ledger stays locked during the write: 0 of 400 |
| `each_change_in_a_claimed_tree…`, 1 run of 96 on Linux 6.1 | It compared a tick with the precise time. The stamp was 1.6 ms behind | It waits until a local file would get that time |
| `a_revoked_mount_loses…`, 1 run of 26 on busy cores | Its work was only told to linger. The first shard's lead changed hands a second after the start, and the work was saved | The store is away meanwhile |
| `a_mount_that_syncfs_does_not_reach_refuses…`, once on Linux 6.12 | Its mount exited with 1. By reading: SIGTERM overtook the release of a mapped file, which the kernel sends in the background, so the mount reported a loss that was none | It waits until the kernel's requests are answered |
| Tests that stop a job's daemon or Garage, by reading | SIGSTOP takes effect only as each thread next runs | One function waits for all threads |

`a_job_inside_a_job…` did not hang in 600 more runs on busy cores.

## Seeds that need a defence

One seed in thousands needs some of the mount's defences, and a list of such seeds went stale at each change of a core. A seed also chooses the settings and the kinds of program, and those don't go stale.
So the test now tries *variations* of one seed for each defence: the same kind of run, with other luck.

| Defence | Seeds that need it | Variations of the chosen seed |
|---|---|---|
| `AwaitCuts` | 1 of 1,500 | 2 of 100 |
| `AwaitReaders` | 0 of 300 | 6 of 100 |
| `SettleAppends` | 0 of 300 | 8 of 100 |
| `AwaitSizeForPages` | 2 of 1,500 | 0 of 100, and 1 of the 50 by which it was chosen |

After dozens more changes to the cores, all 18 were found in about 800 runs, 300 of them for the last. To choose a seed, try fifty variations of each that fails without the defence.

That went stale too for two defences, and the test took 434 s of a run on 32 cores. On one core `AwaitCuts` was not found in 100 s, nor `AwaitSizeForPages` in 130 s on a few. Each of the other 16 took 1 to 31 s.
Those two are now shown by the script that changes a file's mode beside another client's appends. Of 100 runs, 79 fail without the first and 4 without the second, and the test may try 1,000.

The search for the planted `RestartRecallTimeout` took 790 s of one core, and could have missed with all its 2,000 seeds. The fault that aims at it makes its first handover 3 s after it has paused a holder, and a patience is 2.2 s.
So a script in `scenarios/judges.rs` now has the oracle catch it. Its first two forms caught nothing, since no handover passes an absent client for 5 s after the first election.
The test of the defences now takes 133 s of processor time, and each script under 3 s. The price is that no test shows that random seeds would find these three.

## A guardian that was killed while it started

`subdir::only_an_existing_directory_is_mounted` hung once on Linux 6.1. The daemon had been killed, and its thread `finder` was waiting for an answer from it. The guardian should have aborted that connection.
By reading, the signal of its parent's death can come before that shell has set its trap, and then kills it. So the daemon now waits until the trap is set.

## Tests of servers, stores and operators

Each ran with three times as many others as there were cores, and again while one of its processes was stopped for 0.1 to 1.5 s every few seconds.

| Test | Cause | Cure |
|---|---|---|
| Any with a new cluster | In 1 start of 24 on busy cores, another server than the preferred one won the first election. It handed the lead over a second later, in the middle of the test | A first `deputy up` waits for that. None of 60 starts, with three shards each |
| `an_idle_shard_pins_no_dead_files…` | Its file was freed too early. By reading: its writer submitted 400 MB a second while the shard stalled, so the idle shard had a checkpoint | The writer waits for its numbers. The longest test of that crate also takes 5 s of processor time in place of 37 |
| `two_processes_run_one_farm`, with a stop of 1.1 s | The first process read the servers' counters 0.5 s before the start. It was late, so the other's first changes were in that reading, and seemed to be lost | It reads them 3 s before |
| `a_sole_replica_on_overlayfs…`, by reading | A job had ten seconds to start and save | It has the usual three minutes. The servers that it must not wait for stay down until then |

**A wrong guess.** Tests share one ext4 disk in memory, so one that writes gigabytes could stall the others' syncs. Beside three such writers the slowest sync took 0.09 to 0.17 s, with the journal or without it. That stays as it is.

**Not mended.** `a_leader_that_no_mount_reaches…` fails if its leader stops for 0.8 s during the 15 s in which it watches for a change of leader. It did so once, under a stop of 0.9 s. So `make test` runs it alone.
`silent_strangers…` gets EINTR if its own process is stopped, which nothing does in `make test`.

**What found nothing.** About 1,500 runs in which single threads of servers and mounts were stopped for 20 to 400 ms, several times a second. Fifteen runs of the checker's three tests on shared cores. The property tests with 20,000 new cases each.
