# Listings take a server past its memory limit

**How it showed.** Seven mounts listed 297,000 long names at once, and took a server with `--memory-bytes` of 512 MiB to 858 MiB. Under a cgroup's limit it would be killed, and the queries would go to the next leader.

**Cause.** `--buffer-bytes` was 2 GiB whatever the limit, and a reply is encoded whole before it is counted.

**Fix.** [A listing comes in parts](listing-is-one-reply.md), from a snapshot that shares the tree's memory, and only one is on its way at a time. `--buffer-bytes` is by default a quarter of the server's memory, if that is less than 2 GiB.
Seven listings of 330,000 names then left each server's peak where it had been, at 490 MiB or less.

**Test.** `server: budget::tests::replies_that_take_all_of_a_servers_memory…`.

**Cost.** A server with under 8 GiB ends its greediest connections sooner.
