# Taking the shard's leader apart

**Problem.** `shard/src/leader/` was 6,400 lines and three programs: rights, who is alive, and the index of contents. Work on leases or on the index had to edit `leader.rs` and `requests.rs`.
The rules for who is alive kept their times in eight modules, each with its own maps and its own `retain`. `Arbiter::advance` was 170 lines of conditions. Nothing was to behave differently afterwards.

## What was made

- **`index`** takes events and gives outputs. Of the shard it knows a leader's number and `Retire`.
- **`liveness`** sees every request and note, reads the shard through `ShardView`, and says what to log and send. It asks for each renewal to be proved (`Output::Prove`), so which requests renew is its own choice.
  `RecallTimer` and `EvictionReason` went to `proto` and not there: they are logged, and the build's hash must cover them.
- **One table of timers,** as in quinn. Here there are two clocks, and most timers have a key, so it is a map with an ordered set for each clock. Some timers are read after their end, since a finding needs a witness from after that. The table says for how long.
  A tick now judges only sessions whose promise has ended, which are the only ones that it could ever find against. A renewal pays one removal and one insertion for that. Neither was timed.
- Times that are *evidence*, such as when a session last renewed, stay with what they describe. So do all of `store_watch`'s, which are the ages of samples.

## One core for each server: not yet

The goal was one core for each server. There is one for each leader. The ways to have one for all of a server's shards:

| Way | Why not now |
|---|---|
| One value behind a lock, with all of it keyed by shard | It behaves the same, and shares nothing. But every request of every shard would take that lock. |
| A thread of its own, fed by queues | Findings would come late. Today a holder that has long been silent goes with the very entry that asks it, and a lease is capped by the recalls as they stand at that moment. |
| One for each leader, and a server's core that publishes evidence to them | This is the way on, but each piece that is pooled changes findings. |

What could be pooled, and what would change:

| Evidence | Pooled, it would… |
|---|---|
| `store_watch`: this server's own writes | let one shard's tests blame another's holder sooner. It goes by the real clock already, so it is the easiest. |
| `reach`: connections, arrivals, polls | count a mount as served by a shard that it does not use. Also by the real clock. |
| `earshot`: whether anybody is heard | end a quiet shard's lull by a busy one's clients, and make most hails needless. |
| `GivenUp`, `peer_watch` | save notes and pings, and know sooner. |
| A lease's `heard_at`, `renewed_at` and `distance` | be the one lease for each mount and server. |

The last three go by a shard's **lease clock**, which stands still while that shard's log does. They need a clock of the server's, and a rule for how its silence counts on a shard that has stalled. That is the real work.
The lease clock itself, each promise and its cap, regrouping, reprieves and a session's standing are true of one log, and stay with its leader.

The index still runs on its shard's thread. Its jobs and their results pass through `Shard` one kind at a time, and `Retired` has one horizon.

## That nothing changed

`deputy-sim --fingerprints` prints a hash of each seed's packets and their times. It was the same before and after each step: 400 seeds for the index and the arbiter, and 1,000 for liveness. The transcripts did not change.

**Wrong guess: that this was proof enough.** Halving each of 18 timers in turn changed up to 92 of 200 seeds, but none for five of them: `Regrouping`, `GivenUp`, `PingMemory`, `Crowd` and `PollMemory`.
So a throwaway patch hashed every entry and output of every shard through the shard's 101 tests and the simulator's 415 scenarios. All 38,415 hashes were the same, before and after.
That notices three of the five, and a test fails for `Crowd`. Nothing noticed `GivenUp`, and no test failed for `PollMemory`. Both now have one in `liveness/tests/core.rs`.

## The distant holder that pauses

No rule here mends it. In its test the mount becomes distant just as it is asked, and its answer arrives after 2.9 s. Until then the shard gets from it what it would from a dead one, which may cost a reader 2.5 s.
A mount that is *known* to be far could be given its round trip on top, but two dead ones would then cost over 7 s. So it stays a known issue, with the daemon that gets no processor.
