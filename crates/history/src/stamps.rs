//! Whether this server's store is the one that it and the others have been writing to.
//!
//! The store must have the last [`Stamp`] that this server gave it, which the disk remembers, and no fewer of its peers' than it lacks.
//! Otherwise it has *gone back*, and counts as away until the right one returns or an operator accepts this one.
//! Nothing is written to it meanwhile, since that would hide the difference.
//!
//! A store may lose only a running server's last marks, at a power cut. That server then goes by its fallback, and writes them again.
//!
//! A server that finds only its own stamp has been writing to a copy. If it has left nothing but marks there, it *disowns* those.
//!
//! A disk that holds entries and has no stamps is from before format 8, or has lost them. It will do only until the store shows that its server has left that format.
//!
//! A disk goes on though its server writes no marks, as when the store is away for it. So it *borrows* every new stamp of a peer until it
//! has written, or has missed that one in a good store. Its next start looks for those too.

mod fallback;

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use deputy_proto::probe::{Guard, lacks};
use deputy_proto::{Instant, ServerId, Stamp};
use tracing::{error, warn};

use self::fallback::Fallback;
pub(crate) use self::fallback::Needs;
pub use self::fallback::UNSYNCED_FOR;
use crate::host::Host;

/// What a disk borrows whose stamps are lost. It may be from any time, and no store has this.
const UNKNOWN: Stamp = Stamp::Spent(u64::MAX);
const LOST_STAMPS_ADVICE: &str = "it may be from another history; if the other servers serve without it, give it an empty disk, or else run `deputy accept-store`";
pub const MAX_BORROWED: usize = 8;
/// Peers repeat theirs many times within this.
const PEER_SILENCE: Duration = Duration::from_secs(1);
/// Each costs a request before every write of marks.
const MAX_PEERS_CHECKED: usize = 4;
/// So many peers outweigh this server.
const MIN_WITNESSES: usize = 2;
/// Longer than between two writes of marks, each of which checks too.
const CHECK_INTERVAL: Duration = Duration::from_millis(1500);
/// Marks are written once a second at most, so a check is long overdue after so many of one peer.
const MARKS_AHEAD: u32 = 4;
/// A batch whose pack the store has lost with the marks is given this long to be applied.
const FALLBACK_DELAY: Duration = Duration::from_secs(2);

/// What a disk keeps: its server's own stamp, and those that it has borrowed.
pub type Stored = (Option<Stamp>, Vec<Stamp>);

/// What a server finds on its disk as it starts.
#[derive(Clone, Debug, PartialEq)]
pub enum OnDisk {
    Sound(Stored),
    /// Every store has gone back for such a disk.
    Damaged,
    Missing,
}

/// One server's stamps, and what it knows of its peers'. Its plain methods never wait for the store.
pub struct Stamps {
    unsynced_for: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    own: Option<Stamp>,
    /// Since when every check has missed it.
    own_missed_since: Option<Instant>,
    fallback: Fallback,
    borrowed: BTreeMap<ServerId, Stamp>,
    /// What the disk has, if this process has put that there.
    saved: Option<Stored>,
    /// What it had at the start, of its own and borrowed.
    inherited: Option<Stamp>,
    inherited_loans: Vec<Stamp>,
    /// The disk had no stamps, and it is yet to be seen whether it may do without.
    is_unstamped: bool,
    has_written: bool,
    /// Since when a peer has had a stamp that has not been looked for.
    unchecked_since: Option<Instant>,
    of_peers: BTreeMap<ServerId, (Instant, Stamp)>,
    /// How many new ones each has had since the last check that passed, or since this server's writes began to fail.
    ahead: BTreeMap<ServerId, u32>,
    has_failed_to_write: bool,
    /// Those of peers that can't reach the store: to be looked for, and found.
    claimed: BTreeMap<ServerId, Vec<Stamp>>,
    confirmed: BTreeMap<ServerId, Vec<Stamp>>,
    for_clients: Option<Stamp>,
    /// Another server has said that the disk is from its history.
    is_vouched_for: bool,
    /// The store has been seen to have all that the disk remembered at the start.
    is_disk_vetted: bool,
    has_gone_back: bool,
}

