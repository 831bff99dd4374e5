# Rights move in bulk

**Problem.** Only a listing started read-ahead, and only `rm -r` took rights back in bulk. So `git status`, `make`, `chmod -R` and a compiler's reads cost two to four round trips for each file of a
tree that another mount had made or looked at. Touching 10,000 files after a `du` took 21 s.

## The design

A miss asks for more of the same: rights to read, to write files, or to write directories. The client chooses which, since it knows the paths across shards, and what it holds.
The messages are as before.

- **Where.** One miss, or several on the way down one path, fetch nothing. Two side by side say that the directory above both is being worked through.
  Nothing outside it is fetched, so a reader of one job's output leaves the next job alone.
- **How many.** 16, then four times as many at each miss. That needs no evidence while they cost about what the miss does: 1,024, or one for each 5 µs that the last miss took. Beyond that, the client must have made a call for every four.
  A busy answer shrinks the window, and so do rights that went again unused.
- **Which.** The nearest first, in both directions. A directory whose shard is not known is named to every shard that is asked.
- **What the holder gives.** What it has left alone for 100 ms and does not have open. If the recall is for a right that it never used, it gives only others that it never used.
- **Purges.** At most 512 for one recall, and the asker waits at most 50 ms for them. The holder keeps the rest.
- **Names.** A client that removes its own files from a shared directory, one after another, gets the names of the others that it holds.
  If others have read those files, it finds them by their numbers.
- **A directory whose writers have finished.** A client that looks up one name after another there stops offering to change them, and the shard has the writers flush, once a second at most.
  Those that are idle give up their names, and the next lookup gets the whole directory.
- **Large and widely read directories.** A client that keeps missing on names gets the whole directory after all: twice the usual limit after 32 misses, and nine times after 256.

## A directory that goes to a worker and back

A scheduler makes a directory, a worker puts a file in it, and the scheduler reads that and removes both. That took 32 round trips: each side asked for the name, the directory
and the file in turn, first to read and then to write. It is what caches call migratory sharing.

A client that has just filled or removed the last entry that it found in a directory says that it is *taking* the next. If one writer has the name and nobody else, that writer gives up the name,
the inode and up to 16 files in it with one answer, and the asker gets all for writing. The holder finds them by name, since the shard has usually not heard of them yet.
A round then costs 5 round trips: 1 for the new name, and 2 each way.

Only the first entry and the removal count as evidence, since each happens to an inode once. With "wrote in it", clients would take each other's scratch directories for ever.

## Not chosen

- **Neighbours by inode number,** as ext4 reads its inode table ahead. It needs no paths and no search. But two jobs on one mount take numbers in turn, so the thousands of readers of one
  would come to hold the private files of the other. Not built.
- **A timer alone, for what the holder gives.** Two mounts that each keep to half of a tree, slowly, would take each other's idle files for ever, where they used to ask nothing after the first pass.
  The rule about unused rights needs no memory, and ends that after one pass.

## Wrong guesses

- That searching on from the miss, and then round from the start, suits any order. In reverse order each miss got one directory: 49 questions for 2,000 files.
- That any two misses are evidence. One rename between two directories took their neighbours for writing, and a paused client that would only have forfeited its read rights was evicted for those.
  Misses of one call now count once, and directories are taken for writing only from the third.
- That a look into each of many jobs is a walk over their parent. The farm's inspectors took whole trees from running jobs, which cost 13% more records. A shared directory now ends the search.
- That a recall to many holders should suggest nothing, as before. Removing 50,000 files that 200 sessions had read took 6 million recalls in nine minutes, and was not done.
- That the asker may as well wait for all purges. In the simulator one that was blocked held up the right that was really wanted for a second.
