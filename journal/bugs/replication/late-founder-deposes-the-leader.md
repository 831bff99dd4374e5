# A founder deposed a new shard's healthy leader

**How it showed.** `crowding::a_client_that_is_held_back_for_long…` failed in `make test`, and in 3 of 48 runs on a busy machine: its leader was gone just after the cluster was formed.

**Cause.** [Eras](../restores/restored-disks-go-back-in-time.md) brought it. The third founder had one peer's report from before the other two went on, and the leader's from after. With only one current voter that is a cold start, so it began an era.

**Fix.** A replica that has only been formed, and hears of a current one, goes on asking for 2 s before it begins an era. Only the moment changes, and not the rule.

**Test.** `recovery::tests::a_founder_takes_no_old_report_for_a_cold_start`. The test that showed it is unchanged.

**Cost.** Up to 2 s for such a founder, if another server has really restarted.

**Rejected.** Beginning no era beside a current leader: that one may have been frozen while the others went on, and were then restored. So after a real cold start, the last server to join can still cost one more election.
