# P8: a busy mount that is far away was evicted

**How it showed.** Mounts that made files 1.0 to 1.4 s away were evicted nearly every time that another looked up a name in their directories. No packet was lost.

**The cause.** `ss -ti` showed the mount's own socket empty, and 240 KB coming *to* it over five seconds. A far holder gives its directory up for a reader, and then gets it back with every entry.
TCP's window starts small, so that grant takes four round trips, and the next recall is behind it. Three things then went wrong:

- The server watched the route for only 2 s after a recall, and only for bytes that passed both ways.
- The mount saw no whole reply. It stopped renewing, as a deaf one must, and after 4 s it started afresh.
- Nothing could keep a holder beyond one recall timeout, or after 4.5 s without a renewal.

The same holds the other way, where an acknowledgement and all renewals are behind a busy mount's batches.

**The fix.** A holder's time does not begin while its route is carrying a *backlog*: the route is long, and either the server's socket has sent more of what it held back, or 8 KiB have come in 2 s.
The server watches any long route that carries bulk, recall or not. A holder whose reports get through, and blame the store or another shard, gains no new timeout by that.
And a mount that is getting more of a long reply counts that as hearing the server.

**Tests.** `shard: slow_routes::patience_begins_when_the_backlog…` and `a_backlog_that_never_ends…`; in `net`, three of `route_watch` and `a_reply_that_trickles_in…`.
No test joins the parts: that takes a link that delays packets. By hand, on such links, none of six mounts was evicted, where two of three had been.

**The judges.** The simulator has no window: a message of any size takes half a round trip. The checker's directories are too small to fill one.

**What it cost.** The reader now waits for that backlog: lookups took up to 10 s beside directories of 13,000 files at 1.2 s. That is [a known miss](many-round-trips-to-a-far-mount.md).
A far mount that keeps a backlog moving and never answers is kept for six recall timeouts, and no longer; so is one whose reports say that it is answering. Near mounts are judged as before. A connection that carries bulk costs ten more system calls a second.

**What is left.** A backlog of over 30 s still evicts, and so does one on a route that is short but very narrow. A grant could be smaller for a far mount, but then it would get one name for each round trip.
One of over 256 KiB now [comes in parts](listing-is-one-reply.md), and a recall waits behind only one of those.
