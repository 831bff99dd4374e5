# One read of a fragmented file stalled a mount (S4)

**How it showed.** A user wrote every other byte of 256 KiB and read it back. The read held the core's lock for many seconds, and the mount was evicted with other users' work.

**Cause.** Three quadratic loops. The driver searched all pieces after each that arrived. The core searched all answers for each piece, and planned the whole read again after each 4,096.

**Fix.** The driver keeps its place and a count, and has at most 1,024 fetches of a read under way. The core sorts the answers, and asks for all that one plan lacks before it plans again.

**Tests.** `sim: small_writes::a_read_of_more_pieces_than_one_query_holds_is_not_planned_again_for_each` counts plans, and `driver: a_read_of_many_pieces_looks_at_each_once_and_fetches_few_at_a_time` pieces.

**Cost.** None measured. A plan is still linear in the pieces of one read, a million at most.

**Alike.** A mount that got back a file which it has open for mapping put every extent into a set of ranges, and took each unchanged one out again. For three million that is about two seconds. It is now one pass over both lists.
That pass is still linear in one file's extents, [which nothing limits](many-extents-stall-a-mount.md).
