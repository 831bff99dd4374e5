//! Taking granted rights into the cache.

use deputy_proto::probe;
use deputy_proto::{Body, EarlyGrant, EarlyGrantId, Grant, Ino, Kind, Mode, ShardId, Span};
use rustc_hash::FxHashSet;

use super::Writeback;
use crate::api::Event;
use crate::cache::Node;

impl Writeback<'_> {
    /// Returns whether the first grant, which is the one that was asked for, could be taken.
    ///
    /// A grant is ignored if it crossed a release. The shard then
    /// believes that this client holds more than it does, which is always safe.
    pub(crate) fn install_grants(&mut self, shard: ShardId, grants: Vec<Grant>) -> bool {
        let mut grants = grants.into_iter();
        let Some(first) = grants.next() else { return false };
        let stream = self.stream(shard);
        let is_valid = !stream.is_releasing(first.ino, &first.span);
        let mut excluded = FxHashSet::<Ino>::default();
        if grants.len() > 0 {
            excluded.extend(stream.releasing());
        }
        if is_valid {
            let (ino, is_writable_dir) =
                (first.ino, first.mode == Mode::Write && first.attr.kind == Kind::Dir);
            self.install(shard, first);
            if is_writable_dir {
                self.cache.note_changing(self.rt, ino);
                self.sessions.refill_numbers(self.rt, shard);
            }
        } else {
            probe::reached("ignored a grant that crossed a release");
            if first.mode == Mode::Write && first.span != Span::Whole {
                self.cache.note_ignored_names(first.ino, self.rt.now());
            }
        }
        for grant in grants {
            let has_crossed =
                excluded.contains(&grant.ino) && self.stream(shard).is_releasing(grant.ino, &grant.span);
            if has_crossed {
                continue;
            }
            let (ino, before) = (grant.ino, self.cache.get(grant.ino).and_then(Node::whole));
            self.install(shard, grant);
            self.cache.mark_unused(ino, before);
        }
        is_valid
    }

    /// The same for an early grant. The shard logs that only if this client still writes another name there by then.
    pub(crate) fn install_early_grant(
        &mut self,
        shard: ShardId,
        (id, logged): (EarlyGrantId, EarlyGrantId),
        grant: Grant,
    ) -> bool {
        let (dir, Span::Names(range)) = (grant.ino, grant.span.clone()) else { return false };
        let will_be_logged = self.cache.get_from(shard, dir).is_some_and(Node::writes_names)
            || !self.stream(shard).is_releasing(dir, &Span::Whole);
        let is_installed = will_be_logged && self.install_grants(shard, vec![grant]);
        if is_installed {
            self.sessions[shard].on_early_grant(EarlyGrant { id, dir, range }, logged);
        } else {
            // It may be logged ahead of that release.
            self.cache.note_ignored_names(dir, self.rt.now());
        }
        is_installed
    }

    fn install(&mut self, shard: ShardId, grant: Grant) {
        let (ino, saved) = (grant.ino, self.stream(shard).saved());
        let may_have_missed_size = self.handles.may_have_missed_size(ino);
        if let Body::File(extents) = &grant.body
            && self.handles.on_regained(ino, extents, &grant.attr, grant.open_elsewhere)
        {
            self.rt.emit(Event::DescriptorFailed { ino });
        }
        if grant.attr.kind != Kind::File {
            self.handles.stop_regaining(ino);
        }
        if self.cache.install(self.rt, shard, saved, grant) {
            // The shard would go on counting them against this session's limit.
            self.release_names(ino, |_, _| true);
        }
        if self.cache.keeps_removed(ino) && self.cache.get(ino).is_some_and(|node| node.attr().nlink > 0) {
            // Its removal was lost.
            self.stop_keeping_removed(ino);
        }
        if may_have_missed_size {
            self.resize(ino, None);
        }
    }
}
