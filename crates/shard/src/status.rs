//! What a shard tells operators and tests about itself.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::Duration;

use deputy_proto::{CertificateName, Claim, Ino, Mode, Seq, SessionId, ShardCount, Span, Timestamp};
use serde::{Deserialize, Serialize};

use crate::leader::Leader;
use crate::name_waits::NameCounts;
use crate::state::State;

/// The totals are replicated, so they count from the cluster's first day and survive restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub inodes: u64,
    /// The sum of the sizes of files.
    pub bytes: u64,
    /// About the memory that inodes, names and extents take.
    pub tree_bytes: u64,
    /// Creates, mkdirs, symlinks, links, renames, unlinks and rmdirs applied.
    pub changes: u64,
    pub records: u64,
    pub queries: u64,
    pub recalls: u64,
    /// Leaves out sessions that expired without ever having asked or sent anything.
    /// Times that a silent session has lost its read rights, and nothing else.
    pub forfeits: u64,
    pub evictions: u64,
    /// Batches whose transactions had committed, and that did not fit the tree. It takes a bug.
    pub dropped_commits: u64,
    /// Those of them that `fsck` has not looked into.
    pub dropped_since_audit: u64,
    /// Times that a client has known of a past that the shard has lost.
    pub setbacks: u64,
    /// It keeps the packs that a disk may need which an override has passed over.
    pub keeps_packs: bool,
    /// The era of an override that has given up saved changes. It opens no session until that is repaired.
    pub unrepaired: Option<u64>,
    /// This replica leads, and has applied the first entry of its era.
    pub has_led: bool,
    /// Batches that wait for their transactions' outcomes.
    pub prepared: u64,
    pub sessions: u64,
    /// It has all that it may, or some certificate has.
    pub is_refusing_sessions: bool,
    /// Queries that are waiting for a right. Zero on a follower.
    pub waiting: u64,
    pub open_recalls: u64,
    /// Requests received and not yet proposed. Zero on a follower.
    pub queued_bytes: u64,
    pub shards: ShardCount,
    /// The packs of small writes that it keeps, and their memory.
    pub resident_packs: u64,
    pub resident_bytes: u64,
    /// Its server fills these in, from the [`IndexService`](crate::IndexService). Zero unless that is leading.
    pub index: deputy_index::Counts,
    /// Only for its own server's metrics.
    #[serde(skip)]
    pub names: NameCounts,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionStatus {
    pub id: SessionId,
    pub label: String,
    /// The name by which it can be revoked.
    pub certificate: String,
    pub saved: Seq,
    pub changes: u64,
    /// Where its latest change was.
    pub last_dir: Ino,
    /// How long it has left a recall unanswered.
    pub recalled_for: Option<Duration>,
    /// This and `silent_for` are known only to the leader.
    pub connected: bool,
    pub silent_for: Duration,
}

/// What keeps one client's calls or saves waiting, though its shard serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    Store { label: String, why: String },
    OtherShards { label: String },
}

/// Work in progress. All of it is zero on a shard that has been left in peace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leftovers {
    pub prepared: usize,
    pub notes: usize,
    pub orphans: usize,
    pub pins: usize,
    pub locks: usize,
    pub resident_packs: usize,
}

impl Status {
    pub(crate) fn of(state: &State, leader: Option<&Leader>, names: NameCounts) -> Status {
        let (usage, totals) = (state.tree().usage(), state.totals());
        Status {
            inodes: usage.inodes,
            bytes: usage.bytes,
            tree_bytes: usage.tree_bytes,
            changes: totals.changes,
            records: totals.records,
            queries: totals.queries,
            recalls: totals.recalls,
            forfeits: totals.forfeits,
            evictions: totals.evictions,
            dropped_commits: totals.dropped_commits,
            dropped_since_audit: totals.dropped_since_audit,
            setbacks: totals.setbacks,
            keeps_packs: state.kept_through().is_some(),
            unrepaired: state.unrepaired(),
            has_led: leader.is_some_and(|it| it.era() <= state.era()),
            prepared: state.txns().prepared_count() as u64,
            sessions: state.sessions().iter().len() as u64,
            shards: state.shard_count(),
            is_refusing_sessions: state.sessions().is_at_a_limit(state.limits()),
            waiting: leader.map_or(0, Leader::waiting_queries) as u64,
            open_recalls: state.recalls().len() as u64,
            queued_bytes: leader.map_or(0, Leader::queued_bytes) as u64,
            resident_packs: state.residents().len() as u64,
            resident_bytes: state.residents().memory_bytes() as u64,
            index: Default::default(),
            names,
        }
    }
}

