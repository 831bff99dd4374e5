//! A file's dirty bytes, in the runs that programs wrote.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

/// Disjoint, and each with its offset. Most files are written in order and in a few calls, which takes no search and no allocation.
#[derive(Default)]
pub(super) struct Runs {
    earlier: BTreeMap<u64, Bytes>,
    /// In order, and behind all of the others.
    appended: SmallVec<[(u64, Bytes); 3]>,
    /// No run ends later.
    end: u64,
    /// The sum of their lengths.
    len: usize,
}

impl Runs {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn write(&mut self, offset: u64, data: Bytes) {
        let end = offset + data.len() as u64;
        self.len += data.len();
        if offset >= self.end {
            self.appended.push((offset, data));
        } else {
            self.cut(&(offset..end));
            self.earlier.insert(offset, data);
        }
        self.end = self.end.max(end);
    }

    pub(super) fn cut(&mut self, range: &Range<u64>) {
        if range.start >= self.end {
            return;
        }
        self.earlier.extend(std::mem::take(&mut self.appended));
        let touched: Vec<(u64, Bytes)> =
            self.touching(range).map(|(at, bytes)| (at, bytes.clone())).collect();
        for (offset, bytes) in touched {
            self.earlier.remove(&offset);
            self.len -= (range.end.min(offset + bytes.len() as u64) - range.start.max(offset)) as usize;
            if offset < range.start {
                self.earlier.insert(offset, bytes.slice(..(range.start - offset) as usize));
            }
            if range.end < offset + bytes.len() as u64 {
                self.earlier.insert(range.end, bytes.slice((range.end - offset) as usize..));
            }
        }
    }

    /// Those that overlap `range`, last first.
    pub(super) fn touching(&self, range: &Range<u64>) -> impl Iterator<Item = (u64, &Bytes)> {
        self.before(range.end)
            .take_while(|(offset, bytes)| !range.is_empty() && offset + bytes.len() as u64 > range.start)
    }

    /// The first that ends after `offset`.
    pub(super) fn next_after(&self, offset: u64) -> Option<Range<u64>> {
        let appended = self.appended[self.appended_before(offset)..].iter().map(|(at, bytes)| (*at, bytes));
        let later = self.earlier.range(offset..).map(|(&at, bytes)| (at, bytes)).chain(appended);
        let runs = self.before(offset).take(1).chain(later);
        runs.map(|(at, bytes)| at..at + bytes.len() as u64).find(|run| run.end > offset)
    }

    /// Takes them all out, in order.
    pub(super) fn drain(&mut self, mut take: impl FnMut(u64, Bytes)) {
        while let Some((at, bytes)) = self.earlier.pop_first() {
            take(at, bytes);
        }
        self.appended.drain(..).for_each(|(at, bytes)| take(at, bytes));
        self.len = 0;
    }

    /// Those that begin before `offset`, last first.
    fn before(&self, offset: u64) -> impl Iterator<Item = (u64, &Bytes)> {
        let appended = self.appended[..self.appended_before(offset)].iter().map(|(at, bytes)| (*at, bytes));
        self.earlier.range(..offset).map(|(&at, bytes)| (at, bytes)).chain(appended).rev()
    }

    fn appended_before(&self, offset: u64) -> usize {
        self.appended.partition_point(|&(at, _)| at < offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_overwrites_and_cuts_agree_with_an_array() {
        let mut state = 0u64;
        let mut draw = |below: u64| {
            state += 1;
            deputy_proto::stable_hash(&state.to_le_bytes()) % below
        };
        for _ in 0..500 {
            let (mut runs, mut model, mut next) = (Runs::default(), [0; 120], 0);
            for step in 1..=12 {
                let start = if draw(3) == 0 { draw(next + 1) } else { next + draw(3) / 2 };
                let (range, is_cut) = (start..start + 1 + draw(8), draw(5) == 0);
                match is_cut {
                    true => runs.cut(&range),
                    false => runs.write(start, Bytes::from_iter(range.clone().map(|_| step))),
                }
                range.clone().for_each(|at| model[at as usize] = if is_cut { 0 } else { step });
                next = next.max(range.end);

                assert_eq!(runs.len(), model.iter().filter(|&&it| it != 0).count());
                for at in 0..next {
                    let found = Vec::from_iter(
                        runs.touching(&(at..at + 1)).map(|(start, bytes)| bytes[(at - start) as usize]),
                    );
                    assert_eq!(found, Vec::from_iter(Some(model[at as usize]).filter(|&it| it != 0)));
                    let data = (at..next).find(|&it| model[it as usize] != 0);
                    assert_eq!(runs.next_after(at).map(|run| run.start.max(at)), data);
                }
            }
            let mut all = Vec::new();
            runs.drain(|at, bytes| {
                assert!(all.len() <= at as usize);
                all.resize(at as usize, 0);
                all.extend(bytes);
            });
            all.resize(model.len(), 0);
            assert_eq!(all, model);
        }
    }
}
