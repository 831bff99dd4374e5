//! The replicated state, and how a log entry changes it.
//!
//! Everything here is a function of the log alone. Applying checks that a command is safe and records it; it never
//! chooses. [`State`] joins parts that each keep one table. The rules that involve several of them are here (entries
//! and sessions), in `stream` (a client's records), in `two_phase` (changes that span shards) and in `forfeit` (silent readers).

mod bundles;
mod early_grants;
mod era_names;
mod events;
mod footprint;
mod forfeit;
mod growth;
mod history;
mod lease_bound;
mod loans;
mod locks;
mod numbers;
mod openings;
mod orphans;
mod pins;
mod prepared;
mod readers;
mod recalls;
mod remote;
mod repairs;
mod rescue;
mod residents;
mod rights;
mod sessions;
mod skip;
mod small_writes;
mod snapshot;
mod split;
mod stream;
mod survey;
mod swept;
mod tickets;
mod two_phase;
mod txns;
mod verdicts;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use deputy_namespace::Namespace;
use deputy_proto::probe::{self, Bug, Witness};
use deputy_proto::{
    Answer, Format, Ino, Instant, LockPurpose, Moment, Note, Opening, PackId, Principal, QueryId, RecallId,
    Refusal, Reply, Retired, Seen, Seq, SessionId, ShardId, Timestamp,
};
use serde::{Deserialize, Serialize};

use self::bundles::Bundles;
use self::era_names::EraNames;
pub(crate) use self::events::{Closing, Event, Events};
use self::growth::Growth;
use self::history::{COLD_ERAS, History};
use self::lease_bound::LeaseBound;
use self::loans::Loans;
use self::locks::Locks;
use self::numbers::Pool;
use self::openings::Openings;
use self::orphans::Orphans;
use self::pins::Pins;
use self::recalls::Recalls;
pub(crate) use self::recalls::all_to;
pub use self::repairs::may_have_been_rescued;
use self::residents::Residents;
pub(crate) use self::rights::Holders;
use self::rights::Rights;
use self::sessions::Sessions;
pub use self::snapshot::{RestoreError, Snapshot};
pub use self::survey::Survey;
use self::txns::Txns;
pub use self::verdicts::ApplyError;
use self::verdicts::Verdicts;
use crate::confirmed::ConfirmedPacks;
use crate::entry::{Basis, Command, Decision, Entry, Mark};
use crate::index_messages::LoggedPacks;
use crate::limits::Limits;
use crate::output::{ConnId, EvictionReason, Output};
use crate::right::Right;

/// How often, in log time, a step is taken of the sweeps for ended sessions' rights and for dead resident bytes.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// Each era skips this many leaders' numbers.
const LEADERS_SKIPPED: u64 = 1 << 7;

