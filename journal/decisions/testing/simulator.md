# The simulator's oracle

## The problem

A checker that sees only calls and answers has to search for an order that explains them. Here an eviction takes back a suffix of
one stream, at a moment that no caller sees, and forty calls may wait at once. We expected such a search to be slow or lenient, and
did not build it; `deputy check` is the black-box judge.

## What we chose

The cores name the order, and the oracle checks it. With the `probes` feature a client says which batch a call's change went into,
and a shard says when it applies a batch or ends a session (`probe::Witness`). The oracle trusts none of this for content:

- Each change is applied to a reference tree at that moment, and must be legal there.
- It is applied again to a second tree when it is saved, and must have the same effect without anything that is still unsaved.
  The shard's directories are compared with that tree as it goes.
- Any other answer must fit one of the trees that existed during its call. They share structure, so we keep them all.
- What a kernel could still have cached must be true after every change by anyone else.
- Syncs are held to `docs/SEMANTICS.md`, report by report. Evictions and long waits need an excuse.

Faults wait for a cue: a change, a `Prepare`, a `Decide`, a recall. With faults at random times, 59 of 2,000 seeds made a client
report a loss and none committed a transaction in doubt. With cues it was 208 of 3,000. With a fault that strands a client and drops
the shards' notes, 536 of 4,000, and 23 committed one in doubt.

## Where the oracle was wrong

- **Too lenient.** It accepted a listing of several writers if the shard had ever held those entries. `deputy check` then found
  listings of a state that had never existed. Without the exception, 117 of 2,000 seeds found them too, and later one more bug.
- **Blind.** It caught a reordered replay in many ways, but never as a broken prefix, because it believed the numbers of the batches.
  Hence the comparison with the shard's directories.
- **Too strict**, five times. It refused `EEXIST` from a `link` of a lost inode to a name that was taken. It took the descriptor of a
  lost directory for a file's. It called a client healthy while packets to or from it were still seconds late from a fault that had
  ended. It missed that an eviction can fall between a synchronous client opening a file and saying so (seed 26156).
  And it wanted a directory's `fsync` to report a lost write to one of its files even after a `syncfs` had, which the
  semantics document excuses when the mount can't name the directory.

## A second look at two changes to the oracle

e5f17ea loosened two rules after seeds had failed. Someone who had not written it ran both seeds at its parent, where they still fail, and read their traces.
Both old rules were wrong, and both new ones were looser than they had to be.

**Seed 3815: a mapping was refused "without a rival".** There was one. Another client's `open` began at 4.2 s, that client was evicted at 9.5 s, and the call was
carried out at 14.6 s in its next session. The oracle saw an eviction during the call and took the descriptor for dead. The commit gave another reason, that a descriptor
which outlives an eviction is pinned again, and excused refusals for all of those. That is untrue: the client cuts them down to reading, and SEMANTICS.md says that their protection ends.
So the excuse is taken back. An open now counts as ended only if its own change was recorded in a session that has ended. The others must also conflict with nobody, which was not checked before.
With the line that cuts descriptors down removed from the client, e5f17ea's rule fails none of 3,000 seeds, and this one 15.

**Seed 5385: a directory's only user was shown the present as its mtime.** The run had a second client, so policies varied, but that client was paused before its first call. The policy
grants only names in a directory of more than `max_entries_unasked` entries, here at most 3, and a holder of names shows the present. That is no stale answer, and the shipped policy does the same beyond 65,536 entries,
which SEMANTICS.md did not say. But the commit allowed it for every directory whenever policies vary. Now it takes a directory that has had more entries than some replica's policy allows.

Both seeds pass at e5f17ea with the narrower rules.

## A second reader on the judges

Someone who had written none of it read every loosening of a judge or a test since cac6971. Four excuses were justified, but wider than they had to be:

