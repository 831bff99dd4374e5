//! The judge of every answer. It panics at the first one that breaks a promise.
//!
//! A call that changes the tree takes effect at the moment its client records it. Any other answer must
//! fit some state that the tree was in during the call. That makes the history linearizable, except that
//! an eviction takes back a suffix of one stream and of those that share a transaction with it, which must then be reported and never be seen.

mod answers;
mod claims;
mod clones;
mod dir_times;
mod file_times;
mod finished;
mod health;
mod history;
mod judge;
mod locks;
mod losses;
mod open_modes;
mod order;
mod quotas;
mod seals;
mod sightings;
mod sizes;
mod tree;
mod turns;
mod txns;
mod versions;
mod waits;

use std::collections::{BTreeMap, BTreeSet};

use deputy_client::{Call, CallId, Caller, Handle, Position, Standing};
use deputy_proto::probe::{self, Witness};
use deputy_proto::{Ino, PackId, SessionId, ShardId, Timestamp};
use deputy_shard::Shard;

pub(crate) use answers::lists;
pub(crate) use health::{PATROL, RECALL_TIMEOUT};
pub(crate) use quotas::{inodes_below, use_below};
pub(crate) use sightings::{Read, Sighting};
pub(crate) use tree::Tree;
pub use turns::OpenMiss;

use crate::network::ClientId;
use crate::process::Signal;
use crate::time::{Time, secs};
use dir_times::DirTimes;
use file_times::FileTimes;
use finished::Finished;
use health::Health;
use history::{Change, History, Moment, Stamp, stream_of};
use locks::Locks;
use losses::Losses;
use open_modes::OpenModes;
use order::Order;
use sightings::SystemCalls;
use sizes::Sizes;
use tree::Op;
use turns::Turns;
use txns::{Cuts, Txns};
use versions::Versions;

/// The five promises, and what else the documents guarantee. A violation's message starts with one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    Saved,
    Prefix,
    Fresh,
    Loud,
    Unique,
    Locks,
    /// No client is evicted or refused without cause.
    Fair,
    /// Waits are bounded, and everything works again once the faults end.
    Progress,
    /// Replicas agree, and nothing is left behind.
    Tidy,
}

macro_rules! broken {
    ($promise:ident, $($story:tt)*) => {
        panic!("{:?}: {}", $crate::Promise::$promise, format_args!($($story)*))
    };
}
pub(crate) use broken;

struct Pending {
    client: ClientId,
    op: Op,
    began: Time,
    /// How much of the recall timeout it has used, and on whom.
    turns: Turns,
    stamp: Stamp,
    moment: Moment,
    /// Where it was recorded, and the inode that it changed, unless that has been lost.
    recorded: Option<(PackId, Option<Ino>)>,
    /// The batches with the other parts of the change that it is about to record.
    spans: Vec<PackId>,
    signal: Option<Signal>,
    /// It is a write-back, of which nothing counted just before its page was filled again.
    was_covered: bool,
}

struct Descriptor {
    ino: Ino,
    is_dir: bool,
    /// Whether the call that opened it made the file.
    is_makers: bool,
    opener: u32,
    may_store: bool,
    opened: Stamp,
    /// Whether a session has ended since, and may have taken a removed file with it.
    unpinned: bool,
    /// When the file lost changes or locks.
    doomed: Option<Stamp>,
    /// When the call that opened it began. A loss of the file's from then on may fail it.
    asked: Stamp,
}

impl Account {
    /// The users whose work a change is. One that stands for stores is that of all who could have made them.
    fn authors(&self, op: &Op) -> BTreeSet<u32> {
        let is_write = matches!(op.call, Call::Write { .. });
        if !(losses::is_write_back(&op.call) || is_write && op.caller.standing == Standing::Exempt) {
            return BTreeSet::from([op.caller.uid]);
        }
        let storers = self.descriptors.values().filter(|it| it.may_store && Some(it.ino) == op.open);
        storers.map(|it| it.opener).collect()
    }
}

