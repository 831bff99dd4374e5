# A killed mount's relocation stayed prepared for an hour

**Found by** a tester of names and locks. Moves of directories below it hung, and a reader then evicted the healthy mover.

**Cause.** A participant asked for the decision only when the session ended *there*. The dead mount held nothing on the new home, so nobody recalled it. Climbs went on following the parent that its batch intended, which had been removed.

**Fix.** A participant already asks its coordinators five times a second whether they serve. If the client's session there is over, the coordinator takes that question for a doubt, and logs and sends the decision.

**Test.** `liars::a_relocation_whose_client_has_left_its_origin_is_dropped_at_its_new_home`. **Cost.** None.
