# A fixed patience, instead of one time limit for all failures

**Problem.** At cac6971 a call had one recall timeout for all the holders that it met. The second got what the first had left, and at least half a second. Nobody may be evicted before
its lease ends, so while any recall stalled, every lease on every shard was cut to that. A mount that was a second away, or paused for one, lost its work when a neighbour died, 5 times in 5.
A death every 2 s doubled the packets of 4,000 unrelated workers. And the limit still broke, since a mount can't see where a system call begins: the accounting had grown four special cases.

If a call meets k holders in turn, and each falls silent just before it is asked, forgiving a silence of g costs k times g. No accounting changes that.

## The choice

Every holder gets 2.2 s of the 5, and no lease is longer. The horizon, the logged limit on leases, the waits that calls carried and the notes about stalls are gone.

| Figure | Why |
|---|---|
| Patience 0.44 of the timeout | It must outlast a pause of 2 s. With a tick to notice and one to hear a witness, a dead holder costs 2.3 s, and two cost 4.6. At 0.46 one would be at the limit of 2.5 s before any real network. |
| A lease of 1.98 s, renewed every 0.9 s | The same renewals as before. The price: a job rides out 1 to 2 s without its servers, where it had 3.6 to 4.5. |
| Silent for 0.9 of the timeout goes at once | With a whole timeout, mounts that died together would cost 5 s *and* their evictions. |

`deputy bench deaths` counts the packets of 4,000 idle sessions on 8 shards. It gave 13,300 a second with a death every 2 s, which is the three packets in 0.9 s that renewals take.
In the simulator, bystanders send exactly as many messages with deaths as without.

## What the plain rule got wrong

**One mount on two shards is two holders.** A job's directory is usually on another shard than its name, so one death would cost 4.6 s. Sessions share nothing across shards but a certificate and a label.
A shard that evicts a silent mount now sends the others a hash of those, once. They evict nobody for it, and only give no new patience to a session that has been silent there too. If the note is lost, that costs time.

**A dead holder looks like a dead network.** If the only mount on a shard dies, the shard hears nobody. Counting that as an outage would add 2 s to the commonest case, a reader that is new to the shard.
So a lull is an outage only if an *old* session comes back from it. A newcomer says for how long it has been in touch with other shards, and silence counts from then. Without that,
twelve mounts that died together on eight quiet shards would cost a patience on each.

**A verdict needs a witness:** some client must have renewed after the holder's time ran out. Waiting for the next renewal adds up to 0.9 s. Having waiters renew quickly would add packets under overload,
when many calls wait. So the leader *hails* the waiters, and only if it has heard nobody by the next tick, which a busy shard always has.
At first any request was a witness. Three seeds in 2,000 then evicted everybody when only the leader's replies were cut, since deaf clients go on sending. Only renewals count, which a deaf client does not send.

**Waiters die too.** `deputy check --storms in-turn` had a lookup of 6.2 s, over three mounts that failed 2 s apart. A mount that fails while it is queued behind a dead holder was granted the right, and had to be waited out in its turn:
4.55 s in the scenario for it. After a long stall a writer is now told to ask again, and that scenario takes under 2.5 s.

**Opens fought while they waited.** Two that were asking after a dead mount's pin took the file from each other for the whole wait (645 queries), and so met every other mount that died meanwhile. Each now waits for its answer first.

**Reports thin out.** A holder reports every 0.1 s, but in a long outage of the store only every 0.9 s. Patience from the last report then forgave a pause of only 1.3 s (seed 11420). It now runs from when the next is due.

## Asking everybody at once

When a call has stalled for half a second, the shard also has those flush that it will need next: the writer of the file behind a name, the holders in the way of a writer that queues behind others, and
all who share a wanted lock. Each of these took two patiences or more, and takes under 3 s. Asking at once would cost every ordinary call messages.
What a path leads to on other shards is not known in advance. That is where three in turn remain.

## Distant mounts

The client was the larger part of their trouble. It gave up on a leader after 1 s, and every renewal reset that timeout. So a mount 1.2 s away started afresh with each renewal, and ignored recalls meanwhile.
Fitting the timeout to the round trip would have slowed its discovery of a new leader, and not helped when the distance changes. Now it stays, and greets the other servers as well.
It also overlaps its renewals, at the usual pace, or it could not report on a recall in time.

