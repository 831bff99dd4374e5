# Pauses that grow with the round trip

**Problem.** Once no shard's thread was full, the round trip between servers rose from 2 to 14 ms under [the farm](../../measurements/twice-the-farm.md), and that from a client to 7. Those two were three quarters of a name's wait. Each server's packets pass through one thread of its tunnel, which was full.

## What was tried

Each row is one run of a minute or more on the same 16 servers, with trees of 200,000 files and fixed pauses. The figures are of seconds 30 to 60, or to 90 in the first row.

| Pause of queries and answers; of other frames on trunks; to mounts, ms | Packets in, for a server | Round trips: between servers; from a client, ms | A name, median, ms | Million a second |
|---|---|---|---|---|
| About 1; 4; 12, as the mounts' pace gave them | About 26,000, by subtracting the tunnel's own | 13.8; 7.2 | 28 | 3.85, in seconds 30 to 60 |
| 3; the same; the same | 20,000 | 9.6; 5.5 | 24 | 3.61. A slow store held the index up |
| 7; 32; 48 | 14,900 | 8.9; 4.5 | 28 | 4.11 |

So a name loses nothing by the longest pauses, since the network gives the time back. The gain in rate is within what such runs vary by, because writes then waited for the index. A sync's saving took 319 ms in the last row, and 193 in the first.

## The choice

Fixed pauses of that length would double a name's wait on a network that is not full. So the pauses follow what the median trunk's beat takes beyond 4 ms: a third of that for queries and answers, up to 5 ms, and more for frames that no call waits for. The beat waits for only one such pause, so the loop is stable. Recalls don't wait at the leader's server.

A confirmation for a mount also waits for twice that delay, since it would otherwise leave just ahead of an answer. The answer was then the second unacknowledged segment, and Linux acknowledged it at once. With a round trip of 20 ms on one machine, a wait of 32 ms took the packets for a request from 2.24 to 1.92.

Only timing changes, and only in a crowd. The rule itself first ran in [the run after all changes](../../measurements/twice-the-farm.md), so it has no figure of its own.

## Marks undid part of it

A mount marked each small batch while any call waited, and a farm's worker nearly always waits for a name. So each confirmation left at once, and a server sent its mounts 1.75 packets for a name, in each of two runs. A call that waits only for the answer to a query now marks nothing. In one run, that figure was then 1.57.
