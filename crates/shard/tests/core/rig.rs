//! A leader whose proposals commit at once, and clients that say whatever a test likes.

use std::ops::Range;
use std::time::Duration;

use deputy_proto::{
    Ancestry, Answer, Bulk, Checkup, Chunk, Distance, Edits, Finding, Health, Ino, Instant, Intent, Kind,
    Mode, Name, Note, PackId, PackStamp, Place, Principal, Progress, Query, QueryId, Question, Record, Reply,
    Request, Seq, SessionId, Settings, ShardId, Target, Timestamp, encode,
};
use deputy_shard::{
    Config, ConnId, IndexInput, IndexJob, IndexOutcome, IndexService, Output, Shard, Snapshot, StoreTest,
};

pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const TICK: Duration = Duration::from_millis(50);

pub(crate) fn config(recall_timeout: Duration) -> Config {
    Config {
        id: ShardId(0),
        shards: 2,
        recall_timeout,
        reconnect_window: 45 * SECOND,
        policy: Default::default(),
    }
}

pub(crate) fn place(dir: Ino, name: &str) -> Place {
    Place { dir, name: Name::new(name.as_bytes()).unwrap() }
}

pub(crate) fn create(place: Place, target: Target) -> Record {
    let time = Timestamp::default();
    let settings = Settings { perm: 0, uid: 0, gid: 0, size: 0, atime: time, mtime: time, ctime: time };
    Record::Create { place, target, time, settings, edits: Edits::new(), link: Default::default() }
}

fn vouch(question: &Question) -> Finding {
    let in_root = Ancestry::Parents { present: Some(Ino::ROOT), intended: Vec::new() };
    match question {
        Question::Vote(_) => Finding::Vote(Some(Default::default())),
        Question::Above { dirs, .. } => {
            Finding::Above(dirs.iter().map(|&it| (it, in_root.clone())).collect())
        }
        Question::HasBegun(_) => Finding::HasBegun(true),
    }
}

pub(crate) struct Rig {
    pub(crate) shard: Shard,
    pub(crate) index: IndexService,
    pub(crate) log: Vec<Vec<u8>>,
    /// How many notes have been sent to other shards.
    pub(crate) notes: usize,
    pub(crate) last_note: Option<Note>,
    /// While this is `None`, other shards have prepared empty batches, and all their directories are in the root.
    pub(crate) notes_on_their_way: Option<Vec<(ShardId, Note)>>,
    /// How many evictions the operator has been warned of.
    pub(crate) warnings: u64,
    pub(crate) store_tests: Vec<StoreTest>,
    pub(crate) entries_at_a_time: usize,
    /// What the index has asked for.
    pub(crate) jobs: Vec<IndexJob>,
    /// While this is `None`, each finds its packs unchanged at once.
    pub(crate) roll_calls: Option<Vec<deputy_proto::RollCall>>,
    pub(crate) checkups: Vec<Checkup>,
    pub(crate) to_shelve: Vec<(PackId, bool)>,
    pub(crate) now: Instant,
    clients: Vec<Client>,
    pub(crate) shares_a_certificate: bool,
    pub(crate) returns_bookmarks: bool,
}

#[derive(Default)]
struct Client {
    session: Option<SessionId>,
    saved: Seq,
    replies: Vec<Reply>,
    is_waiting: bool,
}

impl Rig {
    pub(crate) fn new() -> Rig {
        Rig::with(config(5 * SECOND))
    }

    pub(crate) fn with(config: Config) -> Rig {
        let shard = Shard::new(config);
        let mut rig = Rig {
            shard,
            index: IndexService::default(),
            log: Vec::new(),
            notes: 0,
            last_note: None,
            notes_on_their_way: None,
            warnings: 0,
            store_tests: Vec::new(),
            entries_at_a_time: usize::MAX,
            jobs: Vec::new(),
            roll_calls: None,
            checkups: Vec::new(),
            to_shelve: Vec::new(),
            now: Instant::default(),
            clients: Vec::new(),
            shares_a_certificate: false,
            returns_bookmarks: true,
        };
        rig.shard.lead(rig.now, 0);
        rig
    }

    pub(crate) fn now(&self) -> Instant {
        self.now
    }

    /// Goes on from a checkpoint, as the leader.
    pub(crate) fn restart(&mut self, config: Config) {
        self.shard = Shard::restore(config, Snapshot::from_chunks(self.shard.snapshot().chunks()).unwrap());
        self.index = IndexService::default();
        self.shard.lead(self.now, 0);
        self.commit();
    }

