# Three holders that fail in turn keep a reader waiting (open)

**How it shows.** One call needs three mounts, and each dies just before it is asked. The call takes 6.9 s, and its answer is right.

**Why it stays.** Each holder gets 2.2 s, so that a mount can pause for 2 s and keep its work. What a path leads to is not known in advance, so the three can't be asked at once.
Any limit on the sum shortens the last one's patience, [which cost healthy mounts their work](../../decisions/rights/patience.md).

**Tests.** `sim: patience::misses::three_holders_that_die_in_turn…` is expected to fail. The fixed seeds accept no such miss any more, and have none.
The checker's minute of faults still accepts exit status 3, which means this miss and nothing else, because its faults fall by chance.

**A test that tested nothing.** Writing this showed that in most of `sim: patience`, the holders held nothing: a reader behind a "dead holder" took 4 ms. Their directories had just changed hands, so they got only names, and gave those
back when idle. Now they get whole directories, and the first scenario checks that its holder is evicted. All the limits hold.
