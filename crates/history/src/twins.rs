//! Finding out whether a *twin* runs: another process with this server's id and store, such as the one whose backup this is.
//!
//! Each server keeps two beacons in the store, named for its *site*. One that finds those of another site deletes one, which even a
//! full store allows, and waits to see whether it is replaced. Until then it starts no shard from the disks alone.
//!
//! A twin that is cut off from the store gives no answer, and may serve until its store lease ends. So that is outwaited too, even after
//! a reboot, which nothing tells from the start of a clone. A server that has been asked renews that lease only once it has answered.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use deputy_proto::probe::{Guard, lacks};
use deputy_proto::{Instant, ServerId, Site};
use deputy_replica::{Mark, Role, Status, outlasting};
use serde::{Deserialize, Serialize};
use tracing::{debug, error};

use crate::host::Host;

const BEACONS: usize = 2;
/// Between two looks of a server that has the right to its id.
pub const INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The least time for which a twin is asked.
pub const PATIENCE: Duration = Duration::from_secs(15);
/// A twin that has answered may be only restarting.
const PATIENCE_AFTER_AN_ANSWER: Duration = Duration::from_secs(3600);
/// A listing may go on showing a beacon that has been deleted.
const REMEMBERED_BEACONS: usize = 256;

/// Another process with a server's id and store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Twin {
    /// The server has yet to look for one, and no running servers have vouched for it.
    Unknown,
    /// The server last ran elsewhere, or before a reboot, and is waiting to see whether that process answers.
    MayRun,
    Runs,
}

/// What a server may do, in view of its twins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// No twin runs, and one that started would get an answer.
    Alone,
    /// The same, but it last ran elsewhere or before a reboot, and a twin's silence is all that it has to go by.
    Moved,
    /// No reading of the store may start a shard, or renew its store lease.
    #[default]
    Unsure,
    /// Nor may its peers start cold with its disk. Their own twins may be silent, and yet follow this one's.
    Copy,
}

pub struct Twins {
    server: ServerId,
    /// With the other servers, whose twins may lead this one's.
    servers: Vec<ServerId>,
    site: Site,
    /// This process has the right to its id.
    is_established: AtomicBool,
    /// It has found another site's beacons before that.
    has_moved: AtomicBool,
    /// The store has had both of its beacons, so a twin would ask it.
    has_had_beacons: AtomicBool,
    /// Since then, its last look has failed, or has yet to replace one of those.
    is_mute: AtomicBool,
    twin: Mutex<Option<Twin>>,
}

/// What has been seen of other sites' beacons.
pub struct Watch<B> {
    seen: VecDeque<B>,
    /// For how long a twin could have seen that it lacks one. The time beside a failed look does not count.
    silence: Duration,
    /// Up to when that has been counted, unless the last look has failed.
    asked_at: Option<Instant>,
    has_answered: bool,
}

impl<B> Default for Watch<B> {
    fn default() -> Watch<B> {
        Watch { seen: VecDeque::new(), silence: Duration::ZERO, asked_at: None, has_answered: false }
    }
}

impl Twins {
    pub fn new(server: ServerId, peers: Vec<ServerId>, site: Site) -> Twins {
        let servers = [peers, vec![server]].concat();
        let (is_established, has_moved, has_had_beacons, is_mute) = Default::default();
        Twins {
            server,
            servers,
            site,
            is_established,
            has_moved,
            has_had_beacons,
            is_mute,
            twin: Some(Twin::Unknown).into(),
        }
    }

    pub fn is_established(&self) -> bool {
        self.is_established.load(Relaxed)
    }

    pub fn standing(&self) -> Standing {
        match self.is_established() {
            true if self.is_mute.load(Relaxed) && !lacks(Guard::TwinsAnswer) => Standing::Unsure,
            true if self.has_moved.load(Relaxed) && !lacks(Guard::PeersTwins) => Standing::Moved,
            true => Standing::Alone,
            false if self.twin() == Some(Twin::Runs) && !lacks(Guard::PeersTwins) => Standing::Copy,
            false => Standing::Unsure,
        }
    }

    pub fn twin(&self) -> Option<Twin> {
        self.twin.lock().unwrap().filter(|twin| *twin == Twin::Runs || !self.is_established())
    }

