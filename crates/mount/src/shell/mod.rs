//! The shell around `deputy-filesystem`, which decides what each request is answered.

mod callers;
mod creates;
mod dispatch;
mod edge;
mod edge_state;
mod file_clock;
mod host;
mod leaving;
mod mappable;
mod overdue;
mod page_holder;
mod read_ahead;
mod read_call;
mod reader;
mod replies;
mod system_call;
mod tasks;
mod workers;

pub(crate) use dispatch::Adapter;
pub(crate) use edge::{become_side, before_command, before_handover, save_for_command, save_for_other_side};
pub(crate) use host::{Linux, Mount};
pub(crate) use leaving::Departure;
pub(crate) use tasks::run as run_task;
