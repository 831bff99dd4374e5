# A publication replaced a cache whose directory had been moved to safety

**Found by** a tester of whole trees. The cluster removed the archived version 30 s later.

**Cause.** The job used a descriptor of SRC's parent from its start.

**Fix.** It follows the path again before the clone and just before the exchange, and fails unless that leads to the same directory. It does not publish at the new place, since a user's sandbox was checked only for the old one.

**Cost.** Such a job gives 125, with its own work saved. As with `mv`, a move between the last look and the exchange is not seen.

**Test.** `a_cache_whose_directory_has_been_moved_is_not_replaced`.
