# The store's trouble evicts nobody

**This design is not in the product.** It is whole at 73338cdf, and [gave way](../operating/merging-the-unreleased-work.md) to the relay that the released line had built meanwhile.

**The problem.** While a recall waited for an upload, the leader wrote test objects. If three overtook the upload, it took the holder for one that had lost the store, and evicted it.
Four ordinary things made a healthy mount lose its work that way: a stalled store node, a rotated key, a wrong clock and a rate limit for each user. So did a slow link, and a slow and uneven store.
Each had been met with one more rule of evidence (witnesses, an allowance, scouts, a discount for starvation), and each rule had cases on both sides.

**The cure needs no evidence.** A holder that says it waits for the store always gets more time. That is bearable only because a holder that *alone* lacks the store no longer waits: it sends the pack through a server.
A lying holder could keep readers waiting before, too, by always reporting a young upload.

## Options

| | For | Against |
|---|---|---|
| Blame later (10 s) | One constant | Keys and clocks stay wrong for longer. Readers wait twice the timeout |
| Make the bytes resident, as small writes are | No store needed | 8 MiB packs in three logs, ahead of every renewal |
| Relay on the session's connection | No handshake | A renewal is behind a pack, for 0.7 s at 100 Mbit/s |
| **Relay on a second connection, past the shard's queue** | Nothing waits behind it | A handshake at first use, which is seconds for a far mount |

The server writes a later try of the same pack, under a key of its own. So no key is written twice, the batch is unchanged, nothing is logged, and no stored format changes.
The mount's own repeats (`upload again`) went too, since a relayed try has another key and so usually another store node.

## Which offers a server takes

Times are a reader's, in the simulator.

1. *All, up to the bound.* Not built. In an outage every server's room fills with writes that a full Garage never answers, and a saturated store gets everything twice.
2. *Only those that a write of the server's own has overtaken.* Nothing is sent twice to a store that is slow for all. But the test and the relayed write come in turn:
   with writes of 2 s and then 3 s, that is 5.25 s by arithmetic, which is over the timeout.
3. **The same, but the first urgent pack is itself the test.** The store would have been sent as many bytes of filler. The cost is one pack sent twice at a time for each server, where the old rule sent none.

My first spacing doubled the pause before each further try. With three late writes among the first four, a reader then waited 1.9 s, against the 1.3 s allowed before. The first two pauses are now equal.

## What it costs

- A mount that lacks the store still cannot fetch. Its reads of others' bytes wait, as they did.
- If it hangs rather than is refused, each of its syncs takes 2 s more.
- A slow link carries a late pack twice, if it is also the link to the servers.
- A mount's lock is no longer freed by its losing the store. It keeps the lock until its program lets go.

## Tests starved a saturated store

Six mounts synced 96 MiB to a store that takes 1 MiB a second. Each server kept three tests of 8 MiB going, and no sync had ended after 130 s. Without relaying all took 96 s.
Now a test for an upload that nobody else waits for always has a limit. With rests as long as that limit, the syncs took 124 s, since what is in the sockets' buffers still arrives.
So the rests double, up to 30 s, which is also how late such a sync may notice the end of an outage.

## Results

Single runs of an unoptimised build on a busy machine, with three servers. The figures before are from commit 46539c7.

| Fault | Before | After |
|---|---|---|
| One of 14 store nodes stalls for 4 s, by key | Evicted within five files | 200 files, no eviction |
| 503 on every `PUT` of the mounts | 5 of 5 files lost | 63 files, none lost; the longest wait was 0.3 s |
| A key is rotated | Nothing saved, then an eviction | Saved |
| A mount's clock is wrong (20 minutes on MinIO before, two days on Garage after) | Evicted, while `status` said "healthy" | Saved, and `status` names it |

At first a pack served as the test only if the server had no write at all under way. A test left over from an earlier sync then cost a reader 5.8 s on a store of 0.5 to 4 s. Now only another urgent pack, or a stalled test, prevents it.
