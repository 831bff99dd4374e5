//! Moving resident packs to the object store, the oldest first, when they have stayed long or take much memory.
//!
//! A pack's first try has a key that readers find without a listing, and no key may be written twice. So that try belongs to
//! the leader that the pack's first batch was first sent to. No other can know whether it has been made.
//!
//! While there are many packs, the small ones go together as a bundle, which is named for the leader that writes it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Format, Instant, PackId, Resident, Seq, SessionId, ShardId};

use super::intake::Intake;
use crate::config::Policy;
use crate::entry::Command;
use crate::output::Output;
use crate::state::State;

const MAX_AT_ONCE: usize = 32;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// The most memory of a pack that goes into a bundle, and of all packs in one.
const SMALL_PACK_BYTES: usize = 64 << 10;
const MAX_BUNDLE_BYTES: usize = 8 << 20;

/// For each so many packs, a shard allows their usual memory once more, up to a limit.
const PACKS_PER_ALLOWANCE: usize = 8192;
const MAX_ALLOWANCES: usize = 16;
/// Shelving begins at so many. The rest are for open packs, and for an outage of the store.
const MAX_STAYING_ALLOWANCES: usize = 4;
/// For each so many, they may stay their usual time once more.
const PACKS_PER_STAY: usize = 256;

impl Policy {
    /// Many small packs get more memory and time, in which most die.
    pub(super) fn with_resident_packs(&self, packs: usize) -> Policy {
        let raised = |bytes: usize, most: usize| {
            bytes + bytes / PACKS_PER_ALLOWANCE * packs.min((most - 1) * PACKS_PER_ALLOWANCE)
        };
        Policy {
            shelve_after: self.shelve_after.saturating_mul((1 + packs / PACKS_PER_STAY) as u32),
            shelve_above_bytes: raised(self.shelve_above_bytes, MAX_STAYING_ALLOWANCES),
            crowded_above_bytes: raised(self.crowded_above_bytes, MAX_ALLOWANCES),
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
    /// The leader's number, and that of its next bundle.
    next_bundle: Option<(u32, u32)>,
    shard: ShardId,
    /// Being written, or on its way through the log.
    bundle: Option<Bundle>,
}

struct Bundle {
    name: PackId,
    /// The offset and the length of each part.
    packs: Vec<(PackId, Vec<(u32, u32)>)>,
}

impl Shelving {
    pub(super) fn new(state: &State) -> Shelving {
        let inherited = state.residents().by_closing().map(|(pack, ..)| pack);
        Shelving {
            under_way: BTreeSet::new(),
            tried: inherited.filter(|_| !probe::planted(Bug::ShelveUnderUsedKey)).collect(),
            sent_before: BTreeMap::new(),
            paused_until: Instant::default(),
            next_bundle: None,
            shard: ShardId(0),
            bundle: None,
        }
    }

    /// Call once the leader's first entry is applied. Another history with the same leader's number begins somewhere else.
    pub(super) fn name_bundles(&mut self, shard: ShardId, state: &State) {
        let base = state.private_pack_base().0;
        let first = 1 + (base % u64::from(PackId::BUNDLES_PER_LEADER / 2 - 1)) as u32;
        let leader = u32::try_from(state.recalls().leader_number()).ok();
        (self.shard, self.next_bundle) = (shard, self.next_bundle.or(leader.map(|leader| (leader, first))));
    }

    /// The name of the next, if small packs are to go in bundles.
    fn bundle_name(&self, state: &State, policy: &Policy) -> Option<PackId> {
        let (leader, number) = self.next_bundle.filter(|&(_, it)| it < PackId::BUNDLES_PER_LEADER)?;
        let name = PackId::bundle(self.shard, leader, number);
        let are_many = state.residents().count() >= policy.bundle_from_packs;
        (are_many && state.format() >= Format::V10 && state.may_yet_fill(name)).then_some(name)
    }

    /// It takes the oldest small packs that are closed, due or not.
    fn start_bundle(&mut self, name: PackId, state: &State, out: &mut VecDeque<Output>) {
        let (mut packs, mut bytes, mut room) = (Vec::new(), Vec::new(), MAX_BUNDLE_BYTES);
        let closed =
            state.residents().by_closing().take_while(|&(_, closes_at, _)| closes_at <= state.time());
        for (pack, _, memory) in closed.filter(|&(.., memory)| memory <= SMALL_PACK_BYTES) {
            let Some(left) = room.checked_sub(memory) else { break };
            let parts = state.live_parts(pack).inspect(|(_, part)| bytes.extend_from_slice(part));
            packs.push((pack, parts.map(|(offset, part)| (offset, part.len() as u32)).collect()));
            room = left;
        }
        self.next_bundle = self.next_bundle.map(|(leader, number)| (leader, number + 1));
        self.bundle = Some(Bundle { name, packs });
        let contents = vec![Resident { pack: name, offset: 0, bytes: bytes.into() }];
        out.push_back(Output::Shelve { pack: name, is_first: true, contents });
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
        // A new leader may have inherited very many.
        if self.tried.len() > 2 * residents.count() {
            self.tried.retain(|&pack| residents.has(pack));
        }
        self.bundle.take_if(|bundle| !state.may_yet_fill(bundle.name));
        let bundle_name = self.bundle_name(state, policy);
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
            if let Some(name) = bundle_name.filter(|_| bytes <= SMALL_PACK_BYTES) {
                if self.bundle.is_some() {
                    continue;
                } else if state.live_parts(pack).next().is_some() {
                    self.start_bundle(name, state, out);
                    continue;
                }
            }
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

    /// The write may have been an earlier leader's, which is as good unless it was of a bundle.
    pub(super) fn on_written(&mut self, now: Instant, pack: PackId, is_durable: bool, intake: &mut Intake) {
        if pack.is_bundle() {
            let Some(bundle) = self.bundle.as_mut().filter(|bundle| bundle.name == pack) else { return };
            let mut packs = std::mem::take(&mut bundle.packs);
            if is_durable {
                probe::reached("shelved a bundle");
            } else {
                probe::reached("failed to shelve a bundle");
                packs.clear();
                self.paused_until = now + PAUSE_AFTER_FAILURE;
            }
            intake.push(Command::Bundled { bundle: pack, packs });
        } else if is_durable {
            probe::reached("shelved a resident pack");
            intake.push(Command::Shelved(pack));
        } else {
            self.under_way.remove(&pack);
            self.paused_until = now + PAUSE_AFTER_FAILURE;
        }
    }
}
