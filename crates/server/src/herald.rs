//! Tells clients of each new stamp.

use std::sync::Arc;

use deputy_net::StoreNews;
use deputy_proto::Stamp;
use deputy_store::{Echoes, Store};

use crate::budget::Budget;
use crate::mailboxes::Mailboxes;

/// With fewer clients, an echo would take more requests than it moves.
const MANY_CLIENTS: usize = 32;

pub(crate) fn herald(
    store: &Store,
    shards: u16,
    mailboxes: &Arc<Mailboxes>,
    budget: Arc<Budget>,
) -> impl Fn(Stamp) + Send + Sync + use<> {
    let mailboxes = mailboxes.clone();
    let announce = move |stamp, echo: Option<_>| {
        mailboxes.announce_news(echo.map_or(StoreNews::Stamp(stamp), |echo| StoreNews::Echoed(stamp, echo)))
    };
    let (echoes, is_service) = (Echoes::start(store, shards, announce.clone()), store.objects.is_service());
    move |stamp| match is_service && budget.connections() >= MANY_CLIENTS {
        true => echoes.follow(stamp),
        false => announce(stamp, None),
    }
}
