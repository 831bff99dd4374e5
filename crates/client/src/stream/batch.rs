//! One batch: open while it takes records, and then sealed.
//!
//! A change of names becomes a record at once, since order matters there. A change of attributes or contents only
//! marks its inode as modified, and becomes a record when the batch is sealed. So a file that is created, written,
//! and given its mode and times takes one record, and one that is removed in time uploads no bytes. A batch applies
//! atomically, so nobody can tell.

use std::ops::Range;

use bytes::Bytes;
use deputy_proto::{
    Birth, Change, Edits, Format, Ino, Instant, MAX_CHUNK_BYTES, MAX_NAME_BYTES, MAX_REQUEST_BYTES, PackId,
    Record, Settings, Span, Xattrs, decode_records, encode_records,
};

use super::delivery::{Delivery, Upload};
use super::lodging::Lodging;
use super::releases::Releases;
use crate::api::PackBytes;
use crate::runtime::Runtime;

/// The most that a record takes on the wire, its names aside, and the most that an edit takes.
const RECORD_BYTES: usize = 96;
const EDIT_BYTES: usize = 40;
/// The most that an entry takes, its name aside.
pub(crate) const ENTRY_BYTES: usize = 16;
/// Leaves room for the largest operation that can follow a check.
const MAX_WIRE_BYTES: usize = MAX_REQUEST_BYTES - (1 << 20);

/// A record's index in the open batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slot(u32);

/// One change to an inode's attributes or contents.
pub(crate) struct Modification {
    pub(crate) ino: Ino,
    /// Whether the inode had no other modifications that are in no record yet.
    pub(crate) is_first: bool,
    /// The bytes that it writes, if any.
    pub(crate) written: Range<u64>,
    /// The size of the extended attributes, if those are in no record yet.
    pub(crate) xattr_bytes: Option<usize>,
    pub(crate) at: Instant,
}

/// What must be known about a batch without decoding it.
#[derive(Default)]
pub(super) struct Summary {
    pub(super) namespace_changes: u64,
    pub(super) releases: Releases,
}

#[derive(Default)]
pub(crate) struct OpenBatch {
    records: Vec<Record>,
    /// Inodes that must be written out before it is sealed. Some may have been already.
    modified: Vec<Ino>,
    /// The bytes of the files that have been written out.
    pack: PackBytes,
    /// Bytes written, including those that have since been overwritten or cut off.
    written_bytes: usize,
    first_written_at: Option<Instant>,
    /// The file and offset at which the latest change stopped, if that was a write that left a chunk unfinished.
    /// A chunk that is cut in two is found by nobody, so the batch stays open for the rest.
    unfinished_chunk: Option<(Ino, u64)>,
    /// At least what the records will take on the wire. Zero only while it is empty.
    wire_bytes: usize,
    summary: Summary,
}

pub(super) struct SealedBatch {
    pub(super) records: Bytes,
    pub(super) count: usize,
    pub(super) wire_bytes: usize,
    /// Present if it has bytes.
    pub(super) delivery: Option<Box<Delivery>>,
    pub(super) summary: Summary,
    /// Handbacks may follow it though it could bounce.
    pub(super) is_trusted: bool,
    pub(super) needs_vetting: bool,
    /// When it was sealed, if its shard may need another's word to apply it: a vote, a finding or a decision.
    pub(super) spans_shards_since: Option<Instant>,
}

impl OpenBatch {
    pub(super) fn len(&self) -> usize {
        self.records.len() + self.modified.len()
    }

    pub(super) fn wire_bytes(&self) -> usize {
        self.wire_bytes
    }

    pub(crate) fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    pub(super) fn summary(&self) -> &Summary {
        &self.summary
    }

    pub(super) fn first_written_at(&self) -> Option<Instant> {
        self.first_written_at
    }

    pub(super) fn unfinished_chunk(&self) -> Option<(Ino, u64)> {
        self.unfinished_chunk
    }

    pub(super) fn fills_a_request(&self) -> bool {
        self.wire_bytes >= MAX_WIRE_BYTES
    }

    /// Where the next record will go.
    pub(crate) fn next_slot(&self) -> Slot {
        Slot(self.records.len() as u32)
    }

    #[inline]
    pub(super) fn push(&mut self, record: Record) {
        let name_bytes = match &record {
            Record::Create { place, link, .. } => place.name.len() + link.len(),
            Record::Change(Change::Unlink { place, .. }) => place.name.len(),
            Record::Update { .. } | Record::Release { span: Span::Whole, .. } => 0,
            Record::Part(Change::Relocate { entries, xattrs, .. }, _) => {
                xattrs.bytes() + entries.iter().map(|(name, _)| name.len() + ENTRY_BYTES).sum::<usize>()
            }
            Record::Stamp { inodes, .. } => inodes.len() * ENTRY_BYTES,
            Record::Charge { charge, inodes } => (charge.tops().len() + inodes.len()) * ENTRY_BYTES,
            _ => 2 * (MAX_NAME_BYTES + 1),
        };
        self.wire_bytes += RECORD_BYTES + name_bytes;
        self.summary.releases.add_record(&record);
        self.records.push(record);
    }

    pub(super) fn count_namespace_change(&mut self) {
        self.summary.namespace_changes += 1;
        self.unfinished_chunk = None;
    }

    /// Notes a right that it gives up, though no `Release` in it names that right.
    pub(crate) fn note_release(&mut self, ino: Ino) {
        self.summary.releases.add(ino, &Span::Whole);
    }

