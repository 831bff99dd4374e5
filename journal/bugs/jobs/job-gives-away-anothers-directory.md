# `deputy run --user` could give that user root's directory

**How it showed.** Found by a tester of the clients, in 16 of 20 jobs that were paused for 20 ms after their `mkdir`. The user renamed a private sibling to DIR's name, and then owned it.
A job that was ended at that moment left DIR root's for every retry. And under umask 077, the user could not pass DIR's new parents.

**Cause.** The supervisor made DIR, looked its name up again, and changed the owner of whatever it found.

**Fix.** A thread with the user's ids for files, and root's capabilities, makes DIR. Nothing changes its owner. New parents can be searched by all.

**Test.** `jobs::a_users_new_directory_takes_no_chown…`

**Cost.** In a setgid parent, DIR now has that parent's group, as any new directory does.
