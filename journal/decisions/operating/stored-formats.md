# Stored formats

**Problem.** One number covered the wire, the log and the checkpoints, and any other was refused. Encodings are positional, and each entry carries a digest of
the verdicts before it. So an old log needs more than a decoder: it must replay under its old rules, or the replica stops.

| Option | Verdict |
|---|---|
| Convert offline: replay with the old build, write a checkpoint | Needs the old build after a crash, and can never become a rolling upgrade |
| A self-describing encoding | Would itself be a migration, costs bytes and time for each record, and does nothing for the rules |
| Log the format; let enums and checkpoint items only grow | Chosen. A rolling upgrade then only has to put off that entry |

Only the last was built. The first leader of a new build logs `Upgrade` ahead of its `Lead`, since the upgrade is a cold start, and that era already goes by the new rules.
A checkpoint's number is in its checksum from format 7 on. Otherwise one flipped bit would turn 7 into 6.

**The recorded clusters** are in `crates/deputy/tests/formats`. To catch transactions at each stage, a mount 0.8 s away is killed at five moments after a rename.

**A wrong guess.** A replica of another build is in doubt about unsaved batches at the end of a log. That was seen while writing this, and left, as needing a crash within milliseconds of a refusal.
But prepared batches count too, and 4 of 14 clusters that were killed under load did not open. Entries of an older format now raise no doubt, which is safe since format 6 confirms nothing before its verdict is logged.
After that, 16 such clusters opened 35 times with no mismatch. The same wait remains between two builds of one format, and a rolling upgrade will have to face it.

**Format 7's recorded cluster** must open on any date. A kept tree's due time is by one server's clock, so a tree that was due a second after the crash would stay for good on a machine whose date is earlier.
So the tree that the tests see removed belongs to a job that still ran at the crash, and has no due time yet. The others are kept for a day, which a restarted server counts anew once their date has passed.
