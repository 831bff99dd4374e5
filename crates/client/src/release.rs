//! Giving rights back. Callers see to it that the front cache no longer depends on them.
//!
//! A right goes back in a handback, unless a batch that is not ready yet relies on it. Then it follows that batch.

use deputy_proto::probe;
use deputy_proto::{Change, Ino, Mode, Record, Removal, Seq, ShardId, Span};

use crate::dir::Part;
use crate::node::{Body, Node};
use crate::waiting::{Step, Stop};
use crate::{Client, Now};

impl Client {
    /// The front cache holds no reference to `ino` any more.
    pub fn forget(&mut self, now: Now, ino: Ino) {
        self.now = now;
        self.drop_orphan(ino);
    }

    /// Every batch that relies on the right must be ready.
    pub(crate) fn downgrade(&mut self, ino: Ino) {
        if self.handles.files.get(&ino).is_some_and(|file| file.mode().writes) {
            self.pin(ino);
        }
        let node = self.node_mut(ino);
        (node.whole, node.was_downgraded, node.slot) = (Some(Mode::Read), true, None);
        let shard = node.home;
        self.hand_back_right(shard, Record::Downgrade { ino }, ino, &Span::Whole);
    }

    /// Gives up every right on a node, and drops it. If it is open, every batch that relies on it must be ready.
    pub(crate) fn release(&mut self, ino: Ino) {
        self.write_out(ino);
        // One by one first, which spares the shard a search through everybody's parts.
        self.release_parts(ino, |_| true);
        let &mut Node { home: shard, dirty, .. } = self.node_mut(ino);
        self.pin(ino);
        self.record_release(shard, ino, Span::Whole, dirty);
        self.discard(ino);
    }

    /// The node must be left with some right, or be released next.
    pub(crate) fn release_parts(&mut self, ino: Ino, mut is_chosen: impl FnMut(&Part) -> bool) {
        let node = self.node_mut(ino);
        let (shard, whole) = (node.home, node.whole);
        let Some(dir) = node.dir_mut() else { return };
        let chosen: Vec<Part> = dir.parts.extract_if(.., |part| is_chosen(part)).collect();
        if whole.is_none() {
            chosen.iter().for_each(|part| dir.entries.remove_within(&part.range));
        }
        for part in chosen {
            // Under a right to write the whole, no batch needs a part.
            let relied_on = if whole == Some(Mode::Write) { Seq(0) } else { part.dirty };
            if let Some(seq) = self.record_release(shard, ino, Span::Names(part.range), relied_on) {
                self.node_mut(ino).dirty = seq;
            }
            self.freeze_if_full(shard);
        }
    }

    /// Releases a right that batches up to `relied_on` need. Returns the batch that this had to go in, if any.
    pub(crate) fn record_release(
        &mut self,
        shard: ShardId,
        ino: Ino,
        span: Span,
        relied_on: Seq,
    ) -> Option<Seq> {
        if self.session(shard).stream.is_ready(relied_on) {
            self.hand_back_right(shard, Record::Release { ino, span: span.clone() }, ino, &span);
            return None;
        }
        self.note_release(shard, ino, &span);
        Some(self.push(shard, Record::Release { ino, span }).0)
    }

    /// Hands back a record that gives up `span` of `ino`, one way or another.
    pub(crate) fn hand_back_right(&mut self, shard: ShardId, record: Record, ino: Ino, span: &Span) {
        self.hand_back(shard, record);
        self.session_mut(shard).stream.handbacks.open_releases().add(ino, span);
    }

    /// Notes that the open batch gives up `span`, one way or another.
    pub(crate) fn note_release(&mut self, shard: ShardId, ino: Ino, span: &Span) {
        self.session_mut(shard).stream.open.summary.releases.add(ino, span);
    }

    /// Waits until the shard has every release of `span`, and hurries them along.
    pub(crate) fn need_released(&mut self, shard: ShardId, ino: Ino, span: &Span) -> Step<()> {
        let stream = &self.session(shard).stream;
        if !stream.unsaved_releases().any(|releases| releases.overlap(ino, span)) {
            return Ok(());
        }
        probe::reached("held a question behind its own release");
        match stream.releasing_batch(ino, span) == Some(stream.open_seq()) {
            true => self.freeze(shard),
            false => self.send_handback(shard),
        }
        Err(Stop::Waiting)
    }

    /// Drops a node whose rights are gone.
    pub(crate) fn discard(&mut self, ino: Ino) {
        let Some(node) = self.nodes.remove(&ino) else { return };
        if node.home != ino.origin() {
            self.note_home(ino, node.home);
        }
        if node.is_dir() {
            self.split_dirs.remove(&ino);
        }
        if let (Some(mapped), Body::File(contents)) = (self.handles.mapped(ino), node.body) {
            mapped.released(contents.into_extents(), node.attr.size);
        }
        self.orphans.remove(&ino);
        self.purges.remove(&ino);
    }

    /// Follows up the removal of one of a node's names.
    pub(crate) fn note_unlinked(&mut self, ino: Ino) {
        if self.nodes.get(&ino).is_none_or(|node| node.attr.nlink > 0) {
            return;
        }
        self.damage.on_removed(ino);
        if self.config.front_cache.is_some() || self.handles.is_open(ino) {
            self.orphans.insert(ino);
        } else {
            self.bury(ino);
        }
    }

    /// Lets go of an inode that has no name left, unless it is open.
    pub(crate) fn drop_orphan(&mut self, ino: Ino) {
        if self.orphans.contains(&ino) && !self.handles.is_open(ino) {
            let shard = self.node_mut(ino).home;
            self.bury(ino);
            self.freeze_if_full(shard);
        }
    }

    fn bury(&mut self, ino: Ino) {
        let node = self.nodes.get_mut(&ino).expect("orphans are nodes");
        let (shard, stream) = (node.home, &mut self.sessions[usize::from(node.home.0)].stream);
        // If its birth is still in the open batch, nobody else can know of it, or want its last bytes.
        node.is_modified &= node.born != stream.open_seq();
        let slot = node.slot.filter(|_| node.dirty == stream.open_seq() && !node.is_modified);
        match slot.and_then(|slot| removal_in(&mut stream.open.records[slot as usize])) {
            Some(removal) => {
                removal.retained = false;
                self.note_release(shard, ino, &Span::Whole);
                self.discard(ino);
            }
            None => self.release(ino),
        }
    }
}

fn removal_in(record: &mut Record) -> Option<&mut Removal> {
    match record {
        Record::Change(Change::Unlink { removed, .. } | Change::Rename { replaced: Some(removed), .. }) => {
            Some(removed)
        }
        _ => None,
    }
}
