# A mount that the store refused took writes, and was evicted

Found by a tester of load and size, in these ways.

| Cause | Fix |
|---|---|
| The keys were rotated, and a mount had read them once | `store.toml` is read again, at most once a second |
| `AWS_ENDPOINT_URL_S3` outranked `cluster.toml` | The cluster's files outrank the environment |
| `init` saved temporary keys without their token | It saves `session_token` |
| An `http://` store needed CA certificates | None are loaded for it |
| The machine's clock was 20 minutes wrong | A refused request is signed again by the refusal's `Date`, which is kept if that helps |
| Without the right to list, a missing key gave 403, and a read never ended | A mount checks its rights as it starts |

`object_store` takes no clock, so `packs/src/skew.rs` computes that signature itself. Only a node whose clock is refused uses it.

**The cost.** A mount's start takes four more requests to S3, and up to 2 s if that hangs. Rights that are missing while the store is away then, or are taken later, still only show in the log.

**The tests.** `packs/tests/store/access.rs`, and `a_mount_goes_by_the_clusters_files…`.
