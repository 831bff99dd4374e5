# Old times while a reply is filed

The kernel has since been given [no timeouts](../../bugs/kernel/stale-names.md). What this says of them is history.

**Problem.** On Linux 6.1, a stress test once saw a directory's old mtime. It passed the next 30 runs, so a sharper probe was needed. One thread makes a change and calls `fstat`. A second calls `fstat`
after a random delay of up to 1.5 times what the first's takes. On 7.3, with no fault, 38 of 199,550 answers were stale, and each was exactly the previous mtime.

## What the kernel does

`stat` reads `inval_mask`, then the deadline `i_time`, then the attributes, all without a lock. `fuse_change_attributes_common` writes them in this order:

| Before 6.13 | Since |
|---|---|
| deadline, mask, attributes | mask, deadline, attributes |

So there are two windows. On any kernel, a reply with a timeout shows the attributes from before it for a moment. Since 6.13, *any* reply does, if the old deadline has not passed.
A `write`, a `mkdir` or an invalidation only sets bits in the mask. Nothing but the filing of a reply moves the deadline.

## Options

| | |
|---|---|
| New times get no timeout until one thread has been told them three times (728d9d2) | Closes the first window only: 21 of 105,709 stale on 7.3. Three was a guess, too. Any number of invalidations can discard replies, and a late `setattr` puts old times back after the count is done |
| After a change, have the kernel discard every reply until the old deadline has passed | Free for `tar` on 7.3. But the reply to a `setattr` can't be discarded, so it would have to wait, and `tar` sets the times of every directory that it has filled |
| Before a change is answered, end the deadline with a `stat` of the mount's own | Always right, if the kernel takes it. It doesn't during a write that extends the file through the page cache, and it is too dear for each file of `rm -r` |
| **The third where it works and pays, and the second elsewhere** | Chosen |

That is one rule: attributes stand still while they have a timeout. It has two halves.

- `kernel-cache/src/stored.rs`: a timeout goes only with attributes that the kernel is *known* to have. Instead of counting replies, the mount follows everything that could have discarded one.
- `kernel-cache/src/deadline.rs`: a timeout is *withdrawn* before a change is answered or a right goes. Otherwise the inode is *exposed* until the deadline, and nothing is filed.

The mount must know that its own `stat` was taken, also when nothing has changed yet, as at a handover. So its replies to itself carry another `st_blksize`, which `AT_STATX_DONT_SYNC` shows.

An inode is exposed when it loses its last name, when a killed call may yet take effect, and when a file that is open for writing is written. Such a file gets timeouts of 10 ms, so that a `chmod` behind the write has little to wait for.

The rule replaced three things: the count of replies, which was switched by the kernel's version; the invalidation of a directory whose older reply another thread had yet to file; and the single unchecked `stat` at a handover,
whose gap was listed among the things that the kernel forbids.

## What it costs

A withdrawal takes three requests and two threads. So a directory that this mount has just changed gets no timeout for its next 16 getattrs, which cost about as much. A `create` or an `unlink` checks its directory's
permissions twice, and both checks are now requests. Up to 6.18 one of them already was. On 7.3, `tar x` makes a third more requests, and `rm -r` half as many again.

## Tests

The model kernel never drew those nanoseconds. Now a bystander hits both windows at every filing, and the oracle judges a file's mtime as it did a directory's: one time never stands for two contents.

| Stale answers | Before | After |
|---|---|---|
| Seeds with mounts | 47 of 60 | 0 of 2,500 |
| `a_stat_sees_a_directorys_new_mtime…` and `…a_files_new_mtime…`, 10 s each on a busy 7.3 | 21 in 146,382 | 0 in 33,368 |

The model found six holes in the first version of the cure, none of which a real mount would have shown in a day.

- A starved `truncate` has every `stat` discarded, and its own reply can't be. A handover now waits for that reply, but only until the deadline.
- A `truncate` or `write` that *fails* has had replies discarded too.
- A reply that was filed just before the attributes changed had discarded the first reply with the new ones.
- An answer that was overtaken inside the daemon passed for the latest.
- A getattr that seemed sure to be stored was taken to have ended the deadline, but a `truncate` that had yet to arrive had it discarded (5 of 19,000 seeds). Only the mark, or a reply that can't be discarded, counts now.
- The reply to a create can put old times back too, if it is so late that another mount has linked the file and this one has looked it up.

## What is left

- The kernel lowers the link count of the file that it takes for a removal's victim. If another mount has swapped the name meanwhile, the mount does not know which inode that is, and can't withdraw its timeout.
- A write that fails in the kernel before it is sent, as with `EFAULT`, can discard a reply unknown to the mount. A `stat` would then have to hit the window of the next one.
