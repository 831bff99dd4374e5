# Letting the kernel cache without ever being stale

**Problem.** With no caching, each component of each path costs a lookup and a getattr. With caching, the kernel answers by itself
after a right has gone. Expiring a name blocks on the directory's lock, and `INC_EPOCH`, which does not, detaches bind mounts.

**Choice.** Timeouts of at most a second; a list of the dentries that the kernel has cached; expire-only invalidation from a pool of threads; and if
that blocks, the core waits the timeout out. With three programs looking names up without a break, the first change from another
mount took 34 to 88 ms, later ones under 20 ms but for three of 40 to 69 ms (load average about 60 on 32 cores). In a scripted
deadlock the purge blocked for 1.32 s and the handover went ahead. Two mounts that both cache a directory and create in it at
the same instant pay that once.

## What the kernel's source says, and what follows

- **A timeout starts when the caller next runs, not when we reply**, and a revalidation holds no lock. A purge in between is undone.
  So a purge first waits until each recent recipient has slept or run for a millisecond, as `/proc` shows.
- **Invalidating an inode makes the kernel discard a getattr in flight**, size included, and a read then stops at the old end. So
  pages can't be dropped by invalidating before the reply, which was the first plan. Instead the getattr that precedes a read reports
  a different mtime, with no timeout, and the kernel drops the pages itself. No `stat` ever shows that time.
  That is now only a fallback: [the kernel discards replies for other reasons too](discarded-attributes.md).
- **A purge is such an invalidation too**, which we overlooked until a read gave EOF (see bugs.md). We can't know what is in flight, so
  we make the loss harmless: a file is invalidated only if the kernel trusts its attributes, for then it has the true size. That needs
  every answer with a timeout to be cached, so attributes get none for 250 ms after an invalidation. A descriptor opened
  in that time used to bypass the page cache, which [now makes it refuse mappings](open-modes.md).
- **`open` drops pages at its own pace.** A second opener that is told to keep them could read old ones, so they count as stale
  until the first opener is heard from again.
- **A rename moves a name's timeout.** The core carries the exposure over, and the mount lists the new name from the moment that the rename begins.
- **A name is useless without its directory's attributes**, which can be expired without blocking. If we were paused between choosing
  a timeout and sending it, the attributes are expired at once, and getattrs of the directory wait until the name has run out.

Writes on write-only and append descriptors bypass the page cache. It would put an append at the kernel's idea of the end, and split it.

Each of these was switched off in turn, and a test failed: purging; expiring rather than removing; noting renamed names; the changed
mtime; asking about descriptors that were open at an eviction. The last two needed stronger tests first. No test fails without the wait
for recipients, and none reaches the late reply: both races are too narrow to hit from outside. [The model](kernel-model.md) hits both.

## What is left

These are races inside the kernel that a daemon can narrow and not close. None has been seen.

- A mount is paused for a whole lease within the few instructions before a reply, and a program calls `fstat` in the microseconds
  between that reply and its retraction.
- A caller gets no processor for more than 350 ms between being woken and filing its answer, and the right goes back after that.
- Timeouts are in jiffies, which stand still while a machine is suspended: up to a second of stale answers after waking.
- [Replies that the kernel discards](discarded-attributes.md) and [following another mount's move of a directory](moved-directories.md) have files of their own.
