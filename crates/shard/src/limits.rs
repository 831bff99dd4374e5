//! The numbers that applying an entry depends on.
//!
//! Each leader writes its own into the log, and replicas go by those. So a build with other values replays an old
//! log to the same state.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub sessions: usize,
    /// So that no client can shut out the rest. A whole farm may share one certificate, and each mount has a session with the first shard.
    pub sessions_per_certificate: usize,
    /// Ended sessions that are remembered. A client that returns after more must assume that it lost everything.
    pub tombstones: usize,
    /// Rights on names that a session may be granted. Releasing the middle of a range may take it to twice that.
    pub name_rights_per_session: usize,
    /// Locks that a session may be granted. Custody and unlocks that are on their way may take it to twice that.
    pub locks_per_session: usize,
    /// Grants of inode numbers that a session has not used up. A correct client has two or three.
    pub number_grants_per_session: usize,
    /// Unused ranges of inode numbers that are kept for reuse. Any more are retired.
    pub returned_number_ranges: usize,
    /// Prepared batches and unconfirmed notes outlive their sessions, so they need limits of their own. At
    /// either, a batch that would add to them is turned away. Correct clients stay far below.
    pub prepared_bytes: usize,
    pub notes: usize,
    /// How long an inode is kept after losing its last name, if anybody but its maker has seen it.
    pub orphan_lifetime: Duration,
    /// Orphans looked at for one entry, so that a mass removal causes no pause later.
    pub orphans_per_entry: usize,
    /// The memory that resident packs may take. A batch that would need more bounces.
    pub resident_bytes: usize,
    pub resident_pack_open_for: Duration,
    /// How many of their parts are looked at, ten times a second, to drop the dead ones.
    pub parts_per_sweep: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            sessions: 1 << 17,
            sessions_per_certificate: 1 << 16,
            tombstones: 1 << 14,
            name_rights_per_session: deputy_proto::MAX_NAME_RIGHTS,
            locks_per_session: deputy_proto::MAX_LOCKS,
            number_grants_per_session: 256,
            returned_number_ranges: 4096,
            prepared_bytes: 1 << 27,
            notes: 1 << 17,
            orphan_lifetime: Duration::from_secs(10),
            orphans_per_entry: 4096,
            resident_bytes: 1600 << 20,
            resident_pack_open_for: deputy_proto::RESIDENT_PACK_OPEN_FOR * 3 / 2,
            parts_per_sweep: 2048,
        }
    }
}
