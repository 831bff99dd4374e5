# Rights move in bulk

**Problem.** Only a listing started read-ahead, and only `rm -r` took rights back in bulk. So `git status`, `make`, `chmod -R` and a compiler's reads cost two to four round trips for each file of a
tree that another mount had made or looked at. Touching 10,000 files after a `du` took 21 s.

## The design

A miss asks for more of the same: rights to read, to write files, or to write directories. The client chooses which, since it knows the paths across shards, and what it holds.
The messages are as before.

- **Where.** One miss, or several on the way down one path, fetch nothing. Two side by side say that the directory above both is being worked through.
  Nothing outside it is fetched, so a reader of one job's output leaves the next job alone.
- **How many.** 16, then four times as many at each miss. Up to 1,024 that needs no evidence, since they cost about what the miss does. Beyond that, the client must have made a call for every four.
  A busy answer shrinks the window, and so do rights that went again unused.
- **Which.** The nearest first, in both directions. A directory whose shard is not known is named to every shard that is asked.
- **What the holder gives.** What it has left alone for 100 ms and does not have open. If the recall is for a right that it never used, it gives only others that it never used.
- **Purges.** At most 512 for one recall, and the asker waits at most 50 ms for them. The holder keeps the rest.
- **Names.** A client that removes its own files from a shared directory, one after another, gets the names of the others that it holds.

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