impl SessionStatus {
    pub(crate) fn of_all(state: &State, leader: Option<&Leader>) -> Vec<SessionStatus> {
        let all = state.sessions().iter().map(|(id, session)| {
            let (connected, silent_for) = leader.and_then(|leader| leader.presence(id)).unwrap_or_default();
            let recalled_for =
                state.recalls().to(id).next().map(|(_, oldest)| state.time().since(oldest.opened));
            let (saved, (changes, last_dir)) = (session.saved(), session.activity());
            let (label, certificate) = CertificateName::split_label(session.label(), session.owner());
            let (label, certificate) = (label.to_owned(), certificate.to_string());
            SessionStatus {
                id,
                label,
                certificate,
                saved,
                changes,
                last_dir,
                recalled_for,
                connected,
                silent_for,
            }
        });
        all.collect()
    }
}

impl Obstacle {
    /// A whole farm may have the same.
    const MAX_OF_A_KIND: usize = 3;

    pub(crate) fn some_of(state: &State, leader: &Leader) -> Vec<Obstacle> {
        let label = |id| Some(state.sessions().get(id)?.label().into());
        let store = leader
            .store_troubles()
            .filter_map(|(id, why)| Some(Obstacle::Store { label: label(id)?, why: why.into() }));
        let shards =
            leader.stuck_in_vetting().filter_map(|id| Some(Obstacle::OtherShards { label: label(id)? }));
        store.take(Self::MAX_OF_A_KIND).chain(shards.take(Self::MAX_OF_A_KIND)).collect()
    }
}

impl Leftovers {
    pub(crate) fn of(state: &State) -> Leftovers {
        Leftovers {
            resident_packs: state.residents().len(),
            prepared: state.txns().prepared_count(),
            notes: state.txns().notes_count(),
            orphans: state.orphans().len(),
            pins: state.pins().len(),
            locks: state.locks().len(),
        }
    }
}

pub(crate) fn holders(state: &State, ino: Ino) -> Vec<(SessionId, Mode, Span)> {
    let holders = state.holders();
    let writer = holders.writer(ino).map(|id| (id, Mode::Write, Span::Whole));
    let readers = holders.readers(ino).map(|id| (id, Mode::Read, Span::Whole));
    let names = holders.split(ino).into_iter().flat_map(|split| split.iter());
    let names = names
        .filter(|&(id, ..)| state.sessions().is_live(id))
        .map(|(id, mode, range)| (id, mode, Span::Names(range)));
    writer.into_iter().chain(readers).chain(names).collect()
}

/// When the current lap of a tree's expiry ends, and its top.
pub type Expiring = (Option<Timestamp>, Ino);

pub(crate) fn expiring(state: &State, after: Option<Expiring>, now: Timestamp, most: usize) -> Vec<Expiring> {
    let labels =
        LazyCell::new(|| BTreeSet::from_iter(state.sessions().iter().map(|(_, it)| it.label().as_bytes())));
    let is_abandoned = |&(_, dir): &Expiring| {
        state.tree().get(dir).is_some_and(|it| it.attr.nlink > 0)
            && Claim::of(&state.tree().xattrs(dir)).is_none_or(|claim| !labels.contains(claim.label))
    };
    let ripe = state.tree().expiries_after(after).take_while(|&(due, _)| due <= Some(now));
    ripe.filter(is_abandoned).take(most).collect()
}
