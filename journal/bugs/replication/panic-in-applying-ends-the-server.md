# A panic in applying an entry ended every server

**How it showed.** Only with a planted panic; no input that causes one is known. All three servers ended, with all their shards, and two did again at each restart.

**Cause.** Any panic ended the process, and the entry is committed. An *error* in applying stops only that replica.

**Fix.** A panic there is caught, and is such an error (`replica/src/panics.rs`). The half-changed machine is replaced by an empty one at once, so no checkpoint, audit or collector can read it.
For that the program is built to unwind. Its hook aborts at any other panic, before anything unwinds, so the mount and the log's engine end at once as before. The simulator and the protocol tests still fail at any panic.

**Test.** `replica: applier::tests::a_panic_in_the_machine_stops_only_its_replica`. For the hook, `a_panic_in_any_thread_ends_the_process_...` in `deputy/src/main.rs`, and `operator::a_panic_ends_the_program_without_unwinding`.

**Cost.** The release build has code for unwinding; its speed was not measured again. The shard with that entry still waits for a mended build.
