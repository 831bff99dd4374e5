//! A client core joined to the object store. It never blocks and takes no lock of its own.
//!
//! Its owner feeds it, then empties [`Agent::poll`]: what is left there is for a socket or a caller.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use deputy_client::{
    Call, CallId, Caller, Client, Config, Done, Event, FsError, Loss, Losses, Now, Purge, Resize,
};
use deputy_packs::Packs;
use deputy_proto::{Ino, Instant, LockCheck, PackRange, Refusal, Request, ServerId, ShardId};
use rustc_hash::FxHashMap;

use crate::mailbox::{Address, Stored};
use crate::read::{Attempt, Progress, Read};

/// Hashing this much takes less time than waking another thread does.
const HASHED_AT_ONCE: usize = 32 << 10;
const TROUBLE_INTERVAL: Duration = Duration::from_secs(1);

/// `DEPUTY_HOME=yes` or `no` decides whether a client goes through a home, however many servers there are.
pub(crate) fn with_chosen_route(config: Config) -> Config {
    match std::env::var("DEPUTY_HOME").as_deref() {
        Ok("yes") => Config { has_home: true, ..config },
        Ok("no") => Config { has_home: false, ..config },
        _ => config,
    }
}

/// How a call ends.
pub type CallResult = Result<Done, FsError>;

/// The [`Event`]s that are for whoever uses the client, with the same meanings.
#[derive(Clone, Debug)]
pub enum Notice {
    Purge(Purge),
    PurgeOver { ino: Ino },
    Resize(Box<Resize>),
    CheckLock(Box<LockCheck>),
    SaveSides(Box<deputy_client::SaveSides>),
    DescriptorFailed { ino: Ino },
    Evicted { shard: ShardId, loss: Option<Loss> },
    Losses(Losses),
    Refused { server: ServerId, refusal: Refusal },
}

pub(crate) enum Output {
    Send { server: ServerId, shard: ShardId, request: Request },
    Done { id: CallId, outcome: CallResult },
    Notice(Notice),
}

pub(crate) struct Agent {
    core: Client,
    packs: Packs,
    address: Address,
    reads: FxHashMap<CallId, Read>,
    last_attempt: Attempt,
    outputs: VecDeque<Output>,
    /// When the leaders were last told of trouble with the store, while that lasts.
    trouble_told_at: Option<Instant>,
}

impl Agent {
    pub(crate) fn new(config: Config, packs: Packs, address: Address) -> Agent {
        Agent {
            core: Client::new(Config { instance: RandomState::new().hash_one(()), ..config }),
            packs,
            address,
            reads: FxHashMap::default(),
            last_attempt: Attempt::default(),
            outputs: VecDeque::new(),
            trouble_told_at: None,
        }
    }

    pub(crate) fn packs(&self) -> &Packs {
        &self.packs
    }

    pub(crate) fn core(&self) -> &Client {
        &self.core
    }

    /// Gives the core an input that is not a call.
    pub(crate) fn tell(&mut self, input: impl FnOnce(&mut Client)) {
        input(&mut self.core);
        self.drain_core();
    }

    #[inline]
    pub(crate) fn call(&mut self, now: Now, id: CallId, caller: Caller, call: Call) -> Option<CallResult> {
        tracing::trace!(?id, ?call);
        if let Some(read) = Read::of(&caller, &call) {
            return self.plan(now, id, read);
        }
        let outcome = self.core.call(now, id, caller, call);
        self.drain_core();
        outcome
    }

    pub(crate) fn interrupt(&mut self, now: Now, id: CallId) {
        // This retries the call, so a read may begin to fetch.
        self.tell(|core| core.interrupt(now, id));
        if self.reads.get(&id).is_some_and(Read::is_fetching) {
            self.reads.remove(&id);
            self.outputs.push_back(Output::Done { id, outcome: Err(FsError::Interrupted) });
        }
    }

    pub(crate) fn on_stored(&mut self, now: Now, answer: Stored) {
        match answer {
            Stored::Hashed(hashed) => self.tell(|core| core.on_hashed(now, hashed)),
            Stored::Uploaded(pack) => self.tell(|core| core.on_uploaded(now, pack)),
            Stored::ToRelay(part) => self.tell(|core| core.relay(part)),
            Stored::Token(..) => unreachable!("a driver sends those itself"),
            Stored::Fetched { id, attempt, index, result } => {
                for pack in self.packs.take_suspects() {
                    self.tell(|core| core.on_unreadable(pack));
                }
                let Some(mut read) = self.reads.remove(&id) else { return };
                let outcome = match read.fetched(attempt, index, result) {
                    Progress::PlanAgain => self.plan(now, id, read),
                    progress => self.settle(id, read, progress),
                };
                self.outputs.extend(outcome.map(|outcome| Output::Done { id, outcome }));
            }
        }
    }

