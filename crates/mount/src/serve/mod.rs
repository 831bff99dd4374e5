//! Requests from the kernel, turned into calls on the core.
//!
//! A handler never waits. It passes the reply on to a closure, which runs at once if the core can answer
//! by itself, and otherwise later on the driver's thread.

/// The value of a result, or else fails the request and returns.
macro_rules! or_refuse {
    ($result:expr, $reply:ident) => {
        match $result {
            Ok(value) => value,
            Err(errno) => return $reply.error(errno),
        }
    };
}

mod attributes;
mod dispatch;
mod files;
mod leaving;
mod listings;
mod locks;
mod names;
mod refresh;
mod translate;

use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use deputy_client::{Call, CallId, Caller, Operation};
use deputy_driver::Driver;
use deputy_kernel_cache::{CallKind, Dentry, NodeId, Request, Tid};
use deputy_proto::Place;
use fuser::{Errno, ReplyEmpty};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) use self::dispatch::Adapter;
use crate::cache::{Cache, now};
use crate::kernel::{Device, DeviceNumber};
use crate::placement::Placement;
use crate::task::Task;

/// What one mount's threads share. It lives as long as the process.
pub(crate) struct Mount {
    pub(crate) driver: Driver,
    pub(crate) cache: &'static Cache,
    pub(crate) placement: Placement,
    /// Each has a thread waiting in the kernel, which bounds their number.
    calls: Mutex<FxHashMap<CallId, Pending>>,
    device: OnceLock<Device>,
    device_number: OnceLock<DeviceNumber>,
    own_stats: refresh::OwnStats,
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
    request: Request,
    /// The node that the request is about, if that may be a directory.
    node: Option<NodeId>,
}

impl Origin {
    fn about(self, node: NodeId) -> Origin {
        Origin { node: Some(node), ..self }
    }
}

/// A call that the core has not answered.
#[derive(Clone, Copy)]
struct Pending {
    request: Request,
    /// Programs expect `EINTR` from a lock, but not from `stat` or `mkdir`, which the kernel would not restart.
    ends_at_any_signal: bool,
}

impl Mount {
    pub(crate) fn new(driver: Driver, cache: &'static Cache, save_timeout: Duration) -> Mount {
        Mount {
            driver,
            cache,
            placement: Placement::default(),
            calls: Mutex::default(),
            device: OnceLock::new(),
            device_number: OnceLock::new(),
            own_stats: refresh::OwnStats::default(),
            listings: listings::Listings::default(),
            lockers: locks::Lockers::default(),
            departure: leaving::Departure::new(save_timeout),
        }
    }

    pub(crate) fn connect(&self, device: Device, number: DeviceNumber) {
        self.device.get_or_init(|| device);
        self.device_number.get_or_init(|| number);
    }

    fn place(&self, dentry: &Dentry) -> Place {
        Place { dir: self.cache.ino(dentry.parent), name: dentry.name.clone() }
    }

    fn origin(&self, request: &fuser::Request) -> Origin {
        self.placement.note(Task(request.pid()));
        Origin {
            id: CallId(request.request_id().0),
            // Missing only on idmapped mounts, which we don't allow.
            uid: request.uid().unwrap_or(u32::MAX),
            gid: request.gid().unwrap_or(u32::MAX),
            request: Request { thread: Tid(request.pid()), began: now() },
            node: None,
        }
    }

    fn call<O: Operation>(
        &'static self,
        origin: Origin,
        operation: O,
        then: impl FnOnce(Result<O::Output, Errno>) + Send + 'static,
    ) {
        let Origin { id, uid, gid, request, node } = origin;
        let call: Call = operation.into();
        let ends_at_any_signal = matches!(call, Call::Lock { wait: true, .. });
        let (is_lock, is_flush) = (matches!(call, Call::Lock { .. }), matches!(call, Call::Flush { .. }));
        let kind = CallKind::of(&call);
        let mut calls = self.calls.lock();
        if self.departure.refuses(&call) {
            drop(calls);
            return then(Err(Errno::ENOTCONN));
        }
        calls.insert(id, Pending { request, ends_at_any_signal });
        drop(calls);
        self.driver.call(id, Caller { uid, gid }, call, move |outcome| {
            self.calls.lock().remove(&id);
            let error = outcome.as_ref().err().copied();
            self.cache.with(|cache| cache.call_ended(now(), request, node, kind, error));
            then(outcome.map(O::output).map_err(|error| translate::errno(error, is_lock)));
        });
        // A process that is exiting closes its files, and no further signal would end that wait.
        if is_flush && self.calls.lock().contains_key(&id) && Task::from(request.thread).is_exiting() {
            self.driver.interrupt(id);
        }
    }

    /// For a call whose only result is whether it worked.
    fn acknowledge(&'static self, origin: Origin, call: impl Operation<Output = ()>, reply: ReplyEmpty) {
        self.call(origin, call, |outcome| match outcome {
            Ok(()) => reply.ok(),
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
        let Some(Pending { request, ends_at_any_signal }) = self.calls.lock().get(&id).copied() else {
            return;
        };
        let is_dying = Task::from(request.thread).is_dying();
        if is_dying && request.has_outlived_caches(now()) {
            // The change may yet be made without the kernel's knowing, but it has nothing cached against it.
            self.driver.abandon(id);
        } else if is_dying || ends_at_any_signal {
            self.driver.interrupt(id);
        }
    }
}
