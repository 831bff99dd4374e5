//! Giving back, unasked, the rights that are no longer used. That bounds the cache, and lets a directory that
//! was shared for a while be granted whole again.

use std::time::Duration;

use deputy_proto::probe;
use deputy_proto::{Ino, Instant, Mode};

use crate::cache::{NameRight, Node};
use crate::predict::Prefixes;
use crate::runtime::Runtime;
use crate::writeback::Writeback;

const INTERVAL: Duration = Duration::from_millis(250);
/// A right on names goes back after this long unused.
const NAMES_IDLE: Duration = Duration::from_secs(2);
/// A prefix that is still in use in other directories stays this long. Nobody else wants it.
const PREFIX_IDLE: Duration = Duration::from_secs(20);
/// An orphan goes back after this long unused, by when the kernel should have forgotten it.
const ORPHAN_IDLE: Duration = Duration::from_secs(10);
/// The rights on names in one directory are thinned out each time that they have grown by this many. Half as many stay of
/// those without a file.
const SPARE_NAMES: usize = 32;
/// And at most this many of those with one, which this client will probably remove or rename.
const NAMES_IN_USE: usize = 1024;
/// A directory with this many entries may not be sent again unasked. Those last used stay for this long, even in a full cache.
const LARGE_DIR: usize = 1 << 14;
const LARGE_DIR_IDLE: Duration = Duration::from_secs(10);
/// A copy works in two at a time.
const LARGE_DIRS_SPARED: usize = 4;

#[derive(Default)]
pub(crate) struct Reclaimer {
    due: Instant,
    /// The large directories that stayed when the cache was last full.
    spared: Vec<Ino>,
}

impl Reclaimer {
    pub(crate) fn set_timer(&self, rt: &mut Runtime) {
        rt.set_timer(self.due.max(rt.now()));
    }

    pub(crate) fn on_timer(&mut self, wb: &mut Writeback<'_>, prefixes: &mut Prefixes) {
        let now = wb.rt.now();
        if wb.sessions.is_closing() || !wb.sessions.is_any_open() {
            return;
        }
        if now >= self.due {
            self.due = now + INTERVAL;
            prefixes.forget_unused(now, |dir| wb.rt.waiters().has_waiter_on(dir));
            for dir in wb.cache.split_dirs_due(now, now + NAMES_IDLE / 2) {
                release_idle_names(wb, prefixes, dir);
            }
            release_ignored_names(wb);
            wb.cache.forget_finished(wb.rt);
            wb.cache.retain_earlier_times(|shard, batch| batch > wb.sessions[shard].stream().saved());
            release_idle_orphans(wb);
            shrink_cache(wb, &mut self.spared);
        }
        self.set_timer(wb.rt);
    }
}

/// Keeps a client that takes one name after another from piling them up. Call after each grant.
pub(crate) fn limit_name_rights(wb: &mut Writeback<'_>, dir: Ino) {
    let is_due = |node: &&Node| node.name_rights().len() % SPARE_NAMES == SPARE_NAMES - 1;
    let Some(node) = wb.cache.get(dir).filter(is_due) else { return };
    let (shard, rights) = (node.home(), node.name_rights());
    let (mut in_use, mut spare): (Vec<_>, Vec<_>) =
        (0..rights.len()).partition(|&it| has_file(node, &rights[it]));
    let mut is_old = vec![false; rights.len()];
    for (indices, kept) in [(&mut in_use, NAMES_IN_USE), (&mut spare, SPARE_NAMES / 2)] {
        if let Some(excess) = indices.len().checked_sub(kept) {
            indices.select_nth_unstable_by_key(excess, |&it| rights[it].used_at());
            indices[..excess].iter().for_each(|&it| is_old[it] = true);
        }
    }
    let mut is_old = is_old.into_iter();
    wb.release_names(dir, |rt, right| {
        let is_anchor = right.range().start.is_empty();
        is_old.next() == Some(true)
            && right.range().is_for_one_name()
            && !is_anchor
            && !is_referenced(rt, dir, right)
    });
    wb.flush_if_full(shard);
}

fn has_file(dir: &Node, right: &NameRight) -> bool {
    dir.dir().is_some_and(|it| it.entries().within(right.range()).next().is_some())
}

/// Whether a waiting call depends on it.
fn is_referenced(rt: &Runtime, dir: Ino, right: &NameRight) -> bool {
    rt.waiters().has_waiter_on_names(dir, right.range())
}

fn may_release(wb: &Writeback<'_>, ino: Ino) -> bool {
    let node = &wb.cache[ino];
    wb.stream(node.home()).is_ready(node.last_batch())
        && !wb.handles.is_open(ino)
        && !wb.cache.keeps_removed(ino)
        && !wb.cache.is_kept_sealed(ino)
        && !wb.rt.waiters().has_waiter_on(ino)
}

