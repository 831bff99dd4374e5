//! Two real shards and one client, driven record by record.
//!
//! ```text
//! /          shard 0
//! /a         shard 0      /a/file
//! /b         shard 1      /b/file, and /b/link to /a/file
//! ```

use std::time::Duration;

use bytes::Bytes;
use deputy_proto::{
    Answer, Attr, Change, Edit, Ino, Instant, Intent, Kind, Mode, Name, Note, Place, Principal, Query,
    QueryId, Record, Reply, Request, Seq, SessionId, Settings, ShardId, Target, Timestamp, TxnId,
};
use deputy_shard::{Config, ConnId, Output, Shard, Snapshot};

pub(crate) const TIME: Timestamp = Timestamp(0);
pub(crate) const SETTINGS: Settings =
    Settings { perm: 0o755, uid: 0, gid: 0, size: 10, atime: TIME, mtime: TIME, ctime: TIME };

pub(crate) struct Farm {
    pub(crate) shards: [Shard; 2],
    sent: [Seq; 2],
    next_ino: [Ino; 2],
    /// On its way to shard 1.
    decision: Option<Note>,
    pub(crate) may_be_evicted: bool,
    pub(crate) a: Target,
    pub(crate) b: Target,
    pub(crate) a_file: Target,
    pub(crate) b_file: Target,
}

pub(crate) enum Step {
    Local(usize, Change),
    Prepare(Change),
    Commit(Change),
    Finish,
}

pub(crate) fn place(dir: Ino, name: &str) -> Place {
    Place { dir, name: Name::new(name.as_bytes()).unwrap() }
}

pub(crate) fn rename(from: Place, to: Place, target: Target) -> Change {
    Change::Rename { from, to, target, replaced: None, time: TIME }
}

pub(crate) fn config(shard: u16) -> Config {
    Config {
        id: ShardId(shard),
        shards: 2,
        recall_timeout: Duration::from_secs(5),
        reconnect_window: Duration::from_secs(45),
        policy: Default::default(),
    }
}

impl Farm {
    pub(crate) fn new() -> Farm {
        let root = Target { ino: Ino::ROOT, kind: Kind::Dir };
        let mut farm = Farm {
            shards: [0, 1].map(config).map(Shard::new),
            sent: Default::default(),
            next_ino: Default::default(),
            decision: None,
            may_be_evicted: false,
            a: root,
            b: root,
            a_file: root,
            b_file: root,
        };
        for shard in 0..2 {
            farm.shards[shard].lead(Instant(0), 0);
            farm.greet(shard, None);
            farm.ask(shard, Query::Numbers { ranges: 1 });
        }
        farm.ask(
            0,
            Query::Right {
                ino: Ino::ROOT,
                intent: Intent::Whole(Mode::Write),
                also: Vec::new(),
                prefetch: 0,
                call_age: Default::default(),
            },
        );
        farm.a = farm.create(0, place(Ino::ROOT, "a"), Kind::Dir);
        farm.b = farm.create(0, place(Ino::ROOT, "b"), Kind::Dir);
        farm.transact(Farm::relocation(farm.b.ino, Ino::ROOT, &[]));
        farm.a_file = farm.create(0, place(farm.a.ino, "file"), Kind::File);
        farm.b_file = farm.create(1, place(farm.b.ino, "file"), Kind::File);
        farm.transact(Change::Link { place: place(farm.b.ino, "link"), target: farm.a_file, time: TIME });
        farm
    }

    pub(crate) fn greet(&mut self, shard: usize, resume: Option<SessionId>) {
        let (sent, label, seen, in_touch_for) = Default::default();
        self.request(shard, Request::Hello { sent, resume, opening: None, label, seen, in_touch_for });
    }

    pub(crate) fn relocation(dir: Ino, parent: Ino, files: &[(&str, Target)]) -> Change {
        let entries = files.iter().map(|&(name, target)| (place(dir, name).name, target)).collect();
        Change::Relocate {
            dir,
            home: ShardId(1),
            parent,
            attr: Attr::new(Kind::Dir, &SETTINGS),
            xattrs: Default::default(),
            entries,
        }
    }

