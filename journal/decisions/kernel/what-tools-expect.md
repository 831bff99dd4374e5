# Nameless files, exchanges and birth times

Tools publish a file with `O_TMPFILE` and `linkat`, and a tree with `RENAME_EXCHANGE`. Both were refused.

## `O_TMPFILE`

| Option | |
|---|---|
| A create and an unlink of a random name, in one batch | No new record. But it changes the directory's mtime, which `tar` minds, and in a shared directory that name costs a round trip |
| Keep the file in the mount until it is linked | Its bytes would have to fit there |
| **A create whose name is `/`** | Chosen. That is what the kernel sends, and no path can spell it. The shard makes an orphan, which it frees like any other |

The batch does not rest on the directory, or a slow upload of a scratch file would hold up whoever changes that. So the shard asks for no right there.
Naming it is a change of its own, `FirstLink`, so that a plain link of a removed file is still refused. The kernel checks that too, but by a link count that another mount may have made stale.

## `RENAME_EXCHANGE`

It is one change of four effects, so transactions, vetting and the edges of claims needed nothing new. Three renames through a spare name in one batch would have needed a right on that name.

The trouble was in the kernel. If another mount's exchange comes between its two lookups, both find one inode, and it reports success without asking. A plain rename's target is hidden then, but an exchange would get `ENOENT`.
`ESTALE` gives only one more try. So it is shown a *stand-in*, any inode but the source: a decoy for a directory, or what the old name has by now. The kernel then asks, and the next lookup of either name puts it right.
A call that can't be read gets only a stand-in that would do for a plain rename too.

Before Linux 7.3 an exchange of directories shuts both parents for as long as it takes, since neither name is ever free to show whether it has been made.

The simulator found one old rule that exchanges make false. An `rmdir` whose directory was moved away in mid-call gave `ENOENT`, since its name must have been free for a moment. It now starts over with a decoy, as a rename does.

## Birth times

| Option | For 850 million inodes, on each replica |
|---|---|
| A fourth time in each inode | 6.8 GB, and a new shape for all that is stored |
| An offset of four bytes from a time for each page | 3.4 GB, and exceptions |
| **The atime, unless that has been set** | Chosen. Nothing for a file whose atime stays, and 8 bytes for the others, as after `cp -a` |

Reading never changes an atime here. The shard keeps the old one when an update first changes it. Only a create that already has another atime, and a directory that moves to another shard, need a record.
At the upgrade each shard walks its inodes once, and gives each a bit that says "unknown". A shard's count of its memory leaves this table out.

In a claimed tree, a program that asks for the birth time, as Rust's and Node's do at each `stat`, now costs one more request for each inode.
