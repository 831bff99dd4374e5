//! The kernel's nodes for directories, and where it has each.
//!
//! A node is the kernel's name for an inode, and is normally the inode's number. But the kernel keeps a
//! directory's node in one place, and can't always follow another mount's move ([`moves`](super::moves)).
//! Then the directory gets a further node, and `st_ino` stays as it was.
//!
//! The kernel does not know that two nodes are one directory, so a change through one leaves the other's
//! caches wrong. That node is then *misled*: its attributes are expired at once, and it gets no new ones,
//! without which its names are useless, until a purge or the timeouts have dealt with those.

use std::mem::replace;

use deputy_proto::{Ino, Instant, Name};
use fuser::INodeNo;
use rustc_hash::{FxHashMap, FxHashSet};

/// No shard has the number that these bits would stand for in an inode's.
const FIRST_SPARE: u64 = 0xffff << 48;

/// A name under one node of its directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Spot {
    pub(crate) dir: INodeNo,
    pub(crate) name: Name,
}

#[derive(Default)]
pub(super) struct Nodes {
    all: FxHashMap<INodeNo, Node>,
    /// The directories that have a spare node.
    forks: FxHashMap<Ino, Fork>,
    spares_issued: u64,
}

struct Fork {
    /// The last is the one that follows moves.
    nodes: Vec<INodeNo>,
    /// One has been misled. Nothing is cached until only one is left, so that it need not happen again.
    is_contended: bool,
}

pub(super) struct Node {
    ino: Ino,
    lookups: u64,
    /// Where the kernel has it, unless it has gone to `heading`. The root has neither.
    pub(super) home: Option<Spot>,
    /// Where the kernel has been told that it is, with no sign yet of whether it could move it.
    pub(super) heading: Option<Spot>,
    /// Never to be given out again. Either we can't tell where the kernel has it, or the kernel has seen it
    /// removed, and finds nothing in it, though we may have removed a directory that took its name in mid-call.
    pub(super) is_retired: bool,
    children: FxHashMap<Name, Slot>,
    /// When this mount last renamed a directory into or out of it.
    pub(super) renamed_at: Instant,
    /// Until then, a path may lead through it without our hearing of it.
    pub(super) used_until: Instant,
    /// Until then, the kernel may believe its attributes or a name in it.
    told_until: Instant,
    /// Until then, some of that may be wrong.
    misled_until: Instant,
}

/// The directories that the kernel may have under one name.
#[derive(Clone, Default)]
pub(crate) struct Slot {
    /// An answer displaces the earlier ones, but a rename that has already found one still moves it.
    pub(crate) nodes: Vec<INodeNo>,
    /// The directory that the latest answer gave, if any.
    pub(crate) latest: Option<Ino>,
    /// A rename has since brought a retired node here.
    is_unsure: bool,
}

/// What a node had been told when a purge of it began.
#[derive(Clone, Copy)]
pub(super) struct Told {
    pub(super) node: INodeNo,
    until: Instant,
}

impl Node {
    fn new(ino: Ino) -> Node {
        let never = Instant::default();
        Node {
            ino,
            lookups: 0,
            home: None,
            heading: None,
            is_retired: false,
            children: FxHashMap::default(),
            renamed_at: never,
            used_until: never,
            told_until: never,
            misled_until: never,
        }
    }
}

/// The node that an inode has if it has only ever needed one.
pub(crate) fn own_node(ino: Ino) -> INodeNo {
    INodeNo(ino.0)
}

pub(super) fn is_spare(node: INodeNo) -> bool {
    node.0 >= FIRST_SPARE
}

impl Nodes {
    pub(super) fn get(&self, node: INodeNo) -> Option<&Node> {
        self.all.get(&node)
    }

    /// The kernel never looks the root up, so it is listed at its first use.
    pub(super) fn get_mut(&mut self, node: INodeNo) -> Option<&mut Node> {
        if node == own_node(Ino::ROOT) {
            return Some(self.all.entry(node).or_insert_with(|| Node::new(Ino::ROOT)));
        }
        self.all.get_mut(&node)
    }

    pub(super) fn ino(&self, node: INodeNo) -> Ino {
        self.all.get(&node).filter(|_| is_spare(node)).map_or(Ino(node.0), |node| node.ino)
    }

