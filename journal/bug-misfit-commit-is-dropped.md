# A shard drops its half of a committed change that no longer fits (open)

**Found by** a reader of [the journal](bug-synced-rename-loses-the-file.md).

**Cause.** A prepared batch has been tried out, and nobody else can change what it touches. So it takes a bug, or an origin that commits two moves of one directory. An override can cause that, if jobs go on before `fsck --repair`.

**Why no rule will do.** Two committed changes then contradict each other, and the other shard has applied its half. These were weighed, and none was built:

| Rule | What follows |
|---|---|
| Stop at that entry | Every replica stops, at every start. An override needs a copy that can be applied, so the whole shard is lost, and any client can cause that |
| Keep the batch prepared | What it touches stays hidden, so calls on those names hang for good, and no repair may touch them |
| Apply the records that fit | A removal could be applied without the create before it, which loses more |

So the batch is dropped whole, and `status` and an alert say so.

**Test.** `shard: batches::a_committed_batch_that_does_not_fit_keeps_its_names` is expected to fail.
