//! Where the streams of one client depend on each other: holds, and what they wait for in the end.

use deputy_proto::{Instant, Progress, Seq, ShardId};

use super::Sessions;
use crate::api::WriterId;
use crate::runtime::{OpResult, Runtime, Wait};
use crate::stream::{Area, Hold, HoldKind, Obstacle, Within};

/// The edges of quotas that this client has ever had to do with.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Edges {
    #[default]
    None,
    BetweenAreas,
    /// A tree whose count was cut short has an edge, though its inodes may have the same area as those outside.
    Anywhere,
}

/// What `ops::edges` goes by.
impl Sessions {
    #[inline]
    pub(crate) fn meet(&mut self, area: Area) {
        if area.is_some() {
            self.edges = self.edges.max(Edges::BetweenAreas);
        }
    }

    pub(crate) fn meet_edge_within_area(&mut self) {
        self.edges = Edges::Anywhere;
    }

    pub(crate) fn has_met_quota(&self) -> bool {
        self.edges > Edges::None
    }

    pub(crate) fn tells_areas_apart(&self) -> bool {
        self.edges < Edges::Anywhere
    }

    /// Notes whose the last work on `shard` was.
    #[inline]
    pub(crate) fn note_work_by(&mut self, writer: Option<WriterId>, shard: ShardId, area: Area) {
        self.meet(area);
        self[shard].note_work_by(writer, area);
    }

    /// The last unsaved batch of each stream with work by `writer` in an area other than `spared`.
    pub(crate) fn unsaved_work_by(
        &self,
        writer: Option<WriterId>,
        spared: Option<Area>,
    ) -> Vec<(ShardId, Seq)> {
        let last = |shard| Some((shard, self[shard].stream().unsaved_work_by(writer, spared)?));
        self.shards().filter_map(last).collect()
    }

    pub(crate) fn has_unsaved_discard(&self) -> bool {
        self.shards().any(|shard| self[shard].stream().has_unsaved_discard())
    }
}

impl Sessions {
    /// The last unsaved batch of each stream that modifies a remote file `within` that directory.
    #[inline]
    pub(crate) fn remote_changes(&self, within: Within) -> Vec<(ShardId, Seq)> {
        if !self.are_entangled {
            return Vec::new();
        }
        let last = |shard| Some((shard, self[shard].stream().unsaved_remote_change(within)?));
        self.sessions.entangled().into_iter().filter_map(last).collect()
    }

    /// Notes that the open batch of `shard` modifies a remote file.
    pub(crate) fn note_remote_change(&mut self, rt: &mut Runtime, shard: ShardId, within: Within) {
        self.are_entangled = true;
        self[shard].append(rt).note_remote_change(within);
    }

    /// Holds back the open batch of `shard` until the batch `earlier`, which must be sealed, is saved.
    pub(crate) fn hold(&mut self, rt: &mut Runtime, shard: ShardId, earlier: (ShardId, Seq)) {
        let other = self[earlier.0].stream();
        assert!(earlier.1 < other.open_seq(), "batches could wait for each other");
        let (batch, depth) = (self[shard].stream().open_seq(), other.holds().depth() + 1);
        self.are_entangled = true;
        self[shard].append(rt).hold(Hold {
            kind: HoldKind::Follows,
            batch,
            awaited: earlier,
            since: rt.now(),
            depth,
        });
    }

    /// Sends the batches that were waiting only for what `shard` has saved by now.
    pub(super) fn end_holds(&mut self, rt: &mut Runtime, shard: ShardId) {
        if self.are_entangled {
            let saved = self[shard].stream().saved();
            self.sessions
                .entangled()
                .into_iter()
                .for_each(|it| self[it].on_saved_elsewhere(rt, shard, saved));
            rt.waiters_mut().wake(Wait::Ready);
            self.are_entangled = !self.open_txns.is_empty() || !self.sessions.entangled().is_empty();
        }
    }

    /// Whether a loss has yet to take with it the work that followed it on other shards.
    #[inline]
    pub(crate) fn is_any_doomed(&self) -> bool {
        let is_doomed = |shard: ShardId| self[shard].stream().holds().doomed().is_some();
        self.are_entangled && self.sessions.entangled().into_iter().any(is_doomed)
    }

    /// Blocks while `batch` may be lost, or is and its session has yet to end. That goes by every batch that it waits for.
    pub(crate) fn ensure_can_be_saved(&self, batch: (ShardId, Seq), now: Instant) -> OpResult<()> {
        let (mut needed, mut next) = (vec![batch], 0);
        while let Some(&(shard, seq)) = needed.get(next) {
            let stream = self[shard].stream();
            self[shard].ensure_lease(now)?;
            if stream.holds().doomed().is_some_and(|doomed| doomed <= seq) {
                return Err(Wait::Ready.into());
            }
            let open_txn =
                self.open_txns.iter().filter(|txn| seq == stream.open_seq() && txn.contains(&shard));
            let partners = open_txn.flatten().map(|&other| (other, self[other].stream().open_seq()));
            for awaited in stream.holds().awaited_by(seq).chain(partners) {
                if !needed.iter().any(|known| known.0 == awaited.0 && known.1 >= awaited.1) {
                    needed.push(awaited);
                }
            }
            next += 1;
        }
        Ok(())
    }

    /// What keeps the first batch of `shard` that is not ready from being sent, traced through other streams to an
    /// upload, or to a shard that has a batch to save. Somebody has been waiting for it `since` then.
    pub(crate) fn holdup(&self, shard: ShardId, since: Instant, now: Instant) -> Option<Progress> {
        match self.trace(shard, since, now)? {
            // A transaction leads back to it.
            Progress::AwaitingShard { shard: awaited, .. } if awaited == shard => Some(Progress::Answering),
            holdup => Some(holdup),
        }
    }

    fn trace(&self, shard: ShardId, since: Instant, now: Instant) -> Option<Progress> {
        if self[shard].stream().is_at_dead_end() {
            // Waiting is of no use.
            return Some(Progress::Done);
        }
        let Hold { kind, awaited: (other, seq), .. } = match self[shard].stream().obstacle()? {
            Obstacle::Upload(upload) => return Some(upload.progress(now)),
            Obstacle::Hold(hold) => hold,
        };
        let stream = self[other].stream();
        if seq <= stream.unhindered_through() || kind == HoldKind::Commits && stream.can_send(seq) {
            let age = now.since(since.max(self[other].lease.confirmed_at()));
            return Some(Progress::AwaitingShard { shard: other, age });
        }
        self.trace(other, since, now)
    }
}
