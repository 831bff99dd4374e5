//! Endless temporary files: create one, and remove the oldest once there are enough.

use std::collections::VecDeque;

use deputy_proto::{Ino, Name};
use fastrand::Rng;

use crate::contents::Contents;
use crate::executor::{Session, name};
use crate::fault::Fault;

/// As `mktemp` makes them. With ten random characters, two never collide in practice.
pub(crate) fn random_name(rng: &mut Rng) -> Name {
    let mut name = *b"tmp.XXXXXXXXXX";
    name[4..].fill_with(|| rng.alphanumeric() as u8);
    Name::new(&name).expect("it is short")
}

/// A name from which `number` can be read back, but which does not sort by it.
pub(crate) fn scattered_name(number: u64) -> Name {
    name(format_args!("{:04x}-{number}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48))
}

pub(crate) fn number_in_scattered_name(name: &[u8]) -> Option<u64> {
    str::from_utf8(name.get(5..)?).ok()?.parse().ok()
}

pub(crate) enum Naming {
    /// `job7-1.tmp`, `job7-2.tmp` and so on.
    Prefixed(usize),
    Random(Rng),
    Scattered,
}

pub(crate) struct Churn {
    pub(crate) dir: Ino,
    naming: Naming,
    window: usize,
    /// Oldest first.
    pub(crate) live: VecDeque<(Name, Ino)>,
    pub(crate) created: u64,
}

impl Churn {
    pub(crate) fn new(dir: Ino, naming: Naming, window: usize) -> Churn {
        Churn { dir, naming, window, live: VecDeque::new(), created: 0 }
    }

    pub(crate) fn changes(&self) -> u64 {
        2 * self.created - self.live.len() as u64
    }

    /// Makes one change. Returns the name, if that was a removal.
    pub(crate) async fn change(&mut self, session: &Session) -> Result<Option<Name>, Fault> {
        if self.live.len() > self.window {
            session.unlink(self.dir, &self.live[0].0).await?;
            return Ok(self.live.pop_front().map(|(name, _)| name));
        }
        let name = match &mut self.naming {
            Naming::Prefixed(job) => name(format_args!("job{job}-{}.tmp", self.created)),
            Naming::Random(rng) => random_name(rng),
            Naming::Scattered => scattered_name(self.created),
        };
        let ino = session.create(self.dir, &name, Contents::EMPTY).await?;
        self.live.push_back((name, ino));
        self.created += 1;
        Ok(None)
    }

    pub(crate) async fn clean_up(self, session: Session) {
        for (name, _) in &self.live {
            session.report(session.unlink(self.dir, name).await);
            session.step().await;
        }
        session.report(session.sync().await);
    }
}