A new connection restarts a holder's patience. At first that stopped at one recall timeout in all, or new leaders would keep a dead or deaf holder for ever. But seed 32 evicted a mount 1.3 s away
that had chased four leaders. So a holder whose greeting says that it hears the servers gets up to two timeouts. The reader then waits too long, and nobody loses work.
That mount had also ignored the welcome of its fourth leader, since the third's had come first.
Another (seed 11071, before this was mended) left a leader that knew of no successor, and then ignored it when it named one. It reached the successor 0.9 s later than it could have, and forfeited. Now it goes where its last leader sends it.

A mount 1.5 s away whose connections broke twice in one recall, 1.3 s apart, was evicted at 3 of 15 moments. For a while the test had an easier case instead, which was wrong. There were two causes:

- The shard may see the first break at once, and the second greeting 2.8 s later. So a renewal now says whether the client is *far*, a second or more away. If a far holder's connection breaks during a recall, it gets a patience and a half.
- The mount had heard no server for over 2 s, so its greeting did not restart the recall timeout. A far one now allows 3 s.

The price: a far mount that is killed during a recall, or less than half a round trip before, costs 1.1 s more. A connection that the shard saw end *before* the recall earns nothing extra, since that is what a dead holder looks like.

One thing can't be had. A mount 1.5 s away that pauses for 1.9 s looks dead for 3.4 s, and forgiving that would make two dead ones cost 6.8 s. So distance comes out of the patience.

## Distance, as TCP meets it

The simulator's links and the tests' relays delay bytes. The checker delays packets, and `deputy check --seed 1018` evicted a mount whose round trip had just gone from nothing to 1.36 s.
`--storms distance` does only that, to three mounts at a time, at 1.3 to 1.5 s. `ss -ti` showed three ways in which TCP keeps a message in the *sender's* socket for up to a round trip, at either end:

1. **Our own limit on its backoff.** `TCP_RTO_MAX_MS` also binds the first timeout. At 1 s, a longer route timed out again and again, each time with a window of one packet. Clients' connections now have 2 s.
2. **The onset.** The timeout is still 0.2 s, so the first late packet counts as lost, and nothing new leaves until it is acknowledged. A recall and its answer then take two round trips: 2.7 s, against 2.2.
3. **A full window.** Every small message is a packet, and the window counts packets. Replies were seen to wait 1.35 s for room, and an acknowledgement 0.9 s.

No socket option cures the last two, and forgiving three round trips to everybody would make a dead holder cost 4.5 s. But the server's kernel can tell the cases apart. So for 2 s after a recall the server
asks it, ten times a second. If retransmissions have ended, or the route is long and bytes pass both ways, the holder's patience starts again, as for a new connection and within the same recall timeout.
A dead, paused or deaf mount shows neither sign, and a near one never has a long route.

| Real processes on a busy machine | Mounts made distant | Evictions |
|---|---|---|
| Before | 15 | 6 |
| The limit at 2 s, and new patience when retransmissions end | 45 | 2, and 2 forfeits |
| And while bytes pass over a long route | 111 | 0, and no forfeit |

The price is paid only beside distance or lost packets. A distant mount that stops just before it is asked is still heard for half a round trip, and so costs up to 3.1 s. One that is paused while its packets are being
retransmitted gets its patience from when they arrive. A distant one that talks but does not answer is kept for up to the recall timeout. The simulator has no TCP, and sees none of this.

The redial was a suspect, and never fired in these runs. It could have: a try that took a whole round trip overtook a connection that had meanwhile recovered. Now only a quick try does.

**The watch ended too soon.** On eight-core machines, one onset in 120 still evicted a mount. Its trace shows a recall that reached it 0.7 s after the server's retransmissions had ended, and an answer that then waited in its own socket.
The route had been reported slow at the end of the retransmissions, and the eviction came a patience later, though bytes had passed meanwhile. We infer that the watch, which ran from the sending of the recall, was over by then. Now it begins again there.

## Coming back

