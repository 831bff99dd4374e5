# Callers outside the mount's PID namespace

**How it showed.** Such a caller could win a rename that another mount had won, see an old size or mode, and gain a group's access in a race with `chown`. It lost its capabilities, and got `EINTR` for a caught signal after 30 s.

**Cause.** The kernel names a caller by its id in the namespace of whoever mounted (`fc->pid_ns`), and gives 0 if it has none there. Five defences need that id. A process can't enter a namespace above its own.

**Fix.** Such callers are not served. Each call gets `EACCES`, and the first is logged. Only write-backs, syncs, unlocks and `close` go on, since they finish what others began.
A mount outside the machine's own namespace also refuses to start on a shared mount point, which is how it would be passed on to them. A container that holds both the mount and its programs works as before.

**Tests.** `containers`, of which the two that refuse failed without the fix, and `a_rename_from_another_pid_namespace_is_refused`.

**Cost.** A mount in one container can't serve the host or another container, unless it is given a PID namespace that has them. Nor can it serve the kernel's own threads, as for a loop device on one of its files.
A container whose mounts are all shared, as under systemd, needs `mount --make-private` on the mount point's file system. Nothing in there shows whether the sharing leads outside.

`exec`, core dumps, overlays, `bwrap`, jobs in namespaces further down, write-back and `umount` were tried in a container, and work.

**Not built.** Refusing every namespace but the first would stop containers in which all is well. An option that serves such callers would keep all five bugs.

**Can they be served safely?** Not by this design. `fuse_get_req` gives such a request only its user and group, so two threads of one user make the same requests. Then nothing says which two lookups are one rename's, which getattr
went before which call, or when a reply has been filed. Reading alone is no way out: a lookup's reply, filed late, moves a directory's dentry back for all callers, and an `open` by group needs the getattr that went before it.
Nor can the mount search for the caller, since its `/proc` does not have it. The cure is the operator's, and works: run the mount in a namespace that has its callers.
