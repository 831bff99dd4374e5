//! Which of the mostly dead packs to compact now. No I/O happens here.
//!
//! A rewrite takes seven requests, and is wasted if the rest of the pack dies soon after, as it does while a job's tree is removed.
//! So a pack waits for a round, and then for as long as the packs of the session that wrote it go on shrinking, within limits.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use deputy_proto::{PackId, SessionId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Tally;
use crate::round::{Settled, SettledPacks};

/// Longer than the removal of a large tree takes.
const MAX_WAIT: Duration = Duration::from_secs(900);
/// The dead bytes that wait are at most one in so many of those that the shard has in the store.
const STORED_PER_WAITING_BYTE: u64 = 4;

/// Those of `sparse` to compact, with the greatest saving first. `since` has when each was first seen to be sparse, and is brought up to date.
pub(crate) fn ripe<'a>(
    now: Instant,
    sparse: &'a SettledPacks,
    since: &mut FxHashMap<PackId, Instant>,
    (shrinking, tally): (&FxHashSet<SessionId>, &Tally),
) -> Vec<(&'a PackId, &'a Settled)> {
    let before = std::mem::take(since);
    since.extend(sparse.keys().map(|&pack| (pack, before.get(&pack).copied().unwrap_or(now))));
    let saving = |pack: &Settled| pack.live.saving_bytes(pack.stored.bytes);
    let mut ripe = Vec::from_iter(sparse.iter().filter(|(id, _)| before.contains_key(id)));
    ripe.sort_by_cached_key(|(_, pack)| saving(pack));
    let mut room = if ripe.is_empty() { 0 } else { tally.stored_bytes() / STORED_PER_WAITING_BYTE };
    ripe.retain(|&(id, pack)| {
        let may_wait = !id.is_shared() && shrinking.contains(&id.session) && now - before[id] < MAX_WAIT;
        let left = room.checked_sub(saving(pack)).filter(|_| may_wait);
        room = left.unwrap_or(room);
        left.is_none()
    });
    ripe.sort_by_cached_key(|(_, pack)| Reverse(saving(pack)));
    ripe
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Seq, ShardId};
    use deputy_store::{BlockSet, Stored};

    use super::*;

    #[test]
    fn packs_wait_while_their_session_shrinks_but_not_too_many_or_for_too_long() {
        let pack = |batch| PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(batch) };
        let (stored, mut tally) = (Stored { bytes: 1 << 20, tries: 1 }, Tally::default());
        tally.on_listed((0..12).map(|batch| (pack(batch), stored)).collect());
        let settled = |batch| (pack(batch), Settled { stored, live: BlockSet::from_iter([0..1, 2..3]) });
        let (sparse, mut since, began) =
            ((0..5).map(settled).collect(), FxHashMap::default(), Instant::now());
        let mut count = |seconds, shrinking: &[SessionId]| {
            let shrinking = shrinking.iter().copied().collect();
            ripe(began + Duration::from_secs(seconds), &sparse, &mut since, (&shrinking, &tally)).len()
        };
        let own = [SessionId(1)];
        assert_eq!(
            [count(0, &[]), count(2, &own), count(4, &[SessionId(2)]), count(900, &own)],
            [0, 2, 5, 5]
        );
    }
}
