# A leader that heard no client was replaced late

**How it showed.** In seeds 121227475, 121229087 and 121356135, at 9743d48, every client is cut off from a leader, and 4 to 5 s later it still leads.

**Cause.** The cut is one-way, and the leader prompts the writers of a directory about once a second, for a reader that still waits. Whatever it said counted as a reply, so its clients seldom found it overdue, and didn't say that they were stranded.

**Fix.** Recalls, and whatever else a leader says unprompted, no longer count as replies. They still show that it is alive, so the client stays with it while it scouts.

**Test.** `client: a_client_is_stranded_by_a_leader_that_goes_on_asking_and_never_answers`.

**What it cost.** A client whose requests take over a second to arrive now greets the other servers even while it is being recalled.
