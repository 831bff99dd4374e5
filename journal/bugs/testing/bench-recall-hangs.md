# `deputy bench recall` hung on small servers

**Found by** a tester of load and size.

**How it showed.** With 2 GiB for eight shards it gave up after two minutes, on a healthy cluster.

**Cause.** Its holder keeps 50,000 creates back, and the shard's window closed before it had made them.

**Fix.** It ignores the window, as `bench replay` does.

**Test.** `a_backlog_is_held_however_small_the_windows_are`.
