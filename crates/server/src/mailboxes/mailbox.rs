//! What other threads send to a worker. It stays short: a worker never blocks, and empties it every turn.

use std::sync::Mutex;
use std::{io, mem};

use deputy_home::{Bulletin, Lead};
use deputy_net::{Link, Roster, StoreNews};
use deputy_proto::{Principal, Reply, ServerId, ShardId};
use deputy_shard::ConnId;
use mio::{Registry, Token, Waker};

use crate::budget::Reservation;
use crate::formats::Registration;

const MAIL: Token = Token(usize::MAX);

pub(crate) enum Mail {
    Client {
        link: Box<Link>,
        who: Principal,
        reservation: Reservation,
        registration: Registration,
        serial: u64,
    },
    Trunk(ServerId, Box<Link>),
    /// For the home: this server's standing in a shard.
    Lead(ShardId, Option<Lead>),
    Bulletin(ServerId, Bulletin),
    Reply {
        conn: ConnId,
        shard: ShardId,
        reply: Reply,
    },
    /// The shard was full, and no longer is.
    Room(ShardId),
    Roster(Roster),
    Store(StoreNews),
}

pub(crate) struct Mailbox {
    contents: Mutex<Contents>,
    waker: Waker,
}

#[derive(Default)]
struct Contents {
    mail: Vec<Mail>,
    /// The worker may be waiting, so the next to post must wake it. A busy worker costs no system call.
    asleep: bool,
}

impl Mailbox {
    pub(super) fn new(registry: &Registry) -> io::Result<Mailbox> {
        Ok(Mailbox { contents: Mutex::default(), waker: Waker::new(registry, MAIL)? })
    }

    pub(crate) fn post(&self, mail: impl IntoIterator<Item = Mail>) {
        let mut contents = self.contents.lock().unwrap();
        contents.mail.extend(mail);
        let asleep = mem::take(&mut contents.asleep);
        drop(contents);
        if asleep {
            self.waker.wake().expect("an eventfd takes any write");
        }
    }

    /// Whether the worker may wait. If so, new mail will wake it.
    pub(crate) fn may_sleep(&self) -> bool {
        let mut contents = self.contents.lock().unwrap();
        contents.asleep = contents.mail.is_empty();
        contents.asleep
    }

    /// Swaps the mail for `empty`.
    pub(crate) fn collect(&self, empty: &mut Vec<Mail>) {
        let mut contents = self.contents.lock().unwrap();
        contents.asleep = false;
        mem::swap(&mut contents.mail, empty);
    }
}
