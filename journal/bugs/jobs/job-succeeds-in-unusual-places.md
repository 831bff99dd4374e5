# A job gave status 0 over unsaved work in four unusual set-ups

**Found by** a tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A job in a container with its own `/run` wrote to a mount of the host's, which then crashed | That mount left its note in the host's `/run`, and no note passed for no work | A mount leaves a note only where it finds the job's lock. Otherwise it saves each change before it answers |
| The same, from a setuid launcher | A supervisor was known only by its real user | One that only acts as root may be a job. It gets no note, since a user could forge its name, and its changes are saved at once |
| A second bind mount was made again with its mount point, and the job wrote to the bare directory | Only DIR's mount point was checked | The job fails if any has gone and local contents are in its place. To fail for each that has gone would end all jobs whenever a container's volume is removed |
| An inner job was killed with its PID namespace | Its daemon died with that, and its status went to nobody | The outer job wants a receipt from such a daemon that outlives its command |

**Cost.** In the first two, the job's changes on that other mount are synchronous.

**Tests.** `jobs::work_on_another_mount_is_saved_for_a_job…`, `a_job_fails_for_another_bind_mount…` and `the_outer_job_fails_if_it_ends_an_inner_job…`. Each gave 0 without its fix.

## The receipt

At first every such daemon failed the outer job, with 125 even if the inner one heeded `SIGTERM` and saved. Now each daemon keeps an empty file in memory, and lengthens it once it has saved (`mount/src/job/receipt.rs`).
The outer supervisor opens that through `/proc`, and reads it when all have ended. One that it can't open counts as not saved. A pidfd would give the exit status, but only from Linux 6.15 on.

The supervisor also looked at the daemon's namespace only after it had sent `SIGTERM`. By reading, a daemon that had died of that was missed, and the job gave 0. It looks first now.

`jobs::the_outer_job_succeeds_if_an_inner_job_in_a_pid_namespace…` gave 125 before. The inner job of `the_outer_job_fails_if_it_ends_an_inner_job…` now has work that can't be saved, since its daemon may get to sign between its supervisor's death and its own.
