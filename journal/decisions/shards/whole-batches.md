# Taking back half a batch

Records were applied one by one, and the first that overstepped ended the session. Those before it stayed, while the client was told that the
whole batch was lost. A batch is also no sequence of valid states: contents follow at its end, so a file that was written and renamed into place could
appear empty. We had suspected that such a file might point into a pack that gets collected. By reading, it can't: the collector marks from the extents that exist.

Weighed on paper; only the last was built.

1. **A snapshot before each batch.** One line, but each batch would copy every bucket, directory and list of extents that it touches.
2. **Check the whole batch first.** Records depend on each other, so that needs an overlay of the tree, and every lookup twice. It may pay once only the leader checks.
3. **An undo log in the namespace.** Rights, pins and locks need none, since the session ends. Transactions outlive it, so its prepared ones are noted before each batch.

A follower applied 200,000 creates with contents and their unlinks, in batches of 1,024. The machine was too busy for timing, so these are instructions, from Cachegrind:

| | For each record |
|---|---|
| before | 4,135 |
| with the undo log | 4,348 |
| and counting the tree's size ([running-out-of-room.md](../operating/running-out-of-room.md)) | 4,387 |
| and giving a file its first extent without building a list | 4,129 |

So the undo log costs 5%, and an unrelated saving pays for it. Tests: `shard/tests/core/batches.rs`.
