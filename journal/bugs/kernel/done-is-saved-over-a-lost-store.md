# Root's `DONE` was saved without a user's earlier store

**Found by** a tester who followed the journal's leads.

**How it showed.** A user's store through a mapping was lost. Root wrote `DONE` beside that file on the same mount, and both of its syncs succeeded.

**Cause.** Such a loss [stopped only the file's users](../../decisions/rights/losses-of-some-users.md), so that no user could make a mount read-only.

**Fix.** Until the loss is accepted, changes are refused in each directory that names the file (`client/src/ops/lost_stores.rs`). A file does not know those, so each directory is listed at its first change. Nothing tells which directories are above the file, so root renames none.
A directory that everybody may write to stops only root, or any user could close a shared `tmp` to the others. So there a supervisor that is not root must still sync as that user. Stores to other files go on, since their refusal would be a further loss.

**Cost.** A user who brings such a loss about stops root's changes in those directories, and its renames of directories, until root accepts it.

**Tests.** `open_files::a_users_lost_store_keeps_no_other_user…`, and two scenarios in the simulator's `loss`, which used to expect that root's change succeeds.

## Another user's rename

**Found by** a tester of that fix. A user other than root could still rename a directory above the file.

**Fix.** The mount notes in which directory it had last seen the file. A user's renaming of a directory follows that one, and the one in which the file has been seen since, up to the root. It is refused if it meets the renamed directory, and that one still names the file. The cache forgets a file's directory with its right, which is just when stores are lost, so the first try knew none. It is now kept from the `open` on. A second tester moved the file after that, so each rename and lookup renews it.
Other mounts' moves above it are heeded, and a loss stops no rename elsewhere.

To search the renamed tree would find every name of the file. But it would take rights on a whole tree for each rename, and any user could bring that about.

**Cost.** While such a loss is open, each renaming of a directory reads the path of each such file. A user who loses a store keeps others from renaming the directories above it, until root accepts that. The simulator's oracle allows just those refusals more.

**What is left.** A name of the file that this mount has not used: a hard link, or one that another mount has moved it to.

**Test.** `open_files::a_users_lost_store_keeps_another_user_from_publishing_the_directories_above_it_and_no_other`, and `…_the_directory_that_it_was_moved_to`.
