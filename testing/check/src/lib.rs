//! `deputy check`: tests the promises from outside, as a program on a mount meets them.
//!
//! It is written from `docs/SEMANTICS.md` alone and shares no logic with the file system. Its three parts meet
//! only in [`record`]s, so they also work apart, on separate machines:
//!
//! - [`load`] makes system calls on a mount and writes down every answer;
//! - [`faults`] harms a [`rig`], a cluster on one machine in which anything can be made to fail;
//! - [`judge`] holds the records against the promises.
//!
//! A whole run also has [`jobs`] under `deputy run`, and [`quotas`], which are judged apart.

mod command;
mod faults;
mod jobs;
mod judge;
mod load;
mod quotas;
mod record;
mod report;
mod rig;
mod test_run;

pub use command::{Args, run};
pub use judge::OpenMisses;
pub use rig::Disk;
