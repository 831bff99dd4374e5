# An unknown `--user` gave status 2, like a failed `make`

**How it showed.** Found by a tester of jobs. A scheduler would have taken an outage of the user database for a failed build whose work is saved.

**Cause.** The user was looked up in the parser of arguments, which has a status of its own.

**Fix.** The supervisor looks it up, and fails with 125.

**Test.** `jobs::an_unknown_user_is_a_failure_to_start…`

**Cost.** None.
