# Names that an override leaves dangling could not be removed

**How it showed.** Found while testing the operator's tools. An override took one shard back. Names on other shards pointed to inodes that it had lost. `ls -l` and `rm -rf` gave `ESTALE` there for good, and `fsck` kept failing.

**Cause.** The kernel looks a name up before it removes it, and both steps need the inode. `fsck` mends nothing.

**Attempt.** A lookup whose inode stayed gone made up attributes, and a removal then logged only the directory's part of the change. With that `unlink` and `rmdir` worked. It was not kept:

- `rm -rf` still failed on a directory, since its `stat` asks again. Every call that reads would have to answer for an inode that is not there.
- A client can't tell a lost inode from one that has just been removed, so a lookup that keeps losing that race would get made-up attributes in place of an error.
- A sticky directory's rule needs the owner, who is not known.
- A shard also says that a directory is gone if it has lost only the note of where that went. Dropping the name would then give up a tree that is whole.

Only `fsck` sees all shards, so a cure belongs there, with the orphans and link counts that such an override leaves too.

**Fix.** `deputy fsck --repair` has the shard that should hold the inode log a blank one under the same number, with as many links as names were found. For a directory that is whole on another shard it logs the forwarding note instead.
Nobody holds a right on an inode that is not there, so nothing is recalled, and from then on every call works as on any other file. Applying replaces nothing, and refuses a number that could still be issued.

**Weighed.** Dropping the name, as `e2fsck` does, changes a directory that mounts may hold, so it would take a client with rights. Repairing at every override would put an empty file where a loud error was, unasked.

**Test.** `recovery::a_name_can_be_removed_after_an_override_has_given_up_its_inode`.

**What is left.** Orphans, wrong link counts and a directory that is on two shards are only reported.
