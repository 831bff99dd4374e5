# After an override, no tool could reach a saved tree that had lost its name

**Found by** a tester of the operator's tools.

**How it showed.** A tree was moved across shards, and then the shard with its new name went back. `fsck --repair` reported an orphan and left it. The tree was older than the backup, and all its inodes and packs were whole.

**Cause.** No repair gave a name to an inode that had none.

**Fix.** One repair makes a directory in the root and enters them all there. It is root's with mode 0700, since they may come from private directories. It is always new: a `/lost+found` that exists could be any user's. Later rounds put their parents right, as for any directory.

**Left.** A file that has lost more than one name keeps too high a link count. If it is removed from there, the next repair brings it back.

**Test:** `a_tree_and_a_file_whose_new_names_are_lost…`.
