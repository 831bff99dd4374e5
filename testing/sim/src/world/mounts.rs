//! Clients with a kernel in front of them.

use std::rc::Rc;

use deputy_client::Config;
use deputy_kernel_cache::{KERNEL_TTL, Tid};

use super::{ClientEvent, World, trace};
use crate::mount::{Mount, Output, Thread, serve_job};
use crate::network::ClientId;

impl World {
    pub(crate) fn add_mount(&mut self, adjust: impl FnOnce(&mut Config)) -> ClientId {
        let client = self.add_client_with(|config| {
            adjust(config);
            config.kernel_ttl = Some(KERNEL_TTL);
        });
        let machine = self.machine(client);
        (machine.known, machine.mount) = (None, Some(Rc::new(Mount::new())));
        client
    }

    pub(crate) fn spawn_thread(&mut self, client: ClientId, program: impl AsyncFnOnce(Thread) + 'static) {
        let mount = self.machine(client).mount.clone().expect("it is a mount");
        let (id, rng, is_traced) = (Tid(self.rng.u32(1..)), self.rng.fork(), self.is_traced);
        self.spawn(client, async move |fs| program(Thread::new(mount, fs, id, rng, is_traced)).await);
    }

    pub(super) fn set_mount_time(&mut self, client: ClientId) {
        let (now, since) = (self.now(), self.oracle.since_now());
        let machine = self.machine(client);
        machine.mount.iter().for_each(|mount| mount.set_time(machine.clock.instant(now), since));
    }

    pub(super) fn obey_mount(&mut self, client: ClientId) {
        let Some(mount) = &self.machine(client).mount else { return };
        for output in mount.take_outputs() {
            match output {
                Output::Start(job) => {
                    self.spawn_thread(client, async move |thread| serve_job(thread, job).await)
                }
                Output::Purged(id) => self.on_client_event(client, ClientEvent::Purged(id)),
                Output::Forget(ino) => {
                    trace!(self, "{client:?} forgets {ino}");
                    self.oracle.front(client).forget(ino);
                    self.drive(client, |core, now| core.forget(now, ino));
                }
                Output::Judge(since, sighting, gap) => {
                    self.oracle.judge_sighting(client, since, &sighting, gap)
                }
                Output::Trace(line) => trace!(self, "{client:?} {line}"),
            }
        }
    }
}
