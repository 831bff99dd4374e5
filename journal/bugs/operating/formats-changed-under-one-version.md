# Formats changed, and their version did not

**How it showed.** Found while testing the operator's tools. 3cdf2df took the disks of 5767cf2, and every replica stopped at an entry that did not decode. A new mount hung on old servers. Nothing was damaged.

**Cause.** Several fixes changed messages, marks and checkpoints, and left both versions at 5. No test ties the two together.

**Fix.** Both are 6, so such disks and peers are refused with both numbers.

**Test.** `disks`, where a disk in format 5.5 is now refused.

**Cost.** The disks of 3cdf2df are refused too.
