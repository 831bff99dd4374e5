//! Each test plants one kind of damage, and expects to hear of exactly that.

use bytes::Bytes;
use deputy_fsck::Violation::*;
use deputy_fsck::{Entry, MAX_VIOLATIONS, Violation, check};
use deputy_namespace::{Access, Inode};
use deputy_proto::{Amount, Attr, Edit, Ino, Kind, PackId, Quota, Seq, SessionId, ShardId, Target, Xattrs};
use deputy_shard::Snapshot;

use crate::farm::{Farm, SETTINGS, TIME, place};

struct Vandal([Snapshot; 2]);

impl Vandal {
    fn new() -> (Farm, Vandal) {
        let farm = Farm::new();
        let vandal = Vandal(farm.snapshots());
        assert_eq!(vandal.check(), []);
        (farm, vandal)
    }

    fn check(&self) -> Vec<Violation> {
        check(&self.0)
    }

    fn edit(&mut self, ino: Ino, edit: impl FnOnce(&mut Inode)) {
        let tree =
            self.0.iter_mut().map(Snapshot::namespace_mut).find(|tree| tree.get(ino).is_some()).unwrap();
        let mut inode = tree.get(ino).unwrap().to_inode();
        edit(&mut inode);
        tree.insert(ino, inode);
    }

    /// Sets or clears an entry, and keeps the directory's link count in step.
    fn point(&mut self, dir: Ino, name: &str, target: Option<Target>) {
        self.edit(dir, |inode| {
            let entries = &mut inode.dir_mut().unwrap().entries;
            let old = entries.remove(name.as_bytes());
            target.inspect(|&target| entries.insert(name.as_bytes(), target));
            old.inspect(|old| inode.attr.entry_removed(old.kind, TIME));
            target.inspect(|new| inode.attr.entry_added(new.kind, TIME));
        });
    }

    fn graft(&mut self, from: Ino, name: &str, dir: Target, to: Ino) {
        self.point(from, name, None);
        self.point(to, name, Some(dir));
        self.edit(dir.ino, |inode| inode.dir_mut().unwrap().parent = to);
    }

    fn copy(&mut self, ino: Ino, from: usize) {
        let inode = self.0[from].namespace().get(ino).unwrap().to_inode();
        self.0[1 - from].namespace_mut().insert(ino, inode);
    }
}

fn entry(dir: Target, name: &str, Target { ino, kind }: Target) -> Entry {
    Entry { dir: dir.ino, name: place(dir.ino, name).name, ino, kind }
}

#[test]
fn a_missing_inode_is_found_from_either_shard() {
    let (farm, mut vandal) = Vandal::new();
    vandal.0[0].namespace_mut().remove(farm.a_file.ino);
    let expected = [entry(farm.a, "file", farm.a_file), entry(farm.b, "link", farm.a_file)];
    assert_eq!(vandal.check(), expected.map(Dangling));
}

#[test]
fn a_missing_root() {
    let (farm, mut vandal) = Vandal::new();
    vandal.0[0].namespace_mut().remove(Ino::ROOT);
    assert_eq!(vandal.check(), [NoRoot, Orphan(farm.a.ino), Orphan(farm.b.ino)]);
}

#[test]
fn link_counts_that_are_too_high_or_too_low() {
    let (farm, mut vandal) = Vandal::new();
    let ino = farm.a_file.ino;
    vandal.edit(ino, |inode| inode.attr.nlink = 3);
    assert_eq!(vandal.check(), [NameCount { ino, expected: 3, found: 2 }]);
    vandal.edit(ino, |inode| inode.attr.nlink = 1);
    assert_eq!(vandal.check(), [Dangling(entry(farm.b, "link", farm.a_file))]);
    vandal.point(farm.b.ino, "link", None);
    vandal.point(farm.a.ino, "again", Some(farm.a_file));
    assert_eq!(vandal.check(), [NameCount { ino, expected: 1, found: 2 }]);
}

#[test]
fn a_directory_that_miscounts_its_subdirectories() {
    let (_, mut vandal) = Vandal::new();
    vandal.edit(Ino::ROOT, |inode| inode.attr.nlink = 3);
    assert_eq!(vandal.check(), [DirLinkCount { dir: Ino::ROOT, nlink: 3, subdirs: 2 }]);
}

#[test]
fn orphans() {
    let (farm, mut vandal) = Vandal::new();
    vandal.point(farm.b.ino, "file", None);
    vandal.point(Ino::ROOT, "a", None);
    assert_eq!(vandal.check(), [Orphan(farm.a.ino), Orphan(farm.b_file.ino)]);
}

#[test]
fn a_removed_directory_that_hides_files() {
    let (farm, mut vandal) = Vandal::new();
    vandal.point(Ino::ROOT, "a", None);
    vandal.edit(farm.a.ino, |inode| inode.attr.nlink = 0);
    assert_eq!(vandal.check(), [RemovedWithEntries(farm.a.ino)]);
}

#[test]
fn a_cycle_within_a_shard() {
    let mut farm = Farm::new();
    let below = farm.create(0, place(farm.a.ino, "below"), Kind::Dir);
    let mut vandal = Vandal(farm.snapshots());
    vandal.graft(Ino::ROOT, "a", farm.a, below.ino);
    assert!(matches!(vandal.check()[..], [Cycle(dir)] if [farm.a.ino, below.ino].contains(&dir)));
}