| Excuse | It allowed | Now |
|---|---|---|
| A session ends because its work followed a loss | Any end of any session that had unsaved work then, however much later | It must lose a change that came after a lost one, and that follows it, renames a directory, or where either modifies a directory or a file that has crossed shards. A client that can't learn what was saved keeps the wide rule. A client that gives up its other open batches at a loss fails 2 of 400 seeds. |
| `EIO` on a descriptor | Any file that was open at a loss, though reading must go on | The file had an unsaved change or a lock in that session, or its write-back was refused. A client that fails all descriptors fails 16 of 400 seeds. |
| A distant client's fault counts its round trip | Once for each fault, so two blips excused an eviction | Once |
| A distant holder explains a turn of an open miss | 2.5 s, even at 0.2 s away | Three round trips and 0.25 s. The checker's log has no distances, so it keeps the 2.5 s. |

The first at once found that the client ordered too much (1 seed in 11,300): a `SetAttr` that truncated a directory took its hold and then failed, and the next change was lost with another shard's. It now fails first.

One rule was wrong. In seed 1601574 at dd06846, another client wrote a file while its synchronous create was waiting to be saved, and the oracle took the refusal of a page over those bytes for needless.
The file had been open since the create was recorded, so such a write now counts.

Two scenarios that had gone with the accounting of waits are back at the new patience, and so are a deaf holder that is its shard's only client and the cap on a call's age.

**One test was moved to an easier case.** A holder 1.5 s away whose connections broke twice, 1.3 s apart, was evicted, and the scenario then ran at 1.1 s. The original failed at 3 of its 15 moments.
One passes if a client's greeting forgives a gap of 2.5 s. In the one of the others that was traced, the shard hears nothing for 2.4 s, which is longer than any holder's patience.

Left as they are, and wider than they could be: any loss may be declared while a write-back is in progress; and a forfeit suspends a mode until its descriptor is next read, not only until the client is back.

### Since b3257ba

Every later change to the oracle, the kernel's model and existing scenarios was checked by a second reader too. These were looser:

| Change | Verdict |
|---|---|
| A change may rest on another stream's behind a transaction, and be lost with it. A client that can't learn a coordinator's last saved batch may declare a loss on the participants | Needed once such calls are answered at once. The loss must still be whole, loud and unseen, and three planted bugs are caught |
| A session may end if a transaction of its has a batch in an ended session | Too wide in three ways. It excused an *eviction*, where the client only has to say goodbye. A batch could be given up with no session ended. And a needless goodbye that left a prepared batch behind excused the other sessions. None is allowed now |
| The bystander's `stat` gets the assumption about a paused daemon | The limit that SEMANTICS.md states, and that every other `stat` already had |
| A directory whose removal was lost may stay dead by node, not by inode | Right: a call that comes to the dead node by name still fails the seed |
| A rename across shards may be lost after an eviction, and one that follows a stuck write may wait for it | As for any other change. It must be whole, and the scenario now counts the cases in which the rename came first |
| The origin of a moved directory is no longer left in doubt in `the_old_parent_of_a_directory_that_has_left_makes_no_cycle` | That state is gone, since the origin coordinates the move |
| The model of a mount's cache forgets names once a purge has barred them | The right goes at that moment. The kernel's model still judges every answer, and has since caught a rename that carried a barred name |
| After a seed showed a lookup waiting for the store behind a bounced batch, the seeds stopped drawing a tiny limit on resident bytes | **An easier case.** Bounces became rarer, but the wait was not mended. It is among the known misses in SEMANTICS.md |
| `SettleAtOpen` is shown to be needed by a unit test, since no seed in 20,000 needs it | **Weaker.** One to six seeds in 1,000 used to. Nobody has traced whether the defence became needless or the model stopped reaching its race |

A client that aborts about one transaction in seven for no reason failed 108 of 300 seeds under the wide rule, and fails 118.

