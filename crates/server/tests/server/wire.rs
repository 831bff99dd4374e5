//! A client that says exactly what a test tells it to.

use std::ops::Range;

use deputy_net::{BlockingLink, Credentials, LinkError, Outbox, Purpose, ToClient, ToServer};
use deputy_proto::{
    Answer, Batch, Edit, Ino, Instant, Intent, Kind, MAX_REPLY_BYTES, Mode, Name, PackId, Place, Query,
    QueryId, Record, Refusal, Reply, Request, Seq, ServerId, SessionId, Settings, ShardId, Target, Timestamp,
    encode,
};

use crate::harness::{PATIENCE, ROOT_SHARD, TestCluster, eventually};

pub(crate) struct Wire(pub(crate) BlockingLink);

impl Wire {
    pub(crate) fn connect(cluster: &TestCluster, server: ServerId, credentials: &Credentials) -> Wire {
        let address = cluster.address(server);
        Wire(BlockingLink::dial(credentials, server, &address, Purpose::Sessions, PATIENCE).unwrap())
    }

    pub(crate) fn send(&mut self, shard: ShardId, request: Request) {
        self.0.send(&ToServer { shard, request }).unwrap();
    }

    pub(crate) fn send_raw(&mut self, bytes: &[u8]) {
        let mut outbox = Outbox::default();
        outbox.push_framed(bytes);
        self.0.send_all(outbox).unwrap();
    }

    /// The next reply that `wanted` takes. A refusal that it doesn't take fails the test.
    #[track_caller]
    pub(crate) fn expect<T>(&mut self, mut wanted: impl FnMut(ShardId, &Reply) -> Option<T>) -> T {
        loop {
            if let ToClient::Reply(shard, reply) = self.0.receive(MAX_REPLY_BYTES, PATIENCE).unwrap() {
                if let Some(found) = wanted(shard, &reply) {
                    return found;
                }
                assert!(!matches!(reply, Reply::Refused(_)), "{reply:?}");
            }
        }
    }

    /// Why the server ends this connection. Checks that it does, and says nothing after that.
    #[track_caller]
    pub(crate) fn refusal(&mut self) -> Refusal {
        let refusal =
            self.expect(|_, reply| if let Reply::Refused(why) = reply { Some(why.clone()) } else { None });
        let end = self.0.receive::<ToClient>(MAX_REPLY_BYTES, PATIENCE);
        assert!(matches!(end, Err(LinkError::Closed)), "{end:?}");
        refusal
    }

    pub(crate) fn say_hello(&mut self, shard: ShardId, resume: Option<SessionId>) {
        self.send(
            shard,
            Request::Hello {
                sent: Instant(0),
                resume,
                opening: None,
                label: "tester".into(),
                seen: Default::default(),
                in_touch_for: Default::default(),
            },
        );
    }

    /// The session and its watermark, if this server leads `shard`.
    pub(crate) fn hello(&mut self, shard: ShardId, resume: Option<SessionId>) -> Option<(SessionId, Seq)> {
        self.say_hello(shard, resume);
        self.expect(|_, reply| match *reply {
            Reply::Welcome { session, saved, .. } => Some(Some((session, saved))),
            Reply::NotLeader { .. } => Some(None),
            _ => None,
        })
    }

    pub(crate) fn ask(&mut self, query: Query) -> Answer {
        self.send(ROOT_SHARD, Request::Query { id: QueryId(1), query });
        self.expect(|_, reply| {
            if let Reply::Answer { answer: outcome, .. } = reply { Some(outcome.clone()) } else { None }
        })
    }
}

/// A session that holds the root directory.
pub(crate) struct Writer {
    pub(crate) wire: Wire,
    pub(crate) session: SessionId,
    pub(crate) saved: Seq,
    numbers: Range<Ino>,
}

impl Writer {
    pub(crate) fn open(cluster: &TestCluster) -> Writer {
        let (mut wire, (session, saved)) = attach(cluster, None);
        let Answer::Numbers(numbers) = wire.ask(Query::Numbers { ranges: 50 }) else { panic!("no numbers") };
        let right = Query::Right {
            ino: Ino::ROOT,
            intent: Intent::Whole(Mode::Write),
            also: Vec::new(),
            prefetch: 0,
            call_age: Default::default(),
        };
        assert!(matches!(wire.ask(right), Answer::Granted(_)));
        Writer { wire, session, saved, numbers }
    }

    /// Comes back on a new connection, and checks that the shard has saved no more and no less than it said.
    pub(crate) fn resume(&mut self, cluster: &TestCluster) {
        let (wire, welcome) = attach(cluster, Some(self.session));
        assert_eq!(welcome, (self.session, self.saved));
        self.wire = wire;
    }

    /// The next batch, which makes these directories.
    pub(crate) fn batch(&mut self, dir: Ino, names: &[String]) -> Batch {
        self.batch_of(dir, names, None)
    }

    /// With a `len`, they are files that have so many of the first bytes of the batch's pack.
    pub(crate) fn batch_of(&mut self, dir: Ino, names: &[String], len: Option<u32>) -> Batch {
        self.batch_with(dir, names, len.map(|len| Edit::Put { offset: 0, len, pack_offset: 0 }))
    }

    /// With an `edit`, they are files that have its bytes.
    pub(crate) fn batch_with(&mut self, dir: Ino, names: &[String], edit: Option<Edit>) -> Batch {
        let extent = edit.and_then(|it| it.extent(PackId::shared(0, 0)));
        let (time, size) = (Timestamp(1), extent.map_or(0, |it| it.end()));
        let settings = Settings { perm: 0o755, uid: 0, gid: 0, size, atime: time, mtime: time, ctime: time };
        let create = |name: &String| {
            let target = Target { ino: self.numbers.start, kind: edit.map_or(Kind::Dir, |_| Kind::File) };
            self.numbers.start = target.ino.next();
            let place = Place { dir, name: Name::new(name.as_bytes()).unwrap() };
            Record::Create {
                place,
                target,
                time,
                settings,
                edits: edit.into_iter().collect(),
                link: Default::default(),
            }
        };
        Batch {
            seq: self.saved.next(),
            records: encode(&names.iter().map(create).collect::<Vec<_>>()).into(),
        }
    }

    pub(crate) fn save(&mut self, batch: Batch) {
        let seq = batch.seq;
        self.wire.send(ROOT_SHARD, Request::Batch(batch));
        self.wire.expect(|_, reply| {
            matches!(reply, Reply::Saved { through, .. } if *through == seq).then_some(())
        });
        self.saved = seq;
    }

    /// Makes a directory, and waits until that is saved.
    pub(crate) fn mkdir(&mut self, dir: Ino, name: &str) -> Ino {
        let ino = self.numbers.start;
        let batch = self.batch(dir, &[name.to_owned()]);
        self.save(batch);
        ino
    }
}

fn attach(cluster: &TestCluster, resume: Option<SessionId>) -> (Wire, (SessionId, Seq)) {
    eventually("the root's shard serves", || {
        let (leader, status) =
            cluster.admin().cluster_status().leader(ROOT_SHARD).map(|(id, of)| (id, of.clone()))?;
        // The preferred leader would soon take over from any other, and end the conversation.
        let preferred = status.replica.membership.placement[0];
        (leader == preferred || !cluster.running.contains_key(&preferred)).then_some(())?;
        let mut wire = Wire::connect(cluster, leader, &cluster.client);
        wire.hello(ROOT_SHARD, resume).map(|welcome| (wire, welcome))
    })
}