/// Serialising it leaves out the large tables, and all that format 6 lacked. A [`Snapshot`] writes those as items of their own.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct State {
    id: ShardId,
    shards: u16,
    #[serde(skip)]
    growth: Option<Growth>,
    #[serde(skip, default = "oldest_format")]
    format: Format,
    #[cfg(feature = "next-format")]
    #[serde(skip)]
    pub(crate) welcomes: u64,
    time: Instant,
    history: History,
    #[serde(skip)]
    era_names: EraNames,
    /// A disk that an override has passed over may need the packs of the sessions up to this, and any shared one.
    #[serde(skip)]
    kept_through: Option<SessionId>,
    /// The watermarks of the sessions that were live at that override.
    #[serde(skip)]
    kept_batches: Arc<BTreeMap<SessionId, Seq>>,
    /// The highest session of which a transaction was aborted before that session had begun. Only a liar names one.
    #[serde(skip)]
    foretold: Option<SessionId>,
    /// What was kept of the sessions that overrides have ended. Those may be more at once than there are tombstones.
    #[serde(skip)]
    set_back: Arc<BTreeMap<SessionId, Seq>>,
    /// The era of an override that may have left halves of changes across shards. To use one could free a file that has
    /// another name, or commit a second move of a directory. So no session opens until they are repaired.
    #[serde(skip)]
    unrepaired: Option<u64>,
    /// Only stored.
    leaders_build: u64,
    limits: Limits,
    lease_bound: LeaseBound,
    #[serde(skip, default = "no_tree")]
    tree: Namespace,
    #[serde(skip)]
    rights: Rights,
    sessions: Sessions,
    /// See `early_grants`.
    #[serde(skip)]
    away: BTreeSet<SessionId>,
    #[serde(skip)]
    openings: Openings,
    #[serde(skip)]
    revoked: BTreeSet<Principal>,
    numbers: Pool,
    recalls: Recalls,
    orphans: Orphans,
    pins: Pins,
    locks: Locks,
    txns: Txns,
    retired: Arc<Retired>,
    #[serde(skip)]
    confirmed_packs: Arc<ConfirmedPacks>,
    #[serde(skip)]
    loans: Loans,
    residents: Residents,
    #[serde(skip)]
    bundles: Bundles,
    /// No later entry has relied on an object in the store. It is not stored, and no verdict depends on it.
    #[serde(skip)]
    last_upload: Moment,
    totals: Totals,
    verdicts: Verdicts,
    /// For audits: inodes whose names or place the latest entry changed, in a way that other shards can see.
    #[serde(skip)]
    moved: Vec<Ino>,
}

fn oldest_format() -> Format {
    Format::OLDEST
}

fn no_tree() -> Namespace {
    Namespace::empty(ShardId::default())
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub(crate) changes: u64,
    pub(crate) records: u64,
    pub(crate) queries: u64,
    pub(crate) grants: u64,
    pub(crate) recalls: u64,
    pub(crate) forfeits: u64,
    pub(crate) evictions: u64,
    pub(crate) dropped_commits: u64,
    pub(crate) dropped_since_audit: u64,
    pub(crate) setbacks: u64,
}

/// Reading.
impl State {
    /// Whose rules apply to the next command.
    pub(crate) fn format(&self) -> Format {
        self.format
    }

    pub(crate) fn id(&self) -> ShardId {
        self.id
    }

    pub(crate) fn shards(&self) -> u16 {
        self.shards
    }

    pub(crate) fn time(&self) -> Instant {
        self.time
    }

    pub(crate) fn moment(&self) -> Moment {
        self.history.now()
    }

    pub(crate) fn has_shut_out(&self, who: Principal) -> bool {
        self.revoked.contains(&who) && !self.sessions().has_any_of(who)
    }

    pub(crate) fn revoked(&self) -> &BTreeSet<Principal> {
        &self.revoked
    }

    pub(crate) fn last_upload(&self) -> Moment {
        self.last_upload
    }

    pub(crate) fn era(&self) -> u64 {
        self.history.era()
    }

    /// What its private packs are numbered from. A new cluster's begin at 0, since short numbers take less room, and caches of those go by
    /// the era's name anyway.
    pub(crate) fn private_pack_base(&self) -> Seq {
        if (self.id, self.era()) == (ShardId(0), 0) { Seq(0) } else { self.era_names.pack_base(self.era()) }
    }

    pub(crate) fn era_names(&self) -> &EraNames {
        &self.era_names
    }

    pub(crate) fn unrepaired(&self) -> Option<u64> {
        self.unrepaired
    }

    pub(crate) fn kept_through(&self) -> Option<SessionId> {
        self.kept_through
    }

    /// The latest era whose ids have been reached.
    pub(crate) fn era_reached(&self) -> u64 {
        let leaders = self.recalls.leader_number() / LEADERS_SKIPPED;
        leaders.max(self.sessions.era_reached()).max(self.numbers.era_reached())
    }

    pub(crate) fn limits(&self) -> &Limits {
        &self.limits
    }