impl State {
    /// Those that the store must have.
    fn of_disk(&self) -> Vec<Stamp> {
        let loans = self.inherited_loans.iter().filter(|_| !self.is_disk_vetted);
        self.own.iter().filter(|_| !lacks(Guard::OwnStamp)).chain(loans).copied().collect()
    }

    fn to_save(&self) -> Stored {
        let new = self
            .borrowed
            .values()
            .filter(|it| !self.inherited_loans.contains(it) && !lacks(Guard::Borrowing));
        let (new, old) = (new.take(MAX_BORROWED / 2), self.inherited_loans.iter());
        (self.own, new.chain(old).take(MAX_BORROWED).copied().collect())
    }
}

impl Stamps {
    /// A store may lose what it has had for less than `unsynced_for`. That is [`UNSYNCED_FOR`], except in tests.
    pub fn new(on_disk: OnDisk, unsynced_for: Duration) -> Stamps {
        if on_disk == OnDisk::Damaged {
            warn!("this disk's stamps are damaged; {LOST_STAMPS_ADVICE}");
        }
        let is_unstamped = on_disk == OnDisk::Missing;
        let (own, inherited_loans) = match on_disk {
            OnDisk::Sound(stored) => stored,
            OnDisk::Damaged if lacks(Guard::DamagedStamps) => Stored::default(),
            OnDisk::Damaged | OnDisk::Missing => (None, vec![UNKNOWN]),
        };
        let state = State { own, inherited: own, inherited_loans, is_unstamped, ..State::default() };
        Stamps { unsynced_for, state: state.into() }
    }

    pub(crate) fn own(&self) -> Option<Stamp> {
        self.state.lock().unwrap().own
    }

    /// Until that is [settled](Self::settle_unstamped), its server must not go by the store, or ask its peers to vouch for it.
    pub(crate) fn is_unstamped(&self) -> bool {
        self.state.lock().unwrap().is_unstamped
    }

    /// Unless it `may_do_without` stamps, it counts as having damaged ones.
    pub(crate) fn settle_unstamped(&self, host: &impl Host, may_do_without: bool) {
        if may_do_without {
            host.begin_stamps();
            self.state.lock().unwrap().inherited_loans.clear();
        } else {
            warn!("this disk has no stamps, though the store has its server's; {LOST_STAMPS_ADVICE}");
        }
        self.state.lock().unwrap().is_unstamped = false;
    }

    /// What the disk should have and lacks, and whether that must be synced, as the first stamp is. An older stamp is still true.
    pub fn unsaved(&self) -> Option<(Stored, bool)> {
        let mut state = self.state.lock().unwrap();
        let stamps = state.to_save();
        let is_due = !state.is_unstamped && state.saved.as_ref() != Some(&stamps);
        is_due.then(|| (stamps, state.saved.take().is_none_or(|it| it == Stored::default())))
    }

    pub fn on_saved(&self, stamps: Stored) {
        self.state.lock().unwrap().saved = Some(stamps);
    }

