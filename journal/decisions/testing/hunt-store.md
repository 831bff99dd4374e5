# Looking for bugs in the store, and in transactions that are cut short

Each line began as a suspicion while reading. "Read" means that nothing was run.

| Tried | How | Outcome |
|---|---|---|
| An upload or a listing gets 200 with an error or a page, or a redirect | A gateway in front of Garage | [Broke](../../bugs/contents/error-page-counts-as-a-receipt.md), mended |
| An empty bucket of the same name takes the store's place | The same | [Broke](../../bugs/contents/empty-bucket-takes-uploads.md), mended |
| A fetch is cut short; a listing has several pages, or is cut off | The same; 1,010 objects | Held |
| A write of the marks lands late | A unit test | [Broke](../../bugs/restores/late-write-puts-the-marks-back.md), mended |
| A write of a pack lands late: after a delete, a compaction or a mending, or from an old leader that shelves | Read | Held. Each has all the live bytes, so it only brings garbage back |
| A listing of packs lags or is empty | Read | Held. Only a snapshot makes a pack dead; a shared one that seems lost is merely retired |
| Power cuts of a directory store | ext4 on a loop device, shut down without its journal 25 times, under two mounts that sync, repeat and remove files | Held: 3,374 synced files read back after a restart, with 726 objects in `shared/`, and `fsck` was clean |
| Two collectors; a tally across leaders, checkpoints and prepared batches; mending beside compaction | Read | Held |
| A shard fills up under a large move of a directory, or many truncations | The simulator | [Broke](../../bugs/shards/full-shard-refuses-answered-work.md), mended |
| Servers fill up, a mount says goodbye with work unsaved, or a loss is accepted at once, at 30 moments of a run of moves across shards | `sim: transactions::*_in_a_run_of_moves_*` | Held |
| Millions of extents | Real mounts | [Broke](../../bugs/rights/many-extents-stall-a-mount.md); half mended |

Seen, and left:

- A pack is visible in a directory between its rename and the `fsync` of that directory. A new leader could send clients to such a shared pack, but it first writes a census beside it, which syncs the directory.
  It would take a leader that is killed in that moment, a census that the store refuses, and a power cut before the file system commits by itself.
- A mount that leaves with a commit on its way logs that transaction as lost, though it may be saved whole. It has said by then that its work was not saved.
