# Hangs, evictions and waits that were admitted at af270e7, and what became of them

Each is *mended*, a *limit* that breaks no promise, or *open*. An open one names its test, which is expected to fail with `known issue:` and those words, or says that it has none.
[Lost data](loss-verdicts.md) and [wrong answers](kernel-verdicts.md) have their own lists.

## Crashes and hangs

| | What | Verdict |
|---|---|---|
| 4.1 | With a full store, a mount's `rm` is not saved before its upload | **Open:** "a removal waits behind its own mount's upload". A stream is saved in order, and a sealed batch can't be taken apart. A new mount can make room. No cure was tried |
| 4.2 | A full disk does not clear; overload feeds itself; a call waits 120 s for Garage | The disk clears once the failed jobs' files are removed, [now also after small writes](../../bugs/contents/small-writes-fill-the-disk.md). Overload is 5.1. Mended for [a slow store](../../bugs/contents/slow-store-gets-the-same-bytes-for-ever.md), and for [readers after a full one](../../bugs/contents/reader-outwaits-a-full-store.md). **Open:** "a sync outwaits a full store", if no other mount waits for it |
| 4.3 | Before Linux 6.18 a waiting `syncfs` can't be killed, and holds up `sync` | Limit: the kernel waits for a device's flush without a way out. It ends when the servers are back |
| 4.4 | A shard waits for an operator after a second failure | Limit: that wait protects saved data. [The command](../../bugs/replication/two-of-three-never-serve.md) that ends it now works |
| 4.5 | A mount 1.8 s away does no work | Limit: it counts as failed, since no lease could reach it in time |
| 4.6 | Deadlocks between locks are not detected | Limit: POSIX does not require it, and a signal ends the wait |
| 4.7 | A panic in the state machine ends each replica, again and again | [**Open:**](../../bugs/replication/panic-in-applying-ends-the-server.md) "a panic in applying ends the server". It takes the server's other shards with it. To skip the entry would be a wrong answer, but only that replica need stop. [The one such panic that we know](../../bugs/shards/lying-extent-stops-the-shard.md) is mended |
| 4.8 | A checkpoint over a lossy link | [Mended](../../bugs/contents/slow-link-gets-each-chunk-again.md), and tested on a model of such a link |
| 4.9 | Two operators write one roster generation | Limit: one roster wins everywhere, and the other command must be run again |
| 4.10 | Memory under many readers, and when full | [Mended](../../bugs/rights/listings-ignore-the-memory-limit.md) for listings. Other causes were not traced, and have no test |
| 4.11 | Slow workers after a failover at full size | Not reproduced. In `a_worker_removes_the_files_that_it_has_moved_in…` the suspected work is as fast after a failover as before, but that is one worker. It may have been 5.1 |

## A healthy mount is evicted

| | What | Verdict |
|---|---|---|
| 5.1 | In the overloaded farm | [Its own file](../../bugs/shards/overloaded-server-evicts.md) |
| 5.2 | A daemon that gets no processor for 2.2 s | **Open:** "a starved daemon is evicted". It is a paused mount, and no shard can tell it from a dead one. A longer recall timeout helps |
| 5.3 | A store that is slow and uneven | [Mended](../../bugs/contents/slow-upload-evicts.md) |
| 5.4 | A mount whose link needs over 2.2 s for one pack | [Mended](../../bugs/contents/slow-upload-evicts.md), unless its link to the servers is as slow |
| 5.5 | A cut of just under 2 s | [Mended](../../bugs/rights/short-cut-outlasts-the-patience.md) |
| 5.6 | A far mount that also pauses | [Mended from 0.6 s on](../../bugs/rights/far-mount-pauses.md). **Open** below that: "distance comes out of the patience" |
| 5.7 | One mount in many can't reach the leader | Limit: it is cut off from its shard. To [move the leader](../replication/unreachable-leader.md) for it would let one mount stall the rest |
| 5.8 | A mount is back from a blackout 4 s after the first | Limit: by then it alone has been cut off for longer than the patience |
| 5.9 | A mount without the store, or a paused one, is evicted for a lock or name that it did not need | Limit: it has failed, and the shard can't know what it needed without hearing from it |
| 5.10 | One lost session takes work on other shards with it | Limit: that work rests on what was lost, so the prefix promise requires it. The loss is loud |
| 5.11 | A client with a huge listing is the greediest | [Mended](../../bugs/rights/listing-is-one-reply.md): it comes in parts |

## A wait past the recall timeout

For the open ones, the only ways to be on time are to shorten a healthy mount's patience, to fail the call, or to answer from stale state, unless the row says otherwise.

