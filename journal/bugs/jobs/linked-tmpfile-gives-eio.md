# Under a quota, a linked `O_TMPFILE` gave `EIO`

**Found by** a tester of jobs, and a tester of plain use.

**How it showed.** Each read failed for up to 3 s after the `linkat`. The saved bytes were right.

**Cause.** A file's charge is recorded after its contents, so those were written out into the pack of the open batch. Reads looked only in sealed batches, and then asked the store. A stamp and an early release write a file out in the same way.

**Fix.** Reads look in the open batch's pack too. To seal the batch there would have mended one caller of three, and cost a commit for each file.

**Tests.** `edges::a_nameless_file_that_is_linked_under_a_quota…`.
