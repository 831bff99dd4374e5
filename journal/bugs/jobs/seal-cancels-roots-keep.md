# A user's seal cancelled root's `--keep`

**Found by** a tester of jobs.

**How it showed.** The job's user ran `deputy seal DIR`, and the tree stayed for good.

**Cause.** The right to cancel an expiry was checked above and below the top. A job checks the top itself elsewhere, and a seal did not.

**Fix.** A seal checks it too, and gives `EPERM`.

**Test.** `a_users_seal_does_not_cancel_roots_keep`, in the simulator.
