# Merging the mount and its jobs

73338cdf gave a job a second connection for its claimed directory, and commands that change the tree from the control socket.
Meanwhile main had made a job's exit status cover other mounts, inner jobs and given-up reads. Git merged the two without a word, and each rule of main's then knew one connection and one way in.

## What was lost without a conflict

| Rule of main's | How the merge broke it | Now |
|---|---|---|
| A change on another mount leaves a note, or is saved at once | The commands for trees never pass the kernel | `Site::work` looks at the command's process once. It looks again at its end whether the mount has been replaced |
| The receipt and the daemon's status | 73338cdf dropped what `leave` returns | Both connections must have saved |
| A dead supervisor's job is found by its mount | A process can have only the claimed one | Either device counts |
| `syncfs` writes back only files that may have stores | It asked the kernel cache's model, which a claim does not keep. **A `syncfs` gave 0 over unsaved stores** | It asks the file system, which knows both. One of main's tests found this, and reading had not |
| A directory's `fsync` saves its files' stores | In a claim it went straight to the client core | It writes them back first |
| A long label ends in a hash | The certificate's name was added by cutting the label, which took the hash off | The cut leaves room for any name |

Main's file clock, held pages and looks at callers stayed. 73338cdf's read-only other mounts went, since notes save them.

## `--keep`

It was only for a directory that the run made, and any new claim cancelled it. So a job could not be retried, and a second step leaked its tree.

| Option | |
|---|---|
| Allow it on any directory, or with `--force` | Schedulers always pass `--force`, and a mistyped path would then be removed two hours later |
| Allow it on a new or a kept directory | A run that dies between its `mkdir` and its claim leaves one that is neither, and every retry is refused |
| **On an empty or a kept one** | Nothing that was there before is removed, and nobody needs to know who made the directory |

A job in a kept directory takes over its time. One above or below still cancels it, and says so: servers go by the claim on the top alone, and would take such a tree apart around the running job.

Its tests gave a tree eight seconds, and raced them. Servers need a client's credentials to start the count, so the tests now hide those until their steps are done.

## A stalled cache disk

No signal ends a write to a frozen file system. The daemon then can't be reaped, and all its descriptors stay open.
Waiting for the end of its link would have missed a daemon that was killed, so the supervisor watches its first thread. The daemon also lets go of the job's standard error, whose reader would wait for it.
