//! `deputy mount`: the client core behind the kernel's FUSE interface.
//!
//! The core decides everything about the tree. What is left here is the kernel:
//!
//! - [`kernel`] gets a connection over which `syncfs` arrives, and cleans it up however we die.
//! - [`serve`] turns each request into calls on the core. No thread waits for a call.
//! - [`cache`] invalidates the kernel's caches before a right goes back, as `deputy-kernel-cache` decides.
//! - [`placement`] keeps the serving thread on its caller's core, which makes a job several times faster.
//!
//! Commands such as `deputy loss` reach a running mount through [`control`]. The [`ledger`] passes its losses on to the next.

mod cache;
mod command;
mod control;
mod kernel;
mod ledger;
pub mod loss;
mod metrics;
mod placement;
mod report;
mod serve;
mod task;
mod view;

pub use command::{Args, run};
