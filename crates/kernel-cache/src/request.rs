//! What a FUSE request says of itself.

use std::time::Duration;

use deputy_client::Call;
use deputy_proto::{Ino, Instant, Name};

/// A thread that has been silent for this long has gone. One that starts over may wait for locks first.
pub(crate) const SILENCE: Duration = Duration::from_secs(600);

/// FUSE's node id: the kernel's name for an inode. It is the inode's number, unless it is an alias.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub u64);

impl NodeId {
    /// No shard has the number that these bits would stand for in an inode's.
    pub(crate) const FIRST_ALIAS: u64 = 0xffff << 48;

    pub fn of(ino: Ino) -> NodeId {
        NodeId(ino.0)
    }

    /// Whether it is a further node of a directory that the kernel already had.
    pub fn is_alias(self) -> bool {
        self.0 >= NodeId::FIRST_ALIAS
    }
}

/// A name under one node of its directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dentry {
    pub parent: NodeId,
    pub name: Name,
}

/// A thread's id. The kernel gives 0 for one outside the mount's process namespace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tid(pub u32);

impl Tid {
    pub fn is_visible(self) -> bool {
        self.0 != 0
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub thread: Tid,
    /// To be read from the clock before the client core is asked.
    pub began: Instant,
}

/// What a call to the client core says about the system call behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    /// It may be a step in following a path.
    PathWalk,
    /// It may change a directory.
    Change,
    Other,
}

impl CallKind {
    pub fn of(call: &Call) -> CallKind {
        match call {
            Call::Lookup { .. }
            | Call::Departed { .. }
            | Call::GetAttr { .. }
            | Call::StatSealed { .. }
            | Call::LearnTimes { .. }
            | Call::GetXattrs { .. }
            | Call::GetAttrAndXattrs { .. }
            | Call::ReadLink { .. } => CallKind::PathWalk,
            Call::Make { .. }
            | Call::Create { .. }
            | Call::Link { .. }
            | Call::Unlink { .. }
            | Call::Rmdir { .. }
            | Call::Rename { .. }
            | Call::ChangeXattr { .. }
            | Call::SetAttr { .. } => CallKind::Change,
            _ => CallKind::Other,
        }
    }
}
