# Appends in a claim: in parts, and covered after a kill

The page cache sends a write in parts: it cuts at a page that it has not read, and from Linux 6.15 or so also wherever the caller's memory faults. The first part of an `O_APPEND` write took the rest from the caller's memory. That left two bugs.

- If the caller was killed between the parts, the file had all of the append and the kernel's size only the first part. The next append covered the rest.
- Hidden calls, 32-bit programs and `RWF_APPEND` were not joined, so another mount could see a part.

| Option | Verdict |
|---|---|
| Keep each part out of the batch until the kernel's size shows that its call has ended | Needs no `/proc`. But beside a watcher, or with `--sync`, a write must be saved *before* it is answered, and any part may be the last |
| Keep the early parts back, if `/proc` shows that more is coming | A kill leaves a part, and a page that is filled in between lacks its bytes |
| Every descriptor that can write is direct | Before Linux 6.6 that refuses `MAP_SHARED`. After, each `mmap` drops all pages, with [the races that brings](../../decisions/kernel/only-mappings-use-pages.md#reads-into-mappings) |
| Every `O_WRONLY` descriptor is direct | A cached reader takes the last page first, and the size after. One that began under a timeout has sent no request, so nothing can wait for it, and it would copy zeros |
| **An `O_WRONLY` descriptor is direct if no cached one is open. The others are joined** | Taken |

Readers that come later have no timeout, so each `read` near the end shows itself by a getattr, and a drop waits for it. Two more races came with that:

- A direct write does not make the kernel's size unstable. A getattr beside it could bring the new size early, and its thread would cut the pages to that at any later time. Such a reply is now discarded.
- A drop writes a dirty page back, over the write. So a write-back leaves out what a direct write is changing.

Joining now reads 32-bit calls and `RWF_APPEND` too, and raises the kernel's size before it answers the first part. It can't if the cut is within a page, which a reader may have with zeros from there on.
Then the daemon waits for the inode's lock, puts the kernel right if the rest has not come, and refuses a write over it meanwhile.

A batch could also end within an `RWF_APPEND` write that crossed a chunk's end, on any mount. The call's flags are now read there, once in a megabyte.

## What the simulator found

Both had passed the tests on real mounts.

- **Seed 247.** The kernel shows a reply to `stat` even if it discards it. So a program saw the size of a write that had not returned, stored there through a mapping, and the write-back was cut at the kernel's old size. Such a `stat` now shows the file as it was before the write.
- **Seed 253.** A direct descriptor had the kernel drop the file's pages at `open`, to spare its writes the drops. But that thread may run late, during another's cached write, and the page is then filled again without those bytes. Pages are now dropped by the first direct write, under the inode's lock.

## What it costs

Each cached write at a file's end reads `/proc`, where only those with `O_APPEND` did. What a direct descriptor has written must be read from the daemon once. In return such writes take fewer requests.

## `io_submit`

The kernel makes each write within that call, so the one under way is in the batch. Nothing says which. But if all that begin with the first part have the same bytes, those are the append, and it is joined like any other.
That can't be done for io_uring: a worker makes the write, and the program may have used its entry again by then. A stale entry with the same start would add bytes that nobody wrote.

## What is left

A hidden append through a cached descriptor. `fuse_perform_write` sends each part with its own offset and length and the descriptor's flags, and nothing of the call's length or of `IOCB_APPEND`.
To refuse it would refuse every write through io_uring at the end of a file that is open with `O_RDWR`.

That is no limit of the kernel's, since the mount chooses the page cache. Of 150 appends through io_uring with `O_APPEND`, another mount saw a part of 98 with `O_RDWR`, and of 103 with `O_WRONLY` beside a reader.
Outside a claim it saw none, on the same kernel.

Taking a file's growth only once the inode's lock has been free does not mend it. An append of 1,096 bytes and one of 3,000 that is cut there send the same first request, and the lock is free only after the answer.
Beside a watcher the first must be saved and announced before that answer, and the second must not. With no watcher, a write could return before the client core had it, so another mount's read could be stale, and `EDQUOT` would come too late.
Either is worse than the part. So only a direct descriptor or a refusal would do. That was weighed against the source of `fuse_perform_write`, and not built.

## Many pieces, by the flag alone

A direct write of over 256 pieces comes in several requests. Its first looks like any other write of 256 bytes or more, so only the call in `/proc` shows `RWF_APPEND`.
The commit "Join a direct append of many pieces that has only RWF_APPEND" read that call for each such write at a file's end, and its test passed. But nearly all of `tar`'s writes are such.

| `tar` of 30,000 files in a job, four runs each in turn, on 32 cores with Linux 6.18 | Median | Range |
|---|---|---|
| Without it | 16.2 s | 15.9 to 17.0 |
| With it | 18.2 s | 17.6 to 19.4 |

It was reverted for that, and then brought back, since a wrong answer goes before speed.

| Option | Verdict |
|---|---|
| Look only beside a watcher | A recall or a timer can also end the batch between two parts |
| Tell by the request | It has the descriptor's flags, and no count of pieces |
| Keep the batch open until the kernel's size shows that the call has ended | Not built. Beside a watcher a write is saved before it is answered |
| Tell by the write's length | Pieces may have any lengths, so any request of 256 bytes or more can be a first part |
| Keep the thread's file in `/proc` open for every look | It was reverted at first, since the 8 µs that it spares seemed little of the 66 µs for each file. That was a wrong guess: `tar` has two such writes a file, and a look costs more with cold caches. A test also relies on the look failing when the daemon has no descriptor left |
| **Keep it open only to count a direct write's pieces** | Taken. Unless the call is seen to have few, it is read again as before |

The kernel checks the right at each read of that file, and fails one whose thread has ended. So a kept file can't show another thread's call.

| `tar` of 9,879 files in a job, six runs each in turn, on 32 idle cores with Linux 6.18 | Seconds | Mean |
|---|---|---|
| The file is opened for each look | 4.44; 4.48; 4.76; 4.55; 5.71; 5.63 | 4.93 |
| **It is kept open** | 4.44; 4.06; 4.53; 4.06; 5.70; 5.26 | 4.68 |
| The same, with a yield if the thread is not asleep yet | 4.00; 4.45; 4.21; 4.36; 5.19; 5.29 | 4.58 |
| No look, which is wrong | 4.05; 4.34; 4.06; 4.76; 4.98; 4.94 | 4.52 |

The commit "Add switches and counters for the look at a direct write's call" has those, and `scripts/bench-trials`. **The gain of 5% is within the spread of the runs.** The counters say more: the 20,804 looks now take 0.10 to 0.13 s, or 2.3% of the time.
None of them found its thread awake, so the third row is the same as the second. That disproved another guess, that the cost was a timer's wait for the thread to go to sleep.

Outside a claim the same call still comes in parts.

## A lower limit on pages

The count of pieces took a request to have 256 pages. From Linux 6.13 on, `fs.fuse.max_pages_limit` can lower that. A direct append of few pieces, which had been joined in a claim, would then have come in parts. So the mount reads that setting as it starts, and with a lower one takes no call to have few pieces.

That was found by reading, and was not run with a lower limit, which is a setting of the whole machine. Outside a claim [the same now holds](../kernel/append-under-a-lower-page-limit.md).
