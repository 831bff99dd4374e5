# A shard that had just filled up refused work that a mount had answered

**How it showed.** By reading, and then in the simulator. The shard refused the batch each time that it was sent, so that mount saved nothing more there, not even removals, until somebody else made room.

**Cause.** A full shard takes what its window allowed and 128 KiB more. Two records could be larger than that:

- The move of a directory to another shard has all its entries, up to 550 KB. The client checked only that the windows were open.
- Truncations ask no window, and share the record of a write before them. The shard counted all of that record as growth.

**Fix.** A directory stays where it is unless its entries fit into what is left of both windows, and 64 KiB. The shard counts only the edits that can add an extent.

**Tests.** `sim: space::a_large_directory_that_is_due_to_move_as_the_servers_fill_up_stops_nothing`, `shard: space::any_number_of_truncations_may_follow_the_last_write`.
The oracle objects to any such refusal, but no seed has directories or batches of that size.

**Cost.** With small windows, a directory with over 64 KiB of names moves later or never.
