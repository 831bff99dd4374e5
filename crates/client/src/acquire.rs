//! Making sure of a right: finding it in the cache, or asking for it.

use std::time::Duration;

use deputy_proto::{
    Answer, Ino, Intent, Lock, MAX_QUERIES, Mode, Name, NameRange, Place, Query, QueryId, Request, ShardId,
    Span, Target, Waited,
};

use crate::node::Node;
use crate::waiting::{Context, Step, Stop};
use crate::{CallId, Client, FsError};

/// The most moved directories whose homes are remembered.
const MAX_HOMES: usize = 1 << 14;
/// One system call makes a call here for each name in its path. A question that comes this soon after a wait for a
/// failed holder may be the same system call's, so it gets only the rest of the recall timeout.
const WALK_GAP: Duration = Duration::from_millis(250);
const LONG_WAIT: Duration = Duration::from_secs(1);

/// A question that has not been answered.
pub(crate) struct Ask {
    pub(crate) shard: ShardId,
    /// The call that gets the answer, if it is not a right.
    call: Option<CallId>,
    about: About,
}

enum About {
    Right(Ino, Intent),
    Numbers,
    /// With the lock, unless it is only tested for.
    Lock(Ino, Option<Lock>),
    Space,
}

impl Ask {
    pub(crate) fn is_for_numbers(&self, shard: ShardId) -> bool {
        self.shard == shard && matches!(self.about, About::Numbers)
    }

    pub(crate) fn is_lock_for(&self, call: CallId) -> bool {
        self.call == Some(call) && matches!(self.about, About::Lock(..))
    }

    pub(crate) fn is_from(&self, call: CallId) -> bool {
        self.call == Some(call)
    }

    fn asks_for(&self, ino: Ino, intent: &Intent) -> bool {
        let About::Right(asked, asked_need) = &self.about else { return false };
        *asked == ino
            && match (asked_need, intent) {
                (Intent::Lookup { name: a, .. }, Intent::Lookup { name: b, .. })
                | (Intent::Change { name: a, .. }, Intent::Change { name: b, .. }) => a == b,
                _ => asked_need == intent,
            }
    }
}

impl Client {
    pub(crate) fn home_of(&self, ino: Ino) -> ShardId {
        self.nodes
            .get(&ino)
            .map(|node| node.home)
            .or_else(|| self.homes.get(&ino).copied())
            .unwrap_or(ino.origin())
    }

    pub(crate) fn note_home(&mut self, dir: Ino, home: ShardId) {
        if self.homes.len() >= MAX_HOMES {
            self.homes.clear();
        }
        self.homes.insert(dir, home);
    }

    /// The node, if there is one. Waits while it may not be used.
    pub(crate) fn usable(&mut self, ino: Ino) -> Step<Option<&mut Node>> {
        let now = self.now.instant;
        let Some(node) = self.nodes.get_mut(&ino) else { return Ok(None) };
        if now >= self.sessions[usize::from(node.home.0)].lease_until || self.in_txn.contains(&ino) {
            return Err(Stop::Waiting);
        }
        node.used_at = now;
        Ok(Some(node))
    }

    /// What `place` points to, if a right in at least `mode` covers it.
    pub(crate) fn cached_entry(&mut self, place: &Place, mode: Mode) -> Step<Option<Option<Target>>> {
        let now = self.now.instant;
        let Some(node) = self.usable(place.dir)? else { return Ok(None) };
        let (holds_whole, is_removed) = (node.holds(mode), node.attr.nlink == 0);
        let dir = node.dir_mut().ok_or(FsError::NotDir)?;
        if is_removed {
            return Err(FsError::NotFound.into());
        }
        let is_covered = holds_whole
            || dir
                .part_mut(&place.name)
                .filter(|part| part.mode >= mode)
                .map(|part| part.used_at = now)
                .is_some();
        Ok(is_covered.then(|| dir.entries.get(&place.name)))
    }

    /// Makes sure that `place` may be changed, and returns what it points to.
    pub(crate) fn need_name(&mut self, cx: &mut Context, place: &Place) -> Step<Option<Target>> {
        if !place.name.is_entry() {
            return Err(FsError::Invalid.into());
        }
        claim(cx, place.dir);
        match self.cached_entry(place, Mode::Write)? {
            Some(_) if self.is_being_recalled(place.dir, Some(&place.name)) => Err(Stop::Waiting),
            Some(entry) => Ok(entry),
            None => {
                let range = self.habits.range_for(place, self.now.instant);
                Err(self.request(cx, place.dir, Intent::Change { name: place.name.clone(), range }))
            }
        }
    }

    pub(crate) fn need_whole(&mut self, cx: &mut Context, ino: Ino, mode: Mode) -> Step<&mut Node> {
        claim(cx, ino);
        if self.usable(ino)?.is_some_and(|node| node.holds(mode)) {
            let must_wait = mode == Mode::Write && self.is_being_recalled(ino, None);
            return if must_wait { Err(Stop::Waiting) } else { Ok(self.node_mut(ino)) };
        }
        Err(self.request(cx, ino, Intent::Whole(mode)))
    }

    /// Makes sure that `dir` stays where it is, and returns its parent.
    pub(crate) fn need_anchor(&mut self, cx: &mut Context, dir: Ino) -> Step<Ino> {
        claim(cx, dir);
        match self.usable(dir)? {
            Some(node) => Ok(node.parent.ok_or(FsError::NotDir)?),
            None => Err(self.request(cx, dir, Intent::Anchor)),
        }
    }

