//! The types that cross the crate's boundary. They depend on nothing else in it.

mod args;
mod config;
mod error;
mod event;
mod loss;
pub mod op;
mod results;

pub use args::{Allocation, CallId, Caller, Handle, NewInode, Position, SetAttr, SetTime, Victim};
pub use config::{Config, Now};
pub use error::FsError;
pub use event::{Counters, Event, PurgeId};
pub use loss::{Loss, LossCause, LossId, Losses, Stakes};
pub use op::{Call, Operation};
pub use results::{Created, Done, Found, Listing, LookupResult, Opened, Piece, Stat, Unnamed};
