//! Coming back from a silence in which a shard has taken this client's read rights.
//!
//! The shard gives no lease and no right until it has the acknowledgement. So nothing is answered from the cache
//! meanwhile, and the kernel's timeouts ran out with the last lease. Rights to write, locks and unsaved work stay.
//!
//! Others were not kept from writing what runs here, or from mapping what may be mapped here. Those modes are
//! *suspended* until the file's right is back and shows whether anybody did.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Intent, Mode, Record, ShardId, Span};

use crate::writeback::Writeback;

/// Drops every read right from `shard`, and acknowledges its forfeit `number`. A repeat finds none to drop.
pub(crate) fn on_forfeit(wb: &mut Writeback<'_>, shard: ShardId, number: u64) {
    let is_written = |ino| wb.cache.get(ino).is_some_and(|node| node.holds(Mode::Write));
    for (ino, mode) in wb.handles.suspend_modes(shard, is_written) {
        wb.append(shard).hand_back(Record::Pin { ino, mode });
    }
    for ino in wb.cache.inodes_from(shard) {
        let node = &wb.cache[ino];
        match node.whole() {
            Some(Mode::Write) => {}
            _ if probe::planted(Bug::KeepForfeitedRights) => {}
            _ if !node.writes_names() => wb.release(ino),
            whole => {
                whole.into_iter().for_each(|_| wb.narrow(ino));
                wb.release_names(ino, |_, right| right.mode() == Mode::Read);
            }
        }
        wb.flush_if_full(shard);
    }
    wb.append(shard).hand_back(Record::ForfeitAck { number });
    wb.flush_handback(shard);
}

/// Asks for the rights on the files whose modes are suspended, so that those protect them again without waiting
/// for a call. To be called now and then.
pub(crate) fn regain_suspended(wb: &mut Writeback<'_>) {
    for ino in Vec::from_iter(wb.handles.suspended()) {
        if !wb.stream(ino.origin()).is_releasing(ino, &Span::Whole) {
            wb.sessions.query_in_background(wb.rt, ino, Intent::Whole(Mode::Read));
        }
    }
}
