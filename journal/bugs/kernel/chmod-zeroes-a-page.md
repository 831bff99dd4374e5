# A `chmod` zeroed bytes in a cached page

## How it showed

At 36a5386c the simulator's seed 2227 had a `read` of 59 bytes end in a zero. A `chmod` had brought the size 59 to a kernel that had 58, and waited for the page's lock. The page was then filled, and zeroed from byte 58.

The model was right. `fuse_do_setattr` cuts the pages whenever its reply has another size, whichever attributes were set. Newer kernels first zero them from the old size, and drop them only afterwards.
On 7.3, three threads that used `sendfile` beside a loop of `fchmod` and another mount's appends got zeros in 5,854 of 1,220,000 calls. Stores could have been zeroed in the same way.

## Two holes

1. Only replies to lookups and getattrs counted their thread as one that may cut the pages. Now a setattr's does too, and from the size that the kernel has, if that is in doubt.
2. A page could be filled with more bytes than the kernel's size covered, if nothing could store to it. A setattr that came later zeroed those. Now the size is raised first. It need only cover the bytes that were read, so a growing file starves no fill.

| Tried, in turn, at loads of 70 to 200 | Calls | With zeros | `EIO` |
|---|---|---|---|
| Only the second cure | 1,497,000 | 9,095 | 0 |
| Only the first, counting from byte 0 | 151,000 | 1 | 106 |
| Both | 117,000 | 0 | 73 |
| And the size is raised before a `chmod` is answered | 658,000 | 0 | 3 |
| And the first counts from the kernel's own size | 1,783,000 | 0 | 1 |

Counting from byte 0 also refused pages beside plain truncations. The price of the last row is one `statx` for each setattr of a file that has pages.

## False alarms beside it

Seed 451 had a mapping show a synced store, and lack a `write` to another byte that had been recorded before it but had not returned. That is a correct order. For a page that has taken stores while such a write is under way, the oracle now asks of each byte by itself that the file had it during the call.

The oracle also took a store past the end of a file for a stale page, and a create that returned after another client had reserved its file for a second reservation.

## A raise that came late

Seed 911 at 72345c0f had a `read` of a file of 4 bytes return 13. A `chmod` had set out to raise the size to 13, and that thread got no processor for a second. Meanwhile another mount cut the file, rounds saw the kernel take 0, 2, 3 and 4, and a fill was let go.
Then the raise landed. Now rounds and fills wait until each raise has taken effect, which it has once its thread sleeps, and a `chmod` raises to the latest size that the mount knows (`raises.rs`).

## What is left

A fill that a cutter is waiting for is refused, which unlocks the page. On busy cores the kernel's retry can lock it again before the cutter has run, and the third refusal is a `SIGBUS`. That was seen once, with a `copy_file_range` as the cutter.

Four writers on two mounts that truncated, extended and copied into one file took at most 0.18 s for a call. With a mapping on each mount they took up to 2.28 s, and pages were refused.
Probably a truncation waits for a page whose fill waits for the size, which the kernel does not take until that truncation has returned. That was not traced.
