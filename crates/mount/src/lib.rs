//! `deputy mount`: the client core behind the kernel's FUSE interface.
//!
//! The client core decides everything about the tree, and `deputy-filesystem` what to tell the kernel. What is left here is I/O:
//!
//! - [`kernel`] gets a connection over which `syncfs` arrives, and cleans it up however we die.
//! - [`shell`] hosts `deputy-filesystem`: it reads requests, sends replies and notifications, and runs tasks.
//! - [`placement`] keeps the thread that reads requests on its caller's core, which makes a job several times faster.
//! - [`job`] is `deputy run` and `deputy job`, which give one job a mount of its own. [`visits`] are its changes on any other,
//!   and [`workspaces`] has what the machine's mount does for it.
//!
//! Commands such as `deputy loss` reach a running mount through [`control`]. [`loss`] passes its losses on to the next.

mod budget;
mod command;
mod control;
pub mod job;
mod kernel;
mod limits;
mod link;
mod load;
mod loss;
mod metrics;
mod new_servers;
mod occupant;
mod options;
mod placement;
mod service;
mod shell;
mod task;
mod view;
mod visits;
mod workspaces;

pub use command::{Args, is_running, run};
pub use control::bulk::command as bulk_command;
pub use control::bulk::paths;
pub use control::bulk::quota as quota_command;
pub use control::{has_daemon, loss as loss_command};
pub use loss::ledger::has_left_work;
