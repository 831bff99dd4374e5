# Doubts in a claim

73338cdf's claims were written beside, and not on top of, the fixes for pages and callers. Each of their requests returned before those. And a claim's kernel keeps pages, names and sizes for good, so what is wrong there stays wrong.

## One defence for late reads

Both lines had one. [Held pages](../kernel/held-pages.md) need no sign of the read, and the other looked for readers in `/proc` and let their pages go after eight syncs. Held pages stay, in claims too. A claim's fills, writes, truncations and write-backs now go through the same code.

That code drops pages without the inode's lock, which a claim never did: a page that is dropped during a cached write is filled again without its bytes. So such a drop is noted until the daemon has passed that lock, and a write that may have met it drops its own pages.

## Killed calls

| Option | Verdict |
|---|---|
| Never let go of a killed caller, as 73338cdf did | Right, but a program can't end while another mount or the store holds its change up |
| Fail the call, and put the kernel right afterwards, as outside | The next append would go by the old size meanwhile, and a name would need its directory's lock |
| **Answer with the change's result, though that is not saved yet** | Taken. Only the kernel hears it, since the caller is dying |

A cached write has filled its pages before it is sent. If it fails for any reason, they are now dropped; the failure of its first `GetAttr` used to skip that.
One that is killed while its request is still in the kernel's queue is never heard of. So a `close` by a dying process drops the pages of a descriptor that writes through the cache. That costs a read of `/proc` at each such `close`, and no request.
Both come from reading the code. Their two tests pass at 73338cdf too on Linux 7.3, so nothing shows yet that this kernel needs them.

## Privileges

A claim exempted every caller from the client core's checks, since its kernel is never out of date. But the kernel leaves the setuid and setgid bits to the daemon, so anybody's `chown(-1, -1)` cleared them. Changes of a file that has either are now checked. Checking all would have cost root's `tar` several reads of `/proc` for each file of another user.

## Appends

[The page cache cuts an append in parts](../../bugs/jobs/appends-in-a-claim.md), and a hidden call's can't be joined. It is now refused if it is known to append. To refuse only at a page's end would miss the cut at a fault, and fail at every page all the same.
On a mount that sees no calls that would refuse `>>` beside a reader, so there every descriptor but a program's is direct.

Left is `RWF_APPEND` without `O_APPEND` through io_uring. To refuse that would refuse every plain write through io_uring at the end of a file that is open with `O_RDWR`.

## Mounts that were detached

A late revalidation beside an exchange can't be told from a new one, so old kernels are refused the exchange while anything is mounted there.

[A directory above the claim](../../bugs/jobs/claim-is-detached.md#what-is-left) was lost in two ways. It could get a second node, and now never does: the call fails with `ESTALE` if the kernel can't move the first. And a revalidation of its old name could miss it, and is now given the node if its stack shows that it is one.
Refusing the other mount's rename would need a mark on every ancestor, which a dead job would leave behind.

## What was not taken from 73338cdf

It followed a moved directory before a rename took its locks, and for that compared each thread's walks at every getattr. `rm -rf` of 800 levels took 44 s, against 0.19. A test now counts the steps.

Its [wait for announced sizes](../../bugs/kernel/old-size-after-a-write.md) was taken, and hung five of the simulator's seeds: the round withholds the size at which a write that is being served ends. Such a write needs no wait, and now makes none.

## An old size after an eviction

Seed 151 showed an old size on a mount that was back from an eviction. It hears of sizes only once it has the file's right again, and a silent writer kept that from it. Any `stat` waits then, but `FIONREAD` sends no request. The code for that is as it was in ab3137f8.

| Option | Verdict |
|---|---|
| Watch again without a right, and take the saved size | It helps only if all is saved. A write that nobody watched returns unsaved, and then only the silent writer knows the size |
| Keep an evicted session's watches, so that writers go on saving first | Every later write of that file would wait for the store, for a mount that may never come back |
| Hold the call up | The kernel does not ask |

So it is a known issue. The oracle lets it pass only for a client that was evicted, while the file's last resizer is unwell, and for one recall timeout.
