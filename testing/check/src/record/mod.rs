//! What the load and the fault injector write down, and all that the judge ever sees.

mod call;
mod fault;
mod file;
mod name;
mod time;

pub(crate) use call::{CELLS, Call, Cell, Entry, Event, Ino, Kind, Shards, Stamp};
pub(crate) use fault::{Fault, Harm, read_faults, write_faults};
pub(crate) use file::{EXTENSION, Record, Writer};
pub(crate) use name::{Actor, Name, Role, Worker};
pub(crate) use time::{Clock, MILLISECOND, SECOND, Time};
