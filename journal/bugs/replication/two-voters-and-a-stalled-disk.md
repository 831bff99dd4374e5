# Two voters, and one's disk stalls

A script for a full disk beside a demotion hung once under load. It keeps one follower away for 18 s, and fills the other's disk after 13.5 s, just before the first would lose its vote.

That run's logs were not kept. By reading, a filling that is 1.5 s late comes after the demotion has been committed. The shard then has two voters, one of which can't write.
The returned server can't be given its vote, since that is an entry which both must take. `a_server_that_returns_after_its_demotion…` shows this, and that the shard goes on once the disk works.

It is the price of the demotion, which lets the other two restart in turn while a server is away. No safe cure is known short of the override: the leader can't tell the stalled voter's silence from its having gone on with an operator's help.
