//! Which process has written each of one server's marks. No I/O happens here.
//!
//! After a restore, servers count on from the backup's numbers. So a store that was given up has later numbers, and only this shows
//! that they don't come after today's.

use deputy_proto::{SessionId, decode, encode};

/// Of earlier ones nothing is known.
const MAX_WRITERS: usize = 256;

/// Each writer's first number and its random one, in order.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Lineage(Vec<(u64, SessionId)>);

impl Lineage {
    /// Of marks from before format 8, none of which is a stamp. No process has the number 0.
    pub(crate) fn unsigned() -> Lineage {
        Lineage(vec![(0, SessionId(0))])
    }

    pub(crate) fn add(&mut self, number: u64, writer: SessionId) {
        if self.0.last().is_none_or(|&(_, last)| last != writer) {
            self.0.push((number, writer));
            self.0.drain(..self.0.len().saturating_sub(MAX_WRITERS));
        }
    }

    /// Whether `writer` has written the marks with that `number`, or may have.
    pub(crate) fn allows(&self, number: u64, writer: SessionId) -> bool {
        self.0.iter().rfind(|&&(first, _)| first <= number).is_none_or(|&(_, it)| it == writer)
    }

    /// What follows the marks themselves.
    pub(crate) fn trailer(&self) -> Vec<u8> {
        let mut trailer = encode(&self.0);
        trailer.extend((trailer.len() as u32).to_le_bytes());
        trailer
    }

    /// Also returns where the trailer begins.
    pub(crate) fn at_end_of(bytes: &[u8]) -> Option<(Lineage, usize)> {
        let (rest, len) = bytes.split_last_chunk()?;
        let start = rest.len().checked_sub(u32::from_le_bytes(*len) as usize)?;
        Some((Lineage(decode(&rest[start..]).ok()?), start))
    }
}
