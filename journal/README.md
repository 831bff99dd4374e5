# Journal

One file for each key decision: the problem, what was tried, the numbers, and the wrong guesses.

**Baselines and evidence**
- [The first version](first-version.md): the commit that later work is timed against, beside CephFS, MooseFS and bare FUSE
- [Bugs that the checks found](bugs.md)
- [The black-box checker](check.md), [the simulator](simulator.md), [what they excuse](judges-excuses.md), [fuzzing](fuzzing.md), [end-to-end tests](end-to-end.md), [separate machines](separate-machines.md), [power cuts of S3 services](power-cuts-of-s3-services.md)
- [An outside check of the promises](promises.md), and [verdicts on the wrong answers that were admitted](kernel-verdicts.md)
- [Stored formats](stored-formats.md), [rolling upgrades](rolling-upgrades.md), and [quick tests](quick-tests.md)
- [What the fixes cost](cost-of-the-fixes.md), and [verdicts on the admitted ways to lose data](loss-verdicts.md)
- [Verdicts on the admitted hangs, evictions and waits](wait-verdicts.md), and [what the judges see when a fix is taken out](fixes-taken-out.md)
- Searches for new bugs: [the store and transactions](hunt-store.md), [limits, mappings and hung disks](hunt-limits.md), and [overrides and remounts](hunt-overrides-and-remounts.md)
- [Telling a torn log from a damaged one](inspecting-the-log.md)
- [Work that was kept, and not released](unreleased-work.md), and [its merge](merging-the-unreleased-work.md): [client](merging-the-client.md), [packs](merging-the-packs.md), [servers](merging-the-servers.md), [the mount and its jobs](merging-the-mount.md)
- [Judging waits and evictions](judging-waits.md)
- [Protocol transcripts](transcripts.md), and the round trips that they show to be wasted
- [What made the code hard to read for the first time](first-reading.md)
- [What the benchmarks count](load-generator.md)
- [The farm at full size](full-size.md): 4,000 processes on 200 machines, and 40,000 on paper
- [Ten times the farm](ten-times-the-farm.md): what grows faster than the work
- [The farm with contents on many machines](many-machines.md): what stopped it, in turn

