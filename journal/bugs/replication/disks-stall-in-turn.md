# A shard whose disks stalled in turn had no leader

**How it showed.** Each of three disks synced for 1.5 s in every 5, at different times. The shard had no leader for as long as that lasted.

**Causes.** A voter whose disk was quick for the moment gave up on its candidate after 0.8 s, while that one's own vote was still being synced, and began the next term. So no election ever ended.
With that mended, each leader handed over at its first stall, to a disk that had just been quick eight times and was about to stall.

**Fix.** Once an election has failed, a voter waits for its candidate as much longer as its own slowest recent sync took. And a disk that has twice in 20 s taken over 1.5 s is judged by its slowest sync, not by its latest.

**Test.** `replica: elections::disks_that_stall_in_turn_leave_the_shard_a_leader`, for 49 offsets between the disks. With some of them a leader still hands over now and then, and the shard has none for 5 s.

**Cost.** After a failed election on slow disks, a candidate that dies is given up that much later, 13 s at most. A leader whose disk hangs keeps the lead for up to 10 s, if both other disks have just stalled twice.
