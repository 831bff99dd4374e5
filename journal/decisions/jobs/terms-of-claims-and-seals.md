# What a kernel keeps of a claim or a seal runs out

**Problem.** Timeouts there were endless, and only the daemon invalidated them. So a paused worker [showed a removed seal, and a job that had been put out](../../bugs/jobs/removed-trees-are-still-shown.md), for as long as its daemon was paused or cut off.
Finite timeouts had been [declined for speed](../../bugs/jobs/gaps-of-public-mounts.md#a-paused-daemon), and names that expire [detach mounts on old kernels](claims.md).

**Only attributes need a limit.** The kernel checks a directory's permissions before it uses a name there, and asks for attributes that have run out. So names keep their endless timeouts, and no revalidation is added.

## Claims

| Option | Verdict |
|---|---|
| Timeouts that end with the lease | Each outage of 2 s would stop a build that needs no server, and each inode in use would be asked for ten times as often |
| The shard withholds the right on the top from others for 20 s after it has taken one by force | It would know how long the worker has been silent, and so spare the wait for one that died long ago. But it takes new entries in the log, and the shard knows nothing of claims: clients enforce them |
| A time in the claim, after which others may end it | Clocks need not agree |
| **Whoever ends a claim marks it as revoked, and waits 20 s by its own clock, unless the job's daemon ends it first** | Taken. Writing the mark takes the daemon's right on the top, so no later check renews a term |

The term is 15 s. The other five are for clocks that differ by a tenth, and for a reply that is filed late.
The mark is a byte after the claim's time, which is there from the start, so that full servers take it. Older builds ignore it. A claim without that byte is an older build's, whose timeouts are endless, and ends at once.

## Seals

The same wait would have made each removal of a sealed tree take 20 s, since its remover can't know whether a reader has been silent. But the daemon already dropped a sealed tree at the end of its lease.
So timeouts there now end with the lease, and a removal waits for nothing new.

## Cost

- Ending a dead job's claim takes 20 s. A live job's takes up to half a second more.
- A job that can't reach its top's shard for 15 s waits for everything in its directory. Before, it waited only for what its kernel lacked.
- An inode that is in use costs one getattr each 15 s in a claim, and one in each lease in a sealed tree. For anybody but its owner, a read of its ACL goes with that.

## What is left

A `read` within a file's size, a mapping, and a listing through an open directory use cached pages with no look at a timeout. A daemon that runs drops those when its term ends. One that is paused or dead can't.
`FUSE_AUTO_INVAL_DATA` would have each `read` look. But it drops a file's pages at each new mtime, stores and all, and a claim's writers share those pages with its readers. Direct reads for all would give up the page cache, which is what a claim is for. Neither covers mappings, and neither was built.

The kernel starts a timeout when it files the reply. So a caller that gets no processor for over five seconds, while its daemon is paused just then, keeps one inode for that much longer.
