# A home server for each mount

**Problem.** A mount had a connection to every server, renewed its leases with each, and searched for each leader by itself. At the farm's pace that was 97 packets a second,
and it grew with the servers. Lost packets looked like failed leaders, the search tripled the packets, and an overloaded farm stayed at 3% of its rate.

## The design

A mount sends everything to one server, its *home*. The home keeps one *trunk* to each server that leads a shard: a TLS connection that carries the frames of all its mounts.
At the far end each mount is a *guest*, which the shards can't tell from a connection of its own. It has its own id, identity, queue and limits.

- Servers send each other *bulletins* of which shards they lead, in which term, and how full those are. A home forwards by them, and answers `statfs` from them.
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
   back, which costs time and no safety, but leaders refuse it too: a session's hellos are numbered by when they were sent, and only a later one moves it.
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

## What is left
