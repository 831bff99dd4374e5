//! What a mount does about lost work, besides being read-only, which the client core sees to.
//!
//! The [`ledger`] passes a loss on to the next mount in the same [`place`], and makes one of a crash. The [`hook`]
//! tells the farm's agent, which looks at the [`report`] and accepts it with `deputy loss`.

pub(crate) mod hook;
pub(crate) mod ledger;
mod place;
pub(crate) mod report;
