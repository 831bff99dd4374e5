//! Whether this replica's state is the same as the others', by the digests that each takes at marks in the log.
//!
//! A digest does not say who is right. So a replica may go on only if its own is the commonest. It stops at once if most voters
//! share another, and otherwise when no further digest has broken the tie in time. One that was outvoted notes that on its disk,
//! and after a restart it follows, but does not lead until it has agreed with most.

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

    /// At the last comparison, how many replicas had this one's digest, and how many the commonest other.
    fn tally(&self) -> Option<(usize, usize)> {
        let Comparison { own, others, .. } = self.latest.iter().find(|it| !it.others.is_empty())?;
        let holders = |digest: &u64| others.values().filter(|it| *it == digest).count();
        Some((holders(own) + 1, others.values().filter(|it| *it != own).map(holders).max().unwrap_or(0)))
    }

    /// Whether most voters shared another digest than this replica's. `None` if they shared none.
    pub(crate) fn is_outvoted(&self, members: &Membership) -> Option<bool> {
        let (own, rivals) = self.tally()?;
        (own != rivals && own.max(rivals) >= members.majority()).then_some(rivals > own)
    }

    pub(crate) fn must_stop(&mut self, tick: u64, members: &Membership) -> bool {
        if self.tally().is_none_or(|(own, rivals)| own > rivals) {
            self.tied_since = None;
            return false;
        }
        self.is_outvoted(members) == Some(true) || tick - *self.tied_since.get_or_insert(tick) >= TIE_TICKS
    }
}
