//! The file system's operations.
//!
//! Each first makes sure of everything that it needs, with the `ensure_*` functions, and only then changes anything.
//! Those return `WouldBlock` if something is missing, so `?` ends the attempt, and the call is later retried from
//! the top. A call that has had an effect and must still wait moves to a later `Stage` instead.

mod announce;
mod attempt;
mod claims;
mod clones;
mod dispatch;
mod edges;
mod expiry;
mod fence;
mod files;
mod foresight;
mod kept_trees;
mod locks;
mod lookup;
mod lost_races;
mod lost_stores;
mod names;
mod open_modes;
mod permission;
mod quotas;
mod relocate;
mod resident;
mod room;
mod routes;
mod seals;
mod stat_fs;
mod sync;
mod times;
mod xattrs;

pub(crate) use self::attempt::Attempt;
pub(crate) use self::dispatch::run;