    /// When every lease given up to `now` has run out.
    pub(crate) fn leases_end(&self, now: Instant) -> Instant {
        self.lease_bound.at(now)
    }

    pub(crate) fn tree(&self) -> &Namespace {
        &self.tree
    }

    pub(crate) fn holders(&self) -> Holders<'_> {
        self.rights.holders(&self.tree, &self.sessions)
    }

    pub(crate) fn sessions(&self) -> &Sessions {
        &self.sessions
    }

    pub(crate) fn recalls(&self) -> &Recalls {
        &self.recalls
    }

    pub(crate) fn orphans(&self) -> &Orphans {
        &self.orphans
    }

    pub(crate) fn pins(&self) -> &Pins {
        &self.pins
    }

    pub(crate) fn locks(&self) -> &Locks {
        &self.locks
    }

    pub(crate) fn txns(&self) -> &Txns {
        &self.txns
    }

    pub(crate) fn logged_packs(&self) -> LoggedPacks {
        LoggedPacks {
            era: self.era(),
            confirmed: self.confirmed_packs.clone(),
            retired: self.retired.clone(),
        }
    }

    pub(crate) fn loans(&self) -> &Loans {
        &self.loans
    }

    pub(crate) fn retired(&self) -> &Retired {
        &self.retired
    }

    pub(crate) fn bundles(&self) -> &Bundles {
        &self.bundles
    }

    pub(crate) fn residents(&self) -> &Residents {
        &self.residents
    }

    pub(crate) fn is_prepared(&self, session: SessionId, batch: Seq) -> bool {
        self.txns.prepared().of_session(session).is_some_and(|(_, it)| it.batch.seq == batch)
    }

    /// Whether a session that has outlived the override has saved that batch since, which was then not given up.
    fn is_since_override(&self, PackId { session, batch, .. }: PackId) -> bool {
        self.kept_batches.get(&session).is_some_and(|&kept| kept < batch)
            && self.sessions.live_or_ended(session).is_some_and(|it| batch <= it.saved())
    }

    /// Whether the batch whose own pack this is could still be applied.
    fn may_yet_apply(&self, batch: PackId) -> bool {
        self.is_prepared(batch.session, batch.batch)
            || !self.sessions.has_ended(batch.session)
                && self.sessions.get(batch.session).is_none_or(|of| of.saved() < batch.batch)
    }

    pub(crate) fn totals(&self) -> Totals {
        self.totals
    }

    pub(crate) fn basis(&self) -> Basis {
        self.verdicts.basis()
    }

    pub(crate) fn moved(&self) -> &[Ino] {
        &self.moved
    }

    /// Whether `right` could be given to `session` without a recall.
    pub(crate) fn is_grantable(&self, session: SessionId, right: &Right) -> bool {
        self.tree.contains(right.ino)
            && !self.sessions.is_lapsed(session)
            && !self.txns.is_in_doubt(right.ino)
            && self.holders().conflicting(session, right).is_empty()
    }
}

/// Applying.
impl State {
    pub(crate) fn new(id: ShardId, shards: u16) -> State {
        State {
            id,
            shards,
            growth: None,
            format: Format::OLDEST,
            #[cfg(feature = "next-format")]
            welcomes: 0,
            time: Instant::default(),
            history: History::default(),
            era_names: EraNames::default(),
            kept_through: None,
            kept_batches: Arc::default(),
            foretold: None,
            set_back: Arc::default(),
            unrepaired: None,
            leaders_build: 0,
            limits: Limits::default(),
            lease_bound: LeaseBound::default(),
            tree: Namespace::new(id),
            rights: Rights::default(),
            sessions: Sessions::default(),
            away: BTreeSet::new(),
            openings: Openings::default(),
            revoked: BTreeSet::new(),
            numbers: Pool::new(id),
            recalls: Recalls::default(),
            orphans: Orphans::default(),
            pins: Pins::default(),
            locks: Locks::default(),
            txns: Txns::default(),
            retired: Arc::default(),
            confirmed_packs: Arc::default(),
            loans: Loans::default(),
            residents: Residents::default(),
            bundles: Bundles::default(),
            last_upload: Moment::default(),
            totals: Totals::default(),
            verdicts: Verdicts::default(),
            moved: Vec::new(),
        }
    }

