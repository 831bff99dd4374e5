//! One outgoing connection to another server: a bounded queue, and a thread that dials and waits for the socket.
//!
//! Waking that thread would cost as much as a small write. So whoever queues a few frames writes them itself, if the connection is
//! free, and leaves to the thread only what the socket does not take at once.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::Duration;
use std::{io, mem};

use deputy_net::{BlockingLink, Credentials, LinkError, LinkWriter, Outbox, Purpose, Roster};
use deputy_proto::{Format, Refusal, ServerId, Stamp};
use tracing::{info, warn};

use super::frame::PeerFrame;
use crate::capacity::Report;
use crate::counters::Counters;

/// Frames are dropped while this much waits. Replicas limit what they have in flight to much less.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// About this much is encoded at a time, so that a backlog is not in memory twice.
const WRITE_BYTES: usize = 1 << 20;
/// More than this is left to the thread, so that no shard spends its time on encrypting.
const SMALL_BYTES: usize = 32 << 10;
/// How long frames that are not urgent gather. That is also the most that a commit loses when its quicker follower falls silent.
const PAUSE: Duration = Duration::from_millis(16);
const DIAL_PATIENCE: Duration = Duration::from_secs(3);
const REDIAL_INTERVAL: Duration = Duration::from_millis(50);
/// A server that answers and says no will say so again.
const REFUSED_REDIAL_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    Now,
    /// It leaves with the next urgent frame, or after a pause at the latest.
    Soon,
}

/// Starts to read what a server sends on a connection that this one has dialled.
pub(super) type Reader = Arc<OnceLock<Box<dyn Fn(ServerId, BlockingLink) -> io::Result<()> + Send + Sync>>>;

/// A sender's part in having one connection carry frames both ways.
pub(super) enum Sharing {
    Offers(Reader),
    Invites,
    Never,
}

/// The thread ends soon after this is dropped.
pub(super) struct Sender(Arc<Queue>);

struct Queue {
    state: Mutex<State>,
    changed: Condvar,
    counters: Arc<Counters>,
    sharing: Sharing,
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
    is_losing_packets: bool,
    /// The connection, while nobody is writing to it.
    link: Option<LinkWriter>,
    /// One that the other server has dialled, and reads. It takes the place of this server's own, while that is alive too.
    offered: Option<LinkWriter>,
    /// The last that it has sent or, if it offers, received.
    invitation: Option<u64>,
    /// The thread is to write as soon as it can have the connection, and nobody else may until then.
    is_due: bool,
    /// The thread writes after each `PAUSE`, for as long as frames that can wait keep coming.
    is_pacing: bool,
    has_had_patient_frames: bool,
    closed: bool,
}

impl Sender {
    pub(super) fn start(
        name: &'static str,
        peer: ServerId,
        address: &str,
        credentials: &Credentials,
        counters: &Arc<Counters>,
        sharing: Sharing,
    ) -> Sender {
        let queue = Arc::new(Queue {
            state: Mutex::default(),
            changed: Condvar::new(),
            counters: counters.clone(),
            sharing,
        });
        let (own, address, credentials) = (queue.clone(), address.to_owned(), credentials.clone());
        thread::Builder::new()
            .name(format!("{name}-{peer}"))
            .spawn(move || own.run(peer, &address, &credentials))
            .expect("cannot start a thread");
        Sender(queue)
    }

    pub(super) fn send(&self, frames: impl Iterator<Item = (PeerFrame, Urgency)>) {
        let mut frames = frames.peekable();
        if frames.peek().is_none() {
            return;
        }
        let mut state = self.0.state.lock().unwrap();
        let mut is_urgent = false;
        for (frame, urgency) in frames {
            is_urgent |= urgency == Urgency::Now;
            state.has_had_patient_frames |= urgency == Urgency::Soon;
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
        if state.bytes > SMALL_BYTES || !is_urgent && !state.is_pacing {
            self.0.call_thread(state);
        } else if is_urgent {
            self.0.write_without_waiting(state);
        }
    }

    /// The latest is answered again on each new connection.
    pub(super) fn on_invitation(&self, nonce: u64) {
        if matches!(self.0.sharing, Sharing::Offers(_)) {
            self.0.state.lock().unwrap().invitation = Some(nonce);
            self.send([(PeerFrame::Offer(nonce), Urgency::Now)].into_iter());
        }
    }

    pub(super) fn on_offer(&self, nonce: u64, link: LinkWriter) {
        let mut state = self.0.state.lock().unwrap();
        if matches!(self.0.sharing, Sharing::Invites) && state.invitation == Some(nonce) {
            state.offered = Some(link);
            self.0.call_thread(state);
        }
    }

    pub(super) fn is_connected(&self) -> bool {
        self.0.state.lock().unwrap().is_connected
    }

    pub(super) fn is_sound(&self) -> bool {
        let state = self.0.state.lock().unwrap();
        state.is_connected && !state.is_losing_packets
    }

    /// The latest is also the first frame on each new connection, since a server that has restarted knows none.
    pub(super) fn report(&self, report: Report) {
        self.0.state.lock().unwrap().report = Some(report);
        self.send([(PeerFrame::Capacity(report), Urgency::Now)].into_iter());
    }

    /// Unlike a frame, this is never dropped: it is sent again on each new connection.
    pub(super) fn announce(&self, roster: &Roster) {
        let mut state = self.0.state.lock().unwrap();
        state.roster = roster.clone();
        self.0.call_thread(state);
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let mut state = self.0.state.lock().unwrap();
        state.closed = true;
        self.0.call_thread(state);
    }
}

impl Queue {
    fn call_thread(&self, mut state: MutexGuard<State>) {
        let was_due = mem::replace(&mut state.is_due, true);
        drop(state);
        if !was_due {
            self.changed.notify_one();
        }
    }

