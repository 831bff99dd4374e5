# A checkpoint's chunks were asked for again each second

**How it showed.** By reading, and then in a test. Over a link that takes more than a second for six chunks, as TCP makes of a lossy one, the repeats queued behind the originals, and took ever more of the link.

**Fix.** A replica asks again only when no chunk at all has come for a second, and each repeat doubles that time, up to 16 s.

**Tests.** `replica: fetch::a_slow_link_carries_few_chunks_twice`. `catching_up::a_fetch_goes_on_where_it_was…` covers [the earlier fix](../testing/first-finds.md#a-checkpoint-was-never-fetched-over-a-lossy-link). Both use a model of the link.

**Cost.** A fetch whose connection breaks again and again can pause for 16 s.