| | What | Verdict |
|---|---|---|
| 6.1 | Three holders in turn | [**Open:**](../../bugs/rights/three-holders-in-turn.md) "three holders in turn" |
| 6.2 | Beside far mounts | [**Open:**](../../bugs/rights/many-round-trips-to-a-far-mount.md) "many round trips to a far mount" |
| 6.3 | A dead holder and a blackout | [**Open:**](../../bugs/replication/reader-waits-through-elections.md) "a blackout renews a dead holder's patience" |
| 6.4 | A holder without the store, and handovers | [**Open:**](../../bugs/replication/reader-waits-through-elections.md) "handovers renew the patience" |
| 6.5 | A far mount that chases leaders | **Open:** "a far holder that chases leaders". It is healthy, and needs two round trips with one leader to answer |
| 6.6 | A rename among many | [Mended for those that fail](../../bugs/kernel/losers-of-a-rename-take-turns.md). **Open:** "a rename among many". Rights move at one round trip each, so the queue grows with the mounts. Only a shard that made changes itself would be quicker, and [that lost](../rights/early-grants.md#the-shard-makes-the-change-itself) |
| 6.7 | After a lost transaction | [Mended](../../bugs/operating/lost-transaction-holds-up-lookups.md) |
| 6.8 | After a bounce | [Mended for near mounts](../../bugs/operating/bounce-holds-up-saved-names.md). **Open:** "a far mount's bounce holds up readers of saved files" |
| 6.9 | Two failed holders and an election | **Open:** "two dead holders and an election". Two patiences leave 0.4 s of the timeout. |
| 6.9 | A listing behind its own mount's upload, in the store's long tail | Mended: after 2 s the mount repeats that upload by itself, once. So a store that is slow for all may get it twice. `a_listing_behind_its_own_mounts_upload…` |
| 6.10 | A call that waits keeps its directory's lock; a starved thread holds up its mount | [**Open**](../../bugs/kernel/stat-waits-behind-another-call.md) in part: "a change that waits keeps its directory's lock". Mended where the mount can foresee the wait from the caller's path. The thread holds up only programs on its own machine |
| 6.11 | A holder that alone lacks a slow store | **Open:** "a holder without an uneven store". The leader needs three writes of its own to tell it from an unlucky one, and fewer make 5.3 worse |
| 6.12 | Syncs stall for 2.6 s in the empty farm | Within the limit. In one trace, on a crowded machine, stalls of 2 to 3.3 s came with rounds of up to 1 s on the thread of the busiest shard (0.15 s of work, the rest a wait for a processor), and two elections that those caused |
| 6.13 | Behind moves across shards, on slow disks | [**Open:**](../../bugs/replication/lone-refusal-becomes-the-standard.md) "a chain of moves on slow disks" |

## The rare slow seeds

Of 60,000 mount seeds, 18 had a slow call. Each was run again with the limit lifted. All those calls ended, after 6.0 to 9.1 s by the judge's clock, and nothing else was wrong.
They are sorted by the faults, leaders and evictions during the wait. The first seven replay at 093f832, and those from 120128647 on at 9ea6068.

| Cause | Seeds | Its test |
|---|---|---|
| 6.1, where the judge can't pin the whole wait on the holders | 120020667, 120031435, 120168291, 120204367 | "three holders in turn" |
| 6.9: two holders fail or lag, and the leader changes | 120022027, 120022367, 120079523, 120136415, 120147271, 120167463, 120220083, 120226443, 120238023 | "two dead holders and an election" |
| One dead holder and two new leaders | 120200355, 120214119 | "a dead holder and several elections" |
| 6.3, and then a new leader | 120051871 | "a blackout renews a dead holder's patience" |
| 6.5 | 120085135 | "a far holder that chases leaders" |
| 6.2, after a failed holder | 120128647 | "many round trips to a far mount" |

In the two with one dead holder, the second leader waited 3.7 s: time to be found, and a whole patience. The holder had been cut off before it died, and its recall timeout started again just as that cut ended. That points to a greeting which arrived late, and which no shard can tell from a live holder's.

Seed 1954, on b76cd462 with the fix of 6b462a8f, confirms that, with the leader's timers printed. A holder was cut off, sent a hello, and died. Two handovers gave it 1.5 s more to find a leader. The cut ended and its hello arrived 70 ms before that time was up, which earned it a patience and a new recall timeout.
A third handover came just before that patience ended, and gave it the rest of the new timeout. The judge stopped the listing after 7.5 s; by those timers it would have taken about 9 s.

An earlier soak had 10 in 87,500. That rise is not explained. In 1,500 seeds each at 2484948, 1c84d6c and 9ea6068, about 15, 25 and 31 bursts of calls waited over 3 s, and none over 5 s.
So most of it seems to be older than the deletion at 093f832, but those numbers are small.

**100,000 fresh mount seeds at 9743d48,** from 121000000, gave no wrong answer. Eighteen failed: one [eviction](../../bugs/rights/far-holder-voids-its-welcome.md), three [late changes of leader](../../bugs/replication/deaf-leader-is-replaced-late.md), both since mended, and 14 slow calls, which are not traced:
121083967, 121109151, 121138263, 121201583, 121244391, 121253407, 121284971, 121306103, 121346239, 121357875, 121367599, 121375715, 121390447 and 121398535.

**100,000 fresh mount seeds at 8729fed,** ten thousand from each of 131000000, 131100000 and so on. Twenty-three failed. Three have since been mended: [a needless `ELOOP`](../../bugs/kernel/late-lookup-finds-a-loop.md),
[a healthy client's eviction](../../bugs/rights/far-holder-passes-its-new-leader-by.md), and [a shard on slow disks that did not serve for 90 s](../../bugs/replication/slow-disk-passes-for-quick.md). The other 20 are slow calls that are not traced, most of them an `open` for writing, such as 131001099, 131208223 and 131319363.

**60,000 fresh mount seeds at daa708a,** ten thousand from each of 141000000, 141100000 and so on, gave no wrong answer and no eviction. Fifteen failed, and none is traced.
Thirteen had a slow call, most of them an `open` for writing, such as 141117459. In 141129255 and 141516299 a rename slept until its shard's next confirmation, though it could have gone on. That kind is new.

**The rename that slept** could not have gone on. It was waiting for its own release of the directory, and had [asked ahead](../rights/fights.md) for the directory that it would replace. That had moved to a shard with which the client had no session.
Nothing waits for such an answer, but every retry until the call's own first query asked ahead again. So the audit's retry greeted that shard, and was reported. A real call lost at most the overlap of one greeting.
A call now asks ahead at its first miss and with its first query, and at no retry between: `an_answer_to_a_query_that_was_sent_ahead…`. The audit is as it was.

As a backstop, a renewal has all waiting calls retried, at most once a second. Seven seeds in eight and all scenarios run without it, and so still report a lost wake-up.

## Fresh seeds of both series

These replay at bdf1f425. Those that have a file of their own are left out.

| Seed | Showed | Cause | Now |
|---|---|---|---|
| 151003337, 1161010839 | One mtime for two states of a directory | Narrowing raises the ctime, and the shard gives that to each older change. The client showed it for all its unsaved changes, and only the first was saved | Mended: it shows the present until they are. `a_narrowed_directory_shows_no_mtime…` |
| 1000005004 | A missed wake-up | An `exec` went by an old refusal, though a later grant showed the file closed | Mended: `a_program_that_was_found_busy…` |
| 151030426 | A synced directory shows the present | A client that only fills its subdirectories is handed the next name for writing, and has no reason to sync | Open: "a handover hides the times". The name goes back after 2 s. To hand over only the inode would cost each removal a recall |
| 7614 | A lone client's directory shows the present | Its change across shards is lost | Open: "a lost transaction hides the times". The true ones would have to wait for the store |
| 1161006719 | A kernel has a size that the file never had | It is the end of its own write. Another mount's write beyond that has landed first, and has not returned, since it waits for this kernel | Open, as a change of size that overlaps another mount's |
| 1151000082 | A `stat` waits out the store's outage | Its directory's relocation seems to wait behind an upload | Open |
| 1000006047 | An `open` takes over 6 s | Twelve mounts fight over a file that comes in many parts, beside pauses and a death | Open |
| 1151028907 | A kernel takes a directory for removed, after an eviction | Its own `rmdir` was lost. The oracle knows that issue, but remembers only who last removed a directory, and another client has since removed it and lost that too | Open: "dead directory". The oracle is as it was |
| 3068, 4047 | Nothing any more | | Not traced |

**After those fixes,** 9 of 10,400 fresh seeds had a slow call, against 6 of 18,000 before. Those were different seeds. The same 10,000 mount seeds, of both series, had 3 at bdf1f425 and 4 at fbff7540.
So they show no rise, though numbers this small would not show a slight one. The four are 181033123, 181044055, 1181018591 and 1181034935, and none is traced.

That run also found [an old name](../../bugs/kernel/lookup-gets-a-replaced-source.md#the-new-name-in-the-old-parent) and [zeros](../../bugs/kernel/own-stat-brings-zeros.md), both mended. In 1181039067 and 1181047095 a kernel has an old size just after its append, beside other mounts' appends. That is open, like 1161006719.

## What faults in turn cost

These are the staged cases, in seconds. *Owed* is what a healthy mount would need in the same place: a patience of 2.2 s, about 1 s for an election, and 2 s to return from a blackout.

| Case | Takes | Owed |
|---|---|---|
| Three dead holders | 6.89 | 6.6 |
| Two and an election | 6.13 | 5.4 |
| One and three elections | 6.65 | 5.2 |
| One, and a blackout after 2 s | 6.05 | 6.2, or 4.2 if a mount that has paused gets less time to return |
| Four directories of a mount 1.4 s away | 5.63 | 5.6 |

A far holder beside a run of leaders takes 6.66, a holder without the store 6.31 with handovers and 5.85 with an uneven store, and moves on slow disks 7.8 to 9.9.
A shorter chain of moves would have changes across shards wait where they are promised not to. No cure for any of these was built.