    /// Opens a session for a new client, and returns that client's number.
    pub(crate) fn join(&mut self) -> usize {
        self.clients.push(Client::default());
        self.greet(self.clients.len() - 1);
        self.clients.len() - 1
    }

    pub(crate) fn greet(&mut self, client: usize) {
        let resume = self.clients[client].session;
        self.send(
            client,
            Request::Hello {
                sent: self.now,
                resume,
                opening: None,
                label: String::new(),
                seen: Default::default(),
                in_touch_for: Default::default(),
            },
        );
    }

    /// Returns the first reply, if there is one at once.
    pub(crate) fn send(&mut self, client: usize, request: Request) -> Option<Reply> {
        self.clients[client].replies.clear();
        let who = Principal(if self.shares_a_certificate { 0 } else { client as u128 });
        self.shard.on_request(self.now, ConnId(client as u64), who, request);
        self.commit();
        self.replies(client).first().cloned()
    }

    /// What has come since the client last spoke.
    pub(crate) fn replies(&self, client: usize) -> &[Reply] {
        &self.clients[client].replies
    }

    pub(crate) fn leave(&mut self, client: usize) {
        let session = self.clients[client].session.unwrap();
        self.send(client, Request::Goodbye { session, unused: Vec::new() });
    }

    pub(crate) fn ask(&mut self, client: usize, ino: Ino, intent: Intent) -> Option<Reply> {
        self.clients[client].is_waiting = true;
        let query = Query::Right { ino, intent, also: Vec::new(), prefetch: 0, call_age: Default::default() };
        self.send(client, Request::Query { id: QueryId(0), query })
    }

    /// Takes the parts of an answer as they come. Returns the answer, whole, and the size of the largest reply.
    pub(crate) fn ask_in_parts(&mut self, client: usize, ino: Ino, intent: Intent) -> (Answer, usize) {
        let (mut bulk, mut parts, mut largest) = (Bulk::default(), 0, 0);
        self.ask(client, ino, intent);
        loop {
            assert!(
                (1..=2).contains(&self.replies(client).len()),
                "more or less has come than was asked for"
            );
            for reply in std::mem::take(&mut self.clients[client].replies) {
                largest = largest.max(encode(&reply).len());
                match reply {
                    Reply::Part { part, .. } => bulk.apply(&part),
                    Reply::Answer { mut answer, parts: sent, .. } => {
                        if sent > 0 {
                            answer.swap_bulk(&mut bulk);
                        }
                        return (answer, largest);
                    }
                    other => panic!("{other:?}"),
                }
                parts += 1;
            }
            self.send(client, Request::NextPart { ino, query: QueryId(0), parts });
        }
    }

    pub(crate) fn take_root(&mut self, client: usize) {
        self.ask(client, Ino::ROOT, Intent::Whole(Mode::Write));
    }

    pub(crate) fn stream(&mut self, client: usize, records: Vec<Record>) -> Option<Reply> {
        self.send(client, Request::for_batch(self.next_batch(client), &records))
    }

    pub(crate) fn next_batch(&self, client: usize) -> Seq {
        self.clients[client].saved.next()
    }

    pub(crate) fn session(&self, client: usize) -> SessionId {
        self.clients[client].session.unwrap()
    }

    pub(crate) fn numbers(&mut self, client: usize) -> Range<Ino> {
        match self.send(client, Request::Query { id: QueryId(0), query: Query::Numbers { ranges: 1 } }) {
            Some(Reply::Answer { answer: Answer::Numbers(numbers), .. }) => numbers,
            other => panic!("{other:?}"),
        }
    }

    /// Makes and saves a file in the root, which the client must hold.
    pub(crate) fn create(&mut self, client: usize, name: &str) -> Ino {
        let ino = self.numbers(client).start;
        let record = create(place(Ino::ROOT, name), Target { ino, kind: Kind::File });
        assert!(matches!(self.stream(client, vec![record]), Some(Reply::Saved { .. })));
        ino
    }

    /// Lets time pass. The `busy` clients keep saying that they wait for the object store, which is down.
    /// Of the rest, only those that wait for a right renew their leases.
    pub(crate) fn wait(&mut self, span: Duration, busy: &[usize]) {
        for _ in 0..span.div_duration_f32(TICK).round() as u32 {
            self.now += TICK;
            self.shard.tick(self.now);
            self.index.tick(self.now);
            for client in (0..self.clients.len()).filter(|&client| self.clients[client].is_waiting) {
                let renewal =
                    Request::Renew { sent: self.now, progress: Progress::Done, distance: Distance::Near };
                self.shard.on_request(self.now, ConnId(client as u64), Principal(client as u128), renewal);
            }
            self.commit();
            for &client in busy {
                self.send(
                    client,
                    Request::Renew {
                        sent: self.now,
                        progress: Progress::Uploading { age: SECOND, bytes: 1 },
                        distance: Distance::Near,
                    },
                );
            }
        }
    }

