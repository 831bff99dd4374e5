//! Where a batch's bytes are instead of in its own pack: some in shared packs or its advances, and the rest in its remainder or a resident pack.
//!
//! Until the batch is saved, the shard may yet bounce it. So the cache goes on naming the batch's own pack, and is
//! repointed only then.

use std::ops::Range;
use std::sync::Arc;

use deputy_proto::{Chunk, Edit, Edits, Extent, Extents, Ino, PackId, Record, Whereabouts};
use smallvec::SmallVec;

use crate::api::{Event, PackBytes};

/// With the bytes of the batch's own pack.
pub(crate) type Diverted = (Diversion, Arc<PackBytes>);

pub(crate) struct Diversion {
    own: PackId,
    /// Each is an extent of the batch's own pack, as if that were a file. They cover it, in order.
    runs: Vec<Extent>,
    /// How many of their bytes are in shared packs.
    shared_bytes: usize,
    /// The parts of files that the batch writes.
    written: Vec<(Ino, Range<u64>)>,
}

impl Diversion {
    /// For a pack of `len` bytes. Those that are in none of the shared `chunks` go to the pack `rest`, from `next` on.
    pub(super) fn new(
        own: PackId,
        len: u32,
        chunks: &[(Chunk, Whereabouts)],
        (rest, mut next): (PackId, u32),
    ) -> Diversion {
        let mut diversion = Diversion { own, runs: Vec::new(), shared_bytes: 0, written: Vec::new() };
        for &(chunk, whereabouts) in chunks {
            if let Whereabouts::Shared { pack, offset } = whereabouts {
                let skipped = chunk.offset - diversion.end();
                diversion.extend_to(chunk.offset, rest, next);
                diversion.extend_to(chunk.offset + chunk.len, pack, offset);
                next += skipped;
            }
        }
        diversion.extend_to(len, rest, next);
        diversion
    }

    fn end(&self) -> u32 {
        self.runs.last().map_or(0, |run| run.end() as u32)
    }

    fn extend_to(&mut self, end: u32, pack: PackId, pack_offset: u32) {
        let (start, len) = (self.end(), end - self.end());
        self.shared_bytes += if pack.is_shared() { len as usize } else { 0 };
        match self.runs.last_mut() {
            _ if len == 0 => {}
            Some(last) if (last.pack, last.pack_offset + last.len) == (pack, pack_offset) => last.len += len,
            _ => self.runs.push(Extent { offset: start.into(), len, pack, pack_offset }),
        }
    }

    /// The parts of the batch's own pack that are in no shared pack, and in no advance.
    pub(super) fn remainder(&self) -> impl Iterator<Item = Range<u32>> {
        self.runs
            .iter()
            .filter(|run| !run.pack.is_shared() && !run.pack.is_advance())
            .map(|run| run.offset as u32..run.end() as u32)
    }

    pub(super) fn has_stored_bytes(&self) -> bool {
        self.runs.iter().any(|run| !run.pack.is_resident())
    }

    pub(super) fn shared_bytes(&self) -> usize {
        self.shared_bytes
    }

    pub(super) fn has_shared_bytes(&self) -> bool {
        self.shared_bytes > 0
    }

    /// An [`Event::Keep`] for each part of the batch's `own` pack that is in a shared one.
    pub(crate) fn shared_parts(&self, own: &PackBytes) -> impl Iterator<Item = Event> {
        self.runs.iter().filter(|run| run.pack.is_shared()).map(|run| {
            let parts = own.slices(run.offset as u32..run.end() as u32).collect();
            Event::Keep { pack: run.pack, offset: run.pack_offset, parts }
        })
    }

    pub(super) fn has_resident_bytes(&self) -> bool {
        self.runs.iter().any(|run| run.pack.is_resident())
    }

    /// Where the byte at `offset` in the batch's own pack has gone, within the pack that has it.
    pub(super) fn offset_of(&self, offset: u32) -> u32 {
        let run = self.runs_from(offset)[0];
        run.pack_offset + (offset - run.offset as u32)
    }

