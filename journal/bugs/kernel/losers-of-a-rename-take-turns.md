# Mounts that had lost the race for a name waited their turn to fail

**Found by** the simulator. Of 48 mounts, 90 ms away, that renamed one file, the last got `ENOENT` after over 5 s.

**Cause.** Each took the right to change the name, only to see that it was gone.

**Fix.** After a second, a rename or removal looks its name up beside that query (`client/src/ops/lost_races.rs`). All now end in 1.2 s.

**Cost.** A query each time that such a call's age doubles. The rights that it has asked for still pass through its mount afterwards.

**Test.** `sim: dozens_of_mounts_that_race_to_rename…`.

**What is left.** Renames that all replace one name each need their turn. The same 48 take 13.4 s, or three round trips each: `a_rename_among_many_that_replace…` is expected to fail.
