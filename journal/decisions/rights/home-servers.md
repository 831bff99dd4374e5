# A home server for each mount

**Problem.** A mount had a connection to every server, renewed its leases with each, and searched for each leader by itself. At the farm's pace that was 97 packets a second,
and it grew with the servers. Lost packets looked like failed leaders, the search tripled the packets, and an overloaded farm stayed at 3% of its rate.

## The design

A mount sends everything to one server, its *home*. The home keeps one *trunk* to each server that leads a shard: a TLS connection that carries the frames of all its mounts.
At the far end each mount is a *guest*, which the shards can't tell from a connection of its own. It has its own id, identity, queue and limits.

- Servers send each other *bulletins* of which shards they lead, in which term, and how full those are. A home forwards by them, and leaders answer `statfs` from them.
- For each mount and shard the home has a *route*: the server to which it sent the latest hello. While it knows no leader it leaves the hello unanswered, and then says when to greet again. So nobody polls.
- A mount renews all its leases in one packet. The home passes the renewals of all its mounts on in a *round*, every 100 ms, and returns a mount's answers in one packet.
- The *standby* is the next server in an order that differs from mount to mount.

## Why it is safe

The shards and the client core were safe over connections that keep order, lose some suffix, and may deliver an old connection's bytes after a new one's. A route is such a connection.

1. **A home decides nothing.** It makes no welcome, lease, grant, recall or confirmation. It says only `NotLeader`, `Try`, and `AtHome` to a ping.
   Wrong bulletins, or a wrong clock at the home, cost time.
2. **A lease is still the shard's.** The mount counts it from when it sent the request. The leader proves that it leads after the request has reached it, and answers only on the
   guest that has the session. Time in a round, in a trunk or in a paused home only shortens the lease. Deadlines and fencing are in the shard's log, as before.
3. **A route has no gaps.** A trunk is one TCP connection. Its end ends all its guests, and a new trunk has new guests, which have no session until they greet.
   Where a home drops a request, it has ended the route, and it drops all of the session's later requests until the next hello.
4. **A mount hears one leader at a time.** It used to tell leaders apart by their connections. Now the home does so: it passes a shard's replies on only from the route's server,
   and says `NotLeader` before the route changes. So a new leader's lease never vouches for an old leader's grant.
   A mount that greets through another server forgets its earlier hellos, and heeds only that server.
5. **Old frames do nothing.** A home that wakes may deliver what it held. A session's requests count only from the guest that it last greeted on. An old hello could take the session
   back, which costs time and no safety, but leaders refuse it too: a hello that was sent before the session's last is turned away.
   A goodbye names its session, and is as good late as early.
6. **Identity is checked where it was.** The home names the certificate that it has verified, and the mount's format. Only a server of the cluster may open a trunk,
   and servers are trusted with far more. Ownership, revocation, formats and limits apply to each guest at the leader's server.

## Why nobody waits longer, or loses patience

The watchdog is unchanged, so a dead holder costs what it did. What is new is that a healthy mount depends on a third party.

| Fault | What happens | The holder's patience |
|---|---|---|
| The home's process dies | Both ends see their connections end. The mount greets through its standby | Begins again, as at any disconnection |
| The home hangs, or loses its power | The mount pings it after 0.35 s without a reply. After 0.75 s it pings the standby, and moves when that answers | The leader's server finds the trunk silent, and reports a slow route for each guest, for 1.2 s. Patience runs from then |
| The home is cut off from one leader | After 1 s it has its mounts try that server, and then each other that it doesn't hear. A mount moves that one shard when a server answers that it reaches the leader | The same |
| The mount is cut off from its home alone | As for a home that hangs | No shard can tell this from a dead mount. The move takes at most 0.9 + 0.75 s of the 2.2, and the hello starts it again |
| A leader changes | The home says `NotLeader` when the bulletin comes | As before |

None of these passes the cap of one recall timeout for a recall that shows no progress.

