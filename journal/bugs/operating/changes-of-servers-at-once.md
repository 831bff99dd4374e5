# Two changes of servers that began together did not see each other

**Found by** a tester of the core.

**How it showed.** Two `remove-server` at one instant moved shards to and fro without end. Two `add-server` a second apart, beside a silent server, both took one id. The loser failed, but the servers went on dialling its address, so the winner's newcomer could never join. No data was lost.

**Cause.** A change knows that it is overtaken when the servers have a greater roster than the one that it announced. Two removals announce the same roster. And a server kept its link to a peer for as long as the id stayed, whatever the address.

**Fix.** A roster has a random author, so one of two is always the greater. A link is made anew when its address changes. The loser takes its newcomer out of its `cluster.toml`, and the winner saves its own again once it has seen that it stands. The author is outside the stored checksum, so older rosters open as they are.

A compare-and-set at the servers would not do: they pass rosters on by themselves, so a command can't tell its own from an equal rival's.

**Tests:** `a_change_gives_up_for_another_that_has_announced…`, `of_two_newcomers_that_are_given_one_id…`.