fn release_idle_names(wb: &mut Writeback<'_>, prefixes: &mut Prefixes, dir: Ino) {
    let (now, node) = (wb.rt.now(), &wb.cache[dir]);
    let shard = node.home();
    let is_in_use = |right: &NameRight| {
        let unused_for = now.since(right.used_at());
        let is_used_elsewhere =
            || prefixes.last_use(right.range()).is_some_and(|at| now.since(at) < NAMES_IDLE);
        unused_for < NAMES_IDLE || unused_for < PREFIX_IDLE && is_used_elsewhere()
    };
    // While this client goes on writing here, nobody gains by its anchor or the names of its removed files. They go back together.
    let goes_on = node.name_rights().iter().any(|right| right.mode() == Mode::Write && is_in_use(right));
    let can_wait = |right: &NameRight| {
        let is_spare = || right.range().is_for_one_name() && !has_file(node, right);
        goes_on
            && now.since(right.used_at()) < PREFIX_IDLE
            && if right.mode() == Mode::Write { is_spare() } else { right.range().start.is_empty() }
    };
    let is_idle = |right: &NameRight| {
        !is_in_use(right)
            && !can_wait(right)
            && wb.stream(shard).is_ready(right.last_batch())
            && !is_referenced(wb.rt, dir, right)
    };
    let idle: Vec<bool> = node.name_rights().iter().map(is_idle).collect();
    let mut written = node.name_rights().iter().zip(&idle).filter(|(right, _)| right.mode() == Mode::Write);
    if written.clone().any(|(right, _)| right.is_polled()) && written.all(|(_, &is_idle)| is_idle) {
        // Otherwise the next lookup would ask for such a right again.
        prefixes.note_finished(dir);
    }
    if node.whole().is_none() && !idle.contains(&false) {
        if may_release(wb, dir) {
            wb.release(dir);
        }
    } else if idle.contains(&true) {
        if goes_on {
            wb.sessions[shard].expect_rider(wb.rt);
        }
        let mut idle = idle.into_iter();
        wb.release_names(dir, |_, _| idle.next() == Some(true));
    }
    wb.flush_if_full(shard);
}

/// Until then, other clients would show the present as such a directory's times.
fn release_ignored_names(wb: &mut Writeback<'_>) {
    for dir in wb.cache.with_ignored_names(wb.rt.now(), NAMES_IDLE / 2) {
        match wb.cache.get(dir) {
            None => wb.cache.forget_ignored_names(dir),
            Some(node) if node.holds(Mode::Write) || node.writes_names() || !may_release(wb, dir) => {}
            Some(node) => {
                let shard = node.home();
                wb.release(dir);
                wb.flush_if_full(shard);
            }
        }
    }
}

fn release_idle_orphans(wb: &mut Writeback<'_>) {
    let is_idle =
        |&ino: &Ino| wb.rt.now().since(wb.cache[ino].used_at()) >= ORPHAN_IDLE && may_release(wb, ino);
    for ino in wb.cache.orphans().filter(is_idle).collect::<Vec<_>>() {
        wb.release_orphan(ino);
    }
}

/// Releases the least recently used nodes, if the cache is over its limit.
fn shrink_cache(wb: &mut Writeback<'_>, spared: &mut Vec<Ino>) {
    let may_stay = |wb: &Writeback<'_>, dir| {
        let is_in_use = |node: &Node| wb.rt.now().since(node.used_at()) < LARGE_DIR_IDLE;
        wb.cache.get(dir).is_some_and(|node| node.weight() > LARGE_DIR && is_in_use(node))
    };
    spared.retain(|&dir| may_stay(wb, dir));
    if wb.cache.excess_weight(spared) == 0 {
        return;
    }
    probe::reached("shrank the cache");
    let by_age = Vec::from_iter(wb.cache.least_recently_used());
    *spared = by_age.iter().rev().copied().filter(|&dir| may_stay(wb, dir)).take(LARGE_DIRS_SPARED).collect();
    let mut excess = wb.cache.excess_weight(spared);
    for ino in by_age {
        if excess > 0 && !spared.contains(&ino) && may_release(wb, ino) {
            let shard = wb.cache[ino].home();
            excess = excess.saturating_sub(wb.cache[ino].weight());
            wb.release(ino);
            wb.flush_if_full(shard);
        }
    }
    wb.cache.recount();
}

#[cfg(test)]
mod tests {
    use deputy_proto::{EarlyGrantId, Grant, Seq, Span};

    use super::*;
    use crate::fixtures::*;
    use crate::runtime::Ticket;

