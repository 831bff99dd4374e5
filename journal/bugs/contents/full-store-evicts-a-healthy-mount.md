# A full Garage got a healthy mount evicted (P3)

**How it showed.** A mount's upload waited for room, a reader waited for the mount, and the leader gave the mount up.

**Cause.** The leader tested the store with zeros. Garage compresses them and keeps equal blocks once, so the test passed, and the mount was to blame.

**Fix.** The test writes bytes that are new each time and don't compress, as many as the pack has with its checksums.

**Test.** `packs: faults::a_test_of_the_store_takes_as_much_room_as_a_pack`.

**Cost.** A few milliseconds of a server's processor for each test, and real room in the store while it lasts.
