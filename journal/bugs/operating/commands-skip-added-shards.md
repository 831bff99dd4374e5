# `jobs` and `evict` skipped the added shards, and gave 0

**Found by** a tester of the operator's tools.

**How it showed.** No server answered a command's first question. `jobs` then listed one job of eight, and `evict --worker --end-claims` left seven claims.

**Cause.** `Admin::shards` could not fail, and fell back on the number in `cluster.toml`. The next call waited for a leader, and succeeded.

**Fix.** It waits for the first shard's leader, which adds all others, and fails without one. `revoke` and `release-packs` had the same fault. `revoke` still closes the shards that it can reach before it fails.

**Cost.** None: each of these commands needs the first shard anyway.

**Test.** `operators_answers::a_listing_whose_first_question_nobody_answers…`
