# A mount saved into the bucket that a restore had given up

**How it showed.** Found by a tester of the operator's tools. A backup was restored into a new bucket, and one worker was mounted with the old `cluster.toml`. Its `fsync` succeeded, others got `EIO`, and `status` was healthy.

**Cause.** Any marks of a server with a higher number stood for its [stamp](old-copy-of-the-store.md). Restored servers count on from the backup's numbers, so the old bucket was ahead by one for each busy second of the lost time.

**Fix.** All marks of one process have the same random number in their names, and list the processes before it, each with its first number. Later marks stand for a stamp only if they are its writer's, or their list gives its number to that writer.
Marks of earlier formats stand for none, and the list says where those end. The same tester showed the need, with a backup from before the upgrade.
An object for each process would show that in a listing, but those would pile up.

At first a frozen server that thawed beside its successor lost its stamp, since that deleted it. It took the store to be away, and so did not read that it had to stop. A process now deletes only its own marks, and those that it found at its start.

**Cost.** About 8 bytes in the marks for each of a server's last 256 starts. A server reads one more object as it starts, and a look for an earlier process's stamp takes two more reads.

**What is left.** A stamp from before those 256 starts goes by its number, as does any whose later marks are all damaged. Until the restored servers have written, about a second, the old bucket passes too.

**Tests.** `packs: stamps::`
