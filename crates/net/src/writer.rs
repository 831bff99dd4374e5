//! Writing to a link that another thread reads.

use std::net::Shutdown;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, Weak};

use rustix::event::PollFlags;

use crate::heartbeat::TICK_INTERVAL;
use crate::link::await_socket;
use crate::retransmission::{Delivery, TcpInfo};
use crate::{Link, LinkError, Outbox};

/// A way to write to a [`BlockingLink`](crate::BlockingLink), for as long as that lives. Its owner goes on reading it, and sees to
/// the heartbeats. Neither holds the lock while it waits.
#[derive(Clone)]
pub struct LinkWriter(pub(crate) Weak<Mutex<Link>>);

impl PartialEq for LinkWriter {
    fn eq(&self, other: &LinkWriter) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl LinkWriter {
    fn link(&self) -> Result<Arc<Mutex<Link>>, LinkError> {
        self.0.upgrade().ok_or(LinkError::Closed)
    }

    pub fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Queues `frames`, and writes what the socket takes at once. True if nothing is left.
    pub fn try_send_all(&self, frames: Outbox) -> Result<bool, LinkError> {
        let link = self.link()?;
        let mut link = link.lock().unwrap();
        link.send_all(frames);
        link.flush()
    }

    /// Returns once the socket has taken all of `frames`, and all before them. It calls `meanwhile` at least once a second.
    pub fn send_all(
        &self,
        mut frames: Outbox,
        mut meanwhile: impl FnMut() -> Result<(), LinkError>,
    ) -> Result<(), LinkError> {
        while !self.try_send_all(std::mem::take(&mut frames))? {
            let socket = self.link()?.lock().unwrap().socket();
            await_socket(socket.as_fd(), PollFlags::OUT, TICK_INTERVAL / 4)?;
            meanwhile()?;
        }
        Ok(())
    }

    /// Whether it has ended, or TCP has had to send something again and has heard nothing since.
    pub fn is_losing_packets(&self) -> bool {
        self.link()
            .map_or(true, |link| TcpInfo::of(link.lock().unwrap().as_fd()).delivery != Delivery::Working)
    }

    /// Ends the link for its reader too.
    pub fn close(&self) {
        if let Ok(link) = self.link() {
            _ = link.lock().unwrap().socket().shutdown(Shutdown::Both);
        }
    }
}
