//! The rules of [`deputy_history`] on a simulated store and disk, and a cluster whose disks and stores are copied and restored.
//!
//! Every server of a [`World`](crate::World) has a [`Keeper`]. But a world's oracle knows only one history, so copies meet in a farm (`farm.rs`).

mod episodes;
mod farm;
mod host;
mod keeper;
mod ledger;
mod oracle;
mod store;

pub use episodes::{Episode, run_episodes};
pub(crate) use host::{Access, Surroundings};
pub(crate) use keeper::{Frame, Keeper};
pub(crate) use store::Store;
