# Two mounts showed different times for one quiet directory

**Found by** a tester of the suite's steadiness, who was tracing `coherence::a_shared_directory_shows_its_true_times…`. Aimed at, it showed in 119 of 120 directories.

**Cause.** A mount with an unsaved name is granted the whole directory after another has saved a later name. Times merge by maximum, so the shard's mtime will not move for that name. The mount must not show it yet: if the name is lost, that time stands for other entries.
So it showed a time 500 ns later, which the shard never learnt, and it kept its right.

| Option | |
|---|---|
| Log the raised time behind the names | A new record, and so a new format. Every release of those names would have to follow it |
| Have `stat` wait until the names are saved | A path through the directory would wait out an outage of the store |
| Merge as the shard will, and show the present until the names are saved | Chosen |

Such a `stat` seals the batch, so the true time is there a round trip later. An `fstat` after `opendir` waits for that, for up to 2 s, so `tar` sees no change. A later change of a name ends the wait, since it gets a time of its own. So does `chmod`, which sends the shard all attributes.

**Test.** `dir_times::clients_agree_on_the_times_of_a_directory_that_one_got_whole_with_an_older_name_unsaved`. Its first form used a listing, and never met the bug: a listing saves its own mount's names first. The assertion of its set-up showed that.

**Cost.** The present for one round trip, where a wrong time was.
