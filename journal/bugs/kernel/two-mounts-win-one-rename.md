# W1: two mounts both won one rename

**How it showed.** With no fault, two mounts both succeeded at `rename(todo/N, done/N)`, in a quarter of races.

**Cause.** The loser's kernel looks the old name up, the winner renames, and the kernel then finds the same inode under the new name. It takes those for two links of one file, and returns 0 without a request.
The model did the same, and asked the oracle only whether each name had been so at some moment of the call.

**Fix.** With [no timeouts](stale-names.md), only a rename makes two lookups with no getattr between them. If the second would let the kernel decide, the mount looks the source up again.
Unless that is the same inode with the same ctime, it says that the new name is free. The kernel then sends the rename, and the client core decides it at one moment (`kernel-cache/src/pairs.rs`).
That needs no `ESTALE`. Two real links are shown as they are; if their file is changed just then, the client core finds the rename to be a no-op.

**Its siblings.**

| The kernel decides | |
|---|---|
| `EEXIST` for `RENAME_NOREPLACE`, from one inode under both names | Mended by the same: the loser gets `ENOENT`. With two inodes, the target did exist at its lookup |
| `EISDIR` or `ENOTDIR`, from a file and a directory that were never there at once | Mended by the same |
| `EEXIST` for `O_EXCL`, `mkdir` and `link` | Right: it rests on one lookup |
| `ENOENT` for `link`, from a count that it has lowered by itself | [Mended](link-finds-no-links.md) |
| `EINVAL` or `ENOTEMPTY`, from parents that it saw long ago | [Open](../../decisions/testing/kernel-verdicts.md#a-cure-for-undone-cycles-that-was-taken-back) |

**Tests.** The model now asks whether both names were so at one moment (`Sighting::Together`). It no longer asks about a target that it was told is free, since the kernel concludes nothing from that.
`sim/src/mount/tests.rs` scripts each race; four of those fail without the fix, and so does `moves::of_two_mounts_that_make_the_same_rename_one_succeeds` on real mounts.

**Cost.** One more lookup in the client core, for a rename between two links or between a file and a directory.

Callers outside the mount's PID namespace all have the id 0, so their lookups can't be paired. They are [refused](callers-without-an-id.md).
