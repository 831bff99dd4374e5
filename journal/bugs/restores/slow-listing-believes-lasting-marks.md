# A slow listing believed a server's lasting marks

**How it showed.** By reading. A listing that takes over a second can miss both of a server's latest objects, so it counted only if it had an object for each sign. Since [routine marks](../../decisions/contents/aged-store.md#the-marks), a server also keeps its last lasting object, which may be days old. That one satisfied the rule. So a cold start could take old positions for the latest, and let restored disks serve.

**Fix.** A slow listing counts only if it has, for each sign, a routine object or two objects. A server that has left a sign keeps its last two, so a complete listing passes.

**Test.** `packs: gateway::slow_listings_that_show_only_a_servers_lasting_marks_are_not_believed`. The older test wrote only lasting marks, and hid them all.
