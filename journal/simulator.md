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

## What it does not reach

It runs the cores, not their shells: no FUSE, TLS, `raft-engine` or real store. Its clients are honest; the fuzzers are not. No
run is large enough to fill a shard's intake or to reach a session's limits.
