# How long a read of a shared pack counts

## The problem

A writer that the index sends to a shared pack uploads nothing, and then calls its files saved. If the pack has rotted, those files are lost from the start.

ab3137f8 read the chunks anew for each answer ([bug-sync-rests-on-a-lost-shared-pack.md](../../bugs/contents/sync-rests-on-a-lost-shared-pack.md)). So its reading grew with the number of jobs, and limited the farm.
73338cdf only listed the pack, in a *roll call*. That finds a pack that is lost or replaced, but not one that rots in place. Its scrubs read 1 MiB a second in each partition, so they set no bound on how long a rotten pack took new files.

## The options

| | Reading follows | A rotten pack takes new files for | |
|---|---|---|---|
| A read for each answer | The jobs | No time | Too slow |
| Roll calls and paced scrubs | Nothing: it is capped | Any time | No promise can be stated |
| A timer that reads every pack in use each few minutes | The packs | The window | Needs a scan of all packs, and reads some that nobody asks for again |
| **A question has a pack read once its last read is two minutes old** | The packs that are asked for | The window | Taken |

A pack is shared only if a roll call since the question shows the stamp that it had before its last sound read, and that read began under four minutes ago. A copy counts as the first read.
The promise is five minutes. A checkup's result names no leader, so it may be that of an earlier leader on the same server, and no checkup lasts over a minute.
A pack that is asked for every two minutes never keeps a writer waiting. Each partition reads up to 16 packs at once, and starts none while 32 MiB are under way.
If the store does not answer the read, or five seconds pass, writers upload.

The cost has not been measured on a farm. By construction it is the size of the packs in use once in two minutes, and at most the scrubs' 1 MiB a second more.

## What failed

- **Answering "coming" while a pack is read.** A sync does not wait for a few bytes that are coming, so the first small job after each election uploaded. `a_new_leader_finds_what_the_last_one_shared` failed, and the planted `ShareUnconfirmedPack` went unnoticed. Such a question is now held for up to half a second.
- **Logging each pack's stamp,** as 73338cdf did, spared a new leader a read. Now it must read anyway, so that record is gone.
- **Failing a copy whose pack is not listed at once,** as 73338cdf did, would share nothing on a store whose listings lag. A copy now waits for the listing.

The simulator checks every answer of the index against the time of that pack's last read, and `TrustOldRead` is planted to show that it does.
