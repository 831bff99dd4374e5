# A hunt at the limits

Where nobody had looked: mappings under faults, races of ACLs, the largest sizes, hung disks and memory. Each attack came from reading the code, and ran against real processes at 1f67994,
on 32 cores that other work kept at a load of 150 to 280. So the times are long, and most attacks ran once.
**One lost data in silence, and one gave a wrong answer.** They are the first two below, and have one root.

## What broke

| What happened | Why | A cure |
|---|---|---|
| On Linux 6.1 and 6.12: a store through a mapping, a `write` to other bytes of that page that failed with `ENOSPC`, and a fault through a second mapping. The store was gone, and `msync` and `fsync` succeeded. So in 14 of 20 trials, at 1f67994 and 9a04aee; the rest were loud losses. | By the kernel's source, a failed write marks its page as not up to date, though it is dirty. The fault reads over it. | [Mended](../../bugs/kernel/failed-write-spoils-a-mapped-page.md). |
| On Linux 7.3, such a `write` failed, and yet another mount later read its bytes. So also at af270e7. | The kernel copies the bytes into the page first. Only a write that succeeds gets a shield, so the next write-back saved them. | Mended likewise. |
| With no fault, a mount that listed 2 million names of 255 bytes was evicted by another shard, and loudly lost a change. So at 3.8 million; not at 1 million. | A listing is one reply. It is encoded and decoded in one piece, and the recalls of all that server's shards wait behind it. | [Mended](../../bugs/rights/listing-is-one-reply.md). |
| With 4.2 million such names (over 1 GiB) a listing and `rmdir` did not end, and the mount logged nothing. Lookups worked. The same goes for a listing larger than `--buffer-bytes`. | The reply ends the connection, and the query is sent again. | [Mended](../../bugs/rights/huge-listing-never-ends.md). |
| A user's 100 descriptors on a shared directory of 70,000 long names took 2.3 GB in the mount. | Each keeps its own glimpse, with no bound. | [Mended](../../bugs/kernel/descriptors-exhaust-the-mount.md). |
| Seven mounts that listed 297,000 names at once took a server with `--memory-bytes` of 512 MiB to 858 MiB. | The buffers' 2 GiB do not follow that limit, and a reply is counted only after it is encoded. | [Mended](../../bugs/rights/listings-ignore-the-memory-limit.md). |
| A planted panic in applying one entry ended all three servers, and two again at each restart. No input that panics is known. | A panic ends the process, and the entry is committed. | [Mended](../../bugs/replication/panic-in-applying-ends-the-server.md). |
| The leader's disk hung 2 s after the others had had one slow sync. A read waited 8.2 s, against 3.0 s otherwise. | A slow sync counts against a successor for 10 s (`Writes::sync_ticks`). | [Mended](../../bugs/replication/hung-leader-stays-after-a-slow-sync.md). |
| Four mounts filled one directory to 4 million names. Its shard had 95 elections in 15 minutes, and was not healthy two minutes after a restart of all servers. | `Entries` keeps its leaves in one vector, and each split moves the rest. That took 95% of each replica's time. | [Mended](../../bugs/replication/huge-directory-changes-leaders.md). |
| After an outage of the store, with 65,535 unsaved random names in shared directories, a create gave `ENOSPC`. | The shard refuses a right past 65,536, and the client does not wait for its own to go back. | [Mended](../../bugs/rights/name-rights-give-enospc.md). |
| Past a million random names in a split directory, creates fell from 10,000 a second to 130. | For each query the leader counts 65,536 entries of the predicted range. | [Mended](../../bugs/rights/random-names-slow-a-huge-directory.md). |

By reading only: a directory is one chunk of a checkpoint, which LZ4 limited to 2 GiB. [Mended](../../bugs/replication/huge-directory-gets-no-checkpoint.md).

While root flips an inode between mode 0770 with an ACL and mode 0700 without, a user whom both refuse sometimes gets in. The kernel joins the mode of one to the ACL of the other, and does so on ext4 too.

## What held

| Attack | Result |
|---|---|
| Stores through a mapping; then an eviction, a pause, a cut, a forfeit or a restart of all servers; then another mount's write, store or rewrite of that page. 60 cases. | Both changes stood, or `msync` and `syncfs` failed. None failed without the other's change. |
| Six processes storing, writing and punching in the same pages, while another mount writes other pages, with and without failing servers and store. | 290,000 steps, every byte right, no error. |
| A mapping's mount and another in turns, with writes, appends, truncation and holes. | 191 files of 60 steps agreed with a model. |
| Random calls by three users on three mounts against ext4: names, contents, mappings, modes, ACLs and attributes. Two of four runs had faults. | 151,000 answers, all the same. |
| 1,174 changes of ACL, mode or owner under twelve askers on one mount, so on several serving threads, with faults. | 73,000 verdicts, none stale. |
| Two mounts race to 65,000 links while a server is killed. | Exactly that many, then `EMLINK`; counts agreed everywhere. |
| Files of 2^63 bytes, the extreme times, names and devices; then a restart. | The same on each mount; `fsck` passed. |
| Disks that hang on one, two or three servers, and a store that hangs: [seeds 2912 and 2913](promises.md). | Only the late handover above. |
| One server's memory fills while servers are killed and the store is away. | Only `ENOSPC`. Every sync succeeded, and what had been answered was there. |
| Files that are written and cut short while the store is away. | The writer waited, with 187 MiB in the mount. |
| Replay of 10 million pending changes from 4,000 sessions, with a second crash in the middle. The benchmark was changed to list all 2 million chains and look up their 4 million files. | No wrong answer, eviction or error; 6 million distinct inode numbers. Saved in 13.8 s, by a build with assertions. |
