# Two mounts that rearranged directories hung each other

**Found by** a tester of names and locks, with no fault.

**Cause.** A climb follows the present parents and those that other batches intend. The two together make a cycle for any batch that turns a parent and its child round. A climb that met any cycle rested, and kept its own intentions. So two such batches, each with a move below the other's pair, met for ever.

**Fix.** Only a cycle through one of the climb's own links stops it. The argument for safety needs no more: the climb that begins last finds the cycle that its own move would close.
And a climb that rests intends nothing. It begins anew, after one repeat or two, so that two do not keep starting together.

**Tests.** `liars::two_batches_that_each_turn_a_pair_round…` and `of_two_moves_that_would_make_a_cycle_together_one_is_taken`. **Cost.** None.
