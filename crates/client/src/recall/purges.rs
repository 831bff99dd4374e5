//! Having the kernel drop an open file's pages before the last right on it goes.
//!
//! A mapping or a `splice` uses a cached page without asking. So a page must not outlast the right under which it was read.
//! A *purge* lasts until the right has gone, and the mount lets no page be filled meanwhile.
//!
//! The right on the top of a sealed tree stands for all that the kernel keeps of that tree, and is purged likewise.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Ino, Instant, ShardId};

use crate::api::{Event, Purge};
use crate::cache::Node;
use crate::runtime::Runtime;
use crate::writeback::Writeback;

/// How long pages are kept from being filled for the sake of a purge that no recall waits for.
const UNASKED_WAIT: Duration = Duration::from_secs(1);
/// However long the lease. A page that is being read stays locked throughout an outage of the store.
const MAX_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Purges {
    open: BTreeMap<Ino, OpenPurge>,
    last: u64,
    /// For each shard, the end of the last lease that has run out.
    lapses: BTreeMap<ShardId, Instant>,
}

struct OpenPurge {
    number: u64,
    /// It is waited for until then.
    until: Instant,
    /// The mount has said that some pages have gone, and more are to follow.
    is_long: bool,
    /// It has done so since `until` was set.
    has_advanced: bool,
}

impl Purges {
    /// Begins one if need be, and returns until when the right on `ino` must be kept for it.
    ///
    /// A starved thread can keep a page locked for any time. No deadline comes before the lease's end, so to wait for half
    /// of what is left gets nobody evicted. That wait starts again whenever the purge has advanced.
    pub(super) fn ensure(&mut self, wb: &mut Writeback<'_>, shard: ShardId, ino: Ino) -> Instant {
        let now = wb.rt.now();
        let wait = MAX_WAIT.min(wb.sessions[shard].lease_expires_at().since(now) / 2);
        if let Some(open) = self.open.get_mut(&ino)
            && std::mem::take(&mut open.has_advanced)
        {
            open.until = now + wait;
        }
        self.begin(wb.rt, ino, now + wait)
    }

    pub(crate) fn is_under_way(&self, ino: Ino) -> bool {
        self.open.contains_key(&ino)
    }

    pub(super) fn is_advancing(&self, ino: Ino, now: Instant) -> bool {
        self.open.get(&ino).is_some_and(|open| open.is_long && open.until > now)
    }

    fn begin(&mut self, rt: &mut Runtime, ino: Ino, until: Instant) -> Instant {
        let new = || {
            self.last += 1;
            rt.emit(Event::Purge(Purge { ino, number: self.last, has_more: false }));
            OpenPurge { number: self.last, until, is_long: false, has_advanced: false }
        };
        let open = self.open.entry(ino).or_insert_with(new);
        open.until = until.min(open.until);
        open.until
    }

    /// The rights from `shard` may be taken, or have been, with no recall. Call before its session is forgotten.
    pub(crate) fn begin_all(&mut self, wb: &mut Writeback<'_>, shard: ShardId) {
        if !wb.cache.has_kernel() || wb.sessions.is_closing() {
            return;
        }
        let until = wb.rt.now() + UNASKED_WAIT;
        // After an eviction, the pages of a removed file may be all that is left of it. But a removal that is lost brings it back.
        let saved = wb.stream(shard).saved();
        let may_change =
            |node: &Node| node.attr().nlink > 0 || node.open_elsewhere().writes || node.last_batch() > saved;
        for top in wb.cache.kept_seals().filter(|&top| wb.cache.home_of(top) == shard) {
            self.begin(wb.rt, top, until);
        }
        for ino in wb.handles.open_files() {
            // A file that kept writers out has kept its pages without a right.
            let has_kept_pages = || ino.origin() == shard && wb.handles.may_keep_writers_out(ino);
            if wb.cache.get_from(shard, ino).map_or_else(has_kept_pages, may_change) {
                self.begin(wb.rt, ino, until);
            }
        }
    }

    /// For the files that have kept their pages through that, and turn out to have other bytes by now.
    pub(crate) fn begin_outdated(&mut self, wb: &mut Writeback<'_>) {
        let until = wb.rt.now() + UNASKED_WAIT;
        for ino in wb.handles.take_outdated().into_iter().filter(|_| wb.cache.has_kernel()) {
            self.begin(wb.rt, ino, until);
        }
    }

    /// Purges all for each lease that has run out. A mount that is cut off hears of nothing else.
    pub(crate) fn on_timer(&mut self, wb: &mut Writeback<'_>) {
        if !wb.cache.has_kernel() || wb.handles.open_files().chain(wb.cache.kept_seals()).next().is_none() {
            return;
        }
        for shard in wb.sessions.shards() {
            let end = wb.sessions[shard].lease_expires_at();
            if end > wb.rt.now() {
                wb.rt.set_timer(end);
            } else if self.lapses.insert(shard, end).unwrap_or_default() != end {
                self.begin_all(wb, shard);
            }
        }
    }

    pub(crate) fn on_purged(&mut self, purge: Purge) {
        let Some(open) = self.open.get_mut(&purge.ino).filter(|it| it.number == purge.number) else { return };
        (open.is_long, open.has_advanced) = (purge.has_more, purge.has_more);
        if !purge.has_more {
            open.until = Instant::default();
        }
    }

    /// Ends those that are waited for no longer, unless their file `is_recalled`.
    pub(super) fn end_finished(&mut self, rt: &mut Runtime, is_recalled: impl Fn(Ino) -> bool) {
        self.open.retain(|&ino, &mut OpenPurge { until, .. }| {
            if until > rt.now() {
                rt.set_timer(until);
            } else if !is_recalled(ino) {
                rt.emit(Event::PurgeOver { ino });
                return false;
            }
            true
        });
    }
}