    #[test]
    fn an_idle_name_goes_back_unless_a_call_is_waiting_with_it() {
        let mut rig = Rig::holding(dir_grant(Mode::Write, Span::Names(only("idle")), &[]));
        let (wb, mut reclaimer) = (&mut rig.writeback(), Reclaimer::default());
        wb.cache.install(wb.rt, SHARD, Seq(0), dir_grant(Mode::Write, Span::Names(only("wanted")), &[]));
        wb.rt.waiters_mut().insert(Ticket::default(), Vec::new(), vec![place(DIR, "wanted")]);
        let mut held_at = |wb: &mut Writeback<'_>, millis| {
            wb.rt.set_now(at(millis));
            reclaimer.on_timer(wb, &mut Prefixes::default());
            wb.cache.get(DIR).map(|dir| dir.name_rights().len())
        };
        assert_eq!([held_at(wb, 1000), held_at(wb, 2000)], [Some(2), Some(1)]);
        wb.rt.waiters_mut().remove(Ticket::default());
        assert_eq!(held_at(wb, 3000), None);
    }

    /// Seed 151000842 at bdf1f425.
    #[test]
    fn a_name_whose_grant_was_ignored_goes_back_though_its_directory_is_still_read() {
        for is_early in [false, true] {
            let mut rig = Rig::holding(dir_grant(Mode::Read, Span::Whole, &[]));
            let (wb, mut reclaimer) = (&mut rig.writeback(), Reclaimer::default());
            assert!(wb.install_grants(SHARD, vec![dir_grant(Mode::Write, Span::Names(only("a")), &[])]));
            wb.release_names(DIR, |_, _| true);
            assert!(!match is_early {
                true => wb.install_early_grant(
                    SHARD,
                    (EarlyGrantId(2), EarlyGrantId(1)),
                    dir_grant(Mode::Write, Span::Names(prefix("b")), &[])
                ),
                false =>
                    wb.install_grants(SHARD, vec![dir_grant(Mode::Write, Span::Names(prefix("a")), &[])]),
            });
            wb.rt.set_now(at(3000));
            reclaimer.on_timer(wb, &mut Prefixes::default());
            assert!(wb.stream(SHARD).is_releasing(DIR, &Span::Names(only("ab"))));
        }
    }

    #[test]
    fn a_directory_that_is_larger_than_the_cache_leaves_half_of_it_to_others_while_in_use() {
        let names = Vec::from_iter((0..2 * LARGE_DIR).map(|it| format!("{it:08}")));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let config = crate::Config { cache_items: 80, ..config() };
        let mut rig = Rig::holding_with(config, dir_grant(Mode::Read, Span::Whole, &names));
        let (wb, mut reclaimer) = (&mut rig.writeback(), Reclaimer::default());
        let mut after_reading = |files: std::ops::Range<u64>, millis| {
            wb.rt.set_now(at(millis));
            for ino in files.map(Ino) {
                wb.cache.install(wb.rt, SHARD, Seq(0), Grant { ino, ..file_grant(Mode::Read) });
            }
            reclaimer.on_timer(wb, &mut Prefixes::default());
            (wb.cache.get(DIR).is_some(), (10..100).filter(|&it| wb.cache.get(Ino(it)).is_some()).count())
        };
        assert_eq!(after_reading(10..40, 1000), (true, 30));
        assert_eq!(after_reading(40..100, 2000), (true, 30));
        assert_eq!(after_reading(0..0, 11_000), (false, 30));
    }

    #[test]
    fn a_large_directory_and_its_copy_both_stay_in_a_full_cache() {
        let names = Vec::from_iter((0..2 * LARGE_DIR).map(|it| format!("{it:08}")));
        let grant = dir_grant(Mode::Read, Span::Whole, &Vec::from_iter(names.iter().map(String::as_str)));
        let mut rig = Rig::holding_with(crate::Config { cache_items: 80, ..config() }, grant.clone());
        let wb = &mut rig.writeback();
        wb.cache.install(wb.rt, SHARD, Seq(0), Grant { ino: Ino(10), ..grant });
        wb.rt.set_now(at(1000));
        Reclaimer::default().on_timer(wb, &mut Prefixes::default());
        assert!(wb.cache.contains(DIR) && wb.cache.contains(Ino(10)));
    }

    #[test]
    fn an_idle_name_without_a_file_goes_back_with_the_last_in_its_directory() {
        let mut rig = Rig::holding(dir_grant(Mode::Write, Span::Names(only("first")), &[]));
        let (wb, mut reclaimer) = (&mut rig.writeback(), Reclaimer::default());
        wb.rt.set_now(at(1500));
        wb.cache.install(wb.rt, SHARD, Seq(0), dir_grant(Mode::Write, Span::Names(only("second")), &[]));
        let held = [2500, 3500].map(|millis| {
            wb.rt.set_now(at(millis));
            reclaimer.on_timer(wb, &mut Prefixes::default());
            wb.cache.get(DIR).map(|dir| dir.name_rights().len())
        });
        assert_eq!(held, [Some(2), None]);
    }
}
