//! Who makes calls, and the names that they use. Names are structured so that records stay small.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One mount under load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Worker(pub u16);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, clap::ValueEnum,
)]
pub(crate) enum Role {
    /// Runs jobs, nearly all in directories of its own.
    Builder,
    /// Runs jobs, mostly in the scratch directories.
    Sharer,
    /// Watches other mounts' jobs, then reads their trees back and removes them.
    Visitor,
    /// Reads back whatever is left once the load has ended.
    Auditor,
    /// Keeps saving a change on every shard.
    Prober,
    /// Reads what the other mount's prober has saved.
    Onlooker,
}

/// One process that makes one call at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Actor {
    pub worker: Worker,
    pub role: Role,
}

impl Actor {
    pub(crate) fn number(self) -> u32 {
        u32::from(self.worker.0) * 8 + self.role as u32
    }
}

impl fmt::Display for Actor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "mount-{}-{}", self.worker.0, format!("{:?}", self.role).to_lowercase())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Name {
    /// Has the actor's own prefix, and is used for one inode only.
    Own {
        actor: u32,
        serial: u32,
    },
    /// Looks as if it came from `mkstemp`, and is used for one inode only.
    Random {
        actor: u32,
        serial: u32,
    },
    /// A file's name that is fought over.
    Hot(u32),
    /// A directory's name that is fought over.
    Gate(u32),
    /// The top of one round's tree.
    Round(u32),
    Scratch(u32),
    /// The directory in which all actors move directories into each other.
    Arena,
    /// A file that all append to.
    Log,
    /// A file that all change under a lock.
    Ledger(u32),
    /// A file that all change without one.
    Board,
    /// Found in a listing, though no actor could have made it.
    Alien,
}

/// Multiplying by this scatters numbers, and multiplying by its inverse brings them back.
const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
const GATHER: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(SCATTER.wrapping_mul(GATHER) == 1);

impl Name {
    pub(crate) fn parse(bytes: &[u8]) -> Name {
        let name = str::from_utf8(bytes).ok().and_then(Name::parse_loosely);
        name.filter(|name| name.to_string().as_bytes() == bytes).unwrap_or(Name::Alien)
    }

    fn parse_loosely(text: &str) -> Option<Name> {
        if let Some(hex) = text.strip_prefix("tmp") {
            let number = u64::from_str_radix(hex, 16).ok()?.wrapping_mul(GATHER);
            return Some(Name::Random { actor: (number >> 32) as u32, serial: number as u32 });
        }
        if let Some((actor, serial)) = text.strip_prefix("job").and_then(|rest| rest.split_once('-')) {
            return Some(Name::Own { actor: actor.parse().ok()?, serial: serial.parse().ok()? });
        }
        let word = text.trim_end_matches(|c: char| c.is_ascii_digit());
        let number = text[word.len()..].parse().ok();
        match word {
            "hot" => number.map(Name::Hot),
            "gate" => number.map(Name::Gate),
            "round" => number.map(Name::Round),
            "scratch" => number.map(Name::Scratch),
            "ledger" => number.map(Name::Ledger),
            "arena" => Some(Name::Arena),
            "log" => Some(Name::Log),
            "board" => Some(Name::Board),
            _ => None,
        }
    }

    pub(crate) fn is_for_one_inode(self) -> bool {
        matches!(self, Name::Own { .. } | Name::Random { .. })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Name::Own { actor, serial } => write!(f, "job{actor}-{serial}"),
            Name::Random { actor, serial } => {
                write!(f, "tmp{:016x}", (u64::from(actor) << 32 | u64::from(serial)).wrapping_mul(SCATTER))
            }
            Name::Hot(number) => write!(f, "hot{number}"),
            Name::Gate(number) => write!(f, "gate{number}"),
            Name::Round(number) => write!(f, "round{number}"),
            Name::Scratch(number) => write!(f, "scratch{number}"),
            Name::Ledger(number) => write!(f, "ledger{number}"),
            Name::Arena => f.write_str("arena"),
            Name::Log => f.write_str("log"),
            Name::Board => f.write_str("board"),
            Name::Alien => f.write_str("(a name that nobody made)"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_read_back_exactly() {
        let (actor, serial) = (13, 70_000);
        for name in [Name::Own { actor, serial }, Name::Random { actor, serial }, Name::Hot(2), Name::Log] {
            assert_eq!(Name::parse(name.to_string().as_bytes()), name);
        }
        for text in [&b"hot01"[..], b"log1", b"job1-", b"\xff", b""] {
            assert_eq!(Name::parse(text), Name::Alien);
        }
    }
}
