# Listings starved a cold start

**How it showed.** On the full farm, 15 servers were killed and started again at 13:17:02. Checkpoints were loaded by 13:17:10. Yet eight servers said "must record that in the object store" until 13:17:47 or 13:17:50. Three seconds later several handed on their leads with "it cannot read the object store".

**Wrong guesses.** The wait was about as long as the store lease, and a destroyed server was still in the roster. So it looked like the wait for a twin. But no site had changed, and the other seven servers went on at once. No guard was waiting.

**What the logs show.**

- Each of those leases ended 45 s after 13:17:07.7 or 13:17:08.8, and a lease counts from the beginning of a reading. So one reading of the marks took 42 s, and little was left of the lease that it gave.
- The MinIO node with the marks used 2.1 to 2.6 of its three cores from 13:17:08 to 13:17:53, against 0.4 before. Its memory grew from 1.5 to 7.7 GB.
- It received 0.3 MB a second and sent 5 to 9 MB. Only listings have such answers: that prefix has about 300 keys, most of them tickets.
- The stall began as each worker machine sent about 350 MB of packs within five seconds.

**Cause, by reading.** The store kept no log of requests. Each upload is followed by a look for the server's stamp. That is usually one GET, of the marks or of their echo. It is a listing if those marks have been replaced, or if the stamp is a spent ticket, which it is from a cold start until that server's first write. Each upload made its own listing, and a client has up to 144 under way. A look counts for 2 s from its beginning, so once listings took longer, none was ever reused. A server that is held up does not write, and so goes on naming the ticket.

**Fix.**

- A client's looks that need a listing share one, which must have begun after each of them asked. So each answer is as fresh as before. One that hangs holds up the next for 5 s.
- A spent ticket gets an echo whenever the server comes to have many clients, and however slowly the store answers. New connections are told of it too. Before, an echo was written only if the clients were already there, and used only if it took under 0.2 s.
- That echo counts only if a listing after its write shows the ticket spent. A server's own writes look only for its marks, which a copy from before the cold start has too.

**Options not taken.** Reusing an older look for longer would let an old copy of the store take more uploads. So would keeping the ticket from the clients. A server could write marks before it serves, but a full store must allow a cold start.

**Tests.** `store: stamp::looks_share_a_listing_only_if_it_began_after_them`, `packs: aged::a_spent_ticket_gets_an_echo_only_in_a_store_that_lacks_it`, and those in `server/src/herald.rs`.

**Not reproduced on one machine.** With 12 servers, 1,500 sessions on 16 to 200 threads and MinIO on three cores, the old build had all leaders back within 1.2 to 4.4 s in six runs. So the gain is not measured there. [On the full farm](../../measurements/the-farm-through-failures.md#the-whole-run-c3ce021d), with two other fixes, the first shards had leaders after 7 s and the last after 29. In runs with two shards, which overloaded the machine, both builds evicted workers: the old one 0, 12 and 1, and the new one 3, 7 and 0.

**What is left, by reading.** A server with no replica writes no marks, so its stamp stays the spent ticket. Once the collector has deleted the echo, each mount that has its home there lists the tickets every 2 s while it uploads.

## Two later events of that run

**Shard 0 changed leaders at 13:18:15.** That was no election. The balancer had ordered it at 13:18:11, while the index answered 8,000 questions a second. Since 3c4bf6a6, which that build lacked, it leaves a busy index where it is.

**A healthy mount was evicted from shard 17 at 13:19:14, and lost nothing.** From 13:19:10.6 to 13:19:15.2 it was in an `fsync` of a file on shard 38. That shard's store node had no idle core, since it also had a lane of shared packs, and sent 130 MB a second to refill the workers' caches. At 13:19:11.5 the mount had written and unlocked a file on shard 17, and such a change follows the mount's earlier ones. That probably kept it from answering the recall. No recorded call of another mount waited then, and the logs don't say who asked. So it is not known why the mount got no more time.
