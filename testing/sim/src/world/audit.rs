//! What must be true of a cluster once its faults have ended, and the checks made along the way.

use std::collections::{BTreeMap, BTreeSet};

use deputy_namespace::InodeRef;
use deputy_proto::{Amount, Body, Ino, Kind, ServerId, ShardId, Span};
use deputy_shard::{Leftovers, Shard};

use super::{Event, World};
use crate::oracle::{broken, inodes_below, lists, use_below};
use crate::time::{any_span, millis, secs};
use crate::workload::read_tree;

impl World {
    /// Heals everything, and requires that all programs end, that a new client reads the tree which the
    /// oracle expects, and that once all have left the shards hold that tree and nothing else.
    pub fn audit(&mut self) {
        self.heal();
        self.await_that("all programs had ended", |world| {
            world.clients.iter().flatten().all(|it| it.is_idle())
        });
        let reader = self.add_client();
        for client in self.clients() {
            self.run(client, async |fs| fs.syncfs().await).ok();
        }
        self.await_calm();
        if let Err(error) = self.run(reader, async |fs| read_tree(&fs, Ino::ROOT).await) {
            broken!(Progress, "the healed tree could not be read: {error:?}");
        }
        self.clients().into_iter().for_each(|client| self.unmount(client));
        self.await_that("all shards were open", World::are_all_shards_open);
        self.await_quiet();
        self.check_store();
        self.check_tree();
        self.check_accounts();
        let snapshots = Vec::from_iter(self.shards().map(|shard| self.shard(shard).snapshot()));
        if let Some(violation) = deputy_fsck::check(&snapshots).first() {
            broken!(Tidy, "fsck finds that {violation}");
        }
    }

    pub(crate) fn await_calm(&mut self) {
        self.await_that("every fault was over", |world| world.oracle.health.is_calm(world.now()));
    }

    fn await_quiet(&mut self) {
        let deadline = self.now() + self.settings.reconnect_window + secs(30);
        while let Some(unrest) = self.shards().find_map(|shard| self.unrest(shard)) {
            if self.now() > deadline {
                broken!(Tidy, "long after every client had left, {unrest}");
            }
            self.run_for(secs(1));
        }
        for (shard, server) in self
            .shards()
            .flat_map(|shard| self.members(shard).into_iter().map(move |id| (shard, id)))
            .collect::<Vec<_>>()
        {
            self.compare_replica(server, shard);
        }
    }

    fn unrest(&self, shard: ShardId) -> Option<String> {
        let Some(leader) = self.leader(shard).and_then(|leader| self.replica(leader, shard)) else {
            return Some(format!("shard {shard} has no leader: {}", self.describe_replicas()));
        };
        let (status, leftovers) = (leader.machine().status(), leader.machine().leftovers());
        let is_level = |&server: &ServerId| {
            self.replica(server, shard).is_some_and(|it| it.applied() == leader.applied())
        };
        if status.sessions + status.waiting + status.open_recalls > 0 || leftovers != Leftovers::default() {
            Some(format!("shard {shard} has {status:?} and {leftovers:?}"))
        } else if !self.members(shard).iter().all(is_level) {
            Some(format!("shard {shard} has a replica that lags: {}", self.describe_replicas()))
        } else {
            None
        }
    }

    /// The leader's copy of a shard, which must have one.
    pub fn shard(&self, shard: ShardId) -> &Shard {
        let leader = self.leader(shard).and_then(|leader| self.replica(leader, shard));
        leader.expect("the shard has a leader").machine()
    }

