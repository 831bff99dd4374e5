# After `fsck --repair`, a directory gave `ENOENT` or got its mount evicted

**Found by** a tester of the servers, who made random calls after an override and a repair, and compared with tmpfs.

**How it showed.** `mkdir` gave `ENOENT`, or a listing `ESTALE`, in a directory that `stat` showed. Its mount was evicted, since that inode "has been removed".

**Cause.** The directory had moved to another shard and been removed. Its origin went back to before both. The removed copy stays for ten seconds of its shard's time, and `fsck` left such copies out.
The next writer moved the directory to the same shard again, and met it there.

**Fix.** `fsck` counts removed copies too, and the repair drops them. That also takes them off the list of inodes to free, which would otherwise free the directory if it came again.

**Test.** `fsck: repairs::a_directory_that_its_origin_has_again_…`. The tester's run failed five times in five before, and held three times in three after.

## Cycles

Found by reading. If each shard has kept half of an inversion, two directories can name each other, and nothing else names either. The repair went only by what the root reaches, so it left their stale parents, and `fsck` asked for it again.
Now what is cut off becomes a tree too: one directory of a cycle loses its name there. Moves under way can feign a cycle, so that waits for a moment with none. Test: `directories_that_are_cut_off_in_a_cycle_…`.

**Cost.** None.
