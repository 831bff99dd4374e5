# A sync succeeded for a file whose only bytes had rotted

**Found by** a tester who followed the leads in the journal.

**How it showed.** Six bytes of a shared pack rotted, and its size and time stayed. A mount then wrote the same bytes, uploaded nothing, and its sync succeeded. No other mount could read the file.

**Cause.** The index shares a pack for five minutes after its last sound read, and a listing cannot show rot.

**Fix.** Each shared pack has [a mirror](../../decisions/contents/mirrors.md).

**Tests.** `packs: mirrors`; `shared_packs::a_file_that_is_synced_after_its_shared_pack_has_rotted_is_read_from_the_mirror`; `scripts/test-rotten-packs`.

**Cost.** See that entry.

**Left.** Both copies can rot in the same block between two checks. A clone of a file whose private pack has rotted is as unreadable as its original.

## Why a clone is not checked

Rot changes no size, time or listing, so only a read of the bytes shows it. A clone that reads them is a copy, and `--cache` would then fetch every byte of its tree for each job.
Nor would that close it. The clone has no bytes of its own, so a pack that rots just after the read leaves the very state that one which rots just before it does. Only a second copy of each private pack would help, at twice the store's room and uploads.
The clone loses nothing that the original had, and both are whole again once that pack is put back. `fsck` names both.
