# Marks and tickets are written once

**The problem.** A second PUT to a key, whose sender hangs up, can erase the first on a Garage cluster. Each server rewrote two objects of marks every second, and all servers wrote each ticket.

**The rule.** A mark is named for its server, a rising count and a random number. After a confirmed write the server deletes its own objects that it has read or written, but for the one before. A ticket's name has a random part, and spending deletes all that have a lower number. Format 6's names are those with the count 0.

**Options for the reader,** which lists and then fetches while a writer deletes:

| | Why not |
|---|---|
| List again if any object has gone | Each server deletes one a second. With a store that takes 0.3 s and ten servers, almost no reading would end. |
| Delete an object only after some seconds | Three times the fetches, and a slow listing still needs a rule. |
| **Keep two, and list again only if a server's newest has gone** | Chosen. The count is in the name for this. |

A listing that takes over a second could miss both of a server's objects, and at first was simply made twice, which proves nothing. Now a server leaves one empty *sign* for good before it deletes anything.
A slow listing counts only if it has an object for each sign. A quick one always counts, so a store that has lost marks blocks no override. Taking only quick listings would have shut out a distant store.
The sign costs a server one listing in each process, and one write ever.

**What else changed.** A store may keep writes and confirm none, so a reading deletes all such tries but the last. A ticket that lands after its number was spent used to take the count back; now only the highest run of numbers counts.

**Only the first shard's leader adds tickets.** When every server did, 16 of them wrote each number seven times, and [readings of the marks timed out](../../measurements/the-farm-through-failures.md#small-trees-first-fe4b623d).

**Cost.** One write and one deletion a second for each server, in place of two writes. The copies, and the rules for late writes to them, are gone.
