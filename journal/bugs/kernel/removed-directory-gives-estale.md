# A directory that its own mount had removed gave `ESTALE`

Found while testing the clients.

**How it showed.** Ten seconds after `rmdir`, `fstat` on the directory's open descriptor gave `ESTALE`, and so did `..` from inside it. A local disk allows both.

**Cause.** The client gave back each orphan that was idle and not open, and the shard then freed it. Directories never count as open, and no request shows a working directory.

**Fix.** A directory that this client has removed stays until the kernel forgets it, which is at once if nobody uses it.

**Test.** `moves::a_directory_that_its_own_mount_has_removed_lasts_while_it_is_open`, for `rmdir` and for a rename onto it.

**The first fix leaked,** as testing showed. It took any changed directory for one that this client had removed. If another mount had, the kernel did not forget it, and its inode stayed.
The removal is now noted as such. `moves::one_that_another_mount_has_removed_is_freed_though_this_one_has_changed_it_since` shows it.

**Why no judge saw it.** The oracle allows `ESTALE` for any removed directory, as the semantics do for one that another mount has removed.

**Its right could still go,** to another mount that used it, with an eviction, or from a full cache. Now a full cache spares it, and the client asks for it again unprompted, as for an open file.
The tests are `sim: eviction::an_open_directory_that_its_mount_has_removed_outlasts…`.

**What is left.** The shard frees it if nobody holds it at one of its looks, which come every ten seconds. So it does not wait for a mount that is evicted and away.
If the removal is lost, those inside get `ENOENT`, and no daemon can mend that. In Linux 6.1 `vfs_rmdir` sets `S_DEAD`, which neither `fs/namei.c` nor FUSE clears. Lookups and listings test it before they send a request.

**Cost.** If the kernel did not have the directory that was removed, as after a killed call, one empty inode stays until then.
