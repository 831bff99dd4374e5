//! Carries the object store's answers from its threads to the thread that drives the core.
//!
//! There is one answer for each hash job, upload or fetch in progress, so the core's limits bound the queue.

use std::sync::mpsc::{Receiver, Sender, channel};

use bytes::Bytes;
use deputy_client::{CallId, Hashed};
use deputy_net::{ClientKey, Waker};
use deputy_packs::ReadError;
use deputy_proto::{PackId, RelayPart};
use deputy_store::Lookers;

use crate::read::Attempt;

pub(crate) enum Stored {
    Hashed(Hashed),
    Uploaded(PackId),
    /// The store refuses this upload.
    ToRelay(RelayPart),
    /// It has been written, and is to be looked for.
    Token(u64, Lookers),
    Fetched {
        id: CallId,
        attempt: Attempt,
        index: usize,
        result: Result<Bytes, ReadError>,
    },
}

pub(crate) struct Mailbox {
    sender: Sender<(ClientKey, Stored)>,
    receiver: Receiver<(ClientKey, Stored)>,
    waker: Waker,
}

impl Mailbox {
    pub(crate) fn new(waker: Waker) -> Mailbox {
        let (sender, receiver) = channel();
        Mailbox { sender, receiver, waker }
    }

    pub(crate) fn address(&self, client: ClientKey) -> Address {
        Address { client, sender: self.sender.clone(), waker: self.waker.clone() }
    }

    pub(crate) fn take(&self) -> Option<(ClientKey, Stored)> {
        self.receiver.try_recv().ok()
    }
}

/// Where one core's answers go.
#[derive(Clone)]
pub(crate) struct Address {
    client: ClientKey,
    sender: Sender<(ClientKey, Stored)>,
    waker: Waker,
}

impl Address {
    pub(crate) fn post(&self, answer: Stored) {
        // A driver that has stopped has no use for it.
        if self.sender.send((self.client, answer)).is_ok() {
            self.waker.wake();
        }
    }
}
