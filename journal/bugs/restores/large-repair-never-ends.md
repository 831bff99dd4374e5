# A large repair never ended, so its shard stayed shut

**Found by** a tester of the operator's tools.

**How it showed.** An override left 132,000 halves of renames. `override` and `fsck --repair` both failed.

**Cause.** All suspects went in one call, and a call has 1 MiB. Two kinds of repair had no bound either.

**Fix.** An audit inspects 100,000 suspects at most, with those that others depend on first. A `lost+found` takes 32,768 names. A large second copy of a directory is emptied in parts (`Repair::Shed`, of format 11).

**Tests.** `admin: audit::tests`; `fsck: repairs::the_second_copy_of_a_large_directory…`.

**Cost.** One more audit for each 100,000 suspects.