    fn runs_from(&self, offset: u32) -> &[Extent] {
        &self.runs[self.runs.partition_point(|run| run.end() <= offset.into())..]
    }

    /// The extents that take the place of one in the batch's own pack.
    fn divert(&self, old: Extent) -> impl Iterator<Item = Extent> {
        let range = u64::from(old.pack_offset)..u64::from(old.pack_offset + old.len);
        let runs = self.runs_from(old.pack_offset).iter().map_while(move |run| run.clipped(&range));
        runs.map(move |run| Extent { offset: old.offset + (run.offset - u64::from(old.pack_offset)), ..run })
    }

    /// Makes one of the batch's records point where its bytes are.
    pub(super) fn rewrite(&mut self, record: &mut Record) {
        let (ino, edits) = match record {
            Record::Create { target, edits, .. } => (target.ino, edits),
            Record::Update { ino, edits, .. } => (*ino, edits),
            _ => return,
        };
        for edit in std::mem::replace(edits, Edits::new()) {
            let Some(old) = edit.extent(self.own).filter(|it| it.pack == self.own) else {
                edits.push(edit);
                continue;
            };
            edits.extend(self.divert(old).map(Edit::Point));
            self.written.push((ino, old.offset..old.end()));
        }
    }

    pub(crate) fn written(&self) -> &[(Ino, Range<u64>)] {
        &self.written
    }

    /// Does the same to whatever `extents` still have in the batch's own pack, within `range`.
    pub(crate) fn repoint(&self, extents: &mut Extents, range: &Range<u64>) {
        let old: SmallVec<[Extent; 1]> =
            extents.within(range.clone()).filter(|it| it.pack == self.own).collect();
        old.into_iter().flat_map(|old| self.divert(old)).for_each(|new| extents.put(new));
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{ChunkHash, Seq, SessionId};

    use super::*;
    use crate::fixtures::*;

    const OWN: PackId = PackId { shard: SHARD, session: SessionId(1), batch: Seq(1) };

    fn extent(offset: u64, len: u32, pack: PackId, pack_offset: u32) -> Extent {
        Extent { offset, len, pack, pack_offset }
    }

    /// Of 50 bytes, those from 10 to 30 are in a shared pack, from 100.
    fn diversion() -> Diversion {
        let chunk = |offset| Chunk { hash: ChunkHash([0; 32]), offset, len: 10 };
        let shared = |offset| Whereabouts::Shared { pack: PackId::shared(1, 1), offset };
        let chunks = [(chunk(10), shared(100)), (chunk(20), shared(110)), (chunk(40), Whereabouts::Unknown)];
        Diversion::new(OWN, 50, &chunks, (OWN.remainder(), 0))
    }

    #[test]
    fn the_remainder_is_packed_tight_and_neighbours_share_an_edit() {
        let mut diversion = diversion();
        assert_eq!(
            (Vec::from_iter(diversion.remainder()), diversion.offset_of(40)),
            (vec![0..10, 30..50], 20)
        );
        let edits = [Edit::Put { offset: 1000, len: 40, pack_offset: 5 }].into();
        let mut record = update_with(FILE, edits);
        diversion.rewrite(&mut record);
        let expected = [
            extent(1000, 5, OWN.remainder(), 5),
            extent(1005, 20, PackId::shared(1, 1), 100),
            extent(1025, 15, OWN.remainder(), 10),
        ];
        assert_eq!(record.edits(), expected.map(Edit::Point));
    }

    #[test]
    fn repointing_spares_what_has_been_written_since() {
        let (mut extents, later) = (Extents::default(), extent(5, 10, PackId { batch: Seq(2), ..OWN }, 0));
        extents.put(extent(0, 20, OWN, 10));
        extents.put(later);
        diversion().repoint(&mut extents, &(0..20));
        let shared = PackId::shared(1, 1);
        assert_eq!(
            Vec::from_iter(extents.iter()),
            [extent(0, 5, shared, 100), later, extent(15, 5, shared, 115)]
        );
    }
}
