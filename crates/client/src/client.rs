//! The core's state, and the inputs that drive it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::{Ino, Inquiry, Instant, PackId, QueryId, Reply, ServerId, ShardId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::acquire::Ask;
use crate::damage::Damage;
use crate::habit::Habits;
use crate::handles::Handles;
use crate::lineage::Lineage;
use crate::node::Node;
use crate::nodes::Nodes;
use crate::read_ahead::ReadAhead;
use crate::recall::Handover;
use crate::session::Session;
use crate::unlocks::Unlocks;
use crate::waiting::{Op, Stage, Stop};
use crate::{Call, CallId, Caller, Config, Counters, Created, Done, Event, FsError, Now, Opened, PurgeId};

/// After any input, drain [`poll_event`](Client::poll_event) and look at [`deadline`](Client::deadline).
pub struct Client {
    pub(crate) config: Config,
    /// The time of the input being handled.
    pub(crate) now: Now,
    /// The latest time that has been shown for a directory that may be changing.
    pub(crate) present: Timestamp,
    /// One for each shard.
    pub(crate) sessions: Vec<Session>,

    /// The inodes on which this client holds some right, and no others.
    pub(crate) nodes: Nodes,
    /// At least the number of nodes and entries cached. Counted properly only when it passes the limit.
    pub(crate) cached_at_most: usize,
    /// Those of `nodes` that have no name left.
    pub(crate) orphans: FxHashSet<Ino>,
    /// Those of `nodes` that may have rights on names, and when to look for idle ones next.
    pub(crate) split_dirs: FxHashMap<Ino, Instant>,
    /// Where some directories that moved have gone. Only a hint: their origins know too.
    pub(crate) homes: FxHashMap<Ino, ShardId>,
    pub(crate) habits: Habits,
    pub(crate) read_ahead: ReadAhead,

    pub(crate) handles: Handles,
    pub(crate) unlocks: Unlocks,
    /// How many things programs have done.
    pub(crate) work_done: u64,
    pub(crate) lineage: Lineage,
    pub(crate) damage: Damage,
    /// Calls that have stopped, oldest first. There are as many as the caller has in progress.
    pub(crate) waiting: Vec<Op>,
    pub(crate) asks: BTreeMap<QueryId, Ask>,
    /// The latest wait for a holder that failed: how long it was, and when it ended.
    pub(crate) last_failure_wait: (Duration, Instant),
    pub(crate) handovers: Vec<Handover>,
    /// Those that have not been answered, and when each came.
    pub(crate) inquiries: Vec<(ShardId, Inquiry, Instant)>,
    /// Purges under way that cover every answer given so far.
    pub(crate) purges: FxHashMap<Ino, PurgeId>,
    /// Inodes in a transaction. Nothing else may use them or give them up until it ends.
    pub(crate) in_txn: Vec<Ino>,

    /// The source of every number that only has to be new: asks, handles, versions, transactions.
    serial: u64,
    pub(crate) upkeep_at: Instant,
    deadline: Option<Instant>,
    pub(crate) is_closing: bool,
    pub(crate) events: VecDeque<Event>,
    pub(crate) counters: Counters,
}

impl Client {
    /// Sessions are opened when first needed.
    pub fn new(config: Config) -> Client {
        Client {
            sessions: (0..config.shards).map(|shard| Session::new(ShardId(shard), &config.servers)).collect(),
            config,
            now: Now::default(),
            present: Timestamp::default(),
            nodes: Nodes::default(),
            cached_at_most: 0,
            orphans: FxHashSet::default(),
            split_dirs: FxHashMap::default(),
            homes: FxHashMap::default(),
            habits: Habits::default(),
            read_ahead: ReadAhead::default(),
            handles: Handles::default(),
            unlocks: Unlocks::default(),
            work_done: 0,
            lineage: Lineage::default(),
            damage: Damage::default(),
            waiting: Vec::new(),
            asks: BTreeMap::new(),
            last_failure_wait: Default::default(),
            handovers: Vec::new(),
            inquiries: Vec::new(),
            purges: FxHashMap::default(),
            in_txn: Vec::new(),
            serial: 0,
            upkeep_at: Instant::default(),
            deadline: None,
            is_closing: false,
            events: VecDeque::new(),
            counters: Counters::default(),
        }
    }

    /// Returns the result if the call could be answered at once. Otherwise an [`Event::Done`] follows.
    pub fn call(
        &mut self,
        now: Now,
        id: CallId,
        caller: Caller,
        call: Call,
    ) -> Option<Result<Done, FsError>> {
        self.now = now;
        let mut op = Op::new(id, caller, call, now.instant);
        match self.attempt(&mut op) {
            Ok(done) => Some(Ok(done)),
            Err(Stop::Failed(error)) => Some(Err(error)),
            Err(Stop::Waiting) => {
                self.waiting.push(op);
                None
            }
        }
    }

    /// Ends a waiting call with [`FsError::Interrupted`], as soon as it is sure to have had no effect.
    pub fn interrupt(&mut self, now: Now, id: CallId) {
        self.now = now;
        if let Some(op) = self.waiting.iter_mut().find(|op| op.id == id) {
            op.cx.is_interrupted = true;
            self.proceed();
        }
    }

