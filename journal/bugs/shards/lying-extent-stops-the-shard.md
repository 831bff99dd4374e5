# One batch from a lying client could stop every replica of a shard

**How it showed.** The fuzzer had never sent resident bytes, reports of damage, restatements or `Share`. With those, it found an overflow in `Extent::end`.

**Cause.** A batch's resident bytes are taken in, with the extents that use them, before its records are checked. An extent past the largest offset got its client evicted, but stayed among those, and each sweep then asked whether the file had it.

**Fix.** `Extent::is_in_range` is checked there too. The fuzzer keeps the new messages.

**Test.** `shard: small_writes::resident_bytes_for_a_place_past_the_end_of_any_file_stop_no_shard`.

**Cost.** None.
