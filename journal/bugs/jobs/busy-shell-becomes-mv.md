# `mv` between two mounts could lose a synced file if a busy shell became it

**Found by** a tester of [the fix for `mv`](mv-between-two-mounts.md), which had left this although the manual did not say so.

**How it showed.** `bash -c` wrote 300 lines to a log on the target's mount, and ran `mv` as its last command, for which it does not fork. That mount was killed, and the file was on neither side.

**Cause.** The mount reads a thread's name at only 256 uses of what it remembers about that thread. After those, the copy made no link for the removal to find.

**Fix.** When those looks run out, the process gets its link whatever its name. The link goes by the number of its pidfd, which outlasts `exec`. Only a remover named `mv` asks for it, so no other program waits for more.

| Other way | Why not |
|---|---|
| Read the name at every change, or every creation | It costs `tar` three system calls for each file |
| Read it after each pause that is long enough for an `exec` | No such time is certain |

**Cost.** Outside a job, a process whose first thread makes over 256 changes in a row has a second link until those are saved. Each further change of it takes one more turn at a lock. That was not measured.

**Test.** `edges::nor_does_mv_that_a_busy_shell_has_become`.
