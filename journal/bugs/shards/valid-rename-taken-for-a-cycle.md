# A valid rename was taken for a cycle

**Found by** a tester of names and locks, with a store that took a second. The mount was evicted as a liar.

**Cause.** Applying followed both the present parent of each ancestor and the one that a prepared batch promised ([why](cycle-beside-a-prepared-move.md)). So it joined that batch's second move to the link that its first undoes. It assumed that an honest client holds those ancestors, but anchors go back before a move is saved.

**Fix.** From format 8 on, applying follows only present parents. The climb has done the rest since format 7, and it waits for the other batch where this check evicted. Older logs replay by the old rule.

**Test.** `liars::an_honest_move_is_taken_beside_a_prepared_batch_whose_moves_look_like_a_cycle_only_if_mixed`.
