# A job gave status 0 over unsaved work in four unusual set-ups

**Found by** a tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A job in a container with its own `/run` wrote to a mount of the host's, which then crashed | That mount left its note in the host's `/run`, and no note passed for no work | A mount leaves a note only where it finds the job's lock. Otherwise it saves each change before it answers |
| The same, from a setuid launcher | A supervisor was known only by its real user | One that only acts as root may be a job. It gets no note, since a user could forge its name, and its changes are saved at once |
| A second bind mount was made again with its mount point, and the job wrote to the bare directory | Only DIR's mount point was checked | The job fails if any has gone and local contents are in its place. To fail for each that has gone would end all jobs whenever a container's volume is removed |
| An inner job was killed with its PID namespace | Its daemon died with that, and its status went to nobody | Such a daemon that outlives the outer command counts as not known to have saved |

**Cost.** In the first two, the job's changes on that other mount are synchronous. In the last, the outer job gives 125 even if the inner one heeds `SIGTERM` and saves.

**Tests.** `jobs::work_on_another_mount_is_saved_for_a_job…`, `a_job_fails_for_another_bind_mount…` and `the_outer_job_fails_if_it_ends_an_inner_job…`. Each gave 0 without its fix.
