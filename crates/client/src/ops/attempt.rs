//! Making sure of a right: finding it in the cache, or sending a query for it.

use std::time::Duration;

use deputy_proto::{
    Answer, Claim, Expiry, Ino, Instant, Intent, Mode, Name, NameRange, Place, Query, QueryId, Seal,
    SealStage, ShardId, Span, Volume,
};

use super::permission::Access;
use crate::api::FsError;
use crate::cache::{Dentry, Node};
use crate::calls::Unasked;
use crate::calls::{CallState, Calls, Shortage};
use crate::loss::OpenLosses;
use crate::predict::{Findings, Prefixes, ReadAhead, Spreading, Tally};
use crate::recall::{Recalls, names_resting_on_txns};
use crate::runtime::{OpError, OpResult, Wait};
use crate::writeback::Writeback;

/// A call that is older than this does not wait for another call's query that may end in a glimpse.
const LONGEST_SHARING: Duration = Duration::from_millis(250);
/// While the session has all the rights that it may, a call asks this often. It fails if it is refused so many times
/// after the work that used them was saved. A limit in seconds could run out while the shard is away.
const SHORTAGE_PAUSE: Duration = Duration::from_millis(250);
const MAX_REFUSALS: u32 = 40;

/// The parts that an operation under rights works with, borrowed for one attempt.
pub(crate) struct Attempt<'a> {
    pub(super) call: &'a mut CallState,
    pub(super) wb: Writeback<'a>,
    pub(super) losses: &'a mut OpenLosses,
    pub(super) prefixes: &'a mut Prefixes,
    pub(super) findings: &'a mut Findings,
    pub(super) read_ahead: &'a mut ReadAhead,
    pub(super) spreading: &'a mut Spreading,
    pub(super) recalls: &'a Recalls,
    pub(super) other_calls: &'a Calls,
    /// A file that others watch and that this attempt may change, with what is announced of it.
    pub(super) watched: Option<(Ino, Unasked)>,
    /// What the call is sure to need after the inode that it asks for. If there is none, that is guessed.
    pub(super) next_needed: Vec<Ino>,
    /// It does no more than remove a name, which a doomed tree allows.
    pub(super) only_removes: bool,
    /// The seal that does not bind it, since it is moving that tree aside.
    pub(super) unsealed: Option<Volume>,
}

impl<'a> Attempt<'a> {
    #[inline]
    #[expect(clippy::too_many_arguments, reason = "one for each part")]
    pub(crate) fn new(
        call: &'a mut CallState,
        wb: Writeback<'a>,
        losses: &'a mut OpenLosses,
        prefixes: &'a mut Prefixes,
        findings: &'a mut Findings,
        read_ahead: &'a mut ReadAhead,
        spreading: &'a mut Spreading,
        recalls: &'a Recalls,
        other_calls: &'a Calls,
    ) -> Self {
        Attempt {
            call,
            wb,
            losses,
            prefixes,
            findings,
            read_ahead,
            spreading,
            recalls,
            other_calls,
            watched: None,
            next_needed: Vec::new(),
            only_removes: false,
            unsealed: None,
        }
    }

    pub(super) fn now(&self) -> Instant {
        self.wb.rt.now()
    }

