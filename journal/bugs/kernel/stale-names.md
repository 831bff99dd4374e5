# W7: a name that was renamed away still resolved

**How it showed.** One mount renames `old` to `new`, and its thread is starved before the kernel moves the dentry. Another mount renames it back. A second thread revalidates `old`,
the first runs meanwhile, and the reply gives its timeout to a dentry that is called `new` by then. On real mounts `new` could be read for half a second, five times in five.
Seeds 54122431, 54310919 and 91019363 at af270e7 are stale names too.

**Cause.** A timeout starts when the kernel files a reply, and goes to whatever the dentry has become. Two designs ([one](../../decisions/kernel/kernel-caches.md), [two](../../decisions/kernel/filing-is-not-atomic.md)) closed such races one by one, and every soak found another.

**Fix.** The kernel gets no timeouts, for names or for attributes, and no option brings them back. It still caches pages, and the mount still settles those.

**Test.** `kernel::the_kernel_asks_the_mount_about_every_name_and_attribute` pauses a mount, and sees each kind of call wait for it.

**What went with the timeouts.** 1c84d6c is the last commit that has the code for them, and af270e7 the last in which a mount uses it.

| Gone, with its tests | Why it was dead |
|---|---|
| The client's purges, and the expiry of each right | A right expired in the kernel only after a timeout above zero |
| Deadlines, withdrawals, the proof that times were stored, late replies, reclaims on old kernels | Each began with a reply that gave a timeout |
| Expiring names, and holding getattrs over stale ones | The kernel revalidates a dentry with no timeout at each use |
| 17 of 34 defences, and the planted `SpareWithoutPurge` | They switched those off. What `InvalidateUnnamed` guarded stays, since a round must not settle to an older count of links |
| The oracle's cache of names and attributes; the model's deadlines, and its assumption about a paused daemon | No answer can carry a timeout any more. The oracle still checks the versions that vouch for pages |
| The metric `deputy_mount_purges` | |

`any_number_of_names_can_be_given_back_at_once` needed cached names to pile its rights up. It is now a test of the client core, with as many.

The kernel still stores pages, modes, sizes, link counts and the places of directories. So settling, aliases, recounts and the watch on unfiled replies all stay.
So does [the guardian](../../decisions/kernel/syncfs.md): on older kernels, a thread that drops pages can still keep a killed daemon's connection open.

**Cost.** Each step of a path takes two requests, and each `stat` or `read` one. Medians of 3,000 warm calls, in a test build on a very busy machine:

| | Before | After |
|---|---|---|
| `stat` of a path of three names | 2 µs | 64 µs |
| `fstat` | 1 µs | 10 µs |
| `pread` of a cached page | 0.6 µs | 10 µs |

A paused mount now holds up every path through it at once, and so does an outage when the lease has ended. Handovers no longer wait for the kernel.
