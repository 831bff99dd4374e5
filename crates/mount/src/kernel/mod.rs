//! Getting a FUSE connection that keeps the promises, and getting rid of it.

mod attr;
mod connection;
mod device;
mod disk;
mod guardian;
pub mod keeper;
mod locker;
mod logbook;
mod loop_device;
mod namespaces;
mod own_calls;
mod syncfs;
mod tag;

pub(crate) use attr::{NO_INODE, file_attr, file_type, set_time, system_time};
pub(crate) use connection::{Connection, DeviceNumber, Restrictions, Transport, is_dead_mount};
pub(crate) use device::Device;
pub(crate) use disk::{Audience, Saver};
pub(crate) use namespaces::{ensure_callers_are_seen, hold_mount_namespace, is_deputy_root};
pub(crate) use own_calls::{Errand, OwnCalls};
pub(crate) use syncfs::choose_transport;
pub(crate) use tag::Tag;
