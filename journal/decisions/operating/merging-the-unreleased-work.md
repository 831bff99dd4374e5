# Merging the unreleased work

**The problem.** ab3137f8 had the fixes, and [73338cdf](unreleased-work.md) had the speed and nearly all the features that users were waiting for. They had parted at 2a979389.
A plain merge gave 692 conflicts in 250 files, and the worst clashes had no marker.

## The way

| Option | |
|---|---|
| Feature by feature | 73338cdf is one commit, and a third of its lines are in files that all features share. Each would be cut out by hand, in turn. Not tried |
| Keep 73338cdf, and port the fixes | There were over a thousand commits of those, and a fix that is lost shows only when data is. Not tried |
| **One merge, resolved by crate, in which the released side wins wherever both have solved one problem** | Chosen |

The released side first took the other's names for crates and files. The merge was then committed with its markers, so the commits that follow it do not build until the crates are resolved, from the lowest up.
A cluster of format 8 was recorded first, with ab3137f8's own build. The result is format 10: 73338cdf had another "7", and 9 was taken by a greeting.

The notes for each area say what was kept: [the client](merging-the-client.md), [packs](merging-the-packs.md), [servers](merging-the-servers.md), and [claims](../jobs/doubts-in-a-claim.md).

## What went wrong

- **A merge by syntax trees** cut the conflicts to 489, but it also swapped names of variables and moved lines beside them. Several crates were merged again by lines.
- **Deletions merge cleanly.** 73338cdf had removed the repeats of uploads, a bound on waiting for a starved kernel, and 27 tests, and none of that was marked. Comparing the names of both sides' tests with the result found most of it. Listing each line that one side had added, and the result lacked, found the rest.
- **A fix in the ordinary path is not in the claim's.** Requests in a claim return early. So `syncfs` and a directory's `fsync` there skipped stores through mappings, which ab3137f8 saved. Those were found by reading.
- **Documents merge cleanly too.** Four weaker promises of 73338cdf came into SEMANTICS.md unmarked, and one expected failure was relabelled as a limit.
- **Birth times entered the digest of an old log,** which could have stopped a healthy replica at the upgrade.

## What it gains and costs

[PERFORMANCE.md](../../../docs/PERFORMANCE.md) has the figures beside both parents. The gains are 73338cdf's, and its entries say what each step gave by itself.

An earlier state of the merge, 5b53697a, ran in turn with 73338cdf on a 32-core machine:

| | 73338cdf | 5b53697a |
|---|---|---|
| Farm, thousands saved a second | 490; 471; 531 | 557; 513; 405 |
| The Linux job under `deputy run`, s | 87; 100; 87 | 92; 84; 98 |
| Requests to the store for 1,000 changes | 2.2; 2.2; 2.1 | 4.6; 4.6; 5.1 |
| Processor time that the host withheld, s | 21; 123; 42 | 16; 41; 118 |

The slowest run of each is the one from which the host withheld most. The requests to the store have doubled. We expect that the [reads of shared packs](../contents/sharing-window.md) are most of that, but have not counted them apart.

**The merge is whole at 5eb830df.** There the farm is level with 73338cdf, and the Linux job takes 11% longer by the medians, where we allowed a tenth. Its `tar` and `rm` are slower, and the host withheld more from the newer build.
That is not traced. Our first suspect is the lookup that tells whether a change is a job's work on another mount, which each change in a claim now makes.

The scripts of old bugs found one more lost fix. A read from the disk cache kept a whole megabyte alive for a few bytes, so a scattered file took gigabytes again. No test in the repository had seen that, since its clusters had no disk cache.

**The last conditions were met at a8e13cab.** [Every promise held](../../measurements/new-promises-under-faults.md#after-the-last-change-a8e13cab) there. All 180 scripts of old bugs held at c3ce021d, nine of them after corrections for intended changes, such as claims and bundles.
At d552b967 the Linux job took 79 s against 73338cdf's 90, and the farm made 539,000 to 589,000 changes a second against 457,000 to 559,000.