    /// An error changes nothing.
    pub(crate) fn apply(&mut self, entry: Entry, events: &mut Events) -> Result<(), ApplyError> {
        self.verdicts.check(entry.basis)?;
        self.moved.clear();
        self.tree.take_effects();
        self.rights.ended_writes = events.is_collecting().then(Default::default);
        if entry.commands.iter().any(|it| matches!(it, Command::Lead { .. })) {
            self.await_ticket_holders();
        }
        self.advance_to(entry.time);
        self.totals.queries += u64::from(entry.queries);
        for recall in entry.recalls {
            let holder = recall.holder;
            if self.sessions.is_live(holder) {
                self.totals.recalls += 1;
                self.recalls.open(recall, self.time);
                self.void_settled_recalls(holder, events);
            }
        }
        entry.early_grants.into_iter().for_each(|(session, grant)| self.on_early_grant(session, grant));
        entry.commands.into_iter().for_each(|command| self.on_command(command, events));
        self.reap_orphans(events);
        for decision in entry.decisions {
            let given = self.on_decision(decision);
            events.push(|| Event::Decided(given));
        }
        events.ended_writes = self.rights.ended_writes.take().unwrap_or_default();
        self.history.on_entry_applied();
        let Totals { changes, records, grants, evictions, dropped_commits, .. } = self.totals;
        let sessions = self.sessions.iter().len() as u64;
        let counts = [changes, records, grants, evictions, sessions, dropped_commits];
        let effects = (self.format >= Format::V7).then(|| self.tree.take_effects());
        self.verdicts.record(counts.into_iter().chain(effects));
        Ok(())
    }

    /// Only for a planted bug.
    pub(crate) fn override_limits(&mut self, limits: Limits) {
        self.limits = limits;
    }

    fn advance_to(&mut self, time: Instant) {
        let turn = |time: Instant| time.0 / SWEEP_INTERVAL.as_nanos() as u64;
        if turn(time) > turn(self.time) {
            self.rights.sweep(turn(time), &self.sessions);
            self.sweep_residents();
        }
        self.time = self.time.max(time);
    }

    /// Returns the rights that it gave.
    fn on_decision(&mut self, decision: Decision) -> Vec<Right> {
        match decision {
            Decision::Grant { session, mut rights } => {
                let first = rights.first().filter(|first| self.is_grantable(session, first));
                let Some(holder) = self.sessions.get_mut(session).filter(|_| first.is_some()) else {
                    probe::reached("declined a grant that had been overtaken");
                    return Vec::new();
                };
                holder.note_used();
                self.away.remove(&session);
                // It restated its early grants before it asked.
                self.rights.tickets.on_heard(session);
                rights.retain(|right| self.is_grantable(session, right));
                for right in &rights {
                    self.take_forfeited(session, right);
                    self.rights.give(&mut self.tree, &self.sessions, session, right);
                }
                self.totals.grants += rights.len() as u64;
                rights
            }
            Decision::MarkRemote { dir } => {
                self.mark_remote(dir);
                Vec::new()
            }
            Decision::Reveal { ino, name } => {
                let child = name.and_then(|name| self.tree.get(ino)?.dir()?.entries.get(&name));
                for ino in child.map(|child| child.ino).into_iter().chain([ino]) {
                    self.tree.edit_access(ino, |access| access.is_known = true);
                }
                Vec::new()
            }
        }
    }

