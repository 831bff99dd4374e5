# Telling a torn log from a damaged one

**Problem.** `raft-engine` decided what to cut as it opened, and we corrected it from inside its file system, case by case. Three losses and a crash came from cases that we had missed.
A torn write must be cut without a word, or every power cut would need an override. Damage must never be cut, since confirmed entries lie behind it.

**The rule.** At most one write of each queue is ever unsynced. So a fault with a valid batch behind it is damage, and one without is a torn write. We read the files before the engine does, and leave it nothing to repair.

It took four changes to make the rule true:

| What broke it | Change |
|---|---|
| The engine writes the batches of a group one by one, and syncs once. A power cut may keep only a later one. | We merge them into one batch (`group_commit.rs`). |
| A purge writes several batches between syncs, and a first file's header is never synced. | Our writer syncs before each further change. |
| Dead files were kept for reuse. After a crash they left gaps in the numbers, and damage in one cost the whole log. | No reuse. A gap is damage, except in a log from format 6 or 7, which lacks the file `in-order`. |
| The rewrite queue's last batch may lie there for hours, as the only copy. | It may be torn only while the file `moving` shows that nothing has been deleted since. |

**After damage** the server goes on with the part before it. Beginning empty would have been simpler, but an override would then give up all since the checkpoint.
The rewrite queue is kept only if the damage is in the newest appended file. A part of one queue beside the whole other could put replaced entries between their successors.

**Not chosen.** A sync for each shard's batch, which would undo group commit. A record in each batch of how much was synced, which would let us cut valid batches that may have been confirmed.

**The test of the class** notes each sync, and at every step makes what a kill or a power cut could leave: with and without unsynced names, and with seven ways to tear unsynced bytes. Another fails each change in turn.
Each result must open intact with all that was confirmed, take more work, and open twice more. A failed sync ends the process, and leaves one of the torn states.
Its first failures were its own: it staged a new file behind one that was not closed, and it could not see the engine's syncs of the directory.

**Rot in the rewrite queue** was tried later, and lost nothing silently (`damage::no_flipped_bit_…` and `rot_among_entries_…`). A move that meets it stops in the middle of batches that count only together, and the old files stay.
Rot in a footer, or in a file's last batch, sets the log aside. All that was moved must then come from another server, also for the shards that the rot did not touch.

**Cost.** Not measured. A start reads every batch's footer once more. Without reuse each sync also commits the file system's journal, as it always did for a server's first 160 MiB. Reading an entry reads its whole merged batch. A purge syncs every 128 KiB.

**What is left.** Damage to the very last batches, with nothing valid behind, looks like a torn write. The disk then counts as an older copy of itself, which peers and the store's marks cover.
