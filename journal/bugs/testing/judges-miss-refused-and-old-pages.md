# The judges saw neither a refused page nor an old one

**How it showed.** Found by a reader of the judges' excuses. Several real bugs had lain behind these four.

| Judge | Excused | Now |
|---|---|---|
| Simulator | Any cached page, for good, after one eviction or forfeit | Only while that mount's daemon is paused, and for 1.1 s afterwards |
| Simulator | Any read of a file's page after one failed write-back | Only until that page is filled again |
| Simulator | Any fault that was refused three times | Only if another thread was changing the kernel's size meanwhile |
| `deputy check` | Any refused load. It fell back on `read`, and recorded nothing | It is recorded if that `read` succeeds. It needs a write or truncation that is under way, has failed or is lost, or what would excuse an old size |

In 1,200 seeds with mounts the narrower rules found nothing new.

**Tests.** `the_oracle_sees_a_wrong_page_on_a_mount_that_was_once_stopped_and_evicted`, and the judge's `a_load_may_be_refused_only_beside_a_change_of_its_file_or_a_fault`. The second and third rows have no test of their own.

## What they still excuse

Each is staged in the simulator's `mount/tests/old_pages.rs`, and expected to fail.

- A page that a starved thread has locked outlasts another mount's write, and the size is old too. A drop needs that lock, and the daemon has no other way to unmap a page. The writer could wait for it, but then one thread could hold up every mount without limit.
- A kernel raises its size to the end of its own write, though another mount has cut that off meanwhile. No reply can prevent it, and a round follows at once. This is what was seen of seed 7175 at df307576, which was not replayed.
