# A store that lost its last marks needed an operator

**How it showed.** MinIO, as it is installed, takes back its last objects at a power cut. With only small writes those were marks, and no file had lost a byte. But a server's last marks are [its stamp](old-copy-of-the-store.md), so it took the right store for an old copy.
The next cold start then waited for `accept-store`. That happened in five runs of five, by the second cut.

**Fix.** A server remembers its recent stamps. If the store has lacked the last for 2 s, it goes by an earlier one, and writes its marks again (`server/src/stamps/fallback.rs`). All of these must hold:

1. This process wrote the earlier stamp, and the store has that or a successor.
2. Since before that write began, none of its replicas has applied a batch that points into the store, a shelving or a shared pack, or has taken a checkpoint from a peer. Nor has the signing of old packs moved on.
3. No check has found the lost marks in the store more than 5 s after they were written. That is ext4's commit interval.

## Why that is safe

A stamp guards three things.

- *Contents.* A pack is confirmed before the entry that needs it is logged. By 2, every pack that this server's shards need was confirmed before the earlier stamp was begun. Stamps have always rested on a store having all that came before one.
  So this store lacks no saved byte. A compaction in the lost time is lost with its deletions. Each holder of a shard judges that shard, and one that has lost a pack objects as before.
- *Progress.* The process still knows all that its lost marks said, overrides too, and its first act is to write that again.
- *Which time a disk is from.* That matters only as a server starts, and by 1 a new process never falls back. A running one was vetted long ago.

It may be a copy after all, and the right store may exist. Then it is one that has all contents, and would have passed unasked but for a few seconds' changes of names. A server that alone sees it still misses its peers' stamps, and stays away.

## Not chosen

| Option | Why not |
|---|---|
| Always go by the stamp before the last | The last second's packs would be given up in silence, though the right store could still be brought back |
| Look for every pack that the tree needs | It is exact, but takes a request for each, and a start can't tell this case from a disk that a restore has missed |
| Leave out 3 | A quiet cluster would take a copy of any age, and nobody would hear of the wrong mount |

**A wrong guess.** At first 2 looked only at `Edit::Point`, but a batch's own pack is named by `Edit::Put`. The second test below then saw a store with a lost pack pass.

**What is left.** A server that restarts before it has fallen back needs `accept-store`. So does a store that may have lost packs, which a busy one nearly always has.
A batch whose pack was lost, and that is applied over 2 s after the loss was seen, gives its readers `EIO`. So it does if no marks were lost.

**Tests.** `backups::a_store_that_has_lost_only_the_last_marks_…`, `a_store_that_has_lost_a_pack_with_the_last_marks_…`, and `stamps::fallback::tests::`. The first two stretch the 5 s to an hour, so that they need not hurry.
