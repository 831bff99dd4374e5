//! One outgoing connection to another server: a bounded queue, and a thread that dials, encodes and writes.

use std::mem;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use deputy_net::{BlockingLink, Credentials, LinkError, Outbox, Purpose, Roster};
use deputy_proto::{Refusal, ServerId, Stamp};
use tracing::{info, warn};

use super::beat::{Beat, BusyLinks};
use super::frame::PeerFrame;
use crate::capacity::Report;
use crate::counters::Counters;

/// Frames are dropped while this much waits. Replicas limit what they have in flight to much less.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// About this much is encoded at a time, so that a backlog is not in memory twice.
const WRITE_BYTES: usize = 1 << 20;
const DIAL_PATIENCE: Duration = Duration::from_secs(3);
const REDIAL_INTERVAL: Duration = Duration::from_millis(50);
/// A server that answers and says no will say so again.
const REFUSED_REDIAL_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_INTERVAL: Duration = Duration::from_millis(500);

/// The thread ends soon after this is dropped.
pub(super) struct Sender(Arc<Queue>);

struct Queue {
    state: Mutex<State>,
    changed: Condvar,
    counters: Arc<Counters>,
    busy_links: BusyLinks,
}

#[derive(Default)]
struct State {
    frames: Vec<PeerFrame>,
    bytes: usize,
    roster: Roster,
    /// The last that was to be sent.
    stamp: Option<Stamp>,
    report: Option<Report>,
    is_connected: bool,
    closed: bool,
}

impl Sender {
    pub(super) fn start(
        name: &'static str,
        peer: ServerId,
        address: &str,
        credentials: &Credentials,
        counters: &Arc<Counters>,
        busy_links: &BusyLinks,
    ) -> Sender {
        let queue = Arc::new(Queue {
            state: Mutex::default(),
            changed: Condvar::new(),
            counters: counters.clone(),
            busy_links: busy_links.clone(),
        });
        let (own, address, credentials) = (queue.clone(), address.to_owned(), credentials.clone());
        thread::Builder::new()
            .name(format!("{name}-{peer}"))
            .spawn(move || own.run(peer, &address, &credentials))
            .expect("cannot start a thread");
        Sender(queue)
    }

    pub(super) fn send(&self, frames: impl Iterator<Item = PeerFrame>) {
        let mut frames = frames.peekable();
        if frames.peek().is_none() {
            return;
        }
        let mut state = self.0.state.lock().unwrap();
        for frame in frames {
            if let PeerFrame::Stamp(stamp) = frame {
                state.stamp = Some(stamp);
            }
            if state.bytes < MAX_QUEUED_BYTES {
                state.bytes += frame.approximate_bytes();
                state.frames.push(frame);
            } else {
                self.0.counters.dropped_peer_messages.fetch_add(1, Relaxed);
            }
        }
        drop(state);
        self.0.changed.notify_one();
    }

    pub(super) fn is_connected(&self) -> bool {
        self.0.state.lock().unwrap().is_connected
    }

    /// The latest is also the first frame on each new connection, since a server that has restarted knows none.
    pub(super) fn report(&self, report: Report) {
        self.0.state.lock().unwrap().report = Some(report);
        self.send([PeerFrame::Capacity(report)].into_iter());
    }

    /// Unlike a frame, this is never dropped: it is sent again on each new connection.
    pub(super) fn announce(&self, roster: &Roster) {
        self.0.state.lock().unwrap().roster = roster.clone();
        self.0.changed.notify_one();
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.0.state.lock().unwrap().closed = true;
        self.0.changed.notify_one();
    }
}

impl Queue {
    fn run(&self, peer: ServerId, address: &str, credentials: &Credentials) {
        let mut last_complaint = None;
        while !self.state.lock().unwrap().closed {
            let dialled = BlockingLink::dial(credentials, peer, address, Purpose::Peer, DIAL_PATIENCE);
            let Err(error) = dialled.and_then(|link| {
                last_complaint = None;
                info!(%peer, address, "connected to a server");
                self.state.lock().unwrap().is_connected = true;
                self.pump(link)
            }) else {
                return;
            };
            self.state.lock().unwrap().is_connected = false;
            let complaint = Some(error.to_string());
            if complaint != last_complaint {
                warn!(%peer, address, %error, "cannot reach a server");
                last_complaint = complaint;
            }
            let dropped = self.state.lock().unwrap().take_frames();
            self.counters.dropped_peer_messages.fetch_add(dropped.len() as u64, Relaxed);
            if matches!(error, LinkError::Refused(Refusal::Forbidden)) {
                // If we have been removed, this is refused too.
                self.introduce(peer, address, credentials).ok();
            }
            let refused = matches!(error, LinkError::Refused(_) | LinkError::Tls(_));
            thread::sleep(if refused { REFUSED_REDIAL_INTERVAL } else { REDIAL_INTERVAL });
        }
    }

    /// Brings the roster to a server whose own may be too old to name this one.
    fn introduce(&self, peer: ServerId, address: &str, credentials: &Credentials) -> Result<(), LinkError> {
        let roster = self.state.lock().unwrap().roster.clone();
        if roster.generation == 0 {
            return Ok(());
        }
        let mut link = BlockingLink::dial(credentials, peer, address, Purpose::Introduction, DIAL_PATIENCE)?;
        let stamp = self.state.lock().unwrap().stamp;
        link.send(&(roster, stamp))?;
        // It hangs up once it has read that. To close first could reset the connection.
        link.receive(0, DIAL_PATIENCE)
    }

    /// Sends until the sender is closed or the connection fails.
    fn pump(&self, mut link: BlockingLink) -> Result<(), LinkError> {
        let (mut announced, report) = (Roster::default(), self.state.lock().unwrap().report);
        report.map_or(Ok(()), |report| link.send(&PeerFrame::Capacity(report)))?;
        let mut beat = Beat::new(&self.busy_links, Instant::now());
        loop {
            let has_news =
                |state: &State, announced: &Roster| state.roster.generation > 0 && state.roster != *announced;
            let is_idle =
                |state: &mut State| state.frames.is_empty() && !state.closed && !has_news(state, &announced);
            let state = self.state.lock().unwrap();
            let (mut state, _) = self.changed.wait_timeout_while(state, IDLE_INTERVAL, is_idle).unwrap();
            if state.closed {
                return Ok(());
            }
            let mut outbox = Outbox::default();
            if has_news(&state, &announced) {
                announced = state.roster.clone();
                outbox.push(&PeerFrame::Roster(announced.clone()));
            }
            let frames = state.take_frames();
            drop(state);

            let next_write =
                beat.on_write(Instant::now(), frames.iter().filter(|it| it.is_about_entries()).count());
            for frame in frames {
                outbox.push(&frame);
                if outbox.len() >= WRITE_BYTES {
                    link.send_all(mem::take(&mut outbox))?;
                }
            }
            link.send_all(outbox)?;
            link.keep_alive()?;
            self.counters.peer_traffic.add(link.take_traffic());
            thread::sleep(next_write.saturating_duration_since(Instant::now()));
        }
    }
}

impl State {
    fn take_frames(&mut self) -> Vec<PeerFrame> {
        self.bytes = 0;
        mem::take(&mut self.frames)
    }
}
