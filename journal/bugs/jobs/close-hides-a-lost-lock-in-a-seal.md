# `close` succeeded over a lost `flock` on a sealed file

**Found by** a tester of claims. The mount had been evicted, and another had taken the lock.

**Cause.** The kernel was told at the `open` to send no flush for a sealed file, and a lock comes later.

**Fix.** Sealed files are flushed like any other.

**Cost.** Reading a cached sealed file takes three requests, where it took two.

**Test.** `a_close_reports_that_a_lock_on_a_sealed_file_was_lost`.
