//! One cluster's part of a directory or a bucket: the names and format of its objects, and single attempts to read and write them.
//!
//! Everything goes through a [`Store`], which also keeps the servers' marks. The public modules are for `deputy-packs` and
//! `deputy-collector`, which build on this crate.

mod access;
mod answers;
pub mod backend;
mod beacons;
mod blocks;
mod bucket;
mod directory;
mod echo;
pub mod endorsements;
pub mod fetch;
pub mod format;
mod http;
pub mod key;
mod lineage;
pub mod listing;
mod listing_lag;
mod marks;
mod notary;
pub mod parts;
mod permits;
mod read_back;
mod requests;
mod resolver;
pub mod segments;
pub mod shared;
mod skew;
mod stamp;
pub mod store;
mod tester;
mod tickets;
pub mod tokens;
pub mod tries;
mod unreadable;
pub mod verdicts;
pub mod whole;

pub use beacons::Beacon;
pub use blocks::BlockSet;
pub use echo::Echoes;
pub use key::{Key, TryId};
pub use listing::{Listing, Stored, TempFile};
pub use marks::{MarksName, MarksObject, MarksWriter};
pub use requests::requests_made;
pub use store::{Store, StoreError, StoreSize};
pub use tester::StoreTester;
pub use tokens::{Lookers, TokenFinder};
pub use verdicts::Stage;
