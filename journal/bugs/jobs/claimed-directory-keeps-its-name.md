# A directory kept its new name after another mount had taken it

Found while testing [the fix that brought it](../kernel/raced-lookup-unmounts.md).

**How it showed.** Under Linux 6.12, with no fault and no race, one mount renamed `p/job.tmp` to `p/ready` in a shared directory. Another moved `p/ready` away. The first still found it, and a create through that name landed in the other's directory. Once, `rm -rf p/ready` removed a file that the other had saved there. Linux 6.1 showed it too.

**Cause.** A late revalidation of the old name can arrive with the new one, so the mount took either for the old. But it checked only that it still held the old name, which says nothing of the new.

**Fix.** The new name stands for the old one only after the rename's answer, and only until the kernel is given anything under that name in the old parent. Until then it has no dentry there that the answer could keep.
A rename within one directory ends that at once, and needs no help: the client core finds the new name.

**Tests.** `kernel::a_directory_that_is_published_by_rename_is_gone_once_another_mount_has_claimed_it`, which `make test` runs on 6.1. In the simulator, `the_new_name_is_not_found_once_another_client_has_taken_the_directory` and the one after it.
They include a sibling: the directory leaves its parent, and comes back under the new name.

**Why no judge saw it.** The oracle does, once a script leads there. The seeds that CI runs did not.

**Cost.** None that is known.
