//! One client core, called from many threads, with a thread of its own for sockets and timers.
//!
//! The lock is held only while the core runs: encryption, system calls and callbacks all happen outside
//! it. A call that the core answers by itself makes no system call, and wakes the driver's thread only
//! if it left something to send or brought the core's deadline forward.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use deputy_client::{
    Call, CallId, Caller, Config, Counters, FsError, Handle, Now, Operation, Purge, Resize, Stakes,
};
use deputy_net::{ClientKey, DialEvent, Dialer, Waker};
use deputy_packs::Packs;
use deputy_proto::{Ino, Instant, LockCheck, Reply, Request, ServerId, ShardId};
use deputy_store::{Lookers, Store};
use rustc_hash::FxHashMap;

use crate::agent::{Agent, CallResult, Notice, Output, with_chosen_route};
use crate::clock::now;
use crate::mailbox::{Mailbox, Stored};
use crate::waits::Waits;

const CLIENT: ClientKey = ClientKey(0);
/// Most calls hold the lock for less than a microsecond, and sleeping for it costs about as much as this many tries.
const MAX_TRIES: u32 = 500;
/// The cache's disk may have stalled, and what it misses costs only fetches.
const PATIENCE_WITH_CACHE: Duration = Duration::from_secs(2);
const UNPOISONED: &str = "the client core does not panic";

type Callback = Box<dyn FnOnce(CallResult) + Send>;

/// A running client. Its thread stops at [`shut_down`](Driver::shut_down), or when the last clone is dropped.
#[derive(Clone)]
pub struct Driver(Arc<Owner>);

struct Owner {
    shared: Arc<Shared>,
}

struct Shared {
    state: Mutex<State>,
    said_goodbye: Condvar,
    waker: Waker,
    waits: Waits,
}

struct State {
    agent: Agent,
    servers: Vec<ServerId>,
    last_heard: Option<ServerId>,
    /// For the first server that is heard to look for.
    early_token: Option<u64>,
    waiting: FxHashMap<CallId, Waiting>,
    stakes: Stakes,
    on_stakes: Box<dyn FnMut(Stakes) + Send>,
    wake_up: WakeUp,
    leaving: bool,
    /// Every session has ended, and its last notices have been passed on.
    has_left: bool,
    /// It is a mount's or a tool's, whose store must be the one that the servers have.
    follows_servers: bool,
}

struct Waiting {
    done: Callback,
    since: Instant,
    is_sync: bool,
}

/// When the driver's thread will next look at the core.
#[derive(Clone, Copy, PartialEq)]
enum WakeUp {
    Soon,
    At(Instant),
    Never,
}

impl Driver {
    /// `notices` runs on the driver's thread, in order with the callbacks of calls that had to wait.
    /// None of them may block, but they may use the driver.
    ///
    /// `on_stakes` runs whenever those change, under the lock and so before any call's result is known.
    ///
    /// No other driver may have the same `packs`. Give each a [sibling](Packs::sibling).
    pub fn start(
        config: Config,
        dialer: Dialer,
        packs: Packs,
        notices: impl FnMut(Notice) + Send + 'static,
        on_stakes: impl FnMut(Stakes) + Send + 'static,
    ) -> io::Result<Driver> {
        let mailbox = Mailbox::new(dialer.waker());
        let address = mailbox.address(CLIENT);
        packs.relay_through(move |part| address.post(Stored::ToRelay(part)));
        let address = mailbox.address(CLIENT);
        packs.show_tokens_through(move |token, lookers| address.post(Stored::Token(token, lookers)));
        // To change homes takes round trips, which a holder that is far away can't spare.
        let config = Config { has_home: config.has_home && dialer.is_near(), ..config };
        Driver::spawn(with_chosen_route(config), (dialer, mailbox), packs, true, notices, on_stakes)
    }

