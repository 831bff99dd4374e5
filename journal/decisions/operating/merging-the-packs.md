# Merging the packs of 73338cdf

Both lines of work had solved several problems of the store. Each file that both had changed was started from ab3137f8, and the features were added to that. A merge by lines had silently dropped the repeats of uploads.

| Of 73338cdf | Fate | Why |
|---|---|---|
| Its relay, with cancelled uploads | Dropped | Tokens rest on the other one |
| Vouchers: a server's look at the marker stands for a mount's | Dropped | That shows nothing of the mount's own bucket. So each upload to S3 costs a HEAD of one key, which may limit several farms on one bucket |
| Trials of the store by each mount | Dropped | A mount checks its rights as it starts, and reports uploads that wait |
| Turning a 5xx into a plain error | Dropped | The status tells damage and a full store from an outage |
| Pauses of up to 2 s between retries | Only their jitter is taken | A recall may be waiting |
| Private authorities, shuffled addresses, causes in errors, deletions by the hundred, a 403 that hides a missing key | Taken | |
| The disk cache | Taken | It is keyed by the era's name, and keeps no unsigned shared pack, which could have been forged before its endorsement |

With a stalled cache disk, each read of a segment waited a second, and a mount's end waited for the cache's writes. Now no read goes to the disk while an earlier one is overdue, and the end waits only while writes get on.
That second also made the cache's tests depend on the machine's speed, so they set a patience of their own.
