//! Moves across the edge of a job's claim.
//!
//! `mv` copies there, and then removes. The two sides have a client core each, so the removal could be saved alone, and a loss
//! would take the only copy. So **nobody removes something that is saved on one side until their earlier work on the others is saved.**
//! In a job's mount namespace the other side is in the same process. Through a public mount it is not, and [`Writers`] finds it.

use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::thread;
use std::time::Duration;

use deputy_client::CallId;
use deputy_filesystem::{Errno, Origin, Result};
use deputy_kernel_cache::{Dentry, Tid};
use futures_executor::block_on;
use futures_util::future::{Either, select};
use tracing::warn;

use super::host::{Mount, this_thread};
use crate::link;
use crate::visits::writers::{Link, Side, Writer, Writers};

/// How soon the links of saved changes go.
const SETTLING_INTERVAL: Duration = Duration::from_millis(250);

/// A connection, and a request as that sees it.
type Connection<'a> = (&'a Mount, Origin);

#[derive(Clone, Copy)]
pub(crate) struct Remover {
    pub(crate) thread: Tid,
    pub(crate) writer: Option<Writer>,
    pub(crate) writers: &'static Writers,
}

impl Remover {
    fn links(self) -> Result<Vec<Link>> {
        self.writer.map_or(Ok(Vec::new()), |it| self.writers.elsewhere(it)).map_err(|_| Errno::IO)
    }

    /// Fails if a side has lost work, or the remover is being killed.
    async fn save_at(self, mount: &Mount, links: Vec<Link>) -> Result<()> {
        for link in links {
            let ask = self.writers.side().expect("it has found a link").ask_to_save;
            let saved = match link::connect_at_once(&link.path).and_then(|it| Ok((it.try_clone()?, it))) {
                Ok((stream, own)) => self.wait_for(mount, &own, move || ask(stream)).await?,
                Err(error) => Err(error.into()),
            };
            if let Err(error) = saved
                && !link.is_settled()
            {
                warn!("a removal is refused, since its caller's work across a job's edge is lost: {error:#}");
                return Err(Errno::IO);
            }
        }
        Ok(())
    }

    async fn wait_for<T: Send + 'static>(
        self,
        mount: &Mount,
        stream: &UnixStream,
        exchange: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let host = mount.host();
        match select(pin!(host.pool.unblock(exchange)), pin!(host.until_dying(self.thread))).await {
            Either::Left((answer, _)) => Ok(answer),
            Either::Right(_) => {
                let _ = stream.shutdown(Shutdown::Both);
                Err(Errno::INTR)
            }
        }
    }
}

pub(super) async fn before_removal(
    (mount, origin): Connection<'_>,
    name: &Dentry,
    sibling: Option<Connection<'_>>,
    remover: Remover,
) -> Result<()> {
    let (sibling, links) = (sibling.filter(|(it, _)| has_unsaved_work(it)), remover.links()?);
    if sibling.is_none() && links.is_empty() || Box::pin(mount.is_unsaved(origin, name)).await? {
        return Ok(());
    }
    if let Some((other, its_origin)) = sibling {
        Box::pin(other.host().save_all_past_locks(its_origin, remover.thread)).await?;
    }
    Box::pin(remover.save_at(mount, links)).await
}

/// For `deputy remove`, on a thread of its own.
pub(crate) async fn before_removal_of_tree(mount: &Mount, remover: Remover) -> Result<()> {
    if let Some(other) = mount.host().sibling.get().filter(|it| has_unsaved_work(it)) {
        save_for_command(other, remover.thread).await?;
    }
    remover.save_at(mount, remover.links()?).await
}

/// For any command, on a thread of its own.
pub(crate) async fn save_for_command(mount: &Mount, process: Tid) -> Result<()> {
    let id = CallId(1 << 60 | u64::from(this_thread().0));
    mount.host().save_all_past_locks(mount.origin(id, [0, 0], process), process).await
}

/// For a removal on another side, on a thread of its own.
pub(crate) fn save_for_other_side(mount: &Mount) -> Result<()> {
    match has_unsaved_work(mount) {
        true => block_on(save_for_command(mount, this_thread())),
        false => Ok(()),
    }
}

/// Call before the first change.
pub(crate) fn become_side(mount: &'static Mount, writers: &'static Writers, side: Side) -> io::Result<()> {
    writers.become_side(side)?;
    let settle = move || {
        loop {
            writers.await_any();
            thread::sleep(SETTLING_INTERVAL);
            // A mount that is never idle would keep the link of every session that has ever written.
            let _ = writers.settle(|| match has_unsaved_work(mount) && !writers.are_many() {
                true => Err(Errno::AGAIN),
                false => save_for_other_side(mount),
            });
        }
    };
    thread::Builder::new().name("writers".into()).spawn(settle).map(drop)
}

fn has_unsaved_work(mount: &Mount) -> bool {
    let stakes = mount.host().driver.stakes();
    stakes.has_unsaved_changes || stakes.has_loss || !mount.host().files_with_stores().is_empty()
}