    /// What the caller may do with `ino`, on which a right must be held.
    #[inline]
    pub(super) fn access(&self, ino: Ino) -> Access<'_> {
        Access::to(self.call.caller(), &self.wb.cache[ino])
    }

    /// The node, if it is cached. Blocks while its lease has expired, or a transaction that it rests on may be lost.
    #[inline]
    pub(super) fn cached(&mut self, ino: Ino) -> OpResult<Option<&mut Node>> {
        self.call.also_wake_on(Wait::Inode(ino));
        self.usable(ino)
    }

    /// What `place`, which must be one of the call's own, points to. `None` unless a right in `mode` covers it.
    #[inline]
    pub(super) fn cached_entry(&mut self, place: &Place, mode: Mode) -> OpResult<Option<Dentry>> {
        let now = self.now();
        if mode == Mode::Read && self.lost_names(place.dir).is_some_and(|lost| !lost.contains(&place.name)) {
            return Ok(self.wb.cache.node_mut(place.dir).lookup(&place.name, mode, now)?);
        }
        let Some(dir) = self.usable(place.dir)? else { return Ok(None) };
        Ok(dir.lookup(&place.name, mode, now)?)
    }

    /// A lost transaction stays in the cache until its sessions end, and those may wait for the store. Meanwhile a directory that
    /// rests on it is good but for these names, its times and its link count. `None` for any other node.
    #[inline]
    pub(super) fn lost_names(&mut self, dir: Ino) -> Option<Vec<Name>> {
        if !self.wb.sessions.has_any_aborted() {
            return None;
        }
        let node = self.wb.cache.get(dir).filter(|node| node.is_dir())?;
        let (shard, batch) = (node.home(), node.last_batch());
        self.wb.sessions[shard].ensure_lease(self.now()).ok()?;
        self.wb
            .sessions
            .rests_on_txn(shard, batch)
            .then(|| names_resting_on_txns(&mut self.wb, shard, dir))?
    }

    #[inline]
    pub(super) fn usable(&mut self, ino: Ino) -> OpResult<Option<&mut Node>> {
        let now = self.now();
        let Some(node) = self.wb.cache.get_mut(ino) else { return Ok(None) };
        if !(self.call.is_hurried && node.holds(Mode::Write)) {
            self.wb.sessions[node.home()].ensure_lease(now)?;
        }
        if self.wb.sessions.rests_on_txn(node.home(), node.last_batch()) {
            self.call.also_wake_on(Wait::Ready);
            self.wb.sessions.ensure_txns_stand(now)?;
        }
        node.touch(now);
        Ok(Some(node))
    }

    /// Makes sure that `place` may be changed, and returns what it points to.
    pub(super) fn ensure_name(&mut self, place: &Place) -> OpResult<Dentry> {
        if !place.name.is_entry() {
            return Err(FsError::Invalid.into());
        }
        self.call.note_needed(place.dir);
        self.refuse_if_claimed(place.dir)?;
        let Some(dentry) = self.cached_entry(place, Mode::Write)? else {
            let range = self.prefixes.range_for_change(place, self.wb.rt.now());
            return Err(self.query(place.dir, Intent::Change { name: place.name.clone(), range }));
        };
        self.ensure_not_recalled(place.dir, Some(&place.name))?;
        Ok(dentry)
    }

    /// Makes sure of a right on the whole inode.
    pub(super) fn ensure_whole(&mut self, ino: Ino, mode: Mode) -> OpResult<&Node> {
        self.call.note_needed(ino);
        self.call.also_wake_on(Wait::Inode(ino));
        if mode == Mode::Write {
            self.refuse_if_claimed(ino)?;
        }
        self.ensure_held(ino, mode)
    }

    /// The same, whoever has claimed it, and without keeping it against recalls while the call waits for more.
    #[inline]
    pub(super) fn ensure_held(&mut self, ino: Ino, mode: Mode) -> OpResult<&Node> {
        if !self.usable(ino)?.is_some_and(|node| node.holds(mode)) {
            return Err(self.query(ino, Intent::Whole(mode)));
        }
        if mode == Mode::Write {
            self.ensure_not_recalled(ino, None)?;
        }
        Ok(&self.wb.cache[ino])
    }

    /// Makes sure that `dir` stays where it is, and returns its parent.
    pub(super) fn ensure_anchored(&mut self, dir: Ino) -> OpResult<Ino> {
        self.call.note_needed(dir);
        match self.cached(dir)? {
            Some(node) => Ok(node.parent().ok_or(FsError::NotDir)?),
            None => Err(self.query(dir, Intent::Anchor)),
        }
    }

    /// Returns the directories that it has passed, and the one at which it has ended. That is the root at the latest.
    pub(super) fn climb(&mut self, mut dir: Ino, is_end: impl Fn(Ino) -> bool) -> OpResult<(Vec<Ino>, Ino)> {
        let mut passed = Vec::new();
        while dir != Ino::ROOT && !is_end(dir) && !passed.contains(&dir) {
            passed.push(dir);
            dir = self.ensure_anchored(dir)?;
        }
        Ok((passed, dir))
    }

    /// No change is made without a right, and each right says what volume its inode is in.
    #[inline]
    pub(super) fn refuse_if_claimed(&mut self, ino: Ino) -> OpResult<()> {
        let volume = self.wb.cache.get(ino).and_then(Node::volume);
        // A client whose claim has been ended changes nothing, though a later claim may have stamped the tree anew.
        if let Some(own) = self.wb.cache.claims().own.filter(|&own| Some(own) != volume) {
            self.ensure_may_change(own)?;
        }
        volume.map_or(Ok(()), |volume| self.ensure_may_change(volume))
    }

    /// Fails while `volume` is another client's claim, and once it has ceased to be this one's. So it does for a seal.
    pub(super) fn ensure_may_change(&mut self, volume: Volume) -> OpResult<()> {
        if let Some(seal) = self.seal_of(volume)? {
            let is_allowed =
                seal.stage == SealStage::Doomed && self.only_removes || self.unsealed == Some(volume);
            return if is_allowed { Ok(()) } else { Err(FsError::Sealed.into()) };
        }
        match (self.is_claimed(volume)?, self.wb.cache.claims().own == Some(volume)) {
            (true, false) => Err(FsError::Busy.into()),
            (false, true) => Err(FsError::Lost.into()),
            (true, true) if Claim::is_revoked(self.wb.cache[volume.top].xattrs()) == Some(true) => {
                Err(FsError::Lost.into())
            }
            _ => Ok(()),
        }
    }

    /// If so, its top is cached.
    pub(super) fn is_claimed(&mut self, volume: Volume) -> OpResult<bool> {
        if volume.is_seal || self.wb.cache.claims().has_ended(volume) {
            return Ok(false);
        }
        let is_claimed = self.claim_on(volume.top)? == Some(volume);
        if !is_claimed {
            self.note_ended(volume)?;
        }
        Ok(is_claimed)
    }

    /// If there is one, its top is cached.
    #[inline]
    pub(super) fn seal_of(&mut self, volume: Volume) -> OpResult<Option<Seal>> {
        if !volume.is_seal || self.wb.cache.claims().has_ended(volume) {
            return Ok(None);
        }
        match self.seal_on(volume.top)?.filter(|seal| seal.token == volume.token) {
            None => self.note_ended(volume).map(|()| None),
            seal => Ok(seal),
        }
    }

    /// Whether a held `dir` is in a doomed tree.
    #[inline]
    pub(super) fn is_doomed(&mut self, dir: Ino) -> OpResult<bool> {
        let seal = self.wb.cache[dir].volume().map_or(Ok(None), |volume| self.seal_of(volume))?;
        Ok(seal.is_some_and(|seal| seal.stage == SealStage::Doomed))
    }

    pub(super) fn seal_on(&mut self, top: Ino) -> OpResult<Option<Seal>> {
        self.claim_on(top)?;
        Ok(self.wb.cache.get(top).and_then(|node| Seal::of(node.xattrs())))
    }

    fn note_ended(&mut self, volume: Volume) -> OpResult<()> {
        // If this client has ended it, that could still be lost.
        self.ensure_inode_saved(volume.top)?;
        self.wb.cache.claims().note_ended(volume);
        Ok(())
    }

    pub(super) fn claim_on(&mut self, top: Ino) -> OpResult<Option<Volume>> {
        match self.ensure_anchored(top) {
            Ok(_) => Ok(Claim::of(self.wb.cache[top].xattrs()).map(|claim| Volume {
                top,
                token: claim.token,
                is_seal: false,
            })),
            Err(OpError::Failed(FsError::Stale)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub(super) fn expiry_of(&mut self, top: Ino) -> OpResult<Option<Expiry>> {
        self.claim_on(top)?;
        Ok(self.wb.cache.get(top).and_then(|node| Expiry::of(node.xattrs())))
    }

    pub(super) fn ensure_inode_saved(&mut self, ino: Ino) -> OpResult<()> {
        let last = self.wb.cache.get(ino).map(|node| (node.home(), node.last_batch()));
        last.map_or(Ok(()), |(shard, seq)| self.wb.ensure_saved(shard, seq))
    }

    /// Blocks while a change would get in the way of an older call's relocation.
    #[inline]
    pub(super) fn yield_to_relocations(&self) -> OpResult<()> {
        let is_in_way = self.other_calls.is_any_clearing_the_way(self.call.ticket());
        if is_in_way { Err(Wait::Relocation.into()) } else { Ok(()) }
    }

    fn ensure_not_recalled(&self, ino: Ino, name: Option<&Name>) -> OpResult<()> {
        let is_blocked = self.recalls.blocks_change(ino, name, || &self.wb.cache[ino]);
        if is_blocked { Err(Wait::Recall(ino).into()) } else { Ok(()) }
    }

    /// Sends a query for a right, or joins one that is open, and returns how this attempt ends.
    pub(super) fn query(&mut self, ino: Ino, intent: Intent) -> OpError {
        // If it took back a right that it has lost while it waits for a later one, two such calls would pass that to and fro.
        if let Some((later, query)) = self.call.retries().awaited
            && self.call.needed_in_order(ino, later)
            && self.wb.sessions.queries().is_open(query)
        {
            self.call.note_missing(later);
            return Wait::Answer(query).into();
        }
        let outcome = self.try_query(ino, intent);
        if let Ok(Wait::Answer(query)) = outcome {
            self.call.retries().awaited = Some((ino, query));
        }
        outcome.map_or_else(|error| error, OpError::WouldBlock)
    }

    /// Sends a query that the call will not wait for, unless it is open already or can't go at once.
    pub(super) fn query_ahead(&mut self, ino: Ino, intent: Intent) {
        let shard = self.wb.cache.home_of(ino);
        let is_needed = self.wb.sessions.has_shard(shard)
            && self.wb.sessions.ensure_attached(self.wb.rt, shard).is_ok()
            && self.wb.sessions.queries().is_half_empty()
            && self.wb.sessions.queries().find_right(ino, &intent).is_none()
            && self
                .span_to_await(ino, &intent)
                .is_none_or(|span| self.wb.ensure_released(shard, ino, &span).is_ok());
        if is_needed {
            let query = self.right_query(ino, intent, Duration::ZERO);
            self.wb.sessions.query_ahead(self.wb.rt, shard, query);
        }
    }

    /// Sends a query that grants nothing and serves only this call, behind the releases of `ino`. Returns what to wait for.
    pub(super) fn query_aside(&mut self, ino: Ino, intent: Intent) -> OpResult<Wait> {
        let (shard, ticket) = (self.wb.cache.home_of(ino), self.call.ticket());
        if let Some(own) = self.wb.sessions.queries().find_own_right(ticket, ino, &intent) {
            return Ok(Wait::Answer(own));
        }
        self.wb.sessions.ensure_attached(self.wb.rt, shard)?;
        self.wb.ensure_released(shard, ino, &Span::Whole)?;
        if let Some(wait) = self.wait_for_slot(ino) {
            return Ok(wait);
        }
        let query = self.right_query(ino, intent, Duration::ZERO);
        Ok(self.send_query(shard, ino, query))
    }

    fn try_query(&mut self, ino: Ino, intent: Intent) -> OpResult<Wait> {
        let (now, shard) = (self.now(), self.wb.cache.home_of(ino));
        if !self.wb.sessions.exists(self.wb.rt, shard)? {
            return Err(FsError::Stale.into());
        }
        match self.call.refusal(ino) {
            Some(FsError::Exhausted) => self.put_off_query(shard)?,
            Some(error) => return Err(error.into()),
            None => {}
        }
        if let Some(shortage) = self.call.retries().shortage.filter(|it| now < it.asks_at) {
            return Ok(Wait::Time(shortage.asks_at));
        }
        self.call.note_missing(ino);
        self.wb.sessions.ensure_attached(self.wb.rt, shard)?;

        if let Some(open) = self.query_to_await(ino, &intent) {
            return Ok(Wait::Answer(open));
        }
        if let Some(wait) = self.wait_for_slot(ino) {
            return Ok(wait);
        }
        if let Some(span) = self.span_to_await(ino, &intent) {
            self.wb.ensure_released(shard, ino, &span)?;
        }
        let query = self.right_query(ino, intent, now.since(self.call.began()));
        Ok(self.send_query(shard, ino, query))
    }

    fn has_stalled(&self, ino: Ino) -> bool {
        self.call.answers_about(ino).any(|it| matches!(it, Answer::Stalled))
    }

    /// Queries that have stalled before leave half of the slots to others.
    fn wait_for_slot(&self, ino: Ino) -> Option<Wait> {
        let queries = self.wb.sessions.queries();
        let crowded_by = self.has_stalled(ino).then(|| queries.oldest_of_too_many_repeats()).flatten();
        crowded_by.map(Wait::Answer).or((!queries.has_room()).then_some(Wait::QuerySlot))
    }

    fn send_query(&mut self, shard: ShardId, ino: Ino, query: Query) -> Wait {
        let wait = self.wb.sessions.query(self.wb.rt, shard, self.call.ticket(), query);
        if let (true, Wait::Answer(id)) = (self.has_stalled(ino), &wait) {
            self.call.forget_stall();
            self.wb.sessions.note_repeat(*id);
        }
        wait
    }

    /// Unsaved work keeps the rights that it used, for as long as an outage lasts. Idle ones then go back by themselves.
    fn put_off_query(&mut self, shard: ShardId) -> OpResult<()> {
        let (now, stream, earlier) = (self.now(), self.wb.stream(shard), self.call.retries().shortage);
        let work = earlier.map_or(stream.last_work(), |it| it.work.min(stream.last_work()));
        let refusals = earlier.filter(|_| work <= stream.saved()).map_or(0, |it| it.refusals + 1);
        if refusals >= MAX_REFUSALS {
            return Err(FsError::Exhausted.into());
        }
        self.call.retries().shortage = Some(Shortage { work, asks_at: now + SHORTAGE_PAUSE, refusals });
        self.call.clear_answers();
        Ok(())
    }

    fn right_query(&mut self, ino: Ino, intent: Intent, call_age: Duration) -> Query {
        let (now, calls) = (self.now(), self.call.ticket().number());
        let tally = Tally { now, calls, wasted: self.wb.cache.wasted_rights() };
        let (also, prefetch) = match self.next_needed.len() {
            0 => self.read_ahead.plan(self.wb.cache, ino, &intent, tally),
            count => (std::mem::take(&mut self.next_needed), count as u32),
        };
        Query::Right { ino, intent, also, prefetch, call_age }
    }

    /// An open query whose answer this call should wait for, rather than send its own.
    ///
    /// A glimpse serves only the call that asked. If answers are slow, calls that share a query would get one each in turn.
    fn query_to_await(&mut self, ino: Ino, intent: &Intent) -> Option<QueryId> {
        let queries = self.wb.sessions.queries();
        if !matches!(intent, Intent::Stat | Intent::Lookup { .. }) {
            // A younger call's query would hide this one's age, and holders would not give way to it.
            return queries.find_right_as_old_as(self.call.ticket(), ino, intent);
        }
        let shared = queries.find_right(ino, intent)?;
        if let Some(own) = queries.find_own_right(self.call.ticket(), ino, intent) {
            return Some(own);
        }
        let shares_until = self.call.began() + LONGEST_SHARING;
        if self.now() < shares_until {
            self.call.also_wake_on(Wait::Time(shares_until));
            return Some(shared);
        }
        let crowded_into = &mut self.call.retries().crowded_into;
        if !queries.is_half_empty() {
            *crowded_into = Some(shared);
        }
        crowded_into.filter(|&it| it == shared)
    }

    /// A query can overtake the stream, and a grant that crosses a release is of no use. So the query waits until
    /// the releases in this span are saved.
    fn span_to_await(&self, ino: Ino, intent: &Intent) -> Option<Span> {
        let has_crossed_before =
            self.call.answers_about(ino).any(|answer| matches!(answer, Answer::Granted(_)));
        Some(match intent {
            // For a directory that is held in part, a glimpse will do.
            Intent::Stat if self.wb.cache.contains(ino) => return None,
            _ if has_crossed_before => Span::Whole,
            Intent::Lookup { name, .. } | Intent::Change { name, .. } => Span::Names(NameRange::only(name)),
            Intent::Anchor => Span::Names(NameRange::only(&Name::default())),
            Intent::Stat
            | Intent::ExactStat
            | Intent::List
            | Intent::Whole(_)
            | Intent::Open(_)
            | Intent::Finish
            | Intent::Flush
            | Intent::Move => Span::Whole,
        })
    }
}
