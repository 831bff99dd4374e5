# Journal

`scripts/index-journal` writes this index. An entry tells of its own time, and the manual of today's product.

## Measurements

Each says what was run, on which machines, and what stopped it from going faster.

- [Clones and sealed trees, in counts](measurements/clones-and-seals.md)
- [What format 11 and its fixes cost](measurements/cost-of-format-11.md)
- [What the fixes since af270e7 cost](measurements/cost-of-the-fixes.md)
- [The farm's speed](measurements/farm-speed.md)
- [Figures from before homes and packed inodes](measurements/figures-before-homes.md)
- [Figures of earlier builds](measurements/figures-of-earlier-builds.md)
- [The first version: commit 9bdb540](measurements/first-version.md)
- [Do the judges see the worst bugs?](measurements/fixes-taken-out.md)
- [The farm at full size](measurements/full-size.md)
- [The farm and the Linux job, in turn with 73338cdf](measurements/in-turn-with-73338cdf.md)
- [Jobs at the release: what they wait for](measurements/jobs-at-the-release.md)
- [The farm with contents on many machines](measurements/many-machines.md)
- [The promises of format 10, checked from outside](measurements/new-promises-under-faults.md)
- [The farm under overload, with homes](measurements/overload.md)
- [Which S3 services keep what they confirm](measurements/power-cuts-of-s3-services.md)
- [The promises at efacf328, with a fourth load](measurements/promises-at-format-10.md)
- [Pushing the farm on one machine](measurements/pushing-the-farm.md)
- [On separate machines](measurements/separate-machines.md)
- [Why two farms are slower than at 46539c7](measurements/slower-farms.md)
- [Why `tar` is slow under `deputy run`](measurements/tar-under-run.md)
- [Ten times the farm](measurements/ten-times-the-farm.md)
- [The farm through failures](measurements/the-farm-through-failures.md)
- [Where the time goes on one machine](measurements/the-time-on-one-machine.md)
- [Twice the farm on the same servers](measurements/twice-the-farm.md)
- [Where the time goes](measurements/where-the-time-goes.md)

## Decisions

Each has the problem, what was tried, the numbers and the wrong guesses.

### Contents

- [A warm index, on a thread of its own](decisions/contents/a-warm-index.md)
- [A store that has aged, and fewer requests to it](decisions/contents/aged-store.md)
- [Approving packs, and not samples](decisions/contents/approving-packs.md)
- [Many small packs as one object](decisions/contents/bundles.md)
- [Clones hold their packs at the keeper, under a loan from the borrower](decisions/contents/clones.md)
- [Collecting packs by mark and sweep](decisions/contents/collection.md)
- [A cache on the worker's disk](decisions/contents/disk-cache.md)
- [The index under a whole farm](decisions/contents/index-under-a-whole-farm.md)
- [A second copy of each shared pack](decisions/contents/mirrors.md)
- [One index, with a copy at each shard](decisions/contents/one-index-with-copies.md)
- [One key for each try](decisions/contents/one-key-for-each-try.md)
- [A store that is too slow](decisions/contents/pacing.md)
- [Packs: blocks that prove where they belong](decisions/contents/pack-format.md)
- [What a fault costs the index](decisions/contents/recovering-under-a-farm.md)
- [The store's trouble evicts nobody](decisions/contents/relay.md)
- [Looking at the marker less often](decisions/contents/s3-services.md)
- [Looking for bytes before uploading them: the client's side](decisions/contents/searching.md)
- [How long a read of a shared pack counts](decisions/contents/sharing-window.md)
- [Small writes](decisions/contents/small-writes.md)
- [Shared packs on many servers and many prefixes](decisions/contents/spreading-shared-packs.md)
- [Stored once, however slow the store is](decisions/contents/stored-once-on-a-slow-store.md)
- [Storing equal bytes once: the servers' side](decisions/contents/stored-once.md)
- [Writes that wait for the index or for credit](decisions/contents/writes-that-wait.md)

### Jobs

- [A job claims its directory](decisions/jobs/claims.md)
- [Doubts in a claim](decisions/jobs/doubts-in-a-claim.md)
- [The cluster deletes only what was asked, and no tree holds up another](decisions/jobs/expiry.md)
- [In a claim, the kernel's word counts only for a mode and owners that it is known to have](decisions/jobs/gates-in-a-claim.md)
- [`deputy run`, and `syncfs` on old kernels](decisions/jobs/jobs.md)
- [Hard links, small reads, and a program that leaves the reader's core](decisions/jobs/links-loads-and-following.md)
- [A move loses no synced file, across any edge](decisions/jobs/moves-across-edges.md)
- [Quotas: shards count, and clients refuse](decisions/jobs/quotas.md)
- [A tree command acts only where its caller could go by name](decisions/jobs/routes.md)
- [A sealed tree is a volume, and the right on its top covers what kernels keep](decisions/jobs/sealed-trees.md)
- [Seeing the jobs](decisions/jobs/seeing-jobs.md)
- [The speed of unmodified tools in a job](decisions/jobs/speed-of-plain-tools.md)
- [Jobs of many steps, without root](decisions/jobs/steps.md)
- [What a kernel keeps of a claim or a seal runs out](decisions/jobs/terms-of-claims-and-seals.md)
- [Unpacking what GNU tar unpacks](decisions/jobs/unpacking-like-tar.md)
- [Whole trees in one step](decisions/jobs/whole-trees.md)

### Kernel

- [Announcing a new size](decisions/kernel/announcing-sizes.md)
- [Where the serving thread runs](decisions/kernel/core-placement.md)
- [When the kernel discards a file's attributes](decisions/kernel/discarded-attributes.md)
- [Old times while a reply is filed](decisions/kernel/filing-is-not-atomic.md)
- [Pages are held after their write-back](decisions/kernel/held-pages.md)
- [Mapped pages on a hidden node](decisions/kernel/hidden-node.md)
- [Letting the kernel cache without being stale](decisions/kernel/kernel-caches.md)
- [Directories that another mount has moved](decisions/kernel/moved-directories.md)
- [Only mappings use the page cache](decisions/kernel/only-mappings-use-pages.md)
- [Shared mappings and running programs](decisions/kernel/open-modes.md)
- [The serving code as a core](decisions/kernel/serving-core.md)
- [Serving many programs, and asking less](decisions/kernel/serving-in-parallel.md)
- [Getting syncfs to the mount](decisions/kernel/syncfs.md)
- [Wrong answers that no daemon can mend](decisions/kernel/what-the-kernel-never-asks.md)
- [Nameless files, exchanges and birth times](decisions/kernel/what-tools-expect.md)
- [Extended attributes and ACLs](decisions/kernel/xattrs.md)

### Operating

- [fsck on a cluster that keeps moving](decisions/operating/fsck.md)
- [How running nodes learn of a new server](decisions/operating/learning-of-new-servers.md)
- [`deputy up`: knowing what lives, and when to stop waiting](decisions/operating/local-cluster.md)
- [Merging the client of 73338cdf](decisions/operating/merging-the-client.md)
- [Merging the mount and its jobs](decisions/operating/merging-the-mount.md)
- [Merging the packs of 73338cdf](decisions/operating/merging-the-packs.md)
- [Merging the servers of 73338cdf](decisions/operating/merging-the-servers.md)
- [Merging the unreleased work](decisions/operating/merging-the-unreleased-work.md)
- [Rolling upgrades](decisions/operating/rolling-upgrades.md)
- [Room for the whole farm](decisions/operating/room-for-the-farm.md)
- [Running out of memory or disk](decisions/operating/running-out-of-room.md)
- [Stored formats](decisions/operating/stored-formats.md)
- [Work that was kept, and not released](decisions/operating/unreleased-work.md)

### Replication

- [Fewer packets and wake-ups between servers](decisions/replication/cheaper-commits.md)
- [Replicas notice when their effects differ](decisions/replication/comparing-replicas.md)
- [A dead server loses its vote](decisions/replication/dead-voters.md)
- [Quick elections, and none without cause](decisions/replication/elections.md)
- [Telling a torn log from a damaged one](decisions/replication/inspecting-the-log.md)
- [The verdict on the last entry](decisions/replication/last-verdict.md)
- [The log and the checkpoints](decisions/replication/log-and-checkpoints.md)
- [A replica's parts, and its host](decisions/replication/replica-parts.md)
- [Disks that take two seconds to sync](decisions/replication/slow-disks.md)
- [A leader that no client reaches](decisions/replication/unreachable-leader.md)

### Restores

- [A leader needs a mandate](decisions/restores/mandate.md)
- [Marks and tickets are written once](decisions/restores/marks-are-written-once.md)
- [An override goes on with one copy](decisions/restores/one-copy-goes-on.md)
- [The rules about old disks and stores are a core](decisions/restores/rules-in-a-core.md)
- [A starting replica asks first, and then votes by a floor](decisions/restores/start-up-rule.md)

### Rights

- [Rights move in bulk](decisions/rights/bulk-rights.md)
- [A client's parts, and waking a call by what it waits for](decisions/rights/client-parts.md)
- [The times of a shared directory](decisions/rights/directory-times.md)
- [One agent under the mount and the load generator](decisions/rights/driver.md)
- [A name that nobody can predict](decisions/rights/early-grants.md)
- [The farm through failures](decisions/rights/failures-under-load.md)
- [What is fought over](decisions/rights/fights.md)
- [A home server for each mount](decisions/rights/home-servers.md)
- [Leaving a home that is silent or slow](decisions/rights/leaving-a-home.md)
- [Locks that one mount uses are its own](decisions/rights/locks.md)
- [After a loss, a mount is read-only](decisions/rights/loss.md)
- [What is lost from a mapping stops only its file's users](decisions/rights/losses-of-some-users.md)
- [Many readers of one tree](decisions/rights/many-readers.md)
- [Waiting and evicting on time, without `EBUSY`](decisions/rights/nobody-fails-for-another.md)
- [One way to change the tree](decisions/rights/one-way-to-change-the-tree.md)
- [Long searches for leaders share one rate](decisions/rights/pacing-greetings.md)
- [A fixed patience, instead of one time limit for all failures](decisions/rights/patience.md)
- [A reader marks the writer's stream, and takes no right](decisions/rights/read-recall.md)
- [A budget for retries, and a beat between servers](decisions/rights/retry-budget.md)
- [A silent reader keeps its session](decisions/rights/silent-readers.md)
- [A slow upload is not the holder's failure](decisions/rights/slow-uploads.md)
- [Tickets: an early grant for a client that holds no name](decisions/rights/tickets.md)
- [Times that `tar` and `make` compare](decisions/rights/times-that-tools-compare.md)
- [The upkeep of crowds](decisions/rights/upkeep-of-crowds.md)
- [Upkeep that follows the work](decisions/rights/upkeep.md)

### Shards

- [Adding shards](decisions/shards/adding-shards.md)
- [Balancing by the threads' times](decisions/shards/balancing-by-time.md)
- [The cluster balances itself](decisions/shards/balancing.md)
- [Bounding what clients can cost a server](decisions/shards/bounding-clients.md)
- [Changes across shards, answered at once](decisions/shards/changes-across-shards.md)
- [Connections: what a message costs](decisions/shards/connections.md)
- [Fewer packets for a change](decisions/shards/fewer-packets.md)
- [Early grants that pass the verdict on other batches](decisions/shards/grants-that-pass-the-verdict.md)
- [Taking the shard's leader apart](decisions/shards/leader-parts.md)
- [Less work for a change](decisions/shards/less-work-for-a-change.md)
- [A log of decisions](decisions/shards/log-of-decisions.md)
- [Order across shards](decisions/shards/order-across-shards.md)
- [Packing inodes and entries](decisions/shards/packed-inodes.md)
- [Pauses that grow with the round trip](decisions/shards/pauses-by-the-round-trip.md)
- [Processor time for a change, and for a name](decisions/shards/processor-time-for-a-change.md)
- [Questions go through the log](decisions/shards/questions-through-the-log.md)
- [Short records, and what a change still costs](decisions/shards/short-records.md)
- [Shorter syncs](decisions/shards/shorter-syncs.md)
- [Spreading directories over shards](decisions/shards/spreading-over-shards.md)
- [Times and hashes on the wire](decisions/shards/times-and-hashes.md)
- [Shards take no client's word for each other](decisions/shards/vetting.md)
- [The wait for a name in a shared directory](decisions/shards/waits-for-shared-names.md)
- [The waits for a sync, a shared name and credit](decisions/shards/waits-for-syncs-and-credit.md)
- [Taking back half a batch](decisions/shards/whole-batches.md)

### Testing

- [The black-box checker](decisions/testing/check.md)
- [What the end-to-end tests assert, and what is measured instead](decisions/testing/end-to-end.md)
- [Contents for the farm's load generator](decisions/testing/farm-contents.md)
- [What made the code hard to read for the first time](decisions/testing/first-reading.md)
- [Fuzzing](decisions/testing/fuzzing.md)
- [A hunt at the limits](decisions/testing/hunt-limits.md)
- [A hunt around overrides, containers and remounts](decisions/testing/hunt-overrides-and-remounts.md)
- [Looking for bugs in the store, and in transactions that are cut short](decisions/testing/hunt-store.md)
- [What the judges excuse](decisions/testing/judges-excuses.md)
- [Judging waits and evictions](decisions/testing/judging-waits.md)
- [A model of the kernel's caches](decisions/testing/kernel-model.md)
- [What was admitted at af270e7, and what became of it](decisions/testing/kernel-verdicts.md)
- [Known issues that became limits](decisions/testing/limits.md)
- [What the benchmarks count, and how the load is made](decisions/testing/load-generator.md)
- [The admitted ways to lose data, and what became of them](decisions/testing/loss-verdicts.md)
- [An outside check of the promises](decisions/testing/promises.md)
- [Quick tests](decisions/testing/quick-tests.md)
- [The simulator's oracle](decisions/testing/simulator.md)
- [Three failures that were seen once](decisions/testing/three-untraced-failures.md)
- [Protocol transcripts](decisions/testing/transcripts.md)
- [Hangs, evictions and waits that were admitted at af270e7, and what became of them](decisions/testing/wait-verdicts.md)

## Bugs

Each says how it showed, its cause, its fix and its test. [The open ones](../docs/KNOWN_ISSUES.md) have a list of their own.

### Contents

- [A SeaweedFS node that was away gave EIO for healthy files](bugs/contents/absent-node-passes-for-damage.md)
- [W4: an acknowledgement passed a batch that then bounced](bugs/contents/acknowledgement-passes-a-bounce.md)
- [The leader refused to relay an advance](bugs/contents/advance-is-never-relayed.md)
- [A distant mount was evicted while its batches bounced in turn](bugs/contents/batches-bounce-in-turn.md)
- [A bundled log kept memory for every sync](bugs/contents/bundled-log-keeps-every-sync.md)
- [A census of a history that was given up deleted live shared packs](bugs/contents/census-outlives-its-history.md)
- [A damaged shared pack was never mended after an election, or a refused write](bugs/contents/damaged-pack-is-never-mended.md)
- [Doubling a small file with `cat` filled the servers](bugs/contents/doubling-fills-the-servers.md)
- [A synced file gave `EIO` where the reader's listings lagged](bugs/contents/eio-on-a-store-that-lists-late.md)
- [An empty bucket in the store's place took uploads](bugs/contents/empty-bucket-takes-uploads.md)
- [An empty page token was followed for ever](bugs/contents/empty-page-token.md)
- [An error with a status of 200 counted as a receipt, or as an empty listing](bugs/contents/error-page-counts-as-a-receipt.md)
- [An I/O error in a compaction of the log aborted the server](bugs/contents/failed-compaction-panics.md)
- [A failed repeat abandoned a slow read, over and over](bugs/contents/failed-repeat-ends-a-slow-read.md)
- [Found bytes piled up behind a slow upload](bugs/contents/found-bytes-pile-up.md)
- [A full bucket stopped every new mount and job](bugs/contents/full-bucket-stops-new-mounts.md)
- [A full Garage 2.2 confirmed what it lost](bugs/contents/full-garage-confirms-what-it-loses.md)
- [A full Garage got a healthy mount evicted (P3)](bugs/contents/full-store-evicts-a-healthy-mount.md)
- [A store that was full to its last block never freed shared packs (H6)](bugs/contents/full-store-keeps-shared-packs.md)
- [Garage loses confirmed objects at a power cut, without `chattr +S` (open)](bugs/contents/garage-loses-objects-at-a-power-cut.md)
- [A listing that lagged made a saved file give EIO](bugs/contents/late-listing-hides-a-pack.md)
- [A leader without the store kept readers waiting for five minutes](bugs/contents/leader-without-the-store-relays-nothing.md)
- [A loan whose answer was lost kept the room of all later clones](bugs/contents/lost-loan-keeps-all-clones.md)
- [On Garage 2.2, one refused write ended compaction](bugs/contents/missing-key-ends-compaction.md)
- [A change of leader had known bytes stored again](bugs/contents/new-leader-stores-known-bytes-again.md)
- [A paused leader trusted old reads of shared packs](bugs/contents/paused-leader-trusts-old-reads.md)
- [An upload that waited in a queue for 30 s was cut off at every try](bugs/contents/queued-upload-is-cut-off.md)
- [A reader waited for a minute after a full store had room again](bugs/contents/reader-outwaits-a-full-store.md)
- [A batch that bounced twice could hang its stream](bugs/contents/second-bounce-hangs-a-stream.md)
- [A batch that bounced twice stalled its stream](bugs/contents/second-bounce-stalls-a-stream.md)
- [One silent name server cut every node off from the store](bugs/contents/silent-name-server.md)
- [A second's stall had known bytes stored again](bugs/contents/slow-answer-stores-known-bytes-again.md)
- [A checkpoint's chunks were asked for again each second](bugs/contents/slow-link-gets-each-chunk-again.md)
- [A slow S3 store was sent the same bytes for ever (H10)](bugs/contents/slow-store-gets-the-same-bytes-for-ever.md)
- [With a slow store, a loaded library could be overwritten](bugs/contents/slow-store-unprotects-a-library.md)
- [A slow way to the store, or an uneven store, evicted a healthy mount](bugs/contents/slow-upload-evicts.md)
- [A small sync waited out an outage of the store (P6)](bugs/contents/small-sync-waits-for-the-store.md)
- [Small synced appends filled a disk of the planned size (P4)](bugs/contents/small-writes-fill-the-disk.md)
- [After a stall of the store, the collector rested twenty times as long](bugs/contents/stall-earns-the-collector-a-rest.md)
- [A mount that the store refused took writes, and was evicted](bugs/contents/store-refuses-a-healthy-mount.md)
- [A sync succeeded for a file whose only bytes had rotted](bugs/contents/sync-over-a-rotten-shared-pack.md)
- [A sync succeeded for a file that pointed into a shared pack which was lost already](bugs/contents/sync-rests-on-a-lost-shared-pack.md)
- [Throttled reads made writers delete confirmed packs, and send them again](bugs/contents/throttled-checks-resend-packs.md)
- [A shared pack counted as mended on a try that the store never confirmed](bugs/contents/unconfirmed-mend-counts.md)
- [One bad byte on an S3 service's disk hung readers for good](bugs/contents/unreadable-object-hangs-readers.md)
- [A write slept although there was room for it](bugs/contents/write-sleeps-beside-room.md)

### Jobs

- [In a job, an ACL was not enforced just after its file had lost another name](bugs/jobs/acl-after-an-unlink.md)
- [In a job, `setfacl` had no effect on a file that was being written](bugs/jobs/acl-beside-a-writer.md)
- [Appends in a claim: in parts, and covered after a kill](bugs/jobs/appends-in-a-claim.md)
- [`mv` between two mounts could lose a synced file if a busy shell became it](bugs/jobs/busy-shell-becomes-mv.md)
- [A cache with `..` in its path was not published](bugs/jobs/cache-path-leads-through-a-removed-directory.md)
- [A chrooted process outlived its killed job](bugs/jobs/chrooted-process-outlives-its-job.md)
- [Another mount's rename detached a job's claim](bugs/jobs/claim-is-detached.md)
- [A job can give 0 and leave its claim](bugs/jobs/claim-outlasts-a-job-that-succeeds.md)
- [A directory kept its new name after another mount had taken it](bugs/jobs/claimed-directory-keeps-its-name.md)
- [Root's clone gave a user a copy of root's private directory](bugs/jobs/clone-gives-a-directory-away.md)
- [A clone of one large directory slowed down a hundredfold](bugs/jobs/clone-of-a-large-directory.md)
- [A clone out of a job gave `ESTALE` after a move above the job](bugs/jobs/clone-out-of-a-moved-job.md)
- [A clone that started over removed others' files](bugs/jobs/clone-undoes-too-much.md)
- [`close` succeeded over a lost `flock` on a sealed file](bugs/jobs/close-hides-a-lost-lock-in-a-seal.md)
- [The end of a container left a daemon that could not be killed](bugs/jobs/container-leaves-a-daemon.md)
- [Ctrl-C missed a command that had left its process group](bugs/jobs/ctrl-c-misses-a-command.md)
- [No job started while a dead FUSE mount had another below it](bugs/jobs/dead-fuse-mount-stops-jobs.md)
- [One deep tree stopped all expiry on its server](bugs/jobs/deep-tree-stops-expiry.md)
- [A sealed tree's removal could be refused for good, or have its batch refused](bugs/jobs/doom-of-a-sealed-tree.md)
- [An edited file was lost in a move out of a job](bugs/jobs/edited-file-is-lost-at-an-edge.md)
- [Another thread's exit left unwritten bytes in a mapping](bugs/jobs/exit-leaves-unwritten-bytes-in-a-page.md)
- [`--force` lost a dead job's tree to its old `--keep`](bugs/jobs/expiry-during-a-notice.md)
- [A user had expiry delete files that its sandbox had read-only](bugs/jobs/expiry-passes-a-read-only-mount.md)
- [Expiry removed a file from a tree whose rescue was synced](bugs/jobs/expiry-removes-a-rescued-file.md)
- [A look that failed counted as a safe answer](bugs/jobs/failed-looks-counted-as-safe.md)
- [In a job, a failed `rmdir` froze a directory's permissions](bugs/jobs/failed-removal-freezes-permissions.md)
- [`--force` hung on the machine of a job whose daemon was paused](bugs/jobs/force-waits-for-a-paused-daemon.md)
- [`deputy remove --force` took memory by the square of the depth](bugs/jobs/forced-removal-of-a-deep-tree.md)
- [In a job, a former owner could `chmod` a directory that `unpack` had given away](bugs/jobs/former-owner-after-unpack.md)
- [Full servers removed no kept tree](bugs/jobs/full-servers-remove-no-kept-tree.md)
- [What public mounts and overlays leave open](bugs/jobs/gaps-of-public-mounts.md)
- [A guardian could be killed while it started](bugs/jobs/guardian-dies-as-it-starts.md)
- [A job inside a job outlived the outer one, and notes were left behind](bugs/jobs/inner-job-outlives-the-outer.md)
- [A job's `http_proxy` took its mount from the store](bugs/jobs/job-daemon-takes-the-jobs-proxy.md)
- [A job's renames failed with `EXDEV`](bugs/jobs/job-directory-in-another-namespace.md)
- [A job got a part of a cache that was being removed](bugs/jobs/job-gets-half-a-cache.md)
- [`deputy run --user` could give that user root's directory](bugs/jobs/job-gives-away-anothers-directory.md)
- [Another user's job could hand root's terminal to a process outside the job](bugs/jobs/job-hands-on-roots-terminal.md)
- [A job in a PID namespace could not be finished from the machine](bugs/jobs/job-in-a-pid-namespace.md)
- [A btrfs mount below the machine's vanished in a job](bugs/jobs/job-loses-a-btrfs-mount.md)
- [Root's job on a read-only mount had a tree removed](bugs/jobs/job-on-a-read-only-mount.md)
- [A job does not start if its directory expires at that moment](bugs/jobs/job-starts-as-its-directory-expires.md)
- [A job gave status 0 over unsaved work in four unusual set-ups](bugs/jobs/job-succeeds-in-unusual-places.md)
- [A job succeeded though another mount had lost its lock](bugs/jobs/job-succeeds-over-a-lost-lock.md)
- [`deputy run` succeeded over work that was on another mount, and unsaved](bugs/jobs/job-succeeds-over-work-elsewhere.md)
- [Another user's job could type into root's terminal, and had the store's keys](bugs/jobs/job-types-into-roots-terminal.md)
- [A job that was started below an overlay uploaded into that](bugs/jobs/job-uploads-into-an-overlay.md)
- [A job's end waited for a right of its own other connection](bugs/jobs/job-waits-for-its-own-connection.md)
- [A job with `--cache` could not be run again](bugs/jobs/job-with-a-cache-cannot-run-again.md)
- [A job's `ulimit` killed its daemon](bugs/jobs/jobs-limit-kills-its-daemon.md)
- [The keeper can miss a caller of syncfs](bugs/jobs/keeper-misses-a-running-caller.md)
- [A job that was killed with its cgroup left a daemon that could not be killed](bugs/jobs/killed-cgroup-leaves-a-daemon.md)
- [A killed `deputy job finish` uncovered a lost job's directory](bugs/jobs/killed-finisher-hides-a-loss.md)
- [A job succeeded over what its killed inner job had written elsewhere](bugs/jobs/killed-inner-job-leaves-work-unsaved.md)
- [A killed step's processes lived on, and wrote into the next job](bugs/jobs/killed-steps-processes-live-on.md)
- [A cgroup's limit on tasks aborted a mount](bugs/jobs/limit-on-tasks-aborts-a-mount.md)
- [Under a quota, a linked `O_TMPFILE` gave `EIO`](bugs/jobs/linked-tmpfile-gives-eio.md)
- [A listing in a job ended early](bugs/jobs/listing-ends-early.md)
- [A job's listing did not show one moment](bugs/jobs/listings-in-a-claim.md)
- [A job handed a lock over before its work in its directory was saved](bugs/jobs/lock-is-handed-over-ahead-of-the-claim.md)
- [A sidecar's lock succeeds after its job's end](bugs/jobs/locks-outlive-their-job.md)
- [A move through mappings lost a file](bugs/jobs/mapped-move-into-a-job.md)
- [A job's limit on memory killed its daemon](bugs/jobs/memory-limit-kills-a-jobs-daemon.md)
- [A move across a claim's edge lost a saved file](bugs/jobs/move-across-a-claims-edge.md)
- [A move across a quota's edge lost a synced file](bugs/jobs/move-across-a-quotas-edge.md)
- [A sidecar's move into a dying job lost the files](bugs/jobs/move-into-a-dying-job.md)
- [A job's move to a second mount lost a synced file](bugs/jobs/move-to-a-second-mount.md)
- [One moved mount point failed the tree commands all over a worker](bugs/jobs/moved-mount-point-fails-commands.md)
- [`deputy jobs` left out a job whose directory was moving](bugs/jobs/moving-job-is-not-listed.md)
- [`mv` between two mounts of one machine could lose a synced file](bugs/jobs/mv-between-two-mounts.md)
- [A cache was never published again if its name was in another mount's path](bugs/jobs/namesake-stops-a-publication.md)
- [A test started its next job while the agent of `--on-loss` still ran](bugs/jobs/next-job-starts-before-the-agent-ends.md)
- [No job started on a subdirectory's mount after a rename above it](bugs/jobs/no-job-on-a-moved-subdirectory.md)
- [A sidecar got old answers for good after its job's end](bugs/jobs/old-answers-after-a-jobs-end.md)
- [Jobs left old versions of their cache behind](bugs/jobs/old-cache-versions-stay.md)
- [In a job, an open FIFO with no name gave `ESTALE`](bugs/jobs/open-fifo-goes-stale.md)
- [A job that was put out could change its successor's tree](bugs/jobs/ousted-job-changes-its-successors-tree.md)
- [A job that had been put out replaced its successor's result](bugs/jobs/ousted-job-writes-outside.md)
- [An outer job killed an inner job's daemon, and said that all was saved](bugs/jobs/outer-job-kills-an-inner-daemon.md)
- [A job gave 0 though its inner job had lost work](bugs/jobs/outer-job-succeeds-over-an-inner-loss.md)
- [Parallel unpacks removed each other's directories](bugs/jobs/parallel-unpacks.md)
- [A path from the root led to another tree after a move above a mount's top](bugs/jobs/path-from-the-root-leads-elsewhere.md)
- [A job's public mount allowed more than the view beneath it](bugs/jobs/public-mount-allows-more-than-its-view.md)
- [Publishing a cache lifted its quota](bugs/jobs/publication-lifts-a-quota.md)
- [A publication replaced a cache whose directory had been moved to safety](bugs/jobs/publication-replaces-a-moved-cache.md)
- [A quota missed directories that had just moved](bugs/jobs/quota-misses-moved-directories.md)
- [A refused tree command detached mounts in a job's directory](bugs/jobs/refused-command-detaches-mounts.md)
- [One user's removals took all of a mount's descriptors](bugs/jobs/removals-take-a-mounts-threads.md)
- [`deputy remove` emptied a directory that had been moved out of its tree](bugs/jobs/remove-empties-a-moved-directory.md)
- [`deputy remove` went through a directory that its caller could not search](bugs/jobs/remove-passes-a-closed-directory.md)
- [A removed seal, and a job that was put out, were still shown](bugs/jobs/removed-trees-are-still-shown.md)
- [Beside `unpack`, a job's rename moved the wrong file](bugs/jobs/rename-beside-unpack.md)
- [A kept tree that was renamed away and back was removed](bugs/jobs/renamed-tree-still-expires.md)
- [A well-timed rename had a job uncover a sandbox's mounts](bugs/jobs/renames-hide-a-mount.md)
- [A user's cache was not published after a restart of the machine's mount](bugs/jobs/restart-stops-a-publication.md)
- [Regular restarts put a tree's removal off for good](bugs/jobs/restarts-put-expiry-off.md)
- [No job started beside a bind mount whose directory had gone](bugs/jobs/retired-bind-mount-stops-jobs.md)
- [A user's overlay gave root's rights, and a run that was cut short published its cache](bugs/jobs/rights-and-caches-on-a-second-reading.md)
- [A user's sandbox kept a job's dead public mount](bugs/jobs/sandbox-keeps-a-dead-public-mount.md)
- [A seal cached almost nothing for a user who did not own the tree](bugs/jobs/seal-caches-nothing-for-others.md)
- [A user's seal cancelled root's `--keep`](bugs/jobs/seal-cancels-roots-keep.md)
- [A seal that was cut short froze files outside its tree](bugs/jobs/seal-cut-short-freezes-files-outside.md)
- [A kept tree with a sealed one in it was never removed](bugs/jobs/seal-in-a-kept-tree.md)
- [A user had the cluster delete files that its sandbox had read-only](bugs/jobs/sealed-tree-with-a-mount-point.md)
- [A second `deputy warm` left the disk cache empty](bugs/jobs/second-warm-keeps-nothing.md)
- [A 17th quota switched the innermost off](bugs/jobs/seventeenth-quota.md)
- [In a job, `fstat` showed a copy's size before `read` could](bugs/jobs/stat-ahead-of-a-copy.md)
- [After a `stat` beside `unpack`, a job read a whole file as empty](bugs/jobs/stat-beside-unpack.md)
- [A clone whose mount ended gave 0 for a partial copy](bugs/jobs/stopped-command-gives-0.md)
- [`syncfs` saved nothing for a process that had entered a job](bugs/jobs/syncfs-saves-nothing-after-nsenter.md)
- [One user stopped all expiry on a shard, or made trees that root could not remove](bugs/jobs/taken-name-stops-expiry.md)
- [The test of a killed copy waited for a fetch that clones had done away with](bugs/jobs/test-of-a-killed-copy.md)
- [A tree command from outside a mount's PID namespace failed with "Success"](bugs/jobs/tree-command-from-outside-a-pid-namespace.md)
- [`remove` and `clone` took the trial of a backup for the live cluster](bugs/jobs/trial-is-taken-for-its-original.md)
- [An unknown `--user` gave status 2, like a failed `make`](bugs/jobs/unknown-user-gives-status-2.md)
- [`deputy unpack` dropped the start of long paths](bugs/jobs/unpack-drops-the-start-of-paths.md)
- [`deputy unpack` replaced files in a directory that had been moved out of DIR](bugs/jobs/unpack-writes-in-a-moved-directory.md)
- [A job's unread output turned a warning into an eviction](bugs/jobs/unread-log-evicts-a-job.md)
- [A user had the cluster delete root's private files](bugs/jobs/user-has-roots-files-expire.md)
- [A user could trace a process whose real user was root](bugs/jobs/user-traces-the-namespaces-founder.md)
- [A user's 33rd simultaneous tree command failed](bugs/jobs/users-33rd-command.md)
- [A user's job could not be run again after its daemon had died](bugs/jobs/users-job-cannot-be-run-again.md)
- [A user's job published a directory without its files](bugs/jobs/users-job-renames-ahead-of-its-files.md)

### Kernel

- [`removexattr` succeeded for capabilities that a file lacked](bugs/kernel/absent-capabilities-are-removed.md)
- [S7: an ACL's mask lets a group in](bugs/kernel/acl-mask-lets-a-group-in.md)
- [L11: an append by flag overwrites another mount's](bugs/kernel/append-by-flag-overwrites.md)
- [The kernel kept too large a size after an append beside another mount's cut](bugs/kernel/append-ends-where-it-was-to-begin.md)
- [An append was answered and never written](bugs/kernel/append-is-taken-for-the-rest-of-another.md)
- [An append of many pieces was torn, and returned its full count](bugs/kernel/append-is-torn-with-a-full-count.md)
- [An append of many pieces was torn](bugs/kernel/append-of-many-pieces.md)
- [An append was split if `O_APPEND` came from `fcntl`](bugs/kernel/append-split-at-a-page.md)
- [A lower limit on a request's pages split appends](bugs/kernel/append-under-a-lower-page-limit.md)
- [Stores to a page that the mount had just appended were refused](bugs/kernel/appended-page-counts-as-stale.md)
- [A mount that could not see its callers gave zeros to a `read`](bugs/kernel/blind-mount-reads-zeros.md)
- [Callers outside the mount's PID namespace](bugs/kernel/callers-without-an-id.md)
- [`CAP_CHOWN` alone gave away another's setuid file](bugs/kernel/cap-chown-gives-away-a-setuid-file.md)
- [On old kernels a rename or unlock after `munmap` overtook scattered stores](bugs/kernel/change-overtakes-scattered-stores.md)
- [A check of access never ended while another mount kept changing the ACL](bugs/kernel/check-starves-beside-a-changing-acl.md)
- [A `chmod` zeroed bytes in a cached page](bugs/kernel/chmod-zeroes-a-page.md)
- [A mapping kept its clean pages after the lease, if many others had stores](bugs/kernel/clean-pages-behind-stores.md)
- [A read gave `EIO` if its descriptor was closed meanwhile](bugs/kernel/closed-descriptor-fails-a-read.md)
- [The kernel copies from old pages](bugs/kernel/copies-from-old-pages.md)
- [A copy reserved its source](bugs/kernel/copy-reserves-its-source.md)
- [An overlay's copy-up dropped setuid, setgid and capabilities](bugs/kernel/copy-up-drops-privileges.md)
- [After another mount's cut, a synced write can be saved as zeros (open)](bugs/kernel/cut-zeroes-a-later-write.md)
- [A traced program got `EINTR` from a call that had taken effect](bugs/kernel/debugger-gets-eintr.md)
- [Open directories exhaust the mount's memory](bugs/kernel/descriptors-exhaust-the-mount.md)
- [A mount that was started detached refused writable mappings](bugs/kernel/detached-mount-refuses-mappings.md)
- [A direct read into a shared mapping is lost (nearly closed)](bugs/kernel/direct-read-into-a-mapping.md)
- [Root's `DONE` was saved without a user's earlier store](bugs/kernel/done-is-saved-over-a-lost-store.md)
- [`mkdir` gave `ESTALE` after a directory was moved back](bugs/kernel/estale-after-a-move-back.md)
- [`open` with `O_CREAT` gave `ESTALE`](bugs/kernel/estale-after-two-lost-creates.md)
- [A program that nobody had written got `SIGBUS` after two evictions](bugs/kernel/evicted-program-loses-its-pages.md)
- [An exchange of a directory with itself shuts its parent for good](bugs/kernel/exchange-with-itself-shuts-a-directory.md)
- [A fault gave `SIGBUS` after another mount's cut and this one's extension](bugs/kernel/extension-passes-a-cut.md)
- [A truncation that extended a file zeroed another thread's store](bugs/kernel/extension-zeroes-a-store.md)
- [A direct write that fails cuts off what another mount has saved](bugs/kernel/failed-direct-write-cuts-the-file.md)
- [A look at a caller that failed or was late lost its read](bugs/kernel/failed-look-loses-a-read.md)
- [A write that fails spoils a mapped page](bugs/kernel/failed-write-spoils-a-mapped-page.md)
- [A fault beside a copy into its file gave `SIGBUS` (partly open)](bugs/kernel/fault-beside-a-copy-gives-sigbus.md)
- [One writable mapping made every read fail where looks are forbidden](bugs/kernel/forbidden-look-fails-reads.md)
- [S1: a former owner changes a file](bugs/kernel/former-owner-changes-a-file.md)
- [`fsync` of a directory succeeded without its files' mapped stores](bugs/kernel/fsync-of-a-directory-skips-mapped-stores.md)
- [Four ways past held pages](bugs/kernel/gaps-in-held-pages.md)
- [A mapped file that only grew gave `SIGBUS`](bugs/kernel/growing-file-gives-sigbus.md)
- [The look for a write lease missed one, and held up every `msync`](bugs/kernel/held-pages-look-for-leases.md)
- [A hidden append landed in another mount's hole](bugs/kernel/hidden-append-lands-in-a-hole.md)
- [After a killed append of many pieces, a later append overwrote saved bytes](bugs/kernel/killed-append-leaves-a-short-size.md)
- [A killed `ftruncate` or `write` left its own kernel with the old size](bugs/kernel/killed-call-leaves-an-old-size.md)
- [A synchronous mount's crash passed on no loss for a killed call's change](bugs/kernel/killed-call-on-a-synchronous-mount.md)
- [After a killed `copy_file_range`, stores to a mapped page vanished](bugs/kernel/killed-copy-spoils-a-page.md)
- [A killed mount waits for its own answer](bugs/kernel/killed-mount-waits-for-itself.md)
- [A killed program kept its file reserved](bugs/kernel/killed-program-keeps-its-reservation.md)
- [A mapped page at the old end lost stores, and zeroed another mount's bytes (half open)](bugs/kernel/last-page-loses-bytes.md)
- [`sendfile` stopped short of the size that `fstat` had just shown](bugs/kernel/late-answer-lowers-the-size.md)
- [A lookup or a rename that was filed late gave `ELOOP`](bugs/kernel/late-lookup-finds-a-loop.md)
- [A direct read was written over later stores](bugs/kernel/late-read-undoes-later-stores.md)
- [A reader that was back from a forfeit got no new sizes](bugs/kernel/late-watch-gets-no-sizes.md)
- [`link` refused a file that had a name](bugs/kernel/link-finds-no-links.md)
- [A lookup beside a rename got a directory that another mount had moved away](bugs/kernel/lookup-gets-a-replaced-source.md)
- [Mounts that had lost the race for a name waited their turn to fail](bugs/kernel/losers-of-a-rename-take-turns.md)
- [A file whose removal was lost kept its pages](bugs/kernel/lost-removal-keeps-its-pages.md)
- [L2: a mapped page undoes a write](bugs/kernel/mapped-page-undoes-a-write.md)
- [Calls on a file with a mapped store could not be killed while the servers were away (half open)](bugs/kernel/msync-cannot-be-killed.md)
- [On old kernels `munmap` returns before its stores have arrived (half open)](bugs/kernel/munmap-does-not-wait.md)
- [`munmap` undid an mtime that was set after the last store](bugs/kernel/munmap-undoes-a-set-mtime.md)
- [The name of a mapped file aborted the mount](bugs/kernel/name-of-a-mapping-aborts-the-mount.md)
- [W8: `EINTR` for any signal, and appends made twice](bugs/kernel/needless-eintr.md)
- [A mount was never told a file's size again](bugs/kernel/old-debt-keeps-sizes-back.md)
- [A check of access joined an old group with a new ACL](bugs/kernel/old-group-meets-a-new-acl.md)
- [A write behind another mount's cut left the size from before both](bugs/kernel/old-size-after-a-write.md)
- [One user can exhaust a mount that others share](bugs/kernel/one-user-exhausts-a-mount.md)
- [An open FIFO gave `ESTALE` soon after its removal](bugs/kernel/open-fifo-ends-with-its-name.md)
- [Through an overlay, a user opened a file for writing after `chmod 444`](bugs/kernel/overlay-checks-by-an-old-gate.md)
- [An overlay went on checking by the mode from before an ACL](bugs/kernel/overlay-ignores-a-new-acl.md)
- [Through an overlay, a user's write kept setuid root](bugs/kernel/overlay-keeps-setuid.md)
- [An old kernel's overlay gave `ESTALE` for each file that it had copied up](bugs/kernel/overlay-loses-its-copies.md)
- [A library that was overwritten after an eviction kept its old pages](bugs/kernel/overwritten-library-keeps-its-pages.md)
- [The mount's own `stat` gave a starved reader zeros](bugs/kernel/own-stat-brings-zeros.md)
- [A plain append gave `EBUSY`](bugs/kernel/plain-append-gives-ebusy.md)
- [A mapping showed old bytes after another mount's `fsync`](bugs/kernel/purge-gives-up.md)
- [A lookup beside a rename or a `chmod` unmounted what was below](bugs/kernel/raced-lookup-unmounts.md)
- [A read got a zero that was never in the file](bugs/kernel/read-gets-a-zero-at-the-end.md)
- [After `mount -o remount,ro`](bugs/kernel/read-only-remount.md)
- [A user could overwrite a file that it might only read](bugs/kernel/reader-overwrites-a-file.md)
- [A read through the page cache can wait for many of other mounts' writes](bugs/kernel/reader-through-pages-starves.md)
- [Merely reading a program kept other mounts from writing it](bugs/kernel/reading-a-program-refuses-writers.md)
- [Readings of `/proc/locks` piled up, a thread each](bugs/kernel/readings-of-the-lock-table-pile-up.md)
- [On Linux 6.18 a refused write left a mapping with `SIGBUS`](bugs/kernel/refused-write-voids-a-held-page.md)
- [The owning group got in while an ACL was taken away](bugs/kernel/removed-acl-lets-the-group-in.md)
- [A valid rename of a directory gave `ENOENT`](bugs/kernel/removed-ancestor-fails-a-rename.md)
- [A directory that its own mount had removed gave `ESTALE`](bugs/kernel/removed-directory-gives-estale.md)
- [A rename gave `ESTALE` after two changes by another mount](bugs/kernel/rename-spends-its-second-pass.md)
- [Root's `fallocate` took a setuid bit](bugs/kernel/roots-fallocate-drops-setuid.md)
- [Searches for mounts used up a mount's descriptors, and a removal gave `EIO`](bugs/kernel/searches-of-namespaces-feed-each-other.md)
- [After one killed write, the next could not be killed while the servers were away](bugs/kernel/second-write-cannot-be-killed.md)
- [A paused mount that had seen a FIFO was evicted as a liar](bugs/kernel/silent-reader-of-a-fifo.md)
- [A read went by a size that the file no longer had](bugs/kernel/size-raised-by-a-late-write.md)
- [SQLite on two mounts dies of `SIGBUS` (half open)](bugs/kernel/sqlite-dies-of-sigbus.md)
- [W7: a name that was renamed away still resolved](bugs/kernel/stale-names.md)
- [An override left a cycle of parents](bugs/kernel/stale-parents.md)
- [P7: a `stat` of a saved file waits for the store, behind another program's call (half open)](bugs/kernel/stat-waits-behind-another-call.md)
- [A create failed with `ENOTCONN` at `SIGTERM`, though it had made its file](bugs/kernel/stopped-create-has-made-its-file.md)
- [P9: a mount that is stopped gives `EINTR`](bugs/kernel/stopping-mount-gives-eintr.md)
- [A store to a page that a reader had filled was lost with no fault](bugs/kernel/store-to-a-readers-page-is-lost.md)
- [S5: anybody clears a setuid bit](bugs/kernel/stranger-clears-setuid.md)
- [A sync succeeds on the bare mount point, and a reboot forgets a loss (open)](bugs/kernel/sync-on-a-bare-mount-point.md)
- [`syncfs` broke a write lease, and waited 45 s for it](bugs/kernel/syncfs-breaks-a-lease.md)
- [L10: syncfs confirms mapped stores that it never saw](bugs/kernel/syncfs-misses-mapped-stores.md)
- [`syncfs` succeeded over stores that had not been written back](bugs/kernel/syncfs-skips-mapped-pages.md)
- [L9: syncfs succeeds after a whole mount is killed](bugs/kernel/syncfs-succeeds-after-a-kill.md)
- [`syncfs` took minutes beside many open files](bugs/kernel/syncfs-visits-every-open-file.md)
- [`sendfile` and cached reads gave zeros beside their own mount's truncation](bugs/kernel/truncation-shows-zeros.md)
- [W1: two mounts both won one rename](bugs/kernel/two-mounts-win-one-rename.md)
- [Two reads of resident bytes made a mount spin for ever (H1)](bugs/kernel/two-reads-spin-for-ever.md)
- [A caller that could not be read got the bold answer](bugs/kernel/unseen-callers-get-the-bold-answer.md)
- [In root's overlay, a user could not make a removed name again](bugs/kernel/user-cannot-replace-a-whiteout.md)
- [32-bit programs without large-file support get `EOVERFLOW` (open)](bugs/kernel/wide-inode-numbers.md)
- [A woken thread passed for one that had filed its reply](bugs/kernel/woken-thread-passes-for-asleep.md)
- [A write-back undid another mount's truncation](bugs/kernel/write-back-undoes-a-cut.md)
- [A hidden write within a file passed for an append](bugs/kernel/write-within-a-file-passes-for-an-append.md)

### Operating

- [A damaged, old or unsaved roster stopped the cluster, or stranded a server (H7)](bugs/operating/bad-roster-strands-a-server.md)
- [After a bounce, readers of saved names waited for the store (mended for near mounts)](bugs/operating/bounce-holds-up-saved-names.md)
- [Brackets in a directory's name passed for the job's worker](bugs/operating/brackets-name-a-worker.md)
- [Two changes of servers that began together did not see each other](bugs/operating/changes-of-servers-at-once.md)
- [`jobs` and `evict` skipped the added shards, and gave 0](bugs/operating/commands-skip-added-shards.md)
- [An option could have no comma, and a long label could not be evicted](bugs/operating/commas-and-long-labels.md)
- [`deputy down` succeeded over lost work](bugs/operating/down-is-silent-over-a-loss.md)
- [`replace-server` fails when it is run again after its last step](bugs/operating/finished-replacement-is-refused.md)
- [Formats changed, and their version did not](bugs/operating/formats-changed-under-one-version.md)
- [A cluster could be formed twice (L5)](bugs/operating/formed-twice.md)
- [A hang-up ended a mount under `nohup`](bugs/operating/hang-up-ends-a-mount-under-nohup.md)
- [Huge pages filled small servers](bugs/operating/huge-pages-fill-small-servers.md)
- [`jobs --dead` listed an idle job](bugs/operating/idle-job-is-called-dead.md)
- [Idle threads kept so much memory that an empty file system was full](bugs/operating/idle-threads-keep-memory.md)
- [`init` overwrote a live cluster's keys](bugs/operating/init-overwrites-keys.md)
- [A first `deputy up` that was interrupted could not be run again](bugs/operating/interrupted-first-up.md)
- [A forgotten --form, given late, did nothing](bugs/operating/late-form-does-nothing.md)
- [A light farm filled a small server](bugs/operating/light-farm-fills-a-small-server.md)
- [A mount that had lost a transaction waited for the store, for saved names](bugs/operating/lost-transaction-holds-up-lookups.md)
- [After a crash, a new build could find every replica in doubt](bugs/operating/new-build-doubts-every-replica.md)
- [`add-server` with an old cluster.toml erased two replicas of three](bugs/operating/old-description-erases-replicas.md)
- [A mount with an old cluster.toml read another cluster's bytes, and saved into its store](bugs/operating/old-description-reaches-another-cluster.md)
- [H9: `--on-loss` leaves the mount read-only](bugs/operating/on-loss-runs-too-early.md)
- [One kind of violation hid all others from `fsck`](bugs/operating/one-kind-of-violation-hides-the-rest.md)
- [Anybody could read private files from a server's disk or a directory store (S2)](bugs/operating/private-bytes-readable-on-disk.md)
- [A server that logs only warnings ends as soon as it has started](bugs/operating/quiet-server-ends-at-once.md)
- [`remove-server` chose a server that could not join, and never returned](bugs/operating/removal-chooses-a-server-that-stands-aside.md)
- [A removed server's roster was accepted](bugs/operating/removed-server-brings-a-roster.md)
- [A replaced mount lost stores and locks in silence](bugs/operating/replaced-mount-loses-stores-and-locks.md)
- [`replace-server` undid edits of `cluster.toml`](bugs/operating/replacement-undoes-edits.md)
- [A returning server took more than its memory](bugs/operating/returning-server-overruns-its-memory.md)
- [A removed file keeps its room for up to 20 s after its last close (open)](bugs/operating/room-comes-back-late.md)
- [`deputy down`, interrupted and run again, succeeded over lost work](bugs/operating/second-down-hides-a-loss.md)
- [A second mount covered a live one, and `sync -f` missed its loss](bugs/operating/second-mount-covers-the-first.md)
- [The guide's cluster never formed with Debian's hosts file](bugs/operating/server-listens-on-loopback.md)
- [A server's own client dialled the servers' former addresses](bugs/operating/servers-own-client-dials-old-addresses.md)
- [A shard that went down held up all that a distant mount had on others](bugs/operating/shard-outage-holds-up-a-distant-mount.md)
- [S6: silent connections block `deputy loss`](bugs/operating/silent-connections-block-loss.md)
- [`status` said that every shard served while all disks were full](bugs/operating/status-beside-full-disks.md)
- [`status` forgot that clients could not reach a server](bugs/operating/status-forgets-an-unreachable-server.md)
- [`status` was healthy beside a damaged pack](bugs/operating/status-misses-a-damaged-pack.md)
- [`status` called a cluster healthy whose store took no writes](bugs/operating/status-misses-a-full-store.md)
- [`status` was healthy while the servers refused a mount of an older release](bugs/operating/status-misses-a-refused-release.md)
- [`status` said "healthy" while a mount could save nothing](bugs/operating/status-misses-a-stuck-mount.md)
- [Two `replace-server` commands fought, and put shards on a removed server](bugs/operating/two-changes-of-servers-fight.md)
- [Two dead servers could not be replaced (H8)](bugs/operating/two-dead-servers-cannot-be-replaced.md)
- [A program could tie up one of the mount's threads with each lock call](bugs/operating/unreadable-memory-ties-up-threads.md)
- [A mount that was unused while all servers were replaced hung for ever](bugs/operating/unused-mount-misses-new-servers.md)
- [`deputy up` gave up on an S3 service that was starting](bugs/operating/up-gives-up-on-a-starting-store.md)
- [`deputy up` succeeded over a bare mount point](bugs/operating/up-succeeds-over-a-bare-mount-point.md)

### Replication

- [A bad sector passed for a torn write, and the rest of the log was erased](bugs/replication/bad-sector-passes-for-a-torn-write.md)
- [A busy leader demoted a dead voter late](bugs/replication/busy-leader-demotes-late.md)
- [Damage to checkpoints added up unseen](bugs/replication/checkpoints-rot-at-rest.md)
- [A crash leaked log files for good (P5)](bugs/replication/crash-leaks-log-files.md)
- [A dead log filled a short disk, or passed the server's limit](bugs/replication/dead-log-fills-the-disk.md)
- [A leader that heard no client was replaced late](bugs/replication/deaf-leader-is-replaced-late.md)
- [A shard whose disks stalled in turn had no leader](bugs/replication/disks-stall-in-turn.md)
- [Entries that a full disk never wrote kept the others from electing](bugs/replication/full-disk-raises-the-floor.md)
- [A server with a full disk won an election, and the shard stood still (H4)](bugs/replication/full-disk-wins-election.md)
- [A directory of millions of names has its shard change leader again and again](bugs/replication/huge-directory-changes-leaders.md)
- [A shard with one huge directory could write no checkpoint](bugs/replication/huge-directory-gets-no-checkpoint.md)
- [One follower's hung disk gave everybody ENOSPC](bugs/replication/hung-disk-fills-memory.md)
- [A leader whose disk hangs keeps the lead, after one slow sync elsewhere](bugs/replication/hung-leader-stays-after-a-slow-sync.md)
- [A founder deposed a new shard's healthy leader](bugs/replication/late-founder-deposes-the-leader.md)
- [The lead was handed back before a far holder had found it, and that was evicted](bugs/replication/lead-handed-back-too-soon.md)
- [A replica that alone refused a confirmed batch could lead without it](bugs/replication/lone-refusal-becomes-the-standard.md)
- [One misplaced checkpoint replaced a shard on all its servers](bugs/replication/misplaced-checkpoint.md)
- [A panic in applying an entry ended every server](bugs/replication/panic-in-applying-ends-the-server.md)
- [P10: a dead holder and several elections keep a reader waiting (open)](bugs/replication/reader-waits-through-elections.md)
- [A replaced checkpoint made the disk look smaller](bugs/replication/replaced-checkpoint-shrinks-the-disk.md)
- [Replicas that differed went on serving](bugs/replication/replicas-that-differ-serve.md)
- [In a large farm a preferred leader never got the lead](bugs/replication/roll-call-never-ends.md)
- [A damaged log entry stopped its server when a purge moved it](bugs/replication/rotten-entry-stops-a-purge.md)
- [A server with a slow disk never got its vote back](bugs/replication/slow-disk-never-votes.md)
- [A slow disk passed for a quick one every ten seconds](bugs/replication/slow-disk-passes-for-quick.md)
- [An entry that took a second to reach the followers caused elections without end](bugs/replication/slow-entry-elects-for-ever.md)
- [A slow fetch let the leader's log fill its disk for good](bugs/replication/slow-fetch-fills-the-leaders-disk.md)
- [An outage of Garage's data disk gave EIO for a healthy file](bugs/replication/small-witnesses-pass-without-disks.md)
- [A demotion that could not commit stopped a shard](bugs/replication/stuck-demotion.md)
- [A crash at a new log file made a later start discard the whole log](bugs/replication/torn-header-spoils-a-log.md)
- [Two of three servers were up, and nothing brought the shard back (H8)](bugs/replication/two-of-three-never-serve.md)
- [Two voters, and one's disk stalls](bugs/replication/two-voters-and-a-stalled-disk.md)
- [A lying client could have half of a change across shards applied](bugs/replication/vote-outlives-its-abort.md)

### Restores

- [A mount saved into the bucket that a restore had given up](bugs/restores/abandoned-store-is-ahead.md)
- [A shard that was added again after a restore repeated its inode numbers](bugs/restores/added-shard-repeats-its-inodes.md)
- [A backup that was started beside the live cluster deleted what that saved](bugs/restores/backup-beside-the-live-cluster.md)
- [After an override from backups older than a move, a shard had no leader for good](bugs/restores/backup-from-before-a-move.md)
- [The guide's backup lacked the credentials of a cluster that was started afresh](bugs/restores/backup-lacks-credentials.md)
- [A backup that was copied over a server's data made it panic](bugs/restores/backup-over-a-disk-panics.md)
- [One bad byte in the marks stopped every cold start](bugs/restores/bad-byte-in-the-marks.md)
- [A clone passed for a reboot](bugs/restores/clone-passes-for-a-reboot.md)
- [Clones served beside originals that could not answer](bugs/restores/clones-serve-beside-their-originals.md)
- [Names that an override leaves dangling could not be removed](bugs/restores/dangling-names-after-an-override.md)
- [A disk without a stamp undid a restore](bugs/restores/disk-without-a-stamp-undoes-a-restore.md)
- [The disk cache gave another file's bytes after a restore from before the first start](bugs/restores/first-era-comes-twice.md)
- [A server that was frozen through a restore stopped the restored cluster](bugs/restores/frozen-server-outlives-a-restore.md)
- [A full restore let revoked workers back in](bugs/restores/full-restore-undoes-revocations.md)
- [A clone that an override gave up kept its source for good](bugs/restores/given-up-clone-holds-its-source.md)
- [The guide's backup and restore could destroy saved data](bugs/restores/guide-backup-destroys-data.md)
- [Half of a rename outlived `fsck --repair`](bugs/restores/half-a-rename-outlives-the-repair.md)
- [An override just after a restart ended all sessions](bugs/restores/hasty-override-ends-sessions.md)
- [After an override, newly synced files gave EIO (L7)](bugs/restores/holes-are-shared-after-an-override.md)
- [An interrupted override was refused, and nothing alerted](bugs/restores/interrupted-override.md)
- [A large repair never ended, so its shard stayed shut](bugs/restores/large-repair-never-ends.md)
- [A late upload replaced a saved file after servers and store were restored](bugs/restores/late-upload-after-a-restore.md)
- [A late write put the marks back for good](bugs/restores/late-write-puts-the-marks-back.md)
- [Listings starved a cold start](bugs/restores/listings-starve-a-cold-start.md)
- [`lost+found` kept claims and expiries](bugs/restores/lost-and-found-keeps-claims.md)
- [A disk from a time that a restore gave up replaced the good replicas](bugs/restores/lost-disk-joins-without-the-store.md)
- [Beyond 64 waiters for locks, one was passed over](bugs/restores/many-lock-waiters-are-passed-over.md)
- [A mount with no session was not told that an override had given up its work](bugs/restores/mount-without-a-session-misses-an-override.md)
- [`mv` of the store to another disk loses synced files (open)](bugs/restores/mv-of-the-store.md)
- [After an override, no tool could reach a saved tree that had lost its name](bugs/restores/nameless-trees-after-an-override.md)
- [An old copy of the store took synced files](bugs/restores/old-copy-of-the-store.md)
- [An old `lost+found` stopped all later repairs from naming anything](bugs/restores/old-lost-and-found-stops-repairs.md)
- [Inode numbers repeated when one backup was started twice](bugs/restores/one-backup-started-twice.md)
- [An override chose a disk that a restore had missed](bugs/restores/override-chooses-a-lost-disk.md)
- [An override ended leases early if the recall timeout had been lowered](bugs/restores/override-cuts-leases-short.md)
- [An override let a revoked worker back in](bugs/restores/override-forgets-a-revocation.md)
- [`deputy override` gave up on a slow store](bugs/restores/override-gives-up-on-a-slow-store.md)
- [After an override, the new garbage of every mount that stayed was kept too](bugs/restores/override-keeps-new-garbage.md)
- [An override left a seal half undone](bugs/restores/override-leaves-a-seal-half-undone.md)
- [An override gave up a connected mount's work, and the mount said "Nothing is lost"](bugs/restores/override-loses-work-in-silence.md)
- [An override took an old backup, though a server without a vote had more](bugs/restores/override-passes-over-a-learner.md)
- [An override was refused while a cold start recorded its era](bugs/restores/override-refused-while-an-era-is-recorded.md)
- [A sync after an override succeeded for a file whose pack was gone](bugs/restores/override-revives-a-session.md)
- [An override revived an expiry, which removed later files on intact shards](bugs/restores/override-revives-an-expiry.md)
- [An override to before an upgrade skipped the newer repairs](bugs/restores/override-to-before-an-upgrade.md)
- [With five replicas, overrides on both sides of a partition gave two leaders](bugs/restores/overrides-give-two-leaders.md)
- [An override took the bytes of clones on other shards](bugs/restores/overrides-take-the-bytes-of-clones.md)
- [The packs of a disk that was kept aside were collected](bugs/restores/packs-of-a-passed-over-disk.md)
- [A disk that an override had passed over dropped the end of its log](bugs/restores/passed-over-disk-drops-its-tail.md)
- [A running majority that an override had passed over went on confirming changes](bugs/restores/passed-over-majority-goes-on.md)
- [The balancer chose a passed-over server as a replacement](bugs/restores/passed-over-server-is-chosen.md)
- [Servers that an override had passed over did harm on their return (L6)](bugs/restores/passed-over-servers-return.md)
- [After `fsck --repair`, a directory gave `ENOENT` or got its mount evicted](bugs/restores/removed-copy-outlives-the-repair.md)
- [Two ways in which a repair left its shard shut](bugs/restores/repair-leaves-the-shard-shut.md)
- [Restored disks took a shard back in time (L4)](bugs/restores/restored-disks-go-back-in-time.md)
- [After a restore from snapshots, one missed disk stopped every shard for good](bugs/restores/restored-servers-vouch-for-a-missed-disk.md)
- [A server took the right store for an old copy](bugs/restores/right-store-passes-for-a-copy.md)
- [Mounts kept a newer roster after a restore, and hung](bugs/restores/roster-outlives-a-restore.md)
- [A roster shut out the servers that an override needed](bugs/restores/rosters-ignore-overrides.md)
- [A short store lease lapsed beside a healthy store](bugs/restores/short-store-lease-lapses.md)
- [A slow listing believed a server's lasting marks](bugs/restores/slow-listing-believes-lasting-marks.md)
- [An old disk of a shard's only replica took that shard back](bugs/restores/sole-replicas-old-disk.md)
- [Servers that were started elsewhere served beside those that were only cut off](bugs/restores/stand-ins-outwait-nothing.md)
- [`statfs` hung after a restore from before `add-shards`](bugs/restores/statfs-hangs-after-a-restore.md)
- [A store that lost its last marks needed an operator](bugs/restores/store-loses-its-last-marks.md)
- [A thawed server voted without what its stand-in had saved (L12)](bugs/restores/thawed-server-votes.md)
- [A store that throttled kept rebooted servers down](bugs/restores/throttling-keeps-rebooted-servers-down.md)
- [An override on a trial of a backup stopped a live shard](bugs/restores/trial-reaches-a-live-server.md)
- [`status` of a backup's trial showed the live cluster's addresses](bugs/restores/trial-shows-live-addresses.md)
- [An address that leads to two buckets takes uploads into the wrong one (narrowed)](bugs/restores/two-buckets-at-one-address.md)
- [Two empty disks took a shard back in time (L3)](bugs/restores/two-empty-disks.md)
- [Two histories both confirmed changes](bugs/restores/two-histories-confirm.md)
- [A server had to be replaced after an interrupted override](bugs/restores/unfinished-override-leaves-a-server-aside.md)
- [One unreadable marks object held up every cold start and override](bugs/restores/unreadable-marks.md)
- [After a restore of disks and store, a mount or server from the lost time was taken for part of the new history](bugs/restores/what-outlives-a-full-restore.md)
- [After an override, a small file read as zeros](bugs/restores/zeros-after-an-override.md)

### Rights

- [P8: a busy mount that is far away was evicted](bugs/rights/busy-far-mount-is-evicted.md)
- [A busy leader evicts the mounts that can't reach it, before it gives way (open)](bugs/rights/busy-leader-evicts-hidden-mounts.md)
- [A change was saved after one that the mount knew to be lost](bugs/rights/change-overtakes-an-undeclared-loss.md)
- [W6: `close` succeeded on a write that the mount knew was lost](bugs/rights/close-succeeds-on-a-lost-write.md)
- [A small sync waited for the store because its shard had once been crowded](bugs/rights/crowd-never-ends-for-an-idle-mount.md)
- [`fsck --repair` did nothing for an inode whose number a dead mount still had](bugs/rights/dead-mount-keeps-a-lost-number.md)
- [A deaf holder was given three starts](bugs/rights/deaf-holder-starts-thrice.md)
- [After an election, each `stat` recalled every holder of a ticket](bugs/rights/each-stat-recalls-every-ticket.md)
- [A busy mount was evicted just after an outage of the store](bugs/rights/end-of-an-outage-evicts.md)
- [A paused mount was evicted for lookups of names that it did not hold (P1)](bugs/rights/evicted-for-a-prompt.md)
- [What was only in the page cache passed for saved](bugs/rights/failed-sync-passes-for-saved.md)
- [A far holder was slow to greet a new leader again, and was evicted](bugs/rights/far-holder-passes-its-new-leader-by.md)
- [A far holder voided its own welcome, and was evicted](bugs/rights/far-holder-voids-its-welcome.md)
- [A far mount that paused was evicted (mended from 0.6 s on)](bugs/rights/far-mount-pauses.md)
- [A finished directory showed the present, if other programs on its writer's mount synced too](bugs/rights/finished-directory-shows-the-present.md)
- [H2: two upgrades of a shared `flock` hung](bugs/rights/flock-upgrades-hang.md)
- [One client's flood keeps a dead holder for good](bugs/rights/flood-keeps-a-dead-holder.md)
- [One read of a fragmented file stalled a mount (S4)](bugs/rights/fragmented-read-stalls-the-mount.md)
- [`fsync` of a directory did not save other mounts' names](bugs/rights/fsync-of-a-directory-skips-other-mounts.md)
- [`fsync` of a lost directory succeeded once the loss was accepted](bugs/rights/fsync-of-a-lost-directory.md)
- [`fsync` passed over another mount's changes](bugs/rights/fsync-passes-over-another-mount.md)
- [A handback passed batches that were sent again](bugs/rights/handback-passes-a-repeated-batch.md)
- [A huge directory emptied its mount's cache](bugs/rights/huge-directory-empties-the-cache.md)
- [`rm -rf` of five million entries took hours](bugs/rights/huge-directory-leaves-the-cache.md)
- [A listing that fits in no reply never ends](bugs/rights/huge-listing-never-ends.md)
- [A grant that a client had ignored hid a directory's times](bugs/rights/ignored-grant-hides-the-times.md)
- [A name that was granted after a sync made its directory show the present](bugs/rights/late-name-unfinishes-a-directory.md)
- [W2: a late release dropped the next descriptor's lock](bugs/rights/late-release-drops-a-lock.md)
- [W5: a deposed leader's late welcome took a mount back](bugs/rights/late-welcome-of-a-deposed-leader.md)
- [A listing froze and evicted a writer of many names (P2)](bugs/rights/listing-freezes-a-writer.md)
- [A mount that lists a huge directory is evicted](bugs/rights/listing-is-one-reply.md)
- [Listings take a server past its memory limit](bugs/rights/listings-ignore-the-memory-limit.md)
- [Two mounts both locked the bytes at a file's end](bugs/rights/lock-from-the-old-end.md)
- [A lock refused another mount just after its last `close`](bugs/rights/lock-refused-after-its-close.md)
- [W10: a lock was refused after its holder had let go](bugs/rights/lock-refused-after-its-unlock.md)
- [A waiter for a lock was passed by a younger one](bugs/rights/lock-waiter-loses-its-place.md)
- [A lookup hid the times of a finished directory](bugs/rights/lookup-hides-a-directorys-times.md)
- [A loss did not reach the next mount in another container](bugs/rights/loss-stays-in-a-container.md)
- [A read of a lost file gave `ESTALE` instead of `EIO`](bugs/rights/lost-file-reads-as-stale.md)
- [A lost store went on showing after the loss was accepted](bugs/rights/lost-store-goes-on-showing.md)
- [A file with millions of extents stalls a mount](bugs/rights/many-extents-stall-a-mount.md)
- [H3: a mount with 140,000 open files hung after two pauses](bugs/rights/many-open-files-hang.md)
- [A reader beside a far mount waits for many round trips (open)](bugs/rights/many-round-trips-to-a-far-mount.md)
- [A mount could exit before it had recorded its last loss](bugs/rights/mount-exits-before-its-last-loss.md)
- [Two mounts showed different times for one quiet directory](bugs/rights/mounts-disagree-on-a-directorys-time.md)
- [A create gives `ENOSPC` when its mount has 65,536 rights on names](bugs/rights/name-rights-give-enospc.md)
- [Old hellos took a session back, and a healthy mount was evicted](bugs/rights/old-hellos-take-a-session-back.md)
- [An open file gave `ESTALE` after an eviction that lost nothing (half open)](bugs/rights/open-file-ends-with-an-eviction.md)
- [Long after an eviction, open files had old sizes and could be freed](bugs/rights/open-files-are-regained-slowly.md)
- [A directory's mtime left out the mount's own change](bugs/rights/own-change-missing-from-a-directorys-time.md)
- [A large answer's parts keep others waiting (open)](bugs/rights/parts-keep-others-waiting.md)
- [Polling for an absent name kept a quiet directory's times at the present](bugs/rights/polling-hides-the-times.md)
- [A new leader filled a slow link with copies of one append](bugs/rights/probes-fill-a-slow-link.md)
- [Past a million random names, creates in a directory slowed to 130 a second](bugs/rights/random-names-slow-a-huge-directory.md)
- [A holder that waited for another shard was evicted for a short cut](bugs/rights/rare-reports-shorten-the-patience.md)
- [Threads of one owner could lose a write lock, or starve each other](bugs/rights/refused-downgrade-loses-the-write-lock.md)
- [A limit on the mounts' rate evicted a healthy mount](bugs/rights/refused-mount-is-evicted.md)
- [A mount that had been replaced lost work in silence](bugs/rights/replaced-mount-loses-work-in-silence.md)
- [The watch on a long route ended before the answer could come](bugs/rights/route-watch-ends-early.md)
- [With more than three servers, a mount could circle between two](bugs/rights/search-for-a-leader-circles.md)
- [W9: an mtime that was set on a directory read as the present](bugs/rights/set-directory-time-reads-as-the-present.md)
- [A cut of just under 2 s outlasted the patience](bugs/rights/short-cut-outlasts-the-patience.md)
- [Reading a 75 KB log took 1.5 GB of the mount's memory](bugs/rights/short-pieces-pin-their-segments.md)
- [A slow greeting left sessions behind](bugs/rights/slow-greeting-leaves-sessions.md)
- [256 waiting calls stopped every query of a mount](bugs/rights/stalled-queries-block-a-mount.md)
- [With five servers, a leader that clients could not reach stayed](bugs/rights/stranded-at-a-spare.md)
- [A mount that had just become far away was evicted](bugs/rights/sudden-distance-goes-unseen.md)
- [Three holders that fail in turn keep a reader waiting (open)](bugs/rights/three-holders-in-turn.md)
- [The holder of a ticket stayed unheard for good](bugs/rights/ticket-holder-stays-unheard.md)
- [A late answer about a token left a mount connected to every server](bugs/rights/token-opens-every-connection.md)
- [Trunks were outside the buffer budget](bugs/rights/trunks-outside-the-budget.md)
- [A quiet directory went on showing the present (half open)](bugs/rights/unheard-goodbye-hides-times.md)
- [S3: a user's unlocks got the mount evicted](bugs/rights/unlocks-evict-the-mount.md)
- [L8: a mount wrote under a lock that had moved on](bugs/rights/write-after-the-lock-has-moved.md)
- [A write to a contested file starved while other programs kept the buffer full](bugs/rights/write-starves-beside-full-buffer.md)

### Shards

- [Without a policy on the bucket, a client could change shared packs and marks](bugs/shards/client-writes-under-shared.md)
- [Two mounts that rearranged directories hung each other](bugs/shards/climbs-wait-for-each-other.md)
- [Two lying clients could make a cycle within one shard](bugs/shards/cycle-beside-a-prepared-move.md)
- [H5: one dead link between two servers left transactions in doubt](bugs/shards/dead-link-leaves-transactions-in-doubt.md)
- [A killed mount's relocation stayed prepared for an hour](bugs/shards/dead-relocation-stays-prepared.md)
- [A rename gave `EINVAL` for a cycle, after the kernel had missed a move](bugs/shards/false-cycle-after-a-missed-move.md)
- [W3: a file that its directory left behind lost its order](bugs/shards/file-left-behind-loses-its-order.md)
- [An `fsync` waits for unrelated work on a shard that is away (open)](bugs/shards/fsync-waits-for-every-shard.md)
- [A full shard's limit on attributes has three gaps](bugs/shards/full-shard-and-attributes.md)
- [A shard that had just filled up refused work that a mount had answered](bugs/shards/full-shard-refuses-answered-work.md)
- [One batch from a lying client could stop every replica of a shard](bugs/shards/lying-extent-stops-the-shard.md)
- [A shard dropped its half of a committed change that no longer fitted](bugs/shards/misfit-commit-is-dropped.md)
- [P11: an overloaded server evicts healthy sessions](bugs/shards/overloaded-server-evicts.md)
- [L1: a synced rename across shards lost the file](bugs/shards/synced-rename-loses-the-file.md)
- [A rename unmounted what was below, for a cycle through a node that nobody used](bugs/shards/unused-node-feigns-a-cycle.md)
- [A valid rename was taken for a cycle](bugs/shards/valid-rename-taken-for-a-cycle.md)

### Testing

- [`deputy bench` succeeded although sessions were evicted](bugs/testing/bench-passes-over-evictions.md)
- [`deputy bench recall` hung on small servers](bugs/testing/bench-recall-hangs.md)
- [The benchmark called an eviction's loss a wrong answer](bugs/testing/benchmark-blames-an-eviction.md)
- [`deputy check` could excuse an honest mount's eviction as a liar](bugs/testing/check-excuses-an-overstep.md)
- [The checker dropped its own lock](bugs/testing/checker-drops-its-own-lock.md)
- [`deputy check` blamed the locks for its own `close`](bugs/testing/checker-ends-its-own-lock.md)
- [The simulator compared a replica that had dropped its state](bugs/testing/emptied-replica-is-compared.md)
- [Bugs that the checks found](bugs/testing/first-finds.md)
- [A guest of `make test` stalled](bugs/testing/guest-stalls-in-boot.md)
- [The judges saw neither a refused page nor an old one](bugs/testing/judges-miss-refused-and-old-pages.md)
- [`make test` failed on a fresh machine](bugs/testing/make-test-on-a-fresh-machine.md)
- [](bugs/testing/new-clusters-have-the-usual-store-lease.md)
- [No random seed caught a planted bug any more](bugs/testing/no-seed-caught-a-planted-bug.md)
- [Seeds beyond the usual range failed](bugs/testing/oracle-false-alarms.md)
- [The oracle refused a load of a store that a write then covered](bugs/testing/oracle-forgets-a-covered-store.md)
- [A test counted a recall beside a running job](bugs/testing/recall-beside-a-running-job.md)
- [A test's store waited for the mount that it had stopped](bugs/testing/store-waits-for-a-stopped-mount.md)
- [Two test suites could choose the same port](bugs/testing/suites-share-ports.md)
- [A test killed a server that had yet to answer](bugs/testing/test-killed-a-server-before-its-answer.md)
- [A test of mapped pages stopped itself](bugs/testing/test-locks-its-own-address-space.md)
- [Tests copied directories that servers were changing](bugs/testing/tests-copied-live-directories.md)
- [Tests stalled each other's disk](bugs/testing/tests-stall-each-others-disk.md)
- [Tests took a create to be lost with its write](bugs/testing/tests-took-a-create-to-be-lost-with-its-write.md)
- [The test of sudden distance fails now and then on a starved machine](bugs/testing/the-check-fails-on-a-starved-machine.md)
- [The test of unpacking failed one run in thirteen](bugs/testing/unpacking-test-counted-a-temporary-file.md)
- [Tests of jobs and mounts that could fail by chance](bugs/testing/unsteady-tests-of-jobs-and-mounts.md)
- [Tests that failed now and then, or took long](bugs/testing/unsteady-tests.md)
