# `sendfile` stopped short of the size that `fstat` had just shown

**Found by** one failure of `doubts::the_end_of_a_log_that_three_mounts_append_to_can_be_sent_from_each` on a busy machine. Two million such calls under load did not repeat it, so it is not known which of two causes struck. Each was staged.

**A late answer passed for the latest.** A mount's own changes raise no version, and are noted only when their own thread next runs. In between, a `stat` could show an append, and an answer from before it then replace that size. The round gave the kernel the old one, and let the `stat` go. A mode or a truncation could be undone likewise.
Now an answer that contradicts one of its own version, noted since it was asked for, counts as a change. So the client core is asked again, and no round ends with such an answer.

**A `stat` passed a writer.** The kernel takes a write's size when its thread next runs. Another thread's `stat` showed that size sooner, and the kernel may discard such a reply. Only writes of 256 bytes to 128 KiB at the very end were waited for.
Now a `stat` of a file that is open for reading waits until the kernel has its size, or those threads have run.

**Cost.** Such a `stat` looks at the threads that have just written the file, and waits for one that has made it longer and gets no processor.

**Tests.** `races: a_getattr_that_has_seen_an_append…`, `nor_to_one_from_before_a_chmod…` and `sim: a_stat_shows_no_size_that_a_starved_writer…`.

**What is left.** A `stat` between two parts of one large write can still show more than the kernel has, if its reply is discarded. The simulator shows that in `nor_one_that_a_writer_between_two_parts…`, which is expected to fail.
Such a `stat` can't wait for the write's end, since the writer may be waiting for a page of its buffer for any length of time.
