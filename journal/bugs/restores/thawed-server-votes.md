# A thawed server voted without what its stand-in had saved (L12)

**How it showed.** A frozen machine was taken for lost, and another got its id and an empty disk. Files were saved on that. The first then thawed, elected a server that had missed them too, and they were gone.

**Cause.** Only a process that starts passes the start-up rule, and peers took any incarnation that echoed a nonce.

**Fix.** Peers remember each other's incarnations. One that answers after another has taken its place is told so. It draws a new one, and passes the start-up rule as if its memory were an old disk.

**Test.** `a_server_that_thaws_after_a_stand_in_has_had_its_id_starts_again`, in the replica's protocol tests.

**A hole in that.** A peer that had restarted beside the stand-in took the thawed process for the newest, and was elected with its vote. So a report now says whether its sender has met another incarnation of the addressee.
If a peer's *new* incarnation has, that other one lived after the addressee had started, which therefore starts again. Such a peer draws the same conclusion of itself, which costs one needless start-up.
Test: `so_does_one_that_meets_only_a_server_that_has_restarted_since`.

**Two more.** A peer that answered the stand-in, and then heard no more of it, had not counted it. Now an incarnation counts from when it is first answered, since it may join on that answer (`replica/src/succession.rs`).
And a server that was added later, and never met the stand-in, knew nothing. Now every report names the members' last 16 incarnations that were replaced. Tests: the two `and_one_that_meets_only_...`.

**What is left.** A server that has had its vote since the stand-in started, but no message from it, nor a report from anybody who had one. Followers ask for reports every 2 s.

**Cost.** One more kind of message between servers, and up to 200 bytes a member in a report. If a dead process's first message to a peer arrives after its successor's, that one passes the start-up rule once more.
