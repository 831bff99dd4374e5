# A tree command acts only where its caller could go by name

## The problem

`remove`, `unpack` and `clone` work by inode numbers that they have listed earlier. Testers moved a directory out of the tree, or took away the permission to search its parent, and the commands went on in there. Expiry had the same fault: it looked each ancestor up before a removal, but in calls of their own.

## The options

| Option | Verdict |
|---|---|
| Look a directory up before entering it | It misses a move while the command is inside, which for a large directory is most of the time |
| Look every ancestor up before each change | Expiry did so. It takes time by the square of the depth, and a move can still come between the last lookup and the change |
| Hold the rights on the whole tree until the end | Others would wait for as long as the command takes, and the command's mount would be evicted |
| Give each call its route, and check that in its own attempt | Taken |

## How a route is checked

Any right on a directory keeps other mounts from moving it or changing its permissions. So the core takes at least an anchor right on each directory of the route, and checks each name once, under a right on that name. A glimpse can refute a name but not confirm it, since a rename may come between the glimpse and the anchor.

The cache marks those directories. It begins a new *epoch* when it drops a marked one, or when its own client moves one or changes its permissions. A route remembers the epoch of its last check, and the shards that it rests on. So the usual call checks only its last name and those shards' leases, at any depth.

Two things would have made deep trees take time by the square again. A `rmdir` begins no epoch, since an empty directory can only be a route's last. Nor does a change of permissions, unless some route still goes through that directory. A clone makes one as it leaves each directory, when none does.

## What failed

- The first version remembered the earliest end of the leases. A lease can be cut short, so it now remembers the shards.
- A change of mode at first began an epoch unless it let everybody search. A clone of 8,000 nested directories of mode 0700 then took 28 s in a debug build.
- A waiting call was not woken when its route broke. The simulator's audit of waits found that at once.
- The oracle first followed routes again when a change was saved. But a later move of a directory above may be saved first, as with any path.

## What it costs

A command holds an anchor right on each directory above the one that it works in, and on the parent of its top. It waits while the shard of one of those is away.

`remove` is now stricter than GNU `rm`, which goes on by descriptor in a directory that is moved while it is inside. The original of a clone has no route: a directory that is moved after the clone has entered it is copied to its end, which is what lets a job finish its clone of a replaced cache.

## Tests

`routes` among the simulator's scenarios, where the oracle follows each route in its own tree. `mount::tests::trees` runs the commands themselves beside another client's moves, changes of mode and stops.
