# The farm under overload, with homes

`scripts/bench-collapse --set before=12`, on the commit "Leave the servers that were asked to look for a token", with seeds 1 to 3. Four cases ran at a time on a machine of 32 cores,
each on eight of its own. Without faults those eight were 85 to 95% busy, and 99% with 20 servers. The calm rate is 40,000 changes a second.
The figures for 73338cdf are from an earlier script of the same shape, and were not taken again.

No worker was evicted, no call failed and no answer was wrong. In `crowd`, three to five of the crowd's five generators did not report.

| Case | Goal | 73338cdf | Now | |
|---|---|---|---|---|
| `squeeze` | 90% within 5 s of the end | never | at once, with 39 to 45% meanwhile | met |
| `burst` | the same | never | at once, and never under 97% | met |
| `restart` | the same | never, or 7 s | 2, 2 and 3 s | met |
| `kill`, 20 servers | the same | never | 2, 0 and 0 s. Under 90% for at most 2 s after the death | met |
| `shards`, 20 servers | the same | never | 13, 18 and 17 s | **missed** |
| `triple` | 85% throughout | 3%, with twice | never under 97%, and up to 110,000 a second | met |
| `triple-tight` | the same | | 33, 28 and 38% of 32,000 | **missed** |
| `crowd`, 5 servers | no dip over a tenth | 3% | 9, 13 and 10% | **missed** |

## The misses

- **`shards`** falls to about 15% for a second, and is at two thirds two seconds later. Fifteen more shards take processor time that the eight cores don't have, so the rate then wanders between 65 and 110%.
  It does not collapse. Whether it meets its goal with cores to spare is not measured.
- **`triple-tight`** has half the caps, and those are too few for the farm before the fault: it saves 21,000 of the 40,000 offered. The busiest server needs 5,200 packets a second with the full caps, and most pass between servers.
  Against its own calm rate it keeps 60 to 100% under three times the workers, and 40 to 50% for a few seconds as they leave. So `triple` passes partly because homes let the same caps carry more.
- **`crowd`** has too few servers for homes. `statfs` now opens one session, but a new mount opens that with the first shard, and renews it for as long as it stays. So one leader gets 15,000 renewals a second:
  the busiest server takes 30,000 to 69,000 packets a second, and the cores are full. That cause is by reading. To spread those sessions would help only the benchmark, since a real mount needs the first shard for its root.
  The cure is a lease that the leader renews for a whole home at once, with homes for small clusters too. The case was not run with six servers or more.

## With cores to spare

These are single runs of fe4b623d on 32 cores, with 16 servers, 32 shards and no caps. The host kept the machine waiting for up to a sixth of its processor time. Nobody was evicted.

| Case | Workers, and changes a second | |
|---|---|---|
| `shards` | 2,000; 200,000 | Never under 98%, and 93% in a later build. So the miss above was for want of processors |
| `power` | 4,000; 200,000 | Back after 4 s |
| `choke` | 1,000; 200,000 | 91% for as long as it lasted. [Slow servers now lose their mounts.](../decisions/rights/leaving-a-home.md#slow-servers) |

## Six cases at d552b967

Each ran once, with seed 1 and its default shape, alone on 32 cores. [The manual](../../docs/PERFORMANCE.md#overload-and-faults) has the results. The host withheld under 3% of the processor time.

- **`power`** was back after 6 s, where fe4b623d had taken 4. One run of each can't tell those apart. On real machines and with contents, it [takes much longer](the-farm-through-failures.md).
- **`slow`** left the cores more than half idle, so a fifth of its time may have been nearly enough for that server. It does not show what happens near the peak.
- **`shards`** meets its goal in the shape that missed it on eight cores.
- **`crowd`** no longer stays down, but that may be the cores and not the build. They were half idle throughout the dip. None of the crowd's five generators reported, so its calls were not judged, and it is not known how many of its mounts had started.
- **`mounts-20000`** did not reach its size. Of its generators, 19 gave no report. The last eight of those were not ready until about 55 s after the start, and the others' messages were not kept. The rest saved 3,900 changes a second with the cores 93% busy.
  Of their calls 74 failed, and the examples that were kept said `too many sessions`. A guess is that they met the limit of 16,384 sessions for one certificate on a shard. What takes the processors is not traced.

## 20,000 mounts, with room for their sessions

That guess was right. All workers share one certificate, as a farm's may, and each has a session with the first shard. Since 0883208b a certificate may have 65,536 sessions on a shard, which is half of the shard's own limit.
The old limit had a second cost: past 8,192 mounts, a silent one kept its session for 45 s and not for an hour.

`mounts-20000` then ran once, alone on 32 cores, built without LTO. **It reached its size, and missed its goal by more:** it saved 1,660 changes a second, or 8% of the offer, with the cores 98% busy.
Every generator reported. No call failed, nobody was evicted, no answer was wrong, and the five seconds that were kept had no election. The fifth above came from fewer mounts.

The servers sent 350,000 to 400,000 packets a second, and each worker 8 to 11. That is over 200 packets for each change. No one kind of server thread stood out in `top`, and half of the time was in threads without a name of their own.
So the cause is still not traced, and nothing shows a small one. `crowd` was not run again. Its 15,000 mounts were under the old limit, so this does not help it.