    /// The lease that a client gets if it says that its answers come late, and the commit takes `delay`.
    pub(crate) fn renew_late(&mut self, client: usize, delay: Duration) -> Duration {
        let renewal = Request::Renew { sent: self.now, progress: Progress::Done, distance: Distance::Late };
        self.shard.on_request(self.now, ConnId(client as u64), Principal(client as u128), renewal);
        let entry = self.shard.propose(self.now).unwrap();
        self.now += delay;
        self.shard.apply(self.now, &entry).unwrap();
        let Some(Output::Reply { reply: Reply::Renewed { lease, .. }, .. }) = self.shard.poll_output() else {
            panic!("no answer")
        };
        lease
    }

    pub(crate) fn on_listed(&mut self, pack: PackId, list: Option<Vec<Chunk>>, stamp: Option<PackStamp>) {
        self.index.on_input(self.now, IndexInput::Outcome(IndexOutcome::Listed { pack, list, stamp }));
    }

    pub(crate) fn on_checked(&mut self, pack: PackId, health: Health) {
        self.index.on_input(self.now, IndexInput::Outcome(IndexOutcome::Checked { pack, health }));
    }

    pub(crate) fn on_called(&mut self, number: u64, stamps: Option<Vec<Option<PackStamp>>>) {
        self.index.on_input(self.now, IndexInput::Outcome(IndexOutcome::Called { number, stamps }));
    }

    pub(crate) fn commit(&mut self) {
        for _ in 0..self.entries_at_a_time {
            let Some(entry) = self.shard.propose(self.now) else { break };
            self.shard.apply(self.now, &entry).unwrap();
            self.log.push(entry);
        }
        while let Some(output) = self.index.poll_output().or_else(|| self.shard.poll_output()) {
            let (conn, reply) = match output {
                Output::ToIndex(input) => {
                    self.index.on_input(self.now, input);
                    continue;
                }
                Output::FromIndex(news) => {
                    self.shard.on_index_news(news);
                    self.commit();
                    continue;
                }
                Output::Reply { conn, reply: Reply::Bookmark(read) } if self.returns_bookmarks => {
                    self.shard.on_request(self.now, conn, Principal(conn.0.into()), Request::Bookmark(read));
                    self.commit();
                    continue;
                }
                Output::Reply { conn, reply } => (conn, reply),
                Output::Note { to, note } if self.notes_on_their_way.is_some() => {
                    self.notes_on_their_way.get_or_insert_default().push((to, note));
                    continue;
                }
                Output::Note { to, note: Note::Question { id, question } } => {
                    self.shard.on_note(self.now, to, Note::Finding { id, finding: vouch(&question) });
                    self.commit();
                    continue;
                }
                Output::Note { note, .. } => {
                    (self.notes, self.last_note) = (self.notes + 1, Some(note));
                    continue;
                }
                Output::Evicted { is_harmless: false, .. } => {
                    self.warnings += 1;
                    continue;
                }
                Output::TestStore(test) => {
                    self.store_tests.push(test);
                    continue;
                }
                Output::Check(checkup) => {
                    self.checkups.push(checkup);
                    continue;
                }
                Output::RollCall(call) => {
                    match &mut self.roll_calls {
                        Some(held) => held.push(call),
                        None => self.on_called(call.number, Some(vec![Some(PackStamp(0)); call.packs.len()])),
                    }
                    continue;
                }
                Output::Index(job) => {
                    self.jobs.push(job);
                    continue;
                }
                Output::Shelve { pack, is_first, .. } => {
                    self.to_shelve.push((pack, is_first));
                    continue;
                }
                _ => continue,
            };
            let client = &mut self.clients[conn.0 as usize];
            match reply {
                Reply::Welcome { session, .. } => client.session = Some(session),
                Reply::Saved { through, .. } => client.saved = through,
                Reply::Answer { .. } => client.is_waiting = false,
                Reply::Renewed { .. } if client.is_waiting => continue,
                _ => {}
            }
            client.replies.push(reply);
        }
    }
}
