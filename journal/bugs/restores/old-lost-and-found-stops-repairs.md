# An old `lost+found` stopped all later repairs from naming anything

**Found by** a tester of the operator's tools.

**How it showed.** A second override spun for 60 s and left its shard shut, and no repair named an orphan again.

**Cause.** The directory is named for its lowest nameless inode, and the shard does nothing if that name exists.

**Fix.** The repair lists the root before each audit, and takes the next free number. A repeat still has the same name.

**Tests.** `fsck: repairs::a_nameless_file_gets_a_name_though_its_lost_and_found_exists_already`.

**Cost.** One listing of the root for each round.