    fn on_command(&mut self, command: Command, events: &mut Events) {
        if matches!(command, Command::Shared(_) | Command::Shelved(_) | Command::Bundled { .. }) {
            self.last_upload = self.history.next_moment();
        }
        match command {
            Command::Lead { era, build, patience, limits, started } => {
                if self.recalls.leader_number() == 0 {
                    self.tree.date_root(started);
                    if self.format >= Format::V11 && era == 0 && (self.id == ShardId(0) || !self.is_counted())
                    {
                        self.era_names.enter(era, started);
                    }
                }
                let downtime =
                    (self.format() == Format::V6).then(|| self.history.note_date(started, self.time));
                self.enter_era(era, started, downtime.unwrap_or_default());
                (self.leaders_build, self.limits) = (build, limits);
                self.lease_bound.on_new_leader(self.time, patience);
                self.recalls.skip_leaders(1);
                self.rights.on_new_leader(&self.away);
            }
            Command::Ticket { session, dir, expiry } if self.sessions.is_live(session) => {
                self.rights.tickets.give(self.time, session, dir, expiry)
            }
            Command::Away { session } => {
                self.away.extend(self.sessions.is_live(session).then_some(session));
                events.push(|| Event::Away(session));
            }
            Command::Hello { conn, who, sent, resume, label, seen } => {
                self.compare_pasts(conn, who, resume, seen, events);
                let admitted = self.admit(who, resume, sent, label);
                self.answer_hello(conn, sent, admitted, events);
            }
            Command::Open { conn, who, sent, opening, label, seen } => {
                self.compare_pasts(conn, who, None, seen, events);
                let admitted = self.admit_once((who, opening), sent, label);
                self.answer_hello(conn, sent, admitted, events);
            }
            Command::Goodbye { conn, who, session, unused } => {
                self.on_goodbye(conn, who, session, &unused, events)
            }
            Command::Batch { session, batch } => self.on_batch(session, &batch, false, events),
            Command::Vetted { session, batch } => {
                self.on_batch(session, &batch, true, events);
                events.push(|| Event::VettedApplied(session));
            }
            Command::Handback { session, handback } => self.on_handback(session, &handback, events),
            Command::Numbers { session, query, count } => {
                let Some(asker) = self.sessions.get_mut(session) else { return };
                let numbers = self.numbers.grant(asker.numbers_mut(), count, &self.limits);
                self.answer(session, query, numbers.map_or(Answer::Exhausted, Answer::Numbers), events);
            }
            Command::Lock { session, query, wants } if self.sessions.is_live(session) => {
                let answer = self.locks.answer(session, wants, self.limits.locks_per_session);
                if matches!(answer, Answer::Conflict(None)) && wants.purpose != LockPurpose::Test {
                    events.push(|| Event::Locked { session, ino: wants.ino, lock: wants.lock });
                }
                events.locks_changed(wants.ino);
                self.answer(session, query, answer, events);
            }
            Command::Usage { session, query } => {
                let Some(asker) = self.sessions.get(session) else { return };
                events.push(|| Event::Usage {
                    session,
                    query,
                    saved: asker.saved(),
                    used: self.tree.usage(),
                });
            }
            Command::Account { session, query, top } => {
                let Some(saved) = self.sessions.get(session).map(|it| it.saved()) else { return };
                let exits = self.tree.exits(top).chain(self.txns.prepared().exits(&self.tree, top)).collect();
                let account = self.tree.account(top).into();
                let arriving = self.txns.prepared().arriving(self.id, top);
                self.answer(session, query, Answer::Account { account, exits, arriving, saved }, events);
            }
            Command::Loan { session, query } if self.sessions.is_live(session) => {
                let answer = self.loans.begin(session, self.history.next_moment());
                self.answer(session, query, answer, events);
            }
            Command::HoldPacks { session, query, borrower, loan, packs }
                if self.sessions.is_live(session) =>
            {
                let answer = self.loans.hold(borrower, loan, &packs);
                self.answer(session, query, answer, events);
            }
            Command::EndHolds { ended, fence } => self.loans.end_holds(&ended, fence),
            Command::RestoreHolds(holds) => self.loans.add_holds(holds),
            Command::Forfeit { session } => self.forfeit(session, events),
            Command::Evict { session, reason } => self.evict(session, reason, events),
            Command::Setback => {
                if self.format >= Format::V10 {
                    self.unrepaired = Some(self.era());
                }
                if self.format >= Format::V8 {
                    let set_back = Arc::make_mut(&mut self.set_back);
                    set_back.extend(self.sessions.iter().map(|(id, session)| (id, session.saved())));
                    while set_back.len() > self.limits.sessions {
                        set_back.pop_first();
                    }
                }
                let live = Vec::from_iter(self.sessions.iter().map(|(id, _)| id));
                live.into_iter().for_each(|id| self.evict(id, EvictionReason::Setback, events));
            }
            Command::Extend { session, timer, abandoned } => {
                self.recalls.extend(session, timer);
                events.push(|| Event::Extended { session, timer });
                abandoned.into_iter().for_each(|id| self.void_recall(session, id, events));
            }
            Command::Note { from, note } => self.on_note(from, note, events),
            Command::Retire(more) => {
                self.retired = Arc::new(self.retired.union(&more));
                Arc::make_mut(&mut self.confirmed_packs).forget(&self.retired);
            }
            Command::Shared(pack) => Arc::make_mut(&mut self.confirmed_packs).insert(pack),
            Command::Bundled { bundle, packs } => self.on_bundled(bundle, packs),
            Command::Shelved(pack) => self.residents.remove(pack),
            Command::Audit { mark: Mark::Capture, .. } => self.totals.dropped_since_audit = 0,
            Command::Disown { conn } => {
                self.totals.setbacks += 1;
                events.push(|| {
                    Event::Output(Output::Reply { conn, reply: Reply::Refused(Refusal::OtherHistory) })
                });
            }
            Command::ReleasePacks => {
                if self.format >= Format::V11 && self.kept_through.is_some() {
                    self.loans.pass_lost(self.history.next_moment());
                }
                (self.kept_through, self.kept_batches) = Default::default()
            }
            Command::Revoke(who) => drop(self.revoked.insert(who)),
            Command::AddShards { first, placements } => self.add_shards(first, placements),
            Command::CountShards(count) => self.count_shards(count),
            Command::Repair(repair) => self.repair(repair),
            Command::Repaired { era } => self.unrepaired = self.unrepaired.filter(|&it| it != era),
            #[cfg(feature = "next-format")]
            Command::Next => self.welcomes += 1,
            Command::Upgrade(format) => {
                if self.format == Format::V6 {
                    Arc::make_mut(&mut self.confirmed_packs).include_all_of(self.recalls.leader_number());
                }
                if self.format < Format::V10 && format >= Format::V10 {
                    self.tree.forget_births();
                }
                self.format = self.format.max(format);
            }
            Command::Lock { .. }
            | Command::Ticket { .. }
            | Command::Audit { .. }
            | Command::Loan { .. }
            | Command::HoldPacks { .. } => {}
        }
    }

