# A rename gave `ESTALE` after two changes by another mount

**How it showed.** In seed 120073003 at 093f832 a rename found its new parent, and then waited 13 s for the kernel's locks. Meanwhile another mount replaced that directory, and the shard forgot it.
The rename started over. Then the directory that it would replace was moved away, and it showed `ESTALE`. It had changed nothing.

**Cause.** The kernel starts a call over only once, and a rename needs that for [a decoy](../../decisions/kernel/moved-directories.md#the-wrong-victim). The check of the old parent's permissions had been answered with `ESTALE`, which used it up.

**Fix.** A caller that is making a name gets no `ESTALE` for the attributes of a forgotten directory (`answer_for_gone`). It gets what it would have got in the ten seconds for which a removed directory is kept.
For a directory on its path that is `ENOENT`, as on ext4. For a rename's source it is what the lookup found, so the rename goes ahead by name, and the client core checks the permissions again.

**Tests.** `a_rename_into_a_directory_that_is_replaced_keeps_its_second_pass` and `a_rename_of_a_directory_that_is_replaced…`, in the simulator's `mount/tests.rs`.

**Cost.** A `mkdir`, `link` or `rename` that stalls for over ten seconds while a directory on its path is replaced now fails as a quicker one does, where it used to start over. One read of `/proc` in that case.

**Not chosen.** A decoy for every target of a second pass would detach what is mounted there, before any permission is checked.

**What is left.** With ACLs the kernel also asks for those, right after the attributes. A directory that is forgotten between the two still costs the pass, as does a symlink on the path. Neither has been seen.
