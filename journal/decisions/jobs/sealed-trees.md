# A sealed tree is a volume, and the right on its top covers what kernels keep

**Problem.** Every worker reads one toolchain, and each step of each path asked the daemon twice. Names and attributes get no timeout on an ordinary connection, because a mount can't take one back in bounded time: the kernel may file a reply seconds after it was sent.

**Chosen.** Make the tree unchangeable first, by the stamps that claims use. Then a late reply is as true as any other, and only the removal has to be ordered. See [the design note](../../../docs/design/jobs.md#sealed-trees).

| Option | Why not |
|---|---|
| A connection of its own for each tree, as a claim has | A mount point in every namespace that sees the tree, made and unmade behind the programs' backs. |
| Node ids of their own for sealed inodes | Descriptors, working directories and bind mounts from before the seal would never get faster, and a directory would have two dentries. |
| Take names back with `FUSE_NOTIFY_INVAL_ENTRY` | It takes the directory's lock, which a starved lookup holds. Attributes are invalidated with no lock, and the kernel asks for a directory's before it uses a name there. |
| Timeouts on the directories above the tree | They can be renamed and can change their modes, so a stopped mount would give old answers by path. A bind mount avoids those steps at no such price. |
| Give a timeout to attributes in a lookup's reply | An invalidation does not overtake the reply that makes an inode. The top is the exception, since every path looks it up: the purge waits for those who have looked for it. |
| A right of its own kind at the shard | An ordinary right on the top is already recalled by any change to it, and ends with the lease. |

**What is left.** Shards track the readers of a sealed tree as of any other, by pages. Each file still costs an open and a release, and listings are not cached. A tree can't be unsealed or renamed: clone it, which moves no bytes.

**Tests.** `sim: seals` races seals with changes and faults, and the oracle refuses any change after one has returned. `testing/sim/src/mount/tests/sealed.rs` runs the model of the kernel beside a seal and a removal, and catches the planted bug `KeepSealedTree`.
