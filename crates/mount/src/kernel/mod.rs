//! Getting a FUSE connection that keeps the promises, and getting rid of it.

mod all_mounts;
mod attr;
mod connection;
mod device;
mod device_number;
mod dirty_limit;
mod file_leases;
mod guardian;
mod loop_device;
mod mount_table;
mod mounts_below;
mod namespaces;
mod own_calls;
mod peer;
mod propagation;
mod syncfs;
mod tag;

pub(crate) use attr::{NO_INODE, file_attr, file_type, set_time, system_time};
pub(crate) use connection::{Connection, Restrictions, Transport, is_dead_mount, remove_dead_mounts};
pub(crate) use device::Device;
pub(crate) use device_number::DeviceNumber;
pub(crate) use dirty_limit::DirtyLimit;
pub(crate) use file_leases::{LeaseFinder, leased_files};
pub(crate) use guardian::open_switch;
pub(crate) use mount_table::{MountEntry, MountTable, Propagation, mount_id};
pub(crate) use mounts_below::{has_mounts_below, mounted_at};
pub(crate) use namespaces::{
    Inside, MountNamespace, ensure_callers_are_seen, ensure_state_is_shared, has_own_mount_namespace,
    hold_mount_namespace, is_deputy_root, pid_namespace,
};
pub(crate) use own_calls::{Errand, OwnCalls};
pub(crate) use peer::Peer;
pub(crate) use propagation::{Seclusion, set_attributes, set_propagation};
pub(crate) use syncfs::{
    Choice, LOCKS_XATTR, SYNCFS_XATTR, choose_transport, choose_transport_after, confirm_locks,
    request_syncfs,
};
pub(crate) use tag::{Purpose, Tag};