    /// Fails if the store is away or has gone back. No marks may be written meanwhile.
    pub(crate) async fn check<H: Host>(&self, host: &H) -> Result<(), H::Error> {
        let began = host.now();
        let (of_peers, of_disk) = {
            let mut state = self.state.lock().unwrap();
            state.unchecked_since = None;
            let heard = state.of_peers.values().filter(|(at, _)| began.since(*at) < PEER_SILENCE);
            let heard = heard.filter(|_| !lacks(Guard::PeersStamps));
            (Vec::from_iter(heard.map(|&(_, stamp)| stamp).take(MAX_PEERS_CHECKED)), state.of_disk())
        };
        let all = [&of_peers[..], &of_disk].concat();
        let found = host.has_stamps(&all).await?;

        let mut state = self.state.lock().unwrap();
        let missing =
            Vec::from_iter(all.into_iter().zip(found).filter(|(_, is_found)| !is_found).map(|it| it.0));
        let lacks_own = of_disk.iter().any(|it| missing.contains(it));
        let proof = missing.last().copied().filter(|_| lacks_own || 2 * missing.len() > of_peers.len());
        if state.own.is_some_and(|it| missing.contains(&it)) {
            state.own_missed_since.get_or_insert(host.now());
        } else {
            state.own_missed_since = None;
        }
        if proof.is_some() && !state.has_gone_back {
            error!("the object store has gone back, and counts as away; `deputy status` says what to do");
        }
        if proof.is_some() && !lacks_own && missing.len() >= MIN_WITNESSES && !host.has_stored_contents() {
            state.own = state.inherited;
            state.borrowed.retain(|_, it| missing.contains(it));
        }
        if proof.is_none() {
            state.borrowed.retain(|_, it| !missing.contains(it));
            state.fallback.on_found(
                began,
                if lacks(Guard::FallbackIsRecent) { Duration::MAX } else { self.unsynced_for },
            );
        }
        state.has_gone_back = proof.is_some();
        state.is_disk_vetted |= !lacks_own;
        host.expect_stamp(proof.or(state.own));
        if state.has_written {
            Self::announce(host, proof.or(state.own), &mut state);
        }
        if proof.is_none() && !state.has_failed_to_write {
            state.ahead.clear();
        }
        proof.map_or(Ok(()), |_| Err(host.gone_back()))
    }

    /// Goes by an earlier stamp, if the store has lost nothing that files have these `needs` of. Returns whether it has done so.
    ///
    /// No marks may be written meanwhile.
    pub(crate) async fn fall_back(&self, host: &impl Host, needs: Needs) -> bool {
        let earlier = {
            let mut state = self.state.lock().unwrap();
            state.fallback.on_needs(needs);
            let is_due =
                state.own_missed_since.is_some_and(|since| host.now().since(since) >= FALLBACK_DELAY);
            state.fallback.stamp().filter(|&it| is_due && state.own != Some(it))
        };
        let Some(earlier) = earlier else { return false };
        let is_found = host.has_stamps(&[earlier]).await.is_ok_and(|found| found == [true]);
        if is_found {
            warn!(
                "the object store has lost only this server's last marks, so it is used again; it does not keep all that it confirms"
            );
            let mut state = self.state.lock().unwrap();
            (state.own, state.own_missed_since) = (Some(earlier), None);
        }
        is_found
    }

    pub(crate) fn on_failed_write(&self) {
        self.state.lock().unwrap().has_failed_to_write = true;
    }

    pub(crate) fn on_written(&self, host: &impl Host, stamp: Stamp) {
        let mut state = self.state.lock().unwrap();
        (state.own, state.has_written) = (Some(stamp), true);
        state.fallback.on_written(stamp, host.now());
        if std::mem::take(&mut state.has_failed_to_write) {
            state.ahead.clear();
        }
        (state.borrowed, state.inherited_loans) = Default::default();
        host.expect_stamp(state.own);
        Self::announce(host, state.own, &mut state);
    }

    /// A copy that was made while the servers were stopped differs only in this, until they have written marks.
    pub(crate) fn on_tickets_counted(&self, host: &impl Host, spent: u64) {
        let mut state = self.state.lock().unwrap();
        if !state.has_written && spent > 0 {
            Self::announce(host, Some(Stamp::Spent(spent)), &mut state);
        }
    }

    fn announce(host: &impl Host, stamp: Option<Stamp>, state: &mut State) {
        if let Some(stamp) = stamp.filter(|&it| state.for_clients.replace(it) != Some(it)) {
            host.tell_clients(stamp);
        }
    }

