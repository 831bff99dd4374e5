# `--force` hung on the machine of a job whose daemon was paused

**Found by** a tester of the claim's term. It had not ended after 40 s, where another machine's took 20.

**Cause.** The kernel's stack showed `deputy run` in its first `lstat` of the directory, which looks for symbolic links. The old job's public mount lay there, so the request went to the paused daemon. A run without `--force` hung likewise, where it should have been refused.

**Fix.** The table of mounts shows that a path ends at the top of a public mount, and that is a directory. So it is no longer looked at.

**Test.** `job_ends::a_job_whose_daemon_is_paused_is_put_out_from_its_own_machine`. The hang itself was seen by hand.

**Cost.** None. A path that goes on below such a mount still waits for its daemon, as any program's does.
