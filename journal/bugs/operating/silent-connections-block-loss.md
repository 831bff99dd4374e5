# S6: silent connections block `deputy loss`

**How it showed.** A user with forty idle connections to the control socket made root's `deputy loss --accept` time out.

**Cause.** It served one connection at a time, and gave each two seconds.

**Fix.** Each has a thread. An ordinary user may have 32, and all of them 256; further ones are closed at once. Root's and the owner's are not counted.

**Test.** `loss::a_user_with_silent_connections_does_not_keep_root_from_accepting`. **Cost.** Up to 256 idle threads, for two seconds each.
