//! Who makes a call, and with what authority.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use deputy_proto::{AclDigest, Attr, Ino, Timestamp};

use super::route::Route;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Caller {
    pub uid: u32,
    pub gid: u32,
    /// The permissions that a new inode does not get, unless its directory has a default ACL.
    pub umask: u16,
    /// It means to read the file that it opens, or the user's attributes that it asks for.
    pub reads: bool,
    /// A kernel will go by the size of the file that it opens, without asking: see [`Event::Resize`](crate::Event::Resize).
    pub watches: bool,
    /// A file that it changes loses its setuid and setgid bits.
    pub drops_privileges: bool,
    /// Its rename leaves a whiteout under the old name, as `RENAME_WHITEOUT` does for an overlay.
    pub leaves_whiteout: bool,
    /// It may have mounts in what it moves, of which the cluster knows nothing. So it puts no directory into a kept tree, and begins to
    /// keep none that has entries: see [`IntoKeptTree`](crate::FsError::IntoKeptTree).
    pub may_have_mounts: bool,
    /// Its change returns only once it is saved, as all do with [`Config::synchronous`](crate::Config::synchronous).
    pub synchronous: bool,
    pub standing: Standing,
    /// The path that must still lead to where it acts. The kernel follows a program's.
    pub route: Route,
    /// Its `Unlink` fails as stale unless it finds this.
    pub only_unlinks: Option<Box<Imprint>>,
    /// If it is not known, it may be any.
    pub writer: Option<WriterId>,
    pub other_sides: OtherSides,
}

/// Stands for the processes whose copies and removals are kept in order across an edge: those of one job, or of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriterId(pub NonZeroU64);

/// What has become of a caller's earlier work that this client core does not have. Unless that is `Saved`, a call that removes, replaces
/// or cuts something can fail as [`AheadOfCopy`](crate::FsError::AheadOfCopy).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OtherSides {
    #[default]
    Saved,
    /// No other core has any, but the kernel may have stores through a mapping.
    Idle,
    /// Another core may have some.
    Unsaved,
}

/// A file as its maker has left it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Imprint {
    pub ino: Ino,
    /// Its size and mtime, if it was finished.
    pub contents: Option<(u64, Timestamp)>,
}

impl Imprint {
    pub(crate) fn fits(&self, ino: Ino, attr: &Attr) -> bool {
        self.ino == ino && self.contents.is_none_or(|it| it == (attr.size, attr.mtime))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// It is no user's program, and may do anything.
    #[default]
    Exempt,
    /// Its ids settle most calls. The others fail as [`Unidentified`](crate::FsError::Unidentified).
    Unknown,
    Known(Arc<Credentials>),
}

/// What a caller has besides its ids. The default is nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credentials {
    /// Its supplementary groups. If they can't be found out, it is taken to be in any that a call needs at a gate that is `checked`.
    pub groups: Option<Vec<u32>>,
    /// A bit for each, as Linux numbers them.
    pub capabilities: u64,
    /// The users and groups that its user namespace maps. Its capabilities count only on their inodes.
    pub uids: Vec<Range<u32>>,
    pub gids: Vec<Range<u32>>,
    /// Its machine has `fs.protected_hardlinks` set.
    pub protects_links: bool,
    /// The kernel has let this very call through, at an inode that was so. Only for a call that needs access to one inode.
    pub passed: Option<Gate>,
    /// What the kernel has gone by, at each inode to which this call needs access.
    pub checked: Vec<Gate>,
    /// It may have an overlay's mounter's capabilities, which are not known. So at the gates that are `checked`, the kernel's verdict stands.
    pub has_unknown_mounter: bool,
    /// While this is not known, a call that depends on it fails as [`Unidentified`](crate::FsError::Unidentified).
    pub sender: Option<Sender>,
}

/// For whom a change of attributes is made. That decides which privileges the inode loses.
///
/// An overlay decides that by its own caller, and passes the change on with its mounter's credentials. FUSE drops the decision,
/// and makes a new one by those.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sender {
    /// No overlay is in between.
    Caller,
    /// An overlay is giving an inode its first attributes, as in a copy-up. That loses nothing.
    OverlayItself,
    /// An overlay acts for this caller, or may do so.
    OverlayFor(Box<Caller>),
}

/// All that decides who has access to an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gate {
    pub perm: u16,
    pub uid: u32,
    pub gid: u32,
    pub acl: AclDigest,
}

impl Gate {
    pub fn new(&Attr { perm, uid, gid, .. }: &Attr, acl: AclDigest) -> Gate {
        Gate { perm, uid, gid, acl }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Capability {
    Chown = 0,
    DacOverride = 1,
    DacReadSearch = 2,
    Fowner = 3,
    Fsetid = 4,
    SysAdmin = 21,
    Mknod = 27,
    Setfcap = 31,
}

const EVERY_ID: Range<u32> = 0..u32::MAX;

impl Default for Credentials {
    fn default() -> Credentials {
        let [uids, gids] = [EVERY_ID; 2].map(|ids| vec![ids]);
        Credentials {
            groups: Some(Vec::new()),
            capabilities: 0,
            uids,
            gids,
            protects_links: false,
            passed: None,
            checked: Vec::new(),
            has_unknown_mounter: false,
            sender: Some(Sender::Caller),
        }
    }
}

impl Credentials {
    pub fn root() -> Credentials {
        Credentials { capabilities: u64::MAX, ..Credentials::default() }
    }

    pub fn has(&self, capability: Capability) -> bool {
        self.capabilities >> capability as u32 & 1 != 0
    }

    /// Whether the files that it writes keep their setuid and setgid bits. A user namespace of its own does not help.
    pub fn keeps_privileges(&self) -> bool {
        self.has(Capability::Fsetid) && self.is_of_machine()
    }

    /// Whether its user namespace is the machine's own.
    pub fn is_of_machine(&self) -> bool {
        self.uids.contains(&EVERY_ID)
    }
}
