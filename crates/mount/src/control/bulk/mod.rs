//! `deputy remove`, `unpack`, `clone`, `seal`, `warm` and `quota`. The [`command`] opens a directory, and the mount's [`daemon`] does the work.
//!
//! The request brings descriptors over the control socket. The daemon answers with lines of [`News`], and an archive's members
//! follow the first of those in [`frames`].

mod archive;
pub mod command;
mod compression;
mod conversation;
pub(crate) mod daemon;
mod frames;
pub mod paths;
pub mod quota;
mod sparse;
pub(crate) mod versions;

use std::ffi::OsString;

use serde::{Deserialize, Serialize};

use crate::limits::LimitArgs;

/// Its first descriptor is a directory's.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    Remove {
        name: Vec<u8>,
        force: bool,
        /// See [`Removal::opens_dirs`](deputy_filesystem::Removal::opens_dirs).
        #[serde(default)]
        opens_dirs: bool,
    },
    Unpack {
        umask: u16,
    },
    /// The second is the original's.
    Clone {
        name: Vec<u8>,
        #[serde(default)]
        purpose: Purpose,
    },
    /// Answered with [`News::Quotas`].
    Quota {
        limits: LimitArgs,
        lists_all: bool,
    },
    Seal,
    Warm,
    /// Answered with [`News::Path`].
    Locate,
}

/// What a clone is for.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// The command says nothing more.
    #[default]
    Plain,
    /// After [`News::Done`] the command may send a byte, which has the copy removed, and is answered with further news.
    Undoable,
    /// The same, and [`News::Altered`] tells if the original may be in the middle of its removal, or lacks entries that it was published with.
    Cache,
    /// From root, for the next version of a cache. The copy gets the quota of the directory with this number, if it is to take one's place.
    Successor(Option<u64>),
}

/// A user for whom root gives an order.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ids {
    pub(crate) uid: u32,
    pub(crate) gid: u32,
    pub(crate) groups: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
enum News {
    /// With the number of entries so far.
    Working(u64),
    Failed {
        path: Vec<u8>,
        errno: i32,
    },
    Quotas(Vec<QuotaReport>),
    Refused(String),
    Done,
    Altered(versions::Alteration),
    /// The one that leads from the root of the file system to the directory now.
    Path(OsString),
}

/// `deputy quota --json` prints these, so the names of the fields are an interface.
#[derive(Serialize, Deserialize)]
struct QuotaReport {
    /// From the root of the file system.
    path: String,
    files: u64,
    files_limit: Option<u64>,
    bytes: u64,
    bytes_limit: Option<u64>,
}
