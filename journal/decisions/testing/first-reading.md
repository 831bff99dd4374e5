# What made the code hard to read for the first time

Private words don't show while the code is being written. So a reading with no knowledge of it began at README.md and ARCHITECTURE.md, took each file
once, and traced a create and a recall. The two paths are now in [docs/TRACES.md](../../../docs/TRACES.md). No behaviour changed.

| What got in the way | Mended by |
|---|---|
| No document led from one crate to the next. A core queues an event and some loop takes it out, so following calls ends at each border | The traces |
| ARCHITECTURE.md never said when a batch is "saved", and the glossary lacked that word, and credit, window, purge, note, anchor, seal and horizon | A sentence, and entries |
| The server's lobby, guest, seat, lane, front, line and dealings. "Front" also meant the kernel's cache, and "lane" also a queue | `Acceptor`, `ThreadPermit`, `Reservation`, `Sender`, `Mailboxes`, `waiting`, `PerShard` |
| "Confirm" in the shard's leader meant both replying "saved" and proving that it still leads | The first is `send_saved` |
| "Answer" meant both a shard's reply to a query and a client's to a recall | The second is an acknowledgement, in the documents and in `client/src/recall/responder.rs` |
| A query's `reach` is read-ahead, but `leader/reach.rs` is about the network. Its `seniority` is an age | `prefetch`, `call_age` |
| A query was also a question, an ask and a request | Query, also in the metrics, `deputy top` and the benchmarks' reports |
| "Greeting" meant both a link's first frame and a session's `Hello` | The shard's comments say `Hello` |
| `settle` meant charging a budget in the server, and resuming calls in the client | `charge`, `resume_waiters` |
| `Lease::greet` ran at every renewal. The driver's `Thread` was a time. The intake's "crowd" was not the arbiter's | `on_heard`, `WakeUp`, `bulk_senders` |
| Riddles: "the entry that it rides beside", "that flush speaks for this inode alone", "not worth a word with each writer", "if nobody minds" | Saying what happens |
| The table of crates did not say that some are in `testing/` | A sentence |

Every file that a document names was checked to exist, and the table of crates against the manifests. Both were right.

**Left as it is.** "Flush" is a kind of recall, the ordinary verb, and FUSE's name for `close`; each is the field's own word, so the glossary says so.
`Event`, `Handle`, `Reply` and `Config` each name a type in several crates. `Arbiter::advance` is the hardest step of either path: a hundred lines,
in which the common case is not set apart from the rare ones. Off these two paths, the comments of `shard`, `proto`, `namespace`, `packs` and the
operator's tools were read too, and about ten reworded. The rest were only searched for known words.
Older entries of this journal keep the words of their time, such as question for query and mark for a flush recall.