    /// Sees to it that the shard is asked, and says how the call stops.
    pub(crate) fn request(&mut self, cx: &mut Context, ino: Ino, intent: Intent) -> Stop {
        self.try_request(cx, ino, intent).err().unwrap_or(Stop::Waiting)
    }

    fn try_request(&mut self, cx: &mut Context, ino: Ino, intent: Intent) -> Step<()> {
        if let Some(error) =
            cx.answers.iter().filter(|(about, _)| *about == ino).find_map(|(_, answer)| failure(answer))
        {
            return Err(error.into());
        }
        let shard = self.home_of(ino);
        if shard.0 >= self.config.shards {
            return Err(FsError::Stale.into());
        }
        let name = match &intent {
            Intent::Lookup { name, .. } | Intent::Change { name, .. } => Some(name.clone()),
            Intent::Anchor => Some(Name::default()),
            Intent::Stat | Intent::List | Intent::Whole(_) | Intent::Open(_) => None,
        };
        let span = name.as_ref().map_or(Span::Whole, |name| Span::Names(NameRange::only(name)));
        cx.lacks = Some(ino);
        self.need_link(shard)?;
        let (waited, ended) = self.last_failure_wait;
        if self.now.instant.since(ended) < WALK_GAP {
            cx.waited = cx.waited.max(waited);
        }
        if cx.waited >= LONG_WAIT {
            // The shard gives up a silent holder early only while it hears others.
            self.renew_soon(shard, self.now.instant);
        }
        if self.asks.len() >= MAX_QUERIES || self.asks.values().any(|ask| ask.asks_for(ino, &intent)) {
            return Ok(());
        }
        // A question can overtake the stream. If this call's last answer was of no use for that reason,
        // it waits for every release in the directory.
        let was_overtaken =
            cx.answers.iter().any(|(about, answer)| *about == ino && matches!(answer, Answer::Granted(_)));
        let is_glance = intent == Intent::Stat && self.nodes.contains_key(&ino);
        if !is_glance {
            self.need_released(shard, ino, if was_overtaken { &Span::Whole } else { &span })?;
        }
        let (also, reach) = self.plan_read_ahead(ino, &intent);
        let seniority = self.now.instant.since(cx.began);
        self.ask(shard, Some(cx.id), Query::Right { ino, intent, also, reach, seniority, waited: cx.waited });
        Ok(())
    }

    /// The link must be attached.
    pub(crate) fn ask(&mut self, shard: ShardId, call: Option<CallId>, query: Query) {
        let about = match &query {
            Query::Right { ino, intent, .. } => About::Right(*ino, intent.clone()),
            Query::Numbers { .. } => About::Numbers,
            Query::Lock { ino, lock, test } => About::Lock(*ino, (!test).then_some(*lock)),
            Query::Space => About::Space,
        };
        let id = QueryId(self.fresh_number());
        self.counters.asks += 1;
        self.counters.blocking_round_trips += u64::from(call.is_some());

        self.asks.insert(id, Ask { shard, call, about });
        self.send(shard, Request::Query { id, query });
    }

    /// The caller may use the same id again, for a call that began too late for these answers.
    pub(crate) fn disown_asks(&mut self, call: CallId) {
        self.asks.values_mut().filter(|ask| ask.is_from(call)).for_each(|ask| ask.call = None);
    }

    pub(crate) fn on_answer(&mut self, id: QueryId, waited: Waited, answer: Answer) {
        let Some(Ask { shard, call, about }) = self.asks.remove(&id) else { return };
        if waited.met_failure {
            self.last_failure_wait = (waited.time, self.now.instant);
        }
        if let Some(op) = self.waiting.iter_mut().find(|op| Some(op.id) == call) {
            op.cx.waited = waited.time;
        }
        if let (None, About::Lock(ino, Some(lock)), Answer::Conflict(None)) = (call, &about, &answer) {
            // Its caller has gone, and will never unlock it.
            return self.record_unlock(*ino, lock.owner, (lock.first, lock.last), 0);
        }
        let ino = match about {
            About::Right(ino, _) | About::Lock(ino, _) => ino,
            About::Numbers | About::Space => Ino::first_of(shard),
        };
        let answer = match answer {
            Answer::Granted(grants) => {
                if self.install(shard, grants) {
                    return;
                }
                Answer::Granted(Vec::new())
            }
            Answer::Moved(home) => return self.note_home(ino, home),
            Answer::Numbers(range) => return self.session_mut(shard).numbers.add(range),
            Answer::Glimpse(glimpse) if glimpse.is_changing => {
                self.note_changing(ino);
                Answer::Glimpse(glimpse)
            }
            Answer::OpenElsewhere(mode) => {
                self.nodes.get_mut(&ino).into_iter().for_each(|node| node.open_elsewhere = mode);
                Answer::OpenElsewhere(mode)
            }
            other => other,
        };
        if let Some(op) = self.waiting.iter_mut().find(|op| Some(op.id) == call) {
            op.cx.answers.push((ino, answer));
        }
    }
}

fn claim(cx: &mut Context, ino: Ino) {
    if !cx.claims.contains(&ino) {
        cx.claims.push(ino);
    }
}

fn failure(answer: &Answer) -> Option<FsError> {
    match answer {
        Answer::Gone => Some(FsError::Stale),

        Answer::Exhausted => Some(FsError::Exhausted),
        _ => None,
    }
}
