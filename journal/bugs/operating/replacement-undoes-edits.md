# `replace-server` undid edits of `cluster.toml`

**Found by** a tester of the operator's tools, who edited the file while the command waited for the new server.

**Cause.** Each step saved the description that the command had loaded at its start.

**Fix.** Each step loads the file again, and changes only which servers it lists and their addresses. A file that needs no change is not written. One that can't be read stops the command, which can be run again.

**Test.** `operators_answers::a_replacement_keeps_what_is_edited_in_the_description_meanwhile`
