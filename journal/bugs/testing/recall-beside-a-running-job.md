# A test counted a recall beside a running job

**Found by** a run of `make test`. `no_server_takes_a_running_job_with_a_named_certificate_for_gone` saw one more recall after four idle seconds. It did not show again in 220 runs, up to 40 at a time.

**Cause: not traced.** A look at the job's directory from another client would add one, and so would a shard's inquiry. One mistaken look by the servers' remover is not ruled out, though nothing but an eviction is known to cause one, and none was logged.

**Change.** The test now watches the remover itself. The servers lack a client's credentials, so each logs as soon as it would look at a tree. None may do so while the job runs, and one must after its end. It no longer notices other recalls.
