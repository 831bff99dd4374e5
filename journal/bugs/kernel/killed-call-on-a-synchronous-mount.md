# A synchronous mount's crash passed on no loss for a killed call's change

**Found by** a tester of the clients.

**How it showed.** The store was away, and a `write` was killed. The mount showed all its bytes. After the mount was killed and started again, `syncfs` succeeded and the file was empty.

**Cause.** A synchronous mount never counted unsaved work as at stake, since each caller hears of its own change's fate. A killed caller hears nothing, and its change goes on.

**Fix.** Unsaved work counts there too, for as long as a killed call goes on.

**Test:** `a_synchronous_mount_that_crashes_with_a_killed_calls_change…`.
