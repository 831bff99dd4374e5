//! An index, its copies and a store, in which notes take no time and the store's work takes a few ticks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_index::{
    ApprovalRequest, Config, CopyOutput, Event, Index, IndexCopy, IndexJob, Origin, Output, Times,
};
use deputy_proto::{
    Chunk, ChunkHash, ConnId, Health, IndexNote, Instant, Note, PackId, PackStamp, Reply, Retired, ShardId,
    Stock, Whereabouts,
};

pub(crate) const TICK: Duration = Duration::from_millis(50);
pub(crate) const CONFIG: Config =
    Config { grace: Duration::from_secs(180), patience: Duration::from_secs(2) };

pub(crate) struct Rig {
    pub(crate) index: Index,
    leader: u64,
    copies: Vec<IndexCopy>,
    pub(crate) now: Instant,
    pub(crate) store: BTreeMap<PackId, Vec<Chunk>>,
    /// Each has been written again, and so has another stamp.
    pub(crate) replaced: BTreeSet<PackId>,
    pub(crate) roll_call_time: Duration,
    pub(crate) read_time: Duration,
    pub(crate) listing_time: Duration,
    /// Whether a new leader has the lists already.
    pub(crate) has_standby: bool,
    /// Its list, and any roll call that has it, take so much longer.
    pub(crate) slow_pack: Option<(PackId, Duration)>,
    /// How many packs have been read through.
    pub(crate) reads: usize,
    /// How many reads copies have been told of.
    pub(crate) told_reads: usize,
    /// Results from the store, each with when it comes.
    results: Vec<(Instant, Event<'static>)>,
    /// Those for the index, each with its copy and whether it takes a detour.
    inbox: VecDeque<(usize, IndexNote, bool)>,
    /// How many of those have been delivered.
    pub(crate) notes: usize,
    /// How many of them, pings aside, took a detour.
    pub(crate) detours: usize,
    pub(crate) is_index_stalled: bool,
    /// It loses all notes that take no detour.
    pub(crate) is_link_dead: bool,
    /// By their askers.
    pub(crate) answers: BTreeMap<PackId, Vec<Whereabouts>>,
    last_asker: u32,
}

pub(crate) fn pack(number: u32) -> PackId {
    PackId::in_lane(1, number.into(), (number % 8) as u8)
}

/// Of the chunk at that offset in that pack.
pub(crate) fn hash((pack, at): (u32, u32)) -> ChunkHash {
    let word = (u64::from(pack) << 32 | u64::from(at)).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ChunkHash(std::array::from_fn(|byte| (word ^ word >> 29).to_le_bytes()[byte % 8]))
}

pub(crate) fn places(chunks: &[(u32, u32)]) -> Vec<Whereabouts> {
    chunks.iter().map(|&(number, offset)| Whereabouts::Shared { pack: pack(number), offset }).collect()
}

impl Rig {
    /// The index has read the lists of so many `packs`, each with so many `chunks` of one byte.
    pub(crate) fn new(copies: usize, packs: u32, chunks: u32) -> Rig {
        let list =
            |pack| (0..chunks).map(|at| Chunk { hash: hash((pack, at)), offset: at, len: 1 }).collect();
        let now = Instant::default();
        let mut rig = Rig {
            index: Index::new(Times { serving: now, real: now }, 1, 0, CONFIG, Default::default()),
            leader: 1,
            copies: (0..copies).map(|_| IndexCopy::new(1, CONFIG.grace)).collect(),
            now,
            store: (0..packs).map(|number| (pack(number), list(number))).collect(),
            replaced: BTreeSet::new(),
            roll_call_time: 3 * TICK,
            read_time: Duration::ZERO,
            listing_time: TICK,
            has_standby: false,
            slow_pack: None,
            reads: 0,
            told_reads: 0,
            results: Vec::new(),
            inbox: VecDeque::new(),
            notes: 0,
            detours: 0,
            is_index_stalled: false,
            is_link_dead: false,
            answers: BTreeMap::new(),
            last_asker: 0,
        };
        rig.elect();
        rig.run_for(Duration::from_secs(1));
        rig
    }

    /// The new index has the lists of the packs after the `listing_time`.
    pub(crate) fn elect(&mut self) {
        self.elect_unannounced();
        (self.copies.iter_mut()).for_each(|copy| copy.on_started(self.now, self.leader));
        self.settle();
    }

    /// The copies hear nothing of it.
    pub(crate) fn elect_unannounced(&mut self) {
        self.leader += 1;
        let lists = self.store.iter().map(|(&pack, list)| (pack, self.has_standby.then(|| list.clone())));
        self.index =
            Index::new(Times { serving: self.now, real: self.now }, self.leader, 0, CONFIG, lists.collect());
        self.results.clear();
        self.settle();
    }

    /// Returns the asker, which is a new client.
    pub(crate) fn ask(&mut self, copy: usize, chunks: &[(u32, u32)]) -> PackId {
        self.last_asker += 1;
        let asker = PackId { shard: ShardId(copy as u16 + 1), ..PackId::shared(self.last_asker, 1) };
        let hashes = chunks.iter().copied().map(hash).collect();
        self.copies[copy].find(self.now, ConnId(self.last_asker.into()), asker, hashes);
        self.settle();
        asker
    }

