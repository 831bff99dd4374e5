//! Taking a granted right, and the state that came with it, into the cache.

use deputy_proto::probe;
use deputy_proto::{self as proto, Attr, Grant, Ino, Kind, Mode, ShardId, Span};
use rustc_hash::FxHashSet;

use crate::Client;
use crate::contents::Contents;
use crate::dir::Dir;
use crate::dir_times::with_unsaved_changes;
use crate::handbacks::Releases;
use crate::node::{Body, Node};

impl Client {
    /// Returns whether the first grant, the one that was asked for, could be taken.
    ///
    /// A grant is ignored if it crossed a release, or if it may or may not reflect a transaction.
    /// The shard may then believe that this
    /// client holds more than it does, which is always safe.
    pub(crate) fn install(&mut self, shard: ShardId, grants: Vec<Grant>) -> bool {
        let mut grants = grants.into_iter();
        let Some(first) = grants.next() else { return false };
        let stream = &self.session(shard).stream;
        let is_sound = !stream.unsaved_releases().any(|it| it.overlap(first.ino, &first.span))
            && !self.in_txn.contains(&first.ino);
        let releasing: FxHashSet<Ino> = if grants.len() > 0 {
            stream.unsaved_releases().flat_map(Releases::inodes).chain(self.in_txn.iter().copied()).collect()
        } else {
            FxHashSet::default()
        };
        if is_sound {
            let (ino, writes) = (first.ino, first.mode == Mode::Write && first.attr.kind == Kind::Dir);
            self.take_grant(shard, first);
            self.shed_parts(ino);
            if writes {
                self.note_changing(ino);
                self.top_up_numbers(shard);
            }
        } else {
            probe::reached("ignored a grant that crossed a release");
        }
        grants
            .filter(|grant| !releasing.contains(&grant.ino))
            .for_each(|grant| self.take_grant(shard, grant));
        is_sound
    }

    fn take_grant(&mut self, shard: ShardId, grant: Grant) {
        let Grant { ino, mode, span, attr, body, open_elsewhere } = grant;
        let (now, version) = (self.now.instant, self.fresh_number());
        self.refresh(shard, ino, &attr);
        let mut granted_entries = None;
        let (body, parent) = match body {
            proto::Body::File(extents) => {
                self.handles.mapped(ino).into_iter().for_each(|mapped| mapped.regained(&extents, attr.size));
                (Body::File(Contents::new(extents)), None)
            }
            proto::Body::Dir { parent, entries } => {
                granted_entries = Some(entries);
                (Body::Dir(Box::new(Dir::new(now))), Some(parent))
            }
            proto::Body::Symlink(link) => (Body::Symlink(Box::new(link)), None),
            proto::Body::Special => (Body::Special, None),
        };
        let node = self
            .nodes
            .entry(ino)
            .or_insert_with(|| Box::new(Node { parent, ..Node::new(attr, body, shard, version, now) }));
        if node.home != shard || node.holds(Mode::Write) {
            return;
        }
        node.open_elsewhere = open_elsewhere;
        self.cached_at_most += 1 + granted_entries.as_ref().map_or(0, |entries| entries.len());
        if attr.nlink == 0 {
            self.orphans.insert(ino);
        }
        // Under a right on the whole, what is cached is complete and at least as new as the grant.
        let is_complete = node.whole.is_some();
        if let (Body::Dir(dir), Some(entries)) = (&mut node.body, granted_entries) {
            match span.clone() {
                Span::Names(range) => {
                    if !is_complete {
                        dir.learn(&entries);
                    }
                    dir.add_part(range, mode, now);
                    self.split_dirs.entry(ino).or_insert(now);
                }
                Span::Whole if is_complete => {}
                Span::Whole if dir.parts.is_empty() => dir.entries = entries,
                Span::Whole => {
                    dir.learn_all(entries);
                    let subdirs = dir.entries.iter().filter(|(_, target)| target.kind == Kind::Dir).count();
                    node.attr.nlink = if attr.nlink == 0 { 0 } else { 2 + subdirs as u32 };
                }
            }
        }
        if span == Span::Whole {
            node.whole = Some(mode);
            if mode == Mode::Write {
                // The shard would go on counting them against this session's limit.
                self.release_parts(ino, |_| true);
            }
        }
    }

    /// Brings the times and link count of a directory that is held only in part up to date.
    fn refresh(&mut self, shard: ShardId, ino: Ino, fresh: &Attr) {
        let saved = self.session(shard).stream.saved;
        let Some(node) = self.nodes.get_mut(&ino).filter(|node| node.home == shard && node.whole.is_none())
        else {
            return;
        };
        if fresh.ctime > node.attr.ctime && !self.in_txn.contains(&ino) {
            self.lineage.note_shared(ino);
        }
        // The shard has yet to merge this client's own latest changes into what it sent.
        if node.dirty <= saved {
            node.attr = *fresh;
        } else {
            node.attr.ctime = with_unsaved_changes(node.attr.ctime, fresh.ctime);
            node.attr.mtime = node.attr.ctime;
        }
    }
}
