# A damaged, old or unsaved roster stopped the cluster, or stranded a server (H7)

**How it showed.** One flipped bit in `roster.json` made every server shut out a healthy one. A server that was restored from before its present peers joined never caught up.
One whose disk was full when a newcomer was announced refused that newcomer for good.

**Cause.** The roster was trusted as no other part of a disk is. It had no checksum, and the greater one wins. A server refused all whom its roster did not name, so also those who could have told it better.
And it took a roster up only once it was saved, and nobody sent it twice.

**Fix.**

- The file has a checksum, and a damaged one counts as none.
- A roster records the highest id that any server has had, and newcomers get higher ones. So a caller past that id has not been removed: when it is refused as a peer, it calls again to *introduce* itself with its roster. That works even if `cluster.toml` is as old as the disk.
  Servers past that id in `cluster.toml` are peers at once. A removed server stays shut out, even the newest.
- A roster is followed at once, and saved until that succeeds, by a thread that may wait for the disk. The operator's command still counts only servers that have saved it.

**Tests.** `a_roster_with_a_flipped_bit_is_not_believed`, `a_server_whose_roster_is_old_or_gone_hears_from_peers_that_it_never_knew` and `a_roster_that_cannot_be_saved_is_followed_and_saved_later`.
`the_newest_server_is_shut_out_too_once_it_has_been_removed` guards what must stay.

**Cost.** The roster has a new field, on the wire and on disk, and a connection has a new purpose. A server with an old roster would take one from a server that has joined and left since.

**An attempt that failed.** At first any server past that id counted as a peer. `each_role_has_one_purpose` showed that this let one that nobody had announced speak to the replicas.
