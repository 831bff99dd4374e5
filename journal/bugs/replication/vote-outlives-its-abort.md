# A lying client could have half of a change across shards applied

**Found by** a reader of the vetting code, and shown by a test that was expected to fail.

**Cause.** A client prepares a batch for a session that the coordinator has yet to open, and leaves. The coordinator answers "aborted", and keeps no record, since there is no such session. The client then opens it. If the participant's vote arrives only now, the commit passes.

**Fix.** The coordinator remembers the highest session for which it has done that. For sessions up to that one it takes no vote that comes unasked, and an answer to its own question is always fresh.
To keep each such abort, or to skip each such number, would let a liar fill the shard's memory.

**Test.** `liars::a_late_vote_commits_nothing_in_a_session_that_began_after_its_abort`.

**Cost.** An item in format 8's checkpoints. After such a lie, transactions of those sessions take one more round trip between the shards. A liar can make that all sessions, for good.
