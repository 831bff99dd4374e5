//! Whether this server's store is the one that it and the others have been writing to.
//!
//! The store must have the last [`Stamp`] that this server gave it, which the disk remembers, and no fewer of its peers' than it lacks.
//! Otherwise it has *gone back*, and counts as away until the right one returns or an operator accepts this one.
//! Nothing is written to it meanwhile, since that would hide the difference.
//!
//! A store may lose only a running server's last marks, at a power cut. That server then goes by its [`Fallback`], and writes them again.
//!
//! A server that finds only its own stamp has been writing to a copy. If it has left nothing but marks there, it *disowns* those.
//!
//! A disk that holds entries and has no stamps is from before format 8, or has lost them. It will do only until the store shows that its server has left that format.
//!
//! A disk goes on though its server writes no marks, as when the store is away for it. So it *borrows* every new stamp of a peer until it
//! has written, or has missed that one in a good store. Its next start looks for those too.

mod fallback;
pub(crate) mod files;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use deputy_proto::{ServerId, Stamp};
use deputy_store::{Store, StoreError};
use tracing::{error, warn};

use self::fallback::Fallback;
pub(crate) use self::fallback::{Needs, UNSYNCED_FOR};
use self::files::Stored;

/// What a disk borrows whose stamps are lost. It may be from any time, and no store has this.
const UNKNOWN: Stamp = Stamp::Spent(u64::MAX);
pub(crate) const LOST_STAMPS_ADVICE: &str = "it may be from another history; if the other servers serve without it, give it an empty disk, or else run `deputy accept-store`";
const MAX_BORROWED: usize = 8;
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

pub(crate) struct Stamps {
    store: Store,
    tell_clients: Box<dyn Fn(Stamp) + Send + Sync>,
    pub(crate) unsynced_for: Duration,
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
    /// The disk, if it had no stamps and it is yet to be seen whether it may do without.
    unstamped: Option<PathBuf>,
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
        self.own.iter().chain(loans).copied().collect()
    }

    fn to_save(&self) -> Stored {
        let new = self.borrowed.values().filter(|it| !self.inherited_loans.contains(it));
        let (new, old) = (new.take(MAX_BORROWED / 2), self.inherited_loans.iter());
        (self.own, new.chain(old).take(MAX_BORROWED).copied().collect())
    }
}

impl Stamps {
    pub(crate) fn new(store: Store, tell_clients: impl Fn(Stamp) + Send + Sync + 'static) -> Stamps {
        Stamps {
            store,
            tell_clients: Box::new(tell_clients),
            unsynced_for: UNSYNCED_FOR,
            state: Mutex::default(),
        }
    }

    /// After an error, every store has gone back for this disk.
    pub(crate) fn load(&self, disk: &Path) -> io::Result<()> {
        let (stored, mut state) = (files::load(disk), self.state.lock().unwrap());
        (state.own, state.inherited_loans) = stored.as_ref().map_or((None, vec![UNKNOWN]), Clone::clone);
        if !files::exist(disk) {
            (state.unstamped, state.inherited_loans) = (Some(disk.to_owned()), vec![UNKNOWN]);
        }
        state.inherited = state.own;
        self.store.expect_stamp(state.own);
        stored.map(drop)
    }

    /// Gives a disk that holds nothing yet its empty stamps.
    pub(crate) fn begin(disk: &Path) {
        if !files::exist(disk) {
            // Otherwise it has to show that it holds nothing.
            _ = files::save(disk, &Stored::default(), true);
        }
    }

    /// Until that is [settled](Self::settle_unstamped), its server must not go by the store, or ask its peers to vouch for it.
    pub(crate) fn is_unstamped(&self) -> bool {
        self.state.lock().unwrap().unstamped.is_some()
    }

