//! Packs that the leader writes to the object store for clients whose own uploads fail or are slow.
//!
//! Each is a later try with a key of its own, like a client's repeat. So nothing is logged, and one that lands late is only garbage.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::{Instant, PackId, RELAY_PART_BYTES, RelayPart, Reply, Resident, SessionId};

use super::Headroom;
use crate::output::{ConnId, Output};
use crate::state::State;

/// For all together, unless the servers are small. Each counts as at least one whole part.
const MAX_BYTES: usize = 32 << 20;
/// A pack whose next part takes longer is dropped.
const PATIENCE: Duration = Duration::from_secs(2);
/// Of one pack at a time. The store answers some of ours very late too.
const MAX_WRITES: u32 = 3;
/// By how much a write must have begun before a test of the store, to count as overtaken by that.
const HEAD_START: Duration = Duration::from_millis(125);

#[derive(Default)]
pub(super) struct Relays(BTreeMap<PackId, Relay>);

struct Relay {
    bytes: usize,
    stage: Stage,
}

enum Stage {
    Arriving {
        parts: Vec<Resident>,
        until: Instant,
    },
    Writing {
        parts: Vec<Resident>,
        /// Where its last part came from, and that part's number, until it has been answered.
        asker: Option<(ConnId, u64)>,
        /// How many are under way, and when the latest began.
        writes: u32,
        since: Instant,
    },
}

impl Relays {
    /// Returns the answer, unless that waits for the store.
    pub(super) fn on_part(
        &mut self,
        now: Instant,
        (conn, session): (ConnId, SessionId),
        RelayPart { number, pack_bytes, contents }: RelayPart,
        (state, headroom): (&State, Headroom),
        out: &mut VecDeque<Output>,
    ) -> Option<Reply> {
        let (pack, bytes) = (contents.pack, pack_bytes as usize);
        let earlier = is_unsaved_upload(pack, session, state)
            .then(|| self.take_parts_before(&contents, bytes, headroom));
        let Some(mut parts) = earlier.flatten() else {
            return Some(Reply::Relayed { number, is_taken: false });
        };
        parts.push(contents);
        if parts.len() * RELAY_PART_BYTES < bytes {
            self.0.insert(pack, Relay { bytes, stage: Stage::Arriving { parts, until: now + PATIENCE } });
            return Some(Reply::Relayed { number, is_taken: true });
        }
        let stage =
            Stage::Writing { parts: parts.clone(), asker: Some((conn, number)), writes: 1, since: now };
        self.0.insert(pack, Relay { bytes, stage });
        out.push_back(Output::Shelve { pack, is_first: false, contents: parts });
        None
    }

    /// `None` unless `part` is the next of a pack of so many `bytes`, or the first of one that there is room for.
    fn take_parts_before(
        &mut self,
        part: &Resident,
        bytes: usize,
        headroom: Headroom,
    ) -> Option<Vec<Resident>> {
        if let Some(Relay { stage: Stage::Writing { .. }, .. }) = self.0.get(&part.pack) {
            return None;
        }
        let parts = match self.0.remove(&part.pack) {
            Some(Relay { stage: Stage::Arriving { parts, .. }, .. }) if part.offset > 0 => parts,
            _ => Vec::new(),
        };
        let (offset, held) =
            (parts.len() * RELAY_PART_BYTES, self.0.values().map(|it| it.bytes.max(RELAY_PART_BYTES)));
        let fits = part.offset as usize == offset
            && part.bytes.len() == bytes.checked_sub(offset)?.min(RELAY_PART_BYTES);
        // One pack at a time is the least that spares a holder.
        let room =
            if self.0.is_empty() { MAX_BYTES } else { headroom.reserve_bytes.min(MAX_BYTES as u64) as usize };
        (fits && held.sum::<usize>() + bytes <= room).then_some(parts)
    }

    /// Returns whether `pack` was being written for a client.
    pub(super) fn on_written(&mut self, pack: PackId, is_taken: bool, out: &mut VecDeque<Output>) -> bool {
        let Some(Relay { stage: Stage::Writing { asker, writes, .. }, .. }) = self.0.get_mut(&pack) else {
            return false;
        };
        *writes -= 1;
        if let Some((conn, number)) = asker.take_if(|_| is_taken || *writes == 0) {
            out.push_back(Output::Reply { conn, reply: Reply::Relayed { number, is_taken } });
        }
        if *writes == 0 {
            self.0.remove(&pack);
        }
        true
    }

    /// A test of the store has passed, and `took` so long. The writes that it has overtaken are made again.
    pub(super) fn on_test_passed(&mut self, now: Instant, took: Duration, out: &mut VecDeque<Output>) {
        for (&pack, relay) in &mut self.0 {
            if let Stage::Writing { parts, asker: Some(_), writes: writes @ ..MAX_WRITES, since } =
                &mut relay.stage
                && now.since(*since) >= took + HEAD_START
            {
                (*writes, *since) = (*writes + 1, now);
                out.push_back(Output::Shelve { pack, is_first: false, contents: parts.clone() });
            }
        }
    }

    /// Whose packs are under way, each with how long it has waited for the store. One that has been overtaken counts as having waited for ever.
    pub(super) fn under_way(&self, now: Instant) -> Vec<(SessionId, Duration)> {
        let wait = |relay: &Relay| match relay.stage {
            Stage::Arriving { .. } => Some(Duration::ZERO),
            Stage::Writing { asker, writes: 1, since, .. } => asker.map(|_| now.since(since)),
            Stage::Writing { asker, .. } => asker.map(|_| Duration::MAX),
        };
        self.0.iter().filter_map(|(pack, relay)| Some((pack.session, wait(relay)?))).collect()
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.0.retain(|_, relay| !matches!(relay.stage, Stage::Arriving { until, .. } if until < now));
    }
}

fn is_unsaved_upload(pack: PackId, session: SessionId, state: &State) -> bool {
    (pack.shard, pack.session) == (state.id(), session)
        && !pack.is_resident()
        && state.sessions().get(session).is_some_and(|it| it.saved() < pack.whole().batch)
}
