//! The types that cross the crate's boundary. They depend on nothing else in it.

mod args;
mod caller;
mod config;
mod error;
mod event;
mod hashing;
mod loss;
pub mod op;
mod pack_bytes;
mod results;
mod route;
mod sync_stage;
mod write_wait;

pub use args::{
    Allocation, CallId, Handle, Limits, NewInode, Position, SetAttr, SetTime, Sought, Victim, XattrChange,
};
pub use caller::{Caller, Capability, Credentials, Gate, Imprint, OtherSides, Sender, Standing, WriterId};
pub use config::{Config, Now};
pub use error::FsError;
pub use event::{Counters, Event, Purge, Resize, SaveSides};
pub use hashing::{HashJob, Hashed};
pub use loss::{Loss, LossCause, LossId, Losses, Stakes};
pub use op::{Call, Operation};
pub(crate) use pack_bytes::PackBytes;
pub use results::{
    Created, Departure, Done, Found, Hindrance, Listing, LookupResult, Opened, Piece, SealedStat, Shared,
    Stat, Unnamed,
};
pub use route::Route;
pub(crate) use route::{Checked, Hop};
pub use sync_stage::SyncStage;
pub use write_wait::WriteWait;
