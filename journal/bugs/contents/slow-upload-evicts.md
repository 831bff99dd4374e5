# A slow way to the store, or an uneven store, evicted a healthy mount

**How it showed.** In the simulator, with a link that took 3 s over one pack, and with a store whose writes took 1 to 8 s. By reading, so did requests that hang, a long backlog to [relay](../rights/refused-mount-is-evicted.md), and a leader's death during a relay.

**Cause.** Only refused uploads were relayed. The leader blamed a holder whose packs it was taking itself. A client waited 5 s for a dead leader's answer.

**Fix.** A near client also relays an overtaken upload that is half a second old, whatever the store. The leader blames nobody whose pack it has been writing for 0.25 s, and writes that again if a test overtakes it.
Any other relaying counts for 4.4 s from the recall, since a reader may wait no longer. A welcome fails the parts that are unanswered. Parts are 128 KiB, and their answers wait for no commit.

With MinIO holding each of one mount's uploads for 20 s, another mount read its new 12 MB in 1 s. If the leader was killed as it wrote the pack, that took 1.5 and 2.6 s, and if it was paused, 2.3 and 5.4 s. Those are single runs on a busy machine.

Commit 73338cdf never evicts for the store, and relays on a second connection. A mount with a slow link to the servers too could then keep readers waiting without end.

**Cost.** A slow pack that somebody waits for crosses the mount's link once more, and the leader may write it three times. A renewal may be behind 384 KiB, and 128 more for each shard.
A tester of packs found that shards which waited for one of the mount's four turns evicted it, so each now has a turn of its own. With 240 MiB to relay on a loaded machine, readers waited up to 7.9 s, and servers peaked at 400 MiB instead of 170.

**What is left.** A backlog that takes over 4.4 s by both ways. `a_mount_whose_backlog_takes_over_five_seconds…` is expected to fail.
So is `a_reader_waits_under_five_seconds_for_a_backlog…`, in which disks that lag by 0.2 s make a reader wait 8 s for 22 packs.

**Tests.** In `sim: slow_store`: `a_mount_whose_own_link_needs_three_seconds…`, `a_store_whose_writes_take_anything_from_one_second_to_eight…`, `a_mount_whose_requests_to_the_store_hang…` and `a_mount_is_not_evicted_while_its_backlog…`.
Also `s3::a_mount_whose_requests_to_the_store_hang…` and `packs: relay::`.

**Relayed packs were outside `--memory-bytes`.** A leader now takes no more at once than its shard's part of the reserve, but always one pack: `a_small_server_relays_no_more…`. A large backlog may then take longer through a small server.