    pub(crate) fn wait(&mut self, asker: PackId) -> Vec<Whereabouts> {
        for _ in 0..200 {
            if let Some(answer) = self.answers.remove(&asker) {
                return answer;
            }
            self.run_for(TICK);
        }
        panic!("no answer came");
    }

    /// The first copy's answer, and how many hashes the index was asked for meanwhile.
    pub(crate) fn find(&mut self, chunks: &[(u32, u32)]) -> (Vec<Whereabouts>, u64) {
        let (before, asker) = (self.index.counts().hashes, self.ask(0, chunks));
        (self.wait(asker), self.index.counts().hashes - before)
    }

    pub(crate) fn take_stock(&mut self, is_mostly_dead: bool) {
        let stock = Vec::from_iter(self.store.keys().map(|&pack| Stock { pack, is_mostly_dead }));
        self.tell(Event::Stock { stock: &stock, retired: &Retired::default() });
        self.settle();
    }

    pub(crate) fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += TICK;
            self.tell(Event::Tick);
            self.copies.iter_mut().for_each(|copy| copy.tick(self.now));
            self.settle();
            while let Some(at) = self.results.iter().position(|&(due, _)| due <= self.now) {
                let (_, result) = self.results.remove(at);
                self.tell(result);
                self.settle();
            }
        }
    }

    pub(crate) fn tell(&mut self, event: Event<'_>) {
        self.index.handle(Times { serving: self.now, real: self.now }, event);
    }

    fn settle(&mut self) {
        loop {
            while let Some(output) = self.index.poll_output() {
                self.obey(output);
            }
            for (at, copy) in self.copies.iter_mut().enumerate() {
                while let Some(output) = copy.poll_output() {
                    match output {
                        CopyOutput::Reply(_, Reply::Found { pack, whereabouts }) => {
                            assert_eq!(self.answers.insert(pack, whereabouts), None)
                        }
                        CopyOutput::Note(Note::Index { note, takes_detour }) => {
                            self.inbox.push_back((at, note, takes_detour))
                        }
                        other => panic!("{other:?}"),
                    }
                }
            }
            let Some((from, note, takes_detour)) = self.inbox.pop_front_if(|_| !self.is_index_stalled) else {
                return;
            };
            self.deliver(from, note, takes_detour);
        }
    }

    fn deliver(&mut self, from: usize, note: IndexNote, takes_detour: bool) {
        if self.is_link_dead && !takes_detour {
            return;
        }
        self.notes += 1;
        self.detours += usize::from(takes_detour && !matches!(note, IndexNote::Ping { .. }));
        let shard = ShardId(from as u16 + 1);
        match note {
            IndexNote::Find { number, asker, awaited, hashes } => {
                let origin = Origin::Copy { shard, number, awaited, takes_detour };
                self.tell(Event::Find { origin, asker, hashes: &hashes })
            }
            IndexNote::AskApproval { number, asker, packs } => {
                self.tell(Event::AskApproval(ApprovalRequest { shard, number, takes_detour, asker, packs }))
            }
            IndexNote::Used { packs } => self.tell(Event::Used(&packs)),
            IndexNote::Ping { number } => self.copies[from].on_pong(self.now, number, takes_detour),
            IndexNote::AskReads { number } => self.tell(Event::AskReads { shard, number, takes_detour }),
            IndexNote::Reads { number, reads } => {
                self.tell(Event::Inherited { leader: number, reads: &reads })
            }
            other => panic!("{other:?}"),
        }
    }

    fn lag_of(&self, packs: &[PackId]) -> Duration {
        self.slow_pack.filter(|(slow, _)| packs.contains(slow)).map_or(Duration::ZERO, |(_, lag)| lag)
    }

    fn obey(&mut self, output: Output) {
        let (time, result) = match output {
            Output::Found { origin: Origin::Copy { shard, number, .. }, whereabouts, positions, .. } => {
                return self.copies[usize::from(shard.0) - 1].on_found(
                    self.now,
                    number,
                    &whereabouts,
                    &positions,
                );
            }
            Output::Job(IndexJob::ReadList(pack)) => (
                self.listing_time + self.lag_of(&[pack]),
                Event::Listed { pack, list: self.store.get(&pack).cloned(), stamp: None },
            ),
            Output::Check(checkup) => {
                self.reads += 1;
                (self.read_time, Event::Checked { pack: checkup.pack, health: Health::Sound })
            }
            Output::Note { to, note: IndexNote::Approval { number, approval }, .. } => {
                return self.copies[usize::from(to.0) - 1].on_approval(self.now, number, &approval);
            }
            Output::Note { to, note: IndexNote::Reads { number, reads }, .. } => {
                self.told_reads += reads.len();
                return self.copies[usize::from(to.0) - 1].on_reads(number, reads);
            }
            Output::Note { note: IndexNote::Errand { number, .. }, .. } => {
                self.reads += 1;
                (self.read_time, Event::Read { number, is_sound: true })
            }
            Output::RollCall(call) => {
                let stamp =
                    |pack| self.store.get(pack).map(|_| PackStamp(self.replaced.contains(pack).into()));
                let stamps = Some(call.packs.iter().map(stamp).collect());
                (
                    self.roll_call_time + self.lag_of(&call.packs),
                    Event::Called { number: call.number, stamps },
                )
            }
            Output::Retire(_) => return,
            other => panic!("{other:?}"),
        };
        self.results.push((self.now + time, result));
    }
}
