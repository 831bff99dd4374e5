# The kernel kept too large a size after an append beside another mount's cut

**How it showed.** Mount seed 5795, once the simulator's oracle excused fewer old sizes. It takes no fault.

**Cause.** An append began at the kernel's old size, landed lower, and so ended just there. A `stat` saw that size before the append was answered. The mount took it for the size from *before* the append, which then seemed to have landed at its offset.

**Fix.** An append that is not known to have landed at its offset has the size looked up, if a descriptor watches that (`settle_append` in `filesystem/src/requests/sizes.rs`).

**Test.** The simulator's `a_kernel_gets_the_right_size_after_an_append_that_has_ended_where_it_was_to_begin`.

**Cost.** One more call to the client core for such an append, nearly always under the right that it has just used.
