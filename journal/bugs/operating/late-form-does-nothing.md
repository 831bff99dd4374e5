# A forgotten --form, given late, did nothing

**Found by** a tester of the operator's tools.

**How it showed.** Three blank servers ran, and were formed in turn. The shards waited for good.

**Cause.** The first told the others who the founders were, and their disks no longer counted as blank.

**Fix.** A log with no entry, no later term and only the first membership is blank.

**Test.** `servers_that_were_started_blank_can_be_formed_in_turn`.

**Cost.** None.
