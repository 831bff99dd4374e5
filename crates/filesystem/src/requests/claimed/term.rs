//! How long the kernel may go on answering for a claim without hearing from the daemon.
//!
//! Each check that finds the claim standing begins a [term](Claim::TERM). No timeout of attributes outlasts that, and outside a term no
//! request is served. Names need no such limit: the kernel asks for a directory's attributes before it uses a name there.
//! Whoever ends another's claim [waits out](Claim::NOTICE) the last term.

use std::pin::pin;

use deputy_client::{CallId, Caller, FsError, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::{Claim, Instant};
use futures_util::future::{Either, select};

use crate::errno::Result;
use crate::host::{Host, Job};
use crate::requests::files::ANYWHERE;
use crate::requests::{Filesystem, Origin};

#[derive(Clone, Copy)]
pub(super) enum Term {
    Until(Instant),
    Revoked,
}

impl Default for Term {
    fn default() -> Term {
        Term::Until(Instant::default())
    }
}

impl Term {
    pub(super) fn end(self) -> Option<Instant> {
        if let Term::Until(end) = self { Some(end) } else { None }
    }
}

impl<H: Host> Filesystem<H> {
    fn has_term(&self) -> bool {
        self.claimed.nodes.lock().term.end().is_some_and(|end| self.host.now() < end)
    }

    fn note_check<T>(&self, asked: Instant, outcome: &Result<T, FsError>) {
        let term = &mut self.claimed.nodes.lock().term;
        match (outcome, term.end()) {
            (Ok(_), Some(end)) => *term = Term::Until(end.max(asked + Claim::TERM)),
            (Err(FsError::Lost), _) => *term = Term::Revoked,
            _ => {}
        }
    }

    /// Waits for the servers if the term is over. Fails if the claim has been revoked.
    pub(in crate::requests) async fn ensure_term(&self, origin: Origin) -> Result<()> {
        while !self.has_term() {
            let (asked, call) = (self.host.now(), op::CheckClaim {}.into());
            self.admit(origin, &call)?;
            let outcome = Box::pin(self.await_core(origin, call)).await;
            self.note_check(asked, &outcome);
            self.result::<op::CheckClaim>(outcome, false)?;
            if self.claimed.nodes.lock().term.end().is_none() {
                return self.result::<op::CheckClaim>(Err(FsError::Lost), false);
            }
        }
        Ok(())
    }

    /// Begins a new term, or returns true if the claim has been revoked. Call it well within each term.
    pub async fn check_claim(&self, id: CallId) -> bool {
        let (asked, end) = (self.host.now(), self.claimed.nodes.lock().term.end());
        let check = pin!(self.host.call(id, Caller::default(), op::CheckClaim {}.into()));
        let left = end.map_or(Claim::TERM, |end| end.since(asked));
        let outcome = match select(check, pin!(self.host.sleep(left))).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right((_, check)) => {
                self.host.start(Job::EmptyKernel);
                check.await
            }
        };
        self.note_check(asked, &outcome);
        matches!(outcome, Err(FsError::Lost))
    }

    /// For when there is no term. Open files and directories give their pages with no look at any timeout, and the kernel's clock
    /// stands still while its machine sleeps.
    pub async fn empty_kernel(&self) {
        let (all, listed) = {
            let nodes = self.claimed.nodes.lock();
            (Vec::from_iter(nodes.all()), Vec::from_iter(nodes.listed()))
        };
        for &ino in &all {
            self.host.invalidate_attributes(NodeId::of(ino)).await;
        }
        // A file with stores may wait for the servers, and must hold up no other.
        let open =
            Vec::from_iter(all.into_iter().filter(|&ino| self.files.is(ino, |file| file.uses_pages())));
        open.iter().for_each(|&ino| self.doubt_pages(NodeId::of(ino), ANYWHERE));
        for dir in listed {
            self.host.drop_pages(NodeId::of(dir), ANYWHERE).await;
        }
        for ino in open {
            let _ = self.await_doubted(ino, || false).await;
        }
    }
}
