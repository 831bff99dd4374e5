# A full shard's limit on attributes has three gaps

**Open.** Since inodes are [packed](../../decisions/shards/packed-inodes.md#when-a-row-grows), a `chmod`, a `touch` or a rename can make a tree larger. Each replica notes how many bytes its pages of inodes take when it first hears that the shard is full.
Once they have grown by half of the reserve, its clients refuse such calls. That note is in memory only, and only clients act on it. None of the gaps loses data, and each has a test that is expected to fail.

## An altered client

The leader takes every update and rename that adds no extent or name, however overfull it is. Before inodes were packed those could add nothing, so no client could take a server past its limit.

To refuse them, the leader would need each record's kind of inode, since a correct client still changes directories. It would also need an allowance for what clients have answered already.
A mistake in either would stop a correct client's stream, and with it the removals that end the shortage.

## A restart

A replica that starts, or is sent a checkpoint, takes the grown size for the size when it became full. Trees may take 60% of memory, so it takes about six such rounds of bulk changes to reach 90%.

## A replica that catches up

The opposite happens if a replica hears that the shard is full, and only then applies the creates that filled it. It counts their rows as growth. If it later leads, its clients refuse changes of attributes although none has been made.

## What would mend the last two

Both come from a note that each replica makes at a moment of its own. If the leader logged that the shard has become full, each replica would note its size at the same entry, and checkpoints could carry the note.
Leaving out the moments in which the number of inodes rose would be simpler, but mends only the third gap, and not for a missed `chown -R`.
