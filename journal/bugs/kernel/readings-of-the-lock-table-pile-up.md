# Readings of `/proc/locks` piled up, a thread each

**How it showed.** `threads::stores_in_many_files…` failed in 2 runs of 11 on busy cores, with 1,051 and about 1,300 threads.
Only about 260 of them waited for a page. The others slept in `percpu_rwsem_wait`.

**Cause.** When a lease ends, the mount starts the write-backs of each file with a store, and first looks in `/proc/locks` for a write lease on it.
Each reading excludes every other, and every lock call on the machine. One that took too long was given up and begun again, up to eight times for each file, and its thread stayed in the queue.

A first guess was that the limit on dirty pages had let too many through. The threads' wait channels showed otherwise.

**Fix.** One thread reads the table, and each reading answers all who had asked before it began (`SharedWork` in `mount/src/shell/tasks.rs`).
In 44 runs on the same busy cores, the most threads seen were 282. A run took 10 to 15 s, against 20 to 34 s beside a somewhat different load.

**Tests.** That one, and `all_who_ask_during_shared_work…`.

**Cost.** A caller may wait for the end of one reading before its own begins. It did so in the kernel before.
