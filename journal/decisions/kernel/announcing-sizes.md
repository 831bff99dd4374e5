# Announcing a new size

**The problem.** With reads and writes out of the page cache, what still went wrong went by the kernel's old size. On a descriptor that was open before another mount's change,
`sendfile`, `copy_file_range`, asynchronous reads, `FIONREAD`, locks from `SEEK_END` and faults stopped at the old end, and a hidden `RWF_APPEND` landed there.
Earlier entries called that incurable, since the size can't be set before the right goes: it does not exist yet. But it can be set before the *write returns*.

**The rule.** While another mount has a file open, other than only to append, a change of its size or owner returns only when that kernel has it, or that mount is overdue.

## What the kernel needs

Lines are those of Linux 6.12.124. To invalidate the attributes helps none of these calls, since none looks at whether they are valid. Each reads `i_size`:

| Call | Where |
|---|---|
| `FIONREAD` | `fs/ioctl.c:862` |
| A lock from `SEEK_END` | `fs/locks.c:502` |
| `copy_file_range` | `fs/read_write.c:1555` |
| An append's offset | `fs/read_write.c:1778`. The request has the descriptor's flags and not the call's: `fs/fuse/file.c:1105` |
| An asynchronous read | `fs/fuse/file.c:3064` |

There are three ways to give it a size:

| Way | The inode's lock | |
|---|---|---|
| A getattr's reply | Not needed | Discarded while a truncation, an allocation or a copy is under way (`inode.c:346`, set at `dir.c:1980`, `file.c:3223` and `3337`). A direct write does not set that bit. **Chosen** |
| A setattr's reply | Needed | A write holds that while it waits (`file.c:1732`), so two writers would wait for each other |
| `FUSE_NOTIFY_STORE` | Not needed | It only raises the size, and brings a page with it (`dev.c:1677`) |

So a watcher runs an ordinary round of settling. If its own kernel can take no size, it answers at once and goes on with the round. That is what keeps two truncations from waiting for each other.

## The options

Only the last was built. The others fell by argument.

| | Why not |
|---|---|
| Send the size ahead of the save: one round trip, and no store | `FIONREAD` would show a size that can still be lost, and what another mount has seen is promised to be saved. An older glimpse could also put the kernel back |
| Have the watcher `stat` the file | That recalls the writer, whose own write could then get it evicted behind a slow store. And each watcher costs a query |
| Keep the right until all have answered | A recall would wait for a third mount |
| Drain the other kernel's writes first, so that no append is ever in doubt | It takes both inodes' locks. Two hidden writes that have chosen one offset stay in doubt anyway |
| **Save, and have the leader pass on what it has** | |

The leader's states are in the order of the log, so nothing has to be ranked. The query goes ahead of its batch, so a writer that dies still has it announced. Only the watch is logged. A leader tells a session all its sizes at each greeting.
A watcher whose lease has ended is not waited for, and is sent nothing until it answers, so a stopped mount costs one wait.

At first the writer also gave up on a watcher that renewed but had owed an answer for 2.2 s. That gave a wrong answer: a starved thread can hold a kernel up for any time, and `FIONREAD` there then had the old size.
We had kept the limit for fear of a circle, since two mounts that truncate and map one file wait just about 2.2 s. Their stacks showed none: a `truncate` waits for a page whose fill waits, twice for a second, for a size that this
`truncate` keeps the kernel from taking. That is on one mount, and ends by itself. So the limit went, with the simulator's excuse for late sizes. Its judge of waits now allows a writer only the time for which a watcher's thread was starved.

Pages need nothing new. They are purged before the right goes, and a write within the size is not announced.

## What it costs

Microseconds for each write, in three alternating runs of development builds with a local store. The machine had 32 cores and a load of about 120, so a commit took milliseconds. Only the ratios say anything.

| | Before | After |
|---|---|---|
| A lone writer, 100 bytes | 19; 20; 22 | 45; 18; 20 |
| Beside `tail -f` on another mount, 100 bytes | 13; 12; 16 | 7,800; 10,700; 7,300 |
| The same, 1 MiB | 2,700; 3,200; 1,800 | 29,000; 45,600; 45,600 |
| Two appenders with `O_WRONLY`, in turn | 10,900; 7,500; 12,100 | 6,400; 13,600; 14,500 |
| The same, at once | 1,700; 1,000; 800 | 500; 300; 1,800 |
| Two appenders with `O_RDWR`, in turn | 6,800; 9,900; 10,600 | 9,700; 13,800; 15,200 |
| The same, at once | 400; 1,900; 1,700 | 12,000; 14,200; 15,200 |

So a write that makes a watched file longer costs what a sync does, and waits out an outage of the store as a sync does. S3 was not measured.

## Appends of many pieces

A request has room for 256 pages, and does not say that more is to come (`file.c:1631` to `1675`). But the kernel raises its size only when the call ends (`1741`). So a write that begins where the same thread's last one ended, though the kernel has
not had that size, is a later part. It is made only if nobody has come between, and else the call returns a short count.
The mount looks at the kernel's size before each round changes it, so no new append is taken for a later part. The simulator asserts that.

It can still miss one, if the kernel is told a size that ends with the last part. A `stat` does that. So does a round of the mount's own: with two mounts appending 1,024 pieces by flag at once, one record in 400 was torn with a full count.

| Not built | Why |
|---|---|
| Keep the right until the call has ended | Only the inode's lock shows that, and the thread's next append can take it first |
| Tell the kernel the size from before the write | That size may be older than another mount's announcement |
| Raise `fs.fuse.max_pages_limit` | It is a setting of the whole machine |

## What we got wrong

The simulator found each of these, once its appends came in two parts and it checked that a hidden one would not have been taken for a plain write.

- After a cut, an append raises the kernel's size past the true end, and each later append begins there and raises it again. A `stat` between them does not end that. A setattr does, since it queues for the lock.
- A write that has been answered can raise the size after a later cut has been observed. So can a call whose later part has failed. Neither end was counted among the old ones.
- A page's fill raised the kernel's size without that look at it, so a new append could pass for a later part, and get `EBUSY`.
- Whether an append had landed at the kernel's offset was judged by the size that was known afterwards. A `stat` during the write could make that equal the offset by chance, and the kernel then kept a size beyond the end. Our first cure settled every append that had waited for its right. That tore appends of many pieces, and we took the failure for a race in their test.
- A getattr that was given up for a signal counted as having brought the size.

By reading: a write now lasts for milliseconds after its effect, so a whole round can pass meanwhile. The end of an append's part was then forgotten, and its next part would have been made over another mount's bytes.

## What is left of reading callers

A lock's `struct flock` is read only if the file is open just to append. The flags of `pwritev2` and `io_submit` still decide a write that races, which would otherwise be refused, and pieces are still joined, since a whole append is better than a short one.
All reads of memory share one limit for each process and user, so nobody can make others' calls hidden.