    pub(crate) fn note_modified(&mut self, modification: Modification) {
        let Modification { ino, is_first, written, xattr_bytes, at } = modification;
        self.wire_bytes += xattr_bytes.map_or(0, |bytes| RECORD_BYTES + bytes);
        let written_bytes = (written.end - written.start) as usize;
        self.written_bytes += written_bytes;
        self.first_written_at = self.first_written_at.or((written_bytes > 0).then_some(at));
        self.unfinished_chunk =
            (!written.end.is_multiple_of(MAX_CHUNK_BYTES.into())).then_some((ino, written.end));
        // A write can add one edit, and cut an earlier one in two. A diversion can cut it into chunks.
        self.wire_bytes += (2 + written_bytes.div_ceil(MAX_CHUNK_BYTES as usize)) * EDIT_BYTES;
        if is_first {
            self.wire_bytes += RECORD_BYTES;
            self.modified.push(ino);
        }
    }

    /// Notes so many more edits than those of a modification.
    pub(crate) fn note_edits(&mut self, count: usize) {
        self.wire_bytes += count * EDIT_BYTES;
    }

    /// Notes that so many of the bytes that were written have gone with their file.
    pub(crate) fn note_removed(&mut self, bytes: usize) {
        self.written_bytes -= bytes;
    }

    pub(crate) fn take_modified(&mut self) -> Vec<Ino> {
        std::mem::take(&mut self.modified)
    }

    pub(super) fn pack(&self) -> &PackBytes {
        &self.pack
    }

    pub(crate) fn pack_mut(&mut self) -> &mut PackBytes {
        &mut self.pack
    }

    /// Records an inode's modifications. If `last_record` about it is its `Create`, they are folded into that.
    pub(crate) fn write_out(
        &mut self,
        ino: Ino,
        last_record: Option<Slot>,
        settings: Settings,
        edits: Edits,
    ) {
        match last_record.map(|slot| &mut self.records[slot.0 as usize]) {
            Some(Record::Create { settings: old_settings, edits: old_edits, .. }) => {
                let birth = Birth::at(old_settings.atime);
                (*old_settings, *old_edits) = (settings, edits);
                self.records
                    .extend((birth != Birth::at(settings.atime)).then_some(Record::Birth { ino, birth }));
            }
            _ => self.records.push(Record::Update { ino, settings, edits }),
        }
    }

    pub(crate) fn write_out_xattrs(&mut self, ino: Ino, xattrs: Xattrs, grows: bool) {
        self.records.push(Record::Xattrs { ino, xattrs, grows });
    }

    /// If the record in `slot` removes a name, makes it release that name's inode too. Returns whether it could.
    pub(crate) fn release_with_removal(&mut self, slot: Slot) -> bool {
        let (Record::Change(change) | Record::Part(change, _)) = &mut self.records[slot.0 as usize] else {
            return false;
        };
        let (Change::Unlink { removed, .. } | Change::Rename { replaced: Some(removed), .. }) = change else {
            return false;
        };
        removed.retained = false;
        self.summary.releases.add(removed.target.ino, &Span::Whole);
        true
    }

    /// Sets the bytes of its pack, which is called `own`, on their way.
    pub(super) fn seal(self, rt: &mut Runtime, own: PackId, ways: (usize, &mut Lodging)) -> SealedBatch {
        let OpenBatch { records, modified, pack, first_written_at, wire_bytes, summary, .. } = self;
        debug_assert!(modified.is_empty(), "modified inodes are written out first");
        let written_at = first_written_at.unwrap_or(rt.now());
        let delivery =
            (pack.len() > 0).then(|| Box::new(Delivery::begin(rt, own, pack, written_at, &records, ways)));
        let needs_vetting = Record::need_vetting(&records);
        let spans_shards = needs_vetting || matches!(records.last(), Some(Record::Prepare { .. }));
        SealedBatch {
            records: encode_records(&records),
            count: records.len(),
            wire_bytes,
            delivery,
            summary,
            is_trusted: false,
            needs_vetting,
            spans_shards_since: spans_shards.then(|| rt.now()),
        }
    }

    /// Its records, and the inodes that may have modifications in no record.
    pub(super) fn into_parts(self) -> (Vec<Record>, Vec<Ino>) {
        (self.records, self.modified)
    }
}

impl SealedBatch {
    /// Present until all of its bytes are durable.
    pub(super) fn upload(&self) -> Option<Upload> {
        self.delivery.as_ref()?.upload()
    }

    pub(super) fn may_bounce(&self) -> bool {
        self.delivery.as_ref().is_some_and(|delivery| delivery.diverted_records().is_some())
    }

    pub(super) fn bytes(&self) -> usize {
        self.delivery.as_ref().map_or(0, |delivery| delivery.len())
    }

    /// Those, unless they are in its own pack.
    pub(super) fn kept_bytes(&self) -> usize {
        self.delivery.as_ref().filter(|delivery| !delivery.is_over()).map_or(0, |delivery| delivery.len())
    }

    pub(super) fn records_to_send(&self) -> Bytes {
        self.delivery.as_ref().and_then(|it| it.diverted_records()).unwrap_or(&self.records).clone()
    }

    pub(super) fn decode(&self) -> Vec<Record> {
        decode_records(&self.records, Format::NEWEST).expect("this client encoded it")
    }
}
