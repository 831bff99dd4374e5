# H3: a mount with 140,000 open files hung after two pauses

**How it showed.** After one forfeit every call stalled for many seconds. After a second, the mount never got a lease again.

**Cause.** Each timer compared every suspended file with every unsaved release. And the pins were all repeated in one handback, which the shard refused as too large, for ever.

**Fix.** A stream seals its handback at 2,048 records, whatever adds them (`Stream::hand_back`). A timer looks at 128 suspended files, and the next goes on from there. Resuming the modes of one file was quadratic in its descriptors, and is not now.

**Tests.** In `client`, `any_number_of_pins_is_repeated_in_handbacks_that_a_shard_takes` and `a_timer_looks_at_a_few_suspended_files…`. No seed has more than a few open files.

**Cost.** None.
