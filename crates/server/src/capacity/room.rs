//! From a server's limits and the sizes of its shards to the room that is left.
//!
//! It goes by what the trees need, not by what is in use at the moment: freed memory stays resident, and a checkpoint
//! that has grown too large for its tree is about to be replaced. So room comes back as soon as files are removed.
//!
//! Resident packs take room as trees do. They may have half of what the trees leave, so that they never are the cause of a shortage.

use deputy_admin::{Resource, Room};
use deputy_replica::Limits;
use deputy_shard::Headroom;

/// The part of memory that trees may take. The rest is for the reserve, for what is copied while a checkpoint is
/// written, and for rights, logs and buffers.
const TREE_PERCENT: u64 = 60;
/// With this much resident nothing more is added, whatever it is that takes the memory.
const RESIDENT_PERCENT: u64 = 90;
/// The part of either limit that is kept for calls that have been answered already.
const RESERVE_PERCENT: u64 = 10;
/// The part of memory that all shards together may fill with entries that they have yet to write or apply.
const BACKLOG_PERCENT: u64 = 10;
/// The part that trees and whole logs may take together, as they do at a start.
const START_PERCENT: u64 = 80;

/// The disk's bytes for each of a tree's: two checkpoints, and a log that is half as large as one. It grows longer only while the disk is not short.
const DISK_PERCENT_OF_TREE: u64 = 250;
/// A log ends up to this much of the length at which a checkpoint is due.
const LOG_PERCENT: u64 = 150;
/// No large checkpoint is written with less than this free.
const MIN_FREE_DISK_BYTES: u64 = 64 << 20;
/// That, and the dead files that the log engine keeps.
const DISK_OVERHEAD_BYTES: u64 = MIN_FREE_DISK_BYTES + (160 << 20);
/// The logs of small shards get one of this many parts of the disk.
const LOG_PARTS: u64 = 16;
const MIN_LOG_BYTES: u64 = 1 << 20;

/// The bytes of one shard.
#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub(super) tree: u64,
    /// Its resident packs.
    pub(super) packs: u64,
}

impl Size {
    pub(super) fn bytes(&self) -> u64 {
        self.tree + self.packs
    }

    /// The most that a checkpoint takes, with something for its sessions and rights.
    pub(super) fn checkpoint_bytes(&self) -> u64 {
        self.bytes() + (256 << 10)
    }
}

pub(super) struct Footprint {
    /// Those that this server keeps.
    pub(super) shards: Vec<Size>,
    pub(super) resident_bytes: u64,
    pub(super) checkpoint_after_bytes: u64,
}

impl Footprint {
    pub(super) fn room(&self, memory_limit: u64, disk_limit: u64, free_disk_bytes: u64) -> Room {
        let for_trees =
            percent(memory_limit, TREE_PERCENT).saturating_sub(self.shards.iter().map(Size::bytes).sum());
        let in_memory = percent(memory_limit, RESIDENT_PERCENT).saturating_sub(self.resident_bytes);
        let on_disk = match free_disk_bytes {
            ..MIN_FREE_DISK_BYTES => 0,
            _ => percent(disk_limit, 100 - RESERVE_PERCENT).saturating_sub(self.disk_bytes()),
        };
        Room {
            tree_bytes: self.shards.iter().map(|size| size.tree).sum(),
            memory: Resource { limit_bytes: memory_limit, room_bytes: for_trees.min(in_memory) },
            disk: Resource { limit_bytes: disk_limit, room_bytes: tree_that_fits(on_disk) },
        }
    }

    /// The most that the disk would hold if no tree grew, and all were checkpointed at the worst moment.
    fn disk_bytes(&self) -> u64 {
        let peak = |bytes: u64| 2 * bytes + percent(self.checkpoint_after_bytes, LOG_PERCENT).max(bytes / 2);
        self.shards.iter().map(Size::bytes).map(peak).fold(DISK_OVERHEAD_BYTES, u64::saturating_add)
    }

    /// Whether the logs must stop growing, for a checkpoint of every shard to fit beside what comes while it is written.
    pub(super) fn is_disk_short(&self, disk_limit: u64, unused_bytes: u64) -> bool {
        let checkpoints: u64 = self.shards.iter().map(Size::bytes).sum();
        unused_bytes < checkpoints + 2 * MIN_FREE_DISK_BYTES + percent(disk_limit, RESERVE_PERCENT)
    }

    /// `wanted`, or less if the logs would not fit in `memory_limit`, for a shard of `size`.
    pub(super) fn log_sizes(&self, wanted: Limits, memory_limit: u64, size: Size) -> Limits {
        let (shards, trees) =
            (self.shards.len().max(1) as u64, self.shards.iter().map(Size::bytes).sum::<u64>());
        let backlog = (percent(memory_limit, BACKLOG_PERCENT) / shards).max(2 * wanted.append_bytes);
        let for_logs = percent(memory_limit, START_PERCENT) - trees.min(percent(memory_limit, TREE_PERCENT));
        // A quarter of that is shared evenly, and the rest by size.
        let by_size = percent(for_logs / 4 * 3, (100 * size.bytes() / trees.max(1)).min(100));
        Limits {
            checkpoint_after_bytes: self.checkpoint_after_bytes,
            max_log_bytes: (for_logs / 4 / shards + by_size).max(MIN_LOG_BYTES),
            cached_log_bytes: wanted.cached_log_bytes.min(backlog / 2),
            backlog_bytes: wanted.backlog_bytes.min(backlog),
            ..wanted
        }
    }

