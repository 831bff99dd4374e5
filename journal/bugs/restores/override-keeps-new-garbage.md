# After an override, the new garbage of every mount that stayed was kept too

**How it showed.** Found by a tester of the servers, before any release. After an override that lost nothing, 100 MiB that were written and removed stayed in the store until `release-packs`.

**Cause.** [Packs were kept](packs-of-a-passed-over-disk.md) by their session, and sessions outlive such an override.

**Fix.** The shard notes each session's watermark at the override. A batch that it has saved since was not given up, so its pack is collected as usual. A mount whose saved batches were given up loses its session, so those stay.
The first version left these numbers out of the collector's light copy of the state, and so kept nothing. `overrides::the_packs_of_files_that_were_given_up_…` caught that.

**Cost.** A pair of numbers for each session until the release. A batch that was never confirmed, is sent again and is then removed may be missing for a passed-over disk that had it.

**Test.** `shard: overrides::an_override_keeps_no_pack_that_a_surviving_session_saves_afterwards`