    /// Unless it `may_do_without` stamps, it counts as having damaged ones. This blocks.
    pub(crate) fn settle_unstamped(&self, may_do_without: bool) {
        let Some(disk) = self.state.lock().unwrap().unstamped.clone() else { return };
        if may_do_without {
            Stamps::begin(&disk);
            self.state.lock().unwrap().inherited_loans.clear();
        } else {
            warn!("this disk has no stamps, though the store has its server's; {LOST_STAMPS_ADVICE}");
        }
        self.state.lock().unwrap().unstamped = None;
    }

    pub(crate) fn save(&self, disk: &Path) -> io::Result<()> {
        let mut state = self.state.lock().unwrap();
        if state.unstamped.is_some() {
            return Ok(());
        }
        let (stamps, saved) = (state.to_save(), state.saved.take());
        drop(state);
        if saved.as_ref() != Some(&stamps) {
            // The first stamp is synced.
            files::save(disk, &stamps, saved.is_none_or(|it| it == Stored::default()))?;
        }
        self.state.lock().unwrap().saved = Some(stamps);
        Ok(())
    }

    /// Fails if the store is away or has gone back. It blocks, and no marks may be written meanwhile.
    pub(crate) fn check(&self) -> Result<(), StoreError> {
        let mut state = self.state.lock().unwrap();
        state.unchecked_since = None;
        let heard = state.of_peers.values().filter(|(at, _)| at.elapsed() < PEER_SILENCE);
        let of_peers = Vec::from_iter(heard.map(|&(_, stamp)| stamp).take(MAX_PEERS_CHECKED));
        let of_disk = state.of_disk();
        drop(state);
        let all = [&of_peers[..], &of_disk].concat();
        let (began, found) = (Instant::now(), self.store.has_stamps(&all)?);

        let mut state = self.state.lock().unwrap();
        let missing =
            Vec::from_iter(all.into_iter().zip(found).filter(|(_, is_found)| !is_found).map(|it| it.0));
        let lacks_own = of_disk.iter().any(|it| missing.contains(it));
        let proof = missing.last().copied().filter(|_| lacks_own || 2 * missing.len() > of_peers.len());
        if state.own.is_some_and(|it| missing.contains(&it)) {
            state.own_missed_since.get_or_insert_with(Instant::now);
        } else {
            state.own_missed_since = None;
        }
        if proof.is_some() && !state.has_gone_back {
            error!("the object store has gone back, and counts as away; `deputy status` says what to do");
        }
        if proof.is_some()
            && !lacks_own
            && missing.len() >= MIN_WITNESSES
            && !self.store.has_stored_contents()
        {
            state.own = state.inherited;
            state.borrowed.retain(|_, it| missing.contains(it));
        }
        if proof.is_none() {
            state.borrowed.retain(|_, it| !missing.contains(it));
            state.fallback.on_found(began, self.unsynced_for);
        }
        state.has_gone_back = proof.is_some();
        state.is_disk_vetted |= !lacks_own;
        self.store.expect_stamp(proof.or(state.own));
        if state.has_written {
            self.announce(proof.or(state.own), &mut state);
        }
        if proof.is_none() && !state.has_failed_to_write {
            state.ahead.clear();
        }
        proof.map_or(Ok(()), |_| Err(self.store.gone_back()))
    }

