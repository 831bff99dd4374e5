//! Receiving from another server. It never stops reading, so nothing that clients do can hold up a heartbeat.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use deputy_net::{BlockingLink, Link, Role, Roster};
use deputy_proto::{ServerId, Stamp};
use tracing::{debug, warn};

use crate::mailboxes::Mail;
use crate::peers::PeerFrame;
use crate::shared::Shared;
use crate::thread_limit::ThreadPermit;
use crate::vouching;

const MAX_FRAME_BYTES: usize = 128 << 20;
const MAX_ROSTER_BYTES: usize = 1 << 20;
const ROSTER_PATIENCE: Duration = Duration::from_secs(3);
/// A link is congested if messages were on their way in for most of such a time.
const CONGESTION_INTERVAL: Duration = Duration::from_millis(200);

/// Reads one link until it ends.
pub(crate) fn listen(shared: &Shared, peer: ServerId, link: Link, permit: ThreadPermit) {
    read(shared, peer, BlockingLink::new(link));
    drop(permit);
    if !shared.thread_limit.has_any(Role::Server(peer)) {
        shared.shards.iter().for_each(|shard| shard.on_peer_lost(peer));
    }
}

/// Has the links that this server offers read. Call it before any is dialled.
pub(crate) fn listen_to_dialled(shared: &Arc<Shared>) {
    let weak = Arc::downgrade(shared);
    shared.peers.read_with(move |peer, link| {
        let shared = weak.upgrade().ok_or_else(|| io::Error::other("this server has stopped"))?;
        thread::Builder::new().name(format!("from-{peer}")).spawn(move || read(&shared, peer, link)).map(drop)
    });
}

fn read(shared: &Shared, peer: ServerId, mut link: BlockingLink) {
    let mut since = Instant::now();
    while !shared.is_stopping() && shared.membership.is_peer(peer) {
        let frame = link.try_receive(MAX_FRAME_BYTES);
        shared.counters.peer_traffic.add(link.take_traffic());
        if since.elapsed() >= CONGESTION_INTERVAL {
            if link.take_transit() > since.elapsed() / 2 {
                shared.shards.iter().for_each(|shard| shard.on_peer_congested(peer));
            }
            since = Instant::now();
        }
        match frame {
            Ok(Some(PeerFrame::Offer(nonce))) => shared.peers.on_offer(peer, nonce, link.writer()),
            Ok(Some(frame @ (PeerFrame::Vouch | PeerFrame::Invitation(_)))) => deliver(shared, peer, frame),
            Ok(Some(frame)) if shared.marks.stamps().may_hear_peers() => deliver(shared, peer, frame),
            Ok(_) => {}
            Err(reason) => {
                debug!(%peer, %reason, "a link from another server has ended");
                break;
            }
        }
    }
}

/// Hears out a server that is no peer yet. It calls again if this fails.
///
/// One whose stamp the store lacks may have run on from a time that a restore has given up.
pub(crate) fn take_roster(shared: &Shared, link: Link) {
    let mut link = BlockingLink::new(link);
    if let Ok((roster, stamp)) = link.receive::<(Roster, Option<Stamp>)>(MAX_ROSTER_BYTES, ROSTER_PATIENCE)
        && stamp.is_none_or(|stamp| shared.store.has_stamps(&[stamp]).is_ok_and(|found| found == [true]))
    {
        match roster.is_an_operators(&shared.credentials) {
            true => shared.adopt(roster),
            false => warn!(
                "a newer server's roster is not signed; if this server is left out, give it the current cluster.toml"
            ),
        }
    }
}

fn deliver(shared: &Shared, peer: ServerId, frame: PeerFrame) {
    match frame {
        PeerFrame::Replica(shard, message) => {
            if let Some(shard) = shared.shard(shard) {
                shard.on_message(peer, message);
            }
        }
        PeerFrame::Shards(count) => shared.hear_of_shards(count),
        PeerFrame::Founders(founders) => crate::growth::found(shared, founders),
        PeerFrame::Note { from, to, note, hops } => {
            if let Some(shard) = shared.shard(to) {
                shared.index.deliver(shard, (from, to), note, hops);
            }
        }
        PeerFrame::Census { shard, census, may_relay } => {
            shared.noticeboard.on_heard(shard, census, may_relay)
        }
        PeerFrame::Capacity(report) => shared.capacity.on_report(peer, report),
        PeerFrame::Load(report) => _ = shared.loads.try_send((peer, report)),
        PeerFrame::WholeLoad { report, barred_from, busy_percent } => {
            _ = shared.loads.try_send((peer, deputy_balance::Report { barred_from, busy_percent, ..report }))
        }
        PeerFrame::Order(shard, order) => crate::balancing::obey(shared, shard, order),
        PeerFrame::Stamp(stamp) => shared.marks.stamps().on_peers(deputy_replica_host::now(), peer, stamp),
        PeerFrame::Bulletin(bulletin) => shared.mailboxes.of_home().post([Mail::Bulletin(peer, bulletin)]),
        PeerFrame::Invitation(nonce) => shared.peers.on_invitation(peer, nonce),
        PeerFrame::Offer(_) => {}
        PeerFrame::Endorsed => shared.store.require_endorsements(),
        PeerFrame::Claims(claims) => drop(shared.claims.lock().unwrap().insert(peer, claims)),
        PeerFrame::Vouch => {
            vouching::forget_unproven_eras(shared);
            shared.marks.stamps().on_vouched_for();
        }
        PeerFrame::Roster(roster) => {
            // No roster without a signature follows one that has it.
            if shared.membership.roster().signature.is_empty() || roster.is_an_operators(&shared.credentials)
            {
                shared.adopt(roster);
            }
        }
    }
}
