# An append of many pieces was torn

What this entry leaves open about old ends and split appends was taken up in [announcing a new size](../../decisions/kernel/announcing-sizes.md).

**How it showed.** Found while testing the clients. Two mounts appended 3,000-byte records by `writev` in 300 pieces, and 521 of 2,000 were torn. It took no fault.

**Cause.** A request has room for 256 pages, and each piece takes at least one. So the call came as several requests, and each was put at the end by itself. Neither judge calls `writev`.

**Fix.** At the first request the mount reads all the pieces from the caller's memory, and appends them together. The later requests have nothing left to do (`filesystem/src/requests/vectors.rs`).
To keep the first parts back instead would answer for bytes that a killed caller then never completes.

**A bug that the fix brought,** found in testing. A later part that differed from its copy was appended too, so a buffer that changed during the call made the file too long. Now its place and length are enough.
A program that unmaps its buffer in mid-call can find more in the file than the call has counted, and its next append is then taken for the rest.
Test: `an_append_whose_bytes_change_meanwhile_is_made_once`.

**Tests.** `vectors::an_append_of_a_thousand_pieces_is_whole`. The same load tears records wherever the pieces can't be read, as the test after it shows.

**Cost.** One read of `/proc` for each append of 256 bytes or more, and one read of memory for each piece if there are over 112. The time was not measured.

**Still open.** The pieces are hidden with io_uring, `io_submit`, 32-bit programs, and without `CAP_SYS_PTRACE`. They are not sought for `RWF_APPEND` without `O_APPEND`, since every write would pay for that.
After one call whose memory could not be read, that descriptor's appends are split as before, lest a later part pass for a first. `so_is_one_whose_call_is_hidden` is expected to fail.
