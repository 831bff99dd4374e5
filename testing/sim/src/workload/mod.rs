//! The programs that a seed runs. They ignore most errors: judging answers is the oracle's job.

mod fights;
mod jobs;
mod passes;
mod scramble;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{Call, Done, FsError, NewInode};
use deputy_proto::{Ino, Kind, Place};
use fastrand::Rng;

pub(crate) use jobs::read_tree;

use crate::process::{Fs, FsResult, Signal, place};
use crate::time::{any_span, millis, secs};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Workload {
    /// Any call at all, on a handful of names that everybody uses.
    Scramble,
    /// The same, in a directory of the client's own.
    PrivateScramble,
    /// Builds a tree in a new directory, syncs it, and removes it.
    Job,
    /// Makes and removes names with a prefix of its own, in a shared directory.
    PrefixWriter,
    /// Makes files with random names in a shared directory, and moves some into another.
    TempFiles,
    /// Moves directories into each other.
    Tangle,
    /// Makes empty directories for others, and fills or removes theirs.
    Handover,
    /// Appends to shared files, under locks or not, and removes them while they are open. Now and then it maps one.
    Logger,
    /// Lists and looks up without a break in the shared directory.
    Watcher,
    /// Reads a whole tree, or removes it.
    Walker,
    /// Gathers files and directories from other shards, changes them, and publishes them by a name or a rename.
    Publisher,
    /// Links and moves runs of files between two directories, as `cp -al` and `mv` do, and makes and changes others in both.
    Mover,
    /// Races the others for each of a series of names that nobody has used yet.
    Claimer,
    /// Replaces a shared file by a rename, reads it, or takes and drops a lock file beside it.
    Rival,
    /// Reads, changes or removes most of a tree that all share, by name and in any order.
    Passer,
    /// Loads a page of a shared file through a descriptor that only reads, and later stores to it. Others write there.
    Mapper,
}

impl Workload {
    pub(crate) const DRAWN: [Workload; 15] = [
        Workload::Scramble,
        Workload::PrivateScramble,
        Workload::Job,
        Workload::PrefixWriter,
        Workload::TempFiles,
        Workload::Tangle,
        Workload::Handover,
        Workload::Logger,
        Workload::Watcher,
        Workload::Walker,
        Workload::Publisher,
        Workload::Mover,
        Workload::Claimer,
        Workload::Rival,
        Workload::Passer,
    ];
}

/// One running workload.
pub(crate) struct Worker {
    pub fs: Fs,
    pub rng: Rng,
    pub client: usize,
    /// Steps left for this worker.
    pub budget: u32,
    /// The longest rest between bursts.
    pub rest: Duration,
    pub stop: Rc<Cell<bool>>,
}

impl Worker {
    pub(crate) async fn run(mut self, workload: Workload) {
        while self.goes_on().await {
            let result = match workload {
                Workload::Scramble => self.scramble(false).await,
                Workload::PrivateScramble => self.scramble(true).await,
                Workload::Job if self.one_in(3) => self.outgrow().await,
                Workload::Job => self.job().await,
                Workload::PrefixWriter => self.write_prefix().await,
                Workload::TempFiles => self.temp_file().await,
                Workload::Tangle => self.tangle().await,
                Workload::Handover => self.hand_over().await,
                Workload::Logger => self.log().await,
                Workload::Watcher => self.watch().await,
                Workload::Walker => self.walk().await,
                Workload::Publisher => self.publish().await,
                Workload::Mover => self.move_many().await,
                Workload::Claimer => self.claim().await,
                Workload::Rival => self.vie().await,
                Workload::Passer => self.pass_over_tree().await,
                Workload::Mapper => self.store_after_a_load().await,
            };
            let _ = self.recover(result).await;
        }
    }

    /// Spends a step, and sometimes rests. False when it is time to stop.
    async fn goes_on(&mut self) -> bool {
        let most = match self.rng.u8(..16) {
            0 => self.rest,
            1..4 => millis(20),
            _ => Duration::ZERO,
        };
        if !most.is_zero() {
            self.fs.sleep(any_span(&mut self.rng, most)).await;
        }
        self.budget = self.budget.saturating_sub(1);
        self.budget > 0 && !self.stop.get()
    }

    fn one_in(&mut self, odds: u32) -> bool {
        self.rng.u32(..odds) == 0
    }

    fn pick<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        self.rng.choice(items).cloned()
    }

    /// Bytes that no hole can pass for. Some repeat, as a pack may share them between files.
    fn data(&mut self) -> Bytes {
        match self.rng.u8(..32) {
            0 => vec![b'='; 5000].into(),
            1..4 => Bytes::from_static(b"the same in every job"),
            4..10 => format!("a source, revision {}", self.rng.u8(..3)).into(),
            _ => (0..self.rng.usize(1..24)).map(|_| self.rng.alphanumeric() as u8).collect(),
        }
    }

    async fn call_impatiently(&mut self, call: Call) -> FsResult<Done> {
        let signal = if self.one_in(3) { Signal::Kill } else { Signal::Interrupt };
        self.fs.call_within(any_span(&mut self.rng, secs(2)), signal, call).await
    }

    /// Finds a directory, or makes it.
    async fn dir(&mut self, place: Place) -> FsResult<Ino> {
        match self.fs.lookup(place.clone()).await {
            Ok(stat) if stat.attr.kind == Kind::Dir => Ok(stat.ino),
            Ok(_) => Err(FsError::NotDir),
            Err(_) => {
                let made = self.fs.make(place, NewInode::Dir).await;
                self.recover(made).await
            }
        }
    }

    async fn top(&mut self, name: &str) -> FsResult<Ino> {
        self.dir(place(Ino::ROOT, name)).await
    }

    /// As a farm's agent does, looks at a loss and accepts it, after a while in which there may be another. It stops
    /// no job first, and is sometimes late, so that calls of every kind meet the loss.
    async fn recover<T>(&mut self, result: FsResult<T>) -> FsResult<T> {
        if matches!(result, Err(FsError::Lost)) && self.one_in(2) {
            if self.one_in(3) {
                let _ = self.fs.syncfs().await;
            }
            let seen = self.fs.losses().await?.latest;
            self.goes_on().await;
            self.fs.call(Call::AcceptLoss { seen }).await?;
        }
        result
    }

    /// Now and then, saves what has been done in `dir`.
    async fn maybe_sync(&mut self, dir: Ino) -> FsResult<()> {
        match self.rng.u8(..24) {
            0 => self.fs.syncfs().await,
            1 => {
                let handle = self.fs.open_dir(dir).await?;
                self.fs.fsync(handle).await.and(self.fs.close(handle).await)
            }
            _ => Ok(()),
        }
    }
}