    /// Each shard's part of `room`.
    pub(super) fn headroom(&self, room: Room) -> Headroom {
        let shards = self.shards.len().max(1) as u64;
        let limit = room.memory.limit_bytes.min(tree_that_fits(room.disk.limit_bytes));
        let packs: u64 = self.shards.iter().map(|size| size.packs).sum();
        Headroom {
            resident_bytes: if room.is_full() {
                0
            } else {
                (room.bytes().saturating_add(packs) / 2 / shards) as usize
            },
            room_bytes: room.bytes().div_ceil(shards),
            reserve_bytes: percent(limit, RESERVE_PERCENT) / shards,
            ..Headroom::UNLIMITED
        }
    }
}

/// `wanted`, or less if the logs of that many `shards` would take much of a disk with `disk_limit`.
pub(super) fn checkpoint_threshold(wanted: u64, disk_limit: u64, shards: usize) -> u64 {
    wanted.min(MIN_LOG_BYTES.max(disk_limit / LOG_PARTS / shards.max(1) as u64))
}

fn tree_that_fits(disk_bytes: u64) -> u64 {
    disk_bytes / DISK_PERCENT_OF_TREE * 100
}

fn percent(bytes: u64, percent: u64) -> u64 {
    (bytes / 100).saturating_mul(percent)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    fn footprint(tree_bytes: u64, resident_bytes: u64) -> Footprint {
        Footprint {
            shards: vec![Size { tree: tree_bytes, packs: 0 }; 2],
            resident_bytes,
            checkpoint_after_bytes: 64 << 20,
        }
    }

    #[test]
    fn the_backlogs_and_logs_of_all_shards_fit_beside_full_trees() {
        let shards = [600 << 20, 0, 0, 0, 0, 0, 0, 0].map(|tree| Size { tree, packs: 0 });
        let footprint = Footprint { shards: shards.into(), resident_bytes: 0, checkpoint_after_bytes: 0 };
        let sizes = |limit| shards.map(|size| footprint.log_sizes(Limits::default(), limit, size));
        assert!(sizes(GIB).iter().map(|it| it.backlog_bytes + it.cached_log_bytes).sum::<u64>() < GIB / 6);
        assert!(sizes(GIB).iter().map(|it| it.max_log_bytes).sum::<u64>() < GIB / 4);
        assert_eq!(sizes(64 * GIB)[1].backlog_bytes, Limits::default().backlog_bytes);
    }

    #[test]
    fn memory_is_full_of_trees_or_of_anything_else() {
        let is_full = |footprint: Footprint| footprint.room(10 * GIB, u64::MAX, u64::MAX).is_full();
        assert!(!is_full(footprint(2 * GIB, 8 * GIB)));
        assert!(is_full(footprint(3 * GIB, 7 * GIB)));
        assert!(is_full(footprint(0, 9 * GIB)));
    }

    #[test]
    fn a_disk_keeps_room_for_checkpoints_and_has_some_again_before_the_next_one() {
        let is_full = |footprint: Footprint, free| footprint.room(u64::MAX, 7 * GIB, free).is_full();
        assert!(is_full(footprint(GIB * 5 / 4, 0), 7 * GIB));
        assert!(!is_full(footprint(GIB, 0), 7 * GIB));
        assert!(!is_full(footprint(GIB / 4, 0), 5 * GIB));
        assert!(is_full(footprint(0, 0), 1 << 20));
    }

    #[test]
    fn a_disk_of_the_planned_size_is_short_before_its_checkpoints_stop_fitting_but_not_with_usual_logs() {
        let (trees, disk) = (2 * GIB, 8 * GIB + (450 << 20));
        let is_short = |unused| footprint(trees / 2, 0).is_disk_short(disk, unused);
        assert!(!is_short(disk - trees - percent(trees, LOG_PERCENT) - (160 << 20)));
        assert!(is_short(trees + MIN_FREE_DISK_BYTES + GIB / 2));
    }

    #[test]
    fn a_disk_that_is_nearly_full_of_trees_is_short_while_a_tenth_is_left_beside_two_checkpoints() {
        let (trees, disk) = (2400 << 20, 7 * GIB);
        let footprint = footprint(trees / 2, 0);
        assert!(!footprint.room(u64::MAX, disk, disk).is_full());
        assert!(!footprint.is_disk_short(disk, disk - trees - trees / 4 - DISK_OVERHEAD_BYTES));
        assert!(footprint.is_disk_short(disk, trees + disk / 10));
    }

    #[test]
    fn resident_packs_are_counted_and_kept_to_what_a_disk_of_the_planned_size_holds() {
        for shards in [1, 4, 8] {
            let disk = (250 + 100 * shards as u64) << 20;
            let assess = |packs| {
                let checkpoint_after_bytes = checkpoint_threshold(64 << 20, disk, shards);
                let shards = vec![Size { tree: 0, packs }; shards];
                let footprint = Footprint { shards, resident_bytes: 0, checkpoint_after_bytes };
                let room = footprint.room(u64::MAX, disk, disk);
                (room.is_full(), footprint.headroom(room).resident_bytes as u64)
            };
            let (_, allowed) = assess(0);
            assert!(allowed > 4 << 20, "{allowed}");
            let (is_full, still_allowed) = assess(allowed);
            assert!(!is_full && still_allowed < allowed * 3 / 2 && !assess(still_allowed * 5 / 4).0);
            assert_eq!(assess(96 << 20), (true, 0));
        }
    }
}
