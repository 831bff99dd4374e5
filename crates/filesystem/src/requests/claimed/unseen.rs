//! The changes that the daemon makes with no request from the kernel, on either kind of connection.

use std::time::Duration;

use deputy_client::{Call, Done};
use deputy_kernel_cache::NodeId;
use deputy_proto::{Ino, Kind, Place};

use super::gates::may_change_gate;
use crate::errno::{Errno, Result};
use crate::host::Host;
use crate::requests::Filesystem;

const FAILURE_INTERVAL: Duration = Duration::from_secs(1);

/// A claim's call that fails has had no effect, unless work has been lost. A doom that moves nothing has had none either.
fn may_have_changed(outcome: &Result<Done>) -> bool {
    !matches!(outcome, Ok(Done::Expired(None))) && outcome.as_ref().err().is_none_or(|&it| it == Errno::IO)
}

impl<H: Host> Filesystem<H> {
    /// Has `make` do a `call` that changes the name at `place`, or `ino`, or both. Puts the kernel right about those.
    /// In a claim it may block the thread for a directory's lock.
    pub(in crate::requests) async fn unseen_change<F: Future<Output = Result<Done>>>(
        &self,
        (place, ino): (Option<&Place>, Option<Ino>),
        call: Call,
        make: impl FnOnce(Call) -> F,
    ) -> Result<Done> {
        let dir = place.map(|it| it.dir);
        if !self.is_claimed() {
            let outcome = make(call).await;
            dir.into_iter().chain(ino).for_each(|it| self.cache.lock().changed_unseen(self.host.now(), it));
            return outcome;
        }
        let gated = ino.filter(|_| may_change_gate(&call));
        let last = ino.filter(|&it| {
            let kept = self.claimed.nodes.lock().kept(it);
            matches!(call, Call::Unlink { .. } | Call::Rmdir { .. })
                && kept.is_some_and(|it| it.attr.kind == Kind::Dir || it.attr.nlink == 1)
        });
        for it in dir.into_iter().chain(ino) {
            match last == Some(it) {
                true => self.begin_last_change(it).await,
                false => self.begin_unseen_change(it).await,
            }
        }
        if let Some(ino) = gated {
            self.claimed.nodes.lock().begin_gate_change(ino);
            // A call that has been taken on the kernel's word comes first.
            self.await_lock_of(ino).await;
        }
        let turn = match place {
            Some(place) => Some(self.unseen_turn(place).await),
            None => None,
        };
        let outcome = make(call).await;
        let has_changed = may_have_changed(&outcome);
        self.claimed.nodes.lock().note_unseen_change();
        // The kernel detaches what is mounted on or below a name that it drops.
        if let (Some(turn), Some(place), true) = (turn, place, has_changed) {
            turn.note_made();
            self.forget_name(place).await;
        }
        if let Some(ino) = ino {
            if has_changed && self.kernel_has(ino) {
                // That takes its ACLs too.
                self.host.invalidate_attributes(NodeId::of(ino)).await;
            } else if last.is_some() {
                self.undo_last_change(ino).await;
            }
        }
        if let Some(ino) = gated {
            let is_taken = !has_changed || !self.kernel_has(ino) || self.give_gate(ino).await;
            self.claimed.nodes.lock().end_gate_change(ino, is_taken);
        }
        dir.into_iter().chain(ino).for_each(|it| self.claimed.nodes.lock().end_change(it));
        outcome
    }

    /// Nothing that the kernel is told reaches an inode until the reply that brings it has been filed. Until then, that lookup has
    /// its directory's lock.
    async fn begin_unseen_change(&self, ino: Ino) {
        let found_in = {
            let mut nodes = self.claimed.nodes.lock();
            nodes.begin_change(ino);
            nodes.get(ino).and_then(|it| it.found_in)
        };
        if let Some(dir) = found_in {
            self.await_lock_of(dir).await;
            self.claimed.nodes.lock().get(ino).and_then(|it| it.found_in.take_if(|it| *it == dir));
        }
        self.withdraw(ino).await;
    }

    async fn await_lock_of(&self, ino: Ino) {
        if self.kernel_has(ino) {
            self.until_reached(|| self.host.pass_lock(NodeId::of(ino), Default::default())).await;
        }
    }

    /// Makes one of the daemon's own calls until it succeeds. Returns false if the kernel lacks its inode, or the job is ending.
    pub(super) async fn until_reached<F: Future<Output = Result<()>>>(&self, call: impl Fn() -> F) -> bool {
        loop {
            match call().await {
                Ok(()) => return true,
                Err(Errno::STALE | Errno::NOTCONN | Errno::CONNABORTED | Errno::IO) => return false,
                Err(_) if self.is_leaving() => return false,
                Err(error) => tracing::warn!(%error, "cannot bring the kernel up to date; trying again"),
            }
            self.host.sleep(FAILURE_INTERVAL).await;
        }
    }

    /// It blocks the thread until the directory's lock is free.
    pub(in crate::requests) async fn forget_name(&self, place: &Place) {
        if self.kernel_has(place.dir) {
            self.host.forget_name(NodeId::of(place.dir), place.name.clone()).await;
        }
    }

    /// `act` is told whether the kernel has `ino`, and no reply gives it that meanwhile.
    pub(in crate::requests) fn by_kernel<T>(&self, ino: Ino, act: impl FnOnce(bool) -> T) -> T {
        match self.is_claimed() {
            true => act(self.claimed.nodes.lock().has(ino)),
            false => act(self.cache.lock().has(ino)),
        }
    }

    pub(in crate::requests) fn kernel_has(&self, ino: Ino) -> bool {
        self.by_kernel(ino, |has| has)
    }
}
