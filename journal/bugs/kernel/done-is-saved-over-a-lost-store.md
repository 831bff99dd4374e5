# Root's `DONE` was saved without a user's earlier store

**Found by** a tester who followed the journal's leads.

**How it showed.** A user's store through a mapping was lost. Root wrote `DONE` beside that file on the same mount, and both of its syncs succeeded.

**Cause.** Such a loss [stopped only the file's users](../../decisions/rights/losses-of-some-users.md), so that no user could make a mount read-only.

**Fix.** Until the loss is accepted, changes are refused in each directory that names the file (`client/src/ops/lost_stores.rs`). A file does not know those, so each directory is listed at its first change. Nothing tells which directories are above the file, so root renames none.
A directory that everybody may write to stops only root, or any user could close a shared `tmp` to the others. So there, and for the renaming of a directory above the file, a supervisor that is not root must still sync as that user. Stores to other files go on, since their refusal would be a further loss.

**Cost.** A user who brings such a loss about stops root's changes in those directories, and its renames of directories, until root accepts it.

**Tests.** `open_files::a_users_lost_store_keeps_no_other_user…`, and two scenarios in the simulator's `loss`, which used to expect that root's change succeeds.
