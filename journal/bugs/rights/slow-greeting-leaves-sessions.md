# A slow greeting left sessions behind

**How it showed.** 4,900 clients that started together made about 7,150 sessions on each shard, so one certificate was full at about 10,500 clients.

**Cause.** A client repeats a hello after 2 s, or when the leader changes. Each one with no session to resume opened another, which lasted 45 s.

| Option | Why not |
|---|---|
| The client says goodbye to each welcome that it doesn't take | A welcome on a broken connection never arrives. |
| The leader remembers hellos | A crowd sets off elections, and each would leave a session for each client. |
| Go by the certificate and label | Two mounts may share both. |

**Fix.** Such a hello names its *opening*: a hash of a random number that the client drew at its start, its label, and its last session there. The replicated state keeps that for each live session (`shard/src/state/openings.rs`).
A repeat gets the same session while that is unused. Later it is turned away, since it says nothing of what the client has seen, and so would pass the check for an override that gave up entries.

**Cost.** About 100 bytes for each session. A client that dies while it greets still leaves its one, for 45 s.
