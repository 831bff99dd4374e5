# `deputy up` gave up on an S3 service that was starting

**Found by** a run of all tests at a load of 160 on 32 cores: `contents_outlive_the_cluster_and_the_store…` failed.

**How it showed.** The test restarts a Garage node and every server at once. After 8 s `up` exited with 1, though its `--timeout` was 180 s. The servers were waiting for their first reading of the store, and had logged no error. Garage's log was gone, so why it was slow is not known.

**Cause.** `up` gives up early on whatever has advice for an operator, and a wait for the store has some.

**Fix.** It waits for an S3 service until `--timeout`. A directory that is missing does not come back by itself, so that still fails early. **Cost:** with wrong keys `up` takes its whole timeout, and says meanwhile what it waits for.

**Test.** `s3::up_waits_for_a_service_that_takes_long_to_answer`.
