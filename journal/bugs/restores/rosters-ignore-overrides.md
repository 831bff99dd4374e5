# A roster shut out the servers that an override needed

**How it showed.** Found by a tester of the operator's tools, in two ways. A cluster was restored from before two replacements, and overridden. One replacement booted for five seconds, and its roster shut two of the three servers out for good.
And the backup of a server that had been replaced could not be gone on with, though it was the only copy.

**Cause.** The roster with the greater generation wins. A restore takes that back, and an override did not touch it.

**Fix.** `override` announces the servers that it goes on with, under a generation of a million for each override that the shards have had. With `--from`, that includes a server which has been removed, if the given `cluster.toml` lists it.
A second number in the roster would have changed its stored form for the same effect.

**Cost.** After an override, servers are added only by `add-server`, as after any change of them. A server that is taken back must be removed again.

**What was left.** A server with an old roster took any from a server that had joined and left since. Now [operators sign them](../operating/removed-server-brings-a-roster.md).

**Tests.** `overrides::a_server_that_returns_with_a_roster_that_was_given_up_shuts_nobody_out` and `overrides::the_backup_of_a_server_that_has_been_replaced_can_be_gone_on_with`.
