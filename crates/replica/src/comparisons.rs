//! Whether this replica's state is the same as the others', by the digests that each takes at marks in the log.
//!
//! A digest does not say who is right. So a replica may go on only if its own is the commonest. It stops at once if most voters
//! share another, and otherwise when no further digest has broken the tie in time.

use std::collections::{BTreeMap, VecDeque};

use deputy_proto::ServerId;

use crate::membership::Membership;

/// A replica that was busy may have missed one.
const MARKS_KEPT: usize = 4;
/// A replica whose server has not begun a digest within half of this takes none.
const TIE_TICKS: u64 = 1200;

#[derive(Default)]
pub(crate) struct Comparisons {
    /// Newest first.
    latest: VecDeque<Comparison>,
    tied_since: Option<u64>,
}

struct Comparison {
    mark: u64,
    own: u64,
    /// They count even after their servers have restarted or died.
    others: BTreeMap<ServerId, u64>,
}

impl Comparisons {
    pub(crate) fn on_own(&mut self, mark: u64, own: u64) {
        self.latest.push_front(Comparison { mark, own, others: BTreeMap::new() });
        self.latest.truncate(MARKS_KEPT);
    }

    /// Each mark with its digest, newest first.
    pub(crate) fn own(&self) -> Vec<(u64, u64)> {
        self.latest.iter().map(|it| (it.mark, it.own)).collect()
    }

    pub(crate) fn on_peers(&mut self, server: ServerId, digests: &[(u64, u64)]) {
        for comparison in &mut self.latest {
            let theirs = digests.iter().find(|(mark, _)| *mark == comparison.mark);
            comparison.others.extend(theirs.map(|&(_, digest)| (server, digest)));
        }
    }

    /// Whether `server` differed from this replica when they were last compared.
    pub(crate) fn has_differed(&self, server: ServerId) -> bool {
        self.latest.iter().find_map(|it| Some(*it.others.get(&server)? != it.own)) == Some(true)
    }

    pub(crate) fn must_stop(&mut self, tick: u64, members: &Membership) -> bool {
        let Some(Comparison { own, others, .. }) = self.latest.iter().find(|it| !it.others.is_empty()) else {
            return false;
        };
        let holders = |digest: &u64| others.values().filter(|it| *it == digest).count();
        let rivals = others.values().filter(|it| *it != own).map(holders).max().unwrap_or(0);
        if holders(own) >= rivals {
            self.tied_since = None;
            return false;
        }
        rivals >= members.majority().max(2) || tick - *self.tied_since.get_or_insert(tick) >= TIE_TICKS
    }
}
