# The promises of format 10, checked from outside

**The check found one way to lose saved data, which needed no fault:** [a job that `--force` had put out could change its successor's tree](../bugs/jobs/ousted-job-changes-its-successors-tree.md). That is fixed in f37b6410, and did not come again in three runs of the new load.
Nothing else that was saved was lost. The check also found three needless errors, of which two are fixed, and met three known issues.

[A second check](#the-second-check) added upgrades, revocations and jobs without root. It lost nothing, and found that `deputy jobs` can miss a job, and that a reader can starve.

## How it was checked

The check was written from the manual, by somebody who wrote none of the product. It extends [the earlier outside check](../decisions/testing/promises.md), whose load and rules know nothing of claims and what came after them.
Servers have ext4 on loop devices, and each of five mounts has a network and a disk cache of its own. Nodes are killed, paused and cut off, disks lose their power or come back old or empty, and the store fails.

The new load plays *episodes*: each takes one tree of ten files through one feature, on mounts that it draws. Nineteen run at a time, and record every answer. Half of the trees are below a quota that nothing reaches.
At the end all mounts are killed and all servers lose their power. Every tree is then read again, and `fsck` runs. An error is excused only by a failure of the caller's own machine.

The new code is in commit 92d91ffb, in `testing/check/outside`, and the next commit reverts it. It needs the earlier check's harness, which is not in this repository.
Its `outside.py` says how to run it, also on six servers and with the earlier load.

## The promises

A rule's name is a function in that commit's `rules.py`. "Nothing" means nothing in the first check. [PROMISES.md](../../docs/PROMISES.md#the-other-promises) lists the product's own tests.

| Area | Promise | Checked by |
|---|---|---|
| Claims | Other mounts can't create, remove, rename, truncate, `chmod`, lock or open for writing in a job's directory, or rename that. They get `EBUSY` | `guards`, `errors` |
| | They see the tree fresh, with right bytes, in the order written. What they have seen stays | `contents` |
| | A second job does not start there | `guards` |
| | The claim outlasts evictions, restarts of servers and the death of the job's daemon | `guards` |
| | It has ended when `deputy run` returns 0 | `errors` |
| | A job that `--force` has put out saves nothing more, and gives 125 | `guards` |
| | `remove --force` removes a dead job's tree | `contents` |
| | `--keep` removes a tree after its time and no sooner, and `--keep none` cancels that | `contents`, `expiry` |
| | A move across the directory's edge leaves the file on one side at least | Nothing |
| | Appends, mappings, locks and killed calls in a claim behave as on a local disk | Nothing |
| | A tree with an outside link, lock or writer can't be claimed | Nothing |
| Workspaces | `job finish` gives 0 only if the work of steps and of outside programs is saved, and its `saved` agrees | `contents`, `guards` |
| | Other machines can't change the directory between steps | `guards` |
| | A descriptor that outlives the job gives `ENOTCONN`, and never an old answer | `fixed_answers` |
| | Jobs without root, containers, the keeper's death, jobs inside jobs | Nothing |
| Seals | `seal` returns once the tree is saved. Every change then gives `EROFS`, on every mount | `contents`, `guards`, `errors` |
| | After `remove` no mount shows the tree by its name, and a new tree of that name is seen | `contents` |
| | An open file keeps its bytes through that removal | `fixed_answers` |
| | Who may seal and remove; an interrupted seal; paths that begin inside a removed tree | Nothing |
| Clones | A copy by `clone` or `copy_file_range` keeps its bytes when the original is removed, even before the copy is saved. So does a clone of a clone, or of a sealed or unsaved tree | `contents` |
| | What `unpack` and `remove` do is saved by a sync | `contents` |
| | A clone moves no bytes, and its bytes go with its last copy. `unpack` does as tar does with odd archives | Nothing |
| Caches | A job gets one whole version of a shared cache | `caches` |
| | Only a job that succeeds publishes, the last to finish wins, and that is saved | `caches` |
| | A disk cache gives no wrong byte when its files are overwritten or deleted | `contents`, under the storm `disk-cache` |
| | A stalled or full disk cache; `deputy warm` | Nothing |
| Quotas | One writer stops exactly at the limits of files and of bytes, and can use what it frees at once | `fixed_answers` |
| | The listed use is what a walk finds, also after losses, clones, seals, caches and expiries | `fixed_answers` |
| | Nothing is refused while there is room | `errors` |
| | The margin of several writers at a limit; changes of limits; `EXDEV` at the edge; `statfs` | Nothing |
| Homes | All promises hold through home servers, and the failure of one evicts no healthy mount | All old and new rules, on six servers and with `DEPUTY_HOME=yes` |
| | The 0.4 s and 0.75 s that a hung home adds to waits; packets that don't grow with the servers | Nothing |
| Moves | A busy shared directory keeps just its saved names as it moves to another shard | `crowded_directories` |
| | Shards are added under load, though the command or a server is killed | All rules, under the storm `growth` |
| | Replicas move off a full server, or one that has been silent for ten minutes | Nothing |
| Upgrades | Neighbouring formats work together, and can go back until `--finish`. Formats 6, 7 and 8 open whole | Nothing: it takes a second build |
| Others | A revoked certificate saves nothing more; `jobs`, `du` and `who` tell the truth | Nothing |

The new rules judge no waits, except that every episode must end within a minute of the last fault. The earlier rules judge those of their own load.

## The runs

Storms lasted 130 to 150 s, and two to five runs shared eight cores of a busy machine. "Before" is a release build with the program of d552b967. "After" is a test build with the fix of f37b6410.
Clusters of six servers use home servers. The S3 service was one node of Garage 2.5.0.

### The earlier load and rules

No rule was changed. Each machine got a disk cache of its own, and each job a directory of its own, since it now claims that.

| Seed | Build | Cluster | Calls | Faults | Losses | Broken |
|---|---|---|---|---|---|---|
| 13001 | Before | Three servers, no jobs | 132,784 | 39 | 8 | - |
| 13002 | Before | Three servers | 128,658 | 41 | 8 | - |
| 13003 | Before | Three servers, S3 | 103,615 | 44 | 9 | A `SIGBUS`; a wait of 5.8 s |
| 13004 | Before | Three servers, `DEPUTY_HOME=yes` | 126,401 | 44 | 8 | - |
| 13008 | Before | Six servers | 152,127 | 52 | 6 | A directory's times |
| 13014 | After | Three servers | 145,956 | 52 | 13 | - |
| 13015 | After | Six servers, S3 | 147,167 | 55 | 6 | - |

All three fit [known issues](../../docs/KNOWN_ISSUES.md):

- **The `SIGBUS`** was for the page in whose middle the file ended, during an extension on the same mount that took 0.57 s. It is known for a new size that needs over 250 ms. The record fits that, and the cause was not traced further.
- **The wait** was an `open` beside a mount 1.32 s away.
- **The directory** showed the present and one link, 119 s after its last change. A job had tried a create there, and was killed 35 ms later. Nobody listed the directory until the end, when that job was evicted.

### The new load and rules

| Seed | Build | Cluster | Episodes | Faults | Orders to move a directory | Broken |
|---|---|---|---|---|---|---|
| 13005 | Before | Six servers, 6 s with no storm | 48 | 7 | 0 | Late change (2) |
| 13006 | Before | Three servers | 860 | 38 | 1 | Expiry (1) |
| 13007 | Before | Six servers | 862 | 54 | 0 | Late change (4), expiry (2), replacement (1) |
| 13009 | Before | Six servers, four times the busy writers | 703 | 54 | 17 | Late change (1) |
| 13010 | Before | Six servers, S3 | 628 | 44 | 3 | Late change (4), claim stays (1) |
| 13011 | Before | Three servers, mostly faults of mounts | 615 | 37 | 1 | Late change (4), expiry (1) |
| 13012 | After | Three servers | 814 | 36 | 6 | - |
| 13013 | After | Six servers | 922 | 40 | 6 | - |
| 13016 | After | Six servers, three times the busy writers | 649 | 54 | 9 | Expiry (1), claim stays (1) |

| In the table | What happened |
|---|---|
| Late change | A job that had been put out made a file, which was saved though its `fsync` failed. In a script of its own, its `rm` removed a result that its successor had saved, in two tries of two. After the fix, all six of that script's changes were refused. |
| Expiry | [A job did not start, because its directory expired just then.](../bugs/jobs/job-starts-as-its-directory-expires.md) |
| Claim stays | [A job gave 0, and left its claim.](../bugs/jobs/claim-outlasts-a-job-that-succeeds.md) |
| Replacement | [`replace-server` failed when it was run again, though its work was done.](../bugs/operating/finished-replacement-is-refused.md) |

Two more jobs of 13016 failed by a mistake in running the check: their script was missing for a moment. The first three runs had only three busy directories, which hardly ever moved, so the later ones take turns among many.

Without 13005, these answers were judged:

| Answers | Count |
|---|---|
| Changes that a claim, a workspace or a seal had to refuse | 8,343 |
| Saved trees that were read after the last power cut | 2,145 |
| Removed trees that had to be gone | 1,752 |
| Versions of a shared cache | 899 |
| Jobs that had to stop exactly at their limits | 902 |
| Descriptors that outlived a job or a sealed tree | 974 |
| Listings of busy shared directories | 2,371 |

To show that the rules can fail, `forge.py` spoiled the record of 13007 in 14 ways, and they caught each. No bug was planted in the product.

**This is a light load.** The trees are small, and a machine's own mount seldom has unsaved work when it fails. The count of moves is that of the balancer's orders, and nothing checked that each was carried out. Nor was it counted how many reads met a spoiled disk cache.

### Dead log files

An older script had given no verdict on busy cores. It fills the shared log beside a quiet shard, under a `--disk-bytes` of 800 MiB. On eight free cores, before the fix, the fullest server took 528 MiB.

## The second check

It was written from the manual too, by somebody who had written none of the product, and who then mended two of the first check's findings. Its code is in commit 4a68a5c8, which the next commit reverts.
Its `run-all` makes eight runs, four at a time, and prints one summary. That took 9 and 10 minutes on eight shared cores of a machine whose load was 110 to 170 on 32 cores.

| Area | Promise | Rule |
|---|---|---|
| Upgrades | Servers, mounts and jobs of neighbouring formats work together, and each can go back until `--finish` | All rules, with `--upgrade` |
| | `--finish` names an old server or mount, and no shard has the new format before it | `operators_answers` |
| | It succeeds when it is run again after it, a server or all servers were killed. The new format outlasts further faults | `operators_answers` |
| | Afterwards an old server exits, an old command fails, and an old mount gives `EPROTONOSUPPORT` | `operators_answers` |
| Revocations | Once `revoke` has returned, that mount saves nothing more and gives no old answer, even if it was paused | `revocations` |
| | What it had synced stays | `revocations`, `contents` |
| | A new mount with that certificate gives `EKEYREVOKED`, also after a power cut on all servers | `revocations` |
| Jobs without root | Claims, workspaces, caches, quotas and `--keep` hold as they do for root | The rules of those |
| | A step runs as the user, and the job's end also saves what it wrote outside its directory | `fixed_answers`, `contents` |
| | Another user can't run a step, finish the job or use its directory. The user can't use `--force` or raise the quota | `strangers` |
| Claims | A move across the directory's edge leaves the file on one side at least, with two such moves in opposite directions | `edges` |
| | An append of up to 1,000 pieces, by `O_APPEND` or by `RWF_APPEND` alone, is whole for other mounts and after a loss | `appends` |
| | `deputy jobs` lists a job while it runs, and not once it has succeeded | `listed_jobs` |
| Moves | A silent server's replicas are replaced with no operator | `operators_answers`, under the storm `destruction` |

An upgrade goes to the feature `next-format`. Nodes go forward and back amid the storms, and so does the build that jobs and the operator use. Then all go forward, `--finish` is struck, and the storms go on.
No client is killed for the minute before `--finish`, since it waits for every client that has lost touch, even one of the new build.

"Start" is b937aa29. "Mended" is 0883208b with the two fixes, and so has neither the index's approval of whole packs nor the joined parts of bundles. "Calls" is the earlier load, with jobs.

| Load and cluster | Start: seed, size, faults | Broken | Mended: seed, size, faults | Broken |
|---|---|---|---|---|
| Calls, three servers, S3, upgrade | 14011: 122,230; 47 | Starved reader; waits of 5.1 and 5.6 s; a known `SIGBUS` | 14021: 152,047; 43 | Starved reader; a wait of 6.1 s |
| Calls, three servers | 14014: 218,259; 49 | - | 14024: 136,784; 45 | - |
| Calls, six servers, S3 | 14015: 62,540; 50 | A wait of 5.7 s | 14025: 91,908; 46 | - |
| Calls, six servers | 14018: 168,950; 58 | - | 14028: 151,191; 51 | - |
| Episodes, three servers | 14012: 814; 39 | Claim stays | 14022: 936; 32 | Not listed |
| Episodes, six servers, upgrade | 14013: 1,405; 60 | Not listed, expiry (4) | 14023: 1,114; 64 | Expiry |
| Episodes, seven servers, destructions | 14016: 906; 42 | Claim stays, not listed, expiry (3) | 14026: 816; 31 | - |
| Episodes, six servers, S3, three times the busy writers | 14017: 412; 39 | Expiry | 14027: 499; 40 | Expiry |

- **Not listed:** [`deputy jobs` left out a job whose directory was moving.](../bugs/jobs/moving-job-is-not-listed.md)
- **Starved reader:** [a job's read through the page cache waited up to 18 s.](../bugs/kernel/reader-through-pages-starves.md)
- **The other waits** were not traced. Three were beside a paused or dead node or a hidden server, and the one of 5.6 s was a `splice` of a file that all mounts wrote.

The four runs of episodes on the mended build judged 104 revocations with 1,806 later changes, 145 jobs that strangers tried, 238 looks at moves that a loss had cut short, and 1,090 reads of logs.
`forge.py` spoiled each of two records in 36 ways. All were caught, and each of the 98 counted promises broke under some forgery.

Two more runs on six servers used a build with the index's approval of whole packs, and without the two fixes. 14032 (episodes) met only the missing job and the expiry.
14031 (194,060 calls, S3) had one `EFAULT`, for a read into a mapping. Its record and its mount's log show the known case of a file's first fault beside a `copy_file_range`. The committed rules don't mark that one as known.

### Trials, and the checker's own mistakes

Seeds 14001 to 14006 ran on the first build while the rules were written. 14002 (calls, six servers, S3) held over 276,058 calls. 14003 found the missing job, and 14004 and 14005 met the expiry. These alarms changed the checker:

| Alarm | Cause | Change |
|---|---|---|
| A revocation hung | The checker forked with a file open on a mount that it had paused | The writer has a process of its own |
| Two appends and one write were short | Each one's daemon was killed during the call. No other mount saw a part of those appends | That failure of its own mount excuses a short count |
| Three refusals did not say why | The checker kept only the end of the text | It keeps all |
| A mapping showed an empty file | `SIGBUS` for a file's first fault beside a `copy_file_range`, which is a known issue | It is reported as known |

### The farm's two violations of progress

The records of [that run](the-farm-through-failures.md#the-full-size-2c5bb1b) are lost, so this is by reading. `deputy check` allows a call 30 s. But it recorded a *probe*, which is a `chmod` and an `fsync` on every shard in turn, as one call.
With 40 shards, syncs of 0.75 s would break that rule, and just two mounts probe. A probe that has taken a second now goes on as another call, so the limit holds for each shard's sync.

## After the last change: a8e13cab

The same checker (4a68a5c8) ran eight times on the build that has this release's last change to the program, four at a time on 32 cores. **Every promise held, and no known issue was met.** All 108 forged records were caught.

| Seed | Load; servers; store | Size | Faults |
|---|---|---|---|
| 14211 | Calls; 3; S3, with a rolling upgrade | 729,400 calls | 57 |
| 14212 | Episodes; 3 | 26,984 lines | 38 |
| 14213 | Episodes; 6, with a rolling upgrade | 44,354 lines | 65 |
| 14214 | Calls; 3 | 398,506 calls | 48 |
| 14215 | Calls; 6; S3 | 327,501 calls | 65 |
| 14216 | Episodes; 7, with destroyed servers | 27,384 lines | 45 |
| 14217 | Episodes; 6; S3, beside a crowd | 21,314 lines | 45 |
| 14218 | Calls; 6 | 404,348 calls | 62 |

Four runs from seed 14201, of the build before, were stopped within a minute to take in that last change, and have no verdict.
