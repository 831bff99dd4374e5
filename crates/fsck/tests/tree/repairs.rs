//! Each test takes one shard back past changes that span both, and repairs what is left of them.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use deputy_fsck::{Inspection, Summary, Violation, check, plan};
use deputy_proto::{Change, Ino, Instant, Kind, Record, Removal, SessionId, Span, Target};
use deputy_shard::{Shard, Snapshot};

use crate::farm::{Farm, Step, TIME, config, place, rename};

impl Farm {
    /// Gives `shard` the tree that it had `then`. The client's stream goes on.
    fn take_back(&mut self, shard: usize, then: &[Snapshot; 2]) {
        let mut snapshot = self.shards[shard].snapshot();
        *snapshot.namespace_mut() = then[shard].namespace().clone();
        self.shards[shard] = Shard::restore(config(shard as u16), snapshot);
        self.shards[shard].lead(Instant(0), 0);
        self.commit(shard);
    }

    fn release_all(&mut self) {
        for shard in 0..2 {
            for ino in Vec::from_iter(self.shards[shard].namespace().iter().map(|(ino, _)| ino)) {
                self.stream(shard, Record::Release { ino, span: Span::Whole });
            }
        }
    }

    fn repair_once(&mut self) {
        let snapshots = self.snapshots();
        let suspects = BTreeSet::from_iter(check(&snapshots).iter().filter_map(Violation::suspect));
        let reports = snapshots
            .map(|it| (Summary::of(&it, BTreeSet::new()), Inspection::of(it.namespace(), &suspects)));
        let repairs =
            plan(&suspects, &reports.each_ref().map(|(summary, inspection)| (summary, inspection))).repairs;
        // Each may be repeated.
        for (shard, repair) in [repairs.clone(), repairs].concat() {
            self.shards[usize::from(shard.0)].repair(repair);
            self.commit(shard.0.into());
        }
    }

    /// Returns the violations that are left.
    fn repair(&mut self) -> Vec<Violation> {
        assert!(check(&self.snapshots()).iter().any(|it| it.suspect().is_some()));
        (0..5).for_each(|_| self.repair_once());
        check(&self.snapshots())
    }

    fn find(&self, path: &str) -> Option<Target> {
        path.split('/').try_fold(Target { ino: Ino::ROOT, kind: Kind::Dir }, |dir, name| {
            let inode = self.shards.iter().find_map(|shard| shard.namespace().get(dir.ino))?;
            inode.dir()?.entries.get(name.as_bytes())
        })
    }
}

/// A farm in which `shard` has forgotten `changes`, and the client holds nothing.
fn after_forgetting(shard: usize, prepare: impl Fn(&mut Farm), changes: impl FnOnce(&mut Farm)) -> Farm {
    let [mut earlier, mut farm] = [Farm::new(), Farm::new()];
    prepare(&mut earlier);
    earlier.release_all();
    prepare(&mut farm);
    changes(&mut farm);
    farm.release_all();
    farm.take_back(shard, &earlier.snapshots());
    farm
}

fn move_b_file_to_a(farm: &mut Farm) {
    farm.transact(rename(place(farm.b.ino, "file"), place(farm.a.ino, "moved"), farm.b_file));
}

#[test]
fn a_file_with_its_old_name_and_its_new_one_counts_both() {
    let mut farm = after_forgetting(1, |_| (), move_b_file_to_a);
    assert_eq!(farm.repair(), []);
    assert_eq!(["b/file", "a/moved"].map(|path| farm.find(path)), [Some(farm.b_file); 2]);
}

/// Shard 0 forgets that `a` has left, gets a file in it, and sends it off again.
#[test]
fn the_names_of_a_committed_batch_that_did_not_fit_are_gathered() {
    let mut farm = Farm::new();
    let (earlier, a, old) = (farm.snapshots(), farm.a.ino, ("file", farm.a_file));
    farm.transact(Farm::relocation(a, Ino::ROOT, &[old]));
    farm.take_back(0, &earlier);
    farm.greet(0, Some(SessionId(1)));
    let new = farm.create(0, place(a, "new"), Kind::File);
    farm.may_be_evicted = true;
    farm.transact(Farm::relocation(a, Ino::ROOT, &[old, ("new", new)]));
    assert_eq!(farm.shards[1].status().dropped_commits, 1);
    farm.release_all();

    assert_eq!(farm.repair(), []);
    let mut dirs = farm.shards[1].namespace().iter().filter(|(_, it)| it.dir().is_some());
    let (Ino(aside), _) = dirs.find(|(ino, _)| ino.origin().0 == 1).unwrap();
    assert_eq!(farm.find(&format!("lost+found.{aside}/{aside}/new.{}", new.ino.0)), Some(new));
    assert_eq!(farm.find("a/file"), Some(farm.a_file));
}

