# A 17th quota switched the innermost off

**Found by** a tester of the limits.

**How it showed.** `deputy run --files` succeeded above 16 nested quotas, and 100 files then fitted under a quota of 10.

**Cause.** Only the quotas above the new one were counted. A charge has room for 16, and dropped the last.

**Fix.** The walk that charges the tree fails when it meets a quota that would not fit. That leaves the tree as any count that was cut short does.

**Tests.** `sim: quotas::a_quota_above_sixteen_nested_ones…`.
