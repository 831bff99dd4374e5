# Connections: what a message costs

The farm is 4,000 clients with a connection to each of three servers. We hoped for 500,000 small messages a second
each way on a few cores. That is not to be had over TCP on the machine that we measured, and the reason is not in our code.

All figures are from a 32-core virtual machine that was busy with other work (load 10 to 100), so they are good for
proportions only. `cargo run --release -p deputy-server --example wire_load` makes them: paced renewals that go to a
shard's thread and straight back, over 12,000 connections.

| One exchange of small messages, both ends together | CPU |
|---|---|
| bare `send` and `recv` in C on one thread, 100 loopback connections | 12 us |
| the same over 9,000 connections | 22 us |
| ours, with TLS, epoll and a shard's thread, when short of cores | 49 to 59 us |
| ours, with cores to spare, so that threads are woken for nearly every message | 80 to 95 us |

The most we saw was 161,000 exchanges a second, on 2.9 cores for the clients and 6.7 for the servers. A profile puts
82% of the time in the kernel: 44% in the one write that each message needs, and about 30% in waking threads.
So the way to go faster is to send fewer messages. Whatever is queued for a connection in one turn leaves in one write, and
a read that comes back short is not followed by another to see `EAGAIN`.

## Tried and dropped

- **Napping between turns** (commit 23c8f15). A busy worker slept out 200 us, where nothing could wake it, to gather more
  for each turn. In `bench farm` with 1,000 sessions the servers spent 11.9 us a change without it and 12.1 with it.
  A loaded worker gathers by itself.
- **`send` for `writev`** would save 1 us in 23 in the C loop. Not worth a copy out of rustls.

## Handshakes

After a restart every client calls at once, so handshakes are part of recovery time. The first try took 11.4 s for 12,000.
The profile was all P-384, which two libraries had chosen by default: rcgen for keys, and rustls's ring provider for the
exchange. P-256 keys made it 5.4 s, and X25519 then 1.5 s. We don't resume sessions: a restarted server would need to
have kept the ticket key, and what is left to gain is under a second.

That run also showed a wrong guess. A full lobby sent away anyone who had waited 1 s, so that idle strangers could not
keep clients out. But a thread of the load generator began all its 3,000 handshakes before it finished any, and was sent
away too. It now begins 16 a turn, and a full lobby waits 3 s.

## The added round trip

All of it is put on what arrives at the client, which takes one timer where half each way would take two. epoll's timeout
counts in milliseconds, so the timer is a timerfd. With one client, `--rtt-us 500` moved the least round trip from 212 to
713 us, and the median from 508 to 995 us.

## Dead connections

TCP's keepalive is answered by the kernel of a paused process, and a ping would wait unread behind requests for a full
shard. So each end sends heartbeats unasked, and gives up after six or seven seconds of silence. Silence is counted in
ticks of a timer and not on the clock, so a process that was itself paused blames nobody. None of this bears on safety, or on how soon
a client looks for another leader: the client core has its own timeouts.

## Coming back from a cut

The checker cut a mount off for 0.9 s. It then did nothing until it was evicted 4 s later, and other mounts' `mkdir`s waited as long. We suspected a timeout of 5 s in the dialer, and there is none.
The cut had begun just as a reader's wait for another mount ran out, so the mount was [fenced](../rights/nobody-fails-for-another.md), and then sat out a lease that it could no longer use. Now a client that
hears that it is fenced waits for its kernel's caches to run out, and says goodbye, which the shard counts as the eviction. In the scenario for this, all were working again 3.5 s after the cut, and now within 2. (Fencing has since been removed, and this with it.)
Its unsaved work is lost all the same: readers have gone ahead without it.

Looking for that, we found a real gap. TCP doubles its pause between retransmissions, and the client core's new greetings queue behind the lost packet. After a cut of 3.7 s the answer came 3.1 s late, so a mount that was back well within
its lease could be evicted. Sockets now set `TCP_RTO_MAX_MS` to a second ([two for clients](../rights/patience.md#distance-as-tcp-meets-it)), and `TCP_THIN_LINEAR_TIMEOUTS` for the first retries. Dialling again after a second of silence would also serve kernels before 6.15, but
would send every client of a merely slow server through a handshake. It was [built later](../rights/patience.md#coming-back), for lost packets only.