Two scenarios had stopped testing when the call began to return at once. `a_mount_that_always_has_a_slow_upload_gets_a_rename_across_shards_through` could no longer fail, and now waits for the shard to have the name.
`a_rename_across_shards_follows_the_changes_below_it_on_a_third` no longer saw the rename arrive, and now has both endings.

Left as it is: the oracle compares only the presence of an access ACL, not its value.

## Holding one right while waiting for another

A rename needs up to four rights and some anchors. We tried four rules for how long a waiting call holds up a recall, on the same
2,000 seeds. A seed fails if a call waits 5 s with no fault.

| Rule | Failed | Calls over 2 s |
|---|---|---|
| 250 ms, only in the order of inode numbers | 1 | 7 |
| The same, plus half the call's age | 0 | 4 |
| 2 s, in that order | 0 | 9 |
| In any order once the call is old, so that the oldest wins a ring (two settings) | 4 and 8 | 5 and 7 |

We kept the order, and add the call's whole age, up to 2 s. That at once made rings within one directory last for seconds, where the
shard's queue defeats any order of names. So names are not held at all now: a rename that keeps losing one takes the directory.

### The older call wins

That left about 1 seed in 7,000 with a slow call. The traces showed three ways in which a call lost what it had and queued for it again:

- **A lookup** needed its name and the inode's attributes at once, and lost each while it waited for the other (6 s, seeds 40005396 and 40205523). But the name need only have been right at some moment of the call. It now remembers it.
- **An open that meets a mapping** takes the right, asks whether the mapping is still there, and needed the right again. It now keeps it. That can't deadlock, since the question takes only flushes.
- **A rename** finds its rights one by one, and not in the order of their inodes. Each time that it needed a lower one it let go of all the others.

For the last, the fourth rule above had the right idea, but no holder knew whether it was the oldest. Now the shard *urges* the holders when the oldest call in a queue is 250 ms old, and says how old. This is wound-wait, as in databases.
Calls that end sooner cost no message. Ages are off by a round trip, so a call must be older by a margin to keep a right out of order.

We measured on one shard, with 15 ms each way, 12 ms a sync, no fault, and 5 to 15 clients that each run three tangles; 80 seeds:

| Keeps in order, unless younger by | Keeps out of order, if older by | Calls over 2 s | Over 3 s | Reads over 3 s | Seeds over the limit |
|---|---|---|---|---|---|
| always (the old rule) | never | 323 | 80 | 49 | 4 |
| 250 ms | 400 ms | 292 | 76 | 17 | 2 |
| 0 | 250 ms | 212 | 48 | 10 | 2 |
| 0 | 70 ms | 195 | 46 | 4 | 2 |
| 0 | 35 ms | 235 | 76 | 13 | 1 |
| 0 | 0 | 249 | 51 | 16 | 8 |

That alone had an old call, stuck behind a dead holder, take its name back again and again, and die holding it. So a call that has lost a right asks for it again only when its query for a later one is answered.
That replaces the same rule for opens with `O_CREAT`.

In one seed two calls held each other up for 2 s, let go together, and began again. We first blamed a call that shares a younger one's query and so hides its age, and forbade that. But the cause was that both
were older than the shard's lease clock, which had stood still through an outage, and so their ages were cut to the same. A hold out of order now also ends a quarter sooner, which breaks any ring that is left.

We took 100 ms. Holding one name against a rival while waiting for another in the same directory was tried again, and tripled the scramble's calls over 3 s.

**What is left.** Among calls that began within the margin of each other there is no oldest, and they fare as before. A strict order needs a stamp that every shard can compare, and so a clock that they share.

## 210,000 seeds

`cargo run -p deputy-sim -- --first 0 --count 210000`, split over three eight-core virtual machines. Use that profile: it has assertions and
overflow checks, and goes on after a failure. **No seed failed**, on d198eb6, 7dfabc2 or 1367715. A run takes about 3.3 core-hours.
The paths that have a probe, rarest first, on 1367715:

