//! The real client and shard cores, joined by the network, under a clock that jumps from one event to the next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{Call, CallId, Caller, Client, Done, Event, FsError, Handle, Now, Piece};
use deputy_proto::{Ino, Instant, Note, PackId, Principal, Reply, Request, ServerId, ShardId, Timestamp};
use deputy_shard::{ConnId, Output, Shard, StoreTest};

use crate::describe::Paths;
use crate::network::{ClientName, Network, Node};
use crate::transcript::{Detail, Transcript};

/// It stands for whichever server leads.
const SERVER: ServerId = ServerId(1);
const TICK: Duration = Duration::from_millis(50);

enum Message {
    Request { from: ClientName, conn: ConnId, to: ShardId, request: Request },
    Reply { from: ShardId, conn: ConnId, reply: Reply },
    Note { from: ShardId, to: ShardId, note: Note },
    Upload { from: ClientName, pack: PackId },
    Uploaded { to: ClientName, pack: PackId },
    TestStore { from: ShardId, test: StoreTest },
}

struct Mount {
    core: Client,
    conn: ConnId,
}

/// A shard's leader, whose entries commit at once.
struct Leader {
    core: Shard,
    index: deputy_shard::IndexService,
    config: deputy_shard::Config,
    log: Vec<Vec<u8>>,
}

impl Leader {
    fn elect(now: Instant, config: deputy_shard::Config, log: Vec<Vec<u8>>) -> Leader {
        let mut core = Shard::new(config);
        log.iter().for_each(|entry| core.apply(now, entry).expect("the log replays"));
        core.lead(now, 0);
        Leader { core, index: Default::default(), config, log }
    }
}

pub(crate) struct Cluster {
    now: Instant,
    next_tick: Instant,
    mounts: BTreeMap<ClientName, Mount>,
    leaders: Vec<Leader>,
    packs: BTreeMap<PackId, Bytes>,
    network: Network<Message>,
    last_conn: u64,
    /// Clients whose connections have lost a message, and so will break.
    disconnected: BTreeSet<ClientName>,
    /// Messages to or from the store that met a cut, and wait for it to heal.
    stalled: Vec<(Node, Node, Message)>,
    results: VecDeque<(CallId, Result<Done, FsError>)>,
    pub(crate) paths: Paths,
    pub(crate) transcript: Transcript,
}

impl Cluster {
    pub(crate) fn new(shards: u16) -> Cluster {
        // Late enough that nothing which never happened seems recent.
        let now = Instant::default() + Duration::from_secs(3600);
        let (recall_timeout, reconnect_window) = (Duration::from_secs(5), Duration::from_secs(3600));
        let config = |id| deputy_shard::Config {
            id: ShardId(id),
            shards,
            recall_timeout,
            reconnect_window,
            policy: Default::default(),
        };
        Cluster {
            now,
            next_tick: now,
            mounts: BTreeMap::new(),
            leaders: (0..shards).map(|id| Leader::elect(now, config(id), Vec::new())).collect(),
            packs: BTreeMap::new(),
            network: Network::new(),
            last_conn: 0,
            disconnected: BTreeSet::new(),
            stalled: Vec::new(),
            results: VecDeque::new(),
            paths: Paths::default(),
            transcript: Transcript::new(now, Detail::Results),
        }
    }

    pub(crate) fn now(&self) -> Instant {
        self.now
    }

    /// The result comes from [`poll_result`](Cluster::poll_result).
    pub(crate) fn call(&mut self, client: ClientName, id: CallId, caller: Caller, call: Call) {
        let result = self.drive_client(client, |core, now| core.call(now, id, caller, call));
        self.results.extend(result.map(|result| (id, result)));
    }

    pub(crate) fn close(&mut self, client: ClientName, handle: Handle) {
        self.drive_client(client, |core, now| core.close(now, handle));
    }

    pub(crate) fn poll_result(&mut self) -> Option<(CallId, Result<Done, FsError>)> {
        let (id, mut result) = self.results.pop_front()?;
        if let Ok(Done::Data(pieces)) = &mut result {
            for piece in pieces {
                if let Piece::Packed { pack, offset, len } = *piece {
                    *piece = Piece::Bytes(self.packs[&pack].slice(offset as usize..(offset + len) as usize));
                }
            }
        }
        Some((id, result))
    }

    pub(crate) fn home_of(&self, ino: Ino) -> Option<ShardId> {
        self.leaders.iter().find(|it| it.core.namespace().get(ino).is_some()).map(|it| it.config.id)
    }

    pub(crate) fn cut(&mut self, from: Option<Node>, to: Option<Node>) {
        self.network.cut(from, to);
    }

