# A server that logs only warnings ends as soon as it has started

**Found by** a tester of the mounts.

**How it showed.** `deputy server --log warn` reported that it was ready, and exited with 0. Every release did.

**Cause.** The wait for a signal was a field of the line that logs the stop. A line that is filtered out evaluates no field.

**Fix.** The wait comes first. One other log line has a side effect: it resets the count of dropped lines, which only that line reads.

**Test.** `nodes_that_log_only_errors_serve_until_they_are_stopped`.
