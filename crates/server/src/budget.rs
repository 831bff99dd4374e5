//! The server's bounds on clients as a whole: how many may connect, and how many bytes may wait for them.
//!
//! Partly read requests, requests held for a full shard and unwritten replies all count. Past half of the
//! budget, nobody who has requests held is read from. Past all of it, the greediest connections are ended.
//! What is unwritten on trunks counts too. Those may take only half of the budget, so that they alone end no client's connection.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use deputy_proto::Refusal;

/// Bytes are counted in whole units, so that small messages never touch the shared counter.
/// What a connection may hold uncounted is bounded by the number of connections.
const UNIT_BYTES: usize = 16 << 10;
/// However large the budget is.
const MAX_TRUNK_BYTES: usize = 256 << 20;

pub(crate) struct Budget {
    max_connections: usize,
    max_bytes: usize,
    connections: AtomicUsize,
    /// They take no descriptor, and their homes bound their number.
    guests: AtomicUsize,
    bytes: AtomicUsize,
    trunks: AtomicUsize,
    /// Their part of `bytes`.
    trunk_bytes: AtomicUsize,
}

impl Budget {
    pub(crate) fn new(max_connections: usize, max_bytes: usize) -> Arc<Budget> {
        Arc::new(Budget {
            max_connections,
            max_bytes,
            connections: 0.into(),
            guests: 0.into(),
            bytes: 0.into(),
            trunks: 0.into(),
            trunk_bytes: 0.into(),
        })
    }

    pub(crate) fn reserve(self: &Arc<Budget>) -> Result<Reservation, Refusal> {
        self.connections
            .fetch_update(Relaxed, Relaxed, |taken| (taken < self.max_connections).then_some(taken + 1))
            .map(|_| Reservation { budget: self.clone(), bytes: 0, is_guest: false })
            .map_err(|taken| Refusal::Limit(format!("this server has {taken} client connections already")))
    }

    pub(crate) fn reserve_for_guest(self: &Arc<Budget>) -> Reservation {
        self.guests.fetch_add(1, Relaxed);
        Reservation { budget: self.clone(), bytes: 0, is_guest: true }
    }

    pub(crate) fn reserve_for_trunk(self: &Arc<Budget>) -> TrunkReservation {
        self.trunks.fetch_add(1, Relaxed);
        TrunkReservation { budget: self.clone(), bytes: 0 }
    }

    pub(crate) fn max_connections(&self) -> usize {
        self.max_connections
    }

    pub(crate) fn connections(&self) -> usize {
        self.connections.load(Relaxed)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub(crate) fn is_tight(&self) -> bool {
        self.bytes() > self.max_bytes / 2
    }

    /// While the budget is overdrawn: a number of bytes that some connection must be over.
    pub(crate) fn overdrawn_share(&self) -> Option<usize> {
        (self.bytes() > self.max_bytes)
            .then(|| self.max_bytes / (self.connections() + self.guests.load(Relaxed)).max(1))
    }
}

/// One connection's part of the budget, which goes back when it is dropped.
pub(crate) struct Reservation {
    budget: Arc<Budget>,
    bytes: usize,
    is_guest: bool,
}

impl Reservation {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn charge(&mut self, bytes: usize) {
        let bytes = bytes - bytes % UNIT_BYTES;
        if bytes != self.bytes {
            self.budget.bytes.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
            self.bytes = bytes;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.charge(0);
        if self.is_guest { &self.budget.guests } else { &self.budget.connections }.fetch_sub(1, Relaxed);
    }
}

/// The same for a trunk.
pub(crate) struct TrunkReservation {
    budget: Arc<Budget>,
    bytes: usize,
}

impl TrunkReservation {
    pub(crate) fn charge(&mut self, bytes: usize) {
        let bytes = bytes - bytes % UNIT_BYTES;
        if bytes != self.bytes {
            for sum in [&self.budget.bytes, &self.budget.trunk_bytes] {
                sum.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
            }
            self.bytes = bytes;
        }
    }

    /// It must take no more long requests.
    pub(crate) fn is_clogged(&self) -> bool {
        self.is_over_part(4)
    }

    /// It must be given up.
    pub(crate) fn is_overdrawn(&self) -> bool {
        self.is_over_part(1)
    }

    /// Of what it may have. A trunk may take more than an equal share while the others leave room.
    fn is_over_part(&self, parts: usize) -> bool {
        let Budget { max_bytes, trunks, trunk_bytes, .. } = &*self.budget;
        let of_all = max_bytes / 2 / parts;
        self.bytes > MAX_TRUNK_BYTES / parts
            || self.bytes > 0
                && trunk_bytes.load(Relaxed) > of_all
                && self.bytes > of_all / trunks.load(Relaxed)
    }
}

impl Drop for TrunkReservation {
    fn drop(&mut self) {
        self.charge(0);
        self.budget.trunks.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::ServerId;

    use super::*;
    use crate::settings::Settings;

    #[test]
    fn replies_that_take_all_of_a_servers_memory_overdraw_its_budget() {
        let settings = Settings { memory_bytes: Some(512 << 20), ..Settings::new(ServerId(0), "".into()) };
        let budget = Budget::new(settings.max_connections, settings.buffer_bytes(u64::MAX));
        let mut listers = Vec::from_iter((0..8).map(|_| budget.reserve().unwrap()));
        listers.iter_mut().for_each(|lister| lister.charge(80 << 20));
        assert!(budget.overdrawn_share().is_some());
    }

    #[test]
    fn stuck_trunks_together_take_half_of_the_budget_and_end_no_other() {
        let budget = Budget::new(1, 128 << 20);
        let mut quiet = budget.reserve_for_trunk();
        quiet.charge(1 << 20);
        let mut stuck = Vec::from_iter((0..7).map(|_| budget.reserve_for_trunk()));
        for mebibytes in 1.. {
            stuck.retain_mut(|trunk| {
                let was_clogged = trunk.is_clogged();
                trunk.charge(mebibytes << 20);
                assert!(was_clogged || !trunk.is_overdrawn());
                !trunk.is_overdrawn()
            });
            assert!(budget.bytes() <= 64 << 20 && !quiet.is_clogged());
            if stuck.is_empty() {
                break;
            }
        }
        assert_eq!(budget.bytes(), 1 << 20);
    }
}
