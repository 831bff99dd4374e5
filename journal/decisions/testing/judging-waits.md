# Judging waits and evictions

## The problem

At cac6971 both judges let a healthy mount be evicted for a neighbour's death: after 0.2 s of silence in the checker, and 0.35 s in the simulator. Any delay over 50 ms counted as silence,
and a reader's clock stopped for 8 s after any fault of a server. The rules had followed the code, so no test could show what [the fixed patience](../rights/patience.md) had to mend.

## The rules now

An eviction needs 1.3 s of the mount's own trouble in the checker and 2 s in the simulator, as at c8da5ff. A reader's clock stops for 2 s after a fault, and an open for writing is timed as a read again.
Both have pauses of 1 to 2 s, round trips of 0.2 to 1.5 s, and a store in which 2% of calls take 6 s. On the code of cac6971, 72 of 2,000 seeds then fail.
The five tests in `end_to_end/patience.rs` each fail there in three runs of three.

The long tail stops no reader's clock in the simulator. In the checker it counts as an outage of the store, which excuses a wait for contents or unsaved changes, and no eviction.

### A mount that is far away and also silent

Distance excuses no eviction. But a mount that is 1.5 s away and pauses for 1.5 s answers after 3 s, and a dead one may cost only 2.5 s. No design can meet both.

| Option | Result |
|---|---|
| Count only the pause | Cannot be met |
| Make faults of distant clients last 2 s at least | 6 of 4,000 seeds failed: a client that died with an answer on its way was evicted less than 2 s later. It also tests less. |
| Judge an eviction by how long the fault turns out to last | Not built. It would excuse evicting a near client in the first moment of a long fault. |
| **A fault of a distant client counts its length and the round trip** | Chosen. The round trip counts once, however many faults there are. Nothing changes for a near client, nor for a distant one that is well. |

We also thought that a distant client's broken connection would need an excuse, and wrote one. The shard now gives it time instead, and the excuse is gone. The checker's storms never put distance and silence on one mount.

### Three in turn

[PROMISES.md](../../../docs/PROMISES.md#three-in-turn) has the rule. Each holder explains at most 2.5 s and 0.5 s may go unexplained, so two can never account for more than 6 s.
A holder explains nothing once it has been in trouble for 5 s, so neither can any number that died together. Holders that are in the way only by a pin, a lock or a transaction explain nothing.

The checker sees no rights. It takes a mount for a holder if that had tried to change the directory or file in the same round, which in a shared directory most have. There the timing alone keeps the rule narrow.

The storm `in-turn` provokes the miss, and so comes last in each deck, after about four minutes: long runs count the miss, and the minute in `make test` does not depend on the checker guessing the three holders. Its first run showed that a waiter which had died in the queue was given the right and then waited for, which is mended.

## Four seeds that had failed

| Seed | Fails at | Cause | Now |
|---|---|---|---|
| 2695 | e9cbb66 | Two renames waited for the store and took one name from each other every 50 ms. Each new query went ahead for its call's age, so a listing of the saved directory never had its turn. | The fixed patience did not remove it. No older call now passes a stalled reader. Scripted in `found.rs`. |
| 28683 | 32de546 to cac6971 | One paused client held a name on one shard, and a transaction in doubt on another. The second shard began to wait when the first had finished, and each of its new leaders added 1.5 s. | Not removed either: the script took 7.5 s. A mount that one shard has given up now gets no time to find a new leader. Scripted. |
| 20379 | 32de546 to cac6971 | A leader paused for 1 s. A client gave up on it, and ignored its recall while it tried the other servers, which were paused, for 0.3 s each. A reader had used up its time, so the client got 0.5 s. | The fixed patience removes it. Scripted. |
| 4014 | 9c901b6 to 1c6e67c | With no fault, a rename across shards that replaced a directory needed three rights, and kept losing one while it waited for another. Other renames held them for up to 2.4 s. It ended after 5.1 s, and the oracle allows 5. | **Not mended, and not scripted.** It is a change and no read, so promise 3 does not bound it. It has not recurred. |

## What the strict rules found

Besides those, in some 25,000 seeds while the fixed patience was being built:

- Patience ran from a holder's last report, and reports come every 0.9 s. So a holder that waited for the store could not pause for 1.4 s.
- A distant client was evicted when its connection broke, and when it greeted a new leader twice.
- With the store away, a flush waited behind a transaction's records, which waited behind a later upload.
- A dead session whose read rights had been taken was waited for again because of a pin.
- A missed wake-up of a rename that was held behind another shard.

The planted `AnswerBehindStore` was caught by 1 seed in 700. It has a script now, in `scenarios/judges.rs`.
