# Brackets in a directory's name passed for the job's worker

**Found by** a tester of the operator's tools.

**How it showed.** A job in `test (w4)` was listed as worker `w4`'s, and `evict --worker w4 --end-claims` ended its claim.

**Cause.** A claim keeps only its job's label, which ends in the certificate's name if that has one. A session's label is checked against its owner, but a dead job may have no session.

**Fix.** A mount whose certificate has no name adds its number to a label that ends in a bracket. So the last brackets always have the certificate. Servers already take that off a session's label.

**What is left.** A claim that an earlier build has made is read as before.

**Test.** `operators_answers::brackets_in_the_name_of_a_jobs_directory_name_no_worker`
