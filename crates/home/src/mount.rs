//! What a home keeps for one mount.

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::{Instant, Principal, Reply, ServerId, ShardId};

use crate::renewals::Renewals;

pub(crate) struct Mount {
    pub(crate) who: Principal,
    pub(crate) format: u16,
    /// The servers at which it is a guest.
    pub(crate) guest_at: BTreeSet<ServerId>,
    pub(crate) routes: BTreeMap<ShardId, Route>,
    pub(crate) renewals: Renewals<Message>,
    /// Since when it has been sending long requests, with nothing sent to it.
    pub(crate) uploading_since: Option<Instant>,
}

/// It lasts from a hello until the shard's target changes. Without a route, or a target, the session's requests are dropped.
pub(crate) struct Route {
    /// When the latest hello was sent.
    pub(crate) hello: Instant,
    /// When the latest request on it came, if that was a routine renewal.
    pub(crate) renewed_at: Option<Instant>,
}

/// For a mount.
#[derive(Debug, PartialEq)]
pub enum Message {
    /// A frame from a leader's server. One that `can_wait` may be kept for a moment, to share a packet.
    Forwarded {
        frame: Vec<u8>,
        can_wait: bool,
    },
    Own(ShardId, Box<Reply>),
}

impl Mount {
    pub(crate) fn new(who: Principal, format: u16) -> Mount {
        let (guest_at, routes, renewals, uploading_since) = Default::default();
        Mount { who, format, guest_at, routes, renewals, uploading_since }
    }
}
