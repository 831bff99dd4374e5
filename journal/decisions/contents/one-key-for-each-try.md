# One key for each try

## The problem

With no fault, the farm lost synced files on a Garage of several nodes. Garage lets a second PUT replace the first before it has answered, and marks it aborted if its sender hangs up
just then. No version is left. We wrote keys again everywhere: repeats of slow uploads, retries (ours, and two more inside `object_store`), uploads in a new era, compaction, shelving,
mending, censuses and tests of the store. All our tests ran on one Garage node, where it does not happen. `If-None-Match` does not help, and neither does never hanging up, since a crash does.

So a store promises only this. A confirmed write to a fresh key stays. An unconfirmed one may appear at any later time, or be seen and then vanish.

## The options

| Option | |
|---|---|
| The try's number in each extent, and a log entry for each rewrite | Not built. A compaction would change the extents of files that clients hold under rights, on every shard for a shared pack. A prepared batch can't change its form. And an override gives up the entry after the old key has gone, so readers need a listing anyway |
| The batch names the winner of an upload, and rewrites are found by listing | Not built. It would spare the collector a rewrite for each repeat, and readers a listing. But it is a second mechanism beside the listing, through diversions, bounces and prepared batches, and no safer |
| **The log names a pack, and the store has its tries** | Built |

A pack's bytes never change, so any try will do for a reader. The only hard question is which may be deleted, since no listing tells which were confirmed. The answer needs no log:
*delete only what you have read into a try of your own that the store has confirmed.* The last confirmed try with a live block is then never deleted, with any number of collectors, paused or dead at any step.
A collector that finds two whole tries therefore writes a third. That looks wasteful, and is the price of knowing.

The first try keeps the pack's name, which is the key of format 6. So an upload and a read that meet no trouble make the requests that they did.
Later tries are in a directory for each pack. Flat names would have made a directory store read a whole shard's names for each compacted pack, and such a long `readdir` can miss both the old try and the new.
The try is in the checksum seed, so a repeat has other bytes, and Garage puts its blocks on other nodes.

## What the first design missed

- **Who may use the first key of a resident pack?** Any leader shelves. Always using a later key would cost every reader of small files a listing. So it belongs to the leader that the pack was begun under. That was not
  enough: after a restore a client sends the same batch to a new era, which begins the same pack again. The client now says which batches it has sent before.
- **A shared pack was found by listing.** A new leader, or the old one after a timeout, read its list and sent clients to it, confirmed or not. That is the one place where the log has to name a write. A pack whose entry was lost only goes unused.
- **"It is still whole" in a new era** looked at whatever had the pack's name. That may be the loser of a repeat. It now looks only at the try that was confirmed.
- **The tries of a resident pack differ** after an override, in their holes and in where they end. Readers and rewrites take the best of each block, and never join a short block to a later one.
- **A slow store's patience** doubled for each URL. With a new URL for each try it would never have grown.
- **A store that refuses deletions** would have got a new try in each round. No rewrite starts while the last one's garbage is there.
- **Garage with three copies lists an object for a moment after its deletion.** The first run on three nodes rewrote a pack that had just been rewritten. A rewrite that finds nothing to save now writes nothing.

## The evidence

A proxy holds back each second write of a pack, and hangs up while a Garage of three nodes with three copies commits it. So these are not natural rates. Single runs, on a busy machine:

| Synced files that then could not be read | 46539c7 | After |
|---|---|---|
| 60 uploads, each repeated | 7 of 60 | 0 of 60 |
| A server killed five times, during 21 compactions | 3 of 80 | 0 of 80 |

The farm with 30 sessions for 40 s, on a stand-in for S3 that answers in 20 ms, wrote over an object 191 times before (55 packs, 61 censuses, 75 marks), and never after.
It saved 4,314 and 4,307 changes a second, of the 4,500 that were offered. Listings rose from 135 to 430, of which 231 are for censuses, and all requests from 5,498 to 5,674.

## What it costs

| | Before | After |
|---|---|---|
| An upload | PUT, HEAD | The same |
| A segment of a pack as it was uploaded or first shelved | GET | The same |
| The first segment of a compacted pack | 3 GETs | 3 GETs and a listing. It is not read ahead until then |
| The same, if the first try never landed | GET | 3 GETs and a listing |
| A pack that was stored twice | Nothing | A server reads both and writes one, unless its files have gone by then |
| A compaction | GET, PUT, HEAD | A listing and a deletion more |
| Reading a census | GET | 2 GETs and a listing |
| A shared pack | No log entry | One command |

Mounts need the right to list the bucket.

## What a second look found

- **Retries piled up.** A store can keep a write and still answer with an error, as behind a gateway that times out. Each retry then left a whole pack, two a second for each upload, and no collector may touch those
  before the batch is saved. Once they had filled the store, it never would be. A writer now deletes its own failed retry, which nobody relies on. That costs a deletion for each failure. Backing off further would only have slowed
  the growth, and the recovery too.
- **Tickets were counted from a listing alone,** and Garage lists deleted objects until each node has heard. Two cold starts from one backup could then spend the same ticket. The lowest is now read too, for one request more in each reading.

A store that lost 27% of its receipts, let those tries land late or vanish, deleted late and listed deleted keys lost none of 362 synced files. That was one run, across an upgrade from format 6, seven pauses, four kills and an override.
