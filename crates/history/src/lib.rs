//! Whether a server's disk and its object store are from the cluster's history, or are old copies.
//!
//! | Module | What it catches |
//! |---|---|
//! | [`marks`] | Disks that are all older than the store |
//! | [`stamps`] | A store that is older than a disk, or than the peers' store |
//! | [`vouching`] | A disk from a time that a restore gave up, while its server can't reach the store |
//! | [`twins`] | A copy of a server whose original still runs |
//!
//! No I/O happens here. The rules are tasks that ask a [`Host`] for the store, the disk and the time, so that the simulator runs them too.
//! A host repeats [`Marks::exchange`], [`Twins::look`] and [`vouching::exchange`], saves [`Stamps::unsaved`], sends [`Stamps::for_peers`],
//! and passes on nothing but a vouch from a peer until [`Stamps::may_hear_peers`].

mod host;
pub mod marks;
mod record;
pub mod stamps;
pub mod twins;
pub mod vouching;

pub use host::{Host, MarksObject, Objects};
pub use marks::Marks;
pub use stamps::Stamps;
pub use twins::{Twin, Twins};
