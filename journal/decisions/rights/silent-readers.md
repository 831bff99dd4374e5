# A silent reader keeps its session

**Problem.** A paused mount had listed a directory, and another created a file there. The first did not answer the recall, so it was evicted, and lost its unsaved work in
an unrelated directory. Since then a loss also makes the whole mount read-only. Yet all that the writer needed was for it to stop reading, which it had done when its lease ended.

Now it *forfeits* its read rights. Only the chosen way was built; the others were given up on paper.

## One right, or all of them

| Option | The case against it |
|---|---|
| Take the right that was recalled, and list it for the holder | An `rm -r` of a tree that a dead mount had read takes a recall and a log entry for each file, and makes a list without a bound. A bound needs "all of them" as its fallback anyway. |
| Take all, by searching the shard's tables | A pause in proportion to everybody's rights, on every replica. |
| Stamp each right with an epoch of its session | It doubles the memory of read rights, for a rare event. |
| **Mark the session, and take each right when a writer is granted it** | Chosen. |

The mark is one bit and a count. While it is set the session is *lapsed*, and the conflict table overlooks its read rights. The next writer waits for nothing, as after an eviction.
The price is the returning mount's whole read cache from that shard, which an eviction also cost.

## Hearing of it first

The mark is in the log, so every leader knows it. A lapsed session gets a lease of zero, and its queries get no right. The client drops its read rights, and acknowledges in a
handback, with the forfeit's count so that a repeat can't end a later one. That order doesn't rest on messages arriving in order, nor on their arriving at all. The kernel's timeouts ended with the old lease.

- **Grants must stop too.** One given between the news and the acknowledgement could be taken again without a second notice.
- **A lapsed session's queries are answered, with an empty grant.** Holding them looked simpler. But a dead mount's waiting listing would have kept writers out of that directory for an hour.
  The answer waits for one entry, though. Given at once, it had the client ask again at the speed of the network until its acknowledgement was committed: 536 times with disks that took 200 ms (seed 49010826).
- **Rights that the client never knew of** come back to life with the acknowledgement, if no writer took them. The shard may always believe in more than the client has.

## Unsaved work

The shard checks records only against rights to write. The one use of a read right in a change is the anchor, which keeps the ancestors of a moved directory in place during the check for a cycle.
A later move that would close a cycle must anchor the moved directory itself, and that is held for writing. So it evicts the silent mount, and the first move is lost loudly.

Two records did need a read right: `Pin` and `Narrow`. A client may have sent either just before the forfeit. From a lapsed session they are accepted, and a pin then gains no mode.

## Open files

The shard doesn't know what is open, so a file's right becomes a pin when it is taken. The acknowledgement follows the real pins, and ends the presumed ones. **So a dead reader now keeps the
removed files that it had read, and their contents, for the reconnect window.** `deputy evict` ends that sooner.

Pins that run or map a file stop counting, or a dead mount would give others `ETXTBSY` for an hour. The client *suspends* those modes, asks for the rights again without waiting for a call, and
then compares. A descriptor fails if it runs a file whose bytes have changed, or if another mount now has the file open in a mode that conflicts with its own.

The design said that any change fails a descriptor that mapped the file. But the kernel doesn't say what is mapped, so that would be every `O_RDONLY` descriptor: a `tail -f`, or a compiler between
`open` and `read`. And a mapping never kept a `write` out, so the pause has changed nothing there. What gets through is a mount that maps the file for stores and closes it again, all within the silence.
Its stores then look like writes.

A failed descriptor must be told to the kernel's side too, or its reads go on from the cached pages. Nothing can stop a mapping from using those.

A pin for writing still counts, and its holder is evicted if that is in somebody's way. So is the holder of a wanted lock. Locks have their own table, so no right carries one yet.
When one does, `is_settled_by_forfeit` must say no to it.

## Found by the simulator

A range of names is trimmed to spare its readers. A lapsed reader of the very name that was wanted trimmed that out too, so the writer asked for ever (seed 476).
The code had assumed that such a reader is recalled first.

A dead mount could cost one call two patiences: one for its read rights, and then one for its pin or a right to write (seeds 1451 and 11736 at the time). A lapsed session now counts as
given up, like one that another shard has evicted. So if it is still silent, the next recall of what it writes evicts it at once.

## Evidence

`sim/tests/scenarios/silent_readers.rs`, the transcript `silent-reader.txt`, and on real processes `open_files::a_paused_mount_that_only_read_what_another_writes_keeps_its_work_and_its_open_files`.
The oracle asks as good a cause for a forfeit as for an eviction. Random seeds catch the planted `KeepForfeitedRights`. They catch `LeaseWhileLapsed` only rarely, since the news follows the lease at once; scenarios catch that and `RunRewrittenProgram`.
