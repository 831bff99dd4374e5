# Short records, and what a change still costs

**Problem.** A create took about 85 bytes on the wire and in three logs, and an unlink 45. The farm saved about 500,000 changes a second on one machine, at 20.6 µs of the servers' time. The goals were 1,100,000 and 8.

## Options

| | |
|---|---|
| A `Fill` record for a directory's creates, and an `Empty` for its unlinks, each with rules of its own | Not built. Footprints, rescues, resident bytes, diversions, lost work and the check of space all read records, and each would need a second form. A build's creates, renames and unlinks are interleaved, so its runs are of two |
| **Write each usual create and unlink as its differences from the last, and decode the same records** | Chosen. It has the same saving in bytes, also for runs of one. `unpack`, `clone` and `remove` get it with no change |

What a run could share in applying, it shares anyway: the state remembers the last directory whose right it checked.
An unlink keeps its name, so every replica still checks that the entry is as the client says.

Numbers have their widths in a header, as in [rows](packed-inodes.md), since varints of mixed lengths cost a wrong guess of the processor's each.

## What it gains

Packed inodes and short records together (3413827f before its rebase), against their parent 5eff1446. On 32 cores that also make the load, with 4,000 sessions, 8 shards and three replicas. Three runs in turn, over a window in mid-run.

| | Before | After |
|---|---|---|
| `--files 2000`: thousands a second | 569; 668; 670 | 708; 716; 717 |
| The servers' µs for a change | 18.5; 16.2; 16.2 | 15.1; 15.1; 14.8 |
| Bytes to the servers' disks for a change | 337; 336; 333 | 247; 259; 243 |
| `--empty`: thousands a second | 1,943; 1,922; 1,857 | 2,113; 2,210; 2,097 |
| The servers' µs for a change | 8.1; 8.3; 8.6 | 7.0; 6.8; 7.1 |
| Bytes to the servers' disks for a change | 147; 143; 147 | 65; 66; 67 |
| A server's resident memory in that run, MB | 2,730 to 2,879 | 1,385 to 1,571 |

The shards' threads take the same time as before, 8.1 µs against 8.2 and 4.6 against 4.8. So packing a row costs about what shorter records and fewer stalls save. The gain is in the threads that send, log and checkpoint.
The two were not timed apart on this machine.

**Sessions by hash.** With 2,000 sessions, a fifth of a shard's thread went to the rights on names in shared directories, nearly all in memory stalls: each name searched seven ordered maps.
One of those is gone, and the four others that go by session are hashed. A follower's replay of a recorded farm's log, at best of four on a busy machine, went from 1,206 ns a change to 1,026 with contents, and from 1,469 to 1,250 without.
One unit of code generation for the three hot crates saved 2.6% of the instructions and no time that we could see, so we left it.

**A trap.** A leader's lanes and credit went by a batch's bytes. With short records an entry could have had five times the work, and a small removal would never have counted as bulk. So a batch weighs at least 48 bytes for each record.

## What stands in the way

| Thread, for `--files 2000` | µs for a change | Of what |
|---|---|---|
| Shards | 8.1 | Applying is about 1 on each replica. The rest is the leader's questions, the index, Raft and waking up |
| Clients' sockets | 3.3 | 360 TCP segments for 1,000 changes. On four cores, two thirds was the kernel's sending |
| Log | 1.5 | 25 wake-ups for 1,000 changes, and the small writes' bytes |
| Links between servers | 1.3 | |
| Clients: core, driver and generator | 13.5 | No function of ours has over 3%. With empty files it is 6.2 |
| Clients: hashing and the store | 6.4 | BLAKE3, and as much again for reading the bytes from memory |

If applying cost nothing, the servers would still take 12 µs. So no record for a directory can reach 8. That needs fewer questions and packets, of which scratch files cause most.
The machine is also a fifth idle, so workers wait for round trips, and a saving of processor time shows only in part.

A follower runs about 6,000 instructions for a change. A sixth of its time is the entry, a twelfth the row, a twelfth decoding, and a sixth rights on names. The sweep of resident packs takes 4%, however few changes there are.
