# Small synced appends filled a disk of the planned size (P4)

**How it showed.** With no fault and some fifty files, appends of 30 kB with `fsync` gave `ENOSPC`, for minutes, even after every file was removed.

**Cause.** A shard kept up to 96 MiB of resident packs, whatever its servers could hold. They are in its log and checkpoints, but counted neither in a server's room nor in the size by which a checkpoint falls due. So a checkpoint
that was full of shelved packs was never replaced.

**Fix.** They count in both. That alone would only make `ENOSPC` come sooner, so they also give way: each server tells the leaders what they may take (`Headroom::resident_bytes`), which is half of the room that the trees leave. Past two thirds of that a
leader shelves, and past all of it clients upload their small writes.

**Tests.** `resident_packs_are_counted_and_kept_to_what_a_disk_of_the_planned_size_holds`, `a_shard_on_small_servers_is_crowded_and_shelves_sooner`, and `a_shard_whose_resident_packs_are_shelved_is_smaller`.

**Cost.** On small servers more small syncs wait for the store: at the least planned disk a shard keeps about 10 MiB. Servers' reports have a new field.
Each session learns that a shard is crowded only from its next confirmation, so hundreds that write at once can overshoot. Then writes fail until the packs have closed and been shelved, some 15 s.