/// What the oracle knows of one client.
#[derive(Default)]
struct Account {
    sessions: BTreeMap<ShardId, SessionId>,
    /// When each shard last renewed the lease.
    renewed: BTreeMap<ShardId, Time>,
    /// The sessions that an operator has asked to have evicted.
    banished: Vec<(ShardId, SessionId)>,
    has_given_up: bool,
    has_crashed: bool,
    /// When its process last went on after a pause. That is never, while it is paused.
    resumed: Option<Time>,
    descriptors: BTreeMap<Handle, Descriptor>,
    /// When the latest call began that led it to each inode by name.
    found: BTreeMap<Ino, Time>,
    /// Where its last write to each open file ended, but for write-backs.
    write_ends: BTreeMap<Ino, u64>,
    versions: Versions,
    losses: Losses,
    /// When each shard last evicted it.
    evicted: BTreeMap<ShardId, Stamp>,
    /// When each shard last took its read rights, from which session, and for which time.
    forfeited: BTreeMap<ShardId, (Stamp, SessionId, u64)>,
}

pub(crate) struct Oracle {
    stamp: Stamp,
    history: History,
    calls: BTreeMap<CallId, Pending>,
    /// Calls whose callers were killed. One that was recorded by then may still be saved.
    abandoned: BTreeMap<CallId, Pending>,
    accounts: BTreeMap<ClientId, Account>,
    pub dir_times: DirTimes,
    file_times: FileTimes,
    finished: Finished,
    /// Who last removed a name of each inode.
    removers: BTreeMap<Ino, ClientId>,
    locks: Locks,
    claims: Vec<claims::Claim>,
    /// The clients that have begun a claim, and not given it up.
    claimants: BTreeSet<ClientId>,
    /// By top, from when a call begins to make one.
    seals: BTreeMap<Ino, seals::Seal>,
    pub quotas: quotas::Quotas,
    open_modes: OpenModes,
    order: Order,
    txns: Txns,
    system_calls: SystemCalls,
    sizes: Sizes,
    pub open_misses: BTreeMap<CallId, OpenMiss>,
    pub health: Health,
    /// How far any replica of each shard has got.
    pub moments: BTreeMap<ShardId, deputy_proto::Moment>,
    /// Until when a call may hear that the servers are full. Only a script fills them, and it knows which calls must fail.
    full_until: Time,
    /// The same for a shard whose attributes have used up their part of the reserve.
    overfull_until: Time,
}

impl Oracle {
    pub(crate) fn new() -> Oracle {
        let (stamp, calls, abandoned, accounts, dir_times, removers, locks, health) = Default::default();
        Oracle {
            claims: Vec::new(),
            claimants: BTreeSet::new(),
            seals: BTreeMap::new(),
            quotas: Default::default(),
            open_misses: BTreeMap::new(),
            moments: BTreeMap::new(),
            stamp,
            history: History::new(),
            calls,
            abandoned,
            accounts,
            dir_times,
            file_times: FileTimes::default(),
            finished: Finished::default(),
            removers,
            locks,
            open_modes: OpenModes::default(),
            order: Order::default(),
            txns: Txns::default(),
            system_calls: SystemCalls::default(),
            sizes: Sizes::default(),
            health,
            full_until: Time::ZERO,
            overfull_until: Time::ZERO,
        }
    }

    /// The tree, provided that every change is saved or lost.
    pub(crate) fn settled(&self) -> &Tree {
        if let Some(change) = self.history.unsaved.first() {
            broken!(Progress, "neither saved nor lost: {change:?}");
        }
        &self.history.saved
    }

    pub(crate) fn versions(&mut self, client: ClientId) -> &mut Versions {
        &mut self.account(client).versions
    }

    fn account(&mut self, client: ClientId) -> &mut Account {
        self.accounts.entry(client).or_default()
    }

