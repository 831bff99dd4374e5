//! A right as the leader weighs it and the log records it.

use deputy_proto::{Ino, Mode, Name, NameRange, Span};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Right {
    pub(crate) ino: Ino,
    pub(crate) mode: Mode,
    /// A right to read names covers exactly one.
    pub(crate) span: Span,
}

impl Right {
    pub(crate) fn whole(ino: Ino, mode: Mode) -> Right {
        Right { ino, mode, span: Span::Whole }
    }

    pub(crate) fn on_name(dir: Ino, mode: Mode, name: &Name) -> Right {
        Right { ino: dir, mode, span: Span::Names(NameRange::only(name)) }
    }

    /// Keeps a directory where it is. No entry has the empty name, so only a writer of the whole is in its way.
    pub(crate) fn anchor(dir: Ino) -> Right {
        Right::on_name(dir, Mode::Read, &Name::default())
    }

    /// The first name that it covers, unless it is on the whole inode.
    pub(crate) fn name(&self) -> Option<&Name> {
        if let Span::Names(range) = &self.span { Some(&range.start) } else { None }
    }

    /// Whether it serves a call that changes nothing. An anchor serves a rename.
    pub(crate) fn is_for_reader(&self) -> bool {
        self.mode == Mode::Read && self.name().is_none_or(|name| !name.is_empty())
    }
}
