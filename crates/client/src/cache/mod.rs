//! The inode cache: every inode on which this client holds some right, and no others.
//!
//! What is cached under a right is current for as long as the session's lease lasts, and includes this client's
//! unsaved changes. Whatever changes an inode or its rights here also wakes the calls that depend on it.
//!
//! The cache sends nothing to a shard. `writeback` pairs each change here with its record in a stream.

mod changes;
mod claims;
mod contents;
mod dir;
mod earlier_times;
mod meters;
mod node;
mod reservations;
mod rights;
mod routes;
mod runs;
mod table;
mod times;

use std::ops::Index;

use deputy_proto::{Ino, Instant, Kind, Place, ShardId, Target, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use self::claims::Claims;
pub(crate) use self::claims::{Fence, Sealer, Step, Walk};
pub(crate) use self::dir::{Dir, NameRight};
use self::earlier_times::EarlierTimes;
pub(crate) use self::meters::{ChargeWalk, Meter, Reading};
pub(crate) use self::node::{Dentry, Node, file_range};
use self::table::Table;
use crate::api::Config;
use crate::runtime::Runtime;

/// The most relocated directories whose homes are remembered.
const MAX_HOMES: usize = 1 << 14;
/// SQLite's index of a write-ahead log has such a name, and is always mapped for stores.
const SHARED_MEMORY_SUFFIX: &[u8] = b"-shm";
const MAX_SHARED_MEMORY_FILES: usize = 64;
const LAST_FOUND: usize = 32;
/// The most directories whose places are remembered.
const MAX_PLACES: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Cache {
    nodes: Table,
    /// How many of them each shard is the home of.
    counts: FxHashMap<ShardId, usize>,
    /// At least the sum of the nodes' weights. It is recounted only when it passes `max_weight`.
    weight_at_most: usize,
    max_weight: usize,
    /// Those of `nodes` that have no name left.
    orphans: FxHashSet<Ino>,
    /// The directories that this client has removed, until its kernel forgets them. No request shows that a program stands in one.
    removed_dirs: FxHashSet<Ino>,
    /// Those of `nodes` that may have rights on names, and when to look for idle ones next.
    split_dirs: FxHashMap<Ino, Instant>,
    last_version: u64,
    /// See `routes`.
    route_epoch: u64,
    /// How many rights have gone again [unused](Node::is_unused).
    wasted_rights: u64,
    has_kernel: bool,

    /// Where some relocated directories have gone. Only a hint: their origins know too.
    homes: FxHashMap<Ino, ShardId>,
    /// Where some directories were last seen. Only for naming what is lost, when no shard may be there to ask.
    places: FxHashMap<Ino, Place>,
    /// Some files that have just been found, and their directories. A file may not be cached until it is opened.
    last_found: [Option<(Ino, Ino)>; LAST_FOUND],
    /// The files that were last found under a name that ends in [`SHARED_MEMORY_SUFFIX`], the latest first.
    shared_memory: std::collections::VecDeque<Ino>,
    /// The latest time that has been shown for a directory that may be changing.
    last_shown_time: Timestamp,
    /// The directories in which this client writes names or lately has, and when it last got or gave up such a right.
    unfinished: FxHashMap<Ino, (Instant, u64)>,
    /// Those of them in which it has ignored a grant to write names. The shard counts it as a writer until it releases the whole.
    ignored_names: FxHashSet<Ino>,
    /// Numbers those events, since several can come at one instant.
    name_writings: u64,
    earlier_times: EarlierTimes,
    /// The directories that a shard may have in doubt, since a session ended in the middle of a transaction there.
    left_in_doubt: FxHashSet<Ino>,
    /// When the latest `syncfs` began that has saved its work.
    synced_at: Instant,
    /// Each with its end, oldest first.
    reservations: Vec<(Place, Instant)>,
    claims: Claims,
    meters: meters::Meters,
}

/// For an inode that the caller knows to be cached.
impl Index<Ino> for Cache {
    type Output = Node;

    fn index(&self, ino: Ino) -> &Node {
        &self.nodes[&ino]
    }
}

impl Cache {
    pub(crate) fn new(config: &Config) -> Cache {
        Cache {
            max_weight: config.cache_items,
            has_kernel: config.has_kernel,
            meters: meters::Meters::new(config),
            ..Cache::default()
        }
    }

    pub(crate) fn has_kernel(&self) -> bool {
        self.has_kernel
    }

    pub(crate) fn len(&self) -> usize {
        self.nodes.len()
    }

    pub(crate) fn contains(&self, ino: Ino) -> bool {
        self.nodes.contains_key(&ino)
    }

    pub(crate) fn get(&self, ino: Ino) -> Option<&Node> {
        self.nodes.get(&ino).map(Box::as_ref)
    }

    pub(crate) fn get_mut(&mut self, ino: Ino) -> Option<&mut Node> {
        self.nodes.get_mut(&ino).map(Box::as_mut)
    }

    /// The node, if its rights came from `shard`. A relocated directory's no longer come from its origin.
    pub(crate) fn get_from(&self, shard: ShardId, ino: Ino) -> Option<&Node> {
        self.get(ino).filter(|node| node.home == shard)
    }

    /// For an inode that the caller knows to be cached.
    pub(crate) fn node_mut(&mut self, ino: Ino) -> &mut Node {
        self.get_mut(ino).expect("the caller holds a right on it")
    }

    fn dir_mut(&mut self, ino: Ino) -> Option<&mut Dir> {
        self.get_mut(ino)?.dir_mut()
    }

    pub(crate) fn inodes_from(&self, shard: ShardId) -> Vec<Ino> {
        self.nodes.iter().filter(|(_, node)| node.home == shard).map(|(&ino, _)| ino).collect()
    }

    pub(crate) fn has_any_from(&self, shard: ShardId) -> bool {
        self.counts.get(&shard).is_some_and(|&count| count > 0)
    }

    fn count_from(&mut self, shard: ShardId) -> &mut usize {
        self.counts.entry(shard).or_default()
    }

    fn insert(&mut self, ino: Ino, node: Node) {
        *self.count_from(node.home) += 1;
        if let Some(old) = self.nodes.insert(ino, Box::new(node)) {
            *self.count_from(old.home) -= 1;
        }
    }

    /// A version that no `Stat` has had.
    pub(crate) fn next_version(&mut self) -> u64 {
        self.last_version += 1;
        self.last_version
    }

    /// Drops a node whose rights are gone.
    pub(crate) fn remove(&mut self, rt: &mut Runtime, ino: Ino) -> Option<Box<Node>> {
        let node = self.nodes.remove(&ino)?;
        *self.count_from(node.home) -= 1;
        self.wasted_rights += u64::from(node.is_unused());
        if node.is_on_route() {
            self.begin_route_epoch(rt);
        }
        if node.home != ino.origin() {
            self.note_home(rt, ino, node.home);
        }
        if node.is_dir() {
            self.split_dirs.remove(&ino);
        }
        self.orphans.remove(&ino);
        rt.waiters_mut().wake_inode(ino);
        Some(node)
    }

    pub(crate) fn wasted_rights(&self) -> u64 {
        self.wasted_rights
    }

    /// The shard to ask about `ino`.
    pub(crate) fn home_of(&self, ino: Ino) -> ShardId {
        self.get(ino).map(Node::home).or_else(|| self.homes.get(&ino).copied()).unwrap_or(ino.origin())
    }

    pub(crate) fn note_home(&mut self, rt: &mut Runtime, dir: Ino, home: ShardId) {
        if self.homes.len() >= MAX_HOMES {
            self.homes.clear();
        }
        self.homes.insert(dir, home);
        rt.waiters_mut().wake_inode(dir);
    }

    /// A relocation to `home` may have been lost with the session there.
    pub(crate) fn forget_homes_on(&mut self, home: ShardId) {
        self.homes.retain(|_, known| *known != home);
    }

    pub(crate) fn set_top(&mut self, dir: Ino, top: Option<Ino>) {
        self.dir_mut(dir).into_iter().for_each(|dir| dir.top = top);
    }

    /// Notes that `target` has been found or put at `place`.
    pub(crate) fn note_place(&mut self, place: &Place, target: Target) {
        self.last_found[target.ino.0 as usize % LAST_FOUND] = Some((target.ino, place.dir));
        if target.kind == Kind::Dir && self.places.get(&target.ino) != Some(place) {
            if self.places.len() >= MAX_PLACES {
                self.places.clear();
            }
            self.places.insert(target.ino, place.clone());
        }
        if place.name.ends_with(SHARED_MEMORY_SUFFIX) {
            self.shared_memory.retain(|&it| it != target.ino);
            self.shared_memory.truncate(MAX_SHARED_MEMORY_FILES - 1);
            self.shared_memory.push_front(target.ino);
        }
    }

    /// Whether `ino` is about to be mapped for stores, to go by its name.
    pub(crate) fn is_shared_memory(&self, ino: Ino) -> bool {
        self.shared_memory.contains(&ino)
    }

    /// Notes that `ino`, if it is cached, has been found under a held name in `dir`.
    pub(crate) fn set_parent(&mut self, rt: &mut Runtime, ino: Ino, dir: Ino) {
        let Some(node) = self.get_mut(ino) else { return };
        let old = node.parent.replace(dir);
        // Calls that wait to open a file by different names would wake each other for ever.
        let is_another_name = old.is_some() && !node.is_dir() && node.attr().nlink > 1;
        if old != Some(dir) && !is_another_name {
            rt.waiters_mut().wake_inode(ino);
        }
    }

    /// Where `ino` was last seen, whether or not it is still cached.
    pub(crate) fn parent_of(&self, ino: Ino) -> Option<Ino> {
        self.get(ino).and_then(Node::parent).or_else(|| Some(self.places.get(&ino)?.dir))
    }

    /// The directory in which `file` was found for the `open` that is under way, as far as that is known.
    pub(crate) fn opened_in(&self, file: Ino) -> Option<Ino> {
        let found = self.last_found[file.0 as usize % LAST_FOUND].filter(|it| it.0 == file);
        found.map(|it| it.1).or_else(|| self.parent_of(file))
    }

    /// As much of an inode's path as is known. The root's is empty.
    pub(crate) fn path_of(&self, mut ino: Ino) -> String {
        let mut path = String::new();
        while ino != Ino::ROOT && path.len() < deputy_proto::MAX_LINK_BYTES {
            let Some(parent) = self.parent_of(ino) else { return format!("<inode {ino}>{path}") };
            path = match self.name_in(parent, ino) {
                Some(name) => format!("/{}{path}", name.escape_ascii()),
                None => format!("/<inode {ino}>{path}"),
            };
            ino = parent;
        }
        path
    }

    fn name_in(&self, dir: Ino, ino: Ino) -> Option<&[u8]> {
        match self.places.get(&ino) {
            Some(place) if place.dir == dir => Some(&place.name),
            _ => self
                .get(dir)?
                .dir()?
                .entries
                .iter()
                .find(|(_, target)| target.ino == ino)
                .map(|(name, _)| name),
        }
    }
}

/// What could be given back.
impl Cache {
    /// Keeps an inode that has no name left, for whoever still refers to it.
    pub(crate) fn add_orphan(&mut self, ino: Ino) {
        self.orphans.insert(ino);
    }

    pub(crate) fn is_orphan(&self, ino: Ino) -> bool {
        self.orphans.contains(&ino)
    }

    /// Such a one lasts only while some client holds a right on it.
    pub(crate) fn keeps_removed(&self, dir: Ino) -> bool {
        self.removed_dirs.contains(&dir)
    }

    /// Returns whether it has been kept.
    pub(crate) fn stop_keeping_removed(&mut self, dir: Ino) -> bool {
        self.removed_dirs.remove(&dir)
    }

    pub(crate) fn orphans(&self) -> impl Iterator<Item = Ino> {
        self.orphans.iter().copied()
    }

    /// The directories with rights on names that are due for a check. Each is due again at `next`.
    pub(crate) fn split_dirs_due(&mut self, now: Instant, next: Instant) -> Vec<Ino> {
        let mut due = Vec::new();
        self.split_dirs.retain(|&dir, at| {
            if *at > now {
                return true;
            }
            *at = next;
            let is_split = !self.nodes[&dir].name_rights().is_empty();
            due.extend(is_split.then_some(dir));
            is_split
        });
        due
    }

    /// If the cache may be over its limit, returns how much weight to shed so that there is room for a while.
    /// The directories that are `spared` take at most half of the room, however large they are.
    pub(crate) fn excess_weight(&mut self, spared: &[Ino]) -> usize {
        let spared: usize = spared.iter().map(|&dir| self[dir].weight()).sum();
        let limit = self.max_weight + spared.saturating_sub(self.max_weight / 2);
        if self.weight_at_most <= limit {
            return 0;
        }
        self.recount();
        self.weight_at_most.saturating_sub(limit - self.max_weight / 8)
    }

    /// Call after removing many nodes.
    pub(crate) fn recount(&mut self) {
        self.weight_at_most = self.nodes.values().map(|node| node.weight()).sum();
        self.nodes.shrink_to(2 * self.nodes.len());
    }

    pub(crate) fn least_recently_used(&self) -> impl Iterator<Item = Ino> + use<> {
        let mut by_age: Vec<(Instant, Ino)> =
            self.nodes.iter().map(|(&ino, node)| (node.used_at, ino)).collect();
        by_age.sort_unstable();
        by_age.into_iter().map(|(_, ino)| ino)
    }
}

#[cfg(test)]
mod tests;