    /// Nobody owns a session whose welcome went astray.
    fn owner(&self, shard: ShardId, session: SessionId) -> Option<ClientId> {
        self.accounts.iter().find(|(_, it)| it.sessions.get(&shard) == Some(&session)).map(|(&id, _)| id)
    }

    fn next_stamp(&mut self) -> Stamp {
        self.stamp.0 += 1;
        self.stamp
    }

    pub(crate) fn begin(&mut self, now: Time, client: ClientId, id: CallId, caller: Caller, call: &Call) {
        self.follow_seals(call);
        let open = judge::handle_of(call).map(|handle| self.account(client).descriptors[&handle].ino);
        match (call, open) {
            (Call::Lock { handle, lock, .. }, Some(ino)) => {
                self.locks.ask(client, (ino, *handle), lock);
            }
            (&Call::Unlock { owner, first, last, .. }, Some(ino)) => {
                self.locks.unlock(now, client, ino, owner, (first, last));
                self.account(client).losses.unlock(now, ino);
            }
            (_, Some(ino)) if losses::is_write_back(call) => {
                self.open_modes.note_write_back(client, ino, None)
            }
            _ => {}
        }
        let (op, stamp, moment) =
            (Op { caller, call: call.clone(), open }, self.next_stamp(), self.history.moment());
        self.calls.insert(
            id,
            Pending {
                client,
                op,
                began: now,
                turns: Turns::default(),
                stamp,
                moment,
                recorded: None,
                spans: Vec::new(),
                signal: None,
                was_covered: false,
            },
        );
    }

    /// False if the call has already ended.
    pub(crate) fn interrupt(&mut self, id: CallId, signal: Signal) -> bool {
        self.calls.get_mut(&id).map(|pending| pending.signal = Some(signal)).is_some()
    }

    pub(crate) fn close(&mut self, now: Time, client: ClientId, handle: Handle) {
        let (stamp, descriptors) = (self.next_stamp(), &mut self.account(client).descriptors);
        let Some(Descriptor { ino, .. }) = descriptors.remove(&handle) else { return };
        let was_last = descriptors.values().all(|open| open.ino != ino);
        if self.locks.close(now, client, handle) {
            self.account(client).losses.unlock(now, ino);
        }
        if was_last {
            self.account(client).losses.close(now, ino);
            self.account(client).write_ends.remove(&ino);
        }
        self.open_modes.close(stamp, client, ino, handle, was_last);
    }

    /// Whether a descriptor or a call in progress refers to `ino`.
    pub(crate) fn is_in_use(&self, client: ClientId, ino: Ino) -> bool {
        self.calls.values().any(|it| it.client == client && it.op.inos().contains(&ino))
            || self
                .accounts
                .get(&client)
                .is_some_and(|it| it.descriptors.values().any(|open| open.ino == ino))
    }

    pub(crate) fn crash(&mut self, client: ClientId) {
        self.calls.retain(|_, pending| pending.client != client);
        self.open_modes.crash(self.stamp, client);
        self.account(client).versions = Versions::default();
        self.account(client).has_crashed = true;
    }

    /// It says goodbye with work unsaved, and has told its operator so.
    pub(crate) fn give_up(&mut self, client: ClientId) {
        self.account(client).has_given_up = true;
    }

    /// Its process stands still `until` then.
    pub(crate) fn note_pause(&mut self, client: ClientId, until: Time) {
        self.account(client).resumed = Some(until);
    }

    pub(crate) fn has_session(&self, client: ClientId) -> bool {
        let mut sessions = self.accounts.get(&client).into_iter().flat_map(|account| &account.sessions);
        sessions.any(|(&shard, &session)| !self.history.has_ended(shard, session))
    }

    pub(crate) fn sessions_of(&mut self, client: ClientId) -> BTreeMap<ShardId, SessionId> {
        self.account(client).sessions.clone()
    }

