//! The versions of what is stored: log entries, checkpoints, and the rules by which entries apply.
//!
//! Every build opens every format that has been released. Encodings are positional, so:
//!
//! - A stored enum only grows, at its end. A stored struct keeps its shape; a new shape is a new variant.
//! - New replicated state is a new kind of item in a checkpoint.
//! - A shard logs the format that it is in. A change to what applying accepts, does or digests asks for that
//!   first, since an old log must replay with its old results.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    V6,
    V7,
    V8,
}

impl Format {
    /// It was never logged, so a log that names no format is in this one.
    pub const OLDEST: Format = Format::V6;
    pub const NEWEST: Format = Format::V8;

    pub const fn number(self) -> u16 {
        match self {
            Format::V6 => 6,
            Format::V7 => 7,
            Format::V8 => 8,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("format {0}, and this program reads format {oldest} to {newest}", oldest = Format::OLDEST, newest = Format::NEWEST)]
pub struct UnknownFormat(pub String);

impl TryFrom<u16> for Format {
    type Error = UnknownFormat;

    fn try_from(number: u16) -> Result<Format, UnknownFormat> {
        let known = [Format::V6, Format::V7, Format::V8].into_iter().find(|format| format.number() == number);
        known.ok_or_else(|| UnknownFormat(number.to_string()))
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number().fmt(f)
    }
}