**The protocol**
- [Only mappings use the page cache](only-mappings-use-pages.md)
- [A job claims its directory](claims.md), so that its kernel can cache it
- [Doubts in a claim](doubts-in-a-claim.md): killed calls, late reads, hidden appends, and the directories above it
- [Quotas](quotas.md): shards count, and clients refuse
- [One way to change the tree](one-way-to-change-the-tree.md): the server never executes a request
- [Queries go through the log](questions-through-the-log.md), and what replaced that: [a log of decisions](log-of-decisions.md)
- [The verdict on the last entry](last-verdict.md)
- [Replicas notice when their effects differ](comparing-replicas.md)
- [A reader has the writer flush](read-recall.md)
- [A name that nobody can predict](early-grants.md) costs one round trip, and no disk
- [What is fought over](fights.md): one round of recalls for a system call, and no timers
- [Rights move in bulk](bulk-rights.md), and [many readers of one tree](many-readers.md)
- [The times of a shared directory](directory-times.md)
- [Times that `tar` and `make` compare](times-that-tools-compare.md)
- [After a loss, a mount is read-only](loss.md); crashes, mounts of a subdirectory, and the hour's reconnect window
- [Waiting and evicting on time, without `EBUSY`](nobody-fails-for-another.md)
- [A fixed patience, instead of one time limit for all failures](patience.md)
- [A slow upload is not the holder's failure](slow-uploads.md)
- [A silent reader keeps its session](silent-readers.md)
- [Spreading directories over shards](spreading-over-shards.md), and [balancing by measured load](balancing.md)
- [Adding shards](adding-shards.md)
- [Changes across shards, answered at once](changes-across-shards.md)
- [Shards take no client's word for each other](vetting.md): votes, and a climb for cycles
- [Order across shards](order-across-shards.md), and two faults in locks
- [Locks that one mount uses are its own](locks.md), and waiters are woken in order
- [Taking back half a batch](whole-batches.md)
- [A client's parts, and waking a call by what it waits for](client-parts.md)
- [Taking the shard's leader apart](leader-parts.md), and what one core for each server still needs
- [The farm through failures](failures-under-load.md): why dead workers made every election slow
- [Pacing greetings](pacing-greetings.md): long searches for leaders share one rate
- [Upkeep that follows the work](upkeep.md): quiet sessions, and why a lease is still each shard's
- [The farm's speed](farm-speed.md), and [less work for a change](less-work-for-a-change.md)
- [Why two farms are slower than at 46539c7](slower-farms.md)
- [Figures of earlier builds](figures-of-earlier-builds.md)
- [Fewer packets for a change](fewer-packets.md): riders, gathered replies, and the routes of notes

**Replication**
- [A starting replica asks first](start-up-rule.md)
- [An override goes on with one copy](one-copy-goes-on.md), and [mends stale parents](bug-stale-parents.md)
- [Huge pages filled small servers](bug-huge-pages-fill-small-servers.md)
- [A leader needs a mandate](mandate.md)
- [Marks and tickets are written once](marks-are-written-once.md)
- [A dead server loses its vote](dead-voters.md)
- [A leader that no client reaches](unreachable-leader.md)
- [Slow disks](slow-disks.md)
- [The log and the checkpoints](log-and-checkpoints.md)
- [Elections](elections.md)
- [A replica's parts, and its host](replica-parts.md)
- [How running nodes learn of a new server](learning-of-new-servers.md)

**The network**
- [What a message costs](connections.md)
- [Times and hashes on the wire](times-and-hashes.md)
- [Bounding what clients can cost a server](bounding-clients.md)
- [One agent under the mount and the load generator](driver.md)

**Contents**
- [The format of packs](pack-format.md)
- [Collecting packs](collection.md)
- [One key for each try](one-key-for-each-try.md): why no object is written twice, and which may be deleted
- [Contents for the farm's load generator](farm-contents.md)
- [Storing equal bytes once](stored-once.md): the index, shared packs and their collection
- [Stored once, however slow the store is](stored-once-on-a-slow-store.md): roll calls, one uploader for each chunk, and the index's partitions
- [A store that is too slow](pacing.md): how writers are slowed, and syncs are not
- [The store's trouble evicts nobody](relay.md): packs go through a server, and nobody is blamed
- [Looking at the marker less often](s3-services.md): no `HEAD` after each `PUT`
- [Small writes](small-writes.md): kept by the shard, so that they make no object and wait for no store
- [Looking for bytes before uploading them](searching.md): the client's side, and where and when a batch ends

**The kernel**
- [Getting syncfs to the mount](syncfs.md)
- [`deputy run`, and `syncfs` on old kernels](jobs.md): a seccomp filter in place of the keeper
- [Whole trees in one step](whole-trees.md): `unpack`, `clone` and `remove` inside the daemon
- [Extended attributes and ACLs](xattrs.md)
- [Letting the kernel cache](kernel-caches.md)
- [The serving code as a core](serving-core.md)
- [A model of the kernel's caches](kernel-model.md), and which defences it proves
- [When the kernel discards a file's attributes](discarded-attributes.md)
- [Old times while a reply is filed](filing-is-not-atomic.md)
- [Shared mappings and running programs](open-modes.md)
- [Mapped pages on a hidden node](hidden-node.md): built apart, and not merged
- [Pages are held after their write-back](held-pages.md)
- [What the kernel never asks](what-the-kernel-never-asks.md), so that no daemon can mend it
- [Known issues that became limits](limits.md), each with its proof
- [A cache on the worker's disk](disk-cache.md), shared by its mounts and jobs
- [A server's read of a shared pack counts for five minutes](sharing-window.md)
- [Unpacking as tar does](unpacking-like-tar.md)
- [Announcing a new size](announcing-sizes.md) to the kernels that have the file open
- [Nameless files, exchanges and birth times](what-tools-expect.md)
- [Directories that another mount has moved](moved-directories.md)
- [Where the serving thread runs](core-placement.md)
- [Serving many programs, and asking less](serving-in-parallel.md)
- [Why `tar` is slow under `deputy run`](tar-under-run.md)

**Operating**
- [fsck on a cluster that keeps moving](fsck.md)
- [Running out of memory or disk](running-out-of-room.md), and [room for the whole farm](room-for-the-farm.md)
- [`deputy up`](local-cluster.md)

## Bugs

Each says how it showed, its cause, its fix, its test and what the fix cost. The README lists [those that are open](../docs/KNOWN_ISSUES.md).

- [A mount saved into the bucket that a restore had given up](bug-abandoned-store-is-ahead.md)
- [A SeaweedFS node that was away gave EIO for healthy files](bug-absent-node-passes-for-damage.md)
- [W4: an acknowledgement passed a batch that then bounced](bug-acknowledgement-passes-a-bounce.md)
- [S7: an ACL's mask lets a group in](bug-acl-mask-lets-a-group-in.md)
- [L11: an append by flag overwrites another mount's](bug-append-by-flag-overwrites.md)
- [The kernel kept too large a size after an append beside another mount's cut](bug-append-ends-where-it-was-to-begin.md)
- [An append was answered and never written](bug-append-is-taken-for-the-rest-of-another.md)
- [A mount that could not see its callers gave zeros to a `read`](bug-blind-mount-reads-zeros.md)
- [An append of many pieces was torn, and returned its full count](bug-append-is-torn-with-a-full-count.md)
- [An append of many pieces was torn](bug-append-of-many-pieces.md)
- [An append was split if `O_APPEND` came from `fcntl`](bug-append-split-at-a-page.md)
- [Stores to a page that the mount had just appended were refused](bug-appended-page-counts-as-stale.md)
- [A backup that was started beside the live cluster deleted what that saved](bug-backup-beside-the-live-cluster.md)
- [Appends in a claim came in parts, and were covered after a kill](bug-appends-in-a-claim.md)
- [A lookup hid the times of a finished directory](bug-lookup-hides-a-directorys-times.md)
- [A job's listing did not show one moment](bug-listings-in-a-claim.md)
- [A move across a claim's edge lost a saved file](bug-move-across-a-claims-edge.md)
- [Another mount's rename detached a job's claim](bug-claim-is-detached.md)
- [After an override from backups older than a move, a shard had no leader for good](bug-backup-from-before-a-move.md)
- [The guide's backup lacked the credentials of a cluster that was started afresh](bug-backup-lacks-credentials.md)
- [A backup that was copied over a server's data made it panic](bug-backup-over-a-disk-panics.md)
- [One bad byte in the marks stopped every cold start](bug-bad-byte-in-the-marks.md)
- [A damaged, old or unsaved roster stopped the cluster, or stranded a server (H7)](bug-bad-roster-strands-a-server.md)
- [A bad sector passed for a torn write, and the rest of the log was erased](bug-bad-sector-passes-for-a-torn-write.md)
- [A distant mount was evicted while its batches bounced in turn](bug-batches-bounce-in-turn.md)
- [`deputy bench` succeeded although sessions were evicted](bug-bench-passes-over-evictions.md)
- [`deputy bench recall` hung on small servers](bug-bench-recall-hangs.md)
- [The benchmark called an eviction's loss a wrong answer](bug-benchmark-blames-an-eviction.md)
- [After a bounce, readers of saved names waited for the store (mended for near mounts)](bug-bounce-holds-up-saved-names.md)
- [P8: a busy mount that is far away was evicted](bug-busy-far-mount-is-evicted.md)
- [A busy leader demoted a dead voter late](bug-busy-leader-demotes-late.md)
- [A busy leader evicts the mounts that can't reach it, before it gives way (open)](bug-busy-leader-evicts-hidden-mounts.md)
- [Callers outside the mount's PID namespace](bug-callers-without-an-id.md)
- [`CAP_CHOWN` alone gave away another's setuid file](bug-cap-chown-gives-away-a-setuid-file.md)
- [A census of a history that was given up deleted live shared packs](bug-census-outlives-its-history.md)
- [A change was saved after one that the mount knew to be lost](bug-change-overtakes-an-undeclared-loss.md)
- [On old kernels a rename or unlock after `munmap` overtook scattered stores](bug-change-overtakes-scattered-stores.md)
- [Two changes of servers that began together did not see each other](bug-changes-of-servers-at-once.md)
- [`deputy check` could excuse an honest mount's eviction as a liar](bug-check-excuses-an-overstep.md)
- [`deputy check` blamed the locks for its own `close`](bug-checker-ends-its-own-lock.md)
- [Damage to checkpoints added up unseen](bug-checkpoints-rot-at-rest.md)
- [The checker dropped its own lock](bug-checker-drops-its-own-lock.md)
- [A `chmod` zeroed bytes in a cached page](bug-chmod-zeroes-a-page.md)
- [A chrooted process outlived its killed job](bug-chrooted-process-outlives-its-job.md)
- [A directory kept its new name after another mount had taken it](bug-claimed-directory-keeps-its-name.md)
- [A mapping kept its clean pages after the lease, if many others had stores](bug-clean-pages-behind-stores.md)
- [Without a policy on the bucket, a client could change shared packs and marks](bug-client-writes-under-shared.md)
- [Two mounts that rearranged directories hung each other](bug-climbs-wait-for-each-other.md)
- [W6: `close` succeeded on a write that the mount knew was lost](bug-close-succeeds-on-a-lost-write.md)
- [A read gave `EIO` if its descriptor was closed meanwhile](bug-closed-descriptor-fails-a-read.md)
- [An option could have no comma, and a long label could not be evicted](bug-commas-and-long-labels.md)
- [The kernel copies from old pages](bug-copies-from-old-pages.md)
- [A copy reserved its source](bug-copy-reserves-its-source.md)
- [A crash leaked log files for good (P5)](bug-crash-leaks-log-files.md)
- [A small sync waited for the store because its shard had once been crowded](bug-crowd-never-ends-for-an-idle-mount.md)
- [Ctrl-C missed a command that had left its process group](bug-ctrl-c-misses-a-command.md)
- [After another mount's cut, a synced write can be saved as zeros (open)](bug-cut-zeroes-a-later-write.md)
- [Two lying clients could make a cycle within one shard](bug-cycle-beside-a-prepared-move.md)
- [A damaged shared pack was never mended after an election, or a refused write](bug-damaged-pack-is-never-mended.md)
- [Names that an override leaves dangling could not be removed](bug-dangling-names-after-an-override.md)
- [No job started while a dead FUSE mount had another below it](bug-dead-fuse-mount-stops-jobs.md)
- [H5: one dead link between two servers left transactions in doubt](bug-dead-link-leaves-transactions-in-doubt.md)
- [A dead log filled a short disk, or passed the server's limit](bug-dead-log-fills-the-disk.md)
- [`fsck --repair` did nothing for an inode whose number a dead mount still had](bug-dead-mount-keeps-a-lost-number.md)
- [A killed mount's relocation stayed prepared for an hour](bug-dead-relocation-stays-prepared.md)
- [A deaf holder was given three starts](bug-deaf-holder-starts-thrice.md)
- [A leader that heard no client was replaced late](bug-deaf-leader-is-replaced-late.md)
- [A traced program got `EINTR` from a call that had taken effect](bug-debugger-gets-eintr.md)
- [Open directories exhaust the mount's memory](bug-descriptors-exhaust-the-mount.md)
- [A mount that was started detached refused writable mappings](bug-detached-mount-refuses-mappings.md)
- [A direct read into a shared mapping is lost (half open)](bug-direct-read-into-a-mapping.md)
- [A disk without a stamp undid a restore](bug-disk-without-a-stamp-undoes-a-restore.md)
- [A shard whose disks stalled in turn had no leader](bug-disks-stall-in-turn.md)
- [`deputy down` succeeded over lost work](bug-down-is-silent-over-a-loss.md)
- [An empty bucket in the store's place took uploads](bug-empty-bucket-takes-uploads.md)
- [A busy mount was evicted just after an outage of the store](bug-end-of-an-outage-evicts.md)
- [An error with a status of 200 counted as a receipt, or as an empty listing](bug-error-page-counts-as-a-receipt.md)
- [`mkdir` gave `ESTALE` after a directory was moved back](bug-estale-after-a-move-back.md)
- [`open` with `O_CREAT` gave `ESTALE`](bug-estale-after-two-lost-creates.md)
- [A paused mount was evicted for lookups of names that it did not hold (P1)](bug-evicted-for-a-prompt.md)
- [A program that nobody had written got `SIGBUS` after two evictions](bug-evicted-program-loses-its-pages.md)
- [A fault gave `SIGBUS` after another mount's cut and this one's extension](bug-extension-passes-a-cut.md)
- [A truncation that extended a file zeroed another thread's store](bug-extension-zeroes-a-store.md)
- [An I/O error in a compaction of the log aborted the server](bug-failed-compaction-panics.md)
- [A direct write that fails cuts off what another mount has saved](bug-failed-direct-write-cuts-the-file.md)
- [A look at a caller that failed or was late lost its read](bug-failed-look-loses-a-read.md)
- [A failed repeat abandoned a slow read, over and over](bug-failed-repeat-ends-a-slow-read.md)
- [What was only in the page cache passed for saved](bug-failed-sync-passes-for-saved.md)
- [A write that fails spoils a mapped page](bug-failed-write-spoils-a-mapped-page.md)
- [A rename gave `EINVAL` for a cycle, after the kernel had missed a move](bug-false-cycle-after-a-missed-move.md)
- [A far holder was slow to greet a new leader again, and was evicted](bug-far-holder-passes-its-new-leader-by.md)
- [A batch that bounced twice could hang its stream](bug-second-bounce-hangs-a-stream.md)
- [A mount that had just become far away was evicted](bug-sudden-distance-goes-unseen.md)
- [A far holder voided its own welcome, and was evicted](bug-far-holder-voids-its-welcome.md)
- [A far mount that paused was evicted (mended from 0.6 s on)](bug-far-mount-pauses.md)
- [A fault beside a copy into its file gave `SIGBUS` (partly open)](bug-fault-beside-a-copy-gives-sigbus.md)
- [W3: a file that its directory left behind lost its order](bug-file-left-behind-loses-its-order.md)
- [A finished directory showed the present, if other programs on its writer's mount synced too](bug-finished-directory-shows-the-present.md)
- [H2: two upgrades of a shared `flock` hung](bug-flock-upgrades-hang.md)
- [One client's flood keeps a dead holder for good](bug-flood-keeps-a-dead-holder.md)
- [One writable mapping made every read fail where looks are forbidden](bug-forbidden-look-fails-reads.md)
- [Formats changed, and their version did not](bug-formats-changed-under-one-version.md)
- [A cluster could be formed twice (L5)](bug-formed-twice.md)
- [S1: a former owner changes a file](bug-former-owner-changes-a-file.md)
- [One read of a fragmented file stalled a mount (S4)](bug-fragmented-read-stalls-the-mount.md)
- [A server that was frozen through a restore stopped the restored cluster](bug-frozen-server-outlives-a-restore.md)
- [`fsync` of a directory succeeded without its files' mapped stores](bug-fsync-of-a-directory-skips-mapped-stores.md)
- [`fsync` of a directory did not save other mounts' names](bug-fsync-of-a-directory-skips-other-mounts.md)
- [`fsync` of a lost directory succeeded once the loss was accepted](bug-fsync-of-a-lost-directory.md)
- [`fsync` passed over another mount's changes](bug-fsync-passes-over-another-mount.md)
- [An `fsync` waits for unrelated work on a shard that is away (open)](bug-fsync-waits-for-every-shard.md)
- [A full bucket stopped every new mount and job](bug-full-bucket-stops-new-mounts.md)
- [Entries that a full disk never wrote kept the others from electing](bug-full-disk-raises-the-floor.md)
- [A server with a full disk won an election, and the shard stood still (H4)](bug-full-disk-wins-election.md)
- [A full Garage 2.2 confirmed what it lost](bug-full-garage-confirms-what-it-loses.md)
- [A shard that had just filled up refused work that a mount had answered](bug-full-shard-refuses-answered-work.md)
- [A full Garage got a healthy mount evicted (P3)](bug-full-store-evicts-a-healthy-mount.md)
- [A store that was full to its last block never freed shared packs (H6)](bug-full-store-keeps-shared-packs.md)
- [Four ways past held pages](bug-gaps-in-held-pages.md)
- [Garage loses confirmed objects at a power cut, without `chattr +S` (open)](bug-garage-loses-objects-at-a-power-cut.md)
- [A mapped file that only grew gave `SIGBUS`](bug-growing-file-gives-sigbus.md)
- [A guardian could be killed while it started](bug-guardian-dies-as-it-starts.md)
- [A guest of `make test` stalled](bug-guest-stalls-in-boot.md)
- [The guide's backup and restore could destroy saved data](bug-guide-backup-destroys-data.md)
- [Half of a rename outlived `fsck --repair`](bug-half-a-rename-outlives-the-repair.md)
- [A handback passed batches that were sent again](bug-handback-passes-a-repeated-batch.md)
- [A hang-up ended a mount under `nohup`](bug-hang-up-ends-a-mount-under-nohup.md)
- [An override just after a restart ended all sessions](bug-hasty-override-ends-sessions.md)
- [The look for a write lease missed one, and held up every `msync`](bug-held-pages-look-for-leases.md)
- [A hidden append landed in another mount's hole](bug-hidden-append-lands-in-a-hole.md)
- [After an override, newly synced files gave EIO (L7)](bug-holes-are-shared-after-an-override.md)
- [A directory of millions of names has its shard change leader again and again](bug-huge-directory-changes-leaders.md)
- [A huge directory emptied its mount's cache](bug-huge-directory-empties-the-cache.md)
- [A shard with one huge directory could write no checkpoint](bug-huge-directory-gets-no-checkpoint.md)
- [`rm -rf` of five million entries took hours](bug-huge-directory-leaves-the-cache.md)
- [A listing that fits in no reply never ends](bug-huge-listing-never-ends.md)
- [One follower's hung disk gave everybody ENOSPC](bug-hung-disk-fills-memory.md)
- [A leader whose disk hangs keeps the lead, after one slow sync elsewhere](bug-hung-leader-stays-after-a-slow-sync.md)
- [Idle threads kept so much memory that an empty file system was full](bug-idle-threads-keep-memory.md)
- [A grant that a client had ignored hid a directory's times](bug-ignored-grant-hides-the-times.md)
- [`init` overwrote a live cluster's keys](bug-init-overwrites-keys.md)
- [A job inside a job outlived the outer one, and notes were left behind](bug-inner-job-outlives-the-outer.md)
- [A first `deputy up` that was interrupted could not be run again](bug-interrupted-first-up.md)
- [A job's `http_proxy` took its mount from the store](bug-job-daemon-takes-the-jobs-proxy.md)
- [A job's renames failed with `EXDEV`](bug-job-directory-in-another-namespace.md)
- [`deputy run --user` could give that user root's directory](bug-job-gives-away-anothers-directory.md)
- [Another user's job could hand root's terminal to a process outside the job](bug-job-hands-on-roots-terminal.md)
- [A btrfs mount below the machine's vanished in a job](bug-job-loses-a-btrfs-mount.md)
- [A job gave status 0 over unsaved work in four unusual set-ups](bug-job-succeeds-in-unusual-places.md)
- [A job succeeded though another mount had lost its lock](bug-job-succeeds-over-a-lost-lock.md)
- [`deputy run` succeeded over work that was on another mount, and unsaved](bug-job-succeeds-over-work-elsewhere.md)
- [Another user's job could type into root's terminal, and had the store's keys](bug-job-types-into-roots-terminal.md)
- [A job that was started below an overlay uploaded into that](bug-job-uploads-into-an-overlay.md)
- [A job's `ulimit` killed its daemon](bug-jobs-limit-kills-its-daemon.md)
- [The judges saw neither a refused page nor an old one](bug-judges-miss-refused-and-old-pages.md)
- [The keeper can miss a caller of syncfs](bug-keeper-misses-a-running-caller.md)
- [After a killed append of many pieces, a later append overwrote saved bytes](bug-killed-append-leaves-a-short-size.md)
- [A killed `ftruncate` or `write` left its own kernel with the old size](bug-killed-call-leaves-an-old-size.md)
- [A synchronous mount's crash passed on no loss for a killed call's change](bug-killed-call-on-a-synchronous-mount.md)
- [A job that was killed with its cgroup left a daemon that could not be killed](bug-killed-cgroup-leaves-a-daemon.md)
- [After a killed `copy_file_range`, stores to a mapped page vanished](bug-killed-copy-spoils-a-page.md)
- [A job succeeded over what its killed inner job had written elsewhere](bug-killed-inner-job-leaves-work-unsaved.md)
- [A killed mount waits for its own answer](bug-killed-mount-waits-for-itself.md)
- [A killed program kept its file reserved](bug-killed-program-keeps-its-reservation.md)
- [A mapped page at the old end lost stores, and zeroed another mount's bytes (half open)](bug-last-page-loses-bytes.md)
- [`sendfile` stopped short of the size that `fstat` had just shown](bug-late-answer-lowers-the-size.md)
- [A forgotten --form, given late, did nothing](bug-late-form-does-nothing.md)
- [A founder deposed a new shard's healthy leader](bug-late-founder-deposes-the-leader.md)
- [A listing that lagged made a saved file give EIO](bug-late-listing-hides-a-pack.md)
- [A lookup or a rename that was filed late gave `ELOOP`](bug-late-lookup-finds-a-loop.md)
- [A direct read was written over later stores](bug-late-read-undoes-later-stores.md)
- [W2: a late release dropped the next descriptor's lock](bug-late-release-drops-a-lock.md)
- [A reader that was back from a forfeit got no new sizes](bug-late-watch-gets-no-sizes.md)
- [W5: a deposed leader's late welcome took a mount back](bug-late-welcome-of-a-deposed-leader.md)
- [A late write put the marks back for good](bug-late-write-puts-the-marks-back.md)
- [The lead was handed back before a far holder had found it, and that was evicted](bug-lead-handed-back-too-soon.md)
- [A leader without the store kept readers waiting for five minutes](bug-leader-without-the-store-relays-nothing.md)
- [A light farm filled a small server](bug-light-farm-fills-a-small-server.md)
- [A name that was granted after a sync made its directory show the present](bug-late-name-unfinishes-a-directory.md)
- [`link` refused a file that had a name](bug-link-finds-no-links.md)
- [A listing froze and evicted a writer of many names (P2)](bug-listing-freezes-a-writer.md)
- [A mount that lists a huge directory is evicted](bug-listing-is-one-reply.md)
- [Listings take a server past its memory limit](bug-listings-ignore-the-memory-limit.md)
- [Two mounts both locked the bytes at a file's end](bug-lock-from-the-old-end.md)
- [A lock refused another mount just after its last `close`](bug-lock-refused-after-its-close.md)
- [W10: a lock was refused after its holder had let go](bug-lock-refused-after-its-unlock.md)
- [A replica that alone refused a confirmed batch could lead without it](bug-lone-refusal-becomes-the-standard.md)
- [A lookup beside a rename got a directory that another mount had moved away](bug-lookup-gets-a-replaced-source.md)
- [Mounts that had lost the race for a name waited their turn to fail](bug-losers-of-a-rename-take-turns.md)
- [A loss did not reach the next mount in another container](bug-loss-stays-in-a-container.md)
- [A disk from a time that a restore gave up replaced the good replicas](bug-lost-disk-joins-without-the-store.md)
- [A read of a lost file gave `ESTALE` instead of `EIO`](bug-lost-file-reads-as-stale.md)
- [A file whose removal was lost kept its pages](bug-lost-removal-keeps-its-pages.md)
- [A lost store went on showing after the loss was accepted](bug-lost-store-goes-on-showing.md)
- [A mount that had lost a transaction waited for the store, for saved names](bug-lost-transaction-holds-up-lookups.md)
- [One batch from a lying client could stop every replica of a shard](bug-lying-extent-stops-the-shard.md)
- [`make test` failed on a fresh machine](bug-make-test-on-a-fresh-machine.md)
- [A file with millions of extents stalls a mount](bug-many-extents-stall-a-mount.md)
- [Beyond 64 waiters for locks, one was passed over](bug-many-lock-waiters-are-passed-over.md)
- [H3: a mount with 140,000 open files hung after two pauses](bug-many-open-files-hang.md)
- [A reader beside a far mount waits for many round trips (open)](bug-many-round-trips-to-a-far-mount.md)
- [L2: a mapped page undoes a write](bug-mapped-page-undoes-a-write.md)
- [A shard dropped its half of a committed change that no longer fitted](bug-misfit-commit-is-dropped.md)
- [One misplaced checkpoint replaced a shard on all its servers](bug-misplaced-checkpoint.md)
- [On Garage 2.2, one refused write ended compaction](bug-missing-key-ends-compaction.md)
- [A mount could exit before it had recorded its last loss](bug-mount-exits-before-its-last-loss.md)
- [A mount with no session was not told that an override had given up its work](bug-mount-without-a-session-misses-an-override.md)
- [Two mounts showed different times for one quiet directory](bug-mounts-disagree-on-a-directorys-time.md)
- [Calls on a file with a mapped store could not be killed while the servers were away (half open)](bug-msync-cannot-be-killed.md)
- [On old kernels `munmap` returns before its stores have arrived (half open)](bug-munmap-does-not-wait.md)
- [`munmap` undid an mtime that was set after the last store](bug-munmap-undoes-a-set-mtime.md)
- [`mv` of the store to another disk loses synced files (open)](bug-mv-of-the-store.md)
- [The name of a mapped file aborted the mount](bug-name-of-a-mapping-aborts-the-mount.md)
- [A create gives `ENOSPC` when its mount has 65,536 rights on names](bug-name-rights-give-enospc.md)
- [After an override, no tool could reach a saved tree that had lost its name](bug-nameless-trees-after-an-override.md)
- [W8: `EINTR` for any signal, and appends made twice](bug-needless-eintr.md)
- [After a crash, a new build could find every replica in doubt](bug-new-build-doubts-every-replica.md)
- [A change of leader had known bytes stored again](bug-new-leader-stores-known-bytes-again.md)
- [A test started its next job while the agent of `--on-loss` still ran](bug-next-job-starts-before-the-agent-ends.md)
- [An old copy of the store took synced files](bug-old-copy-of-the-store.md)
- [A store that lost its last marks needed an operator](bug-store-loses-its-last-marks.md)
- [A mount was never told a file's size again](bug-old-debt-keeps-sizes-back.md)
- [`add-server` with an old cluster.toml erased two replicas of three](bug-old-description-erases-replicas.md)
- [A mount with an old cluster.toml read another cluster's bytes, and saved into its store](bug-old-description-reaches-another-cluster.md)
- [A check of access joined an old group with a new ACL](bug-old-group-meets-a-new-acl.md)
- [A write behind another mount's cut left the size from before both](bug-old-size-after-a-write.md)
- [H9: `--on-loss` leaves the mount read-only](bug-on-loss-runs-too-early.md)
- [Inode numbers repeated when one backup was started twice](bug-one-backup-started-twice.md)
- [One user can exhaust a mount that others share](bug-one-user-exhausts-a-mount.md)
- [What is lost from a mapping stops only its file's users](losses-of-some-users.md)
- [A late upload replaced a saved file after servers and store were restored](bug-late-upload-after-a-restore.md)
- [An open FIFO gave `ESTALE` soon after its removal](bug-open-fifo-ends-with-its-name.md)
- [An open file gave `ESTALE` after an eviction that lost nothing (half open)](bug-open-file-ends-with-an-eviction.md)
- [Long after an eviction, open files had old sizes and could be freed](bug-open-files-are-regained-slowly.md)
- [Seeds beyond the usual range failed](bug-oracle-false-alarms.md)
- [The oracle refused a load of a store that a write then covered](bug-oracle-forgets-a-covered-store.md)
- [An outer job killed an inner job's daemon, and said that all was saved](bug-outer-job-kills-an-inner-daemon.md)
- [P11: an overloaded server evicts healthy sessions](bug-overloaded-server-evicts.md)
- [An override chose a disk that a restore had missed](bug-override-chooses-a-lost-disk.md)
- [An override ended leases early if the recall timeout had been lowered](bug-override-cuts-leases-short.md)
- [`deputy override` gave up on a slow store](bug-override-gives-up-on-a-slow-store.md)
- [After an override, the new garbage of every mount that stayed was kept too](bug-override-keeps-new-garbage.md)
- [An override gave up a connected mount's work, and the mount said "Nothing is lost"](bug-override-loses-work-in-silence.md)
- [An override took an old backup, though a server without a vote had more](bug-override-passes-over-a-learner.md)
- [A sync after an override succeeded for a file whose pack was gone](bug-override-revives-a-session.md)
- [With five replicas, overrides on both sides of a partition gave two leaders](bug-overrides-give-two-leaders.md)
- [A library that was overwritten after an eviction kept its old pages](bug-overwritten-library-keeps-its-pages.md)
- [A directory's mtime left out the mount's own change](bug-own-change-missing-from-a-directorys-time.md)
- [The mount's own `stat` gave a starved reader zeros](bug-own-stat-brings-zeros.md)
- [The packs of a disk that was kept aside were collected](bug-packs-of-a-passed-over-disk.md)
- [A panic in applying an entry ended every server](bug-panic-in-applying-ends-the-server.md)
- [A large answer's parts keep others waiting (open)](bug-parts-keep-others-waiting.md)
- [A disk that an override had passed over dropped the end of its log](bug-passed-over-disk-drops-its-tail.md)
- [A running majority that an override had passed over went on confirming changes](bug-passed-over-majority-goes-on.md)
- [Servers that an override had passed over did harm on their return (L6)](bug-passed-over-servers-return.md)
- [A plain append gave `EBUSY`](bug-plain-append-gives-ebusy.md)
- [Polling for an absent name kept a quiet directory's times at the present](bug-polling-hides-the-times.md)
- [Anybody could read private files from a server's disk or a directory store (S2)](bug-private-bytes-readable-on-disk.md)
- [A new leader filled a slow link with copies of one append](bug-probes-fill-a-slow-link.md)
- [A mapping showed old bytes after another mount's `fsync`](bug-purge-gives-up.md)
- [A server that logs only warnings ends as soon as it has started](bug-quiet-server-ends-at-once.md)
- [A lookup beside a rename or a `chmod` unmounted what was below](bug-raced-lookup-unmounts.md)
- [Past a million random names, creates in a directory slowed to 130 a second](bug-random-names-slow-a-huge-directory.md)
- [A holder that waited for another shard was evicted for a short cut](bug-rare-reports-shorten-the-patience.md)
- [A read got a zero that was never in the file](bug-read-gets-a-zero-at-the-end.md)
- [After `mount -o remount,ro`](bug-read-only-remount.md)
- [A reader waited for a minute after a full store had room again](bug-reader-outwaits-a-full-store.md)
- [A user could overwrite a file that it might only read](bug-reader-overwrites-a-file.md)
- [A slow greeting left sessions behind](bug-slow-greeting-leaves-sessions.md)
- [P10: a dead holder and several elections keep a reader waiting (open)](bug-reader-waits-through-elections.md)
- [Merely reading a program kept other mounts from writing it](bug-reading-a-program-refuses-writers.md)
- [Threads of one owner could lose a write lock, or starve each other](bug-refused-downgrade-loses-the-write-lock.md)
- [A limit on the mounts' rate evicted a healthy mount](bug-refused-mount-is-evicted.md)
- [The owning group got in while an ACL was taken away](bug-removed-acl-lets-the-group-in.md)
- [A valid rename of a directory gave `ENOENT`](bug-removed-ancestor-fails-a-rename.md)
- [After `fsck --repair`, a directory gave `ENOENT` or got its mount evicted](bug-removed-copy-outlives-the-repair.md)
- [A directory that its own mount had removed gave `ESTALE`](bug-removed-directory-gives-estale.md)
- [A removed server's roster was accepted](bug-removed-server-brings-a-roster.md)
- [A rename gave `ESTALE` after two changes by another mount](bug-rename-spends-its-second-pass.md)
- [A replaced checkpoint made the disk look smaller](bug-replaced-checkpoint-shrinks-the-disk.md)
- [A mount that had been replaced lost work in silence](bug-replaced-mount-loses-work-in-silence.md)
- [Replicas that differed went on serving](bug-replicas-that-differ-serve.md)
- [Restored disks took a shard back in time (L4)](bug-restored-disks-go-back-in-time.md)
- [After a restore from snapshots, one missed disk stopped every shard for good](bug-restored-servers-vouch-for-a-missed-disk.md)
- [A returning server took more than its memory](bug-returning-server-overruns-its-memory.md)
- [A server took the right store for an old copy](bug-right-store-passes-for-a-copy.md)
- [A removed file keeps its room for up to 20 s after its last close (open)](bug-room-comes-back-late.md)
- [Root's `fallocate` took a setuid bit](bug-roots-fallocate-drops-setuid.md)
- [Mounts kept a newer roster after a restore, and hung](bug-roster-outlives-a-restore.md)
- [A roster shut out the servers that an override needed](bug-rosters-ignore-overrides.md)
- [A damaged log entry stopped its server when a purge moved it](bug-rotten-entry-stops-a-purge.md)
- [The watch on a long route ended before the answer could come](bug-route-watch-ends-early.md)
- [With more than three servers, a mount could circle between two](bug-search-for-a-leader-circles.md)
- [A batch that bounced twice stalled its stream](bug-second-bounce-stalls-a-stream.md)
- [`deputy down`, interrupted and run again, succeeded over lost work](bug-second-down-hides-a-loss.md)
- [A second mount covered a live one, and `sync -f` missed its loss](bug-second-mount-covers-the-first.md)
- [After one killed write, the next could not be killed while the servers were away](bug-second-write-cannot-be-killed.md)
- [W9: an mtime that was set on a directory read as the present](bug-set-directory-time-reads-as-the-present.md)
- [A shard that went down held up all that a distant mount had on others](bug-shard-outage-holds-up-a-distant-mount.md)
- [A cut of just under 2 s outlasted the patience](bug-short-cut-outlasts-the-patience.md)
- [Reading a 75 KB log took 1.5 GB of the mount's memory](bug-short-pieces-pin-their-segments.md)
- [A short store lease lapsed beside a healthy store](bug-short-store-lease-lapses.md)
- [S6: silent connections block `deputy loss`](bug-silent-connections-block-loss.md)
- [A paused mount that had seen a FIFO was evicted as a liar](bug-silent-reader-of-a-fifo.md)
- [A read went by a size that the file no longer had](bug-size-raised-by-a-late-write.md)
- [A second's stall had known bytes stored again](bug-slow-answer-stores-known-bytes-again.md)
- [A server with a slow disk never got its vote back](bug-slow-disk-never-votes.md)
- [A slow disk passed for a quick one every ten seconds](bug-slow-disk-passes-for-quick.md)
- [An entry that took a second to reach the followers caused elections without end](bug-slow-entry-elects-for-ever.md)
- [A slow fetch let the leader's log fill its disk for good](bug-slow-fetch-fills-the-leaders-disk.md)
- [A checkpoint's chunks were asked for again each second](bug-slow-link-gets-each-chunk-again.md)
- [A slow S3 store was sent the same bytes for ever (H10)](bug-slow-store-gets-the-same-bytes-for-ever.md)
- [With a slow store, a loaded library could be overwritten](bug-slow-store-unprotects-a-library.md)
- [A slow way to the store, or an uneven store, evicted a healthy mount](bug-slow-upload-evicts.md)
- [A small sync waited out an outage of the store (P6)](bug-small-sync-waits-for-the-store.md)
- [An outage of Garage's data disk gave EIO for a healthy file](bug-small-witnesses-pass-without-disks.md)
- [Small synced appends filled a disk of the planned size (P4)](bug-small-writes-fill-the-disk.md)
- [An old disk of a shard's only replica took that shard back](bug-sole-replicas-old-disk.md)
- [SQLite on two mounts dies of `SIGBUS` (open)](bug-sqlite-dies-of-sigbus.md)
- [W7: a name that was renamed away still resolved](bug-stale-names.md)
- [After a stall of the store, the collector rested twenty times as long](bug-stall-earns-the-collector-a-rest.md)
- [256 waiting calls stopped every query of a mount](bug-stalled-queries-block-a-mount.md)
- [Servers that were started elsewhere served beside those that were only cut off](bug-stand-ins-outwait-nothing.md)
- [A clone passed for a reboot](bug-clone-passes-for-a-reboot.md)
- [P7: a `stat` of a saved file waits for the store, behind another program's call (half open)](bug-stat-waits-behind-another-call.md)
- [`status` forgot that clients could not reach a server](bug-status-forgets-an-unreachable-server.md)
- [`status` was healthy beside a damaged pack](bug-status-misses-a-damaged-pack.md)
- [`status` called a cluster healthy whose store took no writes](bug-status-misses-a-full-store.md)
- [`status` was healthy while the servers refused a mount of an older release](bug-status-misses-a-refused-release.md)
- [`status` said "healthy" while a mount could save nothing](bug-status-misses-a-stuck-mount.md)
- [A create failed with `ENOTCONN` at `SIGTERM`, though it had made its file](bug-stopped-create-has-made-its-file.md)
- [P9: a mount that is stopped gives `EINTR`](bug-stopping-mount-gives-eintr.md)
- [A mount that the store refused took writes, and was evicted](bug-store-refuses-a-healthy-mount.md)
- [A store to a page that a reader had filled was lost with no fault](bug-store-to-a-readers-page-is-lost.md)
- [With five servers, a leader that clients could not reach stayed](bug-stranded-at-a-spare.md)
- [S5: anybody clears a setuid bit](bug-stranger-clears-setuid.md)
- [A demotion that could not commit stopped a shard](bug-stuck-demotion.md)
- [Two test suites could choose the same port](bug-suites-share-ports.md)
- [A sync succeeds on the bare mount point, and a reboot forgets a loss (open)](bug-sync-on-a-bare-mount-point.md)
- [A sync succeeded for a file that pointed into a shared pack which was lost already](bug-sync-rests-on-a-lost-shared-pack.md)
- [L1: a synced rename across shards lost the file](bug-synced-rename-loses-the-file.md)
- [`syncfs` broke a write lease, and waited 45 s for it](bug-syncfs-breaks-a-lease.md)
- [L10: syncfs confirms mapped stores that it never saw](bug-syncfs-misses-mapped-stores.md)
- [`syncfs` saved nothing for a process that had entered a job](bug-syncfs-saves-nothing-after-nsenter.md)
- [`syncfs` succeeded over stores that had not been written back](bug-syncfs-skips-mapped-pages.md)
- [L9: syncfs succeeds after a whole mount is killed](bug-syncfs-succeeds-after-a-kill.md)
- [`syncfs` took minutes beside many open files](bug-syncfs-visits-every-open-file.md)
- [Tests stalled each other's disk](bug-tests-stall-each-others-disk.md)
- [Tests took a create to be lost with its write](bug-tests-took-a-create-to-be-lost-with-its-write.md)
- [Three failures that were seen once](three-untraced-failures.md)
- [A thawed server voted without what its stand-in had saved (L12)](bug-thawed-server-votes.md)
- [The test of sudden distance fails now and then on a starved machine](bug-the-check-fails-on-a-starved-machine.md)
- [Three holders that fail in turn keep a reader waiting (open)](bug-three-holders-in-turn.md)
- [Throttled reads made writers delete confirmed packs, and send them again](bug-throttled-checks-resend-packs.md)
- [A store that throttled kept rebooted servers down](bug-throttling-keeps-rebooted-servers-down.md)
- [A crash at a new log file made a later start discard the whole log](bug-torn-header-spoils-a-log.md)
- [An override on a trial of a backup stopped a live shard](bug-trial-reaches-a-live-server.md)
- [`status` of a backup's trial showed the live cluster's addresses](bug-trial-shows-live-addresses.md)
- [`sendfile` and cached reads gave zeros beside their own mount's truncation](bug-truncation-shows-zeros.md)
- [An address that leads to two buckets takes uploads into the wrong one (narrowed)](bug-two-buckets-at-one-address.md)
- [Two `replace-server` commands fought, and put shards on a removed server](bug-two-changes-of-servers-fight.md)
- [Two dead servers could not be replaced (H8)](bug-two-dead-servers-cannot-be-replaced.md)
- [Two empty disks took a shard back in time (L3)](bug-two-empty-disks.md)
- [Two histories both confirmed changes](bug-two-histories-confirm.md)
- [W1: two mounts both won one rename](bug-two-mounts-win-one-rename.md)
- [Two of three servers were up, and nothing brought the shard back (H8)](bug-two-of-three-never-serve.md)
- [Two reads of resident bytes made a mount spin for ever (H1)](bug-two-reads-spin-for-ever.md)
- [A shared pack counted as mended on a try that the store never confirmed](bug-unconfirmed-mend-counts.md)
- [A server had to be replaced after an interrupted override](bug-unfinished-override-leaves-a-server-aside.md)
- [A quiet directory went on showing the present (half open)](bug-unheard-goodbye-hides-times.md)
- [An unknown `--user` gave status 2, like a failed `make`](bug-unknown-user-gives-status-2.md)
- [S3: a user's unlocks got the mount evicted](bug-unlocks-evict-the-mount.md)
- [The test of unpacking failed one run in thirteen](bug-unpacking-test-counted-a-temporary-file.md)
- [A job's unread output turned a warning into an eviction](bug-unread-log-evicts-a-job.md)
- [One unreadable marks object held up every cold start and override](bug-unreadable-marks.md)
- [A program could tie up one of the mount's threads with each lock call](bug-unreadable-memory-ties-up-threads.md)
- [One bad byte on an S3 service's disk hung readers for good](bug-unreadable-object-hangs-readers.md)
- [A caller that could not be read got the bold answer](bug-unseen-callers-get-the-bold-answer.md)
- [Tests that failed now and then, or took long](bug-unsteady-tests.md)
- [A mount that was unused while all servers were replaced hung for ever](bug-unused-mount-misses-new-servers.md)
- [A rename unmounted what was below, for a cycle through a node that nobody used](bug-unused-node-feigns-a-cycle.md)
- [`deputy up` gave up on an S3 service that was starting](bug-up-gives-up-on-a-starting-store.md)
- [`deputy up` succeeded over a bare mount point](bug-up-succeeds-over-a-bare-mount-point.md)
- [A valid rename was taken for a cycle](bug-valid-rename-taken-for-a-cycle.md)
- [A lying client could have half of a change across shards applied](bug-vote-outlives-its-abort.md)
- [After a restore of disks and store, a mount or server from the lost time was taken for part of the new history](bug-what-outlives-a-full-restore.md)
- [32-bit programs without large-file support get `EOVERFLOW` (open)](bug-wide-inode-numbers.md)
- [A woken thread passed for one that had filed its reply](bug-woken-thread-passes-for-asleep.md)
- [L8: a mount wrote under a lock that had moved on](bug-write-after-the-lock-has-moved.md)
- [A write-back undid another mount's truncation](bug-write-back-undoes-a-cut.md)
- [A write to a contested file starved while other programs kept the buffer full](bug-write-starves-beside-full-buffer.md)
- [A hidden write within a file passed for an append](bug-write-within-a-file-passes-for-an-append.md)
- [After an override, a small file read as zeros](bug-zeros-after-an-override.md)
