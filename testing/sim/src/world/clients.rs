//! A client's machine: the core, and the programs that call it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use deputy_client::{Call, CallId, Caller, Client, Config, Counters, Created, Done, Handle, Now, Piece};
use deputy_proto::{Ino, MAX_REQUEST_BYTES, RelayPart, Reply, ServerId, ShardId, decode, encode, probe};

use super::{ClientEvent, Event, World, trace};
use crate::cue::Cue;
use crate::mount::Mount;
use crate::network::{ClientId, Packet};
use crate::oracle::broken;
use crate::process::{Fs, FsResult, Process, Signal, Syscall};
use crate::time::{Clock, Time, any_span, millis};

pub(super) struct Machine {
    pub core: Client,
    pub clock: Clock,
    /// `None` once ended.
    processes: Vec<Option<Process>>,
    /// Who is behind each call in progress.
    callers: BTreeMap<CallId, Waiter>,
    /// When the earliest timer on the agenda is due.
    alarm: Option<Time>,
    /// What its kernel has been told of, and so may come to forget.
    pub known: Option<Vec<Ino>>,
    /// The kernel in front of it, if its programs use one.
    pub mount: Option<Mount>,
    /// The replies that it fails to act on.
    pub deafness: Option<fn(&Reply) -> bool>,
    pub timer_lag: Duration,
    requests: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Waiter {
    Process(usize),
    /// With the mount's own number for the call.
    Daemon(CallId),
}

impl Machine {
    pub(super) fn call_of(&self, waiter: Waiter) -> Option<CallId> {
        self.callers.iter().find(|&(_, &other)| other == waiter).map(|(&id, _)| id)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.processes.iter().all(Option::is_none) && self.mount.as_ref().is_none_or(Mount::is_idle)
    }
}

/// A program that has been started, and its result once it has one.
pub struct Task<T>(Rc<RefCell<Option<T>>>);

impl<T> Task<T> {
    pub fn is_done(&self) -> bool {
        self.0.borrow().is_some()
    }
}

/// What a program does to a client core, or gets from it.
pub enum Sighting<'a> {
    Began(CallId, &'a Call),
    Ended(CallId, &'a FsResult<Done>),
    Closed(Handle),
}

pub(super) type Watcher = Box<dyn FnMut(ClientId, Sighting<'_>)>;

impl World {
    pub fn add_client(&mut self) -> ClientId {
        self.add_client_with(|_| ())
    }

    pub fn add_client_with(&mut self, adjust: impl FnOnce(&mut Config)) -> ClientId {
        let id = ClientId(self.clients.len());
        let mut config =
            Config::new(self.settings.shards, self.settings.server_ids(), format!("client-{}", id.0));
        config.max_resident_bytes = self.settings.max_resident_bytes;
        config.retries_at_renewals = self.retries_at_renewals;
        config.quota_margin = self.settings.quota_margin.map(Box::new);
        self.oracle.quotas.margin = self.settings.quota_margin;
        config.has_home = self.settings.has_homes;
        adjust(&mut config);
        self.homes.users.extend(config.has_home.then_some(id));
        trace!(self, "{config:?}");
        let clock = Clock::new(&mut self.rng, self.settings.clocks_drift);
        let (known, (processes, callers, alarm, deafness)) =
            (config.has_kernel.then(Vec::new), Default::default());
        self.clients.push(Some(Machine {
            core: Client::new(config),
            clock,
            processes,
            callers,
            alarm,
            known,
            mount: None,
            timer_lag: Duration::ZERO,
            deafness,
            requests: 0,
        }));
        id
    }

    /// The clients that are alive, other than the servers' own.
    pub fn clients(&self) -> Vec<ClientId> {
        let alive = (0..self.clients.len()).filter(|&index| self.clients[index].is_some()).map(ClientId);
        alive.filter(|client| !self.movers.contains_key(client)).collect()
    }

    /// How many messages a live client has sent.
    pub fn requests_from(&self, client: ClientId) -> u64 {
        self.clients[client.0].as_ref().expect("the client is alive").requests
    }

    pub fn counters(&self, client: ClientId) -> Counters {
        self.clients[client.0].as_ref().expect("the client is alive").core.counters()
    }

    /// Starts a program as the client's first user.
    pub fn spawn<T: 'static>(
        &mut self,
        client: ClientId,
        program: impl AsyncFnOnce(Fs) -> T + 'static,
    ) -> Task<T> {
        self.spawn_as(client, 0, program)
    }

    pub fn spawn_as<T: 'static>(
        &mut self,
        client: ClientId,
        user: u32,
        program: impl AsyncFnOnce(Fs) -> T + 'static,
    ) -> Task<T> {
        self.spawn_for(
            client,
            Caller { uid: 1000 + user, gid: 100 + client.0 as u32, ..Caller::default() },
            program,
        )
    }

    pub fn spawn_for<T: 'static>(
        &mut self,
        client: ClientId,
        caller: Caller,
        program: impl AsyncFnOnce(Fs) -> T + 'static,
    ) -> Task<T> {
        let task = Task(Rc::default());
        let result = Rc::clone(&task.0);
        let processes = &mut self.machine(client).processes;
        processes
            .push(Some(Process::new(caller, async move |fs| drop(result.replace(Some(program(fs).await))))));
        let process = processes.len() - 1;
        self.agenda.after(Duration::ZERO, Event::Client(client, ClientEvent::Resume { process }));
        task
    }

