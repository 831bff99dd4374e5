//! A channel joins one client to one server. It outlasts their connections, and reconnects with a backoff.

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};
use std::{io, mem};

use deputy_proto::{MAX_REPLY_BYTES, Request, ServerId, decode};
use mio::event::Event;
use rustix::net::sockopt::set_socket_linger;

use super::ClientKey;
use super::budget::Budget;
use super::redial::{Outcome, Redial};
use crate::retransmission::TcpInfo;
use crate::{
    GreetingReply, Link, LinkError, MAX_GREETING_BYTES, Outbox, Roster, Scratch, ToClient, ToServer, Traffic,
};

const MIN_BACKOFF: Duration = Duration::from_millis(10);
/// Short, because a client that is looking for a leader waits this out at each dead server.
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// A connection with more than this unwritten is given up. A client's backlog keeps it far below.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// A message that takes longer than this to arrive keeps those behind it from seeming prompt.
const SLOW_MESSAGE: Duration = Duration::from_millis(200);

pub(super) struct Channel {
    pub(super) client: ClientKey,
    pub(super) server: ServerId,
    /// The last that has come over the present connection.
    pub(super) roster: Roster,
    state: State,
    /// It is on the dialer's list of channels to flush.
    dirty: bool,
    earliest_dial: Instant,
    backoff: Duration,
    /// Since when a message has been arriving, and how much of it had at the last look.
    partial: Option<(Instant, usize)>,
}

enum State {
    Idle,
    /// Waiting for its time to connect, which is at most `MAX_BACKOFF` away.
    Waiting(Outbox),
    Open {
        link: Box<Link>,
        admitted: bool,
        /// Set from when something is sent until anything is heard.
        redial: Option<Redial>,
    },
    /// The connection has ended, and the client doesn't know yet.
    Failed,
}

impl Channel {
    pub(super) fn new(client: ClientKey, server: ServerId) -> Channel {
        let earliest_dial = Instant::now();
        Channel {
            client,
            server,
            roster: Roster::default(),
            state: State::Idle,
            dirty: false,
            earliest_dial,
            backoff: MIN_BACKOFF,
            partial: None,
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle)
    }

    pub(super) fn earliest_dial(&self) -> Instant {
        self.earliest_dial
    }

    /// True if the channel now needs a flush that it didn't need before.
    pub(super) fn queue(&mut self, message: &ToServer<&Request>, now: Instant) -> bool {
        if self.is_idle() {
            self.state = State::Waiting(Outbox::default());
        }
        match &mut self.state {
            State::Waiting(outbox) => outbox.push(message),
            State::Open { link, redial, .. } => {
                link.send(message);
                redial.get_or_insert_with(|| Redial::new(now));
            }
            State::Idle | State::Failed => {}
        }
        self.mark_dirty()
    }

    /// True if the channel now needs a flush that it didn't need before.
    pub(super) fn mark_dirty(&mut self) -> bool {
        matches!(self.state, State::Open { .. }) && !mem::replace(&mut self.dirty, true)
    }

    /// The link is flushed when its socket becomes writable.
    pub(super) fn open(&mut self, mut link: Link) {
        link.allow_for_distance();
        self.roster = Roster::default();
        self.partial = None;
        if let State::Waiting(outbox) = mem::replace(&mut self.state, State::Idle) {
            link.send_all(outbox);
        }
        self.state =
            State::Open { link: Box::new(link), admitted: false, redial: Some(Redial::new(Instant::now())) };
    }

    pub(super) fn on_ready(&mut self, event: &Event) {
        if let State::Open { link, .. } = &mut self.state {
            link.on_ready(event);
        }
    }

    /// The next message, or `None` when the socket is empty.
    pub(super) fn receive(&mut self, scratch: &mut Scratch) -> Result<Option<ToClient>, LinkError> {
        let State::Open { link, admitted, redial } = &mut self.state else { return Ok(None) };
        loop {
            let limit = if *admitted { MAX_REPLY_BYTES } else { MAX_GREETING_BYTES };
            match link.next_frame(limit).map_err(io::Error::other)? {
                Some(frame) if *admitted => {
                    self.partial = None;
                    return Ok(Some(decode(frame).map_err(io::Error::other)?));
                }
                Some(frame) => {
                    GreetingReply::read(frame)?;
                    *admitted = true;
                    self.backoff = MIN_BACKOFF;
                }
                None => {
                    if !link.fill(scratch)? {
                        return Ok(None);
                    }
                    *redial = None;
                }
            }
        }
    }

    /// Whether more has come of a message that is slow to arrive. Call it when the socket is empty.
    pub(super) fn has_more_of_a_slow_message(&mut self) -> bool {
        let State::Open { link, admitted: true, .. } = &self.state else { return false };
        let bytes = link.unread_bytes();
        if bytes == 0 {
            self.partial = None;
            return false;
        }
        let (since, known) = self.partial.get_or_insert_with(|| (Instant::now(), bytes));
        mem::replace(known, bytes) < bytes && since.elapsed() >= SLOW_MESSAGE
    }

    pub(super) fn flush(&mut self, traffic: &mut Traffic) -> Result<(), LinkError> {
        self.dirty = false;
        let State::Open { link, .. } = &mut self.state else { return Ok(()) };
        link.flush()?;
        *traffic += link.take_traffic();
        if link.queued_bytes() > MAX_QUEUED_BYTES {
            return Err(io::Error::other("the server is not reading").into());
        }
        Ok(())
    }

    pub(super) fn tick(&mut self) -> Result<(), LinkError> {
        match &mut self.state {
            State::Open { link, .. } => link.tick(),
            _ => Ok(()),
        }
    }

    pub(super) fn may_redial(&self, now: Instant) -> bool {
        matches!(&self.state, State::Open { redial: Some(redial), .. } if redial.has_work(now))
    }

    pub(super) fn is_hurried(&self) -> bool {
        matches!(&self.state, State::Open { redial: Some(redial), .. } if redial.is_hurried())
    }

    /// Fails if a fresh connection to `address` would do better. Returns the link if it has a new socket.
    pub(super) fn redial(
        &mut self,
        now: Instant,
        address: SocketAddr,
        budget: &mut Budget,
    ) -> Result<Option<&mut Link>, LinkError> {
        let State::Open { link, redial: Some(redial), .. } = &mut self.state else { return Ok(None) };
        let delivery = redial.within(budget, now, TcpInfo::of(link.as_fd()).delivery);
        match redial.poll(now, address, delivery) {
            None => Ok(None),
            Some(Outcome::Connected(socket)) => {
                link.replace_socket(socket)?;
                link.allow_for_distance();
                Ok(Some(link))
            }
            Some(Outcome::Overtaken) => {
                // What is still in the socket must not arrive after what the next connection carries.
                let _ = set_socket_linger(link.as_fd(), Some(Duration::ZERO));
                self.backoff = MIN_BACKOFF;
                Err(io::Error::other("packets were lost, and a new connection is quicker").into())
            }
        }
    }

    pub(super) fn fail(&mut self, traffic: &mut Traffic) {
        if let State::Open { mut link, .. } = mem::replace(&mut self.state, State::Failed) {
            *traffic += link.take_traffic();
        }
        // Jitter, so that thousands of clients don't come back to a restarted server in step.
        self.earliest_dial = Instant::now() + self.backoff.mul_f64(0.5 + fastrand::f64() / 2.0);
        self.backoff = MAX_BACKOFF.min(self.backoff * 2);
    }

    pub(super) fn on_reported(&mut self) {
        self.state = State::Idle;
    }
}