**No loop feeds an overload.** A slow leader causes no search, since the home answers pings. A mount tries one other server at a time, ever more seldom, and moves only to one that has answered.
It goes back to its first choice after a calm of 10 to 20 s, so that the first server up after a restart does not keep all mounts.

**One slow shard holds up no other.** A server never stops reading a trunk. It holds a guest's requests for a full shard as it does a connection's, and the shard's credit bounds those.

## Options

| | Why not |
|---|---|
| A tunnel: the mount still names servers, and searches through its home | The search stays, and a home that is cut off looks like a hidden leader |
| The standby as a server to scout at | Its hello reaches the same leader. Each slow leader would then have every session greet and replay |
| Forwarding over the links that Raft uses | They drop frames, so routes would need numbers and credit. Each way takes two more threads, and batches would be ahead of heartbeats. They would share packets, which trunks don't |
| An idle connection to the standby | A home's mounts spread over all other servers, so their handshakes are few. It would double the connections |
| Keeping a hello at the home until there is a leader | Built first. Its welcome looks like a round trip as long as the election, its lease is stale, and it may outlive its mount |
| One promise for all of a home's mounts, with exceptions | Not built. See [below](#what-is-left) |
| Homes in every cluster | With three servers a home spares two connections, and makes one server's hang a third of all mounts' on every shard. Mounts that are far away need the direct path in any case |

## What it gains

These are counts from a shared machine, one run each: 8 servers, 16 shards, empty files.

| Packets a second | Direct | Homes | |
|---|---|---|---|
| One of 80 workers at 200 changes a second | 51 | 28 | 18 and 11 of them with data |
| All servers, for the same | 15,900 | 23,300 | With ten mounts on a home, trunks gather nothing |
| One of 24 workers at 500, with contents | | 37 to 41 | After a batch had come to ask one index |
| One of 32 workers at 300 on 6 servers, with delayed acknowledgements | | 23.6, from 28.9 | By a preloaded library. The same on servers' links gained nothing: the kernel acknowledges every second frame there |

With 800 slow workers, a server's packets were 48% on Raft's links, 30% on trunks and 22% to mounts.

The times are from 32 cores at 86f92cdc. That host kept the machine waiting for a third of its processor time, so they are rough.

| `scripts/bench-home`, 7 servers | Direct | Homes |
|---|---|---|
| A random name, median | 1.75 ms, 1.88 | 1.86, 2.55 |
| A lone `fsync`, median | 3.00 ms, 3.64 | 2.97, 4.83 |
| The farm's peak, empty files | 644,000, 194,000 | 745,000, 282,000 |

The second pair ran while the host was at its worst, as its peaks show. Four cases of `scripts/bench-collapse` then ran side by side, on seed 1, with no eviction and no wrong answer.
The processors were the limit in each, so workers saved 70 to 99% of what they offered before the fault.

| | |
|---|---|
| `squeeze` | 57% at the lowest, and back within the first second |
| `triple` | 28,000 a second before, and up to 94,000 during it. The busiest server just reached its cap |
| `kill-at-peak` | 77% at the lowest, and under 90% for 2 s |
| `packets-12` | 26 packets a second, at 350 changes |
| `mounts-20000` | **Saved nothing** in 23 s. The servers sent each other 200,000 packets a second, and took nearly all the processors. The homes took 2% |

With `DEPUTY_HOME=yes`, 188 of the tests of real processes were run, and passed. They include those of claims, locks, losses, crashes, revocation and changes of servers.

## Wrong guesses

- **That any frame shows a trunk to work.** A home that heard a leader's server, and was not heard, went on getting recalls. It referred nobody, and a healthy holder lost its rights (one seed in 520). Only a beat that has come back counts now.
  A mount made the same mistake with its home, and was evicted (one seed in 600). It now counts only prompt answers.
