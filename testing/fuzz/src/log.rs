//! A real log on a real disk, damaged and then opened. What is applied from it must be a prefix of what was written.

use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, mpsc};

use arbitrary::{Result, Unstructured};
use deputy_proto::{Instant, ServerId};
use deputy_replica::{Limits, Machine, PeerMessage};
use deputy_replica_host::{DiskError, Host, Identity, Sink};

const IDENTITY: Identity = Identity { cluster: 1, server: ServerId(0), shards: 1 };
const ENTRIES: u8 = 12;

/// The files of a healthy disk, largest first.
static DISK: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    deputy_replica_host::format(dir.path(), IDENTITY, &[IDENTITY.server], 1).unwrap();
    let host = start(dir.path(), ENTRIES).unwrap();
    while applied(&host) < ENTRIES {}
    drop(host);
    let logs = fs::read_dir(dir.path().join("log"))
        .unwrap()
        .map(|file| Path::new("log").join(file.unwrap().file_name()));
    let read = |name: PathBuf| (name.clone(), fs::read(dir.path().join(name)).unwrap());
    let mut files: Vec<_> = logs.chain(["identity".into()]).map(read).collect();
    files.sort_by_key(|(name, bytes)| (std::cmp::Reverse(bytes.len()), name.clone()));
    files
});

pub(crate) fn run(input: &[u8]) {
    let mut files = DISK.clone();
    let _ = damage(&mut files, &mut Unstructured::new(input));
    open(&files);
}

fn open(files: &[(PathBuf, Vec<u8>)]) {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("log")).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    if let Ok(host) = start(dir.path(), 0) {
        // The replica starts before the first errand, and applies what it can before the second.
        assert!(applied(&host) <= applied(&host));
    }
}

fn damage(files: &mut [(PathBuf, Vec<u8>)], choices: &mut Unstructured) -> Result<()> {
    for _ in 0..choices.int_in_range(1..=3)? {
        let (_, bytes) = &mut files[choices.choose_index(4 * files.len())?.saturating_sub(3 * files.len())];
        let at = choices.int_in_range(0..=bytes.len())?;
        let end = bytes.len().min(at + usize::from(choices.arbitrary::<u8>()?));
        match choices.choose_index(6)? {
            0 => bytes.truncate(at),
            1 => bytes[at..end].fill(0),
            2 => drop(bytes.drain(at..end)),
            3 => bytes.extend_from_within(at..),
            _ => bytes[at..end].iter_mut().zip(choices.arbitrary::<[u8; 8]>()?).for_each(|(a, b)| *a ^= b),
        }
    }
    Ok(())
}

fn start(dir: &Path, goal: u8) -> Result<Host<Counter>, DiskError> {
    Host::start(dir, IDENTITY, vec![IDENTITY.server], Limits::default(), |_| goal, |_| Box::new(Nowhere))
        .inspect(|host| {
            host.handles().iter().for_each(|handle| handle.with(|replica| replica.do_without_a_store()))
        })
}

fn applied(host: &Host<Counter>) -> u8 {
    let (answer, answered) = mpsc::channel();
    host.handles()[0].with(move |replica| answer.send(replica.machine().applied).unwrap());
    answered.recv().unwrap()
}

/// Proposes numbered entries up to `goal`, one at a time, and takes them only in order.
struct Counter {
    goal: u8,
    applied: u8,
    may_propose: bool,
}

/// The last is large, and compresses well.
fn entry(number: u8) -> Vec<u8> {
    vec![number; if number + 1 == ENTRIES { 10_000 } else { 10 }]
}

impl Machine for Counter {
    type Config = u8;
    type Snapshot = u8;
    type Input = ();
    type Output = ();

    fn new(goal: u8) -> Counter {
        Counter::restore(goal, 0)
    }

    fn restore(goal: u8, applied: u8) -> Counter {
        Counter { goal, applied, may_propose: false }
    }

    fn snapshot(&self) -> u8 {
        self.applied
    }

    fn to_chunks(applied: &u8) -> impl Iterator<Item = Vec<u8>> {
        std::iter::once(vec![*applied])
    }

    fn from_chunks(chunks: impl Iterator<Item = Vec<u8>>) -> Result<u8, String> {
        chunks.flatten().next().ok_or_else(|| "empty".into())
    }

    fn lead(&mut self, _: Instant, _: u64) {
        self.may_propose = true;
    }

    fn follow(&mut self, _: Option<ServerId>) {}

    fn tick(&mut self, _: Instant) {}

    fn propose(&mut self, _: Instant) -> Option<Vec<u8>> {
        (std::mem::take(&mut self.may_propose) && self.applied < self.goal).then(|| entry(self.applied))
    }

    fn apply(&mut self, _: Instant, bytes: &[u8]) -> Result<(), Box<dyn Error>> {
        assert!(bytes == entry(self.applied), "entry {} is wrong", self.applied);
        self.applied += 1;
        self.may_propose = self.goal > 0;
        Ok(())
    }

    fn on_input(&mut self, _: Instant, (): ()) {}

    fn is_full(&self) -> bool {
        false
    }

    fn poll_output(&mut self) -> Option<()> {
        None
    }
}

struct Nowhere;

impl Sink<Counter> for Nowhere {
    fn send(&mut self, _: ServerId, _: PeerMessage) {}

    fn output(&mut self, (): ()) {}

    fn flush(&mut self) {}

    fn has_room(&mut self) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The engine's headers have no checksums. The lowest bit of one byte says whether a batch is compressed.
    #[test]
    fn no_byte_of_a_log_is_believed_blindly() {
        for at in 0..DISK[0].1.len() {
            let mut files = DISK.clone();
            files[0].1[at] ^= 1;
            open(&files);
        }
    }

    /// Batches in the middle are all of one size, so one of these cuts takes out exactly one.
    #[test]
    fn a_batch_that_is_cut_out_leaves_no_hole() {
        for len in 1..160 {
            let mut files = DISK.clone();
            let middle = files[0].1.len() / 2;
            files[0].1.drain(middle..middle + len);
            open(&files);
        }
    }
}
