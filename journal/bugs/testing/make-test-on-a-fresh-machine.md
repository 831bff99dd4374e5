# `make test` failed on a fresh machine

**How it showed.** Where qemu was missing, ten of the eleven guests of `scripts/test-old-kernel` died before they booted.

**Cause.** Each ran `scripts/install-packages`, and `apt-get update` fails if another has its lock. Fetching two kernels at once had the same race.

**Fix.** Whatever runs apt takes turns, under a lock on that script, and looks for what is missing only when its turn has come.

**Test.** `install_packages::guests_that_start_together_install_a_missing_package_once`. Ten of its eleven copies fail without the fix. **Cost:** none.
