//! The ways of having a file open that exclude each other between clients.
//!
//! A running program reads its file a page at a time, so nobody may write it. And each kernel has its own copy of a
//! mapped page, so a file that one client can store into through a mapping may be mapped by no other.

use serde::{Deserialize, Serialize};

use crate::Mode;

/// What one descriptor allows, or several together. The default only reads, and conflicts with nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenMode {
    pub writes: bool,
    pub executes: bool,
    /// The shared mappings that it allows. The kernel does not say whether any are made.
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

    /// Whether one writes what the other executes.
    pub fn is_text_busy(self, other: OpenMode) -> bool {
        self.writes && other.executes || self.executes && other.writes
    }

    /// Whether two clients may not have a file open in these two modes.
    pub fn conflicts_with(self, other: OpenMode) -> bool {
        let both_map = self.maps.is_some() && other.maps.is_some();
        self.is_text_busy(other) || both_map && self.maps.max(other.maps) == Some(Mode::Write)
    }
}
