//! The client core: a cache of the tree, the rights that keep it true, and the streams that report changes.
//!
//! Every call is written as if it never had to wait. It takes what it needs from the cache, and stops at
//! the first thing that is missing, having asked for it and changed nothing. A stopped call is kept, and is
//! simply run again from the top whenever anything arrives. The core touches no socket, file, thread or clock.

mod acquire;
mod api;
mod client;
mod contents;
mod damage;
mod dir;
mod dir_times;
mod exposure;
mod files;
mod habit;
mod handbacks;
mod handles;
mod install;
mod lineage;
mod link;
mod locks;
mod lookup;
mod loss;
mod mapped;
mod names;
mod narrow;
mod node;
mod nodes;
mod numbers;
mod open_modes;
mod read_ahead;
mod recall;
mod record;
mod release;
mod session;
mod space;
mod stream;
mod sync;
mod txn;
mod unlocks;
mod upkeep;
mod waiting;

pub use api::*;
pub use client::Client;
