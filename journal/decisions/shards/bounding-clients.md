# Bounding what clients can cost a server

A client has one connection for all shards. If a full shard stopped the reading of that connection, its leases with
the other shards would run out, and one slow shard would stall them all.

So requests for a full shard are held in their connection while reading goes on, up to two of the largest; only then does TCP push
back. Connections wait in line for the shard, and each worker may hand over one batch whenever the shard makes room, so a
quick worker can't starve a slow one. A renewal never overtakes a batch for the same shard: the protocol assumes order.

## One budget, and the greediest goes

Limits for each connection don't add up to a useful bound: a request may be 8 MiB and a listing 1 GiB, and there may be
65,536 connections. We weighed two ways to bound the sum, and built only the second.

1. Reserve room before reading a large frame. Nobody is ever dropped; but a few connections that announce frames and never
   finish them block everyone's large batches, and replies can't be reserved before they exist.
2. Count what each connection really holds, in and out, against one budget (`--buffer-bytes`, up to 2 GiB). Past half, stop
   reading from those that have requests held. Past all of it, refuse the connection that holds most. Ending a connection
   harms no session.

`hostile_clients_cost_bounded_memory_and_nothing_else` sends each server 1 GiB of unfinished frames, and the leader 300 MiB
of batches beyond its credit, while a mount works. With a budget of 64 MiB the servers ended at 286 to 375 MB resident; with
the budget lifted, at 1,604 to 1,661 MB, and the test fails.

## Where the rest went

That test later failed, at 673 MB against its limit of 644. The budget held; the memory was elsewhere. Resident megabytes of each server, on a machine with
32 cores and a load average between 35 and 90:

| | Runs | Least and most |
|---|---|---|
| as it was | 6 | 303 to 473 |
| as it was, with no flood of batches | 3 | 198 to 340 |
| the allocator keeps no free pages | 4 | 148 to 181 |
| free pages are released whenever the process has grown by half | 18 | 254 to **647** |
| whenever it has grown by 32 MiB and half its trees | 15 | 164 to 256 |
| and the two copies below are gone | 36 | 153 to 299 |
| the same, confined to two cores | 4 | 179 to 225 |

- **Most of it was free.** The allocator keeps free pages for 30 s, [for speed](../../measurements/farm-speed.md). That bounds them in time only, and frames of megabytes that
  come and go leave many. A server now has them released after a fixed growth (`server/src/capacity/trim.rs`). Large trees raise that step, so that a busy
  farm should seldom meet it; that has not been measured.
- **Growth by half was a wrong guess.** During the flood 250 to 300 MB are really in use, and that peak then became the base for the next half.
- **Two needless copies,** found by reading. A lane encoded its whole backlog for a slow follower, up to 64 MiB, before it sent any; it now encodes a megabyte at a time. And the buffer for a
  frame of 8 MiB doubled to 16, while the budget counted 8; it now stops at the frame's end. Neither shows in the figures, which are taken after the flood.

## What is not bounded

Memory is bounded; fairness among holders of valid certificates is not. One of them can take every seat, or fill the
budget so that an honest client with a huge listing is the greediest. A quota for each principal would stop that, but a
farm's workers often share one certificate. Strangers get no further than the lobby, where a flood of them delays
new connections by seconds and leaves established ones alone.
