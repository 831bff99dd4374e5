# A shard dropped its half of a committed change that no longer fitted

**Found by** a reader of [the journal](bug-synced-rename-loses-the-file.md).

**Cause.** A prepared batch has been tried out, and nobody else can change what it touches. So it takes a bug, or an origin that commits two moves of one directory. An override can cause that, if jobs go on before `fsck --repair`.

**Why it can't be applied.** Two committed changes then contradict each other, and the other shard has applied its half. These were weighed, and none was built:

| Rule | What follows |
|---|---|
| Stop at that entry | Every replica stops, at every start. An override needs a copy that can be applied, so the whole shard is lost, and any client can cause that |
| Keep the batch prepared | What it touches stays hidden, so calls on those names hang for good, and no repair may touch them |
| Apply the records that fit | A removal could be applied without the create before it, which loses more |
| Merge its names into the directory that is there | Mounts have that cached, and a file with two names and one link is freed by the first `rm` |

**Fix.** No inode that is there changes. All that the batch makes, writes or names goes into a new directory with no name, which `fsck --repair` gathers like any other. Bytes for an older file become a sparse file of their own. `status` and an alert say so.

**Tests.** `shard: batches::a_committed_batch_that_does_not_fit_keeps_…`, and `fsck: repairs::the_names_of_a_committed_batch_…`, which stages it with two shards.

**Cost.** The change is not in its place until an operator moves it there. Changes of older inodes' attributes, and removals, are not kept. Logs of formats 6 and 7 replay as they ran, and drop it.