#[test]
fn an_inode_is_not_repaired_while_a_client_has_it_cached() {
    let mut farm = Farm::new();
    let earlier = farm.snapshots();
    move_b_file_to_a(&mut farm);
    farm.take_back(1, &earlier);
    let violations = check(&farm.snapshots());
    assert_eq!(farm.repair(), violations);
    assert_eq!(farm.shards[1].status().open_recalls, 1);
}

#[test]
fn a_file_whose_leftover_name_has_just_been_removed_is_not_freed() {
    let remove = |farm: &mut Farm| {
        let removed = Removal { target: farm.b_file, retained: true };
        farm.stream(1, Record::Pin { ino: farm.b_file.ino, mode: deputy_proto::OpenMode::READ });
        farm.take(Step::Local(1, Change::Unlink { place: place(farm.b.ino, "file"), removed, time: TIME }));
        farm.stream(1, Record::Unpin { ino: farm.b_file.ino });
    };
    let (mut moved, mut farm) = (Farm::new(), Farm::new());
    move_b_file_to_a(&mut moved);
    remove(&mut farm);
    farm.release_all();
    farm.take_back(0, &moved.snapshots());
    assert_eq!(farm.shards[1].leftovers().orphans, 1);
    assert_eq!(farm.repair(), []);
    assert_eq!(farm.shards[1].leftovers().orphans, 0);
    assert_eq!(farm.shards[1].namespace().get(farm.b_file.ino).unwrap().attr.size, 10);
}

#[test]
fn a_directory_that_has_forgotten_its_move_gets_the_parent_that_names_it() {
    let mut farm = after_forgetting(
        1,
        |_| (),
        |farm| farm.transact(rename(place(Ino::ROOT, "b"), place(farm.a.ino, "b"), farm.b)),
    );
    assert_eq!(farm.repair(), []);
    assert_eq!(farm.find("a/b/file"), Some(farm.b_file));
}

#[test]
fn a_directory_with_two_names_keeps_the_one_in_its_parent() {
    let mut farm = after_forgetting(
        0,
        |_| (),
        |farm| farm.transact(rename(place(Ino::ROOT, "a"), place(farm.b.ino, "a"), farm.a)),
    );
    assert_eq!(farm.repair(), []);
    assert_eq!(["a", "b/a"].map(|path| farm.find(path)), [Some(farm.a), None]);
}

#[test]
fn a_directory_whose_parent_is_below_it_keeps_the_name_that_leads_to_it() {
    let make_inner = |farm: &mut Farm| _ = farm.create(1, place(farm.b.ino, "inner"), Kind::Dir);
    let prepare = |farm: &mut Farm| {
        make_inner(farm);
        let inner = farm.find("b/inner").unwrap();
        farm.transact(rename(place(farm.b.ino, "inner"), place(farm.a.ino, "inner"), inner));
        farm.transact(rename(place(Ino::ROOT, "a"), place(farm.b.ino, "a"), farm.a));
    };
    let mut farm = after_forgetting(0, prepare, |farm| {
        let inner = farm.find("b/a/inner").unwrap();
        farm.transact(rename(place(farm.a.ino, "inner"), place(Ino::ROOT, "inner"), inner));
        farm.transact(rename(place(Ino::ROOT, "b"), place(inner.ino, "b"), farm.b));
    });
    assert_eq!(farm.find("b/a/inner/b"), Some(farm.b));
    assert_eq!(farm.repair(), []);
    assert_eq!(["b/a/file", "b/a/inner/b"].map(|path| farm.find(path)), [Some(farm.a_file), None]);
}

#[test]
fn a_directory_that_is_on_two_shards_becomes_one_with_the_entries_of_both() {
    let (mut stayed, mut farm) = (Farm::new(), Farm::new());
    let a = farm.a.ino;
    let [only_here, here] = ["only", "both"].map(|name| stayed.create(0, place(a, name), Kind::Fifo));
    stayed.release_all();
    // The same numbers are spent in both histories.
    ["one", "two"].into_iter().for_each(|name| _ = farm.create(0, place(Ino::ROOT, name), Kind::Fifo));
    farm.transact(Farm::relocation(a, Ino::ROOT, &[("file", farm.a_file)]));
    let there = farm.create(1, place(a, "both"), Kind::File);
    farm.release_all();
    farm.take_back(0, &stayed.snapshots());

    assert_eq!(farm.repair(), []);
    let found = ["a/file", "a/only", "a/both", &format!("a/both.{}", here.ino.0)].map(|it| farm.find(it));
    assert_eq!(found, [farm.a_file, only_here, there, here].map(Some));
}

#[test]
fn a_lost_inode_comes_back_empty_with_all_its_names() {
    let mut farm = after_forgetting(
        1,
        |_| (),
        |farm| {
            let target = farm.create(1, place(farm.b.ino, "new"), Kind::File);
            for name in ["one", "two"] {
                farm.transact(Change::Link { place: place(farm.a.ino, name), target, time: TIME });
            }
        },
    );
    assert_eq!(farm.repair(), []);
    let attr = farm.shards[1].namespace().get(farm.find("a/one").unwrap().ino).unwrap().attr;
    assert_eq!((attr.nlink, attr.size, attr.perm), (2, 0, 0));
}