    /// For a server's own client, which has the server's `store`. Nothing that it hears changes what that expects.
    pub fn start_in_server(config: Config, dialer: Dialer, store: Store) -> io::Result<Driver> {
        let mailbox = Mailbox::new(dialer.waker());
        Driver::spawn(
            Config { has_home: false, ..config },
            (dialer, mailbox),
            Packs::new(store, 0),
            false,
            drop,
            drop,
        )
    }

    fn spawn(
        config: Config,
        (mut dialer, mailbox): (Dialer, Mailbox),
        packs: Packs,
        follows_servers: bool,
        notices: impl FnMut(Notice) + Send + 'static,
        on_stakes: impl FnMut(Stakes) + Send + 'static,
    ) -> io::Result<Driver> {
        let servers = config.servers.clone();
        if config.has_home {
            dialer.use_homes(CLIENT);
        }
        let agent = Agent::new(config, packs, mailbox.address(CLIENT));
        let state = State {
            agent,
            servers,
            last_heard: None,
            early_token: None,
            waiting: FxHashMap::default(),
            stakes: Stakes::default(),
            on_stakes: Box::new(on_stakes),
            wake_up: WakeUp::Soon,
            leaving: false,
            has_left: false,
            follows_servers,
        };
        let shared = Arc::new(Shared {
            state: Mutex::new(state),
            said_goodbye: Condvar::new(),
            waker: dialer.waker(),
            waits: Waits::default(),
        });
        let owner = Owner { shared: shared.clone() };
        thread::Builder::new().name("driver".into()).spawn(move || shared.run(dialer, &mailbox, notices))?;
        Ok(Driver(Arc::new(owner)))
    }

    /// `done` runs with no lock held: here if the call is answered at once, else on the driver's thread.
    pub fn call<O: Operation>(
        &self,
        id: CallId,
        caller: Caller,
        operation: O,
        done: impl FnOnce(Result<O::Output, FsError>) + Send + 'static,
    ) {
        let mut done = Some(|result: CallResult| done(result.map(O::output)));
        let later = || done.take().expect("it is taken once");
        if let (Some(outcome), Some(done)) = (self.try_call(id, caller, operation.into(), later), done) {
            done(outcome);
        }
    }

