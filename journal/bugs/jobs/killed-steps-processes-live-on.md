# A killed step's processes lived on, and wrote into the next job

**Found by** a tester of jobs.

**How it showed.** After `SIGKILL` to a user's `deputy run`, the command's child overwrote the next job's result, and that job gave 0. A step's detached process likewise outlived `deputy job finish` once the step's process group had been killed.

**Cause.** Only a step's supervisor knew its processes, and the keeper took that one's death for the step's end.

**Fix.** Each step's command gets a *badge*: the numbers of its job and step, in the soft limit `RLIMIT_LOCKS`, which Linux does not enforce. A supervisor says when its processes have gone. If it ends without that, the keeper kills all that wear the badge, and their descendants, before the step counts as ended. The job's end then also kills whatever has the job's own mount.

| Option | Why not |
|---|---|
| Go by the mount, as the daemon does | A user's step has only the public mount, as a sidecar has |
| Go by `DEPUTY_JOB` | `env -i` and build tools clear it, and a runner may pass it to a sidecar |
| A cgroup for each step | A step must stay in its caller's, and a container may allow no other |
| A second supervisor outside the process group | One kill by name takes both |

**Tests.** `job_ends::a_killed_steps_processes_end_with_it…` and `a_users_killed_run_leaves_no_process_to_the_next_job`.

**Cost.** `ulimit -x` shows a large number in a step. A job's end makes one system call for each of the machine's processes, a few times.

## A process with a limit of its own

**Found by** reading. A user's process that set that limit itself, or was started under a hard one, was missed.

**Fix.** A step has its badge in `DEPUTY_STEP` too, which counts for a process of root or the job's user that wears none. No runner has cause to pass that on, as it may `DEPUTY_JOB`. To lower the hard limit would instead have failed `ulimit -x unlimited`, and inner jobs.

**Test.** `job_ends::a_users_killed_run_leaves_no_process_that_has_a_limit_on_locks`.

**Cost.** The environments of those users' processes are read, but only after a supervisor's death.

**What is left.** A process that sheds both, and has no ancestor with either. Whatever a user's process inherits it can shed, but for a cgroup or a namespace, and a step must stay in its caller's.

## A process from `sudo`

The same tester found that a user's job never ended if its command left a process of root's, since the supervisor passed over `EPERM`. It now has the keeper send such signals, which checks that the process is below that supervisor.

**Test.** `job_ends::a_users_job_ends_a_process_that_has_become_roots`.
