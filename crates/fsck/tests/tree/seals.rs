//! Each test gives the shards stamps that don't fit the tree, as an override can, and repairs those.

use std::collections::BTreeSet;

use deputy_fsck::Violation::{self, SealedOutside, Unsealed};
use deputy_fsck::volumes::{Misfit, Part, misfits, stamped, whole_seals};
use deputy_proto::{Ino, Seal, SealStage, ShardId, Volume, Xattrs};

use crate::farm::{Farm, place, rename};

impl Farm {
    /// Calls `top` whole, and stamps it and the `others`.
    fn seal(&mut self, top: Ino, others: &[Ino]) -> Volume {
        self.release_all();
        let (volume, mut snapshots) = (Volume { top, token: 7, is_seal: true }, self.snapshots());
        for tree in snapshots.iter_mut().map(|it| it.namespace_mut()) {
            let seal = Seal { token: volume.token, sealer: 0, stage: SealStage::Whole };
            _ = tree.set_xattrs(top, &Xattrs::default().with_seal(Some(seal)), true);
            others.iter().chain([&top]).for_each(|&ino| _ = tree.stamp(&[ino], volume));
        }
        for shard in 0..2 {
            self.take_back(shard, &snapshots);
            self.greet(shard, Some(deputy_proto::SessionId(1)));
        }
        volume
    }

    fn misfits(&self) -> BTreeSet<Misfit> {
        let trees = self.shards.each_ref().map(|it| it.namespace());
        let seals = BTreeSet::from_iter(trees.iter().flat_map(|it| whole_seals(it)));
        let (mut rest, mut parts) =
            (Vec::from_iter(seals.iter().map(|it| (it.top.origin(), it.top, it.top))), vec![]);
        while let Some((shard, top, ino)) = rest.pop() {
            let part = Part::below(trees[usize::from(shard.0)], vec![(top, ino)]);
            rest.extend(&part.rest);
            parts.push((shard, part));
        }
        misfits(&seals, &parts, &[0, 1].map(|it| (ShardId(it), stamped(trees[usize::from(it)], &seals))))
    }

    /// Returns the violations that there were.
    fn restore_seals(&mut self) -> Vec<Violation> {
        let violations = Misfit::violations(&self.misfits());
        for _round in 0..2 {
            for misfit in self.misfits() {
                self.shards[usize::from(misfit.shard.0)].repair(misfit.repair());
                self.commit(misfit.shard.0.into());
            }
        }
        assert_eq!(self.misfits(), BTreeSet::new());
        violations
    }

    /// Of `a`, `a/file`, `b` and `b/file`.
    fn stamps(&self) -> [Option<Volume>; 4] {
        let stamp = |shard: usize, ino| self.shards[shard].namespace().volume(ino);
        [stamp(0, self.a.ino), stamp(0, self.a_file.ino), stamp(1, self.b.ino), stamp(1, self.b_file.ino)]
    }
}

fn with_b_in_a() -> Farm {
    let mut farm = Farm::new();
    farm.transact(rename(place(Ino::ROOT, "b"), place(farm.a.ino, "b"), farm.b));
    farm
}

#[test]
fn a_part_on_another_shard_gets_its_stamps() {
    let mut farm = with_b_in_a();
    let seal = farm.seal(farm.a.ino, &[farm.a_file.ino]);
    assert_eq!(farm.restore_seals(), [Unsealed { top: farm.a.ino, ino: farm.b.ino }]);
    assert_eq!(farm.stamps(), [Some(seal); 4]);
}

#[test]
fn what_is_outside_the_tree_loses_its_stamps() {
    let mut farm = Farm::new();
    let seal = farm.seal(farm.a.ino, &[farm.a_file.ino, farm.b.ino, farm.b_file.ino]);
    assert_eq!(farm.restore_seals(), [SealedOutside { top: farm.a.ino, ino: farm.b.ino }]);
    assert_eq!(farm.stamps(), [Some(seal), Some(seal), None, None]);
}

#[test]
fn a_file_in_two_sealed_trees_keeps_the_stamp_that_it_has() {
    let mut farm = Farm::new();
    farm.seal(farm.a.ino, &[farm.a_file.ino]);
    farm.seal(farm.b.ino, &[farm.b_file.ino]);
    assert_eq!(farm.restore_seals(), []);
}

#[test]
fn a_sealed_tree_in_another_becomes_a_part_of_that() {
    let mut farm = with_b_in_a();
    let outer = farm.seal(farm.a.ino, &[farm.a_file.ino]);
    farm.seal(farm.b.ino, &[farm.b_file.ino]);
    assert_eq!(farm.restore_seals(), [Unsealed { top: farm.a.ino, ino: farm.b.ino }]);
    assert_eq!(farm.stamps(), [Some(outer); 4]);
    assert_eq!(whole_seals(farm.shards[1].namespace()), []);
}
