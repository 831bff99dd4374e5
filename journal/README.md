# Journal

One file for each key decision: the problem, what was tried, the numbers, and the wrong guesses.

**Baselines and evidence**
- [The first version](first-version.md): the commit that later work is timed against, beside CephFS, MooseFS and bare FUSE
- [Bugs that the checks found](bugs.md)
- [The black-box checker](check.md), [the simulator](simulator.md), [fuzzing](fuzzing.md), [end-to-end tests](end-to-end.md), [separate machines](separate-machines.md)
- [An outside check of the promises](promises.md), and [verdicts on the wrong answers that were admitted](kernel-verdicts.md)
- [Stored formats](stored-formats.md), and [quick tests](quick-tests.md)
- [What the fixes cost](cost-of-the-fixes.md), and [verdicts on the admitted ways to lose data](loss-verdicts.md)
- [Verdicts on the admitted hangs, evictions and waits](wait-verdicts.md), and [what the judges see when a fix is taken out](fixes-taken-out.md)
- Searches for new bugs: [the store and transactions](hunt-store.md), [limits, mappings and hung disks](hunt-limits.md), and [overrides and remounts](hunt-overrides-and-remounts.md)
- [Judging waits and evictions](judging-waits.md)
- [Protocol transcripts](transcripts.md), and the round trips that they show to be wasted
- [What stopped an engineer new to the code](first-reading.md)
- [What the benchmarks count](load-generator.md)
- [The farm at full size](full-size.md): 4,000 processes on 200 machines, and 40,000 on paper

