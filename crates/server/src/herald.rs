//! Tells clients of each new stamp.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use deputy_proto::{Echo, Stamp};
use deputy_store::{Echoes, Store};

use crate::budget::Budget;
use crate::mailboxes::Mailboxes;

/// With fewer clients, an echo would take more requests than it moves.
const MANY_CLIENTS: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The store may be full.
const MAX_TRIES: usize = 3;

pub(crate) fn herald(
    store: &Store,
    shards: u16,
    mailboxes: &Arc<Mailboxes>,
    budget: Arc<Budget>,
) -> impl Fn(Stamp) + Send + Sync + use<> {
    let (mailboxes, echoing, is_service) = (mailboxes.clone(), store.clone(), store.objects.is_service());
    let has_many_clients = move || budget.connections() >= MANY_CLIENTS;
    let is_wanted = has_many_clients.clone();
    let announce = move |stamp, echo: Option<_>| {
        mailboxes.announce_stamp(stamp, echo);
        if is_service && echo.is_none() && matches!(stamp, Stamp::Spent(_)) {
            let (mailboxes, store, is_wanted) =
                (Arc::downgrade(&mailboxes), echoing.clone(), is_wanted.clone());
            let echo = move || echo_late(stamp, &mailboxes, is_wanted, || store.write_echo(stamp, shards));
            _ = thread::Builder::new().name("late-echo".into()).spawn(echo);
        }
    };
    let echoes = Echoes::start(store, shards, announce.clone());
    move |stamp| match is_service && has_many_clients() {
        true => echoes.follow(stamp),
        false => announce(stamp, None),
    }
}

/// Only a listing shows that a ticket has been spent, and that is the stamp of a cold start, when all clients return at once with their uploads.
/// Their listings would starve the servers' readings. So that stamp gets an echo however late the clients come, or the store answers.
fn echo_late(
    stamp: Stamp,
    mailboxes: &Weak<Mailboxes>,
    is_wanted: impl Fn() -> bool,
    write: impl Fn() -> Option<Echo>,
) {
    let mut tries = 0;
    while tries < MAX_TRIES
        && let Some(mailboxes) = mailboxes.upgrade().filter(|it| it.lacks_echo(stamp))
    {
        if is_wanted() {
            tries += 1;
            write().into_iter().for_each(|echo| mailboxes.add_echo(stamp, echo));
        }
        thread::sleep(POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use deputy_net::StoreNews;
    use deputy_proto::ShardId;

    use super::*;

    const SPENT: Stamp = Stamp::Spent(1);
    const ECHO: Echo = Echo { shard: ShardId(0), nonce: 7 };

    fn announced() -> Arc<Mailboxes> {
        let mailboxes = Mailboxes::new(1).unwrap().0;
        mailboxes.announce_stamp(SPENT, None);
        mailboxes
    }

    #[test]
    fn clients_that_return_after_a_cold_start_get_an_echo_of_its_stamp() {
        let (mailboxes, polls) = (announced(), Cell::new(0));
        let is_wanted = || polls.replace(polls.get() + 1) >= MAX_TRIES;
        echo_late(SPENT, &Arc::downgrade(&mailboxes), is_wanted, || Some(ECHO));
        assert_eq!(mailboxes.news_of(SPENT), StoreNews::Echoed(SPENT, ECHO));
    }

    #[test]
    fn a_late_echo_does_not_bring_back_an_older_stamp() {
        let (mailboxes, newer) = (announced(), Stamp::Spent(2));
        let write = || {
            mailboxes.announce_stamp(newer, None);
            Some(ECHO)
        };
        echo_late(SPENT, &Arc::downgrade(&mailboxes), || true, write);
        assert!(mailboxes.lacks_echo(newer));
    }

    #[test]
    fn a_full_store_is_not_asked_for_ever() {
        let (mailboxes, tries) = (announced(), Cell::new(0));
        let write = || {
            tries.set(tries.get() + 1);
            None
        };
        echo_late(SPENT, &Arc::downgrade(&mailboxes), || true, write);
        assert_eq!((tries.get(), mailboxes.lacks_echo(SPENT)), (MAX_TRIES, true));
    }
}
