//! Moving resident packs to the object store, the oldest first, when they have stayed long or take much memory.
//!
//! A pack's first try has a key that readers find without a listing, and no key may be written twice. So that try belongs to
//! the leader that the pack's first batch was first sent to. No other can know whether it has been made.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Instant, PackId, Seq, SessionId};

use super::intake::Intake;
use crate::config::Policy;
use crate::entry::Command;
use crate::output::Output;
use crate::state::State;

const MAX_AT_ONCE: usize = 32;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// For each so many packs, a shard allows their usual memory once more, up to a limit.
const PACKS_PER_ALLOWANCE: usize = 8192;
const MAX_ALLOWANCES: usize = 16;
/// For each so many, they may stay their usual time once more.
const PACKS_PER_STAY: usize = 256;

impl Policy {
    /// Each pack costs the store a write and a deletion, however small it is. So many small ones get more memory and time, in which most die.
    pub(super) fn with_resident_packs(&self, packs: usize) -> Policy {
        let counted = packs.min((MAX_ALLOWANCES - 1) * PACKS_PER_ALLOWANCE);
        let raised = |bytes: usize| bytes + bytes / PACKS_PER_ALLOWANCE * counted;
        Policy {
            shelve_after: self.shelve_after.saturating_mul((1 + packs / PACKS_PER_STAY) as u32),
            shelve_above_bytes: raised(self.shelve_above_bytes),
            crowded_above_bytes: raised(self.crowded_above_bytes),
            ..*self
        }
    }
}

pub(super) struct Shelving {
    /// Being written, or written and on their way through the log.
    under_way: BTreeSet<PackId>,
    /// Those for which this leader or an earlier one may have made a try.
    tried: BTreeSet<PackId>,
    /// The last batch that each session has sent to an era before this one. That may have shelved the packs that they begin.
    sent_before: BTreeMap<SessionId, Seq>,
    paused_until: Instant,
}

impl Shelving {
    pub(super) fn new(state: &State) -> Shelving {
        let inherited = state.residents().by_closing().map(|(pack, ..)| pack);
        Shelving {
            under_way: BTreeSet::new(),
            tried: inherited.filter(|_| !probe::planted(Bug::ShelveUnderUsedKey)).collect(),
            sent_before: BTreeMap::new(),
            paused_until: Instant::default(),
        }
    }

    pub(super) fn on_sent_before(&mut self, session: SessionId, through: Seq) {
        let last = self.sent_before.entry(session).or_default();
        *last = through.max(*last);
    }

    /// Returns whether it waits for a pack to close, which takes the log's time.
    pub(super) fn tick(
        &mut self,
        now: Instant,
        (state, policy): (&State, &Policy),
        intake: &mut Intake,
        out: &mut VecDeque<Output>,
    ) -> bool {
        let residents = state.residents();
        self.under_way.retain(|&pack| residents.has(pack));
        self.tried.retain(|&pack| residents.has(pack));
        self.sent_before
            .retain(|&session, _| state.sessions().is_live(session) || residents.has_any_of(session));
        let mut staying_bytes = residents.memory_bytes();
        for (pack, closes_at, bytes) in residents.by_closing() {
            let closes_at = if probe::planted(Bug::ShelveOpenPack) { Instant::default() } else { closes_at };
            let is_due = closes_at + policy.shelve_after <= now || staying_bytes > policy.shelve_above_bytes;
            if !is_due || self.under_way.len() >= MAX_AT_ONCE || now < self.paused_until {
                break;
            }
            if state.time() < closes_at {
                return closes_at <= now;
            }
            staying_bytes -= bytes;
            if self.under_way.insert(pack) {
                match state.resident_contents(pack) {
                    contents if contents.is_empty() => intake.push(Command::Shelved(pack)),
                    contents => {
                        let is_resent = self.sent_before.get(&pack.session) >= Some(&pack.whole().batch);
                        let is_first = self.tried.insert(pack) && !is_resent;
                        out.push_back(Output::Shelve { pack, is_first, contents })
                    }
                }
            }
        }
        false
    }

    /// The write may have been an earlier leader's, which is as good.
    pub(super) fn on_written(&mut self, now: Instant, pack: PackId, is_durable: bool, intake: &mut Intake) {
        if is_durable {
            probe::reached("shelved a resident pack");
            intake.push(Command::Shelved(pack));
        } else {
            self.under_way.remove(&pack);
            self.paused_until = now + PAUSE_AFTER_FAILURE;
        }
    }
}
