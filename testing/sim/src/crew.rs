//! What the clients of one run do.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;

use crate::mount::Mix;
use crate::network::ClientId;
use crate::settings::draw_client;
use crate::time::millis;
use crate::workload::{Worker, Workload};
use crate::world::World;

pub(crate) struct Crew {
    rng: Rng,
    workloads: Vec<Workload>,
    /// If set, the clients are mounts, and run these programs instead.
    mounts: Option<Mix>,
    rest: Duration,
    stop: Rc<Cell<bool>>,
}

impl Crew {
    pub(crate) fn new(rng: Rng, workloads: Vec<Workload>, mounts: Option<Mix>, rest: Duration) -> Crew {
        Crew { rng, workloads, mounts, rest, stop: Rc::default() }
    }

    /// Tells every program to end.
    pub(crate) fn stop(&self) {
        self.stop.set(true);
    }

    /// Adds a client, and sets its processes to work.
    pub(crate) fn hire(&mut self, world: &mut World) {
        let adjust = |config: &mut _| draw_client(&mut self.rng, config);
        let client =
            if self.mounts.is_some() { world.add_mount(adjust) } else { world.add_client_with(adjust) };
        for _ in 0..self.rng.usize(1..=3) {
            self.start(world, client, 20..160, self.rest);
        }
    }

    /// Starts short programs on a few clients, so that a fault finds them busy.
    pub(crate) fn rouse(&mut self, world: &mut World) {
        let clients = world.clients();
        for _ in 0..self.rng.u8(1..5) {
            let client = clients[self.rng.usize(..clients.len())];
            self.start(world, client, 4..40, millis(100));
        }
    }

    fn start(&mut self, world: &mut World, client: ClientId, budgets: Range<u32>, rest: Duration) {
        let (rng, budget, stop) = (self.rng.fork(), self.rng.u32(budgets), Rc::clone(&self.stop));
        if let Some(mix) = self.mounts {
            return world.drive_mount(client, |mount| mount.start_program(mix, 2 * budget, rest, stop));
        }
        let workload = self.workloads[self.rng.usize(..self.workloads.len())];
        world.spawn_as(client, self.rng.u32(..3), async move |fs| {
            Worker { fs, rng, client: client.0, budget, rest, stop }.run(workload).await;
        });
    }
}
