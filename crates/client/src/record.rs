//! Changing the cache and the stream together.
//!
//! Names go into records at once, since their order matters. Attributes and contents wait until the batch
//! is frozen, so a file that is created, written, and given its mode and times is one record, and one that
//! is removed in time ships no bytes. Either way a batch applies atomically, so nobody can tell.

use std::time::Duration;

use deputy_namespace::{Effect, effects};
use deputy_proto::probe::{self, Witness};
use deputy_proto::{Change, Edits, Ino, MAX_REQUEST_BYTES, PackId, Record, Seq, ShardId};

use crate::contents::PackBuilder;
use crate::session::Session;
use crate::waiting::{Context, Step, Stop};
use crate::{CallId, Client, Event};

/// The most that a record takes on the wire, its names aside, and the most that an edit does.
const RECORD_BYTES: usize = 96;
const EDIT_BYTES: usize = 24;
/// Leaves room for the largest step that can follow a check.
const MAX_WIRE_BYTES: usize = MAX_REQUEST_BYTES - (1 << 20);
/// While an upload has taken longer than this, only one batch's bytes may be unshipped.
pub(crate) const SLOW_UPLOAD: Duration = Duration::from_millis(500);

impl Client {
    fn backlog_limit(&self, shard: ShardId) -> usize {
        self.session(shard).stream.credit.max(self.config.min_backlog_records).max(1) as usize
    }

    /// Waits while the backlog to `shard` is at its bound.
    pub(crate) fn need_room(&mut self, shard: ShardId) -> Step<()> {
        if self.session(shard).stream.unsaved_records() < self.backlog_limit(shard) {
            return Ok(());
        }
        self.freeze(shard);
        Err(Stop::Waiting)
    }

    /// Waits while there are more bytes than the object store would take in a moment.
    pub(crate) fn need_room_for_bytes(&mut self) -> Step<()> {
        let streams = || self.sessions.iter().map(|session| &session.stream);
        let unshipped: usize = streams().map(|stream| stream.unshipped_bytes()).sum();
        let is_slow = || {
            streams()
                .filter_map(|stream| stream.oldest_upload())
                .any(|(_, at)| self.now.instant.since(at) > SLOW_UPLOAD)
        };
        if unshipped < self.config.max_backlog_bytes.max(1)
            && (unshipped <= self.config.batch_bytes || !is_slow())
        {
            return Ok(());
        }
        // Bytes that were removed before being shipped stop counting when their batch is frozen.
        self.shards().for_each(|shard| self.freeze(shard));
        if self.sessions.iter().any(|of| of.stream.unshipped_bytes() > 0) {
            Err(Stop::Waiting)
        } else {
            Ok(())
        }
    }

    /// Waits until batch `seq` is saved, and hurries it along.
    pub(crate) fn need_saved(&mut self, shard: ShardId, seq: Seq) -> Step<()> {
        let stream = &self.session(shard).stream;
        if seq <= stream.saved {
            return Ok(());
        }
        if seq == stream.open_seq() {
            self.freeze(shard);
        }
        Err(Stop::Waiting)
    }

    /// Adds a record to the open batch, and returns where it went.
    pub(crate) fn push(&mut self, shard: ShardId, record: Record) -> (Seq, u32) {
        let names = match &record {
            Record::Create { place, link, .. } => place.name.len() + link.len(),
            Record::Change(Change::Unlink { place, .. }) => place.name.len(),
            Record::Update { .. } => 0,
            Record::Release { span: deputy_proto::Span::Whole, .. } => 0,
            _ => 2 * (deputy_proto::MAX_NAME_BYTES + 1),
        };
        let seq = self.grow(shard, RECORD_BYTES + names);
        let records = &mut self.session_mut(shard).stream.open.records;
        records.push(record);
        (seq, records.len() as u32 - 1)
    }

    /// Adds a record to the open handback.
    pub(crate) fn hand_back(&mut self, shard: ShardId, record: Record) {
        self.grow(shard, 0);
        self.session_mut(shard).stream.handbacks.push(record);
    }

    /// Closes the open handback, and sets it on its way.
    pub(crate) fn send_handback(&mut self, shard: ShardId) {
        let stream = &mut self.session_mut(shard).stream;
        stream.handbacks.close(stream.ready_through());
        self.transmit(shard);
    }

    fn grow(&mut self, shard: ShardId, wire_bytes: usize) -> Seq {
        let session = &mut self.sessions[usize::from(shard.0)];
        session.stream.open.wire_bytes += wire_bytes;
        let seq = session.stream.open_seq();
        if session.stream.open.due.is_none() {
            let due = session.batch_deadline(self.now.instant, self.config.linger);
            session.stream.open.due = Some(due);
            self.wake_at(due);
        }
        seq
    }

    /// Tells the simulator that a call's change stands or falls with the open batch.
    pub(crate) fn witness(&self, shard: ShardId, call: CallId, made: Option<Ino>, spans_shards: bool) {
        probe::witness(|| {
            let Session { id, stream, .. } = self.session(shard);
            let batch =
                PackId { shard, session: id.expect("rights come with a session"), batch: stream.open_seq() };
            Witness::Recorded { call: call.0, made, batch, spans_shards }
        });
    }

    /// Notes that the open batch holds the work of a call, and the inode that it `made`, if any.
    pub(crate) fn credit_work(&mut self, shard: ShardId, cx: &Context, made: Option<Ino>, is_change: bool) {
        self.witness(shard, cx.id, made, false);
        self.counters.changes += u64::from(is_change);
        self.work_done += 1;
        let stream = &mut self.sessions[usize::from(shard.0)].stream;
        (stream.last_work, stream.work_done, stream.idle_answers) = (stream.open_seq(), self.work_done, 0);
        stream.open.summary.changes += u64::from(is_change);
    }

