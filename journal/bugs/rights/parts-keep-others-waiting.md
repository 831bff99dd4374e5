# A large answer's parts keep others waiting (open)

All were found by reading [the transfer](listing-is-one-reply.md), or by seeds with tiny parts. None has given a wrong answer.

**A writer waits for a far mount's round.** A mount that loads a large directory or file must catch up with what others change meanwhile. Once they have outrun it three times,
they wait until it has taken a whole round, however long that is. Readers used to wait with them, and no longer do.
A limit on that wait would leave two ways out, and both are worse: the far mount starves, or the rest is sent at once, and a recall that waits behind it gets the mount evicted.
Test: `sim: parts::nor_does_the_writer_that_has_outrun_it`.

**A session's transfers are not limited.** Each query has one part under way, but a session may have 256 queries. So 64 MiB and more can wait on one connection, with recalls behind them.
Each query also keeps up to two snapshots alive in the leader until its client has taken them. A client that lies can hold on to those while the tree changes, and so to memory that no removal frees, until it is evicted or the leader changes.
No cure was tried. Queries would have to take turns, without a large one holding up a small one.
Test: `shard: limits::many_large_queries_of_one_session_take_turns`.
