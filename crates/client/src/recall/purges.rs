//! Having the kernel drop an open file's pages before the last right on it goes.
//!
//! A mapping or a `splice` uses a cached page without asking. So a page must not outlast the right under which it was read.
//! A *purge* lasts until the right has gone, and the mount lets no page be filled meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Ino, Instant, ShardId};

use crate::api::{Event, Purge};
use crate::cache::Node;
use crate::runtime::Runtime;
use crate::writeback::Writeback;

/// How long pages are kept from being filled for the sake of a purge that no recall waits for.
const UNASKED_WAIT: Duration = Duration::from_secs(1);
/// However long the lease.
const MAX_WAIT: Duration = Duration::from_secs(10);
const NEVER: Instant = Instant(u64::MAX);

#[derive(Default)]
pub(crate) struct Purges {
    open: BTreeMap<Ino, Open>,
    last: u64,
    /// For each shard, the end of the last lease that has run out.
    lapses: BTreeMap<ShardId, Instant>,
}

struct Open {
    number: u64,
    /// Until when it is waited for.
    until: Instant,
    /// A recall has needed it.
    is_asked: bool,
}

impl Purges {
    /// Begins one if need be, and returns whether the right on `ino` must be kept for it.
    ///
    /// A starved thread can keep a page locked for any time, and that is waited out. Not so if the file is reserved, since nobody
    /// can change it then. Nor if stores are to be written back and a call `is_waiting` for the file, which may be in their way.
    pub(super) fn ensure(
        &mut self,
        wb: &mut Writeback<'_>,
        shard: ShardId,
        ino: Ino,
        is_waiting: bool,
    ) -> bool {
        let now = wb.rt.now();
        let until = match wb.handles.is_reserved(ino) || is_waiting && wb.handles.may_have_stores_in(ino) {
            true => now + MAX_WAIT.min(wb.sessions[shard].lease_expires_at().since(now) / 2),
            false => NEVER,
        };
        let open = self.begin(wb, ino, until);
        // One that no recall had waited for has only a short time.
        let is_first = !std::mem::replace(&mut open.is_asked, true) && open.until != Instant::default();
        open.until = if is_first { until } else { until.min(open.until) };
        open.until > now
    }

    fn begin(&mut self, wb: &mut Writeback<'_>, ino: Ino, until: Instant) -> &mut Open {
        self.open.entry(ino).or_insert_with(|| {
            self.last += 1;
            let (number, is_only_run) = (self.last, wb.handles.is_only_run(ino));
            wb.rt.emit(Event::Purge(Purge { ino, number, is_only_run }));
            Open { number, until, is_asked: false }
        })
    }

    /// Whether a recall of `ino` waits for one, however long that takes.
    pub(super) fn holds_up(&self, ino: Ino) -> bool {
        self.open.get(&ino).is_some_and(|open| open.until == NEVER)
    }

    /// The rights from `shard` may be taken, or have been, with no recall.
    pub(crate) fn begin_all(&mut self, wb: &mut Writeback<'_>, shard: ShardId) {
        if !wb.cache.has_kernel() || wb.sessions.is_closing() {
            return;
        }
        let until = wb.rt.now() + UNASKED_WAIT;
        // After an eviction, the pages of a removed file may be all that is left of it.
        let may_change = |node: &Node| node.attr().nlink > 0 || node.open_elsewhere().writes;
        for ino in Vec::from_iter(wb.handles.open_files()) {
            // A file that was reserved has kept its pages without a right.
            let has_kept_pages = || ino.origin() == shard && wb.handles.may_have_stores_in(ino);
            if wb.cache.get_from(shard, ino).map_or_else(has_kept_pages, may_change) {
                self.begin(wb, ino, until);
            }
        }
    }

    /// Does that for each lease that has run out. A mount that is cut off hears of nothing else.
    pub(crate) fn on_timer(&mut self, wb: &mut Writeback<'_>) {
        if !wb.cache.has_kernel() || wb.handles.open_files().next().is_none() {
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
        if let Some(open) = self.open.get_mut(&purge.ino).filter(|open| open.number == purge.number) {
            open.until = Instant::default();
        }
    }

    /// Ends those that are waited for no longer, unless their file `is_recalled`.
    pub(super) fn end_finished(&mut self, rt: &mut Runtime, is_recalled: impl Fn(Ino) -> bool) {
        self.open.retain(|&ino, &mut Open { until, .. }| {
            if until > rt.now() && until != NEVER {
                rt.set_timer(until);
            } else if !is_recalled(ino) {
                rt.emit(Event::PurgeOver { ino });
                return false;
            }
            true
        });
    }
}