    /// Returns the session that an operator is about to evict.
    pub(crate) fn banish(&mut self, client: ClientId, shard: ShardId) -> Option<SessionId> {
        let account = self.account(client);
        let session = *account.sessions.get(&shard)?;
        account.banished.push((shard, session));
        Some(session)
    }

    pub(crate) fn note_renewal(&mut self, now: Time, client: ClientId, shard: ShardId) {
        self.account(client).renewed.insert(shard, now);
    }

    pub(crate) fn note_lease(&mut self, client: ClientId, shard: ShardId, until: Time) {
        self.account(client).losses.renew(shard, until);
    }

    /// `client` hears that a session has ended, but not how much of it was saved.
    pub(crate) fn note_doubt(&mut self, now: Time, client: ClientId) {
        self.account(client).losses.doubt(now);
    }

    /// `client` says that these are its open losses now.
    pub(crate) fn note_losses(&mut self, now: Time, client: ClientId, losses: deputy_client::Losses) {
        let (stamp, account) = (self.next_stamp(), self.accounts.entry(client).or_default());
        let calls = self.calls.values().filter(|it| it.client == client).map(|it| &it.op);
        account.losses.declare((now, stamp), losses, calls);
    }

    /// Takes in what a client has done, at the time of day `wall`.
    pub(crate) fn witness_client(&mut self, now: Time, client: ClientId, wall: Timestamp, witness: Witness) {
        match witness {
            Witness::Recorded { call, made, batch } => {
                if !self.record_clone(CallId(call), made, batch, wall) {
                    self.record(CallId(call), made, batch, wall)
                }
            }
            Witness::Filled { call } => {
                let op = &self.calls[&CallId(call)].op;
                let Call::Read { handle, offset, len, .. } = op.call else {
                    unreachable!("only a read fills pages")
                };
                let ino = op.inos()[0];
                let data = self.history.current().get(ino).map(|it| it.data.clone()).unwrap_or_default();
                self.prepare_for_fill(client, ino);
                self.open_modes.fill(
                    client,
                    (ino, handle),
                    offset as usize..offset as usize + len as usize,
                    &data,
                );
            }
            Witness::Spans { call, batch, other } => {
                self.txns.join([batch, other]);
                self.calls.entry(CallId(call)).and_modify(|pending| pending.spans.push(other));
            }
            Witness::Relocates { dir, from, to } => {
                self.txns.relocate(dir, from, to);
                self.order.relocate(dir, self.history.current());
            }
            Witness::Joined { shard, session } => {
                self.account(client).sessions.insert(shard, session);
                self.account(client).losses.join(shard);
            }
            Witness::Left { shard } => self.leave(now, client, shard),
            other => unreachable!("only shards say {other:?}"),
        }
    }

    /// A fill bears on calls that have taken effect, and not yet returned.
    fn prepare_for_fill(&mut self, client: ClientId, ino: Ino) {
        for pending in self.calls.values_mut().filter(|it| it.client == client) {
            match pending.op.call {
                Call::Create { mode, .. }
                    if mode.reserves() && pending.recorded.is_some_and(|(_, made)| made == Some(ino)) =>
                {
                    self.open_modes.follow_pages(client, ino)
                }
                Call::Write { position: Position::Mapped(offset), ref data, .. }
                    if pending.op.open == Some(ino) =>
                {
                    pending.was_covered |= self
                        .open_modes
                        .written_back(client, self.history.current(), ino, offset, data)
                        .is_none();
                }
                _ => {}
            }
        }
    }