    pub(crate) fn snapshots(&self) -> [Snapshot; 2] {
        self.shards.each_ref().map(Shard::snapshot)
    }

    pub(crate) fn create(&mut self, shard: usize, place: Place, kind: Kind) -> Target {
        let (target, record) = self.creation(shard, place, kind);
        self.stream(shard, record);
        target
    }

    pub(crate) fn creation(&mut self, shard: usize, place: Place, kind: Kind) -> (Target, Record) {
        let target = Target { ino: self.next_ino[shard], kind };
        self.next_ino[shard] = target.ino.next();
        let edits = (kind == Kind::File).then_some(Edit::Put { offset: 0, len: 10, pack_offset: 0 });
        let (edits, link) = (edits.into_iter().collect(), Bytes::new());
        (target, Record::Create { place, target, time: TIME, settings: SETTINGS, edits, link })
    }

    /// The three steps of a transaction that shard 0 coordinates.
    pub(crate) fn steps(change: Change) -> [Step; 3] {
        [Step::Prepare(change.clone()), Step::Commit(change), Step::Finish]
    }

    pub(crate) fn transact(&mut self, change: Change) {
        Farm::steps(change).into_iter().for_each(|step| self.take(step));
    }

    pub(crate) fn part(&self, shard: usize, change: Change) -> Record {
        let portion = deputy_namespace::portion(&change, |it| self.shards[shard].namespace().concerns(it));
        Record::Part(change, portion)
    }

    /// On shard 1, for the next batch of shard 0.
    pub(crate) fn prepare(&mut self, mut records: Vec<Record>) {
        let txn = TxnId { coordinator: ShardId(0), session: SessionId(1), batch: self.sent[0].next() };
        records.push(Record::Prepare { txn });
        self.send(1, records)
    }

    pub(crate) fn take(&mut self, step: Step) {
        match step {
            Step::Local(shard, change) => self.stream(shard, Record::Change(change)),
            Step::Prepare(change) => self.prepare(vec![self.part(1, change)]),
            Step::Commit(change) => {
                self.send(0, vec![self.part(0, change), Record::Commit { participants: vec![ShardId(1)] }])
            }
            Step::Finish => {
                let decision = self.decision.take().expect("a transaction has committed");
                self.shards[1].on_note(Instant(0), ShardId(0), decision);
                self.commit(1);
            }
        }
    }

    pub(crate) fn stream(&mut self, shard: usize, record: Record) {
        self.send(shard, vec![record])
    }

    fn send(&mut self, shard: usize, records: Vec<Record>) {
        self.sent[shard] = self.sent[shard].next();
        self.request(shard, Request::for_batch(self.sent[shard], &records));
    }

    fn ask(&mut self, shard: usize, query: Query) {
        self.request(shard, Request::Query { id: QueryId(0), query });
    }

    fn request(&mut self, shard: usize, request: Request) {
        self.shards[shard].on_request(Instant(0), ConnId(0), Principal(0), request);
        self.commit(shard);
    }

    pub(crate) fn commit(&mut self, shard: usize) {
        while let Some(entry) = self.shards[shard].propose(Instant(0)) {
            self.shards[shard].apply(Instant(0), &entry).unwrap();
        }
        while let Some(output) = self.shards[shard].poll_output() {
            match output {
                Output::Note { note: note @ Note::Decided { .. }, .. } => self.decision = Some(note),
                Output::Note { note, .. } => {
                    self.shards[1 - shard].on_note(Instant(0), ShardId(shard as u16), note);
                    self.commit(1 - shard);
                }
                Output::Reply { reply: Reply::Answer { answer: Answer::Numbers(range), .. }, .. } => {
                    self.next_ino[shard] = range.start
                }
                Output::Reply { reply: Reply::Refused(refusal), .. } if !self.may_be_evicted => {
                    panic!("{refusal}")
                }
                _ => {}
            }
        }
    }
}
