# Wrong answers that no daemon can mend

Each of these has a test that is expected to fail. Lines are those of Linux 6.12.124. The tests show the same on 7.3.

A daemon acts on the kernel in three ways: by its answers, by notifications (`fs/fuse/dev.c:1939` to `1957`), and by system calls of its own. All three need it to run. Promise 3 lets no other mount wait for it for more than 5 s.

## The kernel sends no request

| What | In the source | Why nothing else helps |
|---|---|---|
| A lock on a directory | `fs/locks.c:2176` and `2365` call the file system only if it has `flock` or `lock`. `fuse_dir_operations` (`fs/fuse/dir.c:2201`) has neither | The other mount's daemon could take a lock in its own kernel, but never hears of the first. To lock every directory that another mount has open would refuse locks that nobody holds |
| A lock on a FIFO | It gets `pipefifo_fops` (`fs/fuse/inode.c:425`, `fs/inode.c:2479`) | Not even its `open` is a request |
| A lease | FUSE has no `setlease`, so `fs/locks.c:1991` decides by this kernel's descriptors. Later kernels name `generic_setlease` themselves | The daemon could keep the file open while another mount has it open. But a mount with the right opens it with no message, and a lease's holder may delay that `open` by 45 s |
| `..` and `getcwd` after another mount's move | `follow_dotdot` takes the dentry's parent (`fs/namei.c:1962`, `1998`), and so does `getcwd` (`fs/d_path.c:412`) | No notification moves a dentry. A lookup does, but only while neither parent is locked: [that was built](../testing/kernel-verdicts.md#a-third-attempt-built-into-the-mount), and lost other mounts' work |
| A stopped mount's pages | A load from a mapped page does not enter the kernel. A fault on a cached one (`filemap_map_pages`, `fs/fuse/file.c:2610`) and `filemap_splice_read` ask nobody | No page has a timeout. A second process could send the drop, but a frozen cgroup or a suspended machine stops that too |
| The time of a store | See [that entry](../../bugs/kernel/munmap-undoes-a-set-mtime.md) | |

## The request lacks what matters

**`RWF_NOAPPEND` at an old end.** A write's request has the descriptor's flags, and of the call's only those for syncing (`fuse_write_flags`, `file.c:1103`). An append gets the kernel's size as its offset (`fs/read_write.c:1777`).
So on a descriptor with `O_APPEND`, an append and a write that waives the flag at that offset send the same bytes. Both also take the inode's lock exclusively (`file.c:1378`, and the test for the end below it).

| Way out | Why not |
|---|---|
| Refuse both | That is every io_uring append which follows another mount's, and those land rightly today |
| Announce sizes to appenders | It leaves the race, and appenders are promised not to wait for each other's kernels |
| Read the ring's entry | The kernel has copied it, and the program may have used its slot again. A mount without `CAP_SYS_PTRACE` can read none |

**The offset after an append** is that size plus the count. A larger count gives `EIO` (`fuse_send_write`).

## The kernel acts after the answer

**A write brings its end back.** `fuse_write_update_attr` raises the size to the write's end whenever its thread next runs, whatever the kernel has been told since. Another mount's truncation waits for that, but only for 2.2 s. The size is put right as soon as the thread has run.

**A starved thread's page.** Every way to remove a page takes its lock first (`mm/truncate.c:421`, `669`), and only the thread that has it lets it go. The daemon can't even tell which thread that is. A new size must not pass that page, or its end would show as zeros.

**A rename into a former descendant.** `do_renameat2` refuses by its own dentries (`fs/namei.c:5215`, `5220`), after the two lookups and with both parents locked. So the stale dentry can't be moved then, and only a new node for the source gets past the test, which detaches what is mounted below the old one.
To move it earlier is the cure for `..` above, with the same limits.

**`munmap` before 6.16.** The kernel ends a page's write-back when it has copied it (`file.c:2193`, `2254`), and `fuse_vma_close` (`2568`) waits for no more.
Only another mount's reads could wait instead, by asking the mount that has reserved the file each time. That would be a new protocol, in which any read evicts a paused mapper. It was not built.
