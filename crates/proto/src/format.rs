//! The versions of what is stored and sent: log entries, checkpoints, messages, and the rules by which entries apply.
//!
//! Every build opens every format that has been released, and works beside builds of the one before its own.
//! Encodings are positional, so docs/design/formats.md has rules for each change.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    V6,
    V7,
    V8,
    /// No format has the number 9, which builds of format 8 send in their greetings.
    V10,
    V11,
    /// Stands for a later release's, in tests of upgrades.
    #[cfg(any(feature = "probes", feature = "next-format"))]
    Next,
}

impl Format {
    /// It was never logged, so a log that names no format is in this one.
    pub const OLDEST: Format = Format::V6;
    /// Any older one is only read, and is left as soon as it has been.
    pub const OLDEST_WRITTEN: Format = Format::V10;
    #[cfg(not(feature = "next-format"))]
    pub const NEWEST: Format = Format::V11;
    #[cfg(feature = "next-format")]
    pub const NEWEST: Format = Format::Next;

    pub const fn number(self) -> u16 {
        6 + self as u16 + (self as u16 > Format::V8 as u16) as u16
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("format {0}, and this program reads format {oldest} to {newest}", oldest = Format::OLDEST, newest = Format::NEWEST)]
pub struct UnknownFormat(pub String);

impl TryFrom<u16> for Format {
    type Error = UnknownFormat;

    fn try_from(number: u16) -> Result<Format, UnknownFormat> {
        let known = [
            Format::V6,
            Format::V7,
            Format::V8,
            Format::V10,
            Format::V11,
            #[cfg(any(feature = "probes", feature = "next-format"))]
            Format::Next,
        ];
        known.into_iter().find(|it| it.number() == number).ok_or_else(|| UnknownFormat(number.to_string()))
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number().fmt(f)
    }
}
