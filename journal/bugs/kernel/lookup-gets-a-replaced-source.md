# A lookup beside a rename got a directory that another mount had moved away

**Found by** the simulator, in seed 1171000147. It takes a kernel before 7.3.

**Cause.** A rename waited while other mounts replaced its source, and so moved another directory than the kernel had there. A lookup of the old name is [given the moving directory](raced-lookup-unmounts.md#one-rule).
Between the client core's rename and its answer, the mount asked only whether something had left that name, and gave the kernel's old directory.

**Fix.** `op::Departed` says which directory has left. If that is another, the lookup gets the present state of the name. It costs nothing.

**Test.** `sim: a_lookup_beside_a_rename_is_not_given_a_source…`

## The new name in the old parent

**Found by** the simulator, in seed 181021283 at fbff7540.

**Cause.** Before 6.14 a late revalidation can come with the old parent and the new name, and is then given the moved directory. Here the kernel really had that directory under that name, from before another mount's rename.
A revalidation had found it under the name that this mount then renamed, which moves no dentry. So the old name went on being found, for up to ten minutes.

**Fix.** No name at which the kernel may have kept the directory counts as such a mixture. It costs nothing.

**Test.** `sim: an_old_name_is_not_found_though_this_mount…`
