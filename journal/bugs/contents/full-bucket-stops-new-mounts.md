# A full bucket stopped every new mount and job

**How it showed.** With a stand-in for an S3 service that answers each `PUT` with a plain 403, as SeaweedFS does over its quota since its change 11552. A job that would have made room exited with 125, and a new mount with 1.

**Cause.** A mount tested its right to write as it started, and told a full bucket from a missing right by the word "quota" in the answer.

**Fix.** That test is gone, with its `PUT` and `DELETE` for each job. A refused write now names both causes, in the log and in `status`, and waits. The rights to read and to list are still tested, since no full bucket refuses those.

| Considered | Why not |
|---|---|
| More words or codes | The two answers are the same, byte for byte |
| Ask a server whether it can write | A quota can be one user's, and the start would wait for a leader |

**Cost.** A mount whose keys may not write now starts. Its large syncs wait until the keys are replaced, which needs no restart. Another mount that needs its work gets it through a server.

**Test.** `a_missing_right_is_named_but_a_store_that_is_full_or_away…`.