#[test]
fn a_cycle_across_shards() {
    let mut farm = Farm::new();
    let below = farm.create(1, place(farm.b.ino, "below"), Kind::Dir);
    let mut vandal = Vandal(farm.snapshots());
    vandal.graft(Ino::ROOT, "a", farm.a, below.ino);
    assert_eq!(vandal.check(), []);
    vandal.graft(Ino::ROOT, "b", farm.b, farm.a.ino);
    assert_eq!(vandal.check(), [Cycle(farm.a.ino)]);
}

#[test]
fn a_directory_with_two_names_or_the_wrong_parent() {
    let (farm, mut vandal) = Vandal::new();
    vandal.point(farm.a.ino, "b", Some(farm.b));
    let wrong_parent = WrongParent { entry: entry(farm.a, "b", farm.b), parent: Ino::ROOT };
    assert_eq!(vandal.check(), [wrong_parent.clone(), NameCount { ino: farm.b.ino, expected: 1, found: 2 }]);
    vandal.point(Ino::ROOT, "b", None);
    assert_eq!(vandal.check(), [wrong_parent]);
}

#[test]
fn entries_of_the_wrong_kind_or_with_an_impossible_name() {
    let (farm, mut vandal) = Vandal::new();
    let fifo = Target { kind: Kind::Fifo, ..farm.a_file };
    vandal.point(farm.a.ino, "file", None);
    vandal.point(farm.a.ino, "x/y", Some(fifo));
    vandal.point(farm.b.ino, "link", Some(fifo));
    let wrong_kind = |dir, name| WrongKind { entry: entry(dir, name, fifo), kind: Kind::File };
    let bad_name = BadName(entry(farm.a, "x/y", fifo));
    assert_eq!(vandal.check(), [bad_name, wrong_kind(farm.a, "x/y"), wrong_kind(farm.b, "link")]);
}

#[test]
fn one_number_on_two_shards() {
    let (farm, mut vandal) = Vandal::new();
    vandal.copy(farm.b_file.ino, 1);
    assert!(vandal.check().contains(&Stray { ino: farm.b_file.ino, shard: ShardId(0) }));
    let (_, mut vandal) = Vandal::new();
    vandal.copy(farm.b.ino, 1);
    assert!(vandal.check().contains(&Duplicate { ino: farm.b.ino, shard: ShardId(0) }));
}

#[test]
fn a_lost_forwarding_note() {
    let (farm, mut vandal) = Vandal::new();
    vandal.0[0].namespace_mut().set_forward(farm.b.ino, None);
    assert_eq!(vandal.check(), [Stray { ino: farm.b.ino, shard: ShardId(1) }]);
}

#[test]
fn a_number_that_a_client_or_the_pool_has_yet_to_spend() {
    for ahead in [1, 5000] {
        let (farm, mut vandal) = Vandal::new();
        let target = Target { ino: Ino(farm.a_file.ino.0 + ahead), kind: Kind::File };
        let inode = Inode::new(Attr::new(Kind::File, &SETTINGS), Access::default(), Ino::ROOT, &Bytes::new());
        vandal.0[0].namespace_mut().insert(target.ino, inode);
        vandal.point(Ino::ROOT, "early", Some(target));
        assert_eq!(vandal.check(), [Reissuable(target.ino)]);
    }
}

#[test]
fn extents_past_the_end_or_in_a_pack_that_is_yet_to_come() {
    let (farm, mut vandal) = Vandal::new();
    vandal.edit(farm.b_file.ino, |inode| inode.attr.size = 9);
    let pack = PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(1000) };
    let put = Edit::Put { offset: 0, len: 10, pack_offset: 0 };
    vandal.0[0].namespace_mut().update(farm.a_file.ino, &SETTINGS, &[put], pack).unwrap();
    let expected = (farm.a_file.ino, farm.b_file.ino);
    assert!(
        matches!(vandal.check()[..], [BadExtent { ino: a, .. }, BadExtent { ino: b, .. }] if (a, b) == expected)
    );
}

#[test]
fn files_that_escape_a_quota_on_any_shard_are_found_and_so_is_a_wrong_account() {
    let (Farm { b, a_file, b_file, .. }, mut vandal) = Vandal::new();
    vandal.0[1].namespace_mut().put_xattrs(b.ino, Xattrs::default().with_quota(Some(Quota::default())));
    let charge = vandal.0[1].namespace().charge_below(b.ino);
    for (shard, file) in [(1, b_file), (0, a_file)] {
        let found = vandal.check();
        assert!(
            matches!(&found[..], [Mischarged { top, entry }] if (*top, entry.ino) == (b.ino, file.ino)),
            "{found:?}"
        );
        vandal.0[shard].namespace_mut().charge(&[file.ino], &charge).unwrap();
    }
    vandal.edit(b_file.ino, |inode| inode.attr.size = 11);
    let [counted, found] = [10, 11].map(|bytes| Amount { files: 1, bytes });
    assert!(vandal.check().contains(&Miscounted { top: b.ino, shard: ShardId(1), counted, found }));
}

#[test]
fn one_kind_of_violation_hides_no_other() {
    let (farm, mut vandal) = Vandal::new();
    let as_a_fifo = Target { kind: Kind::Fifo, ..farm.a_file };
    (0..2 * MAX_VIOLATIONS).for_each(|number| vandal.point(farm.a.ino, &number.to_string(), Some(as_a_fifo)));
    let violations = vandal.check();
    assert_eq!(violations.iter().filter(|it| matches!(it, WrongKind { .. })).count(), MAX_VIOLATIONS);
    assert!(violations.iter().any(|it| matches!(it, NameCount { .. })), "the file has too many names");
}
