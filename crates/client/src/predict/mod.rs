//! Guesses about what a program will do next. They only shape queries and placement, so a wrong one only costs time.

mod findings;
mod handovers;
mod name_runs;
mod neighbours;
mod prefixes;
mod read_ahead;
mod spreading;
mod streak;

pub(crate) use self::findings::Findings;
pub(crate) use self::neighbours::packs_near;
pub(crate) use self::prefixes::Prefixes;
pub(crate) use self::read_ahead::ReadAhead;
pub(crate) use self::spreading::Spreading;
pub(crate) use self::streak::Tally;
