//! Each test takes one shard back past changes that span both, and repairs what is left of them.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::time::Duration;

use deputy_fsck::{Inspection, Summary, Violation, check, plan};
use deputy_proto::{
    Amount, Change, Expiry, Ino, Instant, Kind, Place, Quota, Record, Removal, SessionId, ShardId, Span,
    Target, Xattrs,
};
use deputy_shard::{Shard, Snapshot};

use crate::farm::{Farm, Step, TIME, config, place, rename};

impl Farm {
    /// Gives `shard` the tree that it had `then`. The client's stream goes on.
    pub(crate) fn take_back(&mut self, shard: usize, then: &[Snapshot; 2]) {
        let mut snapshot = self.shards[shard].snapshot();
        *snapshot.namespace_mut() = then[shard].namespace().clone();
        self.shards[shard] = Shard::restore(config(shard as u16), snapshot);
        self.shards[shard].lead(Instant(0), 0);
        self.commit(shard);
    }

    pub(crate) fn release_all(&mut self) {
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
        let mut plan =
            plan(&suspects, &reports.each_ref().map(|(summary, inspection)| (summary, inspection)));
        let root = self.shards[0].namespace().dir(Ino::ROOT).unwrap();
        plan.avoid_names(root.entries.iter().filter_map(|(name, _)| deputy_proto::Name::new(name)).collect());
        let repairs = plan.repairs;
        assert!(repairs.iter().all(|it| deputy_proto::encode(it).len() < 1 << 20));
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
fn the_second_copy_of_a_large_directory_goes_in_repairs_that_fit_in_a_call() {
    let mut farm = Farm::new();
    let (a, names) = (farm.a.ino, Vec::from_iter((0..5000).map(|number| format!("{number:0>250}"))));
    for name in &names {
        farm.take(Step::Local(0, Change::Link { place: place(a, name), target: farm.a_file, time: TIME }));
    }
    let earlier = farm.snapshots();
    // One batch could not move so many.
    let mut snapshot = farm.shards[1].snapshot();
    snapshot.namespace_mut().insert(a, earlier[0].namespace().get(a).unwrap().to_inode());
    farm.shards[1] = Shard::restore(config(1), snapshot);
    farm.shards[1].lead(Instant(0), 0);
    farm.commit(1);
    farm.greet(1, Some(SessionId(1)));
    farm.release_all();

    assert_eq!(farm.repair(), []);
    assert!(farm.shards[0].namespace().get(a).is_none());
    assert_eq!(farm.shards[1].namespace().dir(a).unwrap().entries.iter().count(), names.len() + 1);
}

#[test]
fn a_nameless_file_gets_a_name_though_its_lost_and_found_exists_already() {
    let name = format!("lost+found.{}", Farm::new().a_file.ino.0);
    let prepare = |farm: &mut Farm| {
        farm.create(0, place(Ino::ROOT, &name), Kind::Dir);
        let removed = Removal { target: farm.a_file, retained: false };
        farm.take(Step::Local(0, Change::Unlink { place: place(farm.a.ino, "file"), removed, time: TIME }));
    };
    let mut farm = after_forgetting(0, prepare, |farm| {
        let removed = Removal { target: farm.a_file, retained: false };
        farm.transact(Change::Unlink { place: place(farm.b.ino, "link"), removed, time: TIME });
    });
    assert_eq!(farm.repair(), []);
    let number = farm.a_file.ino.0;
    assert_eq!(farm.find(&format!("lost+found.{}/{number}", number + 1)), Some(farm.a_file));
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

/// Everything but the root is then charged to it.
fn set_a_quota_on_the_root(farm: &mut Farm) {
    set_a_quota(farm, 0, Ino::ROOT);
    let charge = farm.shards[0].namespace().charge_below(Ino::ROOT);
    for (shard, inodes) in [[farm.a, farm.a_file], [farm.b, farm.b_file]].into_iter().enumerate() {
        farm.stream(shard, Record::Charge { charge: charge.clone(), inodes: inodes.map(|it| it.ino).into() });
    }
}

fn set_a_quota(farm: &mut Farm, shard: usize, ino: Ino) {
    let xattrs = Xattrs::default().with_quota(Some(Quota::default()));
    farm.stream(shard, Record::Xattrs { ino, xattrs, grows: true });
}

fn used(farm: &Farm, top: Ino) -> Amount {
    farm.shards.iter().map(|it| it.namespace().account(top).used).sum()
}

#[test]
fn a_lost_inode_that_comes_back_empty_counts_for_its_quota() {
    let mut farm = after_forgetting(1, set_a_quota_on_the_root, |farm| {
        let target = farm.create(1, place(farm.b.ino, "new"), Kind::File);
        farm.transact(rename(place(farm.b.ino, "new"), place(farm.a.ino, "new"), target));
    });
    assert_eq!(farm.repair(), []);
    assert_eq!(used(&farm, Ino::ROOT), Amount { files: 5, bytes: 20 });
}

#[test]
fn a_nameless_file_whose_shard_has_forgotten_its_first_link_is_kept_and_counted() {
    let file = OnceCell::new();
    let prepare = |farm: &mut Farm| {
        set_a_quota_on_the_root(farm);
        let target = farm.create(1, Place::nameless(farm.b.ino), Kind::File);
        farm.stream(1, Record::Pin { ino: target.ino, mode: deputy_proto::OpenMode::READ });
        assert_eq!(*file.get_or_init(|| target), target);
    };
    let (mut linked, mut farm) = (Farm::new(), Farm::new());
    [&mut linked, &mut farm].into_iter().for_each(prepare);
    let target = file.into_inner().unwrap();
    linked.transact(Change::FirstLink { place: place(linked.a.ino, "named"), target, time: TIME });
    linked.release_all();
    farm.stream(1, Record::Unpin { ino: target.ino });
    farm.release_all();
    farm.take_back(0, &linked.snapshots());
    assert_eq!((farm.shards[1].leftovers().orphans, used(&farm, Ino::ROOT).files), (1, 4));

    assert_eq!(farm.repair(), []);
    assert_eq!((farm.find("a/named"), farm.shards[1].leftovers().orphans), (Some(target), 0));
    assert_eq!(used(&farm, Ino::ROOT), Amount { files: 5, bytes: 30 });
}

#[test]
fn a_tree_that_is_gathered_counts_no_more_for_the_quota_that_it_was_under() {
    let prepare = |farm: &mut Farm| {
        let top = farm.create(0, place(Ino::ROOT, "top"), Kind::Dir).ino;
        set_a_quota(farm, 0, top);
        let [far, near] = ["far", "near"].map(|name| farm.create(0, place(top, name), Kind::Dir).ino);
        farm.transact(Farm::relocation(far, top, &[]));
        let charge = farm.shards[0].namespace().charge_below(top);
        farm.stream(1, Record::Charge { charge, inodes: vec![far] });
        farm.create(0, place(near, "file"), Kind::File);
    };
    let mut farm = after_forgetting(1, prepare, |farm| {
        let [top, far, near] = ["top", "top/far", "top/near"].map(|path| farm.find(path).unwrap());
        farm.transact(rename(place(top.ino, "near"), place(far.ino, "near"), near));
    });
    let top = farm.find("top").unwrap().ino;
    assert_eq!(used(&farm, top), Amount { files: 3, bytes: 10 });
    assert_eq!(farm.repair(), []);
    assert_eq!(used(&farm, top), Amount::FILE);
}

/// A client finds all of a quota's use by its exits.
#[test]
fn a_quota_leads_to_the_new_home_of_a_directory_whose_origin_has_forgotten_it_or_its_move() {
    for has_directory in [false, true] {
        let make = |farm: &mut Farm| farm.create(0, place(farm.find("top").unwrap().ino, "new"), Kind::Dir);
        let prepare = |farm: &mut Farm| {
            let top = farm.create(0, place(Ino::ROOT, "top"), Kind::Dir).ino;
            set_a_quota(farm, 0, top);
            has_directory.then(|| make(farm));
        };
        let mut farm = after_forgetting(0, prepare, |farm| {
            let (top, dir) = (farm.find("top").unwrap().ino, farm.find("top/new"));
            let dir = dir.unwrap_or_else(|| make(farm)).ino;
            farm.transact(Farm::relocation(dir, top, &[]));
            let charge = farm.shards[0].namespace().charge_below(top);
            farm.stream(1, Record::Charge { charge, inodes: vec![dir] });
        });
        let top = farm.find("top").unwrap().ino;
        farm.repair_once();
        assert_eq!(Vec::from_iter(farm.shards[0].namespace().exits(top)), [ShardId(1)], "{has_directory}");
    }
}

#[test]
fn both_files_of_an_exchange_that_one_shard_has_forgotten_keep_a_name() {
    for shard in 0..2 {
        let sides = OnceCell::new();
        let prepare = |farm: &mut Farm| _ = farm.create(0, place(farm.a.ino, "one"), Kind::File);
        let mut farm = after_forgetting(shard, prepare, |farm| {
            let [one, other] = *sides.get_or_init(|| [farm.find("a/one").unwrap(), farm.b_file]);
            let sides = [(place(farm.a.ino, "one"), one), (place(farm.b.ino, "file"), other)];
            farm.transact(Change::Exchange { sides, time: TIME });
        });
        let [twice, lost] = [shard, 1 - shard].map(|it| sides.get().unwrap()[it]);
        assert_eq!(farm.repair(), []);
        assert_eq!(["a/one", "b/file"].map(|path| farm.find(path)), [Some(twice); 2]);
        assert_eq!(farm.find(&format!("lost+found.{0}/{0}", lost.ino.0)), Some(lost));
    }
}

/// As in `the_names_of_a_committed_batch_that_did_not_fit_are_gathered`, but the batch does more.
#[test]
fn a_batch_that_did_not_fit_loses_no_nameless_file_and_leaves_nothing_to_expire() {
    let mut farm = Farm::new();
    let (earlier, a, b, old) = (farm.snapshots(), farm.a.ino, farm.b.ino, ("file", farm.a_file));
    farm.transact(Farm::relocation(a, Ino::ROOT, &[old]));
    farm.take_back(0, &earlier);
    farm.greet(0, Some(SessionId(1)));
    let older = farm.create(1, Place::nameless(b), Kind::File);
    let (newer, creation) = farm.creation(1, Place::nameless(b), Kind::File);
    let (job, mkdir) = farm.creation(1, place(b, "job"), Kind::Dir);
    let (keep, due) = (Duration::ZERO, Some(TIME));
    let expiry = Expiry { due, ..Expiry::new(place(b, "job"), keep, 0) };
    let xattrs = Xattrs::default().with_expiry(Some(&expiry));
    let link = |name, target| Record::Change(Change::FirstLink { place: place(b, name), target, time: TIME });
    let misfit = Farm::relocation(a, Ino::ROOT, &[old]);
    farm.may_be_evicted = true;
    farm.prepare(vec![
        creation,
        link("older", older),
        link("newer", newer),
        mkdir,
        Record::Xattrs { ino: job.ino, xattrs, grows: true },
        farm.part(1, misfit.clone()),
    ]);
    [Step::Commit(misfit), Step::Finish].into_iter().for_each(|step| farm.take(step));
    assert_eq!(farm.shards[1].status().dropped_commits, 1);
    farm.release_all();

    assert_eq!(farm.repair(), []);
    let tree = farm.shards[1].namespace();
    let attrs = [older, newer].map(|it| tree.get(it.ino).map(|it| (it.attr.nlink, it.attr.size)));
    assert_eq!((attrs, farm.shards[1].leftovers().orphans), ([Some((1, 10)); 2], 0));
    assert!(tree.get(job.ino).is_some() && tree.expiries().next().is_none());
}
