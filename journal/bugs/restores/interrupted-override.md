# An interrupted override was refused, and nothing alerted

**Found by** a tester of the operator's tools.

**How it showed.** Run again within its 16 s, `deputy override` said that no shard waited, and repaired nothing. The shard stayed shut, with `/health` at 200 and no alert.

**Cause.** The command did not wait for a shard that was giving notice. Neither the metrics nor `/health` knew of a pending repair.

**Fix.** It waits, and then repairs. There is a metric and an alert, and `/health` fails.

**Tests.** `restored_state::a_revocation_outlasts_an_override_of_every_shard_that_is_interrupted…`, `a_shard_that_awaits_its_repair_says_so_to_monitoring`; `deploy/alerts-test.yml`.

**Cost.** `/health` now asks each shard's thread, and waits half a second at most.
