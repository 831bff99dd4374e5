# A removed server's roster was accepted

**Found by** a reader of this journal.

**How it showed.** With the key of a server that is newer than another's roster, a test made up a roster, and that server took it. It would have passed it on to all others, so a removed server could make itself a peer again.

**Cause.** Nothing on an old disk shows that a newer server has been removed, and a certificate stays valid.

**Fix.** The operator's command signs each roster. A server takes no other from one that is not its peer, nor from any once its own has a signature. A removed server can still repeat a true roster, which the later ones outrank.

**Test.** `server: membership::a_server_that_is_newer_than_the_roster_can_bring_only…`

**Cost.** A roster is 768 bytes longer. Those of formats 6 and 7 have no signature, so peers still trust each other's, and a server that knows none of them waits. `deputy status` signs such a roster if it has the servers of the operator's file (`membership::an_operator_signs_an_old_roster_…`). That is the one change that `status` makes to a cluster.
At first it signed whatever the servers that were up had. A tester of that fix started a server that had missed a replacement first, and ran `status` with that machine's old file. The server then refused the newer, unsigned roster, and no shard served. Now every server in the roster must have answered.

**What is left.** No key can be revoked. A node whose own disk or description still lists a removed server talks to it, until it hears of the removal.

No list of revoked servers would mend that. A node that has heard nothing since the removal is in the state that it would have without one, and the holder of the key can send it just what that server would have. So it must trust both or neither, and a list is only one more way to hear.
Certificates that expire would bound the time. But a cluster that is off for longer could then not start, and the authority's key would have to be on a machine that renews them.