    /// Every node that the kernel may have for `ino`, of whatever kind that is.
    pub(super) fn of(&self, ino: Ino) -> impl Iterator<Item = INodeNo> {
        let fork = self.forks.get(&ino);
        fork.into_iter().flat_map(|fork| &fork.nodes).copied().chain(fork.is_none().then(|| own_node(ino)))
    }

    pub(super) fn has_forks(&self) -> bool {
        !self.forks.is_empty()
    }

    /// Whether it is the node of its directory that follows moves.
    pub(super) fn is_foremost(&self, node: INodeNo) -> bool {
        self.of(self.ino(node)).last() == Some(node)
    }

    /// A node that the kernel does not have, and so can put anywhere.
    pub(super) fn add(&mut self, ino: Ino, spot: &Spot) -> INodeNo {
        let mut node = own_node(ino);
        if self.of(ino).any(|node| self.all.contains_key(&node)) {
            let is_foremost = self.is_foremost(spot.dir);
            let fork = self.forks.entry(ino).or_insert(Fork { nodes: vec![node], is_contended: false });
            node = INodeNo(FIRST_SPARE + self.spares_issued);
            self.spares_issued += 1;
            fork.nodes.insert(if is_foremost { fork.nodes.len() } else { 0 }, node);
        }
        self.all.insert(node, Node::new(ino));
        self.place(node, Some(spot.clone()), None);
        node
    }

    /// An answer says that `spot` has this directory, and gives the kernel a reference, or that it has none.
    pub(super) fn answered(&mut self, spot: &Spot, child: Option<INodeNo>) {
        let child = child.and_then(|child| self.all.get_mut(&child)).map(|child| {
            child.lookups += 1;
            child.ino
        });
        self.set_latest(spot, child, false);
    }

    fn set_latest(&mut self, spot: &Spot, latest: Option<Ino>, is_unsure: bool) {
        if let Some(slot) = self.all.get_mut(&spot.dir).and_then(|dir| dir.children.get_mut(&spot.name)) {
            (slot.latest, slot.is_unsure) = (latest, is_unsure);
        }
    }

    pub(super) fn slot(&self, spot: &Spot) -> Slot {
        let slot = self.all.get(&spot.dir).and_then(|dir| dir.children.get(&spot.name));
        let mut slot = slot.cloned().unwrap_or_default();
        // Any answer displaces a retired node for good.
        let is_unsure = slot.is_unsure;
        slot.nodes.retain(|node| is_unsure || self.all.get(node).is_some_and(|node| !node.is_retired));
        slot
    }

    /// Replaces where the kernel has a node, and where it may have it instead.
    pub(super) fn place(&mut self, id: INodeNo, home: Option<Spot>, heading: Option<Spot>) {
        let Some(node) =
            self.all.get_mut(&id).filter(|node| (&node.home, &node.heading) != (&home, &heading))
        else {
            return;
        };
        let former = [replace(&mut node.home, home.clone()), replace(&mut node.heading, heading.clone())];
        let current = [home, heading];
        for spot in former.iter().filter(|spot| !current.contains(spot)).flatten() {
            let Some(dir) = self.all.get_mut(&spot.dir) else { continue };
            let Some(slot) = dir.children.get_mut(&spot.name) else { continue };
            slot.nodes.retain(|&node| node != id);
            if slot.nodes.is_empty() {
                dir.children.remove(&spot.name);
            }
        }
        for spot in current.into_iter().flatten() {
            let Some(dir) = self.get_mut(spot.dir) else { continue };
            let nodes = &mut dir.children.entry(spot.name).or_default().nodes;
            if !nodes.contains(&id) {
                nodes.push(id);
            }
        }
    }

    pub(super) fn retire(&mut self, node: INodeNo) {
        if let Some(node) = self.all.get_mut(&node) {
            node.is_retired = true;
        }
    }

    /// The kernel is about to move what it had at `from`, where `source` was.
    pub(super) fn renamed(&mut self, source: &Slot, from: &Spot, to: &Spot, now: Instant) {
        let is_certain =
            !source.is_unsure && matches!(source.nodes[..], [only] if source.latest == Some(self.ino(only)));
        for &id in &source.nodes {
            let Some(node) = self.all.get_mut(&id) else { continue };
            node.is_retired |= !is_certain;
            // A lookup that has found it elsewhere may yet move it.
            let heading = node.heading.clone().filter(|heading| heading != from);
            self.place(id, Some(to.clone()), heading);
        }
        self.set_latest(from, None, false);
        self.set_latest(to, source.latest, !is_certain && source.latest.is_some());
        for dir in [from.dir, to.dir] {
            if let Some(dir) = self.all.get_mut(&dir).filter(|_| !source.nodes.is_empty()) {
                dir.renamed_at = now;
            }
        }
    }

