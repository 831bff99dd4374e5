# A grant that a client had ignored hid a directory's times

**Found by** the simulator, in seed 151000842. All writers had synced, and a `stat` showed the present.

**Cause.** A client ignored an early grant that had crossed its release of its last name there, and the shard logged it all the same. Only a release of the whole directory ends such a right.
The client went on to read the whole, and so never sent one. The shard counted it as a writer for as long as it cached that directory.

**Fix.** The client notes the directories in which it has ignored a grant to write names. It releases each at its next sync, or when it has written no name there for a second and has it closed.
The first attempt left out early grants, and the seed failed as before.

To release the range at once was not built: that release could cross the next grant, which would be ignored in its turn.

**Cost.** That client fetches the directory again. Only a crossing brings that about.

**Test.** `client: a_name_whose_grant_was_ignored_goes_back…`
