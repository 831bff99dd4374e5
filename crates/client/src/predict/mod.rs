//! Guesses about which rights a program will need next. They only shape queries, so a wrong one only costs time.

mod prefixes;
mod read_ahead;

pub(crate) use self::prefixes::Prefixes;
pub(crate) use self::read_ahead::ReadAhead;