    /// Skips whatever ids a lost end of the log may have issued. Programs have
    /// seen those inode numbers. And a server that wakes with those entries would take the packs of a new
    /// session for the garbage of an old one with the same id.
    fn enter_era(&mut self, era: u64, started: Timestamp, downtime: Duration) {
        if let Some(eras) = era.checked_sub(self.history.era()).filter(|&eras| eras > 0) {
            let skip = self.history.skip(eras, downtime);
            let sessions = self.sessions.skip(skip);
            if self.format >= Format::V8 {
                self.era_names.enter(era, started);
                if eras > COLD_ERAS {
                    self.loans.end_all();
                    self.kept_through = Some(*sessions.end());
                    self.kept_batches =
                        Arc::new(self.sessions.iter().map(|(id, it)| (id, it.saved())).collect());
                }
            }
            self.history.enter(era, skip, sessions);
            self.numbers.skip(skip);
            self.recalls.skip_leaders(skip.of(LEADERS_SKIPPED));
        }
    }

    /// A client that has `seen` more than this shard remembers can't go on with its session. Its word harms nobody else.
    fn compare_pasts(
        &mut self,
        conn: ConnId,
        who: Principal,
        resume: Option<SessionId>,
        seen: Seen,
        events: &mut Events,
    ) {
        let own = |id| self.sessions.live_or_ended(id).filter(|session| session.is_owned_by(who));
        let is_unknown = |id| self.history.has_skipped(id) || self.sessions.is_yet_to_open(id);
        let kept = |id| own(id).map(|session| session.saved()).or(self.set_back.get(&id).copied());
        let lost_work =
            seen.work.filter(|&(id, saved)| is_unknown(id) || kept(id).is_some_and(|kept| kept < saved));
        let lost_promise = seen.prepared.filter(|&(_, at)| self.history.lacks_moment(at));
        let given_up = lost_work.map(|(id, _)| id).or(lost_promise.map(|(id, _)| id));
        let is_ahead = |id: &SessionId| {
            own(*id).is_some_and(|session| {
                given_up.is_some()
                    || session.handed_back() < seen.handed_back
                    || self.history.lacks_moment(seen.answered)
            })
        };
        let ahead = resume.filter(|id| self.sessions.is_live(*id)).filter(is_ahead);
        let is_setback = given_up.is_some() || ahead.is_some() || resume.is_some_and(is_unknown);
        self.totals.setbacks += u64::from(is_setback);
        if let Some(session) = given_up {
            events.push(|| Event::Output(Output::Reply { conn, reply: Reply::GivenUp { session } }));
        }
        ahead.into_iter().for_each(|id| self.evict(id, EvictionReason::Setback, events));
    }

