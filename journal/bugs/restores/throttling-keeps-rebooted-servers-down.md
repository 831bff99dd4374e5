# A store that throttled kept rebooted servers down

**How it showed.** Found by a tester of the servers, before any release. With 503 for half of all requests, no shard served within 100 s of a reboot.

**Cause.** Each failed look began the 15 s of [waiting for a twin](backup-beside-the-live-cluster.md) again, so that took 30 good looks in a row.

**Fix.** The times between good looks that follow each other are added up. A twin tries as often, so it gets as many chances as before.

**Cost.** With half of the looks failing, the wait is still about a minute.

**Test.** `server: twins::tests::a_failed_look_stops_the_wait_…`
