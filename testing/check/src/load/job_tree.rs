//! The directories and files that a job has made.

use super::calls::Open;
use crate::record::{Ino, Name};

/// What the actor believes of its tree. It is only a source of sensible calls: visitors change the tree too.
pub(super) struct Job {
    /// The first is the top.
    pub dirs: Vec<JobDir>,
    pub files: Vec<JobFile>,
}

pub(super) struct JobDir {
    pub open: Open,
    pub parent: usize,
    pub name: Name,
}

#[derive(Clone, Copy)]
pub(super) struct JobFile {
    pub dir: usize,
    pub name: Name,
    pub ino: Ino,
    /// Whether it may have another name. Renaming one name of a file onto another does nothing.
    pub is_linked: bool,
}
