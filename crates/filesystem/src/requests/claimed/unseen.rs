//! The changes that the daemon makes with no request from the kernel, on either kind of connection.

use deputy_proto::{Ino, Kind};

use crate::host::Host;
use crate::requests::Filesystem;

impl<H: Host> Filesystem<H> {
    pub(in crate::requests) async fn before_unseen_change(&self, ino: Ino, takes_a_name: bool) {
        if !self.is_claimed() {
            return;
        }
        let kept = self.claimed.nodes.lock().kept(ino);
        match takes_a_name && kept.is_some_and(|it| it.attr.kind == Kind::Dir || it.attr.nlink == 1) {
            true => self.begin_last_change(ino).await,
            false => self.begin_change(ino).await,
        }
    }

    /// Must follow that, whatever has come of the change.
    pub(in crate::requests) fn after_unseen_change(&self, ino: Ino) {
        match self.is_claimed() {
            true => self.claimed.nodes.lock().end_change(ino),
            false => self.cache.lock().changed_unseen(self.host.now(), ino),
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
