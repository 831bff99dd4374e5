//! Finding the inodes near a miss on which this client lacks the same right, nearest first.

use std::ops::ControlFlow;

use deputy_proto::{Ino, Kind, MAX_PREFETCH, Mode, PackId, ShardId, Target};

use crate::cache::{Cache, Node};

/// A search in one direction ends after this many in a row that are held: it has reached what was fetched before.
const LONGEST_HELD_RUN: u32 = 256;
/// These bound the time that one search takes.
const MAX_VISITS: u32 = 1 << 16;
const MAX_DEPTH: u32 = 32;

/// What a miss lacked. Programs that write many files leave their directories alone, and the other way round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    Read,
    WriteFile,
    WriteDir,
}

impl Need {
    pub(super) const COUNT: usize = 3;

    fn mode_for(self, kind: Kind) -> Option<Mode> {
        match (self, kind == Kind::Dir) {
            (Need::Read, _) => Some(Mode::Read),
            (Need::WriteFile, false) | (Need::WriteDir, true) => Some(Mode::Write),
            _ => None,
        }
    }
}

/// Up to `count` inodes that may be on `shard`. `path` is the inode that was missed, then the directories above it, as far
/// up as to look. What is below a directory that is not cached is left to the shard.
pub(super) fn lacking(cache: &Cache, path: &[Ino], need: Need, shard: ShardId, count: usize) -> Vec<Ino> {
    let mut search = Search { cache, need, shard, count, found: Vec::new(), held_run: 0, visits: 0 };
    search.follow(entries(cache, path[0]));
    if let (Need::WriteFile, &[file, dir, ..]) = (need, path)
        && cache.get(dir).is_none_or(|it| it.whole().is_none())
    {
        search.follow(made_beside(cache, file, dir, count as u64));
    }
    for (&below, &dir) in path.iter().zip(&path[1..]) {
        if search.is_full() {
            break;
        }
        let mut after = entries(cache, dir);
        let before = after.by_ref().take_while(|target| target.ino != below).count();
        search.follow(after);
        if !search.is_full() {
            let nearest = entries(cache, dir).take(before).skip(before.saturating_sub(MAX_VISITS as usize));
            search.follow(Vec::from_iter(nearest).into_iter().rev());
        }
    }
    search.found
}

/// The packs of the cached files that a walk of the tree comes to after `file`. One may come many times.
pub(crate) fn packs_near(cache: &Cache, file: Ino) -> impl Iterator<Item = PackId> {
    let parent = |ino| cache.parent_of(ino).filter(|&it| it != ino);
    let (mut below, mut stack) = (file, Vec::new());
    let next = move || loop {
        let Some(rest) = stack.last_mut() else {
            let dir = parent(below)?;
            let mut rest = entries(cache, dir);
            rest.by_ref().take(MAX_VISITS as usize).find(|target| target.ino == below);
            stack.push(rest);
            below = dir;
            return Some(dir);
        };
        let Some(Target { ino, kind }) = Iterator::next(rest) else {
            stack.pop();
            continue;
        };
        stack.extend((kind == Kind::Dir).then(|| entries(cache, ino)));
        return Some(ino);
    };
    let files =
        std::iter::from_fn(next).take(MAX_PREFETCH as usize).filter_map(|ino| cache.get(ino)?.extents());
    files.flat_map(|extents| extents.iter().map(|extent| extent.pack)).take(MAX_VISITS as usize)
}

/// Few names are known in a shared directory. But this client's own files there have numbers near each other.
fn made_beside(cache: &Cache, file: Ino, dir: Ino, count: u64) -> impl Iterator<Item = Target> {
    let numbers =
        (1..=2 * count).flat_map(move |step| [file.0.wrapping_add(step), file.0.wrapping_sub(step)]);
    numbers.map(Ino).filter_map(move |ino| {
        let node = cache.get(ino).filter(|it| it.parent() == Some(dir) && it.was_made_here())?;
        node.dir().is_none().then_some(Target { ino, kind: node.attr().kind })
    })
}

/// Those that are known.
pub(super) fn entries(cache: &Cache, dir: Ino) -> impl Iterator<Item = Target> {
    cache.get(dir).and_then(Node::dir).into_iter().flat_map(|dir| dir.entries().iter()).map(|(_, it)| it)
}

struct Search<'a> {
    cache: &'a Cache,
    need: Need,
    shard: ShardId,
    count: usize,
    found: Vec<Ino>,
    held_run: u32,
    visits: u32,
}

impl Search<'_> {
    fn follow(&mut self, mut targets: impl Iterator<Item = Target>) {
        self.held_run = 0;
        let _ = targets.try_for_each(|target| self.visit(target, 0));
    }

    fn is_full(&self) -> bool {
        self.found.len() >= self.count || self.visits >= MAX_VISITS
    }

    fn visit(&mut self, target: Target, depth: u32) -> ControlFlow<()> {
        self.visits += 1;
        if let Some(mode) = self.need.mode_for(target.kind) {
            // A directory that is held only in part is shared.
            let is_held =
                self.cache.get(target.ino).is_some_and(|it| it.whole().is_none_or(|held| held >= mode));
            self.held_run = if is_held { self.held_run + 1 } else { 0 };
            self.found.extend((!is_held && self.may_be_on_shard(target)).then_some(target.ino));
        }
        if self.is_full() || self.held_run >= LONGEST_HELD_RUN {
            return ControlFlow::Break(());
        }
        if target.kind == Kind::Dir && depth < MAX_DEPTH {
            entries(self.cache, target.ino).try_for_each(|child| self.visit(child, depth + 1))?;
        }
        ControlFlow::Continue(())
    }

    /// A directory that has never been seen may have been relocated to any.
    fn may_be_on_shard(&self, Target { ino, kind }: Target) -> bool {
        let home = self.cache.home_of(ino);
        home == self.shard || kind == Kind::Dir && home == ino.origin() && !self.cache.contains(ino)
    }
}