    fn write_without_waiting(&self, mut state: MutexGuard<State>) {
        let is_free = !state.is_due;
        let Some(link) = state.link.take_if(|_| is_free) else { return self.call_thread(state) };
        let (frames, mut outbox) = (state.take_frames(), Outbox::default());
        drop(state);
        frames.iter().for_each(|frame| outbox.push(frame));
        let is_written = link.try_send_all(outbox).unwrap_or(false);
        let mut state = self.put_back(link);
        state.is_due |= !is_written;
        if state.is_due {
            drop(state);
            self.changed.notify_one();
        }
    }

    fn put_back(&self, link: LinkWriter) -> MutexGuard<'_, State> {
        let is_losing_packets = link.is_losing_packets();
        let mut state = self.state.lock().unwrap();
        (state.link, state.is_losing_packets) = (Some(link), is_losing_packets);
        state
    }

    fn run(&self, peer: ServerId, address: &str, credentials: &Credentials) {
        let mut last_complaint = None;
        while !self.state.lock().unwrap().closed {
            let dialled = BlockingLink::dial(credentials, peer, address, Purpose::Peer, DIAL_PATIENCE);
            let Err(error) = dialled.and_then(|link| {
                last_complaint = None;
                info!(%peer, address, "connected to a server");
                self.state.lock().unwrap().is_connected = true;
                self.serve(peer, link)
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

    /// Returns the new `link` unless another thread is to read it.
    fn share(&self, peer: ServerId, mut link: BlockingLink) -> Result<Option<BlockingLink>, LinkError> {
        let is_known = link.peers_format().is_some_and(|it| it >= Format::V11.number());
        let mut state = self.state.lock().unwrap();
        state.offered = None;
        match &self.sharing {
            Sharing::Offers(reader) => {
                let invitation = state.invitation.filter(|_| is_known);
                drop(state);
                invitation.map_or(Ok(()), |nonce| link.send(&PeerFrame::Offer(nonce)))?;
                reader.wait()(peer, link)?;
                return Ok(None);
            }
            Sharing::Invites if is_known => {
                let nonce = *state.invitation.insert(RandomState::new().hash_one(peer));
                drop(state);
                link.send(&PeerFrame::Invitation(nonce))?;
            }
            Sharing::Invites | Sharing::Never => state.invitation = None,
        }
        Ok(Some(link))
    }

    /// Sends until the sender is closed or the connection that it has dialled fails.
    fn serve(&self, peer: ServerId, link: BlockingLink) -> Result<(), LinkError> {
        let own = link.writer();
        let mut unread = self.share(peer, link)?;
        let mut keep_alive = || match &mut unread {
            Some(link) => link.keep_alive().map(|()| self.counters.peer_traffic.add(link.take_traffic())),
            None if own.is_open() => Ok(()),
            None => Err(LinkError::Closed),
        };
        let outcome = loop {
            let state = self.state.lock().unwrap();
            let (link, is_closed) = (state.offered().unwrap_or(&own).clone(), state.closed);
            drop(state);
            let mut is_own_alive = true;
            let pumped = match is_closed {
                true => break Ok(()),
                false => self.pump(&link, &own, || keep_alive().inspect_err(|_| is_own_alive = false)),
            };
            match pumped {
                Ok(()) => {}
                Err(error) if link == own || !is_own_alive => break Err(error),
                Err(_) => {
                    link.close();
                    self.state.lock().unwrap().offered.take_if(|it| *it == link);
                }
            }
        };
        own.close();
        outcome
    }

    /// Sends on `link` until the sender is closed, or another is to be used.
    fn pump(
        &self,
        link: &LinkWriter,
        own: &LinkWriter,
        mut keep_alive: impl FnMut() -> Result<(), LinkError>,
    ) -> Result<(), LinkError> {
        let (mut state, mut announced, mut outbox) =
            (self.state.lock().unwrap(), Roster::default(), Outbox::default());
        state.report.into_iter().for_each(|report| outbox.push(&PeerFrame::Capacity(report)));
        while !state.closed && state.offered().unwrap_or(own) == link {
            if state.roster.generation > 0 && state.roster != announced {
                announced = state.roster.clone();
                outbox.push(&PeerFrame::Roster(announced.clone()));
            }
            let frames = state.take_frames();
            (state.is_due, state.is_pacing) = (false, mem::take(&mut state.has_had_patient_frames));
            drop(state);

            for frame in frames {
                outbox.push(&frame);
                if outbox.len() >= WRITE_BYTES {
                    link.send_all(mem::take(&mut outbox), &mut keep_alive)?;
                }
            }
            link.send_all(mem::take(&mut outbox), &mut keep_alive)?;
            keep_alive()?;

            state = self.put_back(link.clone());
            let pause = if state.is_pacing { PAUSE } else { IDLE_INTERVAL };
            state = self.changed.wait_timeout_while(state, pause, |it| !it.is_due).unwrap().0;
            state.is_due = true;
            state = self.changed.wait_while(state, |it| it.link.is_none()).unwrap();
            state.link = None;
        }
        Ok(())
    }
}

impl State {
    fn offered(&self) -> Option<&LinkWriter> {
        self.offered.as_ref().filter(|link| link.is_open())
    }

    fn take_frames(&mut self) -> Vec<PeerFrame> {
        self.bytes = 0;
        mem::take(&mut self.frames)
    }
}

#[cfg(test)]
mod tests;
