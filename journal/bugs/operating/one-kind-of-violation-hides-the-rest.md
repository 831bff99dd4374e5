# One kind of violation hid all others from `fsck`

**Found by** a run of the whole farm.

**How it showed.** A lost node of the store filled all 1,000 places.

**Cause.** One limit covered all kinds.

**Fix.** The limit is for each kind of violation, and among unreadable files for each kind of fault and each shard of packs.

**Tests.** `fsck: damage::one_kind_of_violation_hides_no_other`.

**Cost.** A report can be longer.
