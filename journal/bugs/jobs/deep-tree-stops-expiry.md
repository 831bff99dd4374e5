# One deep tree stopped all expiry on its server

**Found by** a tester of limits.

**How it showed.** Beside 20,000 nested directories, no other tree went for minutes.

**Cause.** The server looked the whole path up before each removal, and finished one tree before it began the next.

**Fix.** A route's check takes constant time, and trees are removed side by side. See [the rules of expiry](../../decisions/jobs/expiry.md).

**Test.** `a_tree_whose_removal_waits_holds_up_no_other`.
