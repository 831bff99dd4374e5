//! The servers' work on shared packs: the index's jobs, and collectors that may pause between any two steps.

use std::time::Duration;

use deputy_collector::Census;
use deputy_proto::{Chunk, ChunkHash, PackId, Principal, Request, Resident, ServerId, ShardId, probe};
use deputy_shard::{ConnId, IndexJob};
use deputy_store::{BlockSet, Key};

use super::{Event, World, trace};
use crate::store::Write;
use crate::time::{any_span, millis, secs};

/// The connection that lies come on. Nobody listens there.
pub(super) const LIAR: ConnId = ConnId(u64::MAX);

/// What has been decided, and reaches the store some time later.
pub(super) enum Step {
    /// A round of some collector.
    Round,
    /// Its writer has given up, or died.
    Land(Write),
    /// The store confirms it, and then the `old` tries are deleted.
    Replace {
        write: Write,
        old: Vec<Key>,
        may_pause: bool,
    },
    Publish(ShardId, Option<Census>),
    Delete(Vec<Key>),
}

impl World {
    pub fn shared_packs(&self) -> Vec<PackId> {
        self.store.packs().into_iter().filter(|pack| pack.is_shared()).collect()
    }

    /// The bytes of all packs, private and shared.
    pub fn stored_bytes(&self) -> u64 {
        self.store.listing(|_| true).iter().map(|(_, bytes)| bytes).sum()
    }

    /// From now on the store takes only so many bytes a second, from all clients together.
    pub fn throttle_store(&mut self, bytes_per_second: u32) {
        self.store.throttle = Some((bytes_per_second, self.now()));
    }

    /// The same, but so few that the oracle must allow for it.
    pub fn overload_store(&mut self, bytes_per_second: u32) {
        self.throttle_store(bytes_per_second);
        self.store.is_overloaded = true;
    }

    /// Nobody may read it until it has been mended: this store has no checksums.
    pub fn damage(&mut self, pack: PackId) {
        self.store.damage(pack);
    }

    /// Puts another object in the place of `pack`, with the bytes that it has now.
    pub fn replace(&mut self, pack: PackId) {
        self.store.touch(pack);
    }

    pub fn lose(&mut self, pack: PackId) {
        self.store.delete(&[Key::first(pack)]);
    }

    /// By all clients, without repeats.
    pub fn uploaded_bytes(&self) -> usize {
        self.store.uploaded_bytes
    }

    /// How often a server has read a shared pack through.
    pub fn checkups(&self) -> usize {
        self.store.checkups
    }

    /// How often a server has read a shared pack's list.
    pub fn list_reads(&self) -> usize {
        self.store.list_reads
    }

    /// Returns the shared pack, and its list if the job has worked.
    pub(super) fn do_index_job(&mut self, job: IndexJob) -> (PackId, Option<Vec<Chunk>>) {
        trace!(self, "index job {job:?}");
        match job {
            IndexJob::ReadList(pack) => {
                self.store.list_reads += 1;
                (pack, self.store.list(pack).filter(|_| !self.store.is_stalled))
            }
            IndexJob::Copy { from, to } => {
                let Some((copy, list)) = self.store.copy(&from, to) else { return (to, None) };
                (to, self.write(copy).then_some(list))
            }
        }
    }

    /// Returns whether the pack is durable.
    pub(super) fn shelve(&mut self, pack: PackId, is_first: bool, contents: &[Resident]) -> bool {
        let write = self.store.shelve(pack, is_first, contents);
        self.write(write)
    }

    /// Returns whether the store confirms it. A write that has timed out lands all the same.
    fn write(&mut self, write: Write) -> bool {
        if self.store.is_stalled {
            self.take_step(Step::Land(write), true);
        } else {
            self.store.land(write, true);
        }
        !self.store.is_stalled
    }

    /// A collector that `may_pause` may also die at either step.
    pub(super) fn rewrite(&mut self, pack: PackId, live: &BlockSet, may_pause: bool) {
        let Some((write, old)) = self.store.rewrite(pack, live) else { return };
        trace!(self, "collector leaves {} blocks of {pack}, in place of {old:?}", live.count());
        let step = match may_pause.then(|| self.rng.u8(..8)) {
            Some(0) => Step::Land(write),
            Some(1) => Step::Replace { write, old: Vec::new(), may_pause },
            _ => Step::Replace { write, old, may_pause },
        };
        self.take_step(step, may_pause);
    }

    /// Just before `server` is asked for `hashes`, a liar tells it that some other bytes have them.
    pub(super) fn lie_about(&mut self, server: ServerId, shard: ShardId, hashes: &[ChunkHash]) {
        let (pack, len) = self.store.write_forgery();
        probe::reached("sim: a client lied about a hash");
        let chunks = hashes.iter().map(|&hash| Chunk { hash, offset: 0, len }).collect();
        self.with_shard(server, shard, |shard, now| {
            shard.on_request(now, LIAR, Principal(u128::MAX), Request::Offer { pack, chunks })
        });
    }

    pub(super) fn on_step(&mut self, step: Step) {
        match step {
            Step::Round => {
                let server = ServerId(self.rng.u32(..self.settings.servers));
                let shard = ShardId(self.rng.u16(..self.shards().len() as u16));
                // Any replica's view will do, but only a leader can log anything.
                let server = self.leader(shard).filter(|_| self.rng.u8(..4) > 0).unwrap_or(server);
                self.sweep(server, shard, true);
                let pause = any_span(&mut self.rng, millis(400));
                self.agenda.after(millis(20) + pause, Event::Sharing(Step::Round));
            }
            Step::Land(write) => self.store.land(write, false),
            Step::Replace { write, old, may_pause } => {
                self.store.land(write, true);
                self.take_step(Step::Delete(old), may_pause);
            }
            Step::Publish(shard, census) => drop(self.store.censuses.insert(shard, census)),
            Step::Delete(keys) => {
                trace!(self, "collector deletes {keys:?}");
                self.store.delete(&keys);
            }
        }
    }

    pub(super) fn take_step(&mut self, step: Step, may_pause: bool) {
        let pause = if may_pause && self.rng.u8(..8) == 0 {
            any_span(&mut self.rng, secs(8))
        } else {
            Duration::ZERO
        };
        if pause.is_zero() { self.on_step(step) } else { self.agenda.after(pause, Event::Sharing(step)) }
    }
}
