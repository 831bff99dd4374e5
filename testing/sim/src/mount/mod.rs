//! A mount: a model of Linux's FUSE client, over the real serving code and the real client core.
//!
//! Programs make system calls by path. The model kernel asks about every name and attribute, but acts on what it has
//! stored, and the oracle judges whatever a system call has relied on. Each thread in the kernel is a task, and so is
//! each request that the daemon serves. At every `await`, anything else may happen.
//!
//! `journal/decisions/testing/kernel-model.md` lists what the model takes from Linux, and what it leaves out.

mod attributes;
mod files;
mod host;
mod inode;
mod linux;
mod lock;
mod machine;
mod mappings;
mod names;
mod page;
mod programs;
mod requests;
mod scheduler;
mod sizes;
#[cfg(test)]
mod tests;
mod thread;
mod vfs;
mod walk;

use deputy_proto::probe::Defence;

pub(crate) use machine::{Mount, Output};
pub(crate) use programs::Mix;
pub(crate) use scheduler::{Side, TaskId};

/// Random seeds seldom need these, so a script of this module's tests shows that each is needed.
pub const SCRIPTED_DEFENCES: [Defence; 2] = [Defence::AwaitSizeForPages, Defence::AwaitCuts];
