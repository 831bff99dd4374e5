# Fuzzing

`scripts/fuzz TARGET` runs a target of `testing/fuzz` under libFuzzer, with assertions and overflow checks on and no sanitizer.
`make test` runs each briefly, and replays every input that ever failed. These are libFuzzer's own counts, from 50 minutes on six cores
of a busy machine, while the code was still changing. The last column is the part that ran on 6424555, after the last fix.

| Target | What it is given | Inputs | On 6424555 |
|---|---|---|---|
| `wire` | Framing, greetings, and every message of clients, servers and operators | 64,074,509 | 6,074,192 |
| `pack` | Packs that are compacted, damaged and read under stale layouts; any bytes returned must be right | 59,316,270 | 5,468,767 |
| `checkpoint` | Checkpoint files, and chunks past their checksums; then fsck on whatever loads | 40,803,761 | 5,020,824 |
| `entry` | Log entries past their checksums, applied to a shard in use | 25,416,853 | 2,677,870 |
| `shard` | Two shards and three hostile clients; a follower must agree, and fsck must pass | 2,580,358 | 60,616 |
| `log` | A real log, damaged and opened; what is applied must be a prefix of what was written | 104,647 | 42,956 |
| | | **192,296,398** | **19,345,225** |

The total flatters: nearly all of it is the four cheap targets. All three bugs (see bugs.md) were in reading the log, the slowest target
with the fewest inputs, and all three were in what `raft-engine` leaves outside its checksums. Random damage found two. The third took
reading the engine and then flipping a bit in every byte. That target deserves hours, and logs of several files.

Later, on d198eb6 with the fixes of a6b8a62 and 3a3d92b, three targets ran for 40 minutes on each of three machines, from fresh corpora.
None failed: `checkpoint` 235,402,448 inputs, `shard` 3,232,356 and `log` 1,559,590. The wire and checkpoint formats have changed since.

## Could the shard target fail?

We switched off the tree's checks, one kind at a time. The corpus of the first version, which had run over 300,000 inputs, noticed only
four of six: its clients seldom held the rights for a record, and were evicted before the tree saw it. Now they usually obtain
the rights first. Starting from its seeds, that version noticed each of the six within 2,000 inputs. Of the count above, 1,972,305 are its.
A seventh check, for a number used twice, was not noticed by the first version and not tried again: the check of ranges comes before it.

## What a hostile client can still do

A shard must believe what a client says of another shard's part in a transaction. By lying, a client can unlink an inode that it holds
without removing its name, or make a name for nothing. That crashes nobody, and fsck reports it. So inputs with transactions in them
are checked for panics and for agreement between replicas, but not for a sound tree. Messages between servers are fuzzed only as far as
decoding.
