# Shards take no client's word for each other

**The problem.** A shard saw only its own part of a change. A client that lied could leave a part out, send two shards different changes, tell a participant that a transaction had
committed, commit one that had been aborted, give a relocated directory another parent, or move a directory below itself by way of another shard. Each left a name without an inode, or a cycle.
The fuzzer did not expect a sound tree once a client had begun a transaction.

**What was chosen.** The leader *vets* a batch that commits a transaction or moves a directory, before it logs it (`shard/src/leader/vetting.rs`). That is in memory only, so no stored struct changed.
The client says which batches need it, so that the leader decodes no others, and applying evicts one that passes such a batch off as plain.

- **Votes.** A participant sends the coordinator a hash of each of its parts, with the effects that it takes. Each effect of a change must be taken as often as each other. Order does not matter.
  The vote leaves with the client's "prepared", so it is nearly always there first. If not, the coordinator asks.
- **Decisions.** A participant applies its batch only on the coordinator's note. What follows in that stream waits until the note is in a proposed entry. An abort is kept for as long as the client could still send the commit.
- **Climbs.** The coordinator asks its way up from each moved directory, through present parents and those that other moves intend. Of moves that would make a cycle, the last to begin finds it.
  A move whose way up leaves the shard where it did before asks nobody.

Notes go by every server, so one dead link stops none of this.

**Not chosen: the chain of ancestors in the record,** with each shard checking its links and the anchors. That was the plan, and it would evict honest clients. No batch depends on an anchor:
a client gives one up with its move unsaved, since holding the moved directory is enough, and a silent client [forfeits](../rights/silent-readers.md) them all. Another mount may then move an ancestor, and the chain is wrong though the move is fine.
`an_honest_move_is_taken_though_its_ancestors_have_been_moved_since`. It would also have made every ancestor's shard a participant.

**Not chosen: one sum of hashes for each vote.** A batch has up to 2^17 records of the client's choosing, which is enough for a generalised birthday attack on a sum of 256 bits. The list takes 18 bytes a part.

**Not chosen: waiting for another move that a climb meets.** Two honest clients with two moves each can wait for each other. A climb follows it instead.

**What the seeds found,** in 2,300:

- Three honest moves were refused. The client's previous move had committed, and was still prepared on the shard of its directory, so the climb took the old parent for a fact.
  A parent now counts as firm only if nothing intends another, and otherwise the climb starts again within 0.2 s. `a_move_is_taken_though_the_last_one…`
- One holder was evicted after a short cut, while all notes were lost. Its answer was waiting at the leader, so it did not know that it should renew often. The leader now hails it.

Foreseen: a client's *next* transaction may be prepared already, and look like a cycle with this one. So a climb asks whether a prepared move has begun its own.

**The cost.** No time was measured.

- A transaction takes one more note and one handback fewer. The transcripts show no more round trips. Each leader decodes and hashes its batch once more.
- A move of a directory to another shard's part of the tree waits for one commit on each other shard on its way up, and its stream with it. While one of those is down, it is not saved.
- If the coordinator goes down between its commit and its note, the participant's stream waits for it. The client's word used to end that.
- While a shard has waited 0.4 s for another, it answers no pings, so that holders who wait for it are not blamed.

**Other names waited too,** which [they must not](../../../docs/SEMANTICS.md#after-a-failure). The client took such a batch for ready once it was sent or committed, so every later handback followed it, and stood in line at the leader.
With the coordinator, a participant or an ancestor's shard down, no name of that mount on that shard could be had. `other_names_do_not_wait_for_…` has the three cases.

The cure is the rule for batches that may bounce: a near client counts one as ready only when it is saved, and the leader lets pass a handback that follows nothing in the line.
A recall for the changed names themselves takes one more commit for that. A mount that is 0.25 s away would pay a round trip, so it takes the risk, as it does with bounces.

A participant then has nothing in line to show that a decision is overdue. It could not tell before either, if the holder was waiting on a third shard. So it asks the coordinators of its prepared batches a question five times a second, and a silent one excuses the holder.
The age of the prepared batch would not do: it would excuse a mount that alone is cut off.

**What is left.** A liar can keep others' climbs starting again, which is a stall.

**An abort for a session that had yet to open was not final.** A liar can guess the next session's id and prepare for it. The coordinator presumed an abort, and kept no record. A vote that was delayed past the
opening of that session then committed the other half. So would a delayed abort, even with a vote that was asked for, so judging votes by their age could not have closed it.

| Option | |
|---|---|
| Keep such aborts in the outbox | A liar fills that for good, and nobody can commit |
| Skip all ids up to the one named | One lie uses them all up |
| **Skip only the one named, when its turn comes** | Chosen. It takes four bytes, and a liar pays a session of its own for each, as it would to use an id up honestly |

**A handback passed its own batch.** After a bounce, stale later batches can head the line, with the one that is sent again behind them. Only the first was compared, so the handback was refused as out of order. The simulator found that.

**Tests.** `shard: liars::*`. The fuzzer now forges whole transactions, and expects a sound tree unless a *shard* has lied.