    pub(crate) fn heal(&mut self) {
        self.network.heal();
        std::mem::take(&mut self.disconnected).into_iter().for_each(|client| self.reconnect(client));
        for (from, to, message) in std::mem::take(&mut self.stalled) {
            self.send(from, to, message);
        }
    }

    /// Every leader dies, and its successor has only the log.
    pub(crate) fn fail_over(&mut self) {
        for leader in &mut self.leaders {
            *leader = Leader::elect(self.now, leader.config, std::mem::take(&mut leader.log));
        }
        self.disconnected.extend(self.mounts.keys());
        self.heal();
    }

    fn reconnect(&mut self, client: ClientName) {
        let conn = self.new_conn();
        let old =
            std::mem::replace(&mut self.mounts.get_mut(&client).expect("it had a connection").conn, conn);
        self.shards().for_each(|shard| self.drive_shard(shard, |core, _| core.on_disconnect(old)));
        self.drive_client(client, |core, now| core.on_disconnect(now, SERVER));
    }

    fn new_conn(&mut self) -> ConnId {
        self.last_conn += 1;
        ConnId(self.last_conn)
    }

    fn client_on(&self, conn: ConnId) -> Option<ClientName> {
        self.mounts.iter().find(|(_, mount)| mount.conn == conn).map(|(&name, _)| name)
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.leaders.len() as u16).map(ShardId)
    }

    /// Handles the next event. Returns false if there is none by `limit`, which is then the time.
    pub(crate) fn advance(&mut self, limit: Instant) -> bool {
        let timer =
            self.mounts.iter().filter_map(|(&name, mount)| Some((mount.core.deadline()?, name))).min();
        let others = [self.network.next_arrival(), timer.map(|(due, _)| due)];
        let next = others.into_iter().flatten().fold(self.next_tick, Instant::min);
        self.now = next.clamp(self.now, limit);
        if next > limit {
            return false;
        }
        if let Some(message) = self.network.receive(self.now) {
            self.deliver(message);
        } else if let Some((_, client)) = timer.filter(|&(due, _)| due <= self.now) {
            self.drive_client(client, |core, now| core.on_timer(now));
        } else {
            self.next_tick += TICK;
            self.shards().for_each(|shard| self.drive_shard(shard, |core, now| core.tick(now)));
        }
        true
    }

    fn deliver(&mut self, message: Message) {
        match message {
            Message::Request { from, conn, to, request } if self.client_on(conn).is_some() => {
                self.drive_shard(to, |core, now| {
                    core.on_request(now, conn, Principal(from.0.into()), request)
                });
            }
            Message::Request { .. } => {}
            Message::Reply { from, conn, reply } => {
                if let Some(client) = self.client_on(conn) {
                    self.drive_client(client, |core, now| core.on_reply(now, SERVER, from, reply));
                }
            }
            Message::Note { from, to, note } => {
                self.drive_shard(to, |core, now| core.on_note(now, from, note))
            }
            Message::Upload { from, pack } => {
                self.send(Node::Store, Node::Client(from), Message::Uploaded { to: from, pack });
            }
            Message::Uploaded { to, pack } => self.drive_client(to, |core, now| core.on_uploaded(now, pack)),
            Message::TestStore { from, test } => {
                self.drive_shard(from, |core, now| core.on_store_tested(now, test, true))
            }
        }
    }

    fn send(&mut self, from: Node, to: Node, message: Message) {
        let (mut detail, mut text) = match &message {
            Message::Request { request, .. } => self.paths.request(request),
            Message::Reply { reply, .. } => self.paths.reply(reply),
            Message::Note { note, .. } => (Detail::Messages, self.paths.note(note.clone())),
            Message::Upload { pack, .. } => {
                (Detail::Messages, format!("upload the pack of batch {}", pack.batch))
            }
            Message::Uploaded { .. } => (Detail::Messages, "stored".to_owned()),
            Message::TestStore { .. } => (Detail::Messages, "test whether writes work".to_owned()),
        };
        let client = [from, to].into_iter().find_map(|node| match node {
            Node::Client(client) => Some(client),
            _ => None,
        });
        match self.network.send(self.now, from, to, message) {
            Ok(()) => {}
            Err(message) if [from, to].contains(&Node::Store) => {
                text += "  (stuck)";
                self.stalled.push((from, to, message));
            }
            Err(message) => {
                text += "  (lost)";
                self.disconnected.extend(client);
                // A client that is cut off keeps trying.
                if let Message::Request { request: Request::Hello { .. } | Request::Stranded, .. } = message {
                    detail = Detail::Renewals;
                }
            }
        }
        self.transcript.message(self.now, detail, from, to, &text);
    }

    fn hash(&mut self, client: ClientName, job: deputy_client::HashJob) {
        self.drive_client(client, |core, now| core.on_hashed(now, job.run()));
    }

    /// Gives a client one input, and does what it asks in return. A client starts when it is first used.
    fn drive_client<T>(&mut self, client: ClientName, input: impl FnOnce(&mut Client, Now) -> T) -> T {
        if !self.mounts.contains_key(&client) {
            let config =
                deputy_client::Config::new(self.leaders.len() as u16, vec![SERVER], client.to_string());
            // A script's few bytes stand for a large file.
            let config = deputy_client::Config { max_resident_bytes: 0, ..config };
            let mount = Mount { core: Client::new(config), conn: self.new_conn() };
            self.mounts.insert(client, mount);
        }
        let Mount { core, conn } = self.mounts.get_mut(&client).expect("it has started");
        let output = input(core, Now { instant: self.now, wall: Timestamp(self.now.0.cast_signed()) });
        let (conn, node) = (*conn, Node::Client(client));
        for event in std::iter::from_fn(|| core.poll_event()).collect::<Vec<_>>() {
            match event {
                Event::Done { id, result } => self.results.push_back((id, result)),
                Event::Send { shard, request, .. } => {
                    self.send(
                        node,
                        Node::Shard(shard),
                        Message::Request { from: client, conn, to: shard, request },
                    );
                }
                Event::Expedite { .. } | Event::Relay { .. } => {}
                Event::Hash(job) => self.hash(client, job),
                Event::UploadAgain { pack } => {
                    self.send(node, Node::Store, Message::Upload { from: client, pack })
                }
                Event::Upload { pack, parts, .. } => {
                    self.packs.insert(pack, parts.concat().into());
                    self.send(node, Node::Store, Message::Upload { from: client, pack });
                }
                Event::Evicted { loss, .. } => {
                    let paths = loss.map(|loss| loss.paths).unwrap_or_default();
                    self.log(node, &format!("evicted, and lost [{}]", paths.join(" ")))
                }
                Event::DescriptorFailed { .. } => self.log(node, "a descriptor has failed"),
                Event::Refused { refusal, .. } => self.log(node, &format!("refused: {refusal}")),
                Event::Keep { .. }
                | Event::Era { .. }
                | Event::Losses(_)
                | Event::Purge(_)
                | Event::PurgeOver { .. }
                | Event::Resize(_)
                | Event::SaveSides(_)
                | Event::CheckLock(_) => {}
            }
        }
        output
    }

    /// Gives a shard one input, commits what it proposes, and does what it asks in return.
    fn drive_shard(&mut self, shard: ShardId, input: impl FnOnce(&mut Shard, Instant)) {
        let (Leader { core, index, log, .. }, node) =
            (&mut self.leaders[usize::from(shard.0)], Node::Shard(shard));
        input(core, self.now);
        // There is no other replica to wait for.
        core.on_heartbeat();
        if core.begin_confirmation(self.now) {
            core.on_confirmed(self.now);
        }
        while let Some(entry) = core.propose(self.now) {
            core.apply(self.now, &entry).expect("a leader's own entry applies");
            log.push(entry);
        }
        let mut outputs = Vec::new();
        while let Some(output) = index.poll_output().or_else(|| core.poll_output()) {
            match output {
                Output::ToIndex(input) => index.on_input(self.now, input),
                output => outputs.push(output),
            }
        }
        for output in outputs {
            match output {
                Output::Reply { conn, reply } => {
                    if let Some(client) = self.client_on(conn) {
                        self.send(node, Node::Client(client), Message::Reply { from: shard, conn, reply });
                    }
                }
                Output::Note { to, note } => {
                    self.send(node, Node::Shard(to), Message::Note { from: shard, to, note })
                }
                Output::ToIndex(_) | Output::FromIndex(_) => unreachable!("no script shares a pack"),
                Output::Index(job) => unreachable!("no script writes the same bytes twice: {job:?}"),
                Output::Shelve { pack, .. } => unreachable!("no script has resident bytes: {pack}"),
                Output::Check(checkup) => unreachable!("no script damages a pack: {checkup:?}"),
                Output::Relay { .. } => unreachable!("no script has followers"),
                Output::DroppedCommit { batch, why } => unreachable!("{batch} was committed, but {why}"),
                Output::RollCall(_) | Output::TimeStore { .. } => unreachable!("no script repeats bytes"),
                Output::TestStore(test) => {
                    self.send(node, Node::Store, Message::TestStore { from: shard, test })
                }
                Output::Evicted { label, reason, .. } => {
                    self.log(node, &format!("evicted {label}: {reason}"))
                }
            }
        }
    }

    /// What an operator would find in the node's log.
    fn log(&mut self, node: Node, text: &str) {
        self.transcript.line(self.now, Detail::Results, &format!("  {node} logs: {text}"));
    }
}
