//! Keeps the batches that nobody waits for until the leader's next heartbeat, so that they share two entries.
//!
//! A *trickle* is a small batch or handback that comes right behind its session's routine renewal. A mount that changes little sends all its
//! batches that way, and follows one with a mark as soon as anybody waits for it. Each would otherwise cost two commits.
//!
//! The leader sees nothing of a trickle until it is released, and nothing from the same connection passes it. So keeping it is no
//! different from a delay in the network.

use std::collections::BTreeMap;
use std::mem::{replace, take};

use deputy_proto::{Handback, Principal, Request, probe};

use crate::output::ConnId;

/// So many between two heartbeats make a crowd. With fewer, waiting would spare no entry.
const CROWD: usize = 2;
/// A larger batch is worth its own entries.
const MAX_BATCH_BYTES: usize = 4096;
const MAX_KEPT: usize = 1024;

pub(crate) type Trickle = (Principal, Request);

#[derive(Default)]
pub(crate) struct Trickles {
    /// Where the latest request came from, if it was a routine renewal.
    renewing: Option<ConnId>,
    /// Since the last heartbeat.
    count: usize,
    is_crowd: bool,
    kept: BTreeMap<ConnId, Trickle>,
}

impl Trickles {
    /// Call with every request, once its connection's trickle has been [released](Self::release). Returns it, unless it is kept.
    /// `may_wait` says whether the renewal on that connection still waits, and its session has no recall.
    pub(crate) fn offer(
        &mut self,
        (conn, who): (ConnId, Principal),
        request: Request,
        may_wait: impl FnOnce() -> bool,
    ) -> Option<Request> {
        let renewing = matches!(request, Request::RoutineRenew { .. }).then_some(conn);
        let follows_renewal = replace(&mut self.renewing, renewing) == Some(conn);
        let (Request::Batch(batch) | Request::Handback(Handback { batch, .. })) = &request else {
            return Some(request);
        };
        let is_trickle = follows_renewal && batch.records.len() <= MAX_BATCH_BYTES && may_wait();
        self.count += usize::from(is_trickle);
        if !is_trickle || !self.is_crowd || self.kept.len() == MAX_KEPT {
            return Some(request);
        }
        probe::reached("kept a trickle for the next heartbeat");
        self.kept.insert(conn, (who, request));
        None
    }

    pub(crate) fn release(&mut self, conn: ConnId) -> Option<Trickle> {
        self.kept.remove(&conn)
    }

    /// Releases all.
    pub(crate) fn on_heartbeat(&mut self) -> BTreeMap<ConnId, Trickle> {
        self.is_crowd = take(&mut self.count) >= CROWD;
        take(&mut self.kept)
    }
}
