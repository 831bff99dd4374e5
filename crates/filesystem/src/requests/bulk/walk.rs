//! Visiting all of a tree, many entries at a time, since each may have to wait for a shard or the store.

use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::task::Poll;

use deputy_client::op;
use deputy_proto::{Entries, Ino, Kind, Name, Place, Target};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::Bulk;
use crate::errno::Result;
use crate::host::Host;

pub(super) trait Visitor {
    /// How many entries are visited at a time.
    const WIDTH: usize;

    /// What it knows of a directory that it is in.
    type Dir;

    /// For anything but a directory.
    async fn visit(&self, parent: &Self::Dir, place: &Place, target: Target) -> Result<()>;

    async fn enter(&self, parent: &Self::Dir, place: &Place, dir: Ino) -> Result<(Self::Dir, Entries)>;

    /// It `is_whole` if nothing below has failed.
    async fn leave(&self, state: &Self::Dir, place: &Place, dir: Ino, is_whole: bool) -> Result<()>;
}

/// A directory that has been entered. It is left when nothing below refers to it any more.
struct Level<D> {
    parent: Option<Rc<Level<D>>>,
    place: Place,
    dir: Ino,
    state: D,
    is_whole: Cell<bool>,
}

enum Step<D> {
    Visit(Rc<Level<D>>, Name, Target),
    Leave(Level<D>),
}

/// A directory, and those of its entries that are still to be visited, last first.
type Rest<D> = (Rc<Level<D>>, Vec<(Name, Target)>);

impl<D> Level<D> {
    /// From the top of the tree, whose own name is left out.
    fn path_to(&self, name: &Name) -> Vec<u8> {
        let levels = std::iter::successors(Some(self), |it| it.parent.as_deref());
        let mut names = Vec::from_iter([&**name].into_iter().chain(levels.map(|it| &*it.place.name)));
        names.reverse();
        names[2..].join(&b'/')
    }
}

impl<H: Host> Bulk<'_, H> {
    pub(super) async fn walk<V: Visitor>(&self, visitor: &V, state: V::Dir, place: Place, top: Target) {
        let (dir, name) = (place.dir, place.name.clone());
        let outside = Rc::new(Level { parent: None, place, dir, state, is_whole: true.into() });
        let (mut stack, mut steps) = (vec![(outside, vec![(name, top)])], FuturesUnordered::new());
        // Another step begins only when all others wait. So a tree that is at hand is visited in order, which the core foresees.
        poll_fn(|context| {
            loop {
                let polled = steps.poll_next_unpin(context);
                // A miss fetches what follows it. Further ones meanwhile would fetch that again.
                let has_room = steps.is_empty()
                    || steps.len() < V::WIDTH && self.progress.looks.load(Ordering::Relaxed) == 0;
                if let Poll::Ready(Some(rest)) = polled {
                    stack.push(rest);
                } else if let Some(step) = has_room.then(|| self.next_step(&mut stack)).flatten() {
                    steps.push(self.take_step(visitor, step));
                } else {
                    return if steps.is_empty() { Poll::Ready(()) } else { Poll::Pending };
                }
            }
        })
        .await;
        self.report_stop();
    }

    fn next_step<D>(&self, stack: &mut Vec<Rest<D>>) -> Option<Step<D>> {
        loop {
            let (level, entries) = stack.last_mut()?;
            if let Some((name, target)) = entries.pop().filter(|_| !self.is_stopped()) {
                return Some(Step::Visit(Rc::clone(level), name, target));
            }
            if let Some(level) = Rc::into_inner(stack.pop()?.0).filter(|it| it.parent.is_some()) {
                return Some(Step::Leave(level));
            }
        }
    }

    async fn take_step<V: Visitor>(&self, visitor: &V, step: Step<V::Dir>) -> Rest<V::Dir> {
        let (parent, name, outcome) = match step {
            Step::Visit(parent, name, target) => {
                let place = Place { dir: parent.dir, name };
                let outcome = match self.require_uncovered(target.ino) {
                    Ok(()) if target.kind != Kind::Dir => visitor.visit(&parent.state, &place, target).await,
                    Ok(()) => match visitor.enter(&parent.state, &place, target.ino).await {
                        Ok((state, entries)) => {
                            let (parent, is_whole) = (Some(parent), true.into());
                            let level = Level { parent, place, dir: target.ino, state, is_whole };
                            return (Rc::new(level), last_first(&entries));
                        }
                        Err(errno) => Err(errno),
                    },
                    refusal => refusal,
                };
                (parent, place.name, outcome.map(|()| true))
            }
            Step::Leave(Level { parent, place, dir, state, is_whole }) => {
                let outcome = visitor.leave(&state, &place, dir, is_whole.get()).await;
                (parent.expect("the outside is not left"), place.name, outcome.map(|()| is_whole.get()))
            }
        };
        if self.conclude(outcome, || parent.path_to(&name)) != Some(true) {
            parent.is_whole.set(false);
        }
        (parent, Vec::new())
    }

    pub(super) async fn list(&self, dir: Ino) -> Result<Entries> {
        let listing = self.call(op::List { dir }).await?;
        self.require_listable(dir).await.and(Ok(listing.entries))
    }

    /// The core leaves the permission to list to the kernel. This takes the same.
    pub(super) async fn require_listable(&self, dir: Ino) -> Result<()> {
        self.call(op::GetXattrs { ino: dir }).await.map(drop)
    }
}

fn last_first(entries: &Entries) -> Vec<(Name, Target)> {
    let mut entries = Vec::from_iter(entries.iter().filter_map(|(name, it)| Some((Name::new(name)?, it))));
    entries.reverse();
    entries
}