**The protocol**
- [Only mappings use the page cache](only-mappings-use-pages.md)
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
- [Spreading directories over shards](spreading-over-shards.md)
- [Changes across shards, answered at once](changes-across-shards.md)
- [Shards take no client's word for each other](vetting.md): votes, and a climb for cycles
- [Order across shards](order-across-shards.md), and two faults in locks
- [Locks that one mount uses are its own](locks.md), and waiters are woken in order
- [Taking back half a batch](whole-batches.md)
- [A client's parts, and waking a call by what it waits for](client-parts.md)
- [Taking the shard's leader apart](leader-parts.md), and what one core for each server still needs
- [The farm's speed](farm-speed.md)

**Replication**
- [A starting replica asks first](start-up-rule.md)
- [An override goes on with one copy](one-copy-goes-on.md)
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
- [A store that is too slow](pacing.md): how writers are slowed, and syncs are not
- [Small writes](small-writes.md): kept by the shard, so that they make no object and wait for no store
- [Looking for bytes before uploading them](searching.md): the client's side, and where and when a batch ends

**The kernel**
- [Getting syncfs to the mount](syncfs.md)
- [`deputy run`, and `syncfs` on old kernels](jobs.md): a seccomp filter in place of the keeper
- [Extended attributes and ACLs](xattrs.md)
- [Letting the kernel cache](kernel-caches.md)
- [The serving code as a core](serving-core.md)
- [A model of the kernel's caches](kernel-model.md), and which defences it proves
- [When the kernel discards a file's attributes](discarded-attributes.md)
- [Old times while a reply is filed](filing-is-not-atomic.md)
- [Shared mappings and running programs](open-modes.md)
- [Announcing a new size](announcing-sizes.md) to the kernels that have the file open
- [Directories that another mount has moved](moved-directories.md)
- [Where the serving thread runs](core-placement.md)
- [Serving many programs, and asking less](serving-in-parallel.md)

**Operating**
- [fsck on a cluster that keeps moving](fsck.md)
- [Running out of memory or disk](running-out-of-room.md)
- [`deputy up`](local-cluster.md)

## Bugs

Each says how it showed, its cause, its fix, its test and what the fix cost. The README lists [those that are open](../docs/KNOWN_ISSUES.md).

- [W4: an acknowledgement passed a batch that then bounced](bug-acknowledgement-passes-a-bounce.md)
- [S7: an ACL's mask lets a group in](bug-acl-mask-lets-a-group-in.md)
- [L11: an append by flag overwrites another mount's](bug-append-by-flag-overwrites.md)
- [An append of many pieces was torn](bug-append-of-many-pieces.md)
- [An append was split if `O_APPEND` came from `fcntl`](bug-append-split-at-a-page.md)
- [Stores to a page that the mount had just appended were refused](bug-appended-page-counts-as-stale.md)
- [After an override from backups older than a move, a shard had no leader for good](bug-backup-from-before-a-move.md)
- [A damaged, old or unsaved roster stopped the cluster, or stranded a server (H7)](bug-bad-roster-strands-a-server.md)
- [`deputy bench` succeeded although sessions were evicted](bug-bench-passes-over-evictions.md)
- [The benchmark called an eviction's loss a wrong answer](bug-benchmark-blames-an-eviction.md)
- [After a bounce, readers of saved names waited for the store (mended for near mounts)](bug-bounce-holds-up-saved-names.md)
- [P8: a busy mount that is far away was evicted](bug-busy-far-mount-is-evicted.md)
- [A busy leader demoted a dead voter late](bug-busy-leader-demotes-late.md)
- [Callers outside the mount's PID namespace](bug-callers-without-an-id.md)
- [A census of a history that was given up deleted live shared packs](bug-census-outlives-its-history.md)
- [A change was saved after one that the mount knew to be lost](bug-change-overtakes-an-undeclared-loss.md)
- [A `chmod` zeroed bytes in a cached page](bug-chmod-zeroes-a-page.md)
- [A directory kept its new name after another mount had taken it](bug-claimed-directory-keeps-its-name.md)
- [W6: `close` succeeded on a write that the mount knew was lost](bug-close-succeeds-on-a-lost-write.md)
- [The kernel copies from old pages](bug-copies-from-old-pages.md)
- [A crash leaked log files for good (P5)](bug-crash-leaks-log-files.md)
- [After another mount's cut, a synced write can be saved as zeros (open)](bug-cut-zeroes-a-later-write.md)
- [Two lying clients could make a cycle within one shard](bug-cycle-beside-a-prepared-move.md)
- [Names that an override leaves dangling could not be removed](bug-dangling-names-after-an-override.md)
- [H5: one dead link between two servers left transactions in doubt](bug-dead-link-leaves-transactions-in-doubt.md)
- [A leader that heard no client was replaced late](bug-deaf-leader-is-replaced-late.md)
- [Open directories exhaust the mount's memory](bug-descriptors-exhaust-the-mount.md)
- [A direct read into a shared mapping is lost (half open)](bug-direct-read-into-a-mapping.md)
- [A shard whose disks stalled in turn had no leader](bug-disks-stall-in-turn.md)
- [`deputy down` succeeded over lost work](bug-down-is-silent-over-a-loss.md)
- [An empty bucket in the store's place took uploads](bug-empty-bucket-takes-uploads.md)
- [An error with a status of 200 counted as a receipt, or as an empty listing](bug-error-page-counts-as-a-receipt.md)
- [`mkdir` gave `ESTALE` after a directory was moved back](bug-estale-after-a-move-back.md)
- [`open` with `O_CREAT` gave `ESTALE`](bug-estale-after-two-lost-creates.md)
- [A paused mount was evicted for lookups of names that it did not hold (P1)](bug-evicted-for-a-prompt.md)
- [A direct write that fails cuts off what another mount has saved](bug-failed-direct-write-cuts-the-file.md)
- [A write that fails spoils a mapped page](bug-failed-write-spoils-a-mapped-page.md)
- [A far holder was slow to greet a new leader again, and was evicted](bug-far-holder-passes-its-new-leader-by.md)
- [A far holder voided its own welcome, and was evicted](bug-far-holder-voids-its-welcome.md)
- [W3: a file that its directory left behind lost its order](bug-file-left-behind-loses-its-order.md)
- [H2: two upgrades of a shared `flock` hung](bug-flock-upgrades-hang.md)
- [One client's flood keeps a dead holder for good](bug-flood-keeps-a-dead-holder.md)
- [Formats changed, and their version did not](bug-formats-changed-under-one-version.md)
- [A cluster could be formed twice (L5)](bug-formed-twice.md)
- [S1: a former owner changes a file](bug-former-owner-changes-a-file.md)
- [One read of a fragmented file stalled a mount (S4)](bug-fragmented-read-stalls-the-mount.md)
- [`fsync` passed over another mount's changes](bug-fsync-passes-over-another-mount.md)
- [A server with a full disk won an election, and the shard stood still (H4)](bug-full-disk-wins-election.md)
- [A shard that had just filled up refused work that a mount had answered](bug-full-shard-refuses-answered-work.md)
- [A full Garage got a healthy mount evicted (P3)](bug-full-store-evicts-a-healthy-mount.md)
- [A store that was full to its last block never freed shared packs (H6)](bug-full-store-keeps-shared-packs.md)
- [A guest of `make test` stalled](bug-guest-stalls-in-boot.md)
- [An override just after a restart ended all sessions](bug-hasty-override-ends-sessions.md)
- [After an override, newly synced files gave EIO (L7)](bug-holes-are-shared-after-an-override.md)
- [A directory of millions of names has its shard change leader again and again](bug-huge-directory-changes-leaders.md)
- [A shard with one huge directory could write no checkpoint](bug-huge-directory-gets-no-checkpoint.md)
- [A listing that fits in no reply never ends](bug-huge-listing-never-ends.md)
- [A leader whose disk hangs keeps the lead, after one slow sync elsewhere](bug-hung-leader-stays-after-a-slow-sync.md)
- [Idle threads kept so much memory that an empty file system was full](bug-idle-threads-keep-memory.md)
- [A first `deputy up` that was interrupted could not be run again](bug-interrupted-first-up.md)
- [The keeper can miss a caller of syncfs](bug-keeper-misses-a-running-caller.md)
- [A killed mount waits for its own answer](bug-killed-mount-waits-for-itself.md)
- [A mapped page at the old end lost stores, and zeroed another mount's bytes (half open)](bug-last-page-loses-bytes.md)
- [A founder deposed a new shard's healthy leader](bug-late-founder-deposes-the-leader.md)
- [A lookup or a rename that was filed late gave `ELOOP`](bug-late-lookup-finds-a-loop.md)
- [W2: a late release dropped the next descriptor's lock](bug-late-release-drops-a-lock.md)
- [W5: a deposed leader's late welcome took a mount back](bug-late-welcome-of-a-deposed-leader.md)
- [A late write put the marks back for good](bug-late-write-puts-the-marks-back.md)
- [The lead was handed back before a far holder had found it, and that was evicted](bug-lead-handed-back-too-soon.md)
- [A deaf holder was given three starts](bug-deaf-holder-starts-thrice.md)
- [`link` refused a file that had a name](bug-link-finds-no-links.md)
- [A listing froze and evicted a writer of many names (P2)](bug-listing-freezes-a-writer.md)
- [A mount that lists a huge directory is evicted](bug-listing-is-one-reply.md)
- [Listings take a server past its memory limit](bug-listings-ignore-the-memory-limit.md)
- [Two mounts both locked the bytes at a file's end](bug-lock-from-the-old-end.md)
- [W10: a lock was refused after its holder had let go](bug-lock-refused-after-its-unlock.md)
- [A replica that alone refused a confirmed batch could lead without it](bug-lone-refusal-becomes-the-standard.md)
- [A loss did not reach the next mount in another container](bug-loss-stays-in-a-container.md)
- [A read of a lost file gave `ESTALE` instead of `EIO`](bug-lost-file-reads-as-stale.md)
- [A mount that had lost a transaction waited for the store, for saved names](bug-lost-transaction-holds-up-lookups.md)
- [One batch from a lying client could stop every replica of a shard](bug-lying-extent-stops-the-shard.md)
- [`make test` failed on a fresh machine](bug-make-test-on-a-fresh-machine.md)
- [A file with millions of extents stalls a mount](bug-many-extents-stall-a-mount.md)
- [H3: a mount with 140,000 open files hung after two pauses](bug-many-open-files-hang.md)
- [A reader beside a far mount waits for many round trips (open)](bug-many-round-trips-to-a-far-mount.md)
- [L2: a mapped page undoes a write](bug-mapped-page-undoes-a-write.md)
- [On old kernels `munmap` returns before its stores have arrived (half open)](bug-munmap-does-not-wait.md)
- [`mv` of the store to another disk loses synced files (open)](bug-mv-of-the-store.md)
- [A create gives `ENOSPC` when its mount has 65,536 rights on names](bug-name-rights-give-enospc.md)
- [W8: `EINTR` for any signal, and appends made twice](bug-needless-eintr.md)
- [A change of leader had known bytes stored again](bug-new-leader-stores-known-bytes-again.md)
- [A test started its next job while the agent of `--on-loss` still ran](bug-next-job-starts-before-the-agent-ends.md)
- [H9: `--on-loss` leaves the mount read-only](bug-on-loss-runs-too-early.md)
- [Inode numbers repeated when one backup was started twice](bug-one-backup-started-twice.md)
- [An open FIFO gave `ESTALE` soon after its removal](bug-open-fifo-ends-with-its-name.md)
- [An open file gave `ESTALE` after an eviction that lost nothing (half open)](bug-open-file-ends-with-an-eviction.md)
- [P11: an overloaded server evicts healthy sessions](bug-overloaded-server-evicts.md)
- [An override ended leases early if the recall timeout had been lowered](bug-override-cuts-leases-short.md)
- [`deputy override` gave up on a slow store](bug-override-gives-up-on-a-slow-store.md)
- [An override took an old backup, though a server without a vote had more](bug-override-passes-over-a-learner.md)
- [A sync after an override succeeded for a file whose pack was gone](bug-override-revives-a-session.md)
- [With five replicas, overrides on both sides of a partition gave two leaders](bug-overrides-give-two-leaders.md)
- [A directory's mtime left out the mount's own change](bug-own-change-missing-from-a-directorys-time.md)
- [A panic in applying an entry ended every server](bug-panic-in-applying-ends-the-server.md)
- [A large answer's parts keep others waiting (open)](bug-parts-keep-others-waiting.md)
- [A running majority that an override had passed over went on confirming changes](bug-passed-over-majority-goes-on.md)
- [Servers that an override had passed over did harm on their return (L6)](bug-passed-over-servers-return.md)
- [Anybody could read private files from a server's disk or a directory store (S2)](bug-private-bytes-readable-on-disk.md)
- [A new leader filled a slow link with copies of one append](bug-probes-fill-a-slow-link.md)
- [A lookup beside a rename or a `chmod` unmounted what was below](bug-raced-lookup-unmounts.md)
- [Past a million random names, creates in a directory slowed to 130 a second](bug-random-names-slow-a-huge-directory.md)
- [A holder that waited for another shard was evicted for a short cut](bug-rare-reports-shorten-the-patience.md)
- [A read got a zero that was never in the file](bug-read-gets-a-zero-at-the-end.md)
- [After `mount -o remount,ro`](bug-read-only-remount.md)
- [A reader waited for a minute after a full store had room again](bug-reader-outwaits-a-full-store.md)
- [P10: a dead holder and several elections keep a reader waiting (open)](bug-reader-waits-through-elections.md)
- [Threads of one owner could lose a write lock, or starve each other](bug-refused-downgrade-loses-the-write-lock.md)
- [A directory that its own mount had removed gave `ESTALE`](bug-removed-directory-gives-estale.md)
- [A rename gave `ESTALE` after two changes by another mount](bug-rename-spends-its-second-pass.md)
- [A replaced checkpoint made the disk look smaller](bug-replaced-checkpoint-shrinks-the-disk.md)
- [Restored disks took a shard back in time (L4)](bug-restored-disks-go-back-in-time.md)
- [Mounts kept a newer roster after a restore, and hung](bug-roster-outlives-a-restore.md)
- [A second mount covered a live one, and `sync -f` missed its loss](bug-second-mount-covers-the-first.md)
- [W9: an mtime that was set on a directory read as the present](bug-set-directory-time-reads-as-the-present.md)
- [A cut of just under 2 s outlasted the patience](bug-short-cut-outlasts-the-patience.md)
- [S6: silent connections block `deputy loss`](bug-silent-connections-block-loss.md)
- [A read went by a size that the file no longer had](bug-size-raised-by-a-late-write.md)
- [A second's stall had known bytes stored again](bug-slow-answer-stores-known-bytes-again.md)
- [A slow disk passed for a quick one every ten seconds](bug-slow-disk-passes-for-quick.md)
- [An entry that took a second to reach the followers caused elections without end](bug-slow-entry-elects-for-ever.md)
- [A slow fetch let the leader's log fill its disk for good](bug-slow-fetch-fills-the-leaders-disk.md)
- [A checkpoint's chunks were asked for again each second](bug-slow-link-gets-each-chunk-again.md)
- [A slow S3 store was sent the same bytes for ever (H10)](bug-slow-store-gets-the-same-bytes-for-ever.md)
- [A small sync waited out an outage of the store (P6)](bug-small-sync-waits-for-the-store.md)
- [Small synced appends filled a disk of the planned size (P4)](bug-small-writes-fill-the-disk.md)
- [W7: a name that was renamed away still resolved](bug-stale-names.md)
- [P7: a `stat` of a saved file waits for the store, behind another program's call (half open)](bug-stat-waits-behind-another-call.md)
- [`status` forgot that clients could not reach a server](bug-status-forgets-an-unreachable-server.md)
- [`status` called a cluster healthy whose store took no writes](bug-status-misses-a-full-store.md)
- [P9: a mount that is stopped gives `EINTR`](bug-stopping-mount-gives-eintr.md)
- [S5: anybody clears a setuid bit](bug-stranger-clears-setuid.md)
- [A sync succeeded for a file that pointed into a shared pack which was lost already](bug-sync-rests-on-a-lost-shared-pack.md)
- [L1: a synced rename across shards lost the file](bug-synced-rename-loses-the-file.md)
- [`syncfs` broke a write lease, and waited 45 s for it](bug-syncfs-breaks-a-lease.md)
- [L10: syncfs confirms mapped stores that it never saw](bug-syncfs-misses-mapped-stores.md)
- [`syncfs` succeeded over stores that had not been written back](bug-syncfs-skips-mapped-pages.md)
- [L9: syncfs succeeds after a whole mount is killed](bug-syncfs-succeeds-after-a-kill.md)
- [Tests stalled each other's disk](bug-tests-stall-each-others-disk.md)
- [A thawed server voted without what its stand-in had saved (L12)](bug-thawed-server-votes.md)
- [The test of sudden distance fails now and then on a starved machine](bug-the-check-fails-on-a-starved-machine.md)
- [Three holders that fail in turn keep a reader waiting (open)](bug-three-holders-in-turn.md)
- [Two `replace-server` commands fought, and put shards on a removed server](bug-two-changes-of-servers-fight.md)
- [Two dead servers could not be replaced (H8)](bug-two-dead-servers-cannot-be-replaced.md)
- [Two empty disks took a shard back in time (L3)](bug-two-empty-disks.md)
- [W1: two mounts both won one rename](bug-two-mounts-win-one-rename.md)
- [Two of three servers were up, and nothing brought the shard back (H8)](bug-two-of-three-never-serve.md)
- [Two reads of resident bytes made a mount spin for ever (H1)](bug-two-reads-spin-for-ever.md)
- [S3: a user's unlocks got the mount evicted](bug-unlocks-evict-the-mount.md)
- [The test of unpacking failed one run in thirteen](bug-unpacking-test-counted-a-temporary-file.md)
- [One unreadable marks object held up every cold start and override](bug-unreadable-marks.md)
- [A program could tie up one of the mount's threads with each lock call](bug-unreadable-memory-ties-up-threads.md)
- [A mount that was unused while all servers were replaced hung for ever](bug-unused-mount-misses-new-servers.md)
- [L8: a mount wrote under a lock that had moved on](bug-write-after-the-lock-has-moved.md)
- [A write-back undid another mount's truncation](bug-write-back-undoes-a-cut.md)
- [After an override, a small file read as zeros](bug-zeros-after-an-override.md)