- **That a broken connection means a dead home.** After a cut of 1.99 s the mount went on to a standby whose connection was as stuck. It now tries the same home once more.
- **That a mount's own starvation should add to its patience with the home.** A holder that had been paused then took too long to leave a home that hung. The ping makes that allowance needless.
- **That sentries cost nothing behind a home.** One that was late made a note for each shard by way of each server, which is 8,000 frames with 32 servers and 256 shards. By reading, that is what swamped `mounts-20000`.
  Shards are no longer told of such sentries, and those notes go by two servers. That case has not been run since. With 8 servers, 48 shards and 1,500 mounts, the share of the offer that was saved went from 87% to 96%, in one run each.

## The older scenarios, through homes

With `DEPUTY_HOME=yes`, 17 of the first 466 of the simulator's 607 scenarios failed at 1e6ea9ac. The rest were not run.

| How many | Why |
|---|---|
| 1 | A bug: [old hellos took a session back](../../bugs/rights/old-hellos-take-a-session-back.md) |
| 4 | A holder that has become far away, [as below](#what-is-left). By their messages; one of them only finds no leader where its script expects one |
| 2 | They pause three of six servers, and so some homes. A reader took over 0.5 s, and a dead holder went after 5.0 s in place of 3.4. By reading |
| 1 | A dead holder cost 2.51 s, where 2.5 are allowed |
| 3 | They cut a mount from some servers and expect its eviction. It now goes through another. By reading |
| 3 | They expect a query at each shard for `statfs`, or that a planted bug shows. By reading |
| 2 | Their staging depends on timing: a poll for a lock crosses an unlock, and a `stat` gets a glimpse in place of a grant |
| 1 | Among disks that take 2 s to sync, the leader changed after 43 s. That is not traced |

## Why small clusters still have no homes

With `DEPUTY_HOME=yes`, 246 scenarios of waits, evictions and outages were run again, and 12 failed that pass on the direct path. Two have been mended since.
Two are the evictions below. The other eight assume the direct path, or wait longer when they pause half of the servers, by their messages.
With three servers, each server's hang would cost a third of the mounts 0.75 s on every shard, and would shorten the pause that they survive. The end-to-end suite has not run through homes as a whole.
One lease for each mount would change the watchdog, whose deadlines are each shard's own. So neither was done.

## What is left

- **Leases are still one for each session.** A mount's renewals share a packet and a round, but each leader handles each. That kept the watchdog as it was. It is no cost that has shown yet, since sessions that hold nothing are quiet.
- **The direct path stays,** and with it the search, the poll and the sentries' notes. Small clusters, far mounts and servers' own clients use it. To delete it, a home must serve its own shards with no hop, and far mounts need a cure.
- **A mount that has only just become far away** is still evicted if two leaders stall in turn, and one is its home. On the direct path its hellos reach the other servers, and that restarts its timeout. [Other far mounts now leave in time.](leaving-a-home.md#far-mounts)
  With `DEPUTY_HOME=yes`, that fails two of the 24 scenarios of healthy and distant holders. A third finds no leader where its script expects one.
- **Three of 2,000 seeds with homes failed at c6adf44c.** In 500001800 a mount was 1.2 s away while its home was cut off, as above. In 500001427 and 500001687 a mount hung for [a cause that has nothing to do with homes](../../bugs/kernel/exchange-with-itself-shuts-a-directory.md).
- **A home that hangs** [earns its mounts 0.4 s](leaving-a-home.md), where the tables above say 1.2.
- **A change of home is a reconnection,** but a waiter for a lock keeps its place in line (`a_waiter_for_a_lock_keeps_its_place_when_its_home_dies`).
- **Trunks were outside a server's budget for buffers.** [They count now.](../../bugs/rights/trunks-outside-the-budget.md)
- **A client polled every shard's session at each timer.** With 256 shards that was most of a slow client's processor time. Since 074cc381 it looks only at those that an input concerns.
