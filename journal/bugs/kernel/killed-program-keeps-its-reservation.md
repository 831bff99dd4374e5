# A killed program kept its file reserved

**Found by** the tester of every promise, twice in its records.

**How it showed.** Another mount got `ETXTBSY` after the only other opener had been killed. That opener's mount lacked the store.

**Cause.** The kernel releases a file only after its reads, and a page's read waited for the store. That gives the same error in a staged test; the two records were not traced. It takes no loss.

**Fix.** A read through `O_RDWR` fails once its thread has gone. Whoever else wants the page reads it again.

**Test.** `unasked::a_reservation_ends_with_a_program_that_is_killed…`

**That took half a second,** since the kernel does not report such a death, and the mount looked only so often. Now a thread's `close` fails its own reads through `O_RDWR`, also at its exit.
For a program that had only the mapping left, the mount looks every 20 ms, which is within the 250 ms that another mount waits before it gives `ETXTBSY`. Beside over 500 waiting reads it looks less often than that.

**Cost.** Read-ahead on an `O_RDWR` descriptor ends when its thread closes that.

**What is left.** A live thread's read-ahead keeps the reservation after the last `munmap`. The other mount is refused by the pins, and this one's client core answers for those by itself.
`unasked::a_reservation_ends_with_the_last_mapping…` is expected to fail.