    /// The live session that a greeting leads to, or else what to tell the client.
    fn admit(
        &mut self,
        who: Principal,
        resume: Option<SessionId>,
        sent: Instant,
        label: String,
    ) -> Result<SessionId, Reply> {
        let Some(id) = resume else {
            if self.revoked.contains(&who) {
                return Err(Reply::Refused(Refusal::Revoked));
            }
            if self.unrepaired.is_some() {
                return Err(Reply::NotLeader { leader: None, hello: Some(sent) });
            }
            let full = || Reply::Refused(Refusal::Limit("too many sessions".into()));
            let id = self.sessions.open(who, label, &self.limits).ok_or_else(full)?;
            let base = self.private_pack_base();
            self.sessions.get_mut(id).expect("just opened").begin_after(base);
            return Ok(id);
        };
        match self.sessions.live_or_ended(id) {
            Some(session) if !session.is_owned_by(who) => Err(Reply::Refused(Refusal::NotYours(id))),
            Some(_) if self.sessions.is_live(id) => Ok(id),
            ended => Err(Reply::Ended { session: id, saved: ended.map(|session| session.saved()) }),
        }
    }

    /// The same for one that may be a repeat. If its session is in use, the client has had a welcome, and awaits none.
    fn admit_once(
        &mut self,
        key: (Principal, Opening),
        sent: Instant,
        label: String,
    ) -> Result<SessionId, Reply> {
        match self.openings.get(key) {
            Some(id) if self.sessions.get(id).is_some_and(|it| !it.is_used()) => Ok(id),
            Some(_) => Err(Reply::NotLeader { leader: None, hello: Some(sent) }),
            None => self.admit(key.0, None, sent, label).inspect(|&id| self.openings.insert(key, id)),
        }
    }

    fn answer_hello(
        &self,
        conn: ConnId,
        sent: Instant,
        admitted: Result<SessionId, Reply>,
        events: &mut Events,
    ) {
        match admitted {
            Ok(session) => {
                let saved = || self.sessions.get(session).expect("just admitted").saved();
                events.push(|| Event::Attached { conn, session, sent, saved: saved() });
            }
            Err(reply) => events.push(|| Event::Output(Output::Reply { conn, reply })),
        }
    }