#[test]
fn a_directory_that_its_new_home_has_forgotten_comes_back_there() {
    let mut farm = after_forgetting(
        1,
        |_| (),
        |farm| {
            let dir = farm.create(0, place(Ino::ROOT, "new"), Kind::Dir);
            farm.transact(Farm::relocation(dir.ino, Ino::ROOT, &[]));
        },
    );
    assert_eq!(farm.repair(), []);
    assert!(farm.shards[1].namespace().get(farm.find("new").unwrap().ino).is_some());
}

#[test]
fn a_directory_that_its_origin_has_forgotten_stays_whole() {
    let mut farm = after_forgetting(
        0,
        |_| (),
        |farm| {
            let dir = farm.create(0, place(Ino::ROOT, "new"), Kind::Dir);
            farm.transact(Farm::relocation(dir.ino, Ino::ROOT, &[]));
            farm.create(1, place(dir.ino, "file"), Kind::File);
            farm.transact(rename(place(Ino::ROOT, "new"), place(farm.b.ino, "new"), dir));
        },
    );
    assert_eq!(farm.repair(), []);
    assert!(farm.find("b/new/file").is_some());
}

/// Its first writer would move it to that shard again, and meet the removed copy there.
#[test]
fn a_directory_that_its_origin_has_again_loses_its_removed_copy() {
    let make = |farm: &mut Farm| _ = farm.create(0, place(Ino::ROOT, "new"), Kind::Dir);
    let mut farm = after_forgetting(0, make, |farm| {
        let removed = Removal { target: farm.find("new").unwrap(), retained: true };
        farm.transact(Farm::relocation(removed.target.ino, Ino::ROOT, &[]));
        farm.transact(Change::Unlink { place: place(Ino::ROOT, "new"), removed, time: TIME });
    });
    let dir = farm.find("new").unwrap().ino;
    assert_eq!(farm.shards[1].namespace().get(dir).unwrap().attr.nlink, 0);
    assert_eq!(farm.repair(), []);
    assert_eq!(farm.shards.each_ref().map(|it| it.namespace().get(dir).is_some()), [true, false]);
    assert_eq!(farm.shards[1].leftovers().orphans, 0, "it would be freed if it came again");
}

/// A program may still have its working directory there.
#[test]
fn directories_that_are_cut_off_in_a_cycle_become_a_tree() {
    let put_b_in_a =
        |farm: &mut Farm| farm.transact(rename(place(Ino::ROOT, "b"), place(farm.a.ino, "b"), farm.b));
    let (mut earlier, mut farm) = (Farm::new(), Farm::new());
    earlier.transact(rename(place(Ino::ROOT, "a"), place(earlier.b.ino, "a"), earlier.a));
    earlier.release_all();
    let lost = farm.create(0, place(Ino::ROOT, "lost"), Kind::Dir);
    farm.transact(Farm::relocation(lost.ino, Ino::ROOT, &[]));
    put_b_in_a(&mut farm);
    farm.transact(rename(place(Ino::ROOT, "a"), place(lost.ino, "a"), farm.a));
    farm.release_all();
    farm.take_back(1, &earlier.snapshots());
    assert!(check(&farm.snapshots()).iter().any(|it| matches!(it, Violation::Cycle(_))));

    assert_eq!(farm.repair(), []);
    let files = [(farm.a, "b/file", farm.b_file), (farm.b, "a/file", farm.a_file)];
    assert!(
        files
            .iter()
            .any(|(top, path, file)| farm.find(&format!("lost+found.{0}/{0}/{path}", top.ino.0))
                == Some(*file))
    );
}

#[test]
fn a_tree_and_a_file_whose_new_names_are_lost_get_names_that_only_root_can_reach() {
    let lone = OnceCell::new();
    let mut farm = after_forgetting(
        1,
        |farm| _ = farm.create(0, place(farm.a.ino, "lone"), Kind::File),
        |farm| {
            farm.transact(rename(
                place(farm.a.ino, "lone"),
                place(farm.b.ino, "lone"),
                *lone.get_or_init(|| farm.find("a/lone").unwrap()),
            ));
            farm.transact(rename(place(Ino::ROOT, "a"), place(farm.b.ino, "a"), farm.a));
        },
    );
    let lone = lone.into_inner().unwrap();
    assert_eq!(check(&farm.snapshots()), [farm.a, lone].map(|it| Violation::Orphan(it.ino)));
    assert_eq!(farm.repair(), []);
    let top = format!("lost+found.{}", farm.a.ino.0);
    assert_eq!(farm.find(&format!("{top}/{}", lone.ino.0)), Some(lone));
    assert_eq!(farm.find(&format!("{top}/{}/file", farm.a.ino.0)), Some(farm.a_file));
    let attr = farm.shards[0].namespace().get(farm.find(&top).unwrap().ino).unwrap().attr;
    assert_eq!((attr.uid, attr.perm), (0, 0o700));
}
