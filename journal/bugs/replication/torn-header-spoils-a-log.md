# A crash at a new log file made a later start discard the whole log

**Found by** a tester of replication and disks, first in a random storm.

**How it showed.** Each server was killed as it began a log file, or lost power soon after a start on an empty disk, and came back healthy. At a later, clean start all three set their logs aside. The file system was gone.

**Cause.** The engine gives a file with a torn header a new one in its older, shorter format. Our check of headers took the first batch's bytes for a field of the longer one, and called that damage. A second damage also deleted the first `log.damaged`.

**Fix.** [We inspect the files ourselves](../../decisions/replication/inspecting-the-log.md). A newest file with no whole header is deleted, and short headers are read, so spoilt disks open. Each log that is set aside gets a name of its own. The guide says how to get one back.

**Tests.** `a_log_with_short_headers_opens_whole`, `a_log_keeps_all_that_it_confirmed_through_a_kill_or_a_power_cut_at_any_step`, `the_guides_step_gets_back_logs_that_were_set_aside`.

**Cost.** See the design.
