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

It was reverted for that, and then brought back, since a wrong answer goes before speed. No cheaper form was found.

| Option | Verdict |
|---|---|
| Look only beside a watcher | A recall or a timer can also end the batch between two parts |
| Tell by the request | It has the descriptor's flags, and no count of pieces |
| Keep the batch open until the kernel's size shows that the call has ended | Not built. Beside a watcher a write is saved before it is answered |
| Keep the thread's file in `/proc` open | A look at a sleeping thread took 2.3 to 2.9 µs in place of 10.7 to 11.3, in five runs of 5,000 on a busy machine. That is little of the 66 µs for each file, and `tar` was not timed with it. `an_append_through_a_claims_page_cache_whose_call_cannot_be_read…` would need another way to make the look fail. It is the commit "Keep the file open that shows a caller's system call", which was reverted |

Where the rest of those 66 µs goes is not known. Outside a claim the same call still comes in parts.