    pub fn join<T>(&mut self, task: Task<T>) -> T {
        self.await_that("a program ended", |_| task.is_done());
        task.0.take().expect("it has ended")
    }

    /// Runs a program to its end.
    pub fn run<T: 'static>(&mut self, client: ClientId, program: impl AsyncFnOnce(Fs) -> T + 'static) -> T {
        let task = self.spawn(client, program);
        self.join(task)
    }

    /// Saves what `client` has done, and ends its sessions. Its programs must have ended.
    pub fn unmount(&mut self, client: ClientId) {
        if let Err(error) =
            self.run(client, async |fs| fs.syncfs().await.or(fs.accept_loss().await).and(fs.syncfs().await))
        {
            broken!(Loud, "{client:?} reported a loss that had been accepted: {error:?}");
        }
        self.say_goodbye(client);
    }

    /// Ends the sessions of `client` at once, as a mount does that has run out of time to save.
    pub fn unmount_unsaved(&mut self, client: ClientId) {
        self.oracle.give_up(client);
        self.say_goodbye(client);
    }

    fn say_goodbye(&mut self, client: ClientId) {
        self.drive(client, |core, now| core.shut_down(now));
        let has_left =
            |world: &World| world.clients[client.0].as_ref().is_none_or(|it| it.core.is_shut_down());
        self.await_that("a client had shut down", has_left);
        self.bury_client(client);
    }

    pub(super) fn bury_client(&mut self, client: ClientId) {
        self.clients[client.0] = None;
        self.movers.remove(&client);
        self.network.bury(self.now(), client.into());
        self.oracle.crash(client);
    }

    pub(super) fn machine(&mut self, client: ClientId) -> &mut Machine {
        self.clients[client.0].as_mut().expect("the client is alive")
    }

    pub(super) fn on_client_event(&mut self, client: ClientId, event: ClientEvent) {
        if let ClientEvent::Uploaded(key) = event {
            if self.store.is_stalled
                || self.store.cut_off.contains(&client)
                || self.store.unanswered.contains(&client)
            {
                return self.agenda.after(millis(self.rng.u64(50..400)), Event::Client(client, event));
            }
            if !self.store.end_upload(key) {
                return;
            }
        }
        let now = self.now();
        let Some(machine) = &mut self.clients[client.0] else { return };
        match event {
            ClientEvent::Timer if machine.alarm.take_if(|alarm| *alarm <= now).is_some() => {
                self.drive(client, |core, now| core.on_timer(now));
            }
            ClientEvent::Resume { process } => self.resume_process(client, process),
            ClientEvent::Poll(task) => self.poll_mount(client, task),
            ClientEvent::Interrupt(id, signal) if self.oracle.interrupt(id, signal) => {
                trace!(self, "{client:?} {id:?} gets {signal:?}");
                self.drive(client, |core, now| match signal {
                    Signal::Interrupt => core.interrupt(now, id),
                    Signal::Kill => core.abandon(now, id),
                });
            }
            ClientEvent::Hashed(hashed) => self.drive(client, |core, now| core.on_hashed(now, hashed)),
            ClientEvent::Purged(purge) => self.drive(client, |core, now| core.on_purged(now, purge)),
            ClientEvent::Resized(resize) => self.drive(client, |core, now| core.on_resized(now, *resize)),
            ClientEvent::Uploaded(key) => self.drive(client, |core, now| core.on_uploaded(now, key.pack)),
            ClientEvent::Relayed(part) => self.drive(client, |core, _| core.relay(part)),
            ClientEvent::Timer | ClientEvent::Interrupt(..) => {}
        }
    }

    pub(super) fn deliver_to_client(&mut self, server: ServerId, client: ClientId, packet: Packet) {
        let Packet::Frame(frame) = packet else {
            trace!(self, "{client:?} loses {server:?}");
            return self.drive(client, |core, now| core.on_disconnect(now, server));
        };
        let (shard, mut reply): (ShardId, Reply) = decode(&frame).expect("replies decode");
        if let Reply::Welcome { session, era, .. } = reply {
            self.store.note_welcome(shard, session, era);
        }
        if let Reply::Ended { saved, .. } = &mut reply {
            saved.take_if(|_| self.settings.forgets_evictions);
        }
        if self.machine(client).deafness.is_some_and(|is_dropped| is_dropped(&reply)) {
            return;
        }
        trace!(self, "{client:?} <- {shard}@{server} {reply:?}");
        match reply {
            Reply::Welcome { sent, lease, .. } | Reply::Renewed { sent, lease, .. } => {
                let until = self.machine(client).clock.time_of(sent + lease);
                self.oracle.note_lease(client, shard, until);
                self.oracle.note_renewal(self.now(), client, shard)
            }
            Reply::Ended { saved: None, .. } => self.oracle.note_doubt(self.now(), client),
            Reply::Relayed { number, is_taken } => {
                return match self.store.on_relayed(number, is_taken) {
                    Ok(pack) => self.drive(client, |core, now| core.on_uploaded(now, pack)),
                    Err(next) => next.into_iter().for_each(|part| self.relay(client, part)),
                };
            }
            Reply::Recall(_) => self.give_cue(client, Cue::Recall),
            _ => {}
        }
        self.drive(client, |core, now| core.on_reply(now, server, shard, reply));
    }

    fn relay(&mut self, client: ClientId, part: RelayPart) {
        if !self.store.is_behind_a_link {
            return self.drive(client, |core, _| core.relay(part));
        }
        let delay = self.store.queueing_of(self.now(), part.contents.bytes.len() as u32);
        self.agenda.after(delay, Event::Client(client, ClientEvent::Relayed(part)));
    }

    fn resume_process(&mut self, client: ClientId, index: usize) {
        self.maybe_forget(client);
        let slot = &mut self.machine(client).processes[index];
        let process = slot.as_mut().expect("only a waiting process is resumed");
        let caller = process.caller.clone();
        let delay = match process.resume() {
            None => return *slot = None,
            Some(Syscall::Call { call, signal }) => {
                return self.call(client, Waiter::Process(index), caller, call, signal);
            }
            Some(Syscall::Sleep(span)) => span,
            Some(Syscall::Close(handle)) => {
                self.close(client, handle);
                self.soon()
            }
        };
        self.respond(client, index, delay, Ok(Done::Unit));
    }

    pub(super) fn close(&mut self, client: ClientId, handle: Handle) {
        trace!(self, "{client:?} closes {handle:?}");
        self.oracle.close(self.now(), client, handle);
        self.show(client, Sighting::Closed(handle));
        self.drive(client, |core, now| core.close(now, handle));
    }

    pub(super) fn forget(&mut self, client: ClientId, ino: Ino) {
        trace!(self, "{client:?} forgets {ino}");
        self.oracle.versions(client).forget(ino);
        self.drive(client, |core, now| core.forget(now, ino));
    }

    pub(super) fn call(
        &mut self,
        client: ClientId,
        waiter: Waiter,
        caller: Caller,
        call: Call,
        signal: Option<(Duration, Signal)>,
    ) {
        self.last_call.0 += 1;
        let id = self.last_call;
        trace!(self, "{client:?} {id:?} {call:?}");
        self.oracle.begin(self.now(), client, id, caller.clone(), &call);
        self.show(client, Sighting::Began(id, &call));
        self.machine(client).callers.insert(id, waiter);
        if let Some((patience, signal)) = signal {
            self.agenda.after(patience, Event::Client(client, ClientEvent::Interrupt(id, signal)));
        }
        let is_locking = matches!(call, Call::Lock { .. } | Call::Unlock { .. });
        let (result, events) = self.feed(client, |core, now| core.call(now, id, caller, call));
        // A lock or unlock that returns at once has taken effect before the calls that it let in.
        let is_let_in = |event: &_| is_locking && matches!(event, deputy_client::Event::Done { .. });
        let (let_in, others): (Vec<_>, Vec<_>) = events.into_iter().partition(is_let_in);
        others.into_iter().for_each(|event| self.obey(client, event));
        if let Some(result) = result {
            self.finish(client, id, result);
        }
        let_in.into_iter().for_each(|event| self.obey(client, event));
    }

    fn finish(&mut self, client: ClientId, id: CallId, mut result: FsResult<Done>) {
        trace!(self, "{client:?} {id:?} = {result:?}");
        if let Ok(Done::Data(pieces)) = &mut result {
            *pieces = vec![Piece::Bytes(self.store.fetch(client, pieces))];
        }
        self.show(client, Sighting::Ended(id, &result));
        let (now, machine) = (self.now(), self.clients[client.0].as_mut().expect("it has just answered"));
        self.oracle.end(now, &machine.clock, id, &result);
        if let (Some(known), Ok(Done::Found(found) | Done::Created(Created { found, .. }))) =
            (&mut machine.known, &result)
        {
            known.extend((!known.contains(&found.stat.ino)).then_some(found.stat.ino));
        }
        match machine.callers.remove(&id).expect("the oracle knew the call") {
            Waiter::Process(process) => {
                let delay = self.soon();
                self.respond(client, process, delay, result);
            }
            Waiter::Daemon(id) => self.drive_mount(client, |mount| mount.answer(id, result)),
        }
    }

    /// Has `watcher` see that of every client, in the order in which it happens in the cores.
    pub fn watch(&mut self, watcher: impl FnMut(ClientId, Sighting<'_>) + 'static) {
        self.watcher = Some(Box::new(watcher));
    }

    fn show(&mut self, client: ClientId, sighting: Sighting<'_>) {
        if let Some(watcher) = &mut self.watcher {
            watcher(client, sighting);
        }
    }

    fn respond(&mut self, client: ClientId, process: usize, delay: Duration, result: FsResult<Done>) {
        self.machine(client).processes[process].as_mut().expect("it is waiting").respond(result);
        self.agenda.after(delay, Event::Client(client, ClientEvent::Resume { process }));
    }

    fn maybe_forget(&mut self, client: ClientId) {
        let known = self.clients[client.0].as_mut().and_then(|machine| machine.known.as_mut());
        let Some(known) = known.filter(|known| !known.is_empty() && self.rng.u8(..16) == 0) else { return };
        let index = self.rng.usize(..known.len());
        if !self.oracle.is_in_use(client, known[index]) {
            let ino = known.swap_remove(index);
            self.forget(client, ino);
        }
    }

    /// Gives the core one input, and does what it asks in return.
    pub(super) fn drive<T>(&mut self, client: ClientId, input: impl FnOnce(&mut Client, Now) -> T) -> T {
        let (output, events) = self.feed(client, input);
        events.into_iter().for_each(|event| self.obey(client, event));
        output
    }

    fn feed<T>(
        &mut self,
        client: ClientId,
        input: impl FnOnce(&mut Client, Now) -> T,
    ) -> (T, Vec<deputy_client::Event>) {
        let (time, audits_waits) = (self.now(), self.audits_waits);
        let machine = self.machine(client);
        let now = Now { instant: machine.clock.instant(time), wall: machine.clock.wall(time) };
        let output = input(&mut machine.core, now);
        if audits_waits {
            machine.core.audit_waits();
        }
        let events: Vec<_> = std::iter::from_fn(|| machine.core.poll_event()).collect();
        let due = machine.core.deadline().map(|deadline| machine.clock.time_of(deadline).max(time));
        let due = due.map(|due| due + machine.timer_lag);
        if let Some(due) = due.filter(|due| machine.alarm.is_none_or(|alarm| *due < alarm)) {
            machine.alarm = Some(due);
            self.agenda.at(due, Event::Client(client, ClientEvent::Timer));
        }
        for witness in probe::take_witnesses() {
            trace!(self, "{client:?} {witness:?}");
            if let probe::Witness::Recorded { .. } = witness {
                self.give_cue(client, Cue::Change);
            }
            self.oracle.witness_client(time, client, now.wall, witness);
        }
        for event in &events {
            match event {
                deputy_client::Event::Upload { pack, parts, was_stored } => {
                    self.store.begin_upload(*pack, parts, *was_stored)
                }
                deputy_client::Event::UploadAgain { pack } => self.store.repeat_upload(*pack),
                _ => {}
            }
        }
        (output, events)
    }

    fn obey(&mut self, client: ClientId, event: deputy_client::Event) {
        use deputy_client::Event::*;
        match event {
            Done { id, result } => self.finish(client, id, result),
            Keep { pack, offset, parts } => self.store.check_kept(client, pack, offset, &parts.concat()),
            Expedite { .. } | Era { .. } => {}
            Relay { pack } => {
                if self.clients[client.0].is_some()
                    && !self.store.cut_off.contains(&client)
                    && let Some(part) = self.store.part_to_relay(pack, 0)
                {
                    self.relay(client, part);
                }
            }
            Send { server, shard, request } => {
                if let Some(cue) = self.cue.and_then(|_| Cue::of(&request)) {
                    self.give_cue(client, cue);
                }
                trace!(self, "{client:?} -> {shard}@{server} {}", super::servers::describe(&request));
                let (frame, pipe) =
                    (encode(&(shard, request)), self.network.dial(client.into(), server.into()));
                if frame.len() > MAX_REQUEST_BYTES {
                    broken!(Fair, "{client:?} sent a request of {} bytes", frame.len());
                }
                self.machine(client).requests += 1;
                self.send(pipe, frame);
            }
            Hash(job) => {
                let delay = any_span(&mut self.rng, self.settings.hashing);
                self.agenda.after(delay, Event::Client(client, ClientEvent::Hashed(job.run())));
            }
            Upload { pack, .. } | UploadAgain { pack } => {
                trace!(self, "{client:?} uploads {pack}");
                self.give_cue(client, Cue::Upload);
                let key = self.store.next_to_time(pack);
                let delay = self.store_delay(pack.shard) + self.store.queueing(self.now(), key);
                self.agenda.after(delay, Event::Client(client, ClientEvent::Uploaded(key)));
            }
            Purge(purge) if self.machine(client).mount.is_none() => {
                self.agenda.at(self.now(), Event::Client(client, ClientEvent::Purged(purge)));
            }
            Purge(purge) => self.drive_mount(client, |mount| mount.begin_purge(purge)),
            PurgeOver { ino } => self.drive_mount(client, |mount| mount.end_purge(ino)),
            Resize(resize) if self.machine(client).mount.is_none() => {
                self.agenda.at(self.now(), Event::Client(client, ClientEvent::Resized(resize)));
            }
            Resize(resize) => {
                let now = self.now();
                self.drive_mount(client, |mount| mount.begin_resize(now, resize));
            }
            SaveSides(_) => unreachable!("no simulated writer takes a lock"),
            CheckLock(_) => unreachable!("no simulated client closes late"),
            DescriptorFailed { .. } | Evicted { .. } => trace!(self, "{client:?} {event:?}"),
            Losses(losses) => self.oracle.note_losses(self.now(), client, losses),
            Refused { refusal: deputy_proto::Refusal::Revoked, .. }
                if self.revoked.contains(&client.into()) => {}
            Refused { server, refusal } => broken!(Fair, "server {server} refused {client:?}: {refusal}"),
        }
    }
}
