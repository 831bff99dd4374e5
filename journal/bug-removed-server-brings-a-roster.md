# A removed server's roster was accepted

**Found by** a reader of this journal.

**How it showed.** With the key of a server that is newer than another's roster, a test made up a roster, and that server took it. It would have passed it on to all others, so a removed server could make itself a peer again.

**Cause.** Nothing on an old disk shows that a newer server has been removed, and a certificate stays valid.

**Fix.** The operator's command signs each roster. A server takes no other from one that is not its peer, nor from any once its own has a signature. A removed server can still repeat a true roster, which the later ones outrank.

**Test.** `server: membership::a_server_that_is_newer_than_the_roster_can_bring_only…`

**Cost.** A roster is 768 bytes longer. Those of formats 6 and 7 have no signature, so until the next change of servers, peers still trust each other's. If a server's disk is then older than all its peers, its `cluster.toml` must list one of them.

**What is left.** No key can be revoked. A node whose own disk or description still lists a removed server talks to it, until it hears of the removal.

**Built, and left out.** `deputy status` signed an old roster that had the servers of the operator's file. That makes `status` change the cluster, and no tester had tried it.
