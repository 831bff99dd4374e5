# Two test suites could choose the same port

**Found by** a tester of the suite's steadiness: one of 66 starts of a three-node Garage never served.

**Cause.** Claims on ports lay under `TMPDIR`, and each `scripts/in-memory` has its own. That this was the failure is inferred; the node's log was gone.

**Fix.** The claims lie in `/var/tmp`. That alone would not do. A claim lapses with its cluster's directory, and a directory in another mount namespace seems to be gone. So ports are also given out in turn, and one comes up again only after some 27,000 others.
`/tmp` was ruled out, since the emulated machines see the host's through an overlay, and the host would change it under them.

**Test.** `ports::a_port_whose_owner_cannot_be_seen_comes_up_again_only_after_the_others`. **Cost.** None.
