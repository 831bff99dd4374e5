# Early grants that pass the verdict on other batches

**Problem.** No reply leaves a leader until its verdict on the batches before it [is in the log](../../bugs/replication/lone-refusal-becomes-the-standard.md). A busy shard nearly always has such a batch, so an early grant, which is meant to need no commit, waited for most of one. Timers in a trial build showed 11.8 ms of 21 on one machine, and 29.6 ms on the sixteen servers of a farm.

**An earlier wrong guess.** [The first study](waits-for-shared-names.md#not-built) called that wait rare. Its logs were synced in 3 ms, and its shards were nearly idle between beats.

## The rule

An early grant leaves at once unless:

1. an earlier reply to its connection is held;
2. since the oldest unchecked batch, a right to write has ended on a name in its range, or on its whole directory;
3. the sender of an unchecked batch has ended its session; or
4. the directory has been removed.

## Why that is safe

Say that the other replicas refuse a batch that the leader took, and that the leader dies before its verdict is logged. The grant must be true of their state too.

- **The names are free.** A batch changes only names that its sender may write. Nobody else writes these now. So if a batch has changed one, that right has ended since: by a release, an acknowledged recall or a narrowing, which all pass through `Rights::take_names` and `Rights::clear_writer` (rule 2), or with the session (rule 3). The same covers a release that the others refuse.
- **A session with no unchecked batch** is in the same state everywhere, so its end frees the same names everywhere. A clean unmount therefore holds nothing up.
- **Permissions, ACLs, a quota, a claim and a seal** are attributes, stamps and charges of the directory itself. Each record that sets one needs the right on the whole (rule 2). A grant has no figure of a quota's use. A removal drops that right without a release (rule 4). A directory that has moved here came with that right.
- **The times and the link count** may be those of a refused batch. A client that holds only names shows neither, and uses the ctime only as a lower bound for its stamps.
- **Pins** may differ by a refused `Unpin`, whose sender has really closed the directory.
- **The asker's own batches.** An answer says how many are saved. If one is unchecked, its confirmation is held, and the answer follows it (rule 1). That also keeps a grant behind a welcome or a recall.
- **A reader whose release is refused** has dropped its right all the same, and applying an early grant does not look at readers.
- **A new leader** has nothing unchecked: its first entry carries its verdict on all before, and it welcomes nobody sooner.
- **A transaction in doubt** changes names that nobody holds, but its batch was checked when it was prepared, or else rule 3 holds.

Logged grants do not pass. Other replicas would decline one for a reader whose release they had refused, so the rule would need the ended rights to read too. With [tickets](../rights/tickets.md), one grant in twenty is logged.

## What it gained

`scripts/bench-names DEPUTY small --seconds 20`, in turn on 32 idle cores, in one build with a switch. That build already wrote all logs from one thread, which had shortened a commit from 17 ms to 9. The host withheld cores in the first run of each.

| | Without | With |
|---|---|---|
| An early grant's time in the outbox, ms | 4.5; 4.6; 4.4 | **0.1; 0.1; 0.1** |
| A shared name, mean of the whole run | 36.5; 22.8; 22.2 | 24.6; 21.2; 20.3 |
| Servers, µs for a change | 61.0; 44.7; 44.2 | 46.9; 45.1; 44.2 |
| Segments for a change | 0.45; 0.39; 0.39 | 0.40; 0.39; 0.39 |

Half of the grants were logged there, and gained nothing. Only the leader keeps the ended rights, sorted, for as long as a batch is unchecked.

**Not built.** A grant could pass its own connection's confirmations, if its answer named an older batch as saved. That is the 0.1 ms that is left.

**Tests.** The shard's `early_grants.rs` has each rule. In the simulator, `early_grants::a_leader_whose_early_grants_pass_every_verdict_is_caught` plants `PassEveryVerdict`. It checks that the name is not made before the verdict. The seeds can't show the harm itself, since their replicas all judge alike.