    /// Looks for twins, and answers them. Returns how long to wait for the next look.
    pub async fn look<H: Host>(
        &self,
        host: &H,
        replicas: &[Status],
        watch: &mut Watch<H::Beacon>,
    ) -> Duration {
        // Then running servers have vouched for it.
        let has_joined = replicas.iter().any(|it| matches!(it.role, Role::Follower | Role::Leader));
        self.is_established.fetch_or(has_joined || lacks(Guard::Twins), Relaxed);
        let longest = replicas.iter().filter_map(|it| it.mark).map(outlasting).max();
        let outcome = self.try_looking(host, watch, longest.unwrap_or(Duration::MAX)).await;
        let has_looked = outcome.inspect_err(|error| debug!(%error, "cannot look for a twin")).is_ok();
        self.is_mute.store(!has_looked && self.has_had_beacons.load(Relaxed), Relaxed);
        if has_looked && self.is_established() { INTERVAL } else { RETRY_INTERVAL }
    }

    /// How long it takes to outlast any twin's store lease. The `longest` that the cluster has ever had counts until all `beacons` show this one's.
    ///
    /// A twin may renew its lease until the look in which it would have seen the question.
    fn lease_to_outwait<B>(&self, beacons: &[(ServerId, Site, B)], longest: Duration) -> Duration {
        let store_lease = Duration::from_secs(self.site.lease_seconds.into());
        let is_shown_by_all =
            beacons.iter().all(|(_, site, _)| site.lease_seconds == self.site.lease_seconds);
        let lease =
            if is_shown_by_all { outlasting(Mark { store_lease, ..Mark::default() }) } else { longest };
        if lacks(Guard::TwinsLease) { Duration::ZERO } else { lease.saturating_add(INTERVAL) }
    }

    async fn try_looking<H: Host>(
        &self,
        host: &H,
        watch: &mut Watch<H::Beacon>,
        longest: Duration,
    ) -> Result<(), H::Error> {
        let (began, asked_at) = (host.now(), watch.asked_at.take());
        let beacons = host.beacons(&self.servers).await?;
        let (mut own, mut of_old_leases, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for &(_, site, beacon) in beacons.iter().filter(|(server, ..)| *server == self.server) {
            if site == self.site {
                own.push(beacon);
            } else if (Site { lease_seconds: self.site.lease_seconds, ..site }) == self.site {
                // Whatever its lease was, a process that had this one's port is dead.
                of_old_leases.push(beacon);
            } else {
                others.push(beacon);
            }
        }
        if own.len() < BEACONS {
            // A twin may have asked. Its wait does not allow for an answer that hangs before it fails.
            self.is_mute.store(self.has_had_beacons.load(Relaxed), Relaxed);
        }
        let new = Vec::from_iter(others.iter().copied().filter(|it| !watch.seen.contains(it)));
        let asked_at = asked_at.filter(|_| new.is_empty());
        let silence = watch.silence + asked_at.map_or(Duration::ZERO, |at| began.since(at));
        watch.silence = if new.is_empty() { silence } else { Duration::ZERO };
        if !new.is_empty() && !watch.seen.is_empty() && !std::mem::replace(&mut watch.has_answered, true) {
            error!("another process runs as this server, with the same store; stop the one that is a copy");
        }
        self.has_moved.fetch_or(!new.is_empty() && !self.is_established(), Relaxed);
        watch.seen.extend(new);
        watch.seen.drain(..watch.seen.len().saturating_sub(REMEMBERED_BEACONS));

        let is_kept_out = watch.has_answered && !self.is_established();
        let patience = if is_kept_out { PATIENCE_AFTER_AN_ANSWER } else { PATIENCE };
        if watch.seen.is_empty() || watch.silence >= patience.max(self.lease_to_outwait(&beacons, longest)) {
            *self.twin.lock().unwrap() = None;
            self.is_established.store(true, Relaxed);
            host.delete_beacons(&others).await?;
            *watch = Watch::default();
        } else {
            let twin = if watch.has_answered { Twin::Runs } else { Twin::MayRun };
            *self.twin.lock().unwrap() = Some(twin).filter(|_| watch.has_answered || !self.is_established());
            // The one that stays has this process ask again if it is restarted.
            host.delete_beacons(others.get(1..).unwrap_or_default()).await?;
            watch.asked_at = Some(asked_at.map_or_else(|| host.now(), |_| began));
        }
        if self.is_established() {
            host.delete_beacons(own.get(BEACONS..).unwrap_or_default()).await?;
            for _ in own.len()..BEACONS {
                host.add_beacon(self.site).await?;
            }
            self.has_had_beacons.store(true, Relaxed);
            host.delete_beacons(&of_old_leases).await?;
        }
        Ok(())
    }
}