    fn leave(&mut self, now: Time, client: ClientId, shard: ShardId) {
        let stream = (shard, self.account(client).sessions[&shard]);
        // What is left of an ended stream is prepared. Its client gives that up, and so must never commit it.
        let left = self.history.unsaved.iter().flat_map(Change::batches).find(|&it| stream_of(it) == stream);
        // A mount that is leaving does not wait to hear of a commit that it has sent.
        let left = left.filter(|_| !self.accounts[&client].has_given_up);
        left.into_iter().for_each(|batch| self.abort(batch));
        let (stamp, account) = (self.next_stamp(), self.accounts.get_mut(&client).expect("just seen"));
        let knows = account.losses.leave((now, stamp), shard);
        // Nor can it then tell whether the participants' batches are saved.
        for (other, session) in self.txns.participants_of(stream).filter(|_| !knows) {
            if account.sessions.get(&other) == Some(&session) {
                account.losses.note_doubt_about(other);
            }
        }
        self.order.learn(client, shard, knows);
    }

    /// Takes in what a replica has done in one round, which left it as `replica`.
    pub(crate) fn witness_shard(&mut self, witnesses: Vec<Witness>, replica: &Shard) {
        let (shard, moment) = replica.position();
        self.moments.entry(shard).and_modify(|it| *it = moment.max(*it)).or_insert(moment);
        let mut changed = BTreeSet::new();
        for witness in witnesses {
            match witness {
                Witness::Applied { batch } if self.history.is_applied(batch) => {}
                Witness::Applied { batch } => {
                    let all = self.txns.commit(batch);
                    self.order.apply(&all);
                    for account in self.accounts.values_mut() {
                        all.iter().for_each(|&batch| account.losses.apply(batch));
                    }
                    changed.extend(self.history.apply(batch, &all))
                }
                Witness::Prepared { batch } => self.txns.prepare(batch),
                Witness::Aborted { batch } => self.abort(batch),
                Witness::Ended { shard, session, evicted } => self.end_session(shard, session, evicted),
                Witness::Forfeited { shard, session, number } => self.forfeit(shard, session, number),
                other => unreachable!("only clients say {other:?}"),
            }
        }
        // Whoever brings news is up to date, unless it has yet to hear how a transaction was decided.
        for dir in changed.into_iter().filter(|_| replica.leftovers().prepared == 0) {
            let node = self.history.saved.get(dir).expect("a saved change was made in it");
            let kept = replica.namespace().get(dir).and_then(|inode| inode.dir());
            if let Some(kept) = kept.filter(|kept| !lists(node, &kept.entries)) {
                broken!(Prefix, "the changes saved so far make {dir} {node}, but its shard has {kept:?}");
            }
        }
    }

    fn record(&mut self, call: CallId, made: Option<Ino>, batch: PackId, wall: Timestamp) {
        self.calls.get(&call).inspect(|pending| self.hold_to_seals(&pending.op));
        let (stamp, is_abandoned) = (self.stamp, self.abandoned.contains_key(&call));
        let pending = self
            .calls
            .get_mut(&call)
            .or(self.abandoned.get_mut(&call))
            .expect("a call is recorded before it ends");
        let (client, mut op, others) =
            (pending.client, pending.op.clone(), std::mem::take(&mut pending.spans));
        if pending.recorded.is_some() {
            broken!(Unique, "{op:?} was carried out twice");
        }
        if is_abandoned {
            broken!(Locks, "{op:?} was carried out after its caller had died, and so let go of its locks");
        }
        if self.accounts.get(&client).is_some_and(|it| it.losses.has_lost_a_lock_unawares()) {
            broken!(Locks, "{client:?} carried out {op:?} under a lock that it had lost");
        }
        let guards = self.locks.guards(client);
        let before = self.history.current().clone();
        claims::as_rename(&mut op.call, &before);
        if let (Call::Write { position: Position::Mapped(offset), data, .. }, Some(ino)) =
            (&mut op.call, op.open)
        {
            let counts = self.open_modes.written_back(client, &before, ino, *offset, data);
            *data = counts.unwrap_or_else(|| {
                broken!(Fresh, "a write-back to {ino} has undone its own client's change")
            });
        }
        let (print, returned) = Default::default();
        let change = self.history.record(Change {
            client,
            call,
            op,
            made,
            wall,
            batch,
            others,
            print,
            guards,
            returned,
        });
        pending.recorded = Some((batch, change.print.subject));
        let area = self.quotas.area_of(&before, &change);
        self.order.record(&change, (pending.stamp, stamp), [&before, &self.history.saved], area);
        self.hold_to_quotas(&before, &change);
        self.system_calls.note_change(call, self.history.moment());
        self.sizes.record(&before, &change, &self.history);
        let at = self.next_stamp();
        self.open_modes.record(at, &before, &change);
        self.dir_times.note_sizes(&change.print.dirs, self.history.current());
        let unnamed = change.op.places().last().and_then(|place| before.entry(place));
        self.removers.extend(unnamed.filter(|_| !change.print.dirs.is_empty()).map(|old| (old.ino, client)));
        let account = self.accounts.entry(client).or_default();
        if let (Call::Write { data, .. }, Some(ino)) = (&change.op.call, change.op.open)
            && !losses::is_write_back(&change.op.call)
        {
            account.write_ends.insert(ino, change.print.offset + data.len() as u64);
        }
        let authors = account.authors(&change.op);
        account.losses.check_change(&change, &authors);
        account.losses.stake(&change, unnamed.map(|old| old.ino));
        account.versions.follow(&before, self.history.current(), &change);
    }

