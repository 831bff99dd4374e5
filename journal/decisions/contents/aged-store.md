# A store that has aged, and fewer requests to it

## The problem

Garage remembers each deletion for a day. A listing walks over those, and goes on past its prefix until it has met a whole page of live objects. Each busy server deleted an object of marks each second, each job two scratch objects, and each shard a census every two seconds. So every listing near those grew dearer all day.
Each server also read every server's marks up to once a second, and each upload read the one marker.

The farm's benchmark showed 4.6 requests for 1,000 changes, against 2.2 at 73338cdf. The guess was the reading of shared packs every few minutes. That is wrong: the run lasts 30 s, and no pack is due before 120.
The store there is a directory, and each write to one looked for the stamp before and after, in two operations of their own. So a write counted three times. That was found by reading, and fits the one upload for 1,000 changes that the run makes.

`scripts/bench-case farm --sessions 4000 --files 2000 --seconds 30`, in turn on 32 idle cores. The second build has other work too, so its rate is not this change's alone.

| | 73338cdf | b25f9e21 |
|---|---|---|
| Requests for 1,000 changes | 2.17; 2.07; 2.04 | 1.43; 1.41; 1.39 |
| Of those, uploads | 1.04; 1.04; 1.03 | 1.01; 0.99; 0.98 |
| Thousands saved a second | 518; 557; 585 | 681; 687; 712 |
| Most GB stored | 3.9; 3.7; 3.6 | 4.2; 4.1; 4.1 |

The goal was half, or 1.04, and is missed. All but the uploads fell by three fifths, and the uploads alone are at the goal. Fewer would take batches that stay open for longer than 3 s, so that a mount that dies loses more.

These are the requests to a stand-in for S3, in 45 s of `deputy bench farm --sessions 100 --rate 125 --files 2000`, with three servers and eight shards. That is 550,000 changes, and one run of each build.

| | Before | After |
|---|---|---|
| Uploads: the write, its samples, and the marker or the stamp | 1,510 | 1,450 |
| Compaction: packs rewritten, at about seven requests each | 163 | 45 |
| Censuses, without the marker | 2,018 | 279 |
| Marks, without the marker | 2,402 | 1,980 |
| The marker, by servers | 947 | 189 |
| All | 9,215 | 5,510 |

At this size the servers' upkeep is most of it. An upload still takes three requests, and one more for each further MiB. A real mount used to make a fourth, for the stamp, which the benchmark's sessions share.
So on S3 the goal, half of 73338cdf's requests, is out of reach while uploads are read back: that build made little more than one for each.

## The marker

| Option | |
|---|---|
| Look for this process's previous upload instead | It spreads the keys, but an old copy of the store has that too, so the stamp must still be read |
| Trust a connection that has once shown the marker | A proxy keeps the connection while its bucket changes |
| **Look for the stamp after each write** | Chosen. Only this cluster's present store has it, so one request does for both guards. Each server has another each second |

The stamp used to be read beside the write, and at most every two seconds. A stamp whose object has been replaced falls back to the marker and a listing, as before. One that is missed and then found shows that the address leads to two buckets, as a missed marker does.
A throttled look for the stamp used to fail the upload, and send its bytes again. It is now repeated, like the other checks.
In a directory the write looks for the stamp through the descriptor that it writes through. That is one `stat`, and no copy can be mounted in between.

## The marks

| Option | Why not |
|---|---|
| Overwrite a ring of keys | A late write would replace a newer one |
| Names that rise for the whole cluster, and a listing from the last one seen | A twin or an override may write with a lower number, and those are what the reading is for |
| Peers send their marks along with their stamps | The listing still passes every deletion |
| An empty object that signals a change of era | A crash between the two writes hides the change from those who must see it |
| **Two kinds of name** | Chosen |

A replica that has joined uses nothing of a mark but eras, overrides and leases. A write that changes only positions is *routine*, and its name sorts before all others. A running server lists from after those, and if the names are the same as at its last full reading, it reads only its own newest object.
Sixteen empty objects sort after the marks, and the listing asks for only a few more keys than it expects. Otherwise Garage would walk on through `shared/`. A bucket from before format 10 lacks them, so its listings do.

What it costs: a server no longer copies the positions of shards that it has no replica of. Each shard's position is still in two objects of each of its replicas.
A server's start, and a replica that has yet to join, still list all marks, with the day's deletions.

Three servers with under five syncs a second took 0.06 cores of a new Garage 2.5, and 0.13 after the deletions of 24 server-hours (one run, on a busy machine). Before, with Garage 2.2, that was 0.04 and 0.36.
What is left is probably the collector's listing, which walks on into the marks while the shard has under a thousand packs. That was not traced.

## The other listings

| Listing | Now |
|---|---|
| A mount's check of its rights | One key, at the marker |
| The later tries of a pack | Three keys at first. It used to walk until it had met a thousand packs |
| The shared packs | It begins after the censuses |
| A shard's packs | It must pass the deletions. Its rest was capped by the number of live packs, to forgive stalls. Three slow ones in a row now earn the whole rest |

A job of `true` took 0.017 s of Garage's processor in a new bucket, and 0.036 s after the deletions of 100,000 jobs (one run). Before, that was 0.006 and 0.11.

## Compaction and censuses

A pack was compacted once it had been mostly dead for two rounds, four seconds. A job's removal takes minutes, so a third of all packs were rewritten, at seven requests each, and then died. They now wait while their session's packs go on shrinking.
Waiting by size alone, as the prices suggest, would be half an hour for a megabyte, which a full store can't afford.

Censuses stay in the store. Sent between servers, each would go to all of them, since clones make any shard a reader. Beyond 32 shared packs they are exchanged less often, down to every 15 s.

A slow Garage deletes a request's keys one by one, and eight requests of a hundred keys from each shard outlasted the minute that a request has. A process now has eight under way in all, and they shrink to what takes four seconds.

## The stamp, on many machines

A look for the stamp after each upload was still one prefix for all. With 1,200 uploads a second that filled the MinIO node with the marks, and the farm stuck at about a million changes a second. The servers' own readings then failed, and their store leases ran out.

| Option | |
|---|---|
| One look for each stamp and process | It helps a generator of many sessions, and no real mount, which uploads less often than stamps change |
| Look for the last upload, and for the stamp every half minute | A copy that is seconds old would pass for that long |
| Give each server's marks a prefix | Each reading of all marks would take many listings |
| **A server follows each stamp with one byte among some shard's packs** | Chosen. A store with that *echo* is no older than the stamp, so the guard is the same. Mounts hear of the stamp up to 0.2 s later |

An echo that is missed or slow leads to the old look. A stamp that has been replaced used to cost a listing of all marks, just when the store was slow, and now costs one of two keys. Collectors share four readings of the marks a second, however many servers there are.
On the same kind of machines the marks' node then took about half a core. With other changes too, the farm made 1.5 million changes a second, and later up to 2.4.

Many small packs now go to the store [as one object](bundles.md).
