# A mount that had been replaced lost work in silence

**How it showed.** Found by a tester of the clients. After `umount --lazy` and a new mount, a program inside the old one wrote, and synced by path. The old daemon was killed, the file was gone, and `deputy loss` said that nothing was lost.

**Cause.** A new mount looks at a live predecessor's dirty word once. It was clean then.

**Fix.** The new mount first sets a byte of that word. From then on the old one saves each change before it answers.
Refusing changes would fail programs that work today. Watching the word from the new mount would still let its syncs succeed over the old one's unsaved work.

**What is left.** The old mount's locks and stores through mappings, and a change that was already waiting there when the new one started.

**Test.** `remount::a_mount_that_has_been_replaced_after_a_lazy_umount…`

**Cost.** Programs inside a replaced mount are as slow as with `--sync`.