    fn answer(&mut self, session: SessionId, query: QueryId, answer: Answer, events: &mut Events) {
        let asker = self.sessions.get_mut(session).expect("only live sessions are answered");
        asker.note_used();
        events.push(|| Event::Answer { session, query, saved: asker.saved(), answer });
    }

    fn void_recall(&mut self, holder: SessionId, id: RecallId, events: &mut Events) {
        if self.recalls.close(holder, id).is_some() {
            events.push(|| Event::RecallClosed { holder, id, how: Closing::Void });
        }
    }

    fn on_goodbye(
        &mut self,
        conn: ConnId,
        who: Principal,
        id: SessionId,
        unused: &[Range<Ino>],
        events: &mut Events,
    ) {
        let reply = if self.sessions.live_or_ended(id).is_some_and(|session| !session.is_owned_by(who)) {
            Reply::Refused(Refusal::NotYours(id))
        } else {
            self.end_session(id, false, events);
            let ended = self.sessions.forget(id);
            ended.iter().for_each(|session| self.numbers.reclaim(session.numbers(), unused, &self.limits));
            Reply::Ended { session: id, saved: ended.map(|session| session.saved()) }
        };
        events.push(|| Event::Output(Output::Reply { conn, reply }));
    }

    fn evict(&mut self, id: SessionId, reason: EvictionReason, events: &mut Events) {
        let Some(session) = self.sessions.get(id) else { return };
        probe::reached("evicted a session");
        // A client that died while it greeted leaves a session that it never heard of. Its end harms nobody.
        let is_harmless = !session.is_used() && reason == EvictionReason::Silent;
        self.totals.evictions += u64::from(!is_harmless);
        if probe::planted(Bug::ReuseRange) {
            self.numbers.reclaim(session.numbers(), &session.numbers().to_vec(), &self.limits);
        }
        let is_given_up = reason == EvictionReason::Unresponsive;
        if is_given_up {
            events.push(|| Event::GaveUp { session: id, mount: session.mount() });
        }
        events.push(|| Event::Reply(id, Reply::Ended { session: id, saved: Some(session.saved()) }));
        events.push(|| {
            Event::Output(Output::Evicted { session: id, label: session.label().into(), reason, is_harmless })
        });
        self.end_session(id, true, events);
        if is_given_up {
            self.sessions.note_given_up(id);
        }
    }

    fn end_session(&mut self, id: SessionId, evicted: bool, events: &mut Events) {
        if self.sessions.is_live(id) {
            self.put_in_doubt(id, events);
        }
        if self.sessions.end(id, &self.limits) {
            probe::witness(|| Witness::Ended { shard: self.id, session: id, evicted });
            self.openings.drop_session(id);
            self.rights.drop_session(id);
            self.away.remove(&id);
            self.locks.drop_session(id);
            self.pins.drop_session(id);
            self.loans.end_all_of(id);
            self.recalls.close_all(id);
            events.push(|| Event::Ended(id));
        }
    }

    fn reap_orphans(&mut self, events: &mut Events) {
        for _ in 0..self.limits.orphans_per_entry {
            let Some(ino) = self.orphans.pop_due(self.time) else { break };
            if !self.delete_if_unused(ino, events) {
                self.add_orphan(ino);
            }
        }
    }

    /// Returns whether the orphan is gone now, or has been given a name.
    fn delete_if_unused(&mut self, ino: Ino, events: &mut Events) -> bool {
        if self.tree.get(ino).is_none_or(|inode| inode.attr.nlink > 0) {
            return true;
        }
        let is_unused = !self.holders().is_held(ino) && !self.pins.keep(ino) && !self.txns.involves(ino);
        if is_unused {
            self.tree.remove(ino);
            self.rights.forget_inode(ino);
            events.free(ino);
            if ino.origin() != self.id {
                self.txns.post(ino.origin(), Note::Removed { dir: ino });
            }
        }
        is_unused
    }
}
