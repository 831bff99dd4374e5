# A shard with one huge directory could write no checkpoint

**How it showed.** By reading. Past about eight million long names in a directory every checkpoint would fail, so the log would grow until the disk was full, and no follower could catch up from a checkpoint.

**Cause.** A directory is never split between chunks, each chunk was one LZ4 block, and a block holds under 2 GiB.

**Fix.** A chunk takes as many frames of 4 MiB as it needs. That also covers any other large row, such as a file's extents.

**Tests.** `a_chunk_may_be_larger_than_any_lz4_block` and `chunks_of_several_frames_read_back`, in `replica/src/checkpoint.rs`. No real directory of that size was made.

**Cost.** The format of checkpoints has changed. Such a directory is still encoded in one piece, which takes its size in memory once more.