| Path | Seeds | Times |
|---|--:|--:|
| a change named a directory that was still leaving | 86 | 519 |
| restarted a lookup | 331 | 449 |
| dropped a repeated batch | 564 | 5,049 |
| replica: a vote refused for a log that the voter had lost | 765 | 1,669 |
| sim: a call took over a second with no fault | 1,151 | 4,353 |
| committed a transaction in doubt | 1,413 | 4,563 |
| replica: a swamped follower refused entries | 1,530 | 45,069 |
| lost a directory while relocating it | 2,430 | 2,739 |
| replica: the log does not continue the checkpoint | 3,207 | 6,321 |
| refused a waiter behind a draining holder | 3,756 | 33,098 |
| waited for a transaction in doubt | 5,802 | 70,095 |
| aborted one in doubt | 8,930 | 30,995 |
| aborted a transaction | 12,018 | 14,841 |
| took a whole directory for a rename | 14,046 | 891,117 |
| lost unsaved changes | 26,244 | 34,860 |
| replica: installed a fetched checkpoint | 38,148 | 87,816 |
| sim: eviction with loss | 39,322 | 54,338 |
| replica: a follower was sent entries from the disk | 48,219 | 608,858 |
| replayed a stream | 67,392 | 148,686 |
| sim: eviction, nothing lost | 70,635 | 191,185 |
| replica: a leader handed over | 79,534 | 145,919 |
| replica: retired from a shard | 83,827 | 313,558 |
| repeated a recall after a reconnect | 84,119 | 929,046 |
| evicted a session | 84,887 | 914,176 |
| held a recall for a transaction | 90,255 | 8,947,074 |
| stopped several writers for a listing | 107,719 | 4,979,707 |
| held a recall for a waiting call | 128,793 | 12,763,271 |
| gave up on a silent server | 131,363 | 4,725,122 |
| ignored a grant that crossed a release | 140,920 | 1,024,161 |
| began a transaction | 152,241 | 6,183,873 |
| shrank the cache | 165,925 | 5,654,905 |
| split a directory for a walker | 169,193 | 5,675,039 |
| sim: pack collected | 191,246 | 27,870,623 |
| answered with a glimpse | 200,138 | 56,207,489 |
| held a question behind its own release | 202,091 | 38,791,586 |

Two were never reached, and have scripts instead: `a_client_that_cannot_learn_a_transactions_fate_says_so_and_then_sees_it`, and
`a_leader_replaces_a_checkpoint_that_has_rotted`.

That is weaker evidence than it sounds. The seeds found nothing in the first two commits. In those, `deputy check` found readers that waited
too long or got `EBUSY`, and reading found a shard that never went back to its preferred leader (bugs.md).

## What later runs of 35,000 to 60,000 seeds found

Most of these were one or two seeds in such a run. Each now has a script that failed before.

| Seen | Cause |
|---|---|
| A healthy client was evicted, with no fault | A call had decided to move a directory, and meanwhile that became a top of its own, whose home was the shard that it was on |
| A lookup showed a directory's old link count | A flush was acknowledged as complete while the directory was leaving the shard, and had been changed at its new home |
| `EIO` from accepting a loss, when there was none | An eviction had ended only a relocation |
| A page was refused needlessly | A synchronous `O_CREAT` of an existing file waited for other calls' changes, with the file open. It now waits for nothing |
| The oracle took a directory for removed | It replayed a later `rmdir` on another directory of the same name. A change's footprint now names what it unlinked |
| A healthy client was evicted while the store was away (on real mounts; no seed showed it) | It had answered a recall by narrowing its right, behind a batch that had bounced, and reported that it had nothing to answer |
| Two waiters for a free lock never got it (on real mounts; no seed showed it) | After a long outage both were older than the lease clock, so they tied, and each went behind the other when it asked again |
| A shard was slow to serve after a disk was wiped | The log was read 8 appends at a time, whatever their size. Only the seeds' appends of 256 bytes made that small |

