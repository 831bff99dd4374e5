# A removed file keeps its room for up to 20 s after its last close (open)

**Found by** a tester of the promises.

**How it showed.** A removed file that another mount had open was freed 18 to 20 s after that closed it. The manual says ten.

**Cause.** Two periods add up. The mount keeps an orphan for 10 s after its last use, for its kernel's sake. The shard looks at an orphan that is still held only every 10 s.

**No fix was tried.** The shard's period is part of its replicated state. With another, a stored log would replay differently, so that needs a migration.

**Test.** `a_removed_file_gives_its_room_back_ten_seconds…` is expected to fail.
