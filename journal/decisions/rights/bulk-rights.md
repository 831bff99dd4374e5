# Rights move in bulk

**Problem.** Only a listing started read-ahead, and only `rm -r` took rights back in bulk. So `git status`, `make`, `chmod -R` and a compiler's reads cost two to four round trips for each file of a
tree that another mount had made or looked at. Touching 10,000 files after a `du` took 21 s.

## The design

A miss asks for more of the same: rights to read, to write files, or to write directories. The client chooses which, since it knows the paths across shards, and what it holds.
The messages are as before.

- **Where.** One miss, or several on the way down one path, fetch nothing. Two side by side say that the directory above both is being worked through.
  Nothing outside it is fetched, so a reader of one job's output leaves the next job alone.
- **How many.** 16, then four times as many at each miss. That needs no evidence while they cost about what the miss does: 1,024, or one for each 5 µs that the last miss took. Beyond that, the client must have made a call for every four.
  A busy answer shrinks the window, and so do rights that went again unused. A shard rations 32,768 among the sessions that are waiting.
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

## Figures

Milliseconds a step at a round trip of 10 ms, through three mounts and eight shards. "After" is a build with debug assertions on a machine that other work kept busy, so it is an upper bound.

| Pattern | Before | After | Budget |
|---|---|---|---|
| change_after_scan | 22.8 | 0.19 | 0.9 |
| remove_after_glance | 22.5 | 0.06 | 0.9 |
| stat_by_name | 24.9 | 0.20 | 0.9 |
| read_at_random | 44.4 | 0.19 | 1.5 |
| remove_own_later | 8.0 | 0.43 | 0.9 |
| link_tree, with changes across shards answered at once | 104 | 3.7 to 5.5 | 6.3 |
| job_directory | 373 | 80 to 102 | 72.3 |

Reading at random, rewriting, renaming, compiling into and removing such a tree took 0.3 to 0.5, also with its directories on eight shards, and a `stat` in a directory of 70,000 files 0.04.
Two mounts that each touch every other file of one tree take 9 ms a file the first time, and ask nothing after that. The empty farm with 200 sessions sent 1.02 records for each change, and 1.03 before.

`scripts/bench-tools` counted these questions: tar 4, rsync 22, git commit 26, status 35, clone 29, make 16, rm 125. What time is left there is the cost of each request from the kernel.
Two mounts that compile the same 300 files from one ccache at the same moment ask 1,000 to 2,000. Each hit sets the times of two files, and replaces a file of statistics in a directory that the other mount had last.

## What is left

- job_directory takes a sixth round trip, to read the result's bytes from the shard. They could come with the grant.
- ccache. A file that is read and then touched costs two recalls. The habit that takes a directory for writing could be learnt for files too, but needs a guard against taking a toolchain from its readers.
- A small tree costs more than it did if it was listed first: six files in two directories take 10 round trips, and took 4.
- Removing a tree still costs each of its readers one release for each file.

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
- That taking a free name is harmless. It split the directory of a client that was alone, which then showed one link and the present as its mtime. Four seeds in 34,000 caught that.
- That contents need no thought, since the store is read a megabyte at a time. Once shards kept small writes, each tiny file cost a query: 11.7 ms in read_at_random. A shard now sends what lies around a read.
- That a listing which waits for a grant to write has stopped somebody. The grant may be its own client's. That marked the directory as shared, with the same result (seed 49310375).
- That the asker may as well wait for all purges. In the simulator one that was blocked held up the right that was really wanted for a second.
