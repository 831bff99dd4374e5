# Throttled reads made writers delete confirmed packs, and send them again

**How it showed.** A stand-in for S3 took every `PUT`, and gave 503 for 60% of the reads. In 30 s a mount saved 3 to 9 files of 4 MiB, not 44, and sent 67 to 88 MB for them. Its log asked whether the store was full.

**Cause.** Each write is [read back](full-garage-confirms-what-it-loses.md), with a request for each MiB, and one for the marker. Any failure of one gave the write up.

**Fix.** A check that gets 503 or 429 is repeated by itself, up to 16 times. If the marker's was, the object is read again after it, since the bucket that answers then may not be the one that took the bytes.

| Considered | Why not |
|---|---|
| Repeat for as long as it takes | A service may give 503 for good for an object that it has lost. Only a new try ends that |
| Repeat all checks together | Each round needs all to pass, so a large pack never would |
| More repeats in the HTTP client | Readers, `fsck` and a leader's tests rely on hearing of an outage soon |

**What remains.** A write is still sent again if its look for the stamp fails twice: as a read, and then as a listing.

**Tests.** `an_upload_whose_checks_are_throttled…` and `an_upload_that_stays_throttled…`.
