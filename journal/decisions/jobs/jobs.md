# `deputy run`, and `syncfs` on old kernels

**Problem.** Before Linux 6.18 the kernel answers `syncfs` on FUSE by itself. [The keeper](../kernel/syncfs.md#before-linux-618) caught it as a flush of a loop device, and set each caller's result with `ptrace`.
That took 983 lines, and still let `syncfs` succeed over lost work once the keeper had been killed too. We had written that only a live process can fail `syncfs` for good on those kernels. **That was wrong.**
A seccomp filter can hand the call to a listener, and the kernel gives `ENOSYS` for good once the listener has died.

| 400 calls from 8 threads on one descriptor, on 6.1 and 6.12 | |
|---|---|
| No filter, daemon killed | 400 succeed |
| The filter, daemon killed | 400 `ENOTCONN` |
| The listener killed too | 400 `ENOSYS` |

A filter covers only descendants. So the mount must be one that nobody else sees, which is what a job needs anyway to have its own losses. The keeper is in the history at 46539c7.

## How the listener reaches a mount

| Considered | Why not |
|---|---|
| `fsync` of the mount's root | Opening it takes a right from the servers, the descriptor keeps the mount busy, and mapped pages are left out |
| The control socket, by device number | Numbers are used again, so a dead mount can't be told from another file system |
| An `ioctl` on the caller's descriptor | One for a FIFO on the mount never reaches the daemon |
| **`getxattr` of `system.deputy.syncfs`** | Chosen. It works through `O_PATH`, on any kind of file, with no check of permission. A dead mount gives `ENOTCONN` and another file system `EOPNOTSUPP` |

The listener then needs no list of mounts. A process can have only one listener above it, and this way a job inside a job is served by the outer one. So is any mount that is made in a job,
which finds that out by the same proof as ever. The tests for old kernels use that: they run unchanged, inside one job.
After a success the call goes on into the kernel, so other file systems and bad descriptors behave as they would.

The filter is installed wherever the proof fails, not by version. That also gives delegation in a container without loop devices, and lets a new kernel test the filter with no hidden option.

## The job's processes

| Considered | Why not |
|---|---|
| A PID namespace | Its end kills all. But ids in the job would mean nothing outside, and `/proc` must be mounted again |
| A cgroup | The scheduler owns those, and a container may have none to write to |
| The daemon as the job's parent | The job would inherit its limit on files and its ban on huge pages, and Ctrl-Z would stop the daemon and cost the session |
| **A subreaper, with the daemon as a child in a session of its own** | Chosen. If either is killed, the other ends the job. If both are, its calls fail |

What outlives the command is ended, not awaited: a compiler's cache server would never end. Saving begins only after that, so no write can follow the verdict.

## Taking the machine's place

The first plan was to unmount the machine's mount in the job's namespace, and mount the job's there. But an unmount propagates by place, not by identity. When the machine's mount was later unmounted or replaced,
the kernel would take the job's instead, and leave the job on the bare directory. Covering the machine's would have kept that alive where nothing propagates.
So the job's is mounted twice. The kernel pulls the lower one out, and what the machine mounts there later is tucked beneath.

## Wrong guesses

- A message to the job's standard error panicked when that was a lost file, and the status was a signal instead of 125.
- Every child of `deputy run` was taken for the job's. A shell that is given `> >(tee log)` starts `tee` from the very process that then becomes `deputy run`.
- The job shared its daemon's mount namespace. An overlay that it mounted over a store in a directory still showed the store's marker, so the packs went into the overlay, were confirmed, and were gone with it. The status was 0.
  A `/proc` of its own misled the listener. Now the job has a copy of the namespace, and the daemon finds its processes by the mount that they have.
- With `--user`, root followed that user's symbolic links, and so made them a directory anywhere on the mount, or started them inside a closed one. Entering DIR as the user would cure only the second, and fail below any closed ancestor.
- A supervisor that was started with `SIGCHLD` blocked never heard of the command's end.

## What it costs

- Before 6.18 the machine's own mounts can no longer delegate, nor map files for writing, and their `syncfs` does not report a lost lock.
- A job can't install a seccomp listener of its own.
- A job started in 0.15 to 0.33 s, 0.5 ms from three servers, on 32 cores at a load of 76 to 130, with the development build. It was not timed on an idle machine.
  Setting up loop devices took 10 to 30 ms each there, and a start makes three: for the supervisor's proof, the daemon's, and the mount.

## The tests on old kernels

| Tried, on a machine that was overloaded throughout | Result |
|---|---|
| KVM | That machine's could not boot Debian's kernel |
| Other models of processor; tmpfs for the servers' disks | No gain beyond the noise |
| Two tests at a time in a guest of four cores | Three tests in seven minutes. The guests got 0.6 cores each, and their processors waited for each other |
| One server in place of three | 15 rounds of renames between two mounts took 7.3, 8.2 and 8.4 s, against 14.3, 14.4 and 13.7. Kept |
| Guests of two cores that take tests from one queue | Kept. No guest waits for a slow one's share |

The two guests under memory pressure went with the keeper, whose sector they tested.
