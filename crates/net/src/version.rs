//! What a program says of itself when it connects.

use std::fmt;
use std::sync::OnceLock;

use deputy_proto::Format;
use serde::{Deserialize, Serialize};

static NAME: OnceLock<&str> = OnceLock::new();

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// The number of its newest [`Format`], which this build may not know.
    pub format: u16,
    /// Its release and commit.
    pub name: String,
}

impl Version {
    pub fn ours() -> Version {
        let name = NAME.get().copied().unwrap_or(env!("CARGO_PKG_VERSION"));
        Version { format: Format::NEWEST.number(), name: name.to_owned() }
    }

    /// Only the program knows its commit, or each commit would rebuild every crate. The first call counts.
    pub fn name_ours(name: &'static str) {
        NAME.get_or_init(|| name);
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, format {}", self.name.escape_debug(), self.format)
    }
}
