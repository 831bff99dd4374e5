//! The way in to one running replica.

use std::sync::Arc;
use std::time::Duration;

use deputy_proto::ServerId;
use deputy_replica::{Machine, PeerMessage, Replica, Role, Status};

use crate::inbox::{Event, Inbox};

/// No method blocks. Once the host has stopped, inputs are dropped.
pub struct Handle<M: Machine> {
    pub(crate) inbox: Arc<Inbox<M>>,
}

impl<M: Machine> Clone for Handle<M> {
    fn clone(&self) -> Self {
        Handle { inbox: self.inbox.clone() }
    }
}

impl<M: Machine> Handle<M> {
    /// Queues inputs that weigh `bytes`, in order. The caller bounds the queue, by heeding [`is_full`](Self::is_full).
    pub fn submit(&self, inputs: impl IntoIterator<Item = M::Input>, bytes: usize) {
        self.inbox.submit(inputs.into_iter().collect(), bytes);
    }

    /// Whether to stop submitting until [`Sink::has_room`](crate::Sink::has_room).
    pub fn is_full(&self) -> bool {
        self.inbox.is_full()
    }

    /// See [`Machine::beat`]. Nothing is gained by submitting much more often.
    pub fn beat(&self) -> Duration {
        self.inbox.beat()
    }

    /// Hands over an input that may be lost, and that must not wait behind those submitted. A small one counts for no `bytes`.
    pub fn offer(&self, input: M::Input, bytes: usize) {
        self.inbox.offer_input(input, bytes);
    }

    /// Hands over the result of work that the machine has asked for. It is never lost, and waits neither for requests nor for a beat.
    pub fn answer(&self, input: M::Input) {
        self.inbox.answer(Event::Input(input));
    }

    pub fn on_message(&self, from: ServerId, message: PeerMessage) {
        let bytes = message.approximate_bytes();
        self.inbox.offer(Event::Message(from, message), bytes);
    }

    /// See [`Replica::on_peer_lost`].
    pub fn on_peer_lost(&self, server: ServerId) {
        self.inbox.offer(Event::PeerLost(server), 0);
    }

    /// See [`Replica::on_peer_congested`].
    pub fn on_peer_congested(&self, server: ServerId) {
        self.inbox.offer(Event::PeerCongested(server), 0);
    }

    /// Runs `closure` on the shard's thread, once its disk is loaded. The shard waits meanwhile.
    /// If the thread is hopelessly behind or has stopped, the closure is dropped instead.
    pub fn with(&self, closure: impl FnOnce(&mut Replica<M>) + Send + 'static) {
        self.inbox.offer(Event::Closure(Box::new(closure)), 0);
    }

    /// The same, but only when the thread next wakes, which is at its next tick at the latest.
    pub fn with_at_leisure(&self, closure: impl FnOnce(&mut Replica<M>) + Send + 'static) {
        self.inbox.leave(Event::Closure(Box::new(closure)), 0);
    }

    /// That part of the [`status`](Self::status), without copying the rest.
    pub fn role(&self) -> Role {
        self.inbox.status.lock().role
    }

    /// Who leads the shard, as of the last tick.
    pub fn leader(&self) -> Option<ServerId> {
        self.inbox.status.lock().leader
    }

    /// The status as of the last tick.
    pub fn status(&self) -> Status {
        self.inbox.status.lock().clone()
    }
}
