# A shard dropped its half of a committed change that no longer fitted

**Found by** a reader of [the journal](synced-rename-loses-the-file.md).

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

## No session before the repair

The one known way to a misfit was to go on after a lossy override with no `fsck --repair`. The same way let an `rm` of a leftover name free a file that had another. The guide warned of both, and nothing enforced it.

**The rule.** A shard that logs a setback opens no session until it has logged `Repaired` for that era. The setback has ended all its sessions, so nobody can see or change anything there. A mount still hears that its old session has ended, and what it has lost.
That is enough, since a leftover name, a second copy of a directory and a forgotten move are all used through the shard that went back. The other shards serve on.

`deputy override` then repairs by itself, and reads no pack for that. It ends the wait only if nothing is left to repair. If a shard has no leader yet, it leaves that to `fsck --repair`, which ends the wait in any case: a violation that it can't mend must not shut a shard for good.

| Other way | Why not |
|---|---|
| Refuse only changes, and let mounts read | Mounts answer changes by themselves, so each kind of grant and every client would need a read-only state. A reader who sees both names may also remove the wrong one, on another shard |
| Stop every shard | It needs a note that outlasts their outages, and guards nothing more |
| Only have `deputy override` repair | Jobs would run until it had, and for good if it was interrupted |

**What the rule needed.**

- The repair waits until that shard has no batch in doubt. An audit passes over those, and an abort may leave one more half.
- A shard that hears no client gives no holder up, and now clients may all be waiting for the repair. So a repair evicts a holder that is not connected, and has been silent for a recall timeout.
- It holds for a shard that knows of no other too. At first it did not, but the lost entries may be the ones that added those.
- The rule is one of format 10, with a command and a checkpoint item. A setback in an older log replays as it ran.

**Cost.** After a lossy override the shard waits for an audit of the tree, and for every other shard to have a leader. Names whose inodes are lost become empty files without being asked for.

**Tests.** `recovery::no_name_that_an_override_has_left_can_be_removed_before_the_repair`, the two beside it, and `shard: overrides::no_session_opens_after_a_setback_…`. The simulator's overrides lose nothing, so it does not reach this.

**What is left.** An override whose loss nothing shows, as within the marks' last second, is no setback. Another bug can still make a misfit.