    /// Notes that a node's attributes or contents have changed, with `written` new bytes.
    pub(crate) fn modified(&mut self, ino: Ino, cx: &Context, written: usize) {
        let now = self.now.instant;
        let node = self.nodes.get_mut(&ino).expect("only held nodes are modified");
        let (shard, was_modified) = (node.home, std::mem::replace(&mut node.is_modified, true));
        let stream = &mut self.sessions[usize::from(shard.0)].stream;
        let seq = stream.open_seq();
        node.changed_by(seq, node.slot.filter(|_| node.dirty == seq), now);
        stream.open.written_bytes += written;
        if !was_modified {
            stream.open.modified.push(ino);
        }
        let (summary, parent) = (&mut stream.open.summary, node.parent.filter(|_| node.attr.nlink <= 1));
        if node.is_dir() {
            summary.dirs.extend((!was_modified).then_some(ino));
        } else if summary.parents.last() != Some(&parent) {
            summary.parents.push(parent);
        }
        // A write can add one edit, and cut an earlier one in two.
        self.grow(shard, 2 * EDIT_BYTES + if was_modified { 0 } else { RECORD_BYTES });
        self.credit_work(shard, cx, None, false);
        self.freeze_if_full(shard);
    }

    /// Makes the cache show the part of `change` that lies on `shard`, where the given record reports it.
    pub(crate) fn mirror(&mut self, change: &Change, shard: ShardId, seq: Seq, slot: Option<u32>) {
        let now = self.now.instant;
        for effect in effects(change) {
            let ino = effect.subject();
            let Some(node) = self.nodes.get_mut(&ino).filter(|node| node.home == shard) else { continue };
            node.changed_by(seq, slot.filter(|_| matches!(effect, Effect::Unlinked { .. })), now);
            match effect {
                Effect::Entry { place, was, now, time } => {
                    let is_held = node.rely_on_name(&place.name, seq);
                    let entries = &mut node.dir_mut().expect("names are in directories").entries;
                    // A transaction may have outlasted the right.
                    match now.filter(|_| is_held) {
                        Some(target) => entries.insert(&place.name, target),
                        None => drop(entries.remove(&place.name)),
                    }
                    was.inspect(|old| node.attr.entry_removed(old.kind, time));
                    now.inspect(|new| node.attr.entry_added(new.kind, time));
                    self.cached_at_most += usize::from(now.is_some());
                }
                Effect::Linked { time, .. } => node.attr.linked(time),
                Effect::Unlinked { time, .. } => {
                    node.attr.unlinked(time);
                    if node.attr.nlink > 0 {
                        // The name that is left may be anywhere.
                        node.parent = None;
                    }
                }
                Effect::Renamed { to, time, .. } => (node.attr.ctime, node.parent) = (time, Some(to)),
                Effect::Relocated { .. } => {}
            }
        }
    }

    /// Puts a node's modifications into a record: its `Create`, if that is the last word on it.
    pub(crate) fn write_out(&mut self, ino: Ino) {
        let Some(node) = self.nodes.get_mut(&ino).filter(|node| node.is_modified) else { return };
        node.is_modified = false;
        let session = &mut self.sessions[usize::from(node.home.0)];
        let batch = session.stream.open_seq();
        let id = PackId { shard: node.home, session: session.id.expect("rights come with a session"), batch };
        let open = &mut session.stream.open;
        let mut pack = PackBuilder { id, parts: std::mem::take(&mut open.pack_parts), len: open.pack_len };
        let new_edits = node.contents_mut().map_or_else(Edits::new, |contents| contents.ship(&mut pack));
        (open.pack_parts, open.pack_len) = (pack.parts, pack.len);
        match node.slot.take().map(|slot| &mut open.records[slot as usize]) {
            Some(Record::Create { settings, edits, .. }) => {
                (*settings, *edits) = (node.attr.settings(), new_edits)
            }
            _ => open.records.push(Record::Update { ino, settings: node.attr.settings(), edits: new_edits }),
        }
    }

    /// Call only between whole operations.
    pub(crate) fn freeze_if_full(&mut self, shard: ShardId) {
        let open = &self.session(shard).stream.open;
        // Two batches to a backlog, so that one fills while the other is on its way.
        let max_records = (self.config.batch_records as usize).min(self.backlog_limit(shard) / 2);
        if open.len() >= max_records
            || open.written_bytes >= self.config.batch_bytes
            || open.wire_bytes >= MAX_WIRE_BYTES
        {
            self.freeze(shard);
        } else if self.session(shard).stream.handbacks.is_full() {
            self.send_handback(shard);
        }
    }

    /// Closes the open handback and the open batch, if they have anything, and sets them on their way.
    pub(crate) fn freeze(&mut self, shard: ShardId) {
        let now = self.now.instant;
        let session = self.session_mut(shard);
        let (Some(id), Some(_)) = (session.id, session.stream.open.due) else { return };
        session.stream.handbacks.close(session.stream.ready_through());
        if session.stream.open.wire_bytes == 0 {
            session.stream.open.due = None;
            return self.transmit(shard);
        }
        let pack = PackId { shard, session: id, batch: session.stream.open_seq() };
        for ino in std::mem::take(&mut session.stream.open.modified) {
            self.write_out(ino);
        }
        let parts = self.session_mut(shard).stream.freeze(now);
        if !parts.is_empty() {
            self.events.push_back(Event::Upload { pack, parts });
        }
        self.transmit(shard);
    }
}
