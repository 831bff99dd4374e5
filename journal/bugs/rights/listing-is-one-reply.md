# A mount that lists a huge directory is evicted

**How it showed.** With no fault, a mount listed 2 million names of 255 bytes, was evicted by another shard, and loudly lost a change. At 1 million it held. The machine was very busy.

**Cause.** A listing was one reply, on the connection that all of a server's shards share. It was encoded and decoded in one piece, and recalls and renewals waited meanwhile.
So was a directory's grant, and [a file's](many-extents-stall-a-mount.md). It also [took the servers' memory](listings-ignore-the-memory-limit.md), and [set a limit on a directory](huge-listing-never-ends.md).

**Fix.** Entries or extents that take over 256 KiB go *ahead* of their answer, in parts (`shard/src/leader/transfer.rs`). The client asks for each, and builds a copy that belongs to its query.

- The first round sends a snapshot. The client has no right yet, so nothing can be recalled from it, and the holders keep theirs. They are asked to flush, so that a dead one is waited out meanwhile.
- Then the query is decided as ever. Once its right is free, a second round sends what has changed. Snapshots share their memory, so finding that is cheap.
  If it takes several parts, later writers wait for 0.2 s, and from the fourth round on for the whole round. Readers never do. A client that stops asking loses that place, and not its session.
- The answer follows the last changes directly, and has the copy put back into it. So every rule about the order of grants, recalls and releases holds as it did.
  It says how many parts it follows, and a client that has counted otherwise asks again.
- A glimpse is settled first, and waits for its parts. It is one snapshot, so a listing shows one moment.
- Parts double up to 1 MiB while that makes them hardly slower, and shrink again if it does.

What a client has not asked for is limited in bytes too: a range of names to 1 MiB, a whole directory likewise unless the client is working through it, and read-ahead to 2 MiB. That last could reach hundreds of megabytes of extended attributes.

**What was not chosen.** Sending the grant first and its bulk afterwards. A recall would then have to wait for the parts, or void them, and two mounts that take turns would void each other's for ever.

**Tests.** `shard: limits::a_large_listing_comes_in_parts` and `what_is_read_ahead_is_small…`, `sim: parts::*`, and those in `proto/src/parts.rs` and `transfer.rs`. A seed's first part has 1 to 200 bytes, on any network, and the fuzzer's has 20.

**What the seeds found.** In a first version, a listing that had flushed one writer began its first round, and later took a glimpse on the strength of that flush, though other writers had got in. Such a listing now starts over: `a_listing_does_not_go_by_a_flush…`.
An `open` waited for over 6 s behind a far client's second round. And a listing passed that limit among two elections and a dead holder,
because nobody was asked for anything until its first round had ended. Both causes are gone: `a_reader_does_not_wait_for_a_far_client…`, `a_dead_holder_is_waited_out_while_the_parts_go`.

**Cost.** Two messages and a field (wire version 5). A flush for each holder of a large inode. A round trip for each part, so a mount that is a second away gets 1 MiB a second. Entries are inserted one by one at both ends. A transfer starts again after an election or a lost connection.
A directory of over 1 MiB goes by names until a client has missed several times, where the limit was 65,536 entries. A file's extents take one more allocation for each leaf.

**Many at once.** Each query was limited, but not a session's 256 together: `many_large_queries_of_one_session_take_turns` had 64 MiB ahead of the next recall. Taking turns among transfers alone would not do, since an answer just short
of a part, what is read ahead, and resident bytes have no parts, and nothing acknowledged them. So the leader counts all that it sends a session, and a *bookmark* follows each 512 KiB, which the client returns (`shard/src/leader/unread.rs`).
With 2 MiB unread, queries about inodes of over 8 KiB wait their turn, oldest first, and nothing is read ahead. Such a query keeps no place in its queue, so a client that stops reading holds up nobody.
It costs a mount that is a second away all but 2 to 4 MiB a second from each shard. The limit is for each shard, though a server's shards share a connection.

**What is left.** [Some waits are long](parts-keep-others-waiting.md). After five rounds, the rest goes at once. It takes a mount whose own changes to that directory outrun its link, or one that keeps pausing beside a busy writer.
Taking a grant into the cache, and dropping it, are still a pass over its leaves, and over its extents if the file is mapped.
