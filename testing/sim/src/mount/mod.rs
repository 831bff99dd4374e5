//! A mount: a model of Linux's FUSE client, over the real `KernelCache` and the real client core.
//!
//! Programs make system calls by path. The model kernel answers from its dentries, attributes and pages whenever their
//! timeouts allow, and the oracle judges whatever a system call has relied on. Each thread is one `async` function,
//! which also plays the daemon's part in its own requests. At every `await`, anything else may happen.
//!
//! `journal/kernel-model.md` lists what the model takes from Linux, and what it leaves out.

mod daemon;
mod files;
mod lock;
mod paths;
mod programs;
mod thread;
mod vfs;

pub(crate) use daemon::serve_job;
pub(crate) use programs::{Mix, run_program};
pub(crate) use thread::{Mount, Output, Thread};