    pub(crate) fn note_headroom(&mut self, now: Time, is_full: bool, is_overfull: bool) {
        for (until, is_so) in [(&mut self.full_until, is_full), (&mut self.overfull_until, is_overfull)] {
            *until = if is_so { Time::MAX } else { (*until).min(now + secs(1)) };
        }
    }

    /// A client loses its session only if it has failed. Nobody else's trouble shortens that, and distance is no failure.
    fn check_cause(&self, client: ClientId, shard: ShardId, session: SessionId) {
        let account = &self.accounts[&client];
        // The verdict may have been held up by an outage, during which no lease was renewed either.
        let renewed = account.renewed.get(&shard).copied().unwrap_or_default();
        let since = renewed.saturating_sub(secs(8));
        let was_unwell = self.health.unwell_for(client, since) >= secs(2);
        if !was_unwell && !account.banished.contains(&(shard, session)) {
            broken!(Fair, "{client:?} was healthy, and shard {shard} evicted it");
        }
    }

    /// That loses nothing, but takes as good a cause as an eviction. Each replica reports it, at any later time.
    fn forfeit(&mut self, shard: ShardId, session: SessionId, number: u64) {
        let Some(client) = self.owner(shard, session).filter(|_| !self.history.has_ended(shard, session))
        else {
            return;
        };
        let (stamp, forfeited) = (self.next_stamp(), &mut self.account(client).forfeited);
        if forfeited.get(&shard).is_none_or(|&(_, of, last)| (of, last) < (session, number)) {
            forfeited.insert(shard, (stamp, session, number));
            self.check_cause(client, shard, session);
            self.open_modes.forfeit(stamp, client, shard);
        }
    }

    /// Where clients may cut their streams short, because of what has befallen the other batches of a transaction.
    fn cuts(&self) -> Cuts {
        let follows_loss = |batch: PackId| {
            let is_ahead = |it: PackId| stream_of(it) == stream_of(batch) && it <= batch;
            self.history.unsaved.iter().any(|it| self.order.is_doomed(it) && it.batches().any(is_ahead))
        };
        self.txns.cuts(|batch| self.history.has_ended(batch.shard, batch.session) || follows_loss(batch))
    }

