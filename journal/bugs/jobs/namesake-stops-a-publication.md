# A cache was never published again if its name was in another mount's path

**Found by** a tester of the fixes, in [the one for expiry and read-only mounts](expiry-passes-a-read-only-mount.md). No release had it.

**How it showed.** With `deputy run jobs/web/42 --cache caches/web:c`, each job but the first gave 125. So it was for any cache with `tree` in its job's path, and beside a tmpfs on `project/web/tmp`.

**Cause.** The old version of a cache moves into a kept tree, and the look for mounts in it went by its name alone. The job's own claimed mount had that name in its path. The tests had no two directories of one name.

**Fix.** In `mount/src/kernel/mounts_below.rs`, a name now only makes a mount a suspect.

- A job's claimed mount is none if it lies on the directory that it shows, and has nothing mounted on it.
- For each view that has a suspect, the daemon opens the moved directory's parent on that view, by its node id, and reads the table of mounts with that as its root. No path above the parent is compared.
- The kernel has the parent locked, and lets nothing move between directories. So the first name of each path in that table stays as it is until the rename has been answered.
- The walk to the view passes no Deputy mount, and the parent is opened with no lookup. So neither waits for the rename's locks. The look has 10 s, and any failure means `EXDEV`.

| Other way | Why not |
|---|---|
| Compare whole paths | An ancestor can be renamed within its own directory meanwhile, and back again |
| Compare the name and the depth, which no such rename changes | `jobs/web` and `caches/web` have the same |
| Count renames, and go by name after one | A lookup moves a directory too, if another mount has renamed it |
| Look only at the half of an exchange that enters the kept tree | It would leave every namesake of SRC. The other half now counts only if it has a mount, or in the cases below |

**Cost.** With a suspect, a few threads and three more readings of a table for each view.

**Left.** The name alone still decides for a mount on another connection's view, whose renames this lock does not stop. That is a second Deputy mount of the machine, or an outer job's. So it does for a view that lies on a Deputy mount, for a caller in a user namespace, and for a daemon that can't enter the caller's namespace.

**Tests.** `sandboxes::a_cache_is_published_though_its_name_is_in_the_path_of_its_job`, `…_of_another_mount` and `a_sandbox_publishes_a_cache_that_has_the_name_of_a_directory_with_a_mount`. `…_in_a_path_on_a_second_deputy_mount` is expected to fail.
