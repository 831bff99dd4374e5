# An outside check of the promises

The design and the documents made 73 promises at af270e7. The check was written from that list, apart from the product's own judges and from the fixes.
Three servers on loop devices, four shards and five mounts are each a process with a network of its own. 26 client
processes record every call and answer while nodes are killed, paused, cut off, moved far away, or given old and empty disks, and the store fails. The record is then held
against 40 of the promises; the check has no rule for the other 33. It caught 29 of 29 forged records, and no rule was changed.

**No synced change was lost, no sync or `close` succeeded over lost work, nothing was stale or out of order, no byte was wrong, and no inode number was reused.**
Two renames that both succeed, and `EINTR` at SIGTERM, which broke 14 and 9 of 28 runs at af270e7, did not come again.
Runs 2701 to 2713 are of 3ee42bd, which has the first batch of fixes. [The latest runs](#with-jobs-bulk-commands-and-s3) are at the end. What was reported:

| Id | Promise | What happened |
|---|---|---|
| B4 | A reader waits at most 5 s | Up to 7.7 s for a dead holder through repeated elections (2605, 2609, 2610, 2614, 2616), up to 8.5 s beside mounts 1.3 to 1.5 s away (2607, 2622, 2624, 2703, 2704), 6.2 s while three mounts and a server failed (2614), 6.2 s while two mounts were cut off from a server each and then ended (2708), and 5.6 s for a dead mount while servers were paused in turn (2710). The first two were seen at af270e7 too. All are open; the last two were not traced beyond the faults that they met. |
| D20 | A healthy mount is never evicted | 2616: a mount 1.36 s away was evicted, lost one unsaved change, and said so. As at af270e7; that build had no fix for it. With the fix, 21 storms of distance evicted nobody (2622 to 2624), and it did not come again at 3ee42bd. |
| D8, B9 | Contents are never wrong | 2602: a read of 2.2 MB returned only its first MiB, with the right bytes, as its mount ended on SIGTERM. The kernel returns the parts that were answered. Done on purpose, the next read gives `ENOTCONN` and not the end of the file, also at af270e7 and with SIGKILL. POSIX allows that. |
| D21 | No error without a cause | 2709, 2710: a `write` returned a short count, within 20 ms of its own mount's being sent SIGKILL or SIGTERM. The rule excuses `ENOTCONN` there, but no short count. The kernel sends a write in parts, and counts those that were answered. Done on purpose, the next `write` and `fsync` fail, at af270e7 too; and after SIGTERM, 15 of 15 files were just as long as the counts said. POSIX allows that. |
| D23, D26 | No call hangs; the cluster heals | 2620 and 2712 restore every disk from a backup. The shards now wait for an operator, as they should. At af270e7 they went on, and synced changes were gone. |

## Every run

Builds are optimised, with assertions. The machine has 32 cores and was overloaded by other work: the load is its mean and greatest one-minute average.
A seed fixes the storms, not the timing. The storms `cold-disk` (a power cut, then one old or empty disk), `two-restart` and `cold-store` (all servers fail while the store
is away, full or slow) were added for the new rule for cold starts. 2608 ended by a mistake in running it: the program's file was replaced under it.
6926157* is that commit before its last rebase, over fe9d072.

| Commit | Seed | Seconds | Storms | Calls | Faults | Losses | Load | Broken |
|---|---|---|---|---|---|---|---|---|
| 2cf7efb | 2601 | 200 | all | 388,237 | 50 | 7 | 86 / 102 | - |
| 2cf7efb | 2602 | 200 | all | 405,214 | 57 | 12 | 86 / 102 | B9, D8 |
| 3b86e7d | 2603 | 200 | disks, all-servers, server | 327,981 | 45 | 0 | 91 / 102 | - |
| 3b86e7d | 2604 | 200 | all | 335,406 | 56 | 13 | 121 / 150 | - |
| 3b86e7d | 2605 | 200 | all | 331,466 | 59 | 10 | 122 / 151 | B4 (7.4 s) |
| 3b86e7d | 2606 | 200 | all | 296,937 | 58 | 13 | 125 / 150 | - |
| f05e3d0 | 2607 | 200 | all | 361,136 | 53 | 13 | 344 / 447 | B4 (8.5 s) |
| f05e3d0 | 2608 | 200 | all | | | | 313 / 444 | the run did not finish |
| f05e3d0 | 2609 | 200 | all | 301,166 | 62 | 16 | 382 / 447 | B4 (7.0 s) |
| f05e3d0 | 2610 | 200 | all | 381,777 | 56 | 7 | 262 / 352 | B4 (7.7 s) |
| f05e3d0 | 2611 | 200 | all | 342,939 | 56 | 10 | 338 / 447 | - |
| f05e3d0 | 2612 | 200 | all | 334,574 | 61 | 14 | 257 / 348 | - |
| f05e3d0 | 2613 | 200 | losses, mounts, mixed | 378,169 | 73 | 27 | 262 / 299 | - |
| f05e3d0 | 2614 | 200 | all | 285,786 | 58 | 15 | 241 / 286 | B4 (7.5 s) |
| f05e3d0 | 2615 | 200 | cold-disk, two-restart, cold-store, disks | 215,187 | 52 | 1 | 241 / 286 | - |
| d873b4c | 2616 | 200 | all | 332,684 | 58 | 15 | 212 / 265 | D20, B4 (7.2 s) |
| d873b4c | 2617 | 200 | disks, all-servers, server, long-absence | 339,671 | 34 | 0 | 257 / 341 | - |
| d873b4c | 2618 | 200 | all | 317,266 | 56 | 14 | 256 / 341 | - |
| c2f5a57 | 2619 | 200 | all | 282,239 | 54 | 11 | 287 / 341 | - |
| 3b86e7d | 2620 | 5 | amnesia | 9,521 | 5 | 0 | 90 / 104 | D23, D26 |
| 3b86e7d | 2621 | 200 | cold-disk, two-restart, cold-store | 206,540 | 55 | 5 | 168 / 403 | - |
| 6926157* | 2622 | 100 | distance | 110,174 | 21 | 0 | 244 / 278 | B4 (6.7 s) |
| 6926157* | 2623 | 100 | distance | 106,844 | 20 | 0 | 244 / 278 | - |
| 6926157* | 2624 | 100 | distance | 99,949 | 19 | 0 | 249 / 278 | B4 (7.4 s) |
| 3ee42bd | 2701 | 200 | all | 221,620 | 56 | 12 | 140 / 170 | - |
| 3ee42bd | 2702 | 200 | all | 265,139 | 58 | 14 | 140 / 170 | - |
| 3ee42bd | 2703 | 200 | all | 263,880 | 58 | 15 | 141 / 174 | B4 (7.6 s) |
| 3ee42bd | 2704 | 200 | all | 239,282 | 55 | 11 | 140 / 170 | B4 (8.3 s) |
| 3ee42bd | 2705 | 200 | all | 245,497 | 55 | 15 | 140 / 170 | - |
| 3ee42bd | 2706 | 200 | all | 243,157 | 57 | 14 | 202 / 249 | - |
| 3ee42bd | 2707 | 200 | all | 225,067 | 59 | 16 | 202 / 249 | - |
| 3ee42bd | 2708 | 200 | all | 279,444 | 56 | 11 | 202 / 249 | B4 (6.2 s) |
| 3ee42bd | 2709 | 200 | all | 232,701 | 55 | 12 | 201 / 249 | D21 |
| 3ee42bd | 2710 | 200 | all | 252,709 | 57 | 8 | 202 / 249 | D21, B4 (5.6 s) |
| 3ee42bd | 2712 | 5 | amnesia | 12,814 | 4 | 0 | 147 / 170 | D23, D26 |
| 3ee42bd | 2713 | 200 | cold-disk, two-restart, cold-store | 243,780 | 51 | 4 | 201 / 249 | - |

## Other checks

| Commit | What | Load | Result |
|---|---|---|---|
| 3b86e7d | `deputy check --seed 2630 --seconds 200` | 128 / 151 | 624,491 calls, 75 faults, no violation. The longest read took 5.3 s. |
| 3b86e7d | The 72 cases that first showed the known bugs | 74 to 447 | 70 held. Not: a `stat` behind an `rm` that waits for the store (15 s); a dead holder and three elections (7.75 s). The case of the distant mount held by chance, without its fix. |
| c2f5a57 | `deputy check --seed 2631 --seconds 200` | 289 / 341 | 522,125 calls, 81 faults, no violation. The longest read took 4.0 s. |
| c2f5a57 | The 44 of those cases for lost data, wrong answers and harm by users | about 280 | All held. |
| 3ee42bd | `deputy check --seed 2714 --seconds 200` | 141 / 170 | 681,598 calls, 82 faults, no violation. The longest read took 5.4 s. |
| 3ee42bd | The 72 cases | up to 249 | 70 held. Not, as before: the `stat` behind an `rm` (15.3 s); the dead holder and three elections (7.77 s). |
| 3ee42bd | The 44 cases for lost data, wrong answers and harm by users, three more times | not noted | All held each time. |
| 3ee42bd | The case of the full Garage, twice more, and once with a longer wait | not noted | It held: nobody was evicted, and the sync succeeded. But the case does not judge the reader, who still waited 30 s after the store had room again, as at 3b86e7d. With the longer wait its `stat` gave the right size after 60.2 s, 45 s after there was room. That matches the 60 s that a silent request to the store is given, but was not traced further. With a full directory for a store it took 0.1 s. |

The only change to the program after 3ee42bd lets no later try for a lock pass an unlock that waits. After it, at 1f67994, seeds 2801 to 2810 ran side by side for 200 s with all storms, at a load of about 96.
None lost synced data or gave a wrong answer. Six broke B4: 2801 (5.7 s) and 2809 (6.0 s) with three mounts failing in turn, 2803 (6.1 s) with a killed mount and paused servers, and 2805 (5.9 s), 2808 (6.1 s) and 2810 (6.6 s) beside far mounts.

## Again at 1f67994, and with disks that hang

No rule was changed. **Nothing synced was lost and no answer was wrong.** A benchmark that fills the machine ran beside nearly all of 2901 to 2913, and other work beside all runs.
Two storms were added in a copy: a server's disk is frozen for 4 to 20 s (one, or most of them, also beside a failing mount), and no call to the store returns for 8 to 25 s.
9a04aee has the deletion of the kernel's timeouts.

| Commit | Seed | Seconds | Storms | Calls | Faults | Losses | Load | Broken |
|---|---|---|---|---|---|---|---|---|
| 1f67994 | 2901 | 200 | all | 320,653 | 55 | 10 | 142 / 185 | B4 (5.9 s) |
| 1f67994 | 2902 | 200 | all | 324,701 | 62 | 14 | 142 / 185 | - |
| 1f67994 | 2903 | 200 | all | 309,712 | 50 | 10 | 142 / 185 | B4 (6.2 s) |
| 1f67994 | 2904 | 200 | all | 313,244 | 53 | 14 | 142 / 185 | - |
| 1f67994 | 2905 | 200 | all | 313,736 | 60 | 15 | 142 / 185 | B4 (9.0 s) |
| 1f67994 | 2906 | 200 | all | 263,183 | 61 | 19 | 171 / 233 | B4 (5.8 s) |
| 1f67994 | 2907 | 200 | all | 283,738 | 54 | 14 | 170 / 230 | - |
| 1f67994 | 2908 | 200 | all | 277,735 | 54 | 12 | 170 / 230 | - |
| 1f67994 | 2909 | 200 | all | 278,979 | 48 | 5 | 170 / 230 | - |
| 1f67994 | 2910 | 200 | all | 291,799 | 53 | 12 | 172 / 233 | - |
| 1f67994 | 2912 | 200 | hung-one, hung-most, hung-mixed | 154,743 | 33 | 0 | 192 / 268 | B4 (7.7 s) |
| 1f67994 | 2913 | 200 | hung-store | 82,737 | 33 | 1 | 207 / 292 | - |
| 9a04aee | 2921 | 200 | all | 237,911 | 51 | 10 | 255 / 290 | - |
| 9a04aee | 2922 | 200 | all | 170,782 | 56 | 10 | 256 / 290 | - |
| 9a04aee | 2923 | 200 | all | 189,719 | 52 | 12 | 256 / 290 | - |

`deputy check --seed 2911 --seconds 200` at 1f67994, at a load of 136 / 185: 676,834 calls, 84 faults, no violation. The longest read took 3.8 s. The 72 cases were not run again here.

| Seed | Why the read was long |
|---|---|
| 2901 | A holder lacked the store, and was then cut off. Two seconds in, the shard changed its leader, since another mount could not reach the old one. The new leader evicted the holder 3.7 s later. Known. |
| 2903 | Three holders failed in turn, and were evicted 2.2, 4.5 and 6.2 s after the call began. Known. |
| 2905 | Three mounts were 1.3 to 1.5 s away, and one of them was removing that very name for all of the time. Nobody was evicted. Known; the single round trips were not traced. |
| 2906 | A dead holder, while its shard had four new leaders in 6 s. Known. |
| 2912 | Three times a leader's disk hung within 4 s of the others' having hung. Their slow syncs counted against them for 10 s, so it kept the lead. [New](hunt-limits.md), and it breaks D31 too. |

## After more fixes, at 547af91

Its program is that of 9743d48. No rule was changed. **Nothing synced was lost and no answer was wrong.** All these runs went side by side, beside the cases and the simulator.

| Commit | Seed | Seconds | Storms | Calls | Faults | Losses | Load | Broken |
|---|---|---|---|---|---|---|---|---|
| 547af91 | 3001 | 200 | all | 149,592 | 48 | 8 | 217 / 291 | - |
| 547af91 | 3002 | 200 | all | 166,823 | 46 | 10 | 217 / 291 | B4 (5.9 s) |
| 547af91 | 3003 | 200 | all | 174,794 | 57 | 10 | 217 / 291 | - |
| 547af91 | 3004 | 200 | all | 147,564 | 55 | 12 | 217 / 291 | B4 (6.9 s) |
| 547af91 | 3005 | 200 | all | 164,665 | 59 | 12 | 217 / 291 | - |
| 547af91 | 3006 | 200 | all | 175,529 | 54 | 11 | 217 / 291 | B4 (6.2 s) |
| 547af91 | 3007 | 200 | all | 179,002 | 57 | 10 | 217 / 291 | B4 (7.5 s) |
| 547af91 | 3008 | 200 | all | 149,287 | 57 | 12 | 217 / 291 | B4 (6.8 s) |
| 547af91 | 3009 | 200 | all | 159,866 | 48 | 10 | 217 / 291 | - |
| 547af91 | 3010 | 200 | all | 188,825 | 61 | 16 | 217 / 291 | - |
| 547af91 | 3012 | 5 | amnesia | 7,387 | 5 | 0 | 214 / 291 | D23, D26 |
| 547af91 | 3013 | 200 | cold-disk, two-restart, cold-store | 99,439 | 52 | 6 | 217 / 291 | - |

The long reads are of known kinds: beside mounts 1.4 to 1.5 s away (3002, 3006, 3007), and a killed mount while servers were paused in turn (3004, 3008). They were not traced beyond
the faults that they met. In 3012 every disk is restored from a backup, and the shards wait for an operator, as they should.

| What | Result |
|---|---|
| `deputy check --seed 3011 --seconds 200` | 265,672 calls, 79 faults, no violation. The longest read took 3.3 s. |
| The check's forged records | 29 of 29 were caught. |
| The 72 cases | **68 held.** Two broke, as before: the `stat` behind an `rm` (15.2 s); the dead holder and three elections (6.6 s). Two gave no verdict: L7 and H10, below. |
| The 44 cases for lost data, wrong answers and harm by users, twice more | All held both times, L7 too. |
| Random calls on three mounts against ext4, with faults, for 90 s | 12,006 calls, no difference. Seven mappings were refused. |
| Two mounts that take turns at a mapped file | 186 trials, none failed. |
| Stores through a mapping, under five kinds of fault | All 60 cases held. |

**L7** (holes shared after an override) stopped while it set itself up: the shared pack that it expects to shrink was gone. The log shows a change of leader at about the time of its third job.
A new leader's index is empty, so that job uploads its own bytes, and the shared pack is deleted, since nobody uses it. The failed run's store was not kept, so the setup was run alone, with the packs counted.
With the leader killed at that point, just that happened in 4 runs of 4, the remaining file read back right through a restarted mount, and `fsck` was clean. In 18 runs without the kill the pack shrank, and the file was right.
Three of those also printed an error from a mistake in the tracing script, so their store was not slowed as intended.

**H10** (a slow S3 store) could not start at 547af91, in 7 tries of 7. Its stand-in for S3 leaves `IsTruncated` out of its listings, and eee3dd1 [refused those](../../bugs/contents/error-page-counts-as-a-receipt.md).
A copy of the case whose stand-in sends the field held. Since 3c7b697 the case starts and holds as it is.

## After the fix for listings, at 3c7b697

No rule or case was changed. **Nothing was broken in ten runs**, side by side and beside the cases.

| Commit | Seed | Seconds | Storms | Calls | Faults | Losses | Load | Broken |
|---|---|---|---|---|---|---|---|---|
| 3c7b697 | 3101 | 200 | all | 267,535 | 49 | 13 | 140 / 186 | - |
| 3c7b697 | 3102 | 200 | all | 298,608 | 61 | 15 | 138 / 186 | - |
| 3c7b697 | 3103 | 200 | all | 307,952 | 54 | 10 | 138 / 186 | - |
| 3c7b697 | 3104 | 200 | all | 344,511 | 65 | 13 | 138 / 186 | - |
| 3c7b697 | 3105 | 200 | all | 270,738 | 57 | 10 | 140 / 186 | - |
| 3c7b697 | 3106 | 200 | all | 258,625 | 56 | 12 | 140 / 186 | - |
| 3c7b697 | 3107 | 200 | all | 303,191 | 58 | 14 | 138 / 186 | - |
| 3c7b697 | 3108 | 200 | all | 298,704 | 63 | 11 | 140 / 186 | - |
| 3c7b697 | 3109 | 200 | all | 287,576 | 56 | 14 | 140 / 186 | - |
| 3c7b697 | 3110 | 200 | all | 288,578 | 54 | 15 | 140 / 186 | - |

**70 of the 72 cases held**, L7 and H10 among them. Two broke, as before: the `stat` behind an `rm` (15.2 s); the dead holder and three elections (7.7 s).
The last 23 cases also ran a second time, beside the first, with the same verdicts.

`deputy up` was tried against a stand-in for S3 that gives every listing a status of 200 and one of 16 bodies. It starts on a whole listing. It refuses ten: a web page, an error, no body, a listing cut off
in four ways, one that breaks off with an error, and `IsTruncated` true with no token or an empty one. **It believes five that 547af91 refused:** an `<Error>` inside a closed `<ListBucketResult>`, or before one;
`IsTruncated` true without a token, if its tag has an attribute or a space; and a `NextMarker` with no `IsTruncated`. Such an answer passes for a whole listing. No real service is known to send one, and what harm follows was not tried.
The next commit refuses those five again, and its unit test has each. That line of code is the only one that these runs did not have.

## Again at 5767cf2

A release build. No rule or case was changed. **Nothing synced was lost and no answer was wrong.** All these runs went side by side, beside the cases and other work.

| Commit | Seed | Seconds | Storms | Calls | Faults | Losses | Load | Broken |
|---|---|---|---|---|---|---|---|---|
| 5767cf2 | 3201 | 200 | all | 225,377 | 45 | 8 | 214 / 317 | B4 (6.5 s) |
| 5767cf2 | 3202 | 200 | all | 175,769 | 43 | 12 | 215 / 317 | D51 |
| 5767cf2 | 3203 | 200 | all | 198,418 | 53 | 13 | 214 / 317 | B4 (6.9 s) |
| 5767cf2 | 3204 | 200 | all | 201,772 | 54 | 15 | 215 / 317 | - |
| 5767cf2 | 3205 | 200 | all | 204,689 | 47 | 7 | 215 / 317 | - |
| 5767cf2 | 3206 | 200 | all | 193,444 | 53 | 11 | 213 / 317 | B4 (6.4 s) |
| 5767cf2 | 3207 | 200 | all | 184,738 | 53 | 9 | 214 / 317 | - |
| 5767cf2 | 3208 | 200 | all | 173,903 | 43 | 7 | 215 / 317 | D51 |
| 5767cf2 | 3209 | 200 | all | 188,141 | 46 | 11 | 213 / 317 | B4 (7.3 s) |
| 5767cf2 | 3210 | 200 | all | 203,761 | 51 | 9 | 215 / 317 | B4 (6.2 s), D51 |

The long reads are of known kinds: beside mounts 1.3 to 1.5 s away (3201, 3206, 3209), and a killed mount while servers were paused and killed in turn (3203, 3210). They were not traced beyond the faults that they met.

**D51 is new:** a server that has been dead for 15 s loses its vote, so that another may restart. In three runs another restarted after 18 s, and shards waited for the dead one until it was brought back, a minute later.
The logs show demotions after 17.0 to 17.9 s, and for the other shards none in time. Absence is counted in ticks, and each tick is due a full period after the last one ran, so on a busy machine their delays add up.

| What | Result |
|---|---|
| `deputy check --seed 3211 --seconds 200` | 357,767 calls, 78 faults, no violation. The longest read took 4.0 s. |
| The check's forged records | 29 of 29 were caught. |
| The 72 cases | **68 held.** Two broke, as before: the `stat` behind an `rm` (15.1 s); the dead holder and three elections (9.9 s). Both cases of W4 gave no verdict. |
| The two cases of W4, twice more | All four held. |

**W4** (a stale lookup after a bounce) stopped while it set itself up. It cuts a mount off, and expects two creates to be answered from the cache; they waited. A copy that creates 2 s later, past the lease, does the same.
So did one of two runs of a copy that only paces its earlier creates differently. The trace of the other shows that the mount asks about the shared directory once a second. Most likely that fell due after the cut; the failed runs had no such trace.

[A hunt beside these runs](hunt-overrides-and-remounts.md) did find lost data and wrong answers, under faults that the check does not cause.

## Again at 8729fede

A release build. No rule or case was changed. **Nothing synced was lost and no answer was wrong.** The runs went five at a time, beside the cases and the project's own tests.

| Commit | Seed | Seconds | Storms | Calls | Faults | Losses | Load | Broken |
|---|---|---|---|---|---|---|---|---|
| 8729fede | 3301 | 200 | all | 389,048 | 56 | 11 | 89 / 115 | - |
| 8729fede | 3302 | 200 | all | 356,716 | 50 | 10 | 89 / 115 | - |
| 8729fede | 3303 | 200 | all | 345,098 | 51 | 9 | 89 / 115 | - |
| 8729fede | 3304 | 200 | all | 340,641 | 56 | 12 | 89 / 115 | - |
| 8729fede | 3305 | 200 | all | 345,554 | 52 | 12 | 88 / 115 | B4 (8.1 s) |
| 8729fede | 3306 | 200 | all | 256,979 | 56 | 9 | 118 / 133 | - |
| 8729fede | 3307 | 200 | all | 282,571 | 52 | 13 | 119 / 133 | - |
| 8729fede | 3308 | 200 | all | 257,321 | 54 | 14 | 119 / 133 | - |
| 8729fede | 3309 | 200 | all | 269,864 | 55 | 11 | 119 / 133 | - |
| 8729fede | 3310 | 200 | all | 278,891 | 59 | 11 | 119 / 133 | - |

The long read is of a known kind: a killed mount while servers were paused and killed in turn. It was not traced beyond the faults that it met.
D51 did not come again, but the load was about half of that at which it was seen.

| What | Result |
|---|---|
| `deputy check --seed 3311 --seconds 200` | 609,363 calls, 82 faults, no violation. The longest read took 3.8 s. |
| The check's forged records | 29 of 29 were caught. |
| The 72 cases | **71 held.** One broke, as before: the dead holder and three elections (7.85 s). The `stat` behind an `rm` now takes 0.03 s. |
| The 44 cases for lost data, wrong answers and harm by users, twice more | All held both times. The second run overlapped the end of the 72, and the third. |
| Six cases from [the hunt](hunt-overrides-and-remounts.md), once each | All held: zeros after an override; a session brought back by an override, and by a restore within the marks' lag; a loss in a container, and after a move; a moved and read-only mount. |
| P2 again, beside P2 at 5767cf2 | Both held. See below. |

**P2 held, but at less than its full size, because creates in a shared directory have become slower.** It makes 500,000 long names there, for at most 300 s, and then another mount lists them.
Earlier builds made them all in 47 to 112 s. This one had made 283,871 when the time was up. Run again side by side, at a load of about 45, 5767cf2 made all in 124 s (4,000 a second), and this build 371,944 in 300 s (1,240 a second).
It was traced for 4 s of those. The daemon reads the caller's system call from `/proc`, and then its path from its memory on another thread, as [the look-ahead](../../bugs/kernel/stat-waits-behind-another-call.md) does.
That is most likely the cause; no build without it was tried.

## Again at 3cdf2df

Seeds 3401 to 3410, 200 s each with all storms, all at once, at a load of about 220. Nothing synced was lost and no answer was wrong.
3403, 3405 and 3410 broke B4 (6.0, 7.6 and 6.5 s), beside a killed mount and faults of servers. They were not traced, and their counts of calls were not kept.

## At 3cdf2df7, with more requests and faults

A release build. **In no record was synced data lost or an answer wrong.** Seeds 4101 to 4110 are the check as it was, five at a time.
The rest are of a copy that loosens no rule, and has new ones for D7, D16, D43, D44 and operators' commands. It caught 35 of 35 forged records.

- Its new requests: stores through mappings, `O_DIRECT`, synchronous writes, `RWF_APPEND`, holes, `splice`, `sendfile`, ACLs, every kind of lock, running programs, and from 4206 on old descriptors. "focus" has more of them.
- Its "new" storms, which are also in its "all": clock jumps, signals, frozen and damaged disks, dead links, a hidden leader, a cold start with an old disk, an override, adding and removing servers, a hung store, and `fsck` under load. From 4207 on there is `double`: mounts pile up work, and fail just as the servers do.

| Commit | Seed | Seconds | Storms | Calls | Faults | Losses | Load | Broken |
|---|---|---|---|---|---|---|---|---|
| 3cdf2df7 | 4101 | 200 | all | 294,058 | 54 | 12 | 105 / 174 | - |
| 3cdf2df7 | 4102 | 200 | all | 299,305 | 55 | 12 | 105 / 174 | - |
| 3cdf2df7 | 4103 | 200 | all | 286,963 | 54 | 11 | 105 / 174 | - |
| 3cdf2df7 | 4104 | 200 | all | 293,790 | 61 | 10 | 105 / 174 | - |
| 3cdf2df7 | 4105 | 200 | all | 299,553 | 50 | 10 | 105 / 174 | B4 (7.2 s) |
| 3cdf2df7 | 4106 | 200 | all | 253,548 | 54 | 10 | 154 / 193 | - |
| 3cdf2df7 | 4107 | 200 | all | 223,328 | 59 | 9 | 154 / 193 | - |
| 3cdf2df7 | 4108 | 200 | all | 237,544 | 61 | 16 | 154 / 193 | - |
| 3cdf2df7 | 4109 | 200 | all | 237,237 | 48 | 10 | 154 / 193 | - |
| 3cdf2df7 | 4110 | 200 | all | 253,780 | 54 | 10 | 154 / 193 | - |
| 3cdf2df7 | 4201 | 60 | new | 115,384 | 22 | 5 | 148 / 156 | - |
| 3cdf2df7 | 4202 | 200 | new | 445,006 | 54 | 7 | 150 / 193 | - |
| 3cdf2df7 | 4203 | 200 | all, focus | 249,671 | 38 | 3 | 149 / 193 | - |
| 3cdf2df7 | 4204 | 200 | new, focus | 314,431 | 46 | 6 | 152 / 200 | - |
| 3cdf2df7 | 4205 | 200 | all | 416,770 | 49 | 7 | 153 / 200 | - |
| 3cdf2df7 | 4206 | 120 | losses, mounts, mixed, all-servers, store, starved; focus | 171,845 | 37 | 7 | 180 / 192 | - |
| 3cdf2df7 | 4207 | 200 | double | 273,246 | 78 | 24 | 209 / 274 | D21 |
| 3cdf2df7 | 4208 | 200 | double, focus | 231,456 | 90 | 20 | 210 / 274 | D20 |
| 3cdf2df7 | 4209 | 200 | double, losses, distance, starved | 305,257 | 70 | 12 | 207 / 274 | - |
| 3cdf2df7 | 4210 | 200 | double | 372,799 | 86 | 28 | 83 / 122 | B4 (8.7 s) |
| 3cdf2df7 | 4211 | 200 | a mistyped list | | | | 74 / 79 | the run did not finish |
| 3cdf2df7 | 4212 | 200 | new, focus | 294,349 | 59 | 9 | 176 / 215 | D21 |
| 3cdf2df7 | 4213 | 40 | clocks (the logs show the jumps) | 78,472 | 28 | 0 | 136 / 145 | - |
| 3cdf2df7 | 4301 | 200 | all | 299,179 | 59 | 16 | 123 / 215* | B4 (6.2 s) |
| 3cdf2df7 | 4302 | 200 | new | 225,999 | 46 | 5 | 123 / 215* | - |
| 3cdf2df7 | 4303 | 200 | new, focus | 186,726 | 47 | 10 | 123 / 215* | - |
| 3cdf2df7 | 4304 | 200 | double | 307,573 | 82 | 23 | 123 / 215* | B4 (9.8 s) |

\* Over all four and the scenes, three at a time. In 4208 three of 126,452 registers had too many possible orders to decide.

| Seed | What happened |
|---|---|
| 4208 | A mount 1.33 s away was evicted 5.4 s after a power cut had ended, and lost nothing. That did not repeat, but led to [an eviction that did](../../bugs/replication/lead-handed-back-too-soon.md). |
| 4207, 4212 | A `write` returned a short count as its own mount was evicted, or ended on SIGTERM. As in 2709 and 2710, POSIX allows that, and the rule was left as it is. |
| 4105, 4210, 4301, 4304 | Long reads of known kinds, not traced beyond the faults that they met: a mount 1.47 s away; a far mount, three that failed, and four elections; a killed mount while servers were paused in turn; a far mount, three that failed, and a frozen disk. |

Thirty *scenes* are for promises that need a fault of an exact shape. Each is judged by its own assertions.

| What | Load | Result |
|---|---|---|
| `deputy check --seed 4111 --seconds 200` | 153 / 200 | 605,038 calls, 84 faults, no violation. The longest read took 4.6 s. A first start without a directory only printed the usage. |
| The first check's forged records | 9 | 29 of 29 were caught. |
| The 72 cases | 154 / 200 | **71 held.** One broke, as before: the dead holder and three elections (7.67 s). P8 held, but a lookup in it took 5.99 s. P2 made all its 500,000 names, in 162 s. |
| 26 scenes, first try | 123 to 193 | In 11 the load's reader died of a mistake in the script. One also hung on descriptors that the script had passed on, and was killed. Both mistakes were mended. |
| Those again, and two more | 139 to 200 | As in the next row. |
| All 30 scenes | 123 / 215 | **25 held.** New: the far mount's eviction (D20), and a `read` after a loss gave `ESTALE` for `EIO`. The other three show known issues: B3, B4 (three holders, 6.8 s), B5, D9, D13, D16, D19, D21 and D27. |
| 4,000 clients replay 10 million changes through two crashes, alone | 243 / 271 | Held. |
| Changes of servers under load, seeds 4221 and 4301 | 181 / 192; 123 / 215 | Held: 19 and 11 changes; 19,570 and 20,773 synced files. |
| Full disks under load, seeds 4222 and 4301 | 194 / 254; 123 / 215 | Held. |
| A far mount and a restart, at 23 settings | 75 to 160 | Evicted in 15 tries of 16 if it was 1.3 to 1.5 s away and its leader was back within a second. Never otherwise. |

Not checked: a real old kernel, suspension, lying clients, an older build, a mapped file whose size another mount changes, and flat memory under long churn.

## Again at daa708a

A release build. **In no record was synced data lost or an answer wrong.** Seeds 4301 to 4310 are the check as it was, five at a time; above, 4301 to 4304 were runs of the copy. Seeds 4321 to 4324 are of the copy, all at once.

| Commit | Seed | Seconds | Storms | Calls | Faults | Losses | Load | Broken |
|---|---|---|---|---|---|---|---|---|
| daa708a | 4301 | 200 | all | 190,327 | 54 | 9 | 197 / 272 | - |
| daa708a | 4302 | 200 | all | 190,258 | 57 | 10 | 200 / 272 | - |
| daa708a | 4303 | 200 | all | 181,957 | 56 | 16 | 198 / 272 | - |
| daa708a | 4304 | 200 | all | 193,347 | 56 | 14 | 197 / 272 | - |
| daa708a | 4305 | 200 | all | 231,034 | 56 | 14 | 200 / 272 | - |
| daa708a | 4306 | 200 | all | 199,106 | 52 | 14 | 249 / 321 | B4 (5.8 s) |
| daa708a | 4307 | 200 | all | 186,395 | 58 | 11 | 248 / 321 | - |
| daa708a | 4308 | 200 | all | 217,514 | 55 | 10 | 248 / 321 | - |
| daa708a | 4309 | 200 | all | 200,984 | 53 | 11 | 247 / 321 | - |
| daa708a | 4310 | 200 | all | 229,452 | 54 | 12 | 246 / 321 | - |
| daa708a | 4321 | 200 | all | 293,744 | 47 | 9 | 165 / 190 | - |
| daa708a | 4322 | 200 | new | 268,037 | 64 | 12 | 165 / 190 | - |
| daa708a | 4323 | 200 | new, focus | 201,529 | 47 | 6 | 165 / 190 | - |
| daa708a | 4324 | 200 | double | 327,119 | 108 | 25 | 165 / 190 | - |

In 4306 an `open` waited beside one mount that was 1.50 s away. That is a known kind, and was not traced.

| What | Load | Result |
|---|---|---|
| `deputy check --seed 4311 --seconds 200` | 188 / 266 | 321,388 calls, 79 faults, no violation. The longest read took 2.8 s. |
| Forged records | 52; 186 | 29 of 29 were caught, and 35 of 35 by the copy. |
| The 72 cases | 209 / 321 | **69 held.** One broke, as before: the dead holder and three elections (6.74 s). S6 and the far case of W4 gave no verdict. P8 held, but a lookup in it took 5.65 s. P2 held, but had made only 499,037 of its 500,000 names after its 300 s. |
| The 44 cases of L, W and S, twice more | 254 / 321; 200 / 264 | 43 held each time. S6 gave no verdict. |
| W4 twice more and S6 once, beside 3cdf2df7 | about 250 | All four of W4 held on each build. S6 held only at 3cdf2df7. |
| P2 and H5 once more, beside 3cdf2df7 | 143 / 174 | Held on both. P2 made all its names in 203 s, against 198 s. H5 made its 141,000 commits in 220 s, against 175 s; among the 72 it had taken 450 s. |

**S6** (silent connections) now stops as it sets itself up, in four runs of four. It expects the socket to be alone in `/run/deputy-mounts`, where [a lock](../../bugs/operating/second-mount-covers-the-first.md) now lies too. A copy that differs only in picking out the socket held, in its one run.

**W4** stopped in one run of five of its far case, as it has before: two creates on a mount that it had cut off waited. The trace shows that mount asking about the shared directory once a second, and the next time fell due just after its last reply. That is most likely the cause.

Not run again: the scenes, and the changes of servers and full disks under load that are outside the record.

## Again at 3e6de30

A release build. **The storms lost nothing that was synced and gave no wrong answer. But a race with no fault loses a synced write, more often than at 3cdf2df.**
Seeds 4401 to 4410 are the check as it was, 200 s each with all storms, all at once, at a load that rose from 47 to 225.

| Seed | Calls | Faults | Losses | Broken |
|---|---|---|---|---|
| 4401 | 289,147 | 54 | 8 | - |
| 4402 | 304,256 | 51 | 8 | B4 (6.7 s): two far mounts |
| 4403 | 324,548 | 57 | 13 | B4, twice (6.4 s): a killed mount while servers were paused in turn |
| 4404 | 338,452 | 62 | 14 | - |
| 4405 | 307,753 | 58 | 13 | - |
| 4406 | 282,235 | 62 | 13 | - |
| 4407 | 282,507 | 55 | 16 | B4, twice (6.8 and 5.7 s): a far mount; a killed mount while servers were killed in turn |
| 4408 | 314,888 | 56 | 9 | - |
| 4409 | 295,049 | 57 | 8 | B4 (6.5 s): two far mounts after a blackout |
| 4410 | 290,442 | 53 | 10 | - |

The long reads were not traced beyond the faults that they met. All 44 cases of the kinds L, W and S held, at the same load.

**The race.** Mount b cuts a file from 1,000 bytes to 100, and syncs. Then a writes 10 bytes at 2,990, and syncs. Meanwhile one process on a keeps reading byte 0, and another keeps calling `fstat`.
Every call succeeds, and b reads zeros for the 10 bytes. These are the writes that were lost, on Linux 7.3:

| The reader | The writer's descriptor | 3e6de30 | 3cdf2df |
|---|---|---|---|
| A mapping | `O_RDWR` | **65 of 1,414** | 15 of 1,437 |
| `pread`, with no mapping at all | `O_RDWR` | **14 of 1,429** | 0 of 1,515 |
| A mapping | `O_RDWR`, written through before | **1 of 423** | 0 of 407 |
| `pread` | `O_WRONLY` | 0 of 1,285 | 0 of 1,307 |
| A mapping | `O_WRONLY` | 0 of 445 | not run |
| None, or a second `fstat` | `O_RDWR` | 0 of 1,084 | not run |
| Six such settings, without the process that calls `fstat` | either | 0 of 871 | not run |

So the bug is old, but it has become four times as likely, and no longer needs a mapping. The first two rows are three runs of each build, of which two were side by side.
The likely cause is the doubt that [the last page's fix](../../bugs/kernel/last-page-loses-bytes.md) raises, which has the next `stat` start a round. No build without it was tried.

**Random calls on one mapped file from two mounts** ran for 90 s in each of two modes. With pages at the old end avoided, 283 files were right. Without that, one of 273 was wrong (seed 440213):
after b had made the file longer, and a had stored below the old end and raised its size with `fallocate`, a load past the old end gave a wrong byte. That seed fails in the same way when run alone, and at 3cdf2df too.

**Afterwards** that guess was tried, and proved wrong. The cause was [a question to the kernel](../../bugs/kernel/cut-zeroes-a-later-write.md), and without it the race is about as rare as at 3cdf2df. The check was not run again after those two small changes.

## With jobs, bulk commands and S3

**In no finished run was synced data lost or an answer wrong. Some reads waited too long.** The list has 14 more promises, for jobs, claims, quotas, the disk cache, bulk commands, moves, added shards, revocation and upgrades.
No rule was loosened. The check now has these beside its recorded load:

- Jobs under `deputy run` on four mounts, and the same work without a job on two. Each writes, unpacks, clones and removes trees, and does the same to a twin on a local disk. Another mount compares the two before a sync, after the end, and after a power cut.
  Four jobs in nine are killed, paused or forced out. Half must stop exactly at a limit of files.
- Shards are added, by a command that may be killed. Disk caches are overwritten, cut and deleted; those count among the faults. One more mount is revoked.
- "Garage" keeps the contents on three nodes with three copies, which are killed and paused. No key may get two PUTs. "Upgrade" runs its first ten seconds on 46539c7.

With a wrapper that spoiled clones, removed results, raised limits and skipped the revocation (seed 10717), the new rules reported each.
The builds are test builds; the last two also had the changes to tests of 53e5493b and 07fa3a50. The machine's load reached 150 and more.

| Commit | Seed | Seconds | Kind | Calls | Faults | Losses | Broken |
|---|---|---|---|---|---|---|---|
| d3d7af37 | 10701 | 200 | the check as it was | 536,529 | 51 | 9 | B4 (7.1 s), D22 (8.0 s) |
| d3d7af37 | 10711 to 10714 | 50 | Garage; upgrade | | | | did not finish |
| d3d7af37 | 10715 | 50 | Garage, few storms | 12,078 | 20 | 1 | - |
| d3d7af37 | 10716 | 50 | directory, upgrade | 82,299 | 30 | 5 | - |
| d3d7af37 | 10718 | 200 | Garage | 91,545 | 75 | 9 | B4 (6.3 s) |
| d3d7af37 | 10719 | 200 | directory | 147,189 | 82 | 10 | B4 (7.0 and 5.8 s) |
| 524013ae | 10801 | 200 | directory | 172,729 | 91 | 7 | - |
| 524013ae | 10802 | 200 | Garage | 76,949 | 88 | 9 | - |
| 524013ae | 10803 | 200 | directory | 175,704 | 70 | 13 | - |
| 524013ae | 10804 | 200 | Garage | 87,596 | 79 | 10 | - |
| 524013ae | 10805 | 200 | directory, upgrade | 211,002 | 82 | 10 | B4 (5.9 s) |
| 524013ae | 10806 | 200 | Garage | | | | did not finish |
| 524013ae | 10807 | 200 | directory | 183,773 | 90 | 11 | - |
| 524013ae | 10808 | 200 | Garage | 99,767 | 70 | 9 | B4 (6.2 s) |
| 524013ae | 10809 | 200 | directory | 173,694 | 70 | 9 | - |
| 524013ae | 10810 | 200 | Garage | 103,430 | 77 | 10 | - |
| 7b278fac | 10811 | 200 | directory | 173,558 | 77 | 8 | - |
| 7b278fac | 10812 | 200 | Garage | 74,328 | 60 | 8 | - |
| 7b278fac | 10813 | 200 | directory | 180,085 | 78 | 9 | - |

All long reads but two were beside mounts 1.3 to 1.5 s away. The one of 5.8 s met a killed mount and servers that failed in turn. In 10701 a listing of saved names waited out an outage of the store, while one server was hidden from all mounts. None was traced further.

The unfinished runs were mistakes of the check. In 10711 to 10714 it put mount points on a shared mount, with a `/run` or a PID namespace of its own, and the mounts rightly refused to start.
The record of 10712 ends in mid-upgrade, so the judge takes calls on the bare mount points for lost work. In 10806 Garage's restarted nodes did not find each other within 30 s; the check now connects them.

**Not covered:** the balancer gave no order in any run, so nothing moved by itself. Nor were `--keep`, a rolling upgrade, several writers at a quota's limit, or the order of changes within a claim judged.

| Commit | Cases | Result |
|---|---|---|
| d3d7af37 | The 72, as they were | **62 held.** Seven call `override` without `--stopped`, which it now needs; with that option all seven held. Both of W4 hung as they set themselves up. The dead holder and three elections took 6.45 s. |
| d3d7af37 | Copies of W4 and L7 with a changed setup | All three held. |
| 524013ae | The 72 with that option, and those three copies | **71 of 75 held.** W4 hung as before. H5 did not end in its 600 s; at d3d7af37 it had taken 591 s. The case of the three elections stopped when it found no leader to kill; run again, it broke, with 6.59 s. |
| 7b278fac | 44 of those for lost data, wrong answers and harm by users, with the copies in place of W4 | All held. |

### Two excuses taken from the simulator's oracle

It let any link of a nameless file give `ENOENT`, and let an `EDQUOT` among several writers rest on every file that the tree had ever had.
Now the maker's link must succeed while it has the file open, and only files since all was last saved count. No bug was planted against either rule.
In 3,000 seeds with quotas neither objected. Seed 1000000000542 failed by the unchanged rule on waits, with a slow lookup that was not traced. Three more batches of seeds were stopped by their time limits, with no other failure.
