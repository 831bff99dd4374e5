# A full shard's limit on attributes has three gaps

**Two are open.** Since inodes are [packed](../../decisions/shards/packed-inodes.md#when-a-row-grows), a `chmod`, a `touch` or a rename can make a tree larger. Each replica notes how many bytes its pages of inodes take when it first hears that the shard is full.
Once they have grown by half of the reserve, its clients refuse such calls. That note is in memory only. None of the gaps loses data, and each open one has a test that is expected to fail.

## An altered client

The leader took every update and rename that adds no extent or name, however overfull it was. Before inodes were packed those could add nothing, so no client could take a server past its limit.

**Fixed.** A correct client that has heard of it makes no such record at all, unless it is for a directory. So the leader looks the inode up, and counts the others against an allowance beside the window's: the most credit that it gave before the shard was overfull, and 256 more.
Charging a session for the bytes that its batches really added was dropped. A page that is packed anew grows by itself, and the refusal would come only after the batch.

The expected failure had asked for less than 1 MiB of growth from 50,000 records. No server could give that, since the client had a credit of 65,536, and a correct one may have answered as many. Its replacement counts records, and has the leader take the credit and at most 300 more.

## A restart

A replica that starts, or is sent a checkpoint, takes the grown size for the size when it became full. Trees may take 60% of memory, so it takes about six such rounds of bulk changes to reach 90%.

## A replica that catches up

The opposite happens if a replica hears that the shard is full, and only then applies the creates that filled it. It counts their rows as growth. If it later leads, its clients refuse changes of attributes although none has been made.

## What would mend the last two

Both come from a note that each replica makes at a moment of its own. If the leader logged that the shard has become full, each replica would note its size at the same entry, and checkpoints could carry the note.
Leaving out the moments in which the number of inodes rose would be simpler, but mends only the third gap, and not for a missed `chown -R`.
