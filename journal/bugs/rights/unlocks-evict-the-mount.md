# S3: a user's unlocks got the mount evicted

**How it showed.** A program cut one lock into 33,000 pieces. The shard took the mount for a hostile one, and every user's unsaved work was lost.

**Cause.** The shard evicts at twice its limit on locks, and the client counted none. Locks on new files, which are taken under custody without asking, led there too.

**Fix.** The client counts the pieces on each shard. At 16,384, a lock or an unlock that cuts one gives `ENOLCK`. Pieces whose unlock has not left count too, but only make a call wait (`ensure_room` in `client/src/ops/locks.rs`).
An unlock of a whole file is never refused, and never waits.

## Everything else that a shard enforces

| Limit | Why no system call oversteps it |
|---|---|
| Twice 65,536 rights on names | Grants stop at 65,536. Sharing and narrowing made more without a count, which a long outage of the store could have taken past the limit. **Now** they stop when the client has 49,152; a recall then waits for its batch |
| 65,536 rights on names | A change gets `ENOSPC`. So did a lookup or a `stat`, which **now** get a glimpse |
| 131,072 records or 8 MiB in a handback | **Now** sealed at 2,048 records, whoever adds them ([H3](many-open-files-hang.md)) |
| The same in a batch | It is sealed at 1,024 records or 7 MiB, by an estimate from above. A relocation has at most 2,048 entries |
| 256 open queries | Calls wait for a slot. Those for locks did not, and **now** take at most half |
| Pins | No limit. One is made under a right, or narrows an earlier one |
| Hard links | No limit at the shard. The client gives `EMLINK` at 65,000 |
| Names, link targets, modes, sizes, offsets, extended attributes | The client checks each against the same constant |
| Cycles, and directories that are not empty | The client checks under its rights, and further up than the shard does |
| Inode numbers, hashes, read-ahead, early grants | The client or the leader chooses how many, not the program |
| Prepared bytes, notes, resident bytes, full servers | The batch is turned away or bounces, and the session lives |
| A missing right, another's number or pack, a wrong lane, an impossible transaction | These take a bug in the client, not a number that a program chooses |

The rows without **now** come from reading the code.

**Tests.** In `sim: limits`, `a_lock_can_be_cut_into_only_so_many_pieces…` and `locks_that_are_taken_under_custody_count_too…`. In `client`, `a_client_with_very_many_rights_on_names…`. In `shard`, `a_session_that_has_all_the_names_that_it_may…`.
The oracle did forbid the eviction, but no seed has more than a few locks.

**Cost.** The limit on locks is the mount's, so one user can use it up, and others then get `ENOLCK` on that shard.
