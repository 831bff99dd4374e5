# The simulator's oracle

## The problem

A checker that sees only calls and answers has to search for an order that explains them. Here an eviction takes back a suffix of
one stream, at a moment that no caller sees, and forty calls may wait at once. We expected such a search to be slow or lenient, and
did not build it; `deputy check` is the black-box judge.

## What we chose

The cores name the order, and the oracle checks it. With the `probes` feature a client says which batch a call's change went into,
and a shard says when it applies a batch or ends a session (`probe::Witness`). The oracle trusts none of this for content:

- Each change is applied to a reference tree at that moment, and must be legal there.
- It is applied again to a second tree when it is saved, and must have the same effect without anything that is still unsaved.
  The shard's directories are compared with that tree as it goes.
- Any other answer must fit one of the trees that existed during its call. They share structure, so we keep them all.
- What a kernel could still have cached must be true after every change by anyone else.
- Syncs are held to `docs/SEMANTICS.md`, report by report. Evictions and long waits need an excuse.

Faults wait for a cue: a change, a `Prepare`, a `Decide`, a recall. With faults at random times, 59 of 2,000 seeds made a client
report a loss and none committed a transaction in doubt. With cues it was 208 of 3,000. With a fault that strands a client and drops
the shards' notes, 536 of 4,000, and 23 committed one in doubt.

## Where the oracle was wrong

- **Too lenient.** It accepted a listing of several writers if the shard had ever held those entries. `deputy check` then found
  listings of a state that had never existed. Without the exception, 117 of 2,000 seeds found them too, and later one more bug.
- **Blind.** It caught a reordered replay in many ways, but never as a broken prefix, because it believed the numbers of the batches.
  Hence the comparison with the shard's directories.
- **Too strict**, five times. It refused `EEXIST` from a `link` of a lost inode to a name that was taken. It took the descriptor of a
  lost directory for a file's. It called a client healthy while packets to or from it were still seconds late from a fault that had
  ended. It missed that an eviction can fall between a synchronous client opening a file and saying so (seed 26156).
  And it wanted a directory's `fsync` to report a lost write to one of its files even after a `syncfs` had, which the
  semantics document excuses when the mount can't name the directory.

## Holding one right while waiting for another

A rename needs up to four rights and some anchors. We tried four rules for how long a waiting call holds up a recall, on the same
2,000 seeds. A seed fails if a call waits 5 s with no fault.

| Rule | Failed | Calls over 2 s |
|---|---|---|
| 250 ms, only in the order of inode numbers | 1 | 7 |
| The same, plus half the call's age | 0 | 4 |
| 2 s, in that order | 0 | 9 |
| In any order once the call is old, so that the oldest wins a ring (two settings) | 4 and 8 | 5 and 7 |

We kept the order, and add the call's whole age, up to 2 s. That at once made rings within one directory last for seconds, where the
shard's queue defeats any order of names. So names are not held at all now: a rename that keeps losing one takes the directory.

## 210,000 seeds

`cargo run -p deputy-sim -- --first 0 --count 210000`, split over three eight-core virtual machines. Use that profile: it has assertions and
overflow checks, and goes on after a failure. **No seed failed**, on d198eb6 or on 7dfabc2. A run takes 3.4 core-hours.
The paths that have a probe, rarest first, on 7dfabc2:

| Path | Seeds | Times |
|---|--:|--:|
| a change named a directory that was still leaving | 94 | 549 |
| restarted a lookup | 343 | 463 |
| dropped a repeated batch | 556 | 5,151 |
| replica: a vote refused for a log that the voter had lost | 785 | 1,696 |
| sim: a call took over a second with no fault | 1,316 | 4,990 |
| committed a transaction in doubt | 1,368 | 4,429 |
| replica: a swamped follower refused entries | 1,467 | 44,538 |
| lost a directory while relocating it | 2,396 | 2,706 |
| replica: the log does not continue the checkpoint | 3,205 | 6,302 |
| refused a waiter behind a draining holder | 3,847 | 33,796 |
| waited for a transaction in doubt | 5,730 | 69,939 |
| aborted one in doubt | 8,929 | 30,921 |
| aborted a transaction | 11,975 | 14,758 |
| took a whole directory for a rename | 14,012 | 879,528 |
| lost unsaved changes | 26,163 | 34,745 |
| replica: installed a fetched checkpoint | 38,151 | 87,614 |
| sim: eviction with loss | 39,272 | 54,181 |
| replica: a follower was sent entries from the disk | 48,248 | 608,533 |
| replayed a stream | 67,416 | 148,811 |
| sim: eviction, nothing lost | 70,279 | 190,099 |
| replica: a leader handed over | 79,518 | 145,777 |
| replica: retired from a shard | 83,827 | 313,578 |
| repeated a recall after a reconnect | 84,341 | 935,654 |
| evicted a session | 84,576 | 908,675 |
| held a recall for a transaction | 90,240 | 8,947,992 |
| stopped several writers for a listing | 107,711 | 4,986,441 |
| held a recall for a waiting call | 128,785 | 12,763,075 |
| gave up on a silent server | 131,363 | 4,726,289 |
| ignored a grant that crossed a release | 140,770 | 1,022,661 |
| began a transaction | 152,236 | 6,184,421 |
| shrank the cache | 165,917 | 5,671,319 |
| split a directory for a walker | 169,232 | 5,677,816 |
| sim: pack collected | 191,250 | 27,868,225 |
| answered with a glimpse | 200,130 | 56,258,230 |
| held a question behind its own release | 202,073 | 38,661,393 |

Two were never reached, and have scripts instead: `a_client_that_cannot_learn_a_transactions_fate_says_so_and_then_sees_it`, and
`a_leader_replaces_a_checkpoint_that_has_rotted`.

That is weaker evidence than it sounds. While the seeds found nothing in d198eb6, `deputy check` found two ways for a reader to wait too long
in that same commit, and reading found a shard that never went back to its preferred leader (bugs.md).

## What it does not reach

It runs the cores, not their shells: no FUSE, TLS, `raft-engine` or real store. Its clients are honest; the fuzzers are not. No
run is large enough to fill a shard's intake or to reach a session's limits.