    /// Returns the result if the call is answered at once. Otherwise `later` makes the callback that will get it.
    pub fn try_call<F: FnOnce(CallResult) + Send + 'static>(
        &self,
        id: CallId,
        caller: Caller,
        call: Call,
        later: impl FnOnce() -> F,
    ) -> Option<CallResult> {
        let is_sync = matches!(call, Call::Fsync { .. } | Call::SyncAll);
        self.with_state(|state, now| match state.agent.call(now, id, caller, call) {
            Some(outcome) => Some(outcome),
            None if state.wake_up == WakeUp::Never => Some(Err(FsError::Interrupted)),
            None => {
                state.waiting.insert(id, Waiting { done: Box::new(later()), since: now.instant, is_sync });
                None
            }
        })
    }

    /// Ends a waiting call with [`FsError::Interrupted`], if it has had no effect yet.
    pub fn interrupt(&self, id: CallId) {
        self.with_state(|state, now| state.agent.interrupt(now, id));
    }

    /// The same, even if it has. For a caller that is being killed.
    pub fn abandon(&self, id: CallId) {
        self.with_state(|state, now| {
            state.agent.interrupt(now, id);
            state.agent.tell(|core| core.abandon(now, id));
        });
    }

    /// See [`deputy_client::Client::hurry`].
    pub fn hurry(&self, id: CallId) {
        self.with_state(|state, now| state.agent.tell(|core| core.hurry(now, id)));
    }

    pub fn close(&self, handle: Handle) {
        self.with_state(|state, now| state.agent.tell(|core| core.close(now, handle)));
    }

    /// The kernel holds no reference to `ino` any more.
    pub fn forget(&self, ino: Ino) {
        self.with_state(|state, now| state.agent.tell(|core| core.forget(now, ino)));
    }

    pub fn purged(&self, purge: Purge) {
        self.with_state(|state, now| state.agent.tell(|core| core.on_purged(now, purge)));
    }

    pub fn resized(&self, resize: Resize) {
        self.with_state(|state, now| state.agent.tell(|core| core.on_resized(now, resize)));
    }

    pub fn check_lock(&self, check: LockCheck) {
        self.with_state(|state, now| state.agent.tell(|core| core.check_lock(now, check)));
    }

    pub fn sides_saved(&self, number: u64) {
        self.with_state(|state, now| state.agent.tell(|core| core.on_sides_saved(now, number)));
    }

    /// See [`Client::inherit_loss`](deputy_client::Client::inherit_loss).
    pub fn inherit_loss(&self) {
        self.with_state(|state, _| state.agent.tell(|core| core.inherit_loss()));
    }

    pub fn stakes(&self) -> Stakes {
        self.0.shared.lock().stakes
    }

    pub fn waits(&self) -> Waits {
        self.0.shared.waits.clone()
    }

    pub fn packs(&self) -> Packs {
        self.0.shared.lock().agent.packs().clone()
    }

    pub fn counters(&self) -> Counters {
        self.0.shared.lock().agent.core().counters()
    }

    pub fn hides_directory_times(&self) -> bool {
        self.0.shared.lock().agent.core().hides_directory_times()
    }

    /// Ends every session and stops the thread. Sync first. Returns whether every shard confirmed in time.
    pub fn shut_down(&self, patience: Duration) -> bool {
        self.with_state(|state, now| {
            state.leaving = true;
            state.agent.tell(|core| core.shut_down(now));
        });
        let shared = &self.0.shared;
        shared.waker.wake();
        let is_pending = |state: &mut State| !state.has_left;
        let wait = shared.said_goodbye.wait_timeout_while(shared.lock(), patience, is_pending);
        let confirmed = !wait.expect(UNPOISONED).1.timed_out();
        shared.stop();
        let packs = shared.lock().agent.packs().clone();
        packs.flush_disk_cache(patience.min(PATIENCE_WITH_CACHE));
        confirmed
    }

    #[inline]
    fn with_state<T>(&self, input: impl FnOnce(&mut State, Now) -> T) -> T {
        let shared = &self.0.shared;
        let mut state = shared.lock();
        // Read under the lock, so that the core never sees time go back.
        let result = input(&mut state, now());
        state.update_stakes();
        if let WakeUp::At(planned) = state.wake_up
            && (state.agent.has_output() || state.agent.core().deadline().is_some_and(|due| due < planned))
        {
            state.wake_up = WakeUp::Soon;
            drop(state);
            shared.waker.wake();
        }
        result
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.shared.stop();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        for _ in 0..MAX_TRIES {
            if let Ok(state) = self.state.try_lock() {
                return state;
            }
            (0..4).for_each(|_| std::hint::spin_loop());
        }
        self.state.lock().expect(UNPOISONED)
    }

    fn stop(&self) {
        self.lock().wake_up = WakeUp::Never;
        self.waker.wake();
    }

    fn run(&self, mut dialer: Dialer, mailbox: &Mailbox, mut notices: impl FnMut(Notice)) {
        let mut outputs = Vec::new();
        let mut callbacks = Vec::new();
        loop {
            let mut state = self.lock();
            if state.wake_up == WakeUp::Never {
                let abandoned = std::mem::take(&mut state.waiting);
                drop(state);
                return abandoned.into_values().for_each(|it| (it.done)(Err(FsError::Interrupted)));
            }
            state.feed(&mut dialer, mailbox);
            state.update_stakes();
            while let Some(output) = state.agent.poll() {
                if let Output::Done { id, .. } = &output {
                    let Waiting { done, since, is_sync } =
                        state.waiting.remove(id).expect("only a waiting call ends");
                    let waits = if is_sync { &self.waits.syncs } else { &self.waits.calls };
                    waits.observe(now().instant.since(since).as_secs_f64());
                    callbacks.push(done);
                }
                outputs.push(output);
            }
            let is_shut_down = state.leaving && state.agent.core().is_shut_down();
            let deadline = state.agent.core().deadline();
            state.wake_up = WakeUp::At(deadline.unwrap_or(Instant(u64::MAX)));
            drop(state);

            let mut callbacks = callbacks.drain(..);
            for output in outputs.drain(..) {
                match output {
                    Output::Send { server, shard, request } => dialer.send(CLIENT, server, shard, &request),
                    Output::Done { outcome, .. } => callbacks.next().expect("one for each")(outcome),
                    Output::Notice(notice) => notices(notice),
                }
            }
            if is_shut_down {
                self.lock().has_left = true;
                self.said_goodbye.notify_all();
            }
            let timeout = deadline.map(|deadline| deadline.since(now().instant));
            dialer.turn(timeout).expect("waiting on our own sockets cannot fail");
        }
    }
}