    /// Renewals wake its owner often enough for this.
    pub(crate) fn report_store_trouble(&mut self, now: Instant) {
        let trouble = self.packs.trouble();
        let is_due = match trouble {
            Some(_) => self.trouble_told_at.is_none_or(|at| now.since(at) >= TROUBLE_INTERVAL),
            None => self.trouble_told_at.is_some(),
        };
        if is_due {
            self.trouble_told_at = trouble.is_some().then_some(now);
            self.tell(|core| core.report_store_trouble(trouble.as_deref()));
        }
    }

    pub(crate) fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub(crate) fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn drain_core(&mut self) {
        // Fetches start last, since one that fails tells the core.
        let mut planned = Vec::new();
        while let Some(event) = self.core.poll_event() {
            tracing::trace!(?event);
            let output = match event {
                Event::Done { id, result } => match self.reads.remove(&id) {
                    Some(read) => {
                        planned.push((id, read, result));
                        continue;
                    }
                    None => Output::Done { id, outcome: result },
                },
                Event::Hash(job) if job.bytes() <= HASHED_AT_ONCE => {
                    self.address.post(Stored::Hashed(job.run()));
                    continue;
                }
                Event::Hash(job) => {
                    let address = self.address.clone();
                    self.packs.compute(move || address.post(Stored::Hashed(job.run())));
                    continue;
                }
                Event::Upload { pack, parts, was_stored } => {
                    let address = self.address.clone();
                    self.packs.upload(pack, parts, was_stored, move || address.post(Stored::Uploaded(pack)));
                    continue;
                }
                Event::UploadAgain { pack } => {
                    self.packs.upload_again(pack);
                    continue;
                }
                Event::Relay { pack } => {
                    self.packs.relay(pack);
                    continue;
                }
                Event::Expedite { shard, session } => {
                    self.packs.expedite(shard, session);
                    continue;
                }
                Event::Keep { pack, offset, parts } => {
                    self.packs.keep(pack, offset, parts);
                    continue;
                }
                Event::Era { name } => {
                    self.packs.enter_era(name);
                    continue;
                }
                Event::Send { server, shard, request } => Output::Send { server, shard, request },
                Event::Purge(purge) => Output::Notice(Notice::Purge(purge)),
                Event::PurgeOver { ino } => Output::Notice(Notice::PurgeOver { ino }),
                Event::Resize(resize) => Output::Notice(Notice::Resize(resize)),
                Event::CheckLock(check) => Output::Notice(Notice::CheckLock(check)),
                Event::SaveSides(sides) => Output::Notice(Notice::SaveSides(sides)),
                Event::DescriptorFailed { ino } => Output::Notice(Notice::DescriptorFailed { ino }),
                Event::Evicted { shard, loss } => Output::Notice(Notice::Evicted { shard, loss }),
                Event::Losses(losses) => Output::Notice(Notice::Losses(losses)),
                Event::Refused { server, refusal } => Output::Notice(Notice::Refused { server, refusal }),
            };
            self.outputs.push_back(output);
        }
        for (id, read, plan) in planned {
            let outcome = self.fetch(id, read, plan);
            self.outputs.extend(outcome.map(|outcome| Output::Done { id, outcome }));
        }
    }

    fn plan(&mut self, now: Now, id: CallId, read: Read) -> Option<CallResult> {
        let Some(plan) = self.core.call(now, id, read.caller.clone(), read.call()) else {
            self.reads.insert(id, read);
            self.drain_core();
            return None;
        };
        self.drain_core();
        self.fetch(id, read, plan)
    }

    fn fetch(&mut self, id: CallId, mut read: Read, plan: CallResult) -> Option<CallResult> {
        let Ok(Done::Data(pieces)) = plan else { return Some(plan) };
        self.last_attempt.0 += 1;
        let progress = read.planned(self.last_attempt, pieces);
        self.settle(id, read, progress)
    }

    fn settle(&mut self, id: CallId, mut read: Read, mut progress: Progress) -> Option<CallResult> {
        while progress == Progress::Waiting
            && let Some((attempt, index, range @ PackRange { pack, offset, len })) = read.start_fetch()
        {
            if let Some(bytes) = self.packs.read_cached(pack, offset, len) {
                progress = read.fetched(attempt, index, Ok(bytes));
            } else {
                let address = self.address.clone();
                let done = move |result| address.post(Stored::Fetched { id, attempt, index, result });
                self.packs.read_range(range, read.is_patient(), done);
            }
        }
        match progress {
            Progress::Complete(pieces) => Some(Ok(Done::Data(pieces))),
            Progress::Unreadable(pack) => {
                self.tell(|core| core.on_unreadable(pack));
                Some(Err(FsError::Unreadable))
            }
            Progress::Waiting | Progress::PlanAgain => {
                self.reads.insert(id, read);
                None
            }
        }
    }
}
