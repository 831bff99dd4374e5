# A lookup or a rename that was filed late gave `ELOOP`

Found by the simulator. Its sibling was found by its author while reading the checks for loops.

**How it showed.** In mount seed 131231355 at 8729fed, an `open` failed with `ELOOP` where there was no symbolic link.

**Cause.** A lookup was sent a node `x` that the kernel had elsewhere, and then its caller got no processor for 3.8 s. Meanwhile another mount moved the lookup's parent away, and this mount renamed that parent's
old ancestor into `x`. When the kernel filed the reply, it had `x` above the place that it was to move it to. The mount looks for such a loop when it answers, and can't take the answer back.

**The sibling** is the same in the other order. This mount's rename takes a directory out of `x`, and is not filed yet. Another mount moves `x` below that directory, and a lookup finds it there.
The mount went by the new place, and the kernel by the old one. The kernel looks for a loop before it tries its locks, so the call did not start over.

**Fix.** A move counts as under way until its reply is filed.

- A rename between directories first waits for each lookup that is moving its new parent, or a directory above that (`movers_ahead_of`). Such a lookup can't block: it finds the rename's lock taken, and starts over.
- A lookup gets no try at a move that would be a loop by the old place of an unfiled rename. It gets a new node.

**Tests,** which need no seed: `a_lookup_that_is_filed_seconds_late_finds_no_loop` and `nor_does_one_beside_a_rename_that_is_filed_seconds_late`, in the simulator's `mount/tests.rs`. Each got `ELOOP` before. The seed passes too.

**Why so rare.** The judge did object. But one seed in 100,000 has all three moves within one starved moment.

**Cost.** Such a rename waits for as long as the other thread is starved, with the kernel's locks, and can't be killed meanwhile. In the second case, programs inside `x` keep its old `..`.
