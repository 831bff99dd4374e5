//! Adding shards. The first shard's leader raises each part of the [`ShardCount`] once every shard has logged the one before:
//!
//! 1. *Known.* Servers found the new shards, which open no session yet. No old one will refuse a transaction with them.
//! 2. *Counted,* once the object store has a mark of each, so that none is ever founded again. A snapshot of the first shard
//!    either counts a new one, or has retired nothing that the new one does not inherit before its first session.
//! 3. *Open.* Clients send directories there.
//!
//! A shard that has not got that far tells the first where it stands, and is told the rest. So the steps go on under any leaders.
//! They are also taken again after an override has given them up, since the marks still show the shards.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use deputy_proto::{Inheritance, Note, Reply, ServerId, ShardCount, ShardId, probe};

use super::Leader;
use crate::entry::Command;
use crate::output::Output;
use crate::state::State;

const FIRST: ShardId = ShardId(0);

pub(super) struct Growth {
    /// What is in the log, or on its way there.
    proposed: ShardCount,
    /// What clients and the leader's other parts have been told.
    announced: ShardCount,
    /// On the first shard: what the others have logged.
    heard: BTreeMap<ShardId, ShardCount>,
    /// The founders that this leader has proposed, each with the first shard of that addition.
    founders: BTreeSet<(ShardId, ServerId)>,
}

impl Growth {
    pub(super) fn new(founding_shards: u16) -> Growth {
        let count = ShardCount::all_open(founding_shards);
        Growth { proposed: count, announced: count, heard: BTreeMap::new(), founders: BTreeSet::new() }
    }

    fn heard_from(&self, shard: ShardId) -> ShardCount {
        self.heard.get(&shard).copied().unwrap_or_default()
    }

    /// The shards that are not known to have logged `count`.
    fn laggards(&self, count: ShardCount) -> impl Iterator<Item = ShardId> {
        (1..count.known)
            .map(ShardId)
            .filter(move |&it| self.heard_from(it).join(count) != self.heard_from(it))
    }
}

impl Leader {
    pub(crate) fn add_shards(&mut self, first: ShardId, placements: Vec<Vec<ServerId>>, state: &State) {
        if state.can_add_shards(first, placements.len()) {
            self.growth.founders.extend(placements.iter().flatten().map(|&server| (first, server)));
            self.intake.push(Command::AddShards { first, placements });
        }
    }

    /// Whether an addition that is still on its way to the log names `server`.
    pub(crate) fn is_proposing_founder(&self, server: ServerId, state: &State) -> bool {
        self.growth.founders.contains(&(ShardId(state.shard_count().known), server))
    }

    /// The store has marks of the first `marked` shards.
    pub(crate) fn take_growth_step(&mut self, marked: u16, state: &State) {
        let count = state.shard_count();
        let mut next = ShardCount { known: count.known.max(marked), ..count };
        if state.id() == FIRST && !count.is_settled() && self.growth.laggards(count).next().is_none() {
            next.open = count.counted;
            next.counted = if marked >= count.known { count.known } else { count.counted };
        }
        self.propose_count(next, state);
    }

    fn propose_count(&mut self, count: ShardCount, state: &State) {
        let before = self.growth.proposed.join(state.shard_count());
        self.growth.proposed = before.join(count);
        if self.growth.proposed != before {
            self.intake.push(Command::CountShards(self.growth.proposed));
        }
    }

    pub(super) fn repeat_count(&self, state: &State, out: &mut VecDeque<Output>) {
        let count = state.shard_count();
        let note = |to| Output::Note { to, note: Note::Shards { count, inheritance: None } };
        match state.id() {
            _ if count.is_settled() && state.is_counted() => {}
            FIRST => out.extend(self.growth.laggards(count).map(note)),
            _ => out.push_back(note(FIRST)),
        }
    }

    pub(super) fn on_count(
        &mut self,
        from: ShardId,
        count: ShardCount,
        inheritance: Option<&Inheritance>,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let own = state.shard_count();
        if state.id() == FIRST {
            self.growth.heard.insert(from, self.growth.heard_from(from).join(count));
            if count.join(own) != count {
                let inheritance = (count.counted..own.counted).contains(&from.0).then(|| {
                    let revoked = state.revoked().iter().copied().collect();
                    Arc::new(Inheritance { retired: state.retired().clone(), revoked })
                });
                out.push_back(Output::Note { to: from, note: Note::Shards { count: own, inheritance } });
            }
            return;
        }
        if state.id().0 < self.growth.proposed.join(own).counted {
            self.propose_count(count, state);
        } else if let Some(Inheritance { retired, revoked }) = inheritance {
            probe::reached("a new shard took its inheritance");
            self.intake.push(Command::Retire(retired.clone()));
            revoked.iter().for_each(|&who| self.intake.push(Command::Revoke(who)));
            self.propose_count(count, state);
        } else {
            // It takes all that does not count it, so that its next note asks for no more than the inheritance.
            let [counted, open] = [count.counted, count.open].map(|it| it.min(state.id().0));
            self.propose_count(ShardCount { counted, open, ..count }, state);
        }
        // After an override, the first shard may be taking steps that this one has long taken.
        if own.is_settled() && !count.is_settled() {
            out.push_back(Output::Note { to: FIRST, note: Note::Shards { count: own, inheritance: None } });
        }
    }

    /// What a client is told before its welcome, if anything.
    pub(super) fn news_of_shards(&self) -> Option<Reply> {
        let count = self.growth.announced;
        (count.known > self.config.shards).then_some(Reply::Shards(count))
    }

    /// Call when an entry has been applied, before anything is said of it.
    pub(super) fn announce_shards(&mut self, state: &State, out: &mut VecDeque<Output>) {
        let new = state.shard_count();
        let old = std::mem::replace(&mut self.growth.announced, new);
        if (new.known, new.open) != (old.known, old.open) {
            self.liveness.set_shards(new.known);
            state.sessions().iter().for_each(|(id, _)| self.clients.send(id, Reply::Shards(new), out));
        }
    }
}
