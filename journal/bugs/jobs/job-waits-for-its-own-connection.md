# A job's end waited for a right of its own other connection

**Found by** a developer, in the guests of `make test`. `a_job_that_ends_while_the_servers_are_away_leaves_no_claim` hung on Linux 6.1 in five runs of six.

**How it showed.** The job said that it was waiting for the end of its claim, the servers came back, and it never ended. `deputy who` showed that both of the job's sessions held its directory for reading, and that only one was still connected.

**Cause.** A job's two connections left side by side. While the servers were away, the one for the outside gave its goodbye up after 2 s, and kept its rights. If one of those was on the job's directory, the end of the claim had to wait out the recall timeout: seconds by default, and an hour in that test.

It has nothing to do with the kernel. A bind mount of the parent gives that connection such a right on any machine. By reading, in a guest its own lookup of the directory does, since the claim has by then been idle for long enough to be shared.

**Wrong guesses.** We first thought that the job never got to the end of its claim, and suspected the claim's term and the fence. A list of the guest's processes showed that the server had already been started again.

**Fix.** That connection saves, and then goes on answering recalls until the other has ended the claim or has given that up. Both then say goodbye together, so an end takes no longer than before.

**Test.** `jobs::a_job_that_ends_while_the_servers_are_away_does_not_wait_for_its_own_right…`, which hung on a new kernel too.

**Cost.** One recall at the end of a job whose other connection holds its directory.

## A warning about the goodbye

`claimed_writes::a_hidden_append_is_seen_whole…` once failed in a loaded guest, since its job also said "not every shard heard goodbye". That was said whenever a shard took over 2 s to commit the goodbye, which a starved guest can; nothing was recorded that would show another cause. Nothing is lost then, and the job's user can do nothing about it. It is now logged as information, so it is still in a machine's log, and no longer in a job's standard error. A longer wait would instead have held up every job's end while any shard is down.
