# Rolling upgrades

**Problem.** A greeting had to name exactly the server's version, a server marked its disk as it started, and its first leader logged the new format. So each upgrade stopped the cluster, with no way back.

Only the chosen options were built. The others fell by argument.

| Question | Options | Chosen |
|---|---|---|
| What two builds speak | A version agreed for each connection needs two encoders. A self-describing encoding costs bytes and time for each record | One encoding that only grows, as [on disk](stored-formats.md). A greeting has a range of formats |
| Who knows a mount's version | In the log, it would be a new command, and would miss those who ask the index with no session | Each server, by connection. Leaders add the sessions that have lost touch |
| When a disk refuses the old build | At the logged entry, a server with no replica of that shard would never hear | Before any shard logs it. A server that was absent follows its replicas |
| A blank disk's format | With the newest, a server that is replaced during an upgrade could not go back, and would refuse the others | The older, unless it forms a new cluster |
| A mount that is out of touch | A dead one's session lasts an hour, and a large farm always has one | It holds `--finish` up for a minute |

**The doubt between builds had to go.** A replica of another build than the last leader's would not lead if the log ended in a batch that was not saved, and a prepared one counts. That [had stopped 4 of 14 clusters](../../bugs/replication/lone-refusal-becomes-the-standard.md#the-doubt-barred-an-upgrade) at the step from format 6,
and would stop a shard whenever its last old server went under load. It guarded against leaders that confirm a batch before their verdict is logged, and no build does that any more.
A build that differs from a logged verdict still stops, and one that alone has refused a batch still does not lead. The hash of the sources, the reason to wait and its override went too.

**The proof** is `make test-upgrade`: two optimised builds, three servers, two mounts that save and move files, and a farm of four sessions. It passed four runs of four, with 291 to 625 saved files each.
The second build takes 13 minutes of processor time even when its dependencies are built, so it is no part of `make test`.
An earlier run found a bug that had nothing to do with upgrades. A client with no session yet knew of no added shard, so `deputy run` and the expiry of trees got `ESTALE` there.

**Cost.** About 20 bytes in a greeting, and a lock for each connection and hello. While an upgrade is unfinished, a server asks its replicas for their format four times a second.
From now on a field can't be added to a message, not even to the status: it takes a new variant.

**What is not enforced.** A recorded cluster pins what format 7 stores, but no test pins its messages. `scripts/test-upgrade` finds a changed shape only if its load sends that.

## From format 10, with homes and jobs

The script now takes the number of servers, and `make test-upgrade` runs it with three and with six, where mounts go through home servers. Jobs run throughout: each clones a sealed tree under a quota, and its output is checked at the end.
A job of the new build starts on a mount of the old, a job of the old build must hold `--finish` up and can be finished by the new, and one job's steps come before and after `--finish`, with its claim still binding.

With release builds of b937aa29 it passed six runs of six with three servers and as many with six, with 1,166 to 2,357 saved files and about 65 jobs each. That was on a machine whose load was over 100. Nothing had to be mended. One more run of each size passed with the index's new notes and the joined parts of bundles.

**From format 8.** The changelog's steps were followed once, on a cluster that a build of ab3137f8 had made with `deputy init`. It was healthy a second after its servers had started, the old build refused its disks, and the old build served from the backup.
