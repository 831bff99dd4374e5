# A plain append gave `EBUSY`

Found by a tester of reads, writes and mappings.

**How it showed.** Two mounts appended lines to a log, and a program on one followed it through a mapping or `sendfile`. With no fault, 5 % of the appends failed.

**Cause.** The fill of a page raised the kernel's size, and the mount had not looked at that first. So it missed that the last call had ended, and took a new append for [a later part](append-is-torn-with-a-full-count.md).

**Fix.** A call that is seen to have few pieces is never a later part. For hidden ones the mount looks before it raises the size, and draws no conclusion from a size that it may have raised late.

**Test.** `vectors::plain_appends_from_two_mounts_succeed_while_one_follows_the_log_with_sendfile`. **Cost.** One more read of `/proc` for an append that follows another mount's.
