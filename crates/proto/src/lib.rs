//! The vocabulary of Deputy: ids, the records that clients stream, and the messages around them.
//!
//! Encodings are positional. A change to a message, or to what is stored, needs a new [`Format`].

mod acl;
mod attr;
mod batch_codec;
mod certificate;
mod claim;
mod codec;
mod entries;
mod eviction;
mod expiry;
mod extents;
mod format;
mod growth;
mod hash;
mod ids;
mod leaf;
mod loan;
mod lock;
mod lock_table;
mod message;
mod mode;
mod name;
mod open_mode;
mod pack_set;
pub mod packing;
mod parts;
pub mod probe;
mod quota;
mod record;
mod relay;
mod resident;
mod right;
mod sharing;
mod stamp;
mod time;
mod vetting;
mod volume;
mod xattrs;

pub use acl::Acl;
pub use attr::{Attr, Birth, Kind, Settings, Target};
pub use batch_codec::{decode_records, encode_records};
pub use certificate::CertificateName;
pub use claim::{Claim, Seal, SealStage};
pub use codec::{
    DecodeError, MAX_REPLY_BYTES, MAX_REQUEST_BYTES, decode, decode_next, encode, encode_bulky, encode_into,
};
pub use entries::Entries;
pub use eviction::{EvictionReason, RecallTimer};
pub use expiry::Expiry;
pub use extents::{Extent, Extents, HOLE_BYTES, MAX_FILE_BYTES, Reference};
pub use format::{Format, UnknownFormat};
pub use growth::{Inheritance, MAX_SHARDS, ShardCount};
pub use hash::stable_hash;
pub use ids::{
    ClusterIdentity, ConnId, EarlyGrantId, Ino, Moment, PackId, Principal, QueryId, RecallId, Seq, ServerId,
    SessionId, ShardId, TxnId,
};
pub use loan::{MAX_PACKS_TO_HOLD, PackHolds};
pub use lock::{Lock, LockCheck, LockFamily, LockOwner, LockPurpose, LockQuery, MAX_LOCKS};
pub use lock_table::LockTable;
pub use message::{
    AWAITED_FOR, Answer, Attendance, BUSY_SHARD_TIME, Batch, Distance, Glimpse, Handback, MAX_EARLY_GRANTS,
    MAX_LABEL_BYTES, MAX_PREFETCH, MAX_QUERIES, MAX_TROUBLE_BYTES, MountKey, Note, Opening, Progress, Query,
    RANGE_SIZE, ROUND, ROUTINE_WAIT, Refusal, Reply, Request, RouteNews, Seen, Space, Spaces, Usage,
    cut_label,
};
pub use mode::Mode;
pub use name::{MAX_NAME_BYTES, Name, NameRange};
pub use open_mode::OpenMode;
pub use pack_set::{PackSet, set_bits};
pub use parts::{Bulk, PART_BYTES, Part, Parts};
pub use quota::{Account, Amount, Charge, Location, MAX_ACCOUNTS, MAX_NESTED_QUOTAS, Quota};
pub use record::{Change, Edit, Edits, MAX_LINK_BYTES, Place, Portion, Record, Removal};
pub use relay::{RELAY_PART_BYTES, RelayPart};
pub use resident::{
    BLOCK_BYTES, FULL_RESIDENT_PACK, MAX_RESIDENT_BYTES, MAX_RESIDENT_READ, PackRange,
    RESIDENT_PACK_OPEN_FOR, Residence, Resident,
};
pub use right::{
    Body, CHANGING_FOR, EarlyGrant, Grant, Inquiry, Intent, MAX_ENTRIES_TAKEN, MAX_NAME_RIGHTS,
    MAX_RELOCATED_ENTRIES, Recall, RecallKind, Span,
};
pub use sharing::{
    Approval, CENSUS_SHARD, Checkup, Chunk, ChunkHash, Errand, Health, INDEX_SHARD, IndexNote,
    MAX_CHUNK_BYTES, MAX_CHUNKS, PackStamp, Retired, RollCall, SHARING_WINDOW, SoundRead, Stock, Whereabouts,
};
pub use stamp::{Echo, Site, Stamp, TokenVerdict};
pub use time::{Instant, Timestamp};
pub use vetting::{Ancestry, Finding, PartDigest, Question, QuestionId, Vote};
pub use volume::Volume;
pub use xattrs::{AclDigest, MAX_XATTR_BYTES, Xattrs};
