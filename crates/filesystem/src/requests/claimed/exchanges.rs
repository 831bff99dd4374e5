//! `RENAME_EXCHANGE` in a claimed tree.
//!
//! Withdrawing a timeout makes the dentry expire. If its revalidation then found the other inode, an old kernel would detach what is
//! mounted below. So both dentries are renewed first, and a lookup that is read before the answer finds what the name had.
//! A later one could still come for the old dentry, so the exchange is refused while anything is mounted there.

use std::collections::VecDeque;
use std::pin::pin;

use deputy_client::{CallId, Victim, op};
use deputy_kernel_cache::{Dentry, NodeId};
use deputy_proto::{Ino, Instant, Kind};
use futures_util::future::select;
use parking_lot::Mutex;

use super::leading::PATIENCE_WITH_LOCKS;
use crate::errno::{Errno, Result};
use crate::host::{Host, Mounted};
use crate::requests::{Filesystem, Origin};

/// How many exchanged directories a lookup can be overtaken by.
const MAX_HALVES: usize = 256;

#[derive(Default)]
pub(super) struct Exchanges(Mutex<VecDeque<Half>>);

struct Half {
    call: CallId,
    from: Dentry,
    dir: Ino,
    ended: Option<Instant>,
}

impl Exchanges {
    /// The directory that the kernel had at `dentry` when a lookup was `read`, if an exchange has taken it or may.
    pub(super) fn former(&self, dentry: &Dentry, read: Instant) -> Option<Ino> {
        let halves = self.0.lock();
        halves.iter().find(|it| it.ended.is_none_or(|at| read < at) && it.from == *dentry).map(|it| it.dir)
    }
}

impl<H: Host> Filesystem<H> {
    pub(in crate::requests) async fn claimed_exchange(
        &self,
        origin: Origin,
        one: Dentry,
        other: Dentry,
    ) -> Result<()> {
        let names = [(&self.place(&one), Some(true)), (&self.place(&other), Some(true))];
        self.in_turn(origin, &names, self.exchange_in_turn(origin, one, other)).await
    }

    async fn exchange_in_turn(&self, origin: Origin, one: Dentry, other: Dentry) -> Result<()> {
        let (from, to) = (self.place(&one), self.place(&other));
        let first = self.occupant(origin, &one).await?.ok_or(Errno::NOENT)?;
        let second = self.occupant(origin, &other).await?.ok_or(Errno::NOENT)?;
        let (changed, changes_dots) = ([from.dir, to.dir, first.ino, second.ino], from.dir != to.dir);
        let dirs = [(one, first), (other, second)].into_iter().filter(|(_, it)| it.attr.kind == Kind::Dir);
        let dirs = Vec::from_iter(dirs.map(|(dentry, stat)| (dentry, stat.ino)));
        if self.host.drops_names_at_once() {
            for (dentry, _) in &dirs {
                if self.host.mounted_at(dentry.name.clone()).await != Mounted::Nowhere {
                    return Err(Errno::BUSY);
                }
            }
        }
        let exchange = async {
            for (dentry, dir) in
                dirs.iter().filter(|_| self.host.drops_names_at_once()).cloned().collect::<Vec<_>>()
            {
                self.prepare_half(origin.id, dentry, dir).await;
            }
            self.call(self.through(origin, changed), op::Rename { from, to, victim: Victim::Exchanged }).await
        };
        let outcome = self.changing(&changed, exchange).await;
        if changes_dots {
            for &(_, dir) in &dirs {
                self.host.drop_pages(NodeId::of(dir), 0..u64::MAX).await;
            }
        }
        let mut halves = self.claimed.exchanges.0.lock();
        halves.iter_mut().filter(|it| it.call == origin.id).for_each(|it| it.ended = Some(self.host.now()));
        outcome.map(drop)
    }

    async fn prepare_half(&self, call: CallId, from: Dentry, dir: Ino) {
        select(pin!(self.host.own_lookup(from.clone())), pin!(self.host.sleep(PATIENCE_WITH_LOCKS))).await;
        self.host.await_unread_requests().await;
        let mut halves = self.claimed.exchanges.0.lock();
        if halves.len() >= MAX_HALVES {
            halves.pop_front();
        }
        halves.push_back(Half { call, from, dir, ended: None });
    }
}
