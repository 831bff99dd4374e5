# `deputy up`: knowing what lives, and when to stop waiting

Scripts kill, pause and wipe nodes and then run `up` again, often in the next line. Each choice here is about not being
fooled by that.

**Is this node alive?** `kill -0` says yes to a zombie and to a stranger with the same number. Recording the start time
as well would do, with a second file and the boot id. Chosen instead: the node's standard input is its own pid file,
under `flock`. The kernel drops the lock along with the node's sockets and the lock on its disk, so "dead" also means
"can be restarted", and the pid file stays a bare number. One gap remains: right after `kill -9` the victim still holds the
lock while it frees its memory. A pending SIGKILL or `PF_EXITING` in `/proc` marks it as dying, and `up` waits for it.

**Does this mount serve?** The first plan was to `stat` it. But a `stat` of the root recalls rights from other mounts,
and so would evict a paused one, which `up` must not touch. A mount now says that it is ready with `sd_notify`, which
systemd and `mount.deputy` need anyway. Nothing in `up` or `down` looks into a live mount.

**Ports.** Binding port 0 gives a port that the kernel may lend to an outgoing connection while its server is down. A
loopback address for each cluster (127.x.y.z) would end all collisions, but surprises tools that expect 127.0.0.1. So ports
are drawn from outside the ephemeral range and claimed by a symbolic link to the cluster's directory. A claim outlasts `down`,
and lapses with the directory.

**A paused server.** If the shards serve without it, `up` says so and succeeds. If a restarted server must hear from it, waiting
would be for ever, and success would be a lie. `up` fails after 8 s in which no replica could make progress by itself, prints
the reasons that `status` would, and leaves the nodes running. Loading and catching up count as progress, so a large restart isn't cut short.

**Forming.** Disks are formatted only in the run that writes `cluster.toml`, and before it, so a failed first run can be
repeated and no later one can form a second cluster over a lost one.

**Tests clean up through a pipe.** `Drop` doesn't run when a test is killed for hanging, and a forgotten FUSE mount blocks
`sync` for the whole machine. Each test cluster has a shell that waits for the end of a pipe from the test, and then runs `down`.
