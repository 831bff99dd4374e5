# Another user's job could hand root's terminal to a process outside the job

**Found by** the author of [the filter against typing](job-types-into-roots-terminal.md).

**How it showed.** A descriptor that the job had sent over a socket still read root's terminal after the job had ended.

**Cause.** The job shared the terminal, and nothing takes one descriptor of it back without ending them all.

**Fix.** The job gets a terminal of its own, as under `sudo`. That was built at 0b01ed14, and taken out again, since the manual promised that the command shares the terminal and the process group of `deputy run`. By the cause above, no cure keeps that promise. It has now been given up, for another user's job at a terminal alone.

Pipes in place of the terminal would take about 60 lines, not 550. But such a job could then run no shell, debugger or password prompt, and Ctrl-Z would leave it running.

## Cures that would keep the promise

These were thought through, and not built.

| Idea | Why it fails |
|---|---|
| Refuse to send the descriptor | A filter can't see into `sendmsg`. And a process of that user outside can take it with `pidfd_getfd` |
| A pseudo-terminal for the standard streams alone, in the same process group | The group's controlling terminal is still root's. Any `/dev/tty` opens it, and a process outside can pass in a directory that has one |
| Hang up at the job's end, if anybody else still holds the terminal | A descriptor that lies unread in a socket shows in no process. And it would end root's login for a job that had only used a shared `ssh` connection |

## The cure

The job gets a pseudo-terminal, which hangs up at its end (`mount/src/job/terminal`). The filter stays, for any further terminal that root passes on purpose.

| Question | Choice |
|---|---|
| Who leads the session? | A small process between the supervisor and the command. The kernel drops Ctrl-Z for a group with no parent in its session, and a leader's end sends `SIGHUP` to the foreground |
| Who leads the command's group? | A process that ends at once. A leader can't call `setsid`, so `setsid PROGRAM` would fork, and the job would end early |
| When does root's terminal turn raw? | Only once the job shows that it wants keys. At the start it would fight with a pager in the same pipeline |
| How does that show? | By a change of modes, or by an empty read that gives `EAGAIN` while another reader waits. Starting the job in the background and waiting for `SIGTTIN` would fail programs that ignore that signal |
| And a program that waits in `poll`? | Nothing shows it. It gets a line that nobody else has read for 0.1 s |

**Tests.** `terminal_jobs::a_terminal_that_a_job_hands_to_another_process…`. The others there drive an interactive shell: modes, sizes, Ctrl-Z, a shell in the job, a pager, the background and a hang-up.

**Cost.** At a terminal, such a job no longer shares the process group of `deputy run`. Lines that are typed ahead go to the job, whether it reads them or not. `SIGKILL` to `deputy run` can leave the terminal raw. The relay wakes 20 times a second.

## What a tester of the fix found

| Bug | Fix |
|---|---|
| Once the job had the keys, Ctrl-C missed `timeout`, which leaves its group | The relay signals such a command itself |
| A signal to the group of `deputy run` reached only the command, and a shell went on waiting for its child | Nothing tells it from one to the process, so both go to the job's foreground. `SIGSTOP` can't be passed on |
| The user could not open `/dev/stderr` | It owns the terminal |
| A job that started while another had the keys kept raw modes | They are copied again when root's terminal reads lines again |

The last two tests of `terminal_jobs` cover them.

One of twenty runs of `all_of_a_jobs_output…` on busy cores failed for a command that was not found. By reading, the group's founder had yet to end, and passed for a process that had outlived the command. The leader now waits for it.
