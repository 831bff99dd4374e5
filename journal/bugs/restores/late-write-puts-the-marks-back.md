# A late write put the marks back for good

**How it showed.** By reading. A write of a server's marks that has timed out may land after a later one. The server believed that the store had the later marks, and wrote nothing more until a shard moved on.
If the cluster was idle from then on, disks that were restored to a moment between the two passed for current.

**Fix.** Each reading of the marks, every ten seconds, is compared with what the store was known to have. If it has less, they are written again. That also covers marks that were damaged or restored from a backup.

**Test.** `server: marks::tests::marks_that_a_late_write_has_put_back_are_written_again`.

At first nothing was written again while any server's object could not be read. Now only a server that has never read its own holds back: `so_are_they_beside_marks_that_cannot_be_read`.

## If the servers stop first

Found by reading. A server that has stopped puts nothing right, so its marks stayed behind until the cluster served again.

**Fix.** After each write a server writes a *copy*, under a random name. It takes a new name in each process, and after each write to the copy that fails. So no write that is given up has the name of a later copy.
The old copies are deleted once a new one is there. A listing beside that may show neither, but it shows the object that keeps its name, which is written first and read last.
A name is taken only after that object has been written, so an outage leaves no heap of them.

**Tests,** in `server: marks::tests`: `marks_outlast_a_write_that_lands_after_their_server_has_stopped` and the three after it.

**A bug that the fix brought,** found in testing. The objects were read in turn, so with twice as many a store that takes 0.3 s outlasted a thawed server's wait, and a majority that had been passed over confirmed changes.
Now all copies are read at once, and then all the others. Test: `gateway::the_marks_of_all_servers_are_read_side_by_side`.

**Cost.** Two small writes a second for each server in place of one, and twice as many reads. A store with room for only one does without the copy, and tries again every ten seconds.

**Weighed, and not built.** A write at each start brings back the cold start that hangs with the store's writes, and does nothing for servers that stay down.
Two objects in turn outlast the late writes of one outage, but not of two. With new names alone, a listing that shows neither passes for no marks at all.

**Since then,** [each write has a name of its own](../../decisions/restores/marks-are-written-once.md), and the copies are gone.
