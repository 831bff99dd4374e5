//! The ways of having a file open that exclude each other between clients.
//!
//! A running program reads its file a page at a time, so nobody may write it. And each kernel has its own copy of a
//! mapped page. So a client whose pages can take stores *reserves* the file, and no other may change it.

use serde::{Deserialize, Serialize};

use crate::Mode;

/// What one descriptor allows, or several together. The default only reads, and conflicts with nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenMode {
    pub writes: bool,
    pub executes: bool,
    /// In a pin, `Write` says that the file is reserved. An `open` asks for the shared mappings that it allows, and reserves nothing.
    pub maps: Option<Mode>,
}

impl OpenMode {
    pub const READ: OpenMode = OpenMode { writes: false, executes: false, maps: None };
    pub const WRITE: OpenMode = OpenMode { writes: true, ..OpenMode::READ };
    pub const EXECUTE: OpenMode = OpenMode { executes: true, ..OpenMode::READ };
    pub const MAP_READ: OpenMode = OpenMode { maps: Some(Mode::Read), ..OpenMode::READ };
    pub const MAP_WRITE: OpenMode = OpenMode { maps: Some(Mode::Write), ..OpenMode::WRITE };

    pub fn union(self, other: OpenMode) -> OpenMode {
        OpenMode {
            writes: self.writes || other.writes,
            executes: self.executes || other.executes,
            maps: self.maps.max(other.maps),
        }
    }

    pub fn intersection(self, other: OpenMode) -> OpenMode {
        OpenMode {
            writes: self.writes && other.writes,
            executes: self.executes && other.executes,
            maps: self.maps.min(other.maps),
        }
    }

    pub fn reserves(self) -> bool {
        self.maps == Some(Mode::Write)
    }

    /// Whether this would write what `other` runs or has reserved, or run what it writes.
    pub fn is_text_busy(self, other: OpenMode) -> bool {
        self.writes && (other.executes || other.reserves()) || self.executes && other.writes
    }

    /// Whether a client may not take this mode while another has `other`.
    pub fn conflicts_with(self, other: OpenMode) -> bool {
        self.is_text_busy(other) || self.maps.is_some() && other.reserves()
    }
}
