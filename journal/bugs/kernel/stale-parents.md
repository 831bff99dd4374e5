# An override left a cycle of parents

**How it showed.** By reading, then in a test. `inner` is moved out of `outer`, and `outer` into `inner`. The shard of `inner` forgets both. Each now takes the other for its parent.
A move into `inner` gave `EINVAL`, or climbed for ever, and a move of `inner` itself evicted its mount.

**Options.** *Taking every shard back to one moment* would give up saved work that has survived. *Ignoring parents* leaves no check for cycles. *Letting the name decide* fails where a directory has kept two names, which can make a cycle of names too.

**The rule.** A directory that is rooted keeps that name, and loses any other. One that is not takes a rooted directory that names it for its parent. `override` repeats that until nothing is left (`admin/src/parents.rs`).
A leader first recalls the directory, so no cache is stale. And a climb no longer waits for a cycle that none of its own links is in.

**Wrong guess.** That `fsck` calls each of these a wrong parent. A second name on another shard is "dangling", since the inode does not count it.

**Cost.** An override ends with a quick audit. A shard serves for a moment before its repair, and a mount that moves that very directory then is evicted.
