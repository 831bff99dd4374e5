//! The balancer. It hears the servers that run, and starts afresh whenever shard 0 has another leader.

use deputy_balance::{Balancer, Order, ROUND, Report, ShardReport};
use deputy_client::Call;
use deputy_proto::{ServerId, ShardId};

use super::{Event, Task, World, trace};

pub(super) struct Mover {
    host: ServerId,
    /// `None` once it has said goodbye.
    task: Option<Task<()>>,
}

impl World {
    /// What `server` reports from now on, in percent.
    pub fn set_speed(&mut self, server: ServerId, speed: u8) {
        self.speeds.insert(server, speed);
    }

    /// The shards whose leaders report from now on that their threads are full.
    pub fn set_busy_shards(&mut self, shards: Vec<ShardId>) {
        self.busy_shards = shards;
    }

    /// How many directories the balancer has tried to move.
    pub fn moves_ordered(&self) -> usize {
        self.moves_ordered
    }

    pub(super) fn balance(&mut self) {
        let Some(config) = self.settings.balance else { return };
        self.agenda.after(ROUND, Event::Balance);
        let (earlier, Some(host)) = (self.balancer.take(), self.leader(ShardId(0))) else { return };
        let mut balancer = earlier.filter(|it| it.0 == host).map_or_else(|| Balancer::new(config), |it| it.1);
        balancer.set_shards(self.shard(ShardId(0)).shard_count().open);
        for server in self.servers() {
            if self.is_running(server) {
                balancer.on_report(server, self.report_load(server));
            }
        }
        balancer.set_lagging(self.with_home(host, |home, _| home.slow_servers()).unwrap_or_default());
        for (leader, shard, order) in balancer.round(&self.servers()) {
            trace!(self, "BALANCER {shard}@{leader} {order:?}");
            if let Order::Relocate { dir, home } = order {
                self.start_move(host, Call::Relocate { dir, home });
                continue;
            }
            if order != Order::Spare {
                self.oracle.health.note_handover(self.now());
            }
            if self.is_running(leader) {
                self.with_replica(leader, shard, |replica| order.carry_out(replica));
            }
        }
        self.balancer = Some((host, balancer));
    }

    fn start_move(&mut self, host: ServerId, relocation: Call) {
        if self.is_running(host) {
            let client = self.add_client_with(|config| config.has_home = false);
            let task = Some(self.spawn(client, async |fs| drop(fs.call(relocation).await)));
            self.movers.insert(client, Mover { host, task });
            self.moves_ordered += 1;
        }
    }

    /// Ends the sessions of those that have finished.
    pub(super) fn dismiss_movers(&mut self) {
        for (client, mut mover) in std::mem::take(&mut self.movers) {
            if mover.task.take_if(|task| task.is_done()).is_some() {
                self.oracle.give_up(client);
                self.drive(client, |core, now| core.shut_down(now));
            }
            match self.machine(client).core.is_shut_down() {
                true => self.bury_client(client),
                false => drop(self.movers.insert(client, mover)),
            }
        }
    }

    pub(super) fn crash_movers_of(&mut self, server: ServerId) {
        let of_server = Vec::from_iter(self.movers.extract_if(.., |_, mover| mover.host == server));
        of_server.into_iter().for_each(|(client, _)| self.crash_client(client));
    }

    pub(super) fn is_running(&self, server: ServerId) -> bool {
        self.replica(server, ShardId(0)).is_some() && !self.paused.contains_key(&server.into())
    }

    fn report_load(&mut self, server: ServerId) -> Report {
        let speed = self.speeds.get(&server).copied().unwrap_or(100);
        let shards =
            self.shards().filter_map(|it| self.with_replica(server, it, |it| ShardReport::take(it, ROUND)));
        let shards = Vec::from_iter(shards);
        let busy_percent = shards
            .iter()
            .map(|it| (it.shard, if self.busy_shards.contains(&it.shard) { 100 } else { 0 }))
            .collect();
        Report { speed, room_bytes: u64::MAX, roster: 0, shards, barred_from: Vec::new(), busy_percent }
    }
}
