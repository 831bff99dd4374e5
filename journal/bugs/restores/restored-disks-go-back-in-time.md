# Restored disks took a shard back in time (L4)

**How it showed.** Every disk with a change was restored from a backup, and the shard went on. Inode numbers and pack names were issued again, so a living mount read a lost file's
bytes from a new file. Another hung on the gap in its stream. Two overrides from one backup issued the same numbers. Disks from before a whole move did the same.

**Cause.** Only the disks were asked, and they agreed.

**Fix.** Three witnesses, each for what the one before can't see.

1. *The store.* Each server writes its marks there once a second. At a cold start they set the floor, so the shard waits until a disk with that entry is back.
   Each server has an object of its own, so that a late or deposed writer lowers nothing. An override is written there before it takes effect.
2. *A new era* at every cold start. It needs no write, since the store may be full. The term carries it, so whoever is elected knows. A mark also says how many eras' ids
   a shard has used up, so an override skips them all, however old the backup.
3. *The mounts.* A greeting says which batch, handback and answer the client last had. The shard compares, since only it can do so without a race: a late welcome may well be below the watermark.
   It ends a session that is ahead, says if saved work is gone, and counts it for `status`.

**The window.** A change leaves no trace in the store for up to 1.1 s plus one write (two, while tickets are being added), or for as long as the store takes no writes.

**Why it can't be closed.** Three things are asked: (a) a small sync is confirmed without the store; (b) after a power cut with intact disks the shards serve with no operator, and no mount need be there; (c) after a restore they don't serve without a confirmed change.
Take any rule that gives (a) and (b), and two runs that are alike until a moment *t*, at which every disk is copied bit for bit. From *t* nothing that is sent to the store arrives.

1. In the first, the power fails at *t*. It returns at *u*, and so does the store. By (b) the shards serve.
2. In the second, a small change is made after *t*, and by (a) it is confirmed. Its mount ends, the servers stop, and the copies are put back. They start at *u*, and the store returns.

At *u* the disks, the store, the clocks and the absence of mounts are the same in both, and a starting server has no other input. So it does the same, and serves without the change, against (c).
Nothing written before *t* helps, such as a lease or a mark of what may yet be confirmed, since both runs have it. Nor does the identity of the disks' files, which a copy of the device keeps.
A shorter interval narrows the window, but a sync needs only to be quicker than one write to the store. The ways out are to give up (a) or (b), or to have a witness that is neither restored nor the store.
A server whose disk is not restored is one, and is heeded. A mount is one, but any client could then stop a shard by lying, so it only reports its own loss.

Within the window, ids still repeat in two cases: if it held over 65,536 new sessions, 2^32 numbers or 128 leaders, beside those that the time since allows for; or if [one backup is started twice](one-backup-started-twice.md) while the store can only be read and the clock is wrong.
A mount that has no session with the shard learns of its loss only when it next opens one.

**Tests.** `eras` in the replica's protocol tests, `overrides` in the shard's, and four in `recovery`: all disks restored, with and without the store's evidence; one empty disk without the store; a power cut with a full one.

**Cost.** After a cold start, shards wait until the store can be read. So saved names and small syncs do need the store if most servers restart during its outage. An override needs it to take a write.
Each server writes one small object a second while its shards commit, and reads all every ten. A cold start skips 2^32 inode numbers and 2^16 session ids, and a shard has 65,536 of those.
Greetings and answers are a few bytes longer. The wire, the hard state and checkpoints have changed.

**Found by attacking it.** A session that the shard has yet to open is as lost as one that it skipped; its mount was told nothing. A forged mark could name an era or term that no override could pass; such objects now count as damaged (`marks` in the server's tests).
Restoring and wiping any number of disks at random lost nothing that was marked, in 800 runs (`nor_does_any_number_of_old_disks_...`); without marks, one run in eleven does.

## Three more witnesses for the window

**A last mark at a clean stop: kept.** The proof above needs a run in which nothing reaches the store. A server that is told to stop has time. Once it answers no more clients, it asks each replica what it has applied, and writes that.
A replica's published status would not do, since it can be a tick old. The stop waits up to 3 s for the store, and logs a warning if that was not enough. Test: `marks::a_disk_from_the_last_moment_before_a_clean_stop_…` in the server's tests.

**Ending every session at a cold start: built, and undone.** No evicted session then returns. But 14 of the simulator's scenarios of restarts and outages failed, each with a healthy mount evicted. Every power cut would cost all unsaved work.

**A mount that saw more: built for sessions with locks (4b154d38), and undone.** A tester of that fix had a healthy holder evicted by the late witness of an old override, and any liar could do the same after a cold start. Its word could end the sessions from before the cold start, as an override that loses something does. But the revived holder may be back first, and the witness may have ended.
So that closes nothing, and lets any client evict all others after each power cut.

What is left takes a crash of every server, or a store that takes no writes, and then a restore of every disk.
