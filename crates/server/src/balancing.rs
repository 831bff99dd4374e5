//! The thread that reports this server's load, and runs the [`Balancer`] while this server leads shard 0.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use deputy_balance::{Absences, Balancer, Config, Order, ROUND, Report, ShardReport};
use deputy_client::op;
use deputy_proto::{Format, ServerId, ShardId};
use deputy_replica::{Role, Status, Waiting};
use tracing::{debug, info, warn};

use crate::errand::Errand;
use crate::peers::PeerFrame;
use crate::shared::Shared;
use crate::speed::{Speedometer, ThreadTimes};

/// If a shard's thread takes longer, its last report is repeated. That is likeliest on a slow server, which must not stop the balancer.
const SHARD_PATIENCE: Duration = Duration::from_secs(1);
/// Any more in one round are dropped.
pub(crate) const MAX_REPORTS: usize = 1024;

pub(crate) fn run(shared: &Shared, config: Config, reports: &Receiver<(ServerId, Report)>) {
    let (mut balancer, mut speedometer, mut reported_at) = (None, Speedometer::default(), Instant::now());
    let (mut led, mut absences) = (BTreeMap::new(), Absences::default());
    while speedometer.sleep(ROUND, || shared.is_stopping()) {
        let elapsed = std::mem::replace(&mut reported_at, Instant::now()).elapsed();
        let (own, others) =
            (report(shared, &mut speedometer, &mut led, elapsed), Vec::from_iter(reports.try_iter()));
        match shared.shards[0].status().leader {
            Some(leader) if leader == shared.id => {
                let balancer = balancer.get_or_insert_with(|| Balancer::after(config, &absences));
                if let Ok(count) = shared.on_replica(ShardId(0), |first| first.machine().shard_count()) {
                    balancer.set_shards(count.open);
                }
                for (from, report) in others.into_iter().chain([(shared.id, own)]) {
                    debug!(server = from.0, ?report, "a server has reported its load");
                    balancer.on_report(from, report);
                }
                give_orders(shared, balancer);
            }
            leader => {
                balancer = None;
                shared.peers.send(&mut Vec::from_iter(leader.map(|leader| (leader, frame_of(shared, own)))));
            }
        }
        absences.round(shared.membership.roster().generation, &shared.peers.links());
    }
}

fn report(
    shared: &Shared,
    speedometer: &mut Speedometer,
    led: &mut BTreeMap<usize, Option<ShardReport>>,
    elapsed: Duration,
) -> Report {
    let (answer, answers) = mpsc::channel();
    let members = shared.shards.iter().enumerate().filter(|(_, it)| is_member(&it.status()));
    for (thread, shard) in members {
        let answer = answer.clone();
        shard.with(move |replica| {
            _ = answer.send((thread, ThreadTimes::own(), Instant::now(), ShardReport::take(replica, elapsed)))
        });
    }
    drop(answer);
    speedometer.retain(|thread| is_member(&shared.shards[thread].status()));
    led.retain(|&thread, _| shared.shards[thread].status().role == Role::Leader);
    let deadline = Instant::now() + SHARD_PATIENCE;
    while let Ok((thread, times, at, report)) =
        answers.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        speedometer.note(thread, times, at);
        led.insert(thread, report);
    }
    Report {
        speed: speedometer.take_percent(),
        room_bytes: shared.capacity.room().map_or(0, |room| room.bytes()),
        roster: shared.membership.roster().generation,
        busy_percent: (speedometer.busy_percent())
            .map(|(thread, percent)| (shared.shards[thread].status().shard, percent))
            .collect(),
        shards: led.values().flatten().cloned().collect(),
        barred_from: shared
            .shards
            .iter()
            .map(|it| it.status())
            .filter(keeps_a_copy_aside)
            .map(|it| it.shard)
            .collect(),
    }
}

fn is_member(replica: &Status) -> bool {
    !matches!(replica.role, Role::Spare | Role::Loading)
}

/// Any other server that has left a shard soon erases its copy.
fn keeps_a_copy_aside(replica: &Status) -> bool {
    replica.role == Role::Spare && replica.last_index > 0 || replica.waiting == Some(Waiting::Diverged)
}

fn frame_of(shared: &Shared, report: Report) -> PeerFrame {
    if shared.formats.marked() < Format::V11 {
        return PeerFrame::Load(report);
    }
    let (barred_from, busy_percent) = (report.barred_from.clone(), report.busy_percent.clone());
    PeerFrame::WholeLoad { report, barred_from, busy_percent }
}

fn give_orders(shared: &Shared, balancer: &mut Balancer) {
    let servers = Vec::from_iter(shared.membership.peer_addresses().into_keys().chain([shared.id]));
    balancer.set_lagging(shared.mailboxes.slow_servers.lock().unwrap().clone());
    for (leader, shard, order) in balancer.round(&servers) {
        info!(shard = shard.0, ?order, "the balancer gives an order");
        match order {
            Order::Relocate { dir, home } => {
                if let Err(error) = start_move(shared, op::Relocate { dir, home }) {
                    warn!("cannot move a directory off a busy shard: {error:#}");
                }
            }
            Order::Spare if shared.formats.marked() < Format::V11 => {}
            order if leader == shared.id => obey(shared, shard, order),
            order => shared.peers.send(&mut vec![(leader, PeerFrame::Order(shard, order))]),
        }
    }
}

/// Each move has a client of its own, so that none waits behind another. The next reports show whether it has failed.
fn start_move(shared: &Shared, relocation: op::Relocate) -> anyhow::Result<()> {
    let mover = Errand::start(shared, "move")?;
    thread::Builder::new().name("move".into()).spawn(move || mover.call(relocation))?;
    Ok(())
}

pub(crate) fn obey(shared: &Shared, shard: ShardId, order: Order) {
    if let Some(shard) = shared.shard(shard) {
        shard.with(move |replica| order.carry_out(replica));
    }
}
