# Two reads of resident bytes made a mount spin for ever (H1)

**How it showed.** With no fault: two programs read a file made by small synced writes, or `cat` read a long log. The daemon spun with its core locked, and was evicted.

**Cause.** Each attempt at a read noted what its answers said of resident packs, and woke every other such read, even if it then blocked itself. Two that both still lacked a piece woke each other within one input.

**Fix.** What an answer says is noted once, when it arrives. A read waits only for its own answers and wakes nobody, so `Wait::Residences` is gone.
For the class: one input retries at most 4,096 calls, and leaves the rest to the timer. A circle of wake-ups would now burn a core, but the mount would go on renewing and answering recalls. In the simulator it still never ends, so it is still seen.

**Tests.** `sim: small_writes::readers_that_both_lack_resident_bytes_do_not_wake_each_other` never ends without the fix. `wakeups::one_input_retries_only_so_many_calls_and_the_timer_brings_the_rest`.

**Why no judge saw it.** It takes an answer of over 192 KiB or 4,096 shelved packs, and the seeds' files are far smaller.

**Cost.** A read that has asked waits for its answer, even if another's came first with the same bytes.
