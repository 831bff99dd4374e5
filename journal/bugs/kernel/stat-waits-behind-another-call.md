# P7: a `stat` of a saved file waits for the store, behind another program's call (half open)

**Behind a page fault: mended.** A thread that slept for a page was taken to be still filing its last reply, and once another mount had changed that directory, every path through it waited for the thread.
That ended when [the kernel stopped getting timeouts](stale-names.md). Test: `behind_the_store::a_page_fault…`.

**Behind a change: mended for most.** `rm` of a file that another mount has not saved has to wait for the store. The kernel held the directory's lock meanwhile, and needs that lock to look up any name that it does not have.
So the `stat` never reached the mount. It got the right answer when the store was back.

The lock is released only when the `rm` is answered. Failing it breaks the promise that an outage fails no call. Answering it early would claim to have removed a file that may yet be lost or renamed.
Evicting the other mount loses healthy work.

**A failed attempt** was to answer the lookup under the lock with `ESTALE`. The kernel then drops the lock and starts the call again, and the mount can hold it in its walk, where it has no lock.
That was tried with a small stand-alone FUSE server on Linux 7.3, with a wait of 2 s. It was not tried in the mount.

| The call that waits | The `stat` beside it | The call |
|---|---|---|
| `unlink`, with no cure | 2.0 s | Succeeds |
| `unlink`, even after another file system on its path has given `ESTALE` | At once | Succeeds |
| `open` with `O_CREAT` | At once | Succeeds |
| The same, after another file system on its path has given `ESTALE` | At once | **Fails with `ESTALE`.** Until then the server had seen the same requests as in the row above |
| `mkdir`, or `bind` of a socket | At once | **Fails with `ESTALE`:** neither starts again after that lookup |

So that could cure only `rm`, and a mistake in it would turn a wait into a failed call. If the kernel has the name cached, the `ESTALE` would also detach what is mounted there.

**The fix** waits before the lock is taken. The kernel asks for a directory's attributes as its walk arrives there. If other mounts may be changing names in it, the mount reads the caller's system call and path from `/proc`.
If that is a change of a name in this directory, it looks the name up, drops the answer, and only then replies (`filesystem/src/requests/look_ahead.rs`). No call can fail by that.

With `--sync` no change keeps the lock through a wait for the index, since such a mount never asks that.

**Test.** `behind_the_store::a_change_that_waits_for_the_store…`.

**Two faults of that fix, mended.** The kernel has not checked the caller by then. So a user who may not search a directory could have any name there recalled, and learn from the wait that another mount had made it.
Now the mount looks ahead only for one who surely may: `a_user_who_may_not_search…`. And a read of the caller's memory that was given up kept its thread, so a program could make the mount start any number.
Now there is one for each caller at most, and 256 overdue ones for each user (`mount/src/shell/overdue.rs`, with its test).

**Cost.** In a shared directory, each getattr reads a file in `/proc`, and each change of a name makes one more lookup. The daemon makes 7 read calls for a `stat` of such a directory, against 3 for another, and 21 for a create in it, against 9. A path that misleads, through a link or a bind mount, can make a change wait for an unsaved name that it does not need.

**Still open,** with `nor_does_a_removal_through_a_symbolic_link` expected to fail. The lock is kept where the mount can't foresee the wait:

- The path's last directory is reached by a link or `..`, or the call can't be read, as with io_uring, 32-bit programs, or a mount without `CAP_SYS_PTRACE`.
- The directory has an ACL, and the caller is neither root nor its owner.
- The call is a `link`, or a `rename` in which only one path is a bare name. Such a name was at first looked up in each directory on the other path, which cost `cp -al` or `mv` a round trip for each file.
- Only the file's contents are unsaved, in a directory where no other mount is changing names. Or the other mount makes its change just after the look ahead.
- A reader waits for an unsaved name, with the lock shared, and a change queues for that lock.
- With `--sync`, the change itself waits to be saved behind an upload.

The checker excuses these waits.

**Measured cost.** In one run side by side, a mount made 1,240 creates a second in a shared directory, and 5767cf2 made 4,000. A trace points to the look-ahead; no build without it was tried.

**Streaks.** It was the look-ahead. A thread that has made 16 names in a directory, with no pause of 0.1 s, now goes without it there (`streaks.rs`). Creates a second by one Python thread, 0.5 ms from the servers, beside another mount that makes 50 a second. Test builds in turn, at a load of 30:

| | Private | With a prefix | Random names | The daemon's reads for each shared one |
|---|---|---|---|---|
| Before | 11,800; 10,400; 8,300 | 2,400; 3,400; 2,400 | 870; 390; 930 | 17 |
| After | 9,900; 9,800; 9,800 | 8,400; 8,900; 8,800 | 720; 620; 1,070 | 7, as for a private one |

The price: if such a thread goes straight on to another mount's unsaved name, it waits with the directory locked. To read each path cheaply instead would take reading the caller's memory on a serving thread, which can block.

## Behind a read of the same file

Found while testing the clients. With the store away, a `cat` was started and killed. After a `chmod`, a link or an append, a `stat` of that file waited until the store was back.
The read-ahead keeps its pages locked, and the `stat` waits until they are dropped: by the mount, or by the kernel itself at a new size or mtime.

**Mended if the reader has gone.** Its read-ahead now fails within half a second of the file's coming into doubt (`mount/src/shell/read_ahead.rs`). Whoever wants those pages reads them again, which is the cost.
Test: `behind_the_store::the_read_ahead_of_a_program_that_has_gone…`.

**Open while a program waits for that read,** with `nor_does_a_read_that_a_program_waits_for` expected to fail. The same cure does not reach that far: the kernel would lock the page again for a second read, and give `EIO` if that failed too.
A drop that went around the page would help with a `chmod`, but not with the kernel's own drop; it was not built. An `rm` or `mv` of such a file waits with its directory's lock.
