# `status` forgot that clients could not reach a server

**How it showed.** With syncs delayed on purpose, `availability::a_leader_that_no_mount_reaches…` found the cluster healthy while no mount could reach server 0.

**Cause.** At each tick a leader listed such servers anew, and only among those that could take over. So one slow sync, or a fifth of a second of silence, took a server off the list.

**Fix.** It stays there until clients have reached it, or nobody has tried for 20 s. No decision rests on the list.

**Test:** `a_slow_sync_does_not_hide_that_clients_cannot_reach_a_server`, in `replica/src/leadership.rs`. **Cost:** the warning can outlast its cause by 20 s, if that server can't lead.