TCP backs off, by up to a second even on new kernels. [Dialling again after any silence](../shards/connections.md#coming-back-from-a-cut) would put every client of a slow server through a handshake.
`TCP_USER_TIMEOUT` would end connections whose server has only stopped reading, and could never connect over a long route. So the dialer asks the kernel whether it is retransmitting. If so it tries another
connection every half second, and drops the old one only when a new one gets through first.

## Slow calls that long runs found

Mended:

- **Opens with `O_CREAT` starved each other** (seed 1501089 at dd06846, over 20 s). Each took the right to read the file first, and kept it while it queued for the name. That stalled the recall, so more readers were let past,
  and nobody ever got the right to write. Such an open now asks for that at once. That was half of it: two that waited for the file kept taking the name back,
  and so kept it from the one that had the file. An open that has lost its name now waits for the file first.
- **Calls took turns at one query** (7.8 s in `--storms distance`). A glimpse serves only the call that asked, so several on one mount each waited a distant writer's round trip, one after another. After 0.25 s a call now sends its own.
- **An operator's eviction counted as giving up** (seed 22277), if a transaction was in doubt, and the other shard then evicted the mount after a cut of 1.9 s. The tombstone now says why a session ended.

- **Readers that passed a waiting writer died in turn** (seeds 41102227 and 41627243 at 86da0d4). Each got the right to read while the writer's recall was stalled, and so a patience of its own, without end.
  Now nobody passes a writer that has nearly waited out one holder, unless the store is down or a holder has outlasted its patience. Such a reader waits for one more turn at most.
- **An open for mapping met failed holders in three phases**: for its right, for the question about pins, and for the right again. That was 11 of the 19 failures in 49,000 seeds. After half a second it now asks the question while it waits.
  An early answer could miss a pin that is on its way, so the shard then flushes the holders of rights as well.

Left, as known misses:

- **An outage restores a dead holder's whole patience** (6.1 s, `deputy check --seed 1021`). A reader had waited 2.5 s under a new leader when all mounts were cut off. Then came 2 s for returning and 2.2 s of patience.
  Giving back only what was left would shorten a live holder's, whose recall has to be sent again.
- **Each handover gives a holder that lacks the store a new patience** (8.1 s, `deputy check --seed 3 --storms store,store-alone,mount-without-store,mounts`). With eight mounts, one that is cut off is over a tenth, and so
  moved the leader three times in 4 s. Ending that patience at the holder's first report would evict one that is 0.9 s away before it could repeat an upload.
- **A read behind a distant mount's rename across shards** (6.4 s, `deputy check --storms distance --seed 4`). The rename took three round trips of 1.4 s, and the lookup of its new name ended 2.3 s later.
  It is one case of [a wider miss](#one-call-many-round-trips).
- **A rename among many in the same few directories** (seed 1504720 at dd06846, over 5 s with no fault). It needs both names and the directories above, at about 0.1 s a query, and lost its names to others' calls several times.

## One call, many round trips

`deputy check --seconds 60 --rate 100 --storms distance`, which is the test for sudden distance, failed 4 of 10 runs, on 32 cores at a load of up to 220.
In three a near mount's lookup or open took 6.04, 7.1 and 8.0 s. In the fourth a mount was [evicted](#healthy-mounts-that-were-evicted). Later runs had lookups of 7.0, 7.8 and 10.6 s.

A system call is several requests, each made only when the last is answered: the directory's attributes, the name, the file's attributes, the right to open it, and whether others still have it open.
Each that meets a distant holder costs a round trip. Four of 1.5 s use up the checker's 6 s, though every recall is answered in time. The logs showed:

| Wait | What it was made of |
|---|---|
| 6.04 s | One holder, four times: flush the directory, flush the file, revoke the file for an open that writes, and flush again to confirm its pin. |
| 6.0 s, just inside the limit | Flush the file, revoke it, and confirm another distant mount's pin. The first had taken the right back meanwhile, so revoke it again. |
| 4.9 s | Four `stat`s of one directory, of which three waited for a whole flush. A glimpse serves only one request. |
| 8.0 s | All mounts made the same name at once. It was granted to distant ones three times, for 2.1 to 2.8 s each. The lookup seems to have waited behind its own mount's change. |

None is [three in turn](../../../docs/PROMISES.md#three-in-turn). Mostly there are only one or two holders, and this storm makes its three distant within about half a second.

The rows have one thing in common: a far mount has the right again, or still, when the call's next request comes. So:

- **A far holder gives up what it is asked to flush,** and a file altogether. The reader gets a right and not a glimpse, and needs no second recall to write. The holder pays one round trip to get it back.
- **A far writer lets near calls that have stalled go first,** and waits 0.15 s for their next query, as a disk's anticipatory scheduler does. It gives up at most 4 s. Before, its calls' great age put it at the *front* of every queue.
  At first only a query that had itself stalled counted. But a call's next query is young, and arrives in the middle of a far writer's turn, so three far writers still cost three turns. Now any near query keeps the inode once one has stalled.
- **A flush is dropped when its holder has given the inode back** for an earlier recall. Waiting for the second answer gave the next far writer time to get in.
- **A stalled lookup asks the file's writer ahead** even if that is the holder that it is waiting for.

`sim/tests/scenarios/patience/beside_distance.rs` has two `stat`s and a `chmod` in a row. They take one round trip beside one far writer, and two beside three.

**On real mounts that is not enough.** At 5b9b368, 10 of 39 runs on overloaded machines still had a read of 6.2 to 9.2 s, and none had an eviction. The few runs before (5 slow of 15) are too few to show a gain.
Of the four slow reads that we looked at, two overlapped a slow change of their own mount in that directory, and two were of a file that all mounts write. So [the miss has a test of its own](../../bugs/rights/many-round-trips-to-a-far-mount.md), and this one allows only slow reads.

What remains, and was not built:

- **Pins.** An open for writing still pays a round trip to confirm that a far mount has the file open. Asking that beside the right would save it, if the shard also flushed the holders of rights, whose pins may be on their way.
- **The kernel's lock.** A lookup waits behind its own mount's change in that directory, which may have met a far holder for each of its rights.
- **The first three seconds,** in which TCP doubles the round trip and nobody knows yet that the mount is far.

## Healthy mounts that were evicted

About one simulated run in 20,000 still evicted a healthy mount, and one overloaded run of `--storms distance` in ten. All twelve that we had were traced, and none of the mounts had been silent for a patience
by its own fault. We looked for one rule, "whoever is heard is never evicted". It can't stand alone: a mount that alone lacks the store talks all the time, and must go within the recall timeout.
What does hold is that **the shard may count only a silence that the holder chose**. Each case broke that in one of three ways.

**The holder kept quiet when it should have spoken.**

- It sent no report while its last message was unanswered, lest it be deaf. But it had just heard the recall (seed 28000179 at bc59309). Now anything that it hears earns it another renewal.
- After a welcome it reported only with its next ordinary renewal, so a cut of 1.9 s became a silence of 2.8 s (26001690). Now it reports at once.
- It ignored a welcome, because a redirection that answered an *earlier* hello had come first (41607843). A redirection no longer voids a hello.

**It spoke, and was timed as if it were near.**

- An outage of the store ended between two reports from 1.46 s away, and its answer was on the way (11001442 at 8356c68). Another was 1.1 s away and following a second shard to its new leader (9263 at bc59309).
  We had meant to watch the store between reports, which would have mended only the first. Now any report from far away counts as progress, up to the recall timeout. So a far mount that alone lacks the store costs up to 5 s.
- A mount counted as failed after *one* round trip of 1.8 s, and got no lease until a quicker one. On a route of 1.4 s, TCP made one round trip in eight that slow (below). Two in a row leave the shard with no renewal for 4.5 s,
  and then it evicts at once. That fits the eviction in the checker: a call hung for want of a lease on that one shard, and the reader waited 4.6 s. It had no trace, so this is inferred. Now round trips must be slow for 5 s longer than they are quick.
  At first one quick reply began the 5 s anew, and a mount whose round trips varied from 1.5 to 2.8 s was waited for again and again (22 s).
- It was 1.5 s away, and chased leaders that lasted 1.3 s each. It had reached one, but the next gave it only what was left of its patience (45804815). A holder that has been heard since it was asked now gets all of it.
- It had been paused for 1.7 s of its upload (41401833), or was [starved](#what-it-costs-a-busy-machine). It now takes that time out of the wait that it reports.

**The silence was the servers' own.**

- A leader was paused for 4 s. A distant mount gave up on it just as its reply was on the way, ignored the recall that followed, and greeted the others first (40202056 and 40401370 at b3257ba).
  Now a leader that has stalled for 2 s allows the time that a new one would, and the mount greets it first. That holds even for a mount that another shard has given up, which may have come back meanwhile (41402633).
- No client could hear another shard's leader, but it answered our pings until it handed over, 2.1 s later (40402524). A wait for another shard now gets a second more.

`sim/tests/scenarios/patience/healthy.rs` and two tests in `across_shards.rs` have a script for each, which failed before; the stale redirection has a unit test.

**Why round trips were slow.** The machine's default congestion control was BBR. It sizes its window by the shortest round trip of the last ten seconds, which was from before the distance, and each of our small
messages is a packet. One run each of `deputy check --seconds 60 --rate 100 --storms distance`, counting the renewals that took over 0.9 s:

| | Renewals | Over 1.8 s | When |
|---|---|---|---|
| BBR | 803 | 98 | Again and again, up to 10 s after the route grew |
| Reno | 716 | 90 | Not looked at |
| Cubic | 783 | 57 | Mostly in the first 5 s |

So clients' connections now ask for Cubic.

An earlier case: a mount had answered a recall, and then an earlier batch bounced, so its pack had to be uploaded after all. That write met the store's long tail. The mount reported the upload, but ignored nine requests
to repeat it, since it looked only at recalls that were still open (seed 10005153 at 8356c68). Reporting and repeating now ask the same question.

## Wrong guesses

- That the flag for late clients was dead, since a lease is now shorter than their round trip. Without it, a holder 2.2 s away answered every recall just in time, and five `chmod`s took 25.6 s. It stayed.
- That a greeting shows a mount to be alive. A deaf one greets for ever. Only the first after a renewal counts.
- That any renewal could count as progress. A mount that has just gone deaf sends one more, and two of those in turn would cost 6.2 s.
- That a leader's memory was enough for a mount that another shard had given up. With a handover every 2 s, one paused renamer cost 7.5 s. It is logged with the recall.
- That the first seconds of `bench deaths` are calm. On a busy machine 12,000 handshakes set off elections, and deaths seemed to *save* two packets in five.

## What it costs a busy machine

[Another entry](../../measurements/figures-of-earlier-builds.md#one-workers-trouble) has the figures. The first benchmark of overload showed no eviction even beside 512 spinning loops, and we nearly believed it. Its loops were in one session,
which Linux schedules as one. With a session each, 32 loops on two cores cost two evictions in 45 s, where cac6971 had none. A timeout of 10 s ended those.

We then logged each holder's reports, and sampled the state of each daemon's driver thread. In one run beside 128 loops, six evictions were of two kinds:

- **Five were a defect.** The mounts had been heard 0.02 to 1 s before. Their uploads, of two bytes, were starved and took over 2.2 s, the leader's own writes overtook them, and so they seemed to lack the store.
  Giving every holder that talks the whole recall timeout would make two that do lack it cost 9 s. But a mount can tell that it is starved, since its timer is late. It now takes up to 2.4 s of that out of the wait that it reports.
- **One was the true cost.** The mount said nothing for 2.5 s. Driver threads were seen runnable and not run for 3.5 to 6.4 s, and never blocked on a lock. At niceness 10 a daemon's share there is a six-hundredth of a core.
  No shard can tell that from death. The systemd unit now asks for the highest `CPUWeight`.

## Evidence

`sim/tests/scenarios/patience.rs` holds each limit at ten moments in the beat of the renewals. `scripts/bench-waits` times the same cases on real mounts.

## What is left

**Renewals still grow with clients times shards.** Nothing of this is built. A mount's renewals to one server already share a packet, so the packets grow with servers, and the work with shards.
The design that we would use has one lease for each mount, held with three servers that a hash chooses, and valid while two answer:

- An idle session sends its shard nothing. A shard that recalls from it starts the patience as now, and the holder renews with that shard for as long as it owes an answer. So `holdups` and the rules above stay as they are.
- To evict, the shard asks the three to end the mount's epoch, and waits until two have, and their leases have run out. That must overlap the patience, so it asks them to *stop renewing* a patience before the deadline.
  But then one slow recall lapses the mount's rights on all shards, which today it does not. This is the hard part, and needs measuring against per-shard leases that only busy sessions keep.
- `earshot` and the 4.5 s of silence would come from those three servers, which hear everybody, instead of from each shard's own few clients.
- After a failover each client should greet the new leader when it next needs it or is recalled, and not at once, and draw its next renewal at random within the interval.
