# Names that an override leaves dangling can't be removed (open)

**How it showed.** Found by a tester of the operator's tools. An override took one shard back. Names on other shards pointed to inodes that it had lost. `ls -l` and `rm -rf` gave `ESTALE` there for good, and `fsck` kept failing.

**Cause.** The kernel looks a name up before it removes it, and both steps need the inode. `fsck` mends nothing.

**Attempt.** A lookup whose inode stayed gone made up attributes, and a removal then logged only the directory's part of the change. With that `unlink` and `rmdir` worked. It was not kept:

- `rm -rf` still failed on a directory, since its `stat` asks again. Every call that reads would have to answer for an inode that is not there.
- A client can't tell a lost inode from one that has just been removed, so a lookup that keeps losing that race would get made-up attributes in place of an error.
- A sticky directory's rule needs the owner, who is not known.
- A shard also says that a directory is gone if it has lost only the note of where that went. Dropping the name would then give up a tree that is whole.

Only `fsck` sees all shards, so a cure belongs there, with the orphans and link counts that such an override leaves too.

**The way round it.** Rename the parent aside.

**Test.** `recovery::a_name_can_be_removed_after_an_override_has_given_up_its_inode`, which is expected to fail.
