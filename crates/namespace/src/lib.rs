//! One shard's part of the tree.
//!
//! A [`Namespace`] checks a change against the tree's shape and then applies all of it or none. Who may
//! make the change is the shard's business. Cloning one is cheap and shares memory until either copy is
//! written to, which is how checkpoints are taken without a pause.

mod cow_map;
mod effect;
mod inode;
mod page;
mod row;
mod stamps;
mod table;
#[cfg(test)]
mod tests;
mod trail;
mod tree;
mod undo;

pub use cow_map::CowMap;
pub use effect::{Effect, Scope, effects, portion};
pub use inode::{Access, Dir, Inode, InodeRef};
pub use page::Page as InodePage;
pub use stamps::StampPage;
pub use tree::sizes::PartSizes;
pub use tree::{BirthPage, InvalidChange, Namespace};