impl State {
    #[inline]
    fn update_stakes(&mut self) {
        let stakes = self.agent.core().stakes();
        if std::mem::replace(&mut self.stakes, stakes) != stakes {
            (self.on_stakes)(stakes);
        }
    }

    fn ask_for(&mut self, token: u64, lookers: Lookers, dialer: &mut Dialer) {
        self.early_token = self.last_heard.is_none().then_some(token);
        for &server in if lookers == Lookers::All { &self.servers } else { self.last_heard.as_slice() } {
            dialer.send(CLIENT, server, ShardId(0), &Request::LookFor { token });
            self.agent.tell(|core| core.note_visit(now(), server));
        }
    }

    fn feed(&mut self, dialer: &mut Dialer, mailbox: &Mailbox) {
        let now = now();
        while let Some(event) = dialer.poll_event() {
            if let DialEvent::Reply { server, .. } = event {
                self.last_heard = Some(server);
                self.early_token.take().inspect(|&token| self.ask_for(token, Lookers::One, dialer));
            }
            match event {
                DialEvent::Servers(ref servers) => self.servers.clone_from(servers),
                DialEvent::Reply { reply: Reply::LookedFor { token, verdict }, .. } => {
                    self.agent.packs().on_looked_for(token, verdict);
                    continue;
                }
                #[cfg(feature = "next-format")]
                DialEvent::Reply { shard, reply: Reply::Next { welcomes }, .. } => {
                    tracing::info!(%shard, welcomes, "the next format is in use")
                }
                DialEvent::Store(news) if self.follows_servers => self.agent.packs().hear(news),
                DialEvent::Reply { reply: Reply::Relayed { number, is_taken }, .. } => {
                    self.agent.packs().on_relayed(number, is_taken)
                }
                DialEvent::Reply { shard, reply: Reply::Welcome { .. }, .. } => {
                    self.agent.packs().on_welcomed(shard)
                }
                _ => {}
            }
            self.agent.tell(|core| match event {
                DialEvent::Reply { server, shard, reply, .. } => {
                    tracing::trace!(%shard, ?reply);
                    core.on_reply(now, server, shard, reply)
                }
                DialEvent::Disconnected { server, reason, .. } => {
                    tracing::debug!(%server, %reason, "disconnected");
                    core.on_disconnect(now, server);
                }
                DialEvent::Receiving { server, .. } => core.on_receiving(now, server),
                DialEvent::Servers(servers) => core.set_servers(servers),
                DialEvent::Store(_) => {}
            });
        }
        while let Some((_, answer)) = mailbox.take() {
            match answer {
                Stored::Token(token, lookers) => self.ask_for(token, lookers, dialer),
                answer => self.agent.on_stored(now, answer),
            }
        }
        self.agent.report_store_trouble(now.instant);
        if self.agent.core().deadline().is_some_and(|due| due <= now.instant) {
            self.agent.tell(|core| core.on_timer(now));
        }
    }
}
