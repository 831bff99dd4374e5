# Packing inodes and entries

**Problem.** Memory set the number of servers: the farm needs 34 cores and 625 GB. A replica took 147 bytes for a file and set aside 245. The goals were 55 and 85.
[An earlier attempt](../operating/room-for-the-farm.md) had stopped at the objection that any `chown` can undo a saving, and that a full server can't refuse one.

## Options

| | Bytes for an inode | |
|---|---|---|
| One block for each directory, with names and attributes together | 52, in a model without rights, lookups or later changes | Not built. Nearly every rule finds an inode by its number, so blocks need an index by number too. A rename or a hard link must take a file out of its block, and each check would have two forms |
| Pack pages only once they are idle | The same at rest | Not built. Its count would depend on when each replica got round to it, and a farm's trees are never idle for long |
| Columns of a fixed width in each page | Guessed: two fewer | Not built. One outlier widens a column for 64 files, so one call could add 400 bytes |
| **Always pack, and pack names and inodes apart** | 43 counted for the farm's trees | Chosen |

The table of inodes and a directory's leaves were each behind a narrow interface already. So the packed form lies wholly below the rules, and those changed only in that `get` returns a value.
There is no second form to convert to, and no step that packs in the background. [The design note](../../../docs/design/memory.md) has the layout.

We had expected to need shared prefixes of names, and packed directories. Neither was needed for the goal. They are the next 4 and 4 bytes.

A row names its pack by a difference, and not by an index into a list of the page's packs. After a thousand seconds of revisions each file of a page is in another pack, and a list would cost 14 bytes for each.

## What it gains

| For an inode, on one replica | Before | After |
|---|---|---|
| Counted: the farm's trees, with contents (1.4 million inodes) | 147 | 42.7 |
| Counted: the same, empty (20 million) | 147 | 37.1 |
| Resident there: the whole process, without huge pages | 143 to 150 | 42.0 |
| Counted: Linux 6.1, by `tar` through a mount | 147 | 49.3 |
| The same after `chown -R`; and then a `touch` of each file, in random order | 147 | 56.8; 56.9 |

Set aside is the count over 0.6: 71 bytes for the farm, and 82 for Linux. The figures before are the earlier attempt's.

A checkpoint now has pages and leaves as they are, and so can't be larger than the count. That removed the separate bound, and the rows that checkpoints had for themselves.
Digests go over plain inodes and entries, since replicas that began from different old checkpoints may have different models.

## What it costs

The `namespace` crate alone, with 3 million inodes, in ns of one thread. Three runs in turn on a busy machine, so only the second and fifth rows differ by more than the noise, and the fifth barely.

| | Before | After |
|---|---|---|
| Create, with names in random order | 285; 460; 495 | 402; 402; 376 |
| Look up a name and its attributes, among 4,000 | 120; 136; 132 | 184; 180; 168 |
| The same among all | 1,292; 1,416; 1,352 | 1,480; 1,360; 1,432 |
| Encode, decode and read a listing, for an entry (23 bytes before, 18 after) | 48; 47; 53 | 32; 49; 58 |
| `chmod` of a random file | 807; 800; 760 | 816; 992; 1,100 |
| Unlink of a random file | 823; 964; 876 | 748; 908; 948 |

A lookup that reaches a server costs it about 10 µs in packets, so 45 ns more is no reason to keep a plain form. The benchmarks `recall`, `shared` and `replay` were not timed.

## When a row grows

A `chmod`, a `touch` or a rename can add up to about 60 bytes to a row. The options for a full server:

| | |
|---|---|
| Count each row at its largest | That is 110 bytes, and 185 set aside |
| Refuse those calls as soon as it is full | `chmod` and `mv` have always worked then, and people need them to clean up |
| Refuse them at a second limit on the server's memory | Creates that were answered already can carry a server past any such limit. `chmod` would then fail for no fault of its own |
| **Let them grow pages by half of the reserve, and then refuse them** | Chosen. Only what they add counts against them, and each removal gives it back |

Directories stay whole, so `rm -r` and the `chmod` that it may need never fail. The bits that a grant changes have a fixed place in a row.

Three things are not bounded by that half. A file that gets another writer takes up to six bytes more. A file that loses one of several names takes up to 21 more, and frees its entry.
And a shard does not check that a client obeys: a modified one could make a full tree about twice as large. A record of an update says neither which kind of inode it is for nor which call it is from, and a shard that
refused one from a correct client would stop that client's removals too. A restart of a full replica also gives it a new half.

## A wrong guess

A page tried a new model whenever its rows had grown by a quarter. We took that to be rare. But a page with three files does so at nearly every rename, and each unlink packed its row again before dropping it.
That was 1.6% of the shards' threads. Now it takes 128 bytes of growth, and an unlink of a private file packs nothing.
