# Another user's job could type into root's terminal, and had the store's keys

**How it showed.** Found by a reader of the guide's limits. Under `deputy run --user`, `TIOCSTI` on /dev/tty succeeded, so root's shell would have run what the job typed.
The guide has root export the store's keys, and the job inherited them. With those it can read or delete every file's contents.

**Cause.** `--user` changed the ids and three variables, and nothing else.

**Fix.** A seccomp filter gives such a job `EPERM` for `TIOCSTI` and `TIOCLINUX`, in each way of making system calls. It compares the request's low half alone, as the kernel does.
Each variable that has the mount's secret is taken out, whatever its name. The secret comes from `store.toml`, or else from the environment of the machine's mount.

| Considered | Why not |
|---|---|
| A new session | It ends /dev/tty, Ctrl-C and Ctrl-Z |
| A pseudo-terminal with a relay, as in sudo | It must put root's terminal into raw mode, also in a pipeline or the background, and pass job control on. It would also stop what is left below |
| Clearing the environment, or all of `AWS_*` | That is how a job is given its own settings and keys |

**What was left.** The job could still [hand the terminal on](job-hands-on-roots-terminal.md), so it now gets a pseudo-terminal too.

**Tests.** `jobs::another_users_job_cannot_type…`, `s3::another_users_job_inherits_any_keys_but…`

**Cost.** `--user` takes x86-64 or arm64, and a kernel with seccomp. A job that is meant to use the mount's own keys must read them from a file.
