//! Requests from the kernel, turned into calls on the core.
//!
//! A handler never waits. It passes the reply on to a closure, which runs at once if the core can answer
//! by itself, and otherwise later on the driver's thread.

mod attributes;
mod dispatch;
mod files;
mod leaving;
mod listings;
mod locks;
mod moves;
mod names;
mod translate;

use std::thread;
use std::time::Duration;

use deputy_client::{Author, Call, CallId, Caller, Done};
use deputy_driver::Driver;
use deputy_proto::Ino;
use fuser::{Errno, ReplyEmpty, Request};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) use self::dispatch::Adapter;
pub(crate) use self::translate::NO_INODE;
use crate::cache::{Cache, Ticket};
use crate::placement::Placement;
use crate::task::Task;

/// What one mount's threads share. It lives as long as the process.
pub(crate) struct Mount {
    pub(crate) driver: Driver,
    pub(crate) cache: &'static Cache,
    pub(crate) placement: Placement,
    /// The kernel's threads bound them.
    calls: Mutex<FxHashMap<CallId, Pending>>,
    listings: listings::Listings,
    lockers: locks::Lockers,
    departure: leaving::Departure,
}

/// Where a request came from. All the calls that serve it share this.
#[derive(Clone, Copy)]
struct Origin {
    id: CallId,
    uid: u32,
    gid: u32,
    ticket: Ticket,
}

/// A call that the core has not answered.
#[derive(Clone, Copy)]
struct Pending {
    ticket: Ticket,
    /// Programs expect `EINTR` from a lock, but not from `stat` or `mkdir`, which the kernel would not restart.
    ends_at_any_signal: bool,
    /// The directory that the kernel may have locked for it.
    dir: Option<Ino>,
}

type Outcome = Result<Done, Errno>;

impl Mount {
    pub(crate) fn new(driver: Driver, cache: &'static Cache, save_timeout: Duration) -> Mount {
        Mount {
            driver,
            cache,
            placement: Placement::default(),
            calls: Mutex::default(),
            listings: listings::Listings::default(),
            lockers: locks::Lockers::default(),
            departure: leaving::Departure::new(save_timeout),
        }
    }

    fn origin(&self, request: &Request) -> Origin {
        self.placement.note(Task(request.pid()));
        Origin {
            id: CallId(request.request_id().0),
            // Missing only on idmapped mounts, which we don't allow.
            uid: request.uid().unwrap_or(u32::MAX),
            gid: request.gid().unwrap_or(u32::MAX),
            ticket: self.cache.ticket(Task(request.pid())),
        }
    }

    fn call(&'static self, origin: Origin, call: Call, then: impl FnOnce(Outcome) + Send + 'static) {
        let Origin { id, uid, gid, ticket } = origin;
        let author = match call {
            Call::Lookup { .. } | Call::GetAttr { .. } | Call::Read { .. } | Call::Unlock { .. } => {
                Author::default()
            }
            _ => ticket.task.author(),
        };
        let ends_at_any_signal = matches!(call, Call::Lock { wait: true, .. });
        let (is_lock, is_flush) = (matches!(call, Call::Lock { .. }), matches!(call, Call::Flush { .. }));
        let mut calls = self.calls.lock();
        if self.departure.refuses(&call) {
            drop(calls);
            return then(Err(Errno::ENOTCONN));
        }
        calls.insert(id, Pending { ticket, ends_at_any_signal, dir: locked_directory(&call) });
        drop(calls);
        self.driver.call(id, Caller { uid, gid, author }, call, move |outcome| {
            self.calls.lock().remove(&id);
            then(outcome.map_err(|error| translate::errno(error, is_lock)));
        });
        // A process that is exiting closes its files, and no further signal would end that wait.
        if is_flush && self.calls.lock().contains_key(&id) && ticket.task.is_exiting() {
            self.driver.interrupt(id);
        }
    }

    /// For a call whose only result is whether it worked.
    fn acknowledge(&'static self, origin: Origin, call: Call, reply: ReplyEmpty) {
        self.call(origin, call, |outcome| match outcome {
            Ok(_) => reply.ok(),
            Err(errno) => reply.error(errno),
        });
    }

    /// For the rare reply that must be held back. If no thread is to be had, dropping it fails the request.
    fn defer(&self, work: impl FnOnce() + Send + 'static) {
        self.placement.stop_following();
        if let Err(error) = thread::Builder::new().name("deferred".into()).spawn(work) {
            tracing::error!(%error, "cannot start a thread");
        }
    }

    /// The thread behind `id` has been sent a signal.
    fn interrupt(&self, id: CallId) {
        // fuser is about to start the thread that asks again.
        self.placement.stop_following();
        let Some(Pending { ticket, ends_at_any_signal, .. }) = self.calls.lock().get(&id).copied() else {
            return;
        };
        let is_dying = ticket.task.is_dying();
        if is_dying && ticket.has_outlived_caches() {
            // The change may yet be made without the kernel's knowing, but it has nothing cached against it.
            self.driver.abandon(id);
        } else if is_dying || ends_at_any_signal {
            self.driver.interrupt(id);
        }
    }
}

fn locked_directory(call: &Call) -> Option<Ino> {
    match call {
        Call::Lookup { place }
        | Call::Make { place, .. }
        | Call::Create { place, .. }
        | Call::Link { place, .. }
        | Call::Unlink { place }
        | Call::Rmdir { place } => Some(place.dir),
        Call::GetAttr { ino } | Call::SetAttr { ino, .. } => Some(*ino),
        _ => None,
    }
}

/// The errno for an outcome other than the one that the call names.
fn failure(outcome: Outcome) -> Errno {
    match outcome {
        Ok(done) => unreachable!("the core ended a call with {done:?}"),
        Err(errno) => errno,
    }
}
