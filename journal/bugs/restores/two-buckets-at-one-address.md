# An address that leads to two buckets takes uploads into the wrong one (narrowed)

**How it showed.** Found by a reader of the journal, and staged with a gateway. An upload and its reading back go to one bucket, and the look for the marker to the other.

**Cause.** No plain request can be tied to the bucket that took the last.

**What was built.** A proof from two requests that each touch two keys. The writer has the service copy the marker to `<key>.proof`, which only a bucket with the marker can do. Then one listing must show both keys.
It deletes the copy, or the collector does with the pack. A node does that for ten minutes after it has last missed the marker, and so for as long as the address alternates. It worked on MinIO, SeaweedFS and Garage.

**Why not always.** Each pack would take a second write, a listing and a deletion. Every sync would wait for a service that lists late, and mounts would have to delete more than their failed retries. A copy of the bucket has the marker too, and would still pass.
That was then tried. It does mend the test that is expected to fail. But a store that deletes nothing kept the copies of the marker, every upload took a listing, and of 51 other tests of packs three failed and one did not end in 170 s. It was not kept, and remains the cure for whoever takes those costs.

**Each job is a new node,** and had to make its own first miss. Now a server that has lately missed the marker says so when it finds a mount's [token](../jobs/job-uploads-into-an-overlay.md). A missed token counts as a miss too.
`packs: tokens::a_new_mount_proves_the_bucket…` shows that.

A token's verdict could come after the first uploads, and [waiting for it cost too much](../jobs/job-uploads-into-an-overlay.md). So such a server also warns each client as it connects, ahead of any reply, which costs no wait.
The tests are `s3::a_server_that_has_met_another_bucket…` and `packs: tokens::a_mount_that_is_warned…`.

**What is left.** A node's uploads before its first miss, if its servers had made none when it connected, and an address that alternates between the store and a copy.

**Tests.** In `packs: outsiders`, `a_writer_that_has_once_met_another_bucket…` passes, and `an_upload_does_not_count_if_only_another_bucket…` is expected to fail.