    pub fn on_peers(&self, now: Instant, peer: ServerId, stamp: Stamp) {
        let mut state = self.state.lock().unwrap();
        if state.of_peers.insert(peer, (now, stamp)).is_none_or(|(_, old)| old != stamp) {
            state.borrowed.insert(peer, stamp);
            state.unchecked_since.get_or_insert(now);
            *state.ahead.entry(peer).or_default() += 1;
        }
    }

    /// Whether a peer keeps writing to the store, while this server can't read it or write to it.
    pub fn is_left_behind(&self) -> bool {
        self.state.lock().unwrap().ahead.values().any(|&count| count >= MARKS_AHEAD)
    }

    /// Whether the store has been seen to have those stamps. Otherwise they will be looked for.
    pub(crate) fn on_claimed(&self, peer: ServerId, stamps: &[Stamp]) -> bool {
        let mut state = self.state.lock().unwrap();
        let is_confirmed = stamps.is_empty() || state.confirmed.get(&peer).is_some_and(|it| it == stamps);
        if !is_confirmed && stamps.len() <= MAX_BORROWED + 1 {
            state.claimed.insert(peer, stamps.to_vec());
        }
        is_confirmed
    }

    /// A peer goes on claiming those that are not found.
    pub(crate) async fn look_for_claimed(&self, host: &impl Host) {
        let claimed = std::mem::take(&mut self.state.lock().unwrap().claimed);
        for (peer, stamps) in claimed {
            if host.has_stamps(&stamps).await.is_ok_and(|found| !found.contains(&false)) {
                self.state.lock().unwrap().confirmed.insert(peer, stamps);
            }
        }
    }

    /// The disk's stamps, while the store has said nothing of them.
    pub(crate) fn unchecked(&self) -> Vec<Stamp> {
        let state = self.state.lock().unwrap();
        if state.is_disk_vetted || state.has_gone_back { Vec::new() } else { state.of_disk() }
    }

    pub(crate) fn is_check_due(&self, now: Instant) -> bool {
        self.state.lock().unwrap().unchecked_since.is_some_and(|since| now.since(since) >= CHECK_INTERVAL)
    }

    /// An operator gives up what the store has lost.
    pub(crate) fn accept(&self) {
        let mut state = self.state.lock().unwrap();
        if state.has_gone_back {
            warn!("an operator has accepted a store that has gone back");
            (state.own, state.inherited, state.borrowed, state.inherited_loans) = Default::default();
            state.fallback = Fallback::default();
        }
    }

    pub fn for_clients(&self) -> Option<Stamp> {
        self.state.lock().unwrap().for_clients
    }

    pub fn for_peers(&self) -> Option<Stamp> {
        let state = self.state.lock().unwrap();
        state.own.filter(|_| state.is_disk_vetted)
    }

    pub fn has_gone_back(&self) -> bool {
        self.state.lock().unwrap().has_gone_back
    }

    /// Until then, the disk may be from a time that a restore of the store and the other disks has given up.
    pub fn is_disk_vetted(&self) -> bool {
        self.state.lock().unwrap().is_disk_vetted
    }

    pub fn on_vouched_for(&self) {
        self.state.lock().unwrap().is_vouched_for = true;
    }

    /// Whether the store or another server has shown that the disk is from this history.
    pub fn is_disk_known(&self) -> bool {
        let state = self.state.lock().unwrap();
        state.is_disk_vetted || state.of_disk().is_empty() || state.is_vouched_for
    }

    /// A disk that is ahead of the store keeps to itself. So does one that can't find out, until another server vouches for it.
    pub fn may_hear_peers(&self) -> bool {
        let state = self.state.lock().unwrap();
        state.is_disk_vetted
            || lacks(Guard::Deafness)
            || (state.of_disk().is_empty() || state.is_vouched_for) && !state.has_gone_back
    }
}