    /// Goes by an earlier stamp, if the store has lost nothing that files have these `needs` of. Returns whether it has done so.
    ///
    /// It may block, and no marks may be written meanwhile.
    pub(crate) fn fall_back(&self, needs: Needs) -> bool {
        let mut state = self.state.lock().unwrap();
        state.fallback.on_needs(needs);
        let is_due = state.own_missed_since.is_some_and(|since| since.elapsed() >= FALLBACK_DELAY);
        let Some(earlier) = state.fallback.stamp().filter(|&it| is_due && state.own != Some(it)) else {
            return false;
        };
        drop(state);
        let is_found = self.store.has_stamps(&[earlier]).is_ok_and(|found| found == [true]);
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

    pub(crate) fn on_written(&self, stamp: Stamp) {
        let mut state = self.state.lock().unwrap();
        (state.own, state.has_written) = (Some(stamp), true);
        state.fallback.on_written(stamp, Instant::now());
        if std::mem::take(&mut state.has_failed_to_write) {
            state.ahead.clear();
        }
        (state.borrowed, state.inherited_loans) = Default::default();
        self.store.expect_stamp(state.own);
        self.announce(state.own, &mut state);
    }

    /// A copy that was made while the servers were stopped differs only in this, until they have written marks.
    pub(crate) fn on_tickets_counted(&self, spent: u64) {
        let mut state = self.state.lock().unwrap();
        if !state.has_written && spent > 0 {
            self.announce(Some(Stamp::Spent(spent)), &mut state);
        }
    }

    fn announce(&self, stamp: Option<Stamp>, state: &mut State) {
        if let Some(stamp) = stamp.filter(|&it| state.for_clients.replace(it) != Some(it)) {
            (self.tell_clients)(stamp);
        }
    }

    pub(crate) fn on_peers(&self, peer: ServerId, stamp: Stamp) {
        let mut state = self.state.lock().unwrap();
        if state.of_peers.insert(peer, (Instant::now(), stamp)).is_none_or(|(_, old)| old != stamp) {
            state.borrowed.insert(peer, stamp);
            state.unchecked_since.get_or_insert_with(Instant::now);
            *state.ahead.entry(peer).or_default() += 1;
        }
    }

    /// Whether a peer keeps writing to the store, while this server can't read it or write to it.
    pub(crate) fn is_left_behind(&self) -> bool {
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

    /// It blocks if there are any. A peer goes on claiming those that are not found.
    pub(crate) fn look_for_claimed(&self) {
        let mut claimed = std::mem::take(&mut self.state.lock().unwrap().claimed);
        claimed.retain(|_, stamps| self.store.has_stamps(stamps).is_ok_and(|found| !found.contains(&false)));
        self.state.lock().unwrap().confirmed.extend(claimed);
    }

    /// The disk's stamps, while the store has said nothing of them.
    pub(crate) fn unchecked(&self) -> Vec<Stamp> {
        let state = self.state.lock().unwrap();
        if state.is_disk_vetted || state.has_gone_back { Vec::new() } else { state.of_disk() }
    }

    pub(crate) fn is_check_due(&self) -> bool {
        self.state.lock().unwrap().unchecked_since.is_some_and(|since| since.elapsed() >= CHECK_INTERVAL)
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

    pub(crate) fn for_clients(&self) -> Option<Stamp> {
        self.state.lock().unwrap().for_clients
    }

    pub(crate) fn for_peers(&self) -> Option<Stamp> {
        let state = self.state.lock().unwrap();
        state.own.filter(|_| state.is_disk_vetted)
    }

    pub(crate) fn has_gone_back(&self) -> bool {
        self.state.lock().unwrap().has_gone_back
    }

    /// Until then, the disk may be from a time that a restore of the store and the other disks has given up.
    pub(crate) fn is_disk_vetted(&self) -> bool {
        self.state.lock().unwrap().is_disk_vetted
    }

    pub(crate) fn on_vouched_for(&self) {
        self.state.lock().unwrap().is_vouched_for = true;
    }

    /// Whether the store or another server has shown that the disk is from this history.
    pub(crate) fn is_disk_known(&self) -> bool {
        let state = self.state.lock().unwrap();
        state.is_disk_vetted || state.of_disk().is_empty() || state.is_vouched_for
    }

    /// A disk that is ahead of the store keeps to itself. So does one that can't find out, until another server vouches for it.
    pub(crate) fn may_hear_peers(&self) -> bool {
        let state = self.state.lock().unwrap();
        state.is_disk_vetted || (state.of_disk().is_empty() || state.is_vouched_for) && !state.has_gone_back
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::mpsc::channel;

    use deputy_cluster::Cluster;
    use deputy_proto::{PackId, Resident, Seq, SessionId, ShardId};
    use deputy_store::MarksWriter;

    use super::*;

    fn write_marks(store: &Store, server: u32) -> Stamp {
        let mut writer = MarksWriter::new(store.clone(), ServerId(server));
        writer.on_read(&store.marks(ServerId(server)).unwrap());
        writer.write("marks".into()).unwrap()
    }

    /// Server 0 writes marks to a copy of the store, does `more` there, and hears from so many `peers` that have the right one.
    fn takes_the_right_store_after_a_copy(peers: u32, more: impl FnOnce(&Store)) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::new(dir.path().join("right"), Vec::new());
        let open = |name| Store::open(&Cluster { base: dir.path().join(name), ..cluster.clone() }).unwrap();
        let run = |name| {
            let stamps = Stamps::new(open(name), drop);
            stamps.load(dir.path()).unwrap();
            stamps.check().map(|()| stamps.on_written(write_marks(&stamps.store, 0))).map(|()| stamps)
        };
        open("right").create().unwrap();
        std::fs::create_dir(dir.path().join("log")).unwrap();
        Stamps::begin(dir.path());
        run("right").unwrap().save(dir.path()).unwrap();
        assert!(
            Command::new("cp").args(["-a", "right", "copy"]).current_dir(&dir).status().unwrap().success()
        );

        let astray = run("copy").unwrap();
        more(&astray.store);
        for peer in 1..=peers {
            let never_silent = Instant::now() + 1000 * PEER_SILENCE;
            let stamp = write_marks(&open("right"), peer);
            astray.state.lock().unwrap().of_peers.insert(ServerId(peer), (never_silent, stamp));
        }
        assert_eq!(astray.check().is_ok(), peers == 0);
        astray.save(dir.path()).unwrap();
        run("right").is_ok()
    }

    /// It never looks at the store, as if that hung. The last stamp that it hears is from before the backup.
    #[test]
    fn a_disk_has_all_its_peers_stamps_without_any_word_from_the_store() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::create_dir(dir.path().join("log")).unwrap();
        Stamps::begin(dir.path());
        let store = Store::open(&Cluster::new(dir.path().to_owned(), Vec::new())).unwrap();
        store.create().unwrap();
        let (old, lost) = (write_marks(&store, 1), Stamp::Spent(7));
        let start = || {
            let stamps = Stamps::new(store.clone(), drop);
            stamps.load(dir.path()).map(|()| stamps).unwrap()
        };
        let stamps = start();
        stamps.on_peers(ServerId(2), lost);
        stamps.on_peers(ServerId(1), old);
        stamps.save(dir.path()).unwrap();
        assert_eq!(start().check(), Err(store.gone_back()));
    }

    #[test]
    fn a_server_that_has_left_only_marks_in_a_copy_takes_the_right_store_again() {
        assert!(takes_the_right_store_after_a_copy(2, |_| ()));
    }

    #[test]
    #[should_panic(expected = "known issue: it can't tell which store is the copy")]
    fn a_server_that_has_left_a_copy_before_two_others_objected_takes_the_right_store_again() {
        assert!(
            takes_the_right_store_after_a_copy(1, |_| ()),
            "known issue: it can't tell which store is the copy"
        );
    }

    #[test]
    fn a_server_that_has_shelved_bytes_in_a_copy_misses_them_in_the_right_store() {
        assert!(!takes_the_right_store_after_a_copy(2, |copy| {
            let pack = PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(1) }.resident();
            let ((done, is_durable), contents) =
                (channel(), Resident { pack, offset: 0, bytes: "saved".into() });
            copy.shelve(pack, true, vec![contents], move |it| done.send(it).unwrap());
            assert!(is_durable.recv().unwrap());
        }));
    }
}
