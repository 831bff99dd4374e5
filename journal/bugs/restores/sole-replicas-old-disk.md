# An old disk of a shard's only replica took that shard back

**Found by** a tester of the operator's tools.

**How it showed.** Beside a full store, a shard grew from one replica to three. The first server returned with a backup, and began an era alone. The two current replicas stood aside, and synced files were gone.

**Cause.** A starting replica asks only the servers that its disk knows, here none. Only the marks could object, and a full store takes none.

**Fix.** A sole voter gives no other server a vote until it has read a mark of an entry by which its placement has others. Any disk that would ask nobody then falls short of the marks.

**Test.** `replica: moving::a_sole_voter_stays_alone_…`

**Cost.** Such a move takes a second or two more, and waits while the store is full or away. The shard serves meanwhile.
