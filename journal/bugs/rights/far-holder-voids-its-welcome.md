# A far holder voided its own welcome, and was evicted

**How it showed.** In seed 121125203, at 9743d48, a mount is 1.26 s away when its leader steps down during a recall, and the same server then leads again. The mount is healthy, and is evicted.

**Cause,** from the trace. It greets that server, and then hears a `NotLeader` that answers an *earlier* request. It took that for the answer to its greeting, and so soon greeted the server again.
A repeat voids the first, whose welcome it ignored 0.2 s later. The second welcome came 1.1 s after that, and the acknowledgement was too late.

**Fix.** `NotLeader` says which hello it turns away, if any, and a client repeats no other before its time. A leader that resigns names the latest hello of each connection, since that may be on its way to the log.

**Tests.** `client: a_far_client_that_hears_an_old_refusal_does_not_void_its_welcome`, and `shard: a_refusal_names_the_hello_that_it_turns_away`.

**What it cost.** A field in the reply: a new protocol.
