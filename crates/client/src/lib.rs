//! The client core.

mod call;
mod config;
mod error;
mod event;

pub use call::{
    Allocation, Author, Call, CallId, Caller, Done, Found, Handle, NewInode, Piece, Position, SetAttr,
    SetTime, Stat,
};
pub use config::{Config, Now};
pub use error::FsError;
pub use event::{Counters, Event, PurgeId};
