//! Failures through which the cluster must go on serving, each staged by itself under load.
//!
//! The oracle expects little of a cluster in which faults pile up at random. A drill begins in a calm one, so it can
//! demand that every shard answers every client in time, and that nobody is evicted.

use std::time::Duration;

use deputy_client::Call;
use deputy_proto::{ServerId, ShardId, probe};
use fastrand::Rng;

use crate::crew::Crew;
use crate::oracle::broken;
use crate::time::{any_span, millis, secs};
use crate::world::{Damage, World};

pub(crate) struct Drill<'a> {
    pub rng: Rng,
    pub world: &'a mut World,
    pub crew: &'a mut Crew,
}

impl Drill<'_> {
    pub(crate) fn run(mut self) {
        self.world.heal();
        self.world.await_calm();
        self.world.await_additions();
        self.expect_service("once all faults had ended", secs(5));
        let evictions = self.evictions();
        self.crew.rouse(self.world);
        self.world.run_for(any_span(&mut self.rng, secs(1)));
        match self.rng.u8(..6) {
            0 | 1 => self.cut_clients_from_a_leader(),
            2 => self.restart_beside_a_dead_server(),
            3 => self.hide_the_only_good_disk(),
            4 => self.restore_both_voters(),
            _ => self.restart_on_slow_disks(),
        }
        if self.evictions() > evictions {
            broken!(Fair, "a client was evicted for a failure of the servers");
        }
    }

    fn cut_clients_from_a_leader(&mut self) {
        let shard = ShardId(self.rng.u16(..self.world.settings().shards));
        let Some(leader) = self.world.leader(shard) else { return };
        let (outward, inward) = [(true, true), (true, false), (false, true)][self.rng.usize(..3)];
        for client in self.world.clients() {
            outward.then(|| self.world.cut(client, leader));
            inward.then(|| self.world.cut(leader, client));
        }
        self.expect_service("while no client reached a leader", secs(5));
        for _ in 0..3 {
            self.world.run_for(secs(4));
            self.expect_service("long after no client could reach a server", secs(1));
        }
    }

    fn restart_beside_a_dead_server(&mut self) {
        let [dead, restarted, _] = self.three_servers();
        self.world.cut_power(dead);
        self.world.run_for(secs(30));
        self.crew.rouse(self.world);
        self.world.run_for(any_span(&mut self.rng, millis(200)));
        self.restart_with_any_disk(restarted);
        self.expect_service("with one server dead and another restarted", secs(10));
    }

    /// No shard of those three may serve without the paused server, whether or not the dead one has been demoted.
    fn hide_the_only_good_disk(&mut self) {
        let [dead, restarted, paused] = self.three_servers();
        self.world.crash(dead);
        self.world.run_for(millis(self.rng.u64(..20_000)));
        self.crew.rouse(self.world);
        self.world.run_for(secs(1));
        self.world.pause(paused);
        self.restart_with_any_disk(restarted);
        self.world.restart(dead);
        self.crew.rouse(self.world);
        self.world.run_for(secs(8));
        self.world.resume(paused);
        self.expect_service("once the paused server was back", secs(10));
    }

    /// Two servers are backed up while a third is away, before or after it has lost its vote. They are restored, at once
    /// or in turn, when it has come back, holds more, and is paused again.
    fn restore_both_voters(&mut self) {
        let [first, second, third] = self.three_servers();
        self.world.pause(third);
        self.world.run_for(millis(self.rng.u64(14_000..18_000)));
        for server in [first, second] {
            self.world.run_for(any_span(&mut self.rng, secs(2)));
            self.world.back_up_disk(server);
        }
        self.world.resume(third);
        for _ in 0..3 {
            self.crew.rouse(self.world);
            self.world.run_for(secs(1));
        }
        if !self.world.run_until(secs(5), |world| world.can_spare_disks(&[first, second])) {
            return;
        }
        self.world.pause(third);
        self.restore(first);
        if self.rng.bool() {
            self.world.run_for(any_span(&mut self.rng, secs(2)));
        }
        if self.world.can_spare_disks(&[first, second]) {
            probe::reached("drill: restored two disks");
            self.restore(second);
        }
        // Those who saved the latest changes would notice at once that they are gone. Others can't.
        if self.rng.bool() {
            for client in self.world.clients() {
                self.world.crash_client(client);
                self.crew.hire(self.world);
            }
        }
        self.crew.rouse(self.world);
        self.world.run_for(secs(8));
        self.world.resume(third);
        self.expect_service("once the server with the only good disk was back", secs(10));
    }

    fn restore(&mut self, server: ServerId) {
        self.world.crash(server);
        self.world.damage_disk(server, Damage::Restored);
        self.world.restart(server);
    }

    fn restart_on_slow_disks(&mut self) {
        for server in self.world.servers() {
            self.world.set_disk_lag(server, secs(2));
            self.world.crash(server);
            self.world.restart(server);
        }
        self.expect_service("on disks that took two seconds to sync", secs(90));
    }

    fn three_servers(&mut self) -> [ServerId; 3] {
        let mut servers = self.world.servers();
        self.rng.shuffle(&mut servers);
        [servers[0], servers[1], servers[2]]
    }

    fn restart_with_any_disk(&mut self, server: ServerId) {
        self.world.crash(server);
        if let Some(&damage) = Damage::ALL.get(self.rng.usize(..=Damage::ALL.len())) {
            self.world.damage_disk(server, damage);
        }
        self.world.restart(server);
    }

    /// Every client asks every shard something that no other client can hold up.
    fn expect_service(&mut self, when: &str, limit: Duration) {
        self.crew.rouse(self.world);
        let clients = self.world.clients();
        let ask = |client| self.world.spawn(client, async |fs| fs.call(Call::StatFs).await);
        let calls: Vec<_> = clients.into_iter().map(ask).collect();
        if !self.world.run_until(limit, |_| calls.iter().all(|call| call.is_done())) {
            broken!(
                Progress,
                "a shard did not serve for {limit:?} {when}: {}",
                self.world.describe_replicas()
            );
        }
    }

    fn evictions(&self) -> u64 {
        self.world.clients().into_iter().map(|client| self.world.counters(client).evictions).sum()
    }
}
