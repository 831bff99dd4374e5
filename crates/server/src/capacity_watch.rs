//! The threads that keep [`Capacity`](crate::capacity::Capacity) up to date, until the server stops.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use deputy_net::StoreNews;
use deputy_replica::{Role, Status};
use deputy_store::Stage;
use tracing::warn;

use crate::capacity::{Report, Trimmer};
use crate::endorsement_file;
use crate::history::save_stamps;
use crate::peers::PeerFrame;
use crate::settings::Settings;
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_millis(50);
/// The other servers are told of its room this often, unless there is news.
const REPEAT_INTERVAL: Duration = Duration::from_secs(2);
/// Each interval repeats the stamp to so many of the other servers, in turn. But each hears it several times a second, and a new one at once.
const PEERS_PER_INTERVAL: usize = 4;
const MOST_TURNS: usize = 5;
const MEASURING_INTERVAL: Duration = Duration::from_millis(250);

/// This has a thread to itself, since a disk may hang. So it also saves the roster, the stamp and the format, which may have to wait for room.
pub(crate) fn measure(shared: &Shared, data: &Path) {
    let (mut was_saved, mut saved_stage) = (true, Stage::Open);
    while !shared.is_stopping() {
        thread::sleep(MEASURING_INTERVAL);
        shared.capacity.reserve(data);
        shared.capacity.measure(data);
        shared.formats.follow(shared.shards.iter());
        let stamped = save_stamps(shared.marks.stamps(), data).context("cannot save the store's stamp");
        let staged = endorsement_file::save(data, shared.store.endorsement_stage(), &mut saved_stage)
            .context("cannot save that the old shared packs are signed");
        let outcome = shared.membership.save().and(stamped).and(staged);
        if let (true, Err(error)) = (std::mem::replace(&mut was_saved, outcome.is_ok()), outcome) {
            warn!("{error:#}; it is in use, and will be saved when it can be");
        }
    }
}

/// Tells the other servers and the replicas how much room there is. Those also get the stamp and the roster.
pub(crate) fn report(shared: &Shared, settings: &Settings) {
    let mut trimmer = Trimmer::new(settings.release_free_memory);
    let (stamps, mut has_spread_roster) = (shared.marks.stamps(), false);
    let (mut gives_way, mut has_told_clients) = (false, false);
    let (mut told, mut shards): (Option<(Report, Instant)>, _) = (None, 0);
    let (mut turn, mut last_news) = (0, (None, false));
    while !shared.is_stopping() {
        // Only a leader relays packs, so one that alone lacks the store makes way once a recall waits for an upload.
        let must_give_way = stamps.is_left_behind() && (gives_way || shared.store.is_being_tested());
        let has_grown = std::mem::replace(&mut shards, shared.shards.len()) < shards;
        if std::mem::replace(&mut gives_way, must_give_way) != must_give_way || has_grown {
            shared
                .shards
                .iter()
                .for_each(|it| it.with(move |replica| replica.set_alone_without_store(must_give_way)));
        }
        if stamps.is_disk_vetted() && !std::mem::replace(&mut has_spread_roster, true) {
            shared.spread_roster();
        }
        let replicas: Vec<Status> = shared.shards.iter().map(|shard| shard.status()).collect();
        let peers: Vec<_> = shared.membership.peer_addresses().into_keys().collect();
        let is_endorsed = shared.store.endorsement_stage() == Stage::Required;
        if is_endorsed && !std::mem::replace(&mut has_told_clients, true) {
            shared.mailboxes.announce_news(StoreNews::Endorsed);
        }
        // A disk that has missed a restore would stop the others from endorsing.
        let news @ (stamp, is_endorsed) =
            (stamps.for_peers(), is_endorsed && stamps.is_disk_vetted() && !stamps.has_gone_back());
        let is_new = std::mem::replace(&mut last_news, news) != news;
        let turns = if is_new { 1 } else { peers.len().div_ceil(PEERS_PER_INTERVAL).clamp(1, MOST_TURNS) };
        turn = (turn + 1) % turns;
        let frames = peers.iter().skip(turn).step_by(turns).flat_map(|&peer| {
            let frames =
                stamp.map(PeerFrame::Stamp).into_iter().chain(is_endorsed.then_some(PeerFrame::Endorsed));
            frames.map(move |frame| (peer, frame))
        });
        shared.peers.send(&mut frames.collect());
        let report = shared.capacity.assess(settings, &peers, &replicas, &mut trimmer);
        shared.capacity.on_report(shared.id, report);
        // Until its trees are loaded, what it said before its restart is nearer the truth.
        if replicas.iter().all(|replica| replica.role != Role::Loading)
            && told.is_none_or(|(last, at)| report.is_news_after(&last) || at.elapsed() >= REPEAT_INTERVAL)
        {
            told = Some((report, Instant::now()));
            shared.peers.report(report);
        }
        for (handle, replica) in shared.shards.iter().zip(&replicas) {
            shared.capacity.inform(handle, replica);
            shared.revocations.follow(handle, replica);
        }
        thread::sleep(INTERVAL);
    }
}
