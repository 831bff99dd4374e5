# A read through the page cache can wait for many of other mounts' writes

**Open, and not traced. Found by** [the outside check](../../measurements/new-promises-under-faults.md), in two of its seven runs of calls on S3. The machine had four times as many runnable threads as cores.

**How it shows.** Five mounts keep writing one small file. A job reads a part of it by `splice` or through a mapping, and waits 5.7 to 18 s. The bytes are right.

| Calls on that file in 40 s of seed 14021 | Count | Mean | Longest |
|---|---|---|---|
| Writes | 318 | 0.77 s | 4.6 s |
| `pread`, io_uring and `io_submit`, which use no pages | 303 | 0.09 s | 0.9 s |
| Reads through pages on the machines' mounts | 136 | 0.20 s | 3.0 s |
| `splice` in one job | 11 | 3.75 s | 16.1 s |

One wait of 12.2 s had no fault near it. In seed 14011 a job's load through a mapping took 17.9 s, beside two restarts of a server.

**A guess.** The mount drops a file's pages before it gives up its last right. If that comes between a page's fill and its use, the kernel asks again, and the reader takes another turn among the writers. Nothing would bound those turns.
Why both long cases were jobs is not known. A test could hold a reader up just after each fill, beside a slow store and a writer, and count the fills.
