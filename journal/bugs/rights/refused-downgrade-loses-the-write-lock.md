# Threads of one owner could lose a write lock, or starve each other

**How it showed.** One thread turns a write lock into a read lock, while another of its process unlocks part of those bytes, for which another mount waits.
The first is refused, or goes on waiting, so it should still have its write lock on the rest. But other mounts can take read locks there. A broken link did the same with one thread.
A loop of unlocks kept its owner's `F_SETLK` waiting for over 20 s, and an unlock that was interrupted left a later call asleep.

**The cause.** A query changed the shard's table for good, though its answer might never be used: after an unlock, a signal or a new link. What it had added could be given back. What it had taken away could not.

**What failed.** Three patches each made one kind of call wait for another, or ask again. Each mended its case, and the last two starved some other call.

**The fix** is one rule, in `client/src/handles/lock_line.rs`. A call takes effect in the client when it returns, and the shard has at least what programs hold.
- A query only adds. A read lock leaves its owner's write locks as they are, and a call that needs nothing more sends no query.
- Only handbacks take away. A downgrade is one, made after its call has succeeded. So is the return of whatever a call has asked for and not seen the answer to.
- Both get in one line. A query waits for the file's earlier handbacks, and a handback for its owner's earlier queries for those bytes. If such a query succeeds, the handback spares its lock.
  The shard is told not to keep a query waiting that holds one up, so a blocked `F_SETLKW` holds nothing.

Nothing waits for what came later, an unlock never waits for an answer, and a call can be interrupted at any moment.

**Tests.** `sim: lock_threads` has up to twelve threads of four owners on two mounts lock, test, unlock and close, with signals, reset links, elections and lapsed leases. A plain table judges every answer, every wait,
and what a third mount finds at the end. Before the fix 95 of its 400 seeds failed, 62 of them with a lock that another owner still held or that a test missed. Now 5,000 pass.
Single cases are `sim: locks::a_downgrade_that_…`, `a_thread_that_keeps_unlocking…` and `an_unlock_that_is_interrupted…`.

**Cost.** The protocol has one more request, `Withdraw`. A downgrade that also asks for new bytes takes a second entry in the log, and one that does not saves its round trip.
An unlock that meets its owner's query reaches the shard a round trip later. A read lock across thousands of its owner's write locks can get `ENOLCK` before they merge.

**The fix let any user stall a shard.** A call that is given up returns each gap between its owner's pieces. With 16,000 pieces, 60 killed threads sent a million records and held up their mount's recalls for 1.6 s.
And for each record every waiter looked through the file's locks, so four killed threads beside ten waiters cost the leader its lead. Now a gap that is in line already is left out, and a run of records wakes the waiters once:
the second case takes 0.08 s. `client: calls_that_are_given_up_together…`, `shard: a_run_of_changes_to_one_files_locks…`.

**The judges.** The oracle forgot a write lock as soon as its owner asked for a read lock. Now it does when that call succeeds. No seed had two threads of one owner at one lock.
