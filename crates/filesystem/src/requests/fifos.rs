//! Keeping a FIFO that a program may have open, though its name is removed.
//!
//! The kernel opens one by itself, and tells the mount nothing. But it asks for the attributes first, or in a claim looks it up. So from then until the
//! kernel forgets it, the mount has it open in the client core.

use deputy_client::{Caller, Handle, Operation, Stat, op};
use deputy_proto::{Ino, Kind, OpenMode};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Filesystem, Origin};
use crate::host::Host;

#[derive(Default)]
pub(super) struct Fifos(Mutex<FxHashMap<Ino, Handle>>);

impl Fifos {
    pub(super) fn take(&self, ino: Ino) -> Option<Handle> {
        self.0.lock().remove(&ino)
    }
}

impl<H: Host> Filesystem<H> {
    /// For a request that has found `stat`. If this fails the attributes are right all the same, and an interrupted caller will
    /// open nothing.
    pub(super) async fn keep_if_fifo(&self, origin: Origin, &Stat { ino, attr, .. }: &Stat) {
        if attr.kind != Kind::Fifo || self.fifos.0.lock().contains_key(&ino) {
            return;
        }
        // It is no step of the caller's system call, so neither permissions nor the kernel's cache have a part in it.
        let call = op::Open { ino, mode: OpenMode::READ }.into();
        if self.admit(origin, &call).is_err() {
            return;
        }
        let outcome = Box::pin(self.host.call(origin.id, Caller::default(), call)).await;
        self.calls.lock().remove(&origin.id);
        if let Ok(opened) = outcome.map(op::Open::output) {
            let twin = self.fifos.0.lock().insert(ino, opened.handle);
            twin.into_iter().for_each(|handle| self.host.close(handle));
        }
    }

    /// The kernel has forgotten `ino`.
    pub(super) fn let_go(&self, ino: Ino) {
        self.fifos.take(ino).into_iter().for_each(|handle| self.host.close(handle));
        self.host.forget(ino);
    }
}
