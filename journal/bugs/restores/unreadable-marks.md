# One unreadable marks object held up every cold start and override

**How it showed.** By reading, and then in a test. If one object in `marks/` gave an I/O error, so did every reading of the marks. A cold start waited, `status` advised bringing back a store that was there, and `deputy override` failed.
Running servers stopped writing their marks, and said so only at debug level.

**Cause.** The marks were read all or nothing.

**Fix.** A reading that lacks an object is *partial*, and is logged as a warning. Servers go on writing theirs, and heed what the rest show, but no start goes by it, since the missing object may know more.
`status` names `deputy override`, which now ends that wait, and then replaces the object with what the others have. It still fails if the store is away.

**Test.** `marks::an_override_ends_the_wait_for_marks_that_cannot_be_read`, in the server's tests.

**Found by attacking it.** If the readable objects showed that every disk was old, `status` still spoke only of the store, and advised an override that would give up those changes. Now it says that they are missing.
Test: `eras::they_say_so_even_if_some_marks_cannot_be_read`.

**Cost.** The object has marks of all shards, so an override of one gives it up for all. A directory store that can't even list `marks/` counts as away.