**Left.** The first is the commonest; the others were seen once each.

- An open or a read of one hot file, among up to twelve clients, that meets two failed or distant holders and an election or a long queue. The judge counts only three plain turns as the known miss.
- A listing of a shared directory waits for its own mount's changes there, and that upload is in the store's long tail. [Mended since](wait-verdicts.md).
- The audit's one walk of a large tree, at 15 ms each way and with no read-ahead, took longer than any program may. No call was slow.

### Open at 7e2aa741

Of 63,000 seeds at cd421249, 16 failed, and of 22,000 with mounts at 7e2aa741, 5. Fourteen were slow calls. Run each of the others with `DEPUTY_SIM_TRACE=1 deputy-sim --first SEED`, at that commit.

| Seed | |
|---|---|
| 53410883 | **A wrong size.** A write's late reply raised the kernel's size after another mount's truncation. This mount's own truncation then hid that from `Inodes::set`, so no getattr was held, and a read went by a size that the file no longer had. [Mended](../../bugs/kernel/size-raised-by-a-late-write.md) |
| 54122431, 54310919 | **A stale name** on a mount. [Gone with the timeouts](../../bugs/kernel/stale-names.md) |
| 54318623 | **A needless `ESTALE`.** [Mended](../../bugs/kernel/estale-after-a-move-back.md) |
| 53925655 | A `chmod` through one node of a directory was undone in its other node by an older answer. The seed passes since 7e2aa741 |
| 53707031, and 48000247 at eb342613 | A cut of 1.9 s and the retransmission after it outlasted the patience, so the mount forfeited. The judge counts only the cut |
| 53320880 | Probably the judge's error: it takes a late welcome with a lease of zero for a lease, and so a late unlock for a timely one |

Seed 50310137 at d3758d8b, a stale page, is probably the judge's error too: it takes a step's writes before that step's earlier read. No judge has been changed for these.

## Two things that it had stopped testing

**A stale page.** That takes one client's mapping, another's write to the same bytes, and then a store. The scramble met that so seldom that a reshuffle left none of 2,000 seeds with it.
One in ten of the logger's rounds now does just that, on a file of its own.

**The collector's round** was written a second time for the simulator. Now `delete_dead_packs` takes its store through a small trait, and both run that. Only the choice of what to compact is the simulator's own: it cuts out every dead byte,
where the product spares packs that would save little, and so would never compact any of a seed's.

## What it does not reach

It runs the cores, not their shells: no FUSE, TLS, `raft-engine` or real store. Its clients are honest; the fuzzers are not. No
run is large enough to fill a shard's intake or to reach a session's limits.

## Seeds that failed while the farm was made faster

Of 5,000 new seeds at efee549a two failed, and of 6,000 at 8b346117 five. Each change of timing gives every seed other luck, so these show only at the commits named. None is traced to its end.

| Seed | Build | |
|---|---|---|
| 11414 | efee549a | A write failed with `Lost` in the same step in which another call on that file found its page stale. The oracle did not expect the error. Nothing wrong was read or saved |
| 21720, 23696 | 8b346117 | The same error. In the first, the write came just after a mapped store to that file had been lost |
| 500004055 | 8b346117 | **A thread relied on the kernel's size of 7, after its own read had found the file empty.** The daemon had begun to correct the size 7 ms earlier. That would be a wrong answer, if the model of the kernel is right |
| 500004859 | 8b346117 | A healthy mount with a home was evicted |
| 500003954 | 8b346117 | A program was still reading, and getting answers, when its time ran out |
| 12583 | efee549a | An `open` waited too long |
| 500000004, 500000041 | 3facc41f | A mount that paused just after its home was cut off was evicted; an `open` waited 6 s beside far mounts. Both are known issues |
| 1000000000208 | A build that was not kept | A wrong `OverQuota` |
