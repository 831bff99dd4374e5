# A bundled log kept memory for every sync

## How it showed

By reading. A resident pack has a part for each batch, and a [bundle](../../decisions/contents/bundles.md) lists each of those for as long as its file lived, at 200 bytes of every replica's memory and checkpoint.
A pack that is shelved alone leaves only its extent, and a log has one of those for each ten seconds. Three logs are enough to give a shard the 64 packs at which it bundles. At 20 short lines a second each, they take 1 GB a day, until the shard answers `ENOSPC`.

## The cure

When the log takes a bundle, neighbouring parts are joined if they continue each other in their only file, as their extents do. A part whose batch may yet be applied stays by itself, since a rescue finds it by that batch.
A joined part lives while its file has any of it. That keeps at most 64 KiB of dead bytes in the store for each pack.

The test is `a_bundled_log_takes_no_more_memory_for_having_been_synced_often`.

## What it leaves

A bundled extent still takes about 360 bytes, so a log that never pauses takes 3 MB a day. Logs that one mount writes by turns have an extent, and so a part, for each batch.