    /// Ends a waiting call with [`FsError::Interrupted`] in any case, for a caller that is being killed.
    /// A change that has begun goes on unseen, so its id must not be used again.
    pub fn abandon(&mut self, now: Now, id: CallId) {
        self.now = now;
        let Some(index) = self.waiting.iter().position(|op| op.id == id && !op.is_abandoned) else { return };
        if self.waiting[index].is_harmless() {
            self.waiting.remove(index);
            self.disown_asks(id);
        } else {
            self.waiting[index].is_abandoned = true;
        }
        self.events.push_back(Event::Done { id, result: Err(FsError::Interrupted) });
        self.proceed();
    }

    pub fn on_reply(&mut self, now: Now, server: ServerId, shard: ShardId, reply: Reply) {
        self.now = now;
        if shard.0 < self.config.shards {
            self.hear(server, shard, reply);
            self.proceed();
        }
    }

    pub fn on_disconnect(&mut self, now: Now, server: ServerId) {
        self.now = now;
        for shard in self.shards() {
            self.session_mut(shard).link.forget_greeting(server);
            if self.session(shard).link.is_using(server) {
                self.redirect(shard, None);
            }
        }
        self.proceed();
    }

    pub fn on_uploaded(&mut self, now: Now, pack: PackId) {
        self.now = now;
        if self.session(pack.shard).id == Some(pack.session) {
            self.session_mut(pack.shard).stream.on_uploaded(pack.batch);
            self.transmit(pack.shard);
            self.proceed();
        }
    }

    pub fn on_timer(&mut self, now: Now) {
        (self.now, self.deadline) = (now, None);
        self.keep_house();
        self.gather_renewals();
        self.shards().for_each(|shard| self.tend(shard));
        self.proceed();
    }

    /// When [`on_timer`](Client::on_timer) is next due.
    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn set_servers(&mut self, servers: Vec<ServerId>) {
        self.config.servers = servers;
    }

    pub fn counters(&self) -> Counters {
        let streams = || self.sessions.iter().map(|session| &session.stream);
        Counters {
            unsaved_records: streams().map(|stream| stream.unsaved_records() as u64).sum(),
            unsaved_bytes: streams().map(|stream| stream.unshipped_bytes() as u64).sum(),
            lost_records: self.damage.losses().records,
            cached_items: self.nodes.len() as u64,
            waiting_calls: self.waiting.len() as u64,
            ..self.counters
        }
    }

    /// Runs every waiting call again, then answers what recalls it can. In that order, so that a call
    /// always gets to use the right that it waited for.
    pub(crate) fn proceed(&mut self) {
        self.send_unlocks();
        let mut index = 0;
        while index < self.waiting.len() {
            let mut op = self.waiting.remove(index);
            self.note_stuck(&op);
            let was_in_txn = matches!(op.cx.stage, Stage::InTxn(_));
            let result = match self.attempt(&mut op) {
                Ok(done) => Some(Ok(done)),
                Err(Stop::Failed(error)) => Some(Err(error)),
                Err(Stop::Waiting) if op.cx.is_interrupted && self.may_abandon(&op) => {
                    Some(Err(FsError::Interrupted))
                }
                Err(Stop::Waiting) => None,
            };
            let has_left_txn = was_in_txn && !matches!(op.cx.stage, Stage::InTxn(_));
            if let Some(result) = result {
                self.disown_asks(op.id);
                match result {
                    _ if !op.is_abandoned => self.events.push_back(Event::Done { id: op.id, result }),
                    Ok(Done::Created(Created { handle, .. }) | Done::Opened(Opened { handle, .. })) => {
                        self.close(self.now, handle)
                    }
                    _ => {}
                }
            } else {
                self.waiting.insert(index, op);
                index += 1;
            }
            // Older calls may have been waiting for that transaction.
            if has_left_txn {
                index = 0;
            }
        }
        self.hand_over();
    }

    /// A lock that has been asked for may have been taken, so the answer must be heard first.
    fn may_abandon(&self, op: &Op) -> bool {
        op.is_harmless() && !self.asks.values().any(|ask| ask.is_lock_for(op.id))
    }

    /// Makes sure of a call to `on_timer` by then. Each such call forgets all earlier requests, so
    /// whatever is still waiting must ask again.
    pub(crate) fn wake_at(&mut self, at: Instant) {
        self.deadline = Some(self.deadline.map_or(at, |deadline| deadline.min(at)));
    }

    pub(crate) fn fresh_number(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.config.shards).map(ShardId)
    }

    pub(crate) fn session(&self, shard: ShardId) -> &Session {
        &self.sessions[usize::from(shard.0)]
    }

    pub(crate) fn session_mut(&mut self, shard: ShardId) -> &mut Session {
        &mut self.sessions[usize::from(shard.0)]
    }

    /// A node that the call in progress has already shown to be held.
    pub(crate) fn node_mut(&mut self, ino: Ino) -> &mut Node {
        self.nodes.get_mut(&ino).expect("the right was checked in this same step")
    }
}
