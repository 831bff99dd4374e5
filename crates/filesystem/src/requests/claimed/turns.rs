//! Keeping the kernel's changes of a name apart from the daemon's own.
//!
//! After a change of its own the daemon drops the dentry, which takes the directory's lock. So a request that has that lock may go
//! by the old dentry, and would rename or remove another file than the kernel thinks. It gets `ESTALE`, at which the kernel looks the
//! name up and starts over, but only once. So the daemon leaves the name alone until that *second pass* is over.

use std::pin::pin;
use std::time::Duration;

use deputy_kernel_cache::Tid;
use deputy_proto::{Instant, Place};
use futures_util::future::select;

use crate::busy_mutex::BusyMutex;
use crate::errno::{Errno, Result};
use crate::host::Host;
use crate::requests::hold::{HOLD_INTERVAL, Holds};
use crate::requests::{Filesystem, Origin};

/// The kernel may refuse a second pass by itself, so one is awaited for no longer than this.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Turns {
    table: BusyMutex<Table>,
    waiters: Holds,
}

/// Each entry has a thread or a command behind it, or soon expires.
#[derive(Default)]
struct Table {
    requests: Vec<Request>,
    unseen: Vec<Unseen>,
}

struct Request {
    thread: Tid,
    place: Place,
    /// The kernel sends no such request unless the name is there, or unless it is missing.
    needs_name: Option<bool>,
    /// It has been refused, and its second pass is awaited until then.
    awaited_until: Option<Instant>,
}

impl Request {
    fn is_due(&self, now: Instant) -> bool {
        self.awaited_until.is_none_or(|until| now < until)
    }
}

struct Unseen {
    place: Place,
    /// If not, it may yet fail.
    is_made: bool,
}

/// The kernel's requests for that name wait, or are refused, until this is dropped.
pub(super) struct UnseenTurn<'a> {
    turns: &'a Turns,
    place: &'a Place,
}

impl UnseenTurn<'_> {
    pub(super) fn note_made(&self) {
        self.turns.update(|table| {
            table.unseen.iter_mut().filter(|it| it.place == *self.place).for_each(|it| it.is_made = true)
        });
    }
}

impl Drop for UnseenTurn<'_> {
    fn drop(&mut self) {
        self.turns.update(|table| table.unseen.retain(|it| it.place != *self.place));
    }
}

impl Turns {
    fn update(&self, change: impl FnOnce(&mut Table)) {
        change(&mut self.table.lock());
        self.waiters.wake_all();
    }

    /// A second pass ends at a lookup whose answer leaves nothing to request.
    pub(super) fn looked_up(&self, thread: Tid, place: &Place, is_found: bool) {
        let is_over =
            |it: &Request| it.thread == thread && it.place == *place && it.needs_name == Some(!is_found);
        if self.table.lock().requests.iter().any(is_over) {
            self.update(|table| table.requests.retain(|it| it.thread != thread));
        }
    }
}

impl<H: Host> Filesystem<H> {
    /// Does the `work` of a request that changes `names`. With each is whether it must be there, or be missing.
    pub(super) async fn in_turn<T>(
        &self,
        origin: Origin,
        names: &[(&Place, Option<bool>)],
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (turns, thread) = (&self.claimed.turns, origin.request.thread);
        let is_met = |it: &Unseen| names.iter().any(|&(place, _)| *place == it.place);
        let may_be_stale = {
            let mut table = turns.table.lock();
            let is_second_pass =
                |place: &Place| table.requests.iter().any(|it| it.thread == thread && it.place == *place);
            let may_be_stale =
                table.unseen.iter().any(is_met) && !names.iter().all(|it| is_second_pass(it.0));
            let now = origin.request.began;
            table.requests.retain(|it| it.thread != thread && it.is_due(now));
            table.requests.extend(names.iter().map(|&(place, needs_name)| Request {
                thread,
                place: place.clone(),
                needs_name,
                awaited_until: None,
            }));
            may_be_stale
        };
        let outcome = match may_be_stale {
            true => Box::pin(self.await_verdicts(thread, is_met)).await,
            false => Ok(()),
        };
        if outcome == Err(Errno::STALE) {
            let until = Some(self.host.now() + PATIENCE);
            let mut table = turns.table.lock();
            table
                .requests
                .iter_mut()
                .filter(|it| it.thread == thread)
                .for_each(|it| it.awaited_until = until);
            return Err(Errno::STALE);
        }
        let outcome = async {
            outcome?;
            work.await
        }
        .await;
        turns.update(|table| table.requests.retain(|it| it.thread != thread));
        outcome
    }

    /// Waits until the changes that a request has met are made or have failed. Gives `ESTALE` if any is made.
    async fn await_verdicts(&self, thread: Tid, is_met: impl Fn(&Unseen) -> bool) -> Result<()> {
        let turns = &self.claimed.turns;
        loop {
            let progress = turns.waiters.next_progress();
            let made =
                Vec::from_iter(turns.table.lock().unseen.iter().filter(|it| is_met(it)).map(|it| it.is_made));
            if !made.contains(&false) {
                return if made.is_empty() { Ok(()) } else { Err(Errno::STALE) };
            } else if self.host.is_dying(thread) {
                return Err(Errno::INTR);
            }
            select(progress, pin!(self.host.sleep(HOLD_INTERVAL))).await;
        }
    }

    /// Waits until nobody else is changing the name at `place`.
    pub(super) async fn unseen_turn<'a>(&'a self, place: &'a Place) -> UnseenTurn<'a> {
        let turns = &self.claimed.turns;
        loop {
            let (progress, now) = (turns.waiters.next_progress(), self.host.now());
            {
                let mut table = turns.table.lock();
                table.requests.retain(|it| it.is_due(now));
                let mut taken =
                    table.requests.iter().map(|it| &it.place).chain(table.unseen.iter().map(|it| &it.place));
                if !taken.any(|it| it == place) {
                    table.unseen.push(Unseen { place: place.clone(), is_made: false });
                    return UnseenTurn { turns, place };
                }
            }
            select(progress, pin!(self.host.sleep(HOLD_INTERVAL))).await;
        }
    }
}
