//! What servers do to packs in the background.
//!
//! The leader of each shard runs a [`Collector`], which deletes and compacts packs. The index of hashes has a [`Sharer`] write its
//! shared packs. [`scrub`] reads packs through, for `fsck`.

mod census;
mod collector;
mod damage;
mod endorser;
mod exchange;
mod holds;
mod noticeboard;
mod rewrite;
mod ripeness;
mod round;
mod scrub;
mod second_copy;
mod sharer;
mod sweep;
mod tally;

pub use census::{Census, Usage};
pub use collector::Collector;
pub use damage::DamagedPacks;
pub use exchange::record_revocations;
pub use noticeboard::Noticeboard;
pub use round::{Reach, Round, Settled, SettledPacks, ShardSnapshot, Shelves, Source, delete_dead_packs};
pub use scrub::{Condition, Depth, Fault, scrub};
pub use sharer::Sharer;
pub use sweep::Sweeper;
pub use tally::Tally;
