//! Source trees from a seed, shaped like Linux 6.1: its sizes of directories, names and files, and its depth.

use std::collections::BTreeSet;
use std::ops::Range;

use deputy_proto::{Name, Timestamp};
use fastrand::Rng;

use crate::contents::{Contents, Seed};

/// Of every file, as an archive would give it.
pub(crate) const SOURCE_MTIME: Timestamp = Timestamp(1_670_796_918_000_000_000);

/// A distribution, as its values at [`SHARES`].
type Quantiles = [u32; SHARES.len()];

const SHARES: [f64; 15] = [0.0, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 0.95, 0.99, 0.999, 1.0];
const FILES_IN_DIR: Quantiles = [0, 0, 1, 2, 3, 4, 6, 8, 11, 18, 32, 52, 156, 484, 2541];
const FILE_NAME_BYTES: Quantiles = [3, 5, 6, 8, 9, 10, 12, 13, 15, 17, 21, 24, 32, 43, 60];
const DIR_NAME_BYTES: Quantiles = [1, 3, 3, 3, 4, 5, 5, 6, 7, 8, 10, 12, 16, 21, 23];
/// The very largest files are cut down, which keeps the mean right. The very smallest have room to differ.
const FILE_BYTES: Quantiles =
    [16, 253, 446, 959, 1621, 2525, 3873, 5912, 9050, 14843, 28830, 48143, 125_130, 1_149_712, 4 << 20];
/// A new directory's parent is an earlier one's parent this often, else any directory. That gives
/// Linux's few crowded parents, its seven leaves in ten, and its depth.
const SIBLING_SHARE: f64 = 0.6;

pub(crate) struct Source {
    /// In the order of an archive: the root first, and each directory before what is below it.
    pub(crate) dirs: Vec<SourceDir>,
    /// Directory by directory, sorted by name within each.
    pub(crate) files: Vec<SourceFile>,
}

pub(crate) struct SourceDir {
    /// The root's is itself.
    pub(crate) parent: usize,
    pub(crate) name: Name,
    pub(crate) subdirs: Vec<usize>,
    pub(crate) files: Range<usize>,
}

pub(crate) struct SourceFile {
    /// Ends in `.c` or `.h`. No other name in the tree has a dot.
    pub(crate) name: Name,
    pub(crate) contents: Contents,
}

impl Source {
    pub(crate) fn new(seed: u64, files: usize, with_contents: bool) -> Source {
        let rng = &mut Rng::with_seed(seed);
        let (mut sizes, mut parents) = (Vec::new(), vec![0]);
        let mut left = files;
        while left > 0 || sizes.is_empty() {
            let size = left.min(draw(rng, &FILES_IN_DIR) as usize);
            left -= size;
            sizes.push(size);
        }
        let mut children = vec![Vec::new(); sizes.len()];
        for dir in 1..sizes.len() {
            let earlier = rng.usize(..dir);
            parents.push(if rng.f64() < SIBLING_SHARE { parents[earlier] } else { earlier });
            children[parents[dir]].push(dir);
        }

        let mut source = Source { dirs: Vec::new(), files: Vec::with_capacity(files) };
        let mut unvisited = vec![(0, 0, Name::default())];
        while let Some((dir, parent, name)) = unvisited.pop() {
            let index = source.dirs.len();
            let first_file = source.files.len();
            for name in names(rng, sizes[dir], &FILE_NAME_BYTES, &[".c", ".h"]) {
                let len = if with_contents { draw(rng, &FILE_BYTES) } else { 0 };
                let contents = Contents::new(Seed(seed).part(source.files.len() as u64), len as usize);
                source.files.push(SourceFile { name, contents });
            }
            let files = first_file..source.files.len();
            source.dirs.push(SourceDir { parent, name, subdirs: Vec::new(), files });
            if index != 0 {
                source.dirs[parent].subdirs.push(index);
            }
            let names = names(rng, children[dir].len(), &DIR_NAME_BYTES, &[""]);
            unvisited
                .extend(children[dir].iter().zip(names).rev().map(|(&child, name)| (child, index, name)));
        }
        source
    }
}

/// Interpolates geometrically, since every one of these distributions has a long tail.
fn draw(rng: &mut Rng, quantiles: &Quantiles) -> u32 {
    let share = rng.f64();
    let above = SHARES.partition_point(|&bound| bound <= share);
    let along = (share - SHARES[above - 1]) / (SHARES[above] - SHARES[above - 1]);
    let [low, high] = [above - 1, above].map(|index| f64::from(quantiles[index]) + 1.0);
    (low * (high / low).powf(along) - 1.0).round() as u32
}

fn names(rng: &mut Rng, count: usize, lengths: &Quantiles, endings: &[&str]) -> BTreeSet<Name> {
    let mut names = BTreeSet::new();
    while names.len() < count {
        let ending = endings[rng.usize(..endings.len())];
        let stem = draw(rng, lengths) as usize - ending.len();
        let text: String = (0..stem).map(|_| rng.lowercase()).chain(ending.chars()).collect();
        names.extend(Name::new(text.as_bytes()));
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[track_caller]
    fn assert_like(linux: (f64, f64), values: impl Iterator<Item = usize>) {
        let mut values: Vec<usize> = values.collect();
        values.sort_unstable();
        let ours =
            (values[values.len() / 2] as f64, values.iter().sum::<usize>() as f64 / values.len() as f64);
        let is_near = |ours: f64, theirs: f64| (0.75..=1.25).contains(&(ours / theirs));
        assert!(
            is_near(ours.0, linux.0) && is_near(ours.1, linux.1),
            "median and mean {ours:?}, not {linux:?}"
        );
    }

    #[test]
    fn medians_and_means_are_those_of_linux() {
        let Source { dirs, files } = Source::new(1, 78_599, true);
        assert_eq!(files.len(), 78_599);
        assert_like((3873.0, 16635.0), files.iter().map(|file| file.contents.len()));
        assert_like((12.0, 12.7), files.iter().map(|file| file.name.len()));
        assert_like((7.0, 16.4), dirs.iter().map(|dir| dir.files.len() + dir.subdirs.len()));
        let depth =
            |dir| std::iter::successors(Some(dir), |&dir: &usize| (dir != 0).then(|| dirs[dir].parent));
        assert_like((4.0, 4.65), (0..dirs.len()).map(|dir| depth(dir).count()));
    }
}
