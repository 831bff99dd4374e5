# The cluster deletes only what was asked, and no tree holds up another

Testers found eleven bugs in expiry. Two lost synced files, and three let a user past permissions or stop the removals for everybody. They had three roots.

## A hidden attribute was no work

**No call returns with a hidden attribute unsaved, unless that is in the batch of work that the call has done.**

| Option | Verdict |
|---|---|
| Every hidden record counts as work | A claim, a seal or a quota returns only when it is saved, and makes its record again after an eviction. As work, that eviction would be a loss, and turn the machine's mount read-only though nothing was answered |
| Each such call waits for its save | A rename is answered at once. And its two records could still be saved apart |
| The record joins its call's work | Chosen, for a rename and for setting an expiry. The others wait already |

## The remover checked in one call, and removed in the next

Each removal is now one call of the client core, with a route as the commands on whole trees have. The core checks the route, the expiry and the directory's owner in the attempt that removes.
The walk itself is not shared with `deputy remove`. That one lives in `filesystem`, tells a kernel of each change, and goes by a caller's groups, of which a server knows nothing.

Going by the user's real permissions was weighed. It needs the groups in the attribute, and would empty more than the manual promises: "only directories that the user owns".

## One thread took one tree at a time

Each tree is now a task on one client. Up to 32 tasks may be younger than a second, and 1,024 may run. So trees that are large or wait make room by themselves, and a backlog of small ones does not spoil the client's reading ahead.
A tree that fails rests for 10 s alone. Shards are paged through, so no number of such trees hides the others.

## No change of format

- The time that is spent goes into the attribute's padding, which earlier builds fill with zeros. So counting takes no room on a full shard. A server of format 10 has another clock, and begins the whole time anew.
- Once the removal has begun the clock's id has no use, so it holds the salt of a name that was taken.
- The user for whom root has run a job comes last, and only if there is one.
- Whether a full shard takes a batch is the leader's choice, and no rule of applying.

Counting by the wall clock would need no laps. But then one server with a wrong clock would delete every kept tree at once.
