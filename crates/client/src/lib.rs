//! The client core: a cache of the tree, the rights that keep it true, and the streams that report changes.
//!
//! Every call is written as if it never had to wait. It takes what it needs from the cache, and stops at
//! the first thing that is missing, having asked for it and changed nothing. A stopped call is kept, and is
//! simply run again from the top whenever anything arrives. The core touches no socket, file, thread or clock.

mod acquire;
mod call;
mod client;
mod config;
mod contents;
mod damage;
mod dir;
mod dir_times;
mod error;
mod event;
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
mod op;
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
mod upkeep;

pub use call::{
    Allocation, Call, CallId, Caller, Done, Found, Handle, NewInode, Piece, Position, SetAttr, SetTime, Stat,
};
pub use client::Client;
pub use config::{Config, Now};
pub use damage::{Loss, LossId, Losses};
pub use error::FsError;
pub use event::{Counters, Event, PurgeId};
