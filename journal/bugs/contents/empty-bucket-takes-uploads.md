# An empty bucket in the store's place took uploads

**How it showed.** By reading, and then with a gateway in front of Garage. A service that starts on an empty mount point may make its bucket anew, as Garage does with `--default-bucket`.
A running mount's uploads then succeeded there, and were gone once the real disk was back.

**Cause.** A process looked for the marker of a bucket only before its first upload.

**Fix.** It looks after each, as it does in a directory. While the marker is missing, it also looks before, so that little is left in the wrong bucket.

**Test.** `packs: gateway::an_upload_to_a_bucket_that_has_taken_the_place_of_the_store_does_not_count`.

**Cost.** One `HEAD` request, and its round trip, for each object that is written to S3. It was not measured. An address that leads to the true store and to an empty one in turn can still fool it.
