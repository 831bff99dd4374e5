# Pages are held after their write-back

## The problem

[A direct read into a shared mapping](../../bugs/kernel/direct-read-into-a-mapping.md) takes hold of its pages and fills them later, even if they have been dropped by then. No request tells of it.
[The hidden node](hidden-node.md) tried to prevent the drops, and narrowed promises. This lets them happen, and fetches the bytes afterwards.

## The options

| | Verdict |
|---|---|
| Delay a write-back while its page may be pinned | Not built. A read can outlast any recall's patience, or wait for that very drop |
| Ask `nr_foll_pin_*` in `/proc/vmstat` | They count for the whole machine, and lag: one reading had 45 more pins released than acquired |
| Look for threads that are in a read | Not built. It misses io_uring and `io_submit` |
| Splice the write-back from `/dev/fuse` | It needs no `open`, but fuser reads the device itself |
| Splice from the program's own descriptor (`pidfd_getfd`) | Not built. It would break no lease, but to close the copy writes all of the file's pages back, and waits for them |
| Splice the pages from the mount, before the write-back is answered | Taken |

## The design

Taking hold of a page makes it dirty, so a write-back comes before any drop. The daemon then puts that very page into a pipe, [by way of a socket](../../bugs/kernel/refused-write-voids-a-held-page.md), and keeps the bytes that were sent.
A store makes the page dirty again. So if the bytes differ, and asking for the file's stores brings no write-back of that page, a read has changed them.
They are looked for before a fill, a `read`, a `close`, a sync, and the last release. They are refused, as a loss, wherever a store would be.

Nothing later may be undone. A `write`, hole or truncation outdates those bytes of a held page, and so does a store to the page that has taken its place, if that is written back before the read lands.
A write-back with no fill before it is of the same page, and replaces the old hold. Otherwise a plain store would pass for a read.

## What it gains and costs

A program read 16 MiB from a local disk with `O_DIRECT` into a mapping, while another mapped, wrote and synced that file. Before, five trials of eight lost 31 to 69 pages. Now none of eight lost any.

These are single runs on four cores of a busy machine. The first column is a release build and the second a test build, so they overstate the cost.

| Milliseconds | Before | After |
|---|---|---|
| Store and `msync` one page | 2.5 | 3.4 |
| The same, while 32 MiB of its file are held | 2.9 | 12 |
| `msync` of 64 MiB | 150 | 232 |
| Drop 16 MiB of dirty pages | 250 | 539 |

So a purge now reports its progress every 4 MiB, and not 8. A mount holds up to 32 MiB of pages, as much again in copies, and 4,096 descriptors, or a quarter of its limit.
The daemon opens the file for each write-back, which watchers of that file can see. It keeps it open for up to a millisecond, in which no write lease is given.

## What is left

- Nothing tells when a read has let go, so the oldest holds end when room is short. Those with unsaved bytes stay, and can keep new ones out.
- Before Linux 6.16 a write-back is of a copy, and its page may have gone. Nothing is held there.
- Nor is anything held if the daemon can't open the file: it has a write lease, or the mount has left its place.
- A page that is filled while the read is under way lacks its bytes until the next of those calls. A store to it before then [gives the read up](../../bugs/kernel/late-read-undoes-later-stores.md).
- By reading, the pipes count towards root's `fs.pipe-user-pages-soft`, which two busy mounts can pass. Root's processes without `CAP_SYS_RESOURCE` or `CAP_SYS_ADMIN` then get small pipes.
- Leases are [found](../../bugs/kernel/held-pages-look-for-leases.md) through the opening thread's descriptors. If it has none left, a write-back waits for a reading of `/proc/locks`, which can take tens of milliseconds. A lease that is taken between that look and the `open` is broken.
