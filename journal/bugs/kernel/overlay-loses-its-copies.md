# An old kernel's overlay gave `ESTALE` for each file that it had copied up

**How it showed.** `workspaces::an_overlay_has_its_upper_layer…` had run only on Linux 7.3. In a guest with Debian's 6.18 it failed every time, on the plain mount and not in the job.
After a file had been changed or renamed, its `open` and its directory's listing gave `ESTALE`.

**Cause.** This is inferred from the symptoms and from the cure. The overlay copies a file up into one from `O_TMPFILE`, links that, and keeps the first dentry, whose name is a placeholder. It has FUSE revalidate that name, which does not exist.
A claim's names are not revalidated.

| Option | |
|---|---|
| Answer lookups of the placeholder | A program could look that name up too, and the mount would have to remember each. Not built |
| Refuse `O_TMPFILE` to a caller that is in `mount` or `fsconfig` | The look at `/proc` can fail, so the answer would depend on chance |
| **Refuse what the overlay tries as it is mounted** | Chosen. It then copies up under a name in its work directory |

**Cost.** Before Linux 7.3, any program's `O_TMPFILE` with `O_WRONLY` and mode 0 gives `EOPNOTSUPP`. No kernel between 6.18 and 7.3 was tried.

**Test.** That one, which now runs on Linux 6.12 too.
