# Quotas: shards count, and clients refuse

One runaway job could fill the servers, and everybody then got `ENOSPC`. A client answers a create long before a shard sees it, so a shard can't refuse one without losing answered work. And a tree spans shards, so no shard knows its use.

## Who adds up the shards

| Option | Why not, or why |
|---|---|
| Shards exchange totals, and close the tree's windows, as for `ENOSPC` | An open window is up to 65,536 records and 128 MiB, so a job with `--files 1000` could make 66 times that. Notes may be lost, so there would be no bound at all. |
| One shard deals out shares of the room | No overshoot. But an idle mount's share makes others fail too soon unless it can be recalled, and the shares must outlive elections and evictions. That is a second protocol of rights. |
| **Each client reads all accounts, and adds its own unsaved work** | No note, and no state but the charges. An answer says which of the session's batches it shows, so one writer is exact. |

Only the last was built. Its price is that several writers overshoot by a margin each, and that one who has used its margin needs every shard that has some of the tree.

By arithmetic, 4,000 busy mounts under one quota send 16,000 queries a second on the timer, whatever the number of shards. A million creates a second add 8,000 with 32 shards. Their margins come to 66 million files and 1 TiB.

## A shard that is down

At first a reading needed every shard. With one of three killed, which had no inode at all, a new mount's first `touch` under a quota hung until it was back.

| Option | Why not, or why |
|---|---|
| Go on with a silent shard's last reading | Every job is a new mount, and has none. Each could fill the limit beside whatever that shard holds, so the bound would go. |
| List the tree's shards in its top | Files stay behind when their directories move or go, so the list could only grow. And a move would need the top for writing. |
| **Each shard counts its exits: entries whose inodes were born elsewhere, and forwards** | It is exact, shrinks, and takes no message. Only a forward's charge is stored. |

Following exits alone would spare queries, but readings are not of one moment: a name can move from a shard that is read late to one that was read early. So all are asked, and exits only excuse one that has been silent for half a second,
by readings that began after its silence did. Such a move needs that very shard, and prepared ones count as exits. What is left is a shard that serves others and not this mount, whose only exit moves during the round. That round then misses its account.

A shard that has some of the tree is still waited for.

## What an inode carries

The first plan was to use the claim's stamp. But each claim stamps its tree anew, and a job's tree lies in a team's, so an inode needs both. The pages of bits are shared code, in a second table that a shard makes when it first meets a quota.

The second plan was to charge an inode to the nearest top only. A shard that has a job's files and not its top could then not count them for the team. So a charge is the whole list, behind one shared pointer.
Accounts are not stored. They are summed from the charges when a checkpoint is read.

## What counts

- **Sizes, and not extents.** With holes free, a store through a mapping would add bytes at its write-back, where a refusal is a loss.
- **Not a file without a name.** A shard keeps one for 10 s if another client has seen it, so `rm` would free nothing for that long. But then a temporary file could grow without end, so the mount that has it open counts it.

## Wrong guesses

- **The first margin gave no bound.** A client that was short of margin read only the shards that it had written to. Two writers on two shards could each fill the whole limit. Now only a reading of all shards frees margin, and only for what was saved before it began.
  That was found by writing the proof down, before any test.
- **The bound was kept, and it still surprised.** A mount that had set a quota made one more directory after another had filled the tree. Such a call has waited for a right anyway, so near a limit it now reads first, for 100 ms at most.
- **A walk that was cut short left `EXDEV` inside a tree.** The quota is set last, so charges to a top without one are now ignored. They still may not leave that top, or its next quota would count them.
- **They left all the same, inside a directory that the walk had not reached.** A fresh id for each count would void old charges, but every account, meter and query goes by the top's number. To charge the directory that such a file
  moves into would take rights on all above it. So the top is marked as *counting* before the first charge, and no directory crosses its edge, just as under the quota that was asked for. Only moves beside a claim's stamp look for that mark.
- **A shard that is being added was read too.** The seeds with quotas found that as soon as the two met. A round now reads the open ones, and grows if one opens meanwhile.
- **A job read back the bytes of a write that had been refused.** A cached write fills its pages before it asks, and Linux 7.3 no longer marks them as out of date when it fails. They are now dropped before the answer.
  The last one may be locked until that answer, so its drop is waited for only until its thread sleeps. That drop may meet a later write, so those drop the page again.
- **Dropping them saved them.** A page that a mapping has dirtied is written back before it is dropped, with the refused bytes in place of the stores. Those are gone by the time that the mount is asked.
  So the part of such a write that lies within the file now stands, and the write is short, as POSIX has it. That takes no room.

## What it costs

5,000 creates of 4 KB from Python, over a round trip of 10 ms, on a busy machine: 0.99, 0.86 and 1.71 s without a quota, and 1.11, 1.45 and 1.01 s under one with the smallest margin, in turn.
A tree without a quota takes nothing more on a shard. A grant takes one byte more, and a client's cached inode one pointer. Applying tests one `Option`, and once the shard has met a quota, makes a lookup or two for each change. That was not timed.
