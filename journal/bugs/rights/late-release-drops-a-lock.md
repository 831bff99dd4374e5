# W2: a late release dropped the next descriptor's lock

**How it showed.** With no fault, two mounts held one exclusive `flock` or `F_OFD_SETLK` lock.

**Cause.** The kernel names the owner of such a lock by a hash of its open file's address. It frees that at `close`, but sends the release only when read-ahead has ended. A new open file could have the same name by then, and the release unlocked all that the name had.

**Fix.** The client core notes through which descriptor each byte was last locked, and closing a descriptor ends just those (`Handles::take_locks_of`). The unlock spares what a call of the same owner is being granted.
The mount's own table of lockers is gone.

Naming the owner by its descriptor would mend only `flock`. A request does not say whether it is `F_OFD_SETLK` or `F_SETLK`, and a process is one owner through all its descriptors.

**Tests.** `locks::random_sequences_of_every_kind_of_lock…` keeps releases back in the kernel, and compares with tmpfs. `sim: locks::a_close_ends_what_was_locked_through_it…` has the race with the shard's answer.
The oracle knows the new rule, but no seed can show the old bug: the simulator's kernel has no locks, and the reuse of a name comes from Linux's allocator. `deputy check` has no step that keeps a release back. So the comparison with tmpfs is the judge of this class.

**Cost.** None.

**A late release also refused `LOCK_NB`** after the last `close`, since no request says that a `close` is the last. Now each `close` of a descriptor that has asked for a lock fails the read-ahead that the same thread
has started on it (`mount/src/shell/read_ahead.rs`). The kernel reads such pages again when they are needed, which is the cost. `locks::a_flock_ends_at_its_last_close_though_the_file…` failed before.

A mapping, `read` or `sendfile` that waits for such a page asks for it again, and gets no error. That was tried on Linux 7.3, and with mappings seen asleep on the page on 6.1.

**That fix left the read running** after its reply. It could later lift a shield, or mark bytes as fresh, for a page that the kernel had long had from another read. A write-back could then have undone a write, though none was seen to.
Now the read is interrupted, and the `close` waits for its reply. `locks::read_ahead_that_a_close_has_failed_does_not_go_on` failed before.

**Another thread's read-ahead still kept the lock,** and so did any after a `munmap`, of which no request tells. Now a lock is refused, on any mount, only after the holder's mount has failed the file's read-ahead.
Such a read looks just like one that its thread waits for, and to fail that would give the program an error. The thread's kernel stack tells them apart. One that has ended, or is seen to run on eight times, waits for none.
To do this at each `close` was tried first, but then every `fork` and `exec` ended its parent's read-ahead.
Tests: `locks::…though_another_thread_has_the_file_read_ahead`, `a_flock_ends_with_its_last_mapping…`, `a_flock_that_only_a_live_threads…` and `a_fault_outlasts_any_number_of_tries…`.

The cost is that a rival's refused call ends the holder's read-ahead. A lock is still refused if the mount can't see the thread, that gets no processor for a second, or the kernel holds the read back behind 1,024 others.

**Siblings, found later.** An unlock, which every `close` makes, could follow its owner's query and undo the grant. And a call that was made to ask again could leave its first grant at the shard.
[One order for queries and unlocks](refused-downgrade-loses-the-write-lock.md) mends both. `sim: locks::an_unlock_does_not_undo…`, `a_call_gets_its_lock_however_often…`, `a_process_that_is_killed_with_two_calls…`, `a_call_beside_a_close…`.
