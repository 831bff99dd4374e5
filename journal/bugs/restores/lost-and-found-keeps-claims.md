# `lost+found` kept claims and expiries

**Found by** a tester of the operator's tools.

**How it showed.** The cluster removed a kept tree from there, and a dead job's directory gave `EBUSY`.

**Cause.** The repair only named each lost tree.

**Fix.** It now walks `lost+found` on all shards, and ends each claim, and each expiry whose removal has not begun (`admin/src/volumes.rs`).

**Tests.** `restored_state::what_is_in_lost_and_found_has_no_claim_and_does_not_expire`.

**Cost.** `Repair::Rescue`, of format 11. A job that still runs in such a tree loses its claim.