    fn check_tree(&self) {
        let mut inodes: BTreeMap<Ino, (ShardId, InodeRef<'_>)> = BTreeMap::new();
        for shard in self.shards() {
            for (ino, inode) in self.shard(shard).namespace().iter() {
                let holders = self.shard(shard).holders(ino);
                if inodes.insert(ino, (shard, inode)).is_some() || !holders.is_empty() {
                    broken!(Tidy, "inode {ino} is on two shards, or is still held: {holders:?}");
                }
            }
        }
        let forwards = self.shards().flat_map(|shard| self.shard(shard).namespace().forwards());
        let moved = inodes.iter().filter(|(ino, (home, _))| ino.origin() != *home);
        let (forwards, moved) = (BTreeMap::from_iter(forwards), moved.map(|(ino, (home, _))| (*ino, *home)));
        if !moved.eq(forwards.clone()) {
            broken!(Tidy, "{forwards:?} is not where directories have gone");
        }
        let snapshots = Vec::from_iter(self.shards().map(|shard| self.shard(shard).snapshot()));
        // The reference tree has no cycles, orphans or wrong link counts, so nor has any that equals it.
        for (ino, node) in self.oracle.settled().linked() {
            let Some((home, inode)) = inodes.remove(&ino) else {
                broken!(Saved, "no shard has {ino}, {node}")
            };
            let has_contents = match inode.body(&Span::Whole) {
                Body::Dir { parent, entries } => parent == node.parent && lists(node, &entries),
                Body::File(extents) => {
                    node.data
                        == self.store.contents(&snapshots[usize::from(home.0)], &extents, inode.attr.size)
                }
                Body::Symlink(target) => node.data == target,
                Body::Special => node.kind != Kind::File,
            };
            let xattrs = self.shard(home).namespace().xattrs(ino).without_hidden();
            if !has_contents || !node.has(&inode.attr) || !node.has_xattrs(&xattrs) {
                broken!(Saved, "inode {ino} should be {node}, and is {inode:?} with {xattrs:?}");
            }
        }
        if !inodes.is_empty() {
            broken!(Tidy, "these should not exist: {inodes:?}");
        }
    }

    fn check_accounts(&self) {
        for (top, quota) in self.oracle.quotas.all() {
            let parts = Vec::from_iter(self.shards().map(|shard| self.shard(shard).namespace().account(top)));
            let found =
                (parts.iter().map(|it| it.used).sum::<Amount>(), parts.iter().find_map(|it| it.quota));
            let tree = self.oracle.settled();
            let expected = (use_below(tree, top), Some(quota).filter(|_| !tree.is_removed(top)));
            if found != expected {
                broken!(Tidy, "the accounts of {top} come to {found:?}, and not to {expected:?}");
            }
            let inodes = inodes_below(tree, top);
            for shard in self.shards() {
                let part = self.shard(shard).namespace();
                let dirs = inodes.keys().chain([&top]).filter_map(|&ino| part.get(ino)?.dir());
                let origins = dirs.flat_map(|dir| dir.entries.iter()).map(|(_, target)| target.ino.origin());
                let homes = inodes.keys().filter_map(|&ino| part.forward(ino));
                let exits = BTreeSet::from_iter(origins.chain(homes).filter(|&it| it != shard));
                if exits != part.exits(top).collect() {
                    broken!(Tidy, "the exits of {top} from shard {shard} are not counted as {exits:?}");
                }
            }
        }
    }

    /// A bundle that its shard still lists, though no file has any of its bytes.
    fn dead_bundle(&self) -> Option<deputy_proto::PackId> {
        self.shards().find_map(|shard| {
            let snapshot = self.shard(shard).snapshot();
            let extents = snapshot.namespace().iter().flat_map(|(_, inode)| inode.extents());
            let used = BTreeSet::from_iter(extents.map(|it| snapshot.place_in_store(it.source()).pack));
            snapshot.extents().map(|it| it.pack).find(|pack| pack.is_bundle() && !used.contains(pack))
        })
    }

    fn check_store(&mut self) {
        let deadline = self.now() + secs(60);
        while let Some(bundle) = self.dead_bundle() {
            if self.now() > deadline {
                broken!(Tidy, "no file needs {bundle}, and its shard keeps it");
            }
            self.run_for(secs(1));
            self.await_that("every shard had a leader", |it| it.shards().all(|id| it.leader(id).is_some()));
        }
        let mut needed = BTreeSet::new();
        for shard in self.shards() {
            for pack in self.shard(shard).snapshot().extents().map(|extent| extent.pack) {
                let is_borrowed = !pack.is_shared() && pack.shard != shard;
                if is_borrowed && !self.shard(pack.shard).holds().contains_key(&(pack, shard)) {
                    broken!(Saved, "shard {shard} uses {pack}, and has no hold on it");
                }
                needed.insert(pack);
            }
        }
        let deadline = self.now() + secs(600);
        let awaits_censuses = |world: &World| {
            let led = world.shards().filter(|&shard| world.leader(shard).is_some());
            let held =
                Vec::from_iter(led.flat_map(|it| world.shard(it).holds().keys().map(|&(pack, _)| pack)));
            world.shared_packs().iter().chain(&held).any(|pack| !needed.contains(pack))
        };
        while awaits_censuses(self) && self.now() < deadline {
            self.sweep_all();
            self.run_for(millis(100));
        }
        // One may be handing over by now.
        self.await_that("every shard had a leader", |it| it.shards().all(|shard| it.leader(shard).is_some()));
        for shard in self.shards() {
            let snapshot = self.shard(shard).snapshot();
            self.store.collect(shard, &snapshot);
        }
        if self.store.packs() != needed {
            broken!(Tidy, "the store should hold {needed:?}, not {:?}", self.store.packs());
        }
    }

    /// Lets the collector loose on any replica's view, however far behind it is.
    pub(super) fn collect_somewhere(&mut self) {
        let server = ServerId(self.rng.u32(..self.settings.servers));
        let shard = ShardId(self.rng.u16(..self.shards().len() as u16));
        if let Some(snapshot) = self.replica(server, shard).map(|replica| replica.machine().snapshot()) {
            self.store.collect(shard, &snapshot);
            if self.replica(server, shard).is_some_and(|replica| !replica.is_installing()) {
                self.compare_replica(server, shard);
            }
        }
        let delay = secs(1) / 2 + any_span(&mut self.rng, secs(4));
        self.agenda.after(delay, Event::Collect);
    }

    fn compare_replica(&mut self, server: ServerId, shard: ShardId) {
        let replica = self.replica(server, shard).expect("the server is up");
        let (index, digest) = (replica.applied().index, replica.machine().snapshot().digest());
        if *self.digests.entry((shard, index)).or_insert(digest) != digest {
            broken!(Tidy, "server {server} has a different shard {shard} at index {index}");
        }
    }
}
