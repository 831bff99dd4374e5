# The checker dropped its own lock

`deputy check` found "VIOLATION of Locks" in two runs of three on one machine, and in none of about twenty on another. Two mounts had each locked a file, read the same value and written, 15 to 18 ms apart.

## Wrong guesses

Quiet sessions, beats, custody and the flushes that claims had dropped were all new, and all suspected. Reading them showed nothing. Nor did 32,000 locked increments from 18 processes on six mounts, with `flock` and `fcntl`,
which checked in shared memory that nobody else was inside and that each read was fresh.

The story itself said more. It named a write as impossible, and no read. A stale read would have been named first. So the second mount had read before the first had written: both were inside.

## The cause

One read in eight goes through a mapping, for which the load opens the file a second time. It closed that descriptor at once. Closing any descriptor of a file ends all the process's `fcntl` locks on it, as POSIX orders.
So the load then slept for up to 20 ms, and wrote, with no lock. Deputy and the judge were both right.

| Eight sharers, `--rate 1000`, no faults | Before | With the descriptor kept |
|---|---|---|
| On tmpfs, with no Deputy, for 20 s: files with a lost update | 2, both locked with `fcntl` | 0 |
| On eight mounts, for 120 s: updates lost under `fcntl` | 6 of 638 | 0 of 568 |
| The same under `flock` | 0 of 517 | 0 of 532 |

The tests run at a tenth of that rate, where somebody else seldom wants the lock just then.

## The cure

A read returns its second descriptor, which stays open until the write is done. The judge is unchanged, and so is the share of reads that go through a mapping. Leaving mapped reads out under a lock would have been simpler, and tested less.
The simulator has programs of its own, which never did this, so it had nothing to miss.

## It still finds two real holders, but slowly

`IgnoreCustody` lets a second mount take a lock. With that planted, one run of each, for 60 s:

| Load | Violations |
|---|---|
| Eight sharers, `--rate 1000`, no faults | 4 |
| As in the tests: `--rate 100`, with faults | 0 |
| The same, if actors meet every 2 s to ask for the lock together | 5 |

So in `make test` it is the simulator that catches this bug. `make planted-bugs`, which runs longer, now has it too. The meetings are not in the load: their queues have not been tried beside distant mounts.
The first tries found nothing at any rate, since `DEPUTY_PLANTED_BUG` ignored that name and five others.