    /// `dir`, and all that we have noted above it.
    fn lineage(&self, dir: INodeNo) -> FxHashSet<INodeNo> {
        let (mut lineage, mut pending) = (FxHashSet::default(), vec![dir]);
        while let Some(dir) = pending.pop() {
            if let Some(node) = self.all.get(&dir).filter(|_| lineage.insert(dir)) {
                pending.extend(node.home.iter().chain(&node.heading).map(|spot| spot.dir));
            }
        }
        lineage
    }

    /// Whether the kernel may have `dir` at or below `ancestor`.
    pub(super) fn may_be_within(&self, dir: INodeNo, ancestor: INodeNo) -> bool {
        self.lineage(dir).iter().any(|above| *above == ancestor || self.all[above].is_retired)
    }

    /// Not if it is retired. Nor if the kernel has the same directory below it, and would see cycles in renames.
    pub(super) fn usable(&self, id: INodeNo) -> Option<&Node> {
        let node = self.all.get(&id).filter(|node| !node.is_retired)?;
        self.of(node.ino).all(|other| other == id || !self.lineage(other).contains(&id)).then_some(node)
    }

    pub(super) fn forget(&mut self, id: INodeNo, lookups: u64) {
        let Some(node) = self.all.get_mut(&id) else { return };
        node.lookups = node.lookups.saturating_sub(lookups);
        if node.lookups > 0 {
            return;
        }
        let ino = node.ino;
        self.place(id, None, None);
        self.all.remove(&id);
        let Some(fork) = self.forks.get_mut(&ino) else { return };
        fork.nodes.retain(|&node| node != id);
        fork.is_contended &= fork.nodes.len() > 1;
        if !fork.nodes.iter().copied().any(is_spare) {
            self.forks.remove(&ino);
        }
    }

    /// Whether the kernel may be given timeouts for the names under `node`.
    pub(super) fn may_cache(&self, node: INodeNo, now: Instant) -> bool {
        !self.forks.get(&self.ino(node)).is_some_and(|fork| fork.is_contended) && !self.is_misled(node, now)
    }

    pub(super) fn is_misled(&self, node: INodeNo, now: Instant) -> bool {
        self.all.get(&node).is_some_and(|node| node.misled_until > now)
    }

    /// Its attributes are going out. Returns whether they may have a timeout.
    pub(super) fn describe(&mut self, id: INodeNo, now: Instant, until: Instant) -> bool {
        let Some(node) = self.get_mut(id) else { return false };
        node.used_until = until;
        // The request for them is the sign that a move has worked.
        node.heading.is_none() && self.may_cache(id, now)
    }

    pub(super) fn tell(&mut self, node: INodeNo, until: Instant) {
        if let Some(node) = self.get_mut(node) {
            node.told_until = until;
        }
    }

    /// A directory has been changed through `through`. If it has other nodes, returns those that this misleads.
    pub(super) fn changed(&mut self, through: INodeNo, now: Instant) -> Option<(Ino, Vec<INodeNo>)> {
        let ino = self.ino(through);
        let fork = self.forks.get_mut(&ino).filter(|fork| fork.nodes.len() > 1)?;
        let mut misled = Vec::new();
        for &id in fork.nodes.iter().filter(|&&id| id != through) {
            if let Some(node) =
                self.all.get_mut(&id).filter(|node| node.told_until > now.max(node.misled_until))
            {
                node.misled_until = node.told_until;
                fork.is_contended = true;
                misled.push(id);
            }
        }
        Some((ino, misled))
    }

    pub(super) fn told(&self, ino: Ino) -> Vec<Told> {
        let until = |node| self.all.get(&node).map_or(Instant::default(), |node| node.told_until);
        self.of(ino).map(|node| Told { node, until: until(node) }).collect()
    }

    /// All that `told` stands for has been expired.
    pub(super) fn purged(&mut self, told: Told) {
        let Some(node) = self.all.get_mut(&told.node) else { return };
        for until in [&mut node.told_until, &mut node.misled_until] {
            if *until <= told.until {
                *until = Instant::default();
            }
        }
    }
}
