//! File contents, kept as packs in an object store.
//!
//! A client writes and reads through [`Packs`]. The leader of each shard runs a [`Collector`], and the one with the
//! index of hashes a [`Sharer`]. All reach the directory or bucket through a [`Store`].

mod access;
mod answers;
mod assembly;
mod backend;
mod beacons;
mod blocks;
mod bucket;
mod cache;
mod census;
mod collector;
mod damage;
mod directory;
mod endorsements;
mod endorser;
mod disk_cache;
mod exchange;
mod fetch;
pub mod format;
mod hedge;
mod http;
mod key;
mod lineage;
mod listing;
mod marks;
mod notary;
mod noticeboard;
mod packs;
mod parts;
mod places;
mod read_back;
<<<<<<< main
mod relay;
||||||| base
=======
pub mod relay;
>>>>>>> shelf
mod requests;
mod retry;
mod rewrite;
mod round;
mod scrub;
pub mod shared;
mod sharer;
mod skew;
mod stamp;
mod store;
mod sweep;
mod tally;
mod tester;
mod tickets;
mod tokens;
mod tries;
mod unreadable;
mod upload;
mod verdicts;
mod voucher;
mod whole;

pub use beacons::{Beacon, Site};
pub use assembly::ReadError;
pub use blocks::BlockSet;
pub use census::{Census, Usage};
pub use collector::Collector;
pub use damage::DamagedPacks;
pub use disk_cache::DiskCacheSettings;
pub use key::{Key, TryId};
pub use listing::{Listing, Stored, TempFile};
pub use marks::{MarksName, MarksObject, MarksWriter};
pub use noticeboard::Noticeboard;
pub use packs::{Counters, DEFAULT_CACHE_BYTES, Packs, UploadNews, Uploader};
pub use requests::requests_made;
pub use round::{Reach, Round, Settled, SettledPacks, ShardSnapshot, Shelves, Source, delete_dead_packs};
pub use scrub::{Condition, Depth, Fault};
pub use sharer::Sharer;
pub use store::{Store, StoreError, StoreSize};
pub use sweep::Sweeper;
pub use tally::Tally;
pub use tester::StoreTester;
pub use tokens::{Lookers, PeerTokens, TokenFinder};
pub use verdicts::Stage;
pub use voucher::Voucher;
