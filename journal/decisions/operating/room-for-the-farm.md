# Room for the whole farm

**Problem.** 4,000 trees of 200,000 files are about 515 million inodes on average, three times over. The machines at hand have 16 or 32 GB of memory, and 24 GB of disk.

| For an inode, on each replica | Before | After |
|---|---|---|
| Counted as tree, bytes | 147 | 147 |
| Resident, with 10 to 11.5 million empty files in one shard | 145 to 154 | 143 to 150 |
| Memory at which creates fail | 245 | 245 |
| **Disk at which creates fail** | **570** | **346** |
| In a checkpoint, with shared contents | 36 | 25 |
| Encoding and compressing that, ns | 168; 212; 210 | 161; 162; 165 |

The last two rows are from one snapshot of 633,000 inodes. Loading it took 630 ns an inode, a digest 110, and a collector's walk of the extents 28, without its tally.
At 15 million that would be 2.4 s for a checkpoint, 9.4 s to load one and 1.6 s for a digest, none of them on the shard's thread. While a shard grew to 11.5 million, through three checkpoints, no sync took over 0.19 s. Nothing larger was run.

So the limit was the disk, and not what is on it but what is set aside: two checkpoints as large as the tree, and a log half as large again.

| Option | |
|---|---|
| Go by the last checkpoint's real size | About 90 bytes. But `chown` and `touch` can triple a checkpoint, and a full server can't refuse those. All three replicas would be left with logs that they can't free |
| One checkpoint at a time on each server | About 240. Shards would share the room that is allocated ahead, and wait for each other's transfers |
| **Leave out what no checkpoint can have, and shorten the log only on a disk that is short** | Chosen. It is still a bound. A short disk writes checkpoints up to eight times as often |

**Rows.** A checkpoint now has each inode as its difference from its neighbours. We had expected a third of the bytes and of the time, from a first reading of 68 bytes, which had counted resident packs too.
Compression had already found most of the likeness. Names are most of what is left.

**Sharing directories between trees** was not built. Times and numbers differ in every tree, so it could share the 36 bytes of an entry, but hardly the 96 of an inode. Keeping cold pages of inodes as rows would save more.
Neither lowers what a server must set aside, since any call can undo the saving.
