# An override left a seal half undone

**Found by** a tester of the operator's tools.

**How it showed.** The part of a sealed tree on the shard that went back could be changed. A mount that had lost nothing went on giving `ENOENT` for a new file there. `fsck` passed, and `deputy seal` did nothing.

**Cause.** No audit compared stamps.

**Fix.** `fsck` walks each whole seal's tree, and compares what it meets with what has the stamp. The repair stamps exactly that, and then recalls the top (`fsck/src/volumes.rs`). A client forgets at each welcome which seals and claims it has seen end, since an override can bring them back.

**Tests.** `fsck: seals`; `restored_state::a_shard_that_goes_back_gets_its_part_of_a_seal…`.

**Cost.** `Repair::Stamp`, of format 11. `fsck` walks each sealed tree once more, and holds 8 to 16 bytes for each of its inodes.

**Not taken.** Putting the seal back to `Spreading` needs no walk, but leaves a toolchain open to changes until somebody seals it again. Comparing stamps in the audit's summaries, as for quotas, would change a struct that format 10 sends, and could not tell a seal that is still spreading on another shard.

**Left.** The stamps of a claim are not checked: a claim has no stage that says that its walk has ended. The job of a shard that goes back is evicted anyway.
