# W8: `EINTR` for any signal, and appends made twice

**How it showed.** If the mount had its own PID namespace, or a thread's name was not UTF-8, a caught signal failed any call that waited. An `O_DSYNC` append failed after its bytes
were in the file, so 500 appends made 556 lines.

**Cause.** The mount took "can't tell" for "being killed". And the sync that follows such a write could be interrupted like a call of its own, by SIGTERM to the mount too.

**Fix.** A name is read whatever its bytes, and only a signal that is known to be fatal counts as one. The sync that ends a write is ended only by that, and goes on while the mount leaves.
A mount refuses to start if `/proc` is of another PID namespace, where it would look at the wrong threads.

**Tests.** Two appends in `signals`, and `task::tests`.

**Cost.** None that lasts. Callers outside the mount's PID namespace, whose signals can't be seen, are now [refused](callers-without-an-id.md).