    fn end_session(&mut self, shard: ShardId, session: SessionId, evicted: bool) {
        if self.history.has_ended(shard, session) {
            return;
        }
        let shares_loss = self.cuts().affect((shard, session));
        self.history.end(shard, session);
        let lost = self.lose(|txns, batch| stream_of(batch) == (shard, session) && !txns.is_prepared(batch));
        let stamp = self.next_stamp();
        let Some(client) = self.owner(shard, session) else { return };
        let follows_loss = self.order.follows_loss(&lost);
        // A client that shares another session's loss says goodbye. That is no cause to evict it.
        if evicted && !follows_loss {
            self.check_cause(client, shard, session);
        }
        let account = self.accounts.get_mut(&client).expect("just seen");
        // A needless goodbye with a prepared batch would become the excuse for the other sessions of its transaction.
        let is_prepared_here = |it: &&Change| it.batches().any(|batch| stream_of(batch) == (shard, session));
        let prepared = self.history.unsaved.iter().find(is_prepared_here);
        if evicted || follows_loss || shares_loss || account.has_given_up {
            probe::reached(if lost.is_empty() {
                "sim: eviction, nothing lost"
            } else {
                "sim: eviction with loss"
            });
            account.evicted.insert(shard, stamp);
        } else if let Some(change) = lost.first().or(prepared) {
            broken!(Saved, "a goodbye dropped {change:?}");
        }
        self.open_modes.end_session(stamp, client, shard, &lost);
        let unlocked = self.locks.end(client, shard);
        account.losses.lose(stamp, shard, &[], &unlocked);
        for change in self.history.unsaved.iter_mut().filter(|change| change.client == client) {
            change.guards.retain(|guard| guard.ino.origin() != shard);
        }
        for open in account.descriptors.values_mut() {
            open.unpinned |= open.ino.origin() == shard;
            open.doomed = open.doomed.or(unlocked.contains(&open.ino).then_some(stamp));
        }
        self.account_for(shard, &lost);
    }

    /// Takes back the changes that go with each batch that `is_lost`.
    fn lose(&mut self, is_lost: impl Fn(&Txns, PackId) -> bool) -> Vec<Change> {
        let (cuts, is_lost) = (self.cuts(), |batch| is_lost(&self.txns, batch));
        let goes = |change: &Change| change.batches().any(is_lost) || self.txns.strands(change, is_lost);
        self.history.lose(goes, |batch| cuts.drop_batch(batch))
    }

    /// A prepared batch has been dropped, or given up.
    fn abort(&mut self, batch: PackId) {
        if self.history.is_applied(batch) {
            broken!(Saved, "{batch:?} was dropped, though its transaction had committed");
        }
        if self.txns.abort(batch) {
            if !self.history.has_ended(batch.shard, batch.session) && !self.cuts().drop_batch(batch) {
                broken!(Fair, "{batch:?} was given up, though no session of its transaction had ended");
            }
            let lost = self.lose(|_, it| it == batch);
            self.next_stamp();
            self.account_for(batch.shard, &lost);
        }
    }

    /// These changes have just been lost, because of what happened on `shard`.
    fn account_for(&mut self, shard: ShardId, lost: &[Change]) {
        for change in lost {
            let account = self.accounts.entry(change.client).or_default();
            // Its client must own up when it hears from that shard, or else from the change's own.
            let told_by = change.batches().find(|batch| batch.shard == shard).unwrap_or(change.batch);
            for batch in change.batches().filter(|it| account.sessions.get(&it.shard) == Some(&it.session)) {
                match batch == told_by {
                    true => account.losses.lose(self.stamp, batch.shard, std::slice::from_ref(change), &[]),
                    false => account.losses.note_cost(batch.shard),
                }
            }
            let file = change.print.subject.filter(|_| change.made.is_some() || change.print.dirs.is_empty());
            let is_hit = |ino| Some(ino) == file || change.print.dirs.contains(&ino);
            for open in account.descriptors.values_mut().filter(|open| is_hit(open.ino)) {
                open.doomed.get_or_insert(self.stamp);
            }
            for calls in [&mut self.calls, &mut self.abandoned] {
                calls.entry(change.call).and_modify(|pending| pending.recorded = None);
            }
        }
    }
}
