# A sync succeeded for a file whose only bytes had rotted

**Found by** a tester who followed the leads in the journal.

**How it showed.** Six bytes of a shared pack rotted, and its size and time stayed. A mount then wrote the same bytes, uploaded nothing, and its sync succeeded. No other mount could read the file.

**Cause.** The index shares a pack for five minutes after its last sound read, and a listing cannot show rot.

**Fix.** Each shared pack has [a mirror](../../decisions/contents/mirrors.md).

**Tests.** `packs: mirrors`; `shared_packs::a_file_that_is_synced_after_its_shared_pack_has_rotted_is_read_from_the_mirror`; `scripts/test-rotten-packs`.

**Cost.** See that entry.

**Left.** Both copies can rot in the same block between two checks. A clone of a file whose private pack has rotted is as unreadable as its original.
