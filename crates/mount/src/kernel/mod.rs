//! Getting a FUSE connection that keeps the promises, and getting rid of it.

mod connection;
mod guardian;
mod loop_device;
mod spare_entry;
mod syncfs;

pub(crate) use connection::{Connection, DeviceNumber, Restrictions, Transport, clear_dead_mount};
pub(crate) use spare_entry::{Device, SpareEntry};
pub(crate) use syncfs::choose_transport;
