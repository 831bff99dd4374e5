# A killed program kept its file reserved

**Found by** the tester of every promise, twice in its records.

**How it showed.** Another mount got `ETXTBSY` after the only other opener had been killed. That opener's mount lacked the store.

**Cause.** The kernel releases a file only after its reads, and a page's read waited for the store. That gives the same error in a staged test; the two records were not traced. It takes no loss.

**Fix.** A read through `O_RDWR` fails once its thread has gone. Whoever else wants the page reads it again.

**Test.** `unasked::a_reservation_ends_with_a_program_that_is_killed…`

**What is left.** The kernel does not report such a death, so the mount looks twice a second.
