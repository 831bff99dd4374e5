# A directory of millions of names has its shard change leader again and again

**How it showed.** Four mounts filled one directory to 4 million long names. The shard had 95 elections in 15 minutes, and was not healthy two minutes after a restart.

**Cause.** `Entries` kept its leaves in one vector, and each split moved all later ones. Applying one batch took longer than an election's timeout.

**Fix.** The leaves lie in runs of at most 64. A split moves the rest of its run, and one in 32 moves a pointer for each later run. Runs are copied on write, so a snapshot no longer costs a pointer for each leaf.

**Test.** `proto: a_name_in_the_middle_of_a_large_directory_moves_few_leaves` counts what moves. `many_runs_agree_with_a_btree…` checks the new level.

**A slip.** At first an emptied first run stayed, and a name before all others got a new leaf there. A replica that had started from a checkpoint put it in an old leaf, so equal directories
had different digests. The next run now takes its place: `a_decoded_copy_goes_on_to_encode_alike`.

**Cost.** 16 bytes for each directory, and a second search in a large one. The formats are the same.
