# How running nodes learn of a new server

Who votes in a shard is in that shard's log, but that names servers by id. Servers and thousands of mounts also need the
address, and nobody should have to restart them or copy a file first.

The obvious place is shard 0's log. But then a server must reach shard 0's leader to learn where that leader is, and a
server with no replica of shard 0 needs a second way anyway. Since TLS proves who answers at an address, a wrong
address costs only time, and the list needs no consensus.

So it is a *roster* with a generation. The operator's command reads the newest from a majority of shard 0's voters, and
writes the next to such a majority. Each server keeps it on disk, and sends it on every connection that it makes to a server or
takes from a client. A node's own `cluster.toml` still wins for the servers that it lists, because that machine may reach them
through a proxy. The roster also shuts out a replaced server, whose certificate stays valid. A server that is newer than the roster [may bring its own](../../bugs/operating/bad-roster-strands-a-server.md).

The first version asked for a majority of *all* servers. Reading it again showed that an interrupted `replace-server` could
then never be run again: with one of three dead and the newcomer not yet started, two of four answer. Hence shard 0's voters,
and the test `a_replacement_with_a_mistyped_address_is_abandoned_and_done_again`.

Two limits remain. A mount that *starts* needs one live address in its file. And two operators who change membership
in the same instant may both write the same generation; one roster wins everywhere, and the other's command must be run again.
