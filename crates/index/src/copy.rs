//! A copy of the index, which a shard's leader keeps for its clients.
//!
//! The copy remembers the places that the index has given. It passes each question on with the hashes that it does not know, and
//! with one *sample* hash for each pack that it knows the others to be in. If the index still gives the sample its place, then that
//! pack has passed a roll call since the question came, and has lately been read. So the copy decides nothing that bears on safety,
//! and the index's work follows the new chunks and the packs, not the files.
//!
//! The copy also keeps the times of the index's reads of packs, and hands them to its next leader. And it runs the index's errands.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Checkup, Chunk, ChunkHash, ConnId, Errand, IndexNote, Instant, Note, PackId, PackStamp, Reply, SoundRead,
    Whereabouts,
};

use crate::IndexJob;
use crate::kept_reads::KeptReads;
use crate::places::{Place, Places};
use crate::roll_calls::{LEADER_SHIFT, MAX_HASHES, QUESTION_WEIGHT};

/// No client waits longer for an answer.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// If the index has owed an answer for so long and has said nothing, the link to its server may be dead.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(500);
const DETOURS_FOR: Duration = Duration::from_secs(30);
/// Each holds a pack in the server's memory.
const MAX_ERRANDS: usize = 16;

/// Call [`poll_output`](IndexCopy::poll_output) until it returns `None`, after each other call.
pub struct IndexCopy {
    places: Places,
    /// By their numbers, which no other leader of the shard uses.
    questions: BTreeMap<u64, Question>,
    last_number: u64,
    weight: usize,
    /// The clients that a new index must hear from again.
    offerers: BTreeSet<u64>,
    reads: KeptReads,
    /// The number of each that is under way, by the shared pack that it writes or reads.
    errands: BTreeMap<PackId, u64>,
    last_errand: u64,
    heard_at: Instant,
    detours_until: Instant,
    outputs: VecDeque<CopyOutput>,
}

#[derive(Debug)]
pub enum CopyOutput {
    Reply(ConnId, Reply),
    /// To the index.
    Note(Note),
    /// Its end goes to [`IndexCopy::on_copied`].
    Job(IndexJob),
    /// Its end goes to [`IndexCopy::on_checked`].
    Check(Checkup),
}

/// One that has been passed on.
struct Question {
    conn: ConnId,
    asker: PackId,
    asked_at: Instant,
    hashes: Vec<ChunkHash>,
    /// For each hash, its place if the copy knew that.
    known: Vec<Option<Whereabouts>>,
    samples: Vec<Place>,
}

impl IndexCopy {
    /// For the shard's `leader`th leader.
    pub fn new(leader: u64) -> IndexCopy {
        let (places, questions, weight, offerers, heard_at, detours_until, outputs) = Default::default();
        IndexCopy {
            places,
            questions,
            last_number: leader << LEADER_SHIFT,
            weight,
            offerers,
            reads: KeptReads::default(),
            errands: BTreeMap::new(),
            last_errand: 0,
            heard_at,
            detours_until,
            outputs,
        }
    }

    pub fn poll_output(&mut self) -> Option<CopyOutput> {
        self.outputs.pop_front()
    }

    /// A client asks where these bytes are, for its batch `asker`. It gets one answer at most.
    pub fn find(&mut self, now: Instant, conn: ConnId, asker: PackId, hashes: Vec<ChunkHash>) {
        self.tick(now);
        if self.weight >= MAX_HASHES {
            return self.answer(conn, asker, vec![Whereabouts::Unread; hashes.len()]);
        }
        let mut samples = BTreeMap::new();
        let known = Vec::from_iter(hashes.iter().map(|hash| {
            let (offset, sample) = self.places.find(hash)?;
            samples.insert(sample.pack, sample);
            Some(Whereabouts::Shared { pack: sample.pack, offset })
        }));
        let samples = samples.into_values().collect();
        self.pass_on(now, Question { conn, asker, asked_at: now, hashes, known, samples });
    }

    pub fn offer(&mut self, now: Instant, conn: ConnId, pack: PackId, chunks: Vec<Chunk>) {
        self.offerers.insert(conn.0);
        self.send(now, IndexNote::Offer { pack, chunks });
    }

    pub fn on_still_uploading(&mut self, now: Instant, batch: PackId, bytes: u32) {
        self.send(now, IndexNote::StillUploading { batch, bytes });
    }

    pub fn on_disconnect(&mut self, conn: ConnId) {
        self.offerers.remove(&conn.0);
    }

    pub fn on_reads(&mut self, number: u64, reads: Vec<SoundRead>) {
        self.reads.on_answer(number, reads);
    }

    /// One that it drops is soon overdue.
    pub fn on_errand(&mut self, leader: u64, number: u64, errand: Errand) {
        let is_new = leader == self.last_number >> LEADER_SHIFT && number > self.last_errand;
        let (Errand::Copy { to: pack, .. } | Errand::Read { pack, .. }) = errand;
        if !is_new || self.errands.len() >= MAX_ERRANDS || self.errands.contains_key(&pack) {
            return;
        }
        self.last_errand = number;
        self.errands.insert(pack, number);
        self.outputs.push_back(match errand {
            Errand::Copy { from, to } => CopyOutput::Job(IndexJob::Copy { from, to }),
            Errand::Read { pack, list } => CopyOutput::Check(Checkup { pack, list, spares: Vec::new() }),
        });
    }

    pub fn on_copied(&mut self, now: Instant, to: PackId, pack: Option<(Vec<Chunk>, PackStamp)>) {
        if let Some(number) = self.errands.remove(&to) {
            self.send(now, IndexNote::Copied { number, pack });
        }
    }

    pub fn on_checked(&mut self, now: Instant, pack: PackId, is_sound: bool) {
        if let Some(number) = self.errands.remove(&pack) {
            self.send(now, IndexNote::Read { number, is_sound });
        }
    }

    /// The index has a new `leader`.
    pub fn on_started(&mut self, now: Instant, leader: u64) {
        let reads = self.reads.aged(now);
        if !reads.is_empty() {
            self.send(now, IndexNote::Reads { number: leader, reads });
        }
        let offerers = std::mem::take(&mut self.offerers).into_iter();
        self.outputs.extend(offerers.map(|conn| CopyOutput::Reply(ConnId(conn), Reply::NewIndex)));
        for number in Vec::from_iter(self.questions.keys().copied()) {
            self.send(now, self.questions[&number].note(number));
        }
    }

    /// The index has answered the question with that `number`.
    pub fn on_found(&mut self, now: Instant, number: u64, answers: &[Whereabouts], little_used: &[PackId]) {
        self.heard_at = now;
        self.tick(now);
        let Some(question) = self.take(number) else { return };
        if answers.len() != question.samples.len() + question.misses().count() {
            return;
        }
        if answers.contains(&Whereabouts::Unread) {
            return self.answer(
                question.conn,
                question.asker,
                vec![Whereabouts::Unread; question.hashes.len()],
            );
        }
        let (of_samples, of_misses) = answers.split_at(question.samples.len());
        let mut refused = BTreeSet::new();
        for (&Place { pack, offset, .. }, &answer) in question.samples.iter().zip(of_samples) {
            if answer != (Whereabouts::Shared { pack, offset }) && !probe::planted(Bug::TrustCopyOfIndex) {
                refused.insert(pack);
                if answer != Whereabouts::Coming {
                    probe::reached("a copy of the index knew a pack that is no longer shared");
                    self.places.forget(pack);
                    self.reads.forget(pack);
                }
            }
        }
        if !refused.is_empty() {
            // The other packs have been approved. With no sample, it can't be refused again.
            let is_approved = |it: &Whereabouts| it.pack().is_some_and(|pack| !refused.contains(&pack));
            let known = question.known.iter().map(|it| it.filter(is_approved)).collect();
            return self.pass_on(now, Question { known, samples: Vec::new(), ..question });
        }
        if !question.samples.is_empty() {
            probe::reached("a copy of the index answered from memory");
        }
        for (&hash, &answer) in question.misses().zip(of_misses) {
            if let Whereabouts::Shared { pack, offset } = answer
                && little_used.binary_search(&pack).is_err()
            {
                self.places.remember(Place { hash, pack, offset });
            }
        }
        little_used.iter().for_each(|&pack| self.places.forget(pack));
        if answers.iter().any(|it| it.pack().is_some()) && self.reads.ask(now, number) {
            self.send(now, IndexNote::AskReads { number });
        }
        let mut of_misses = of_misses.iter().copied();
        let whereabouts =
            question.known.iter().filter_map(|known| known.or_else(|| of_misses.next())).collect();
        self.answer(question.conn, question.asker, whereabouts);
    }

    pub fn tick(&mut self, now: Instant) {
        self.places.age(now);
        while let Some((&number, oldest)) = self.questions.first_key_value() {
            if now.since(oldest.asked_at.max(self.heard_at)) >= SUSPICIOUS_SILENCE {
                self.detours_until = now + DETOURS_FOR;
            }
            if now.since(oldest.asked_at) < MAX_WAIT {
                break;
            }
            self.take(number);
        }
    }

    /// The server is short of memory.
    pub fn on_full(&mut self) {
        self.places = Places::default();
    }

    fn pass_on(&mut self, now: Instant, question: Question) {
        self.last_number += 1;
        self.weight += question.weight();
        self.send(now, question.note(self.last_number));
        self.questions.insert(self.last_number, question);
    }

    fn take(&mut self, number: u64) -> Option<Question> {
        self.questions.remove(&number).inspect(|question| self.weight -= question.weight())
    }

    fn send(&mut self, now: Instant, note: IndexNote) {
        self.outputs
            .push_back(CopyOutput::Note(Note::Index { note, takes_detour: now < self.detours_until }));
    }

    fn answer(&mut self, conn: ConnId, pack: PackId, whereabouts: Vec<Whereabouts>) {
        self.outputs.push_back(CopyOutput::Reply(conn, Reply::Found { pack, whereabouts }));
    }
}

impl Question {
    fn weight(&self) -> usize {
        QUESTION_WEIGHT + self.hashes.len()
    }

    fn misses(&self) -> impl Iterator<Item = &ChunkHash> {
        self.hashes.iter().zip(&self.known).filter(|(_, known)| known.is_none()).map(|(hash, _)| hash)
    }

    fn note(&self, number: u64) -> IndexNote {
        let hashes = self.samples.iter().map(|it| it.hash).chain(self.misses().copied()).collect();
        IndexNote::Find { number, asker: self.asker, samples: self.samples.len() as u32, hashes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_errand_is_run_once_and_only_by_the_leader_that_it_is_for() {
        let (mut copy, to) = (IndexCopy::new(5), PackId::in_lane(1, 0, 0));
        let is_run = |(leader, number)| {
            copy.on_errand(leader, number, Errand::Copy { from: Vec::new(), to });
            copy.on_copied(Instant::default(), to, None);
            std::iter::from_fn(|| copy.poll_output()).any(|it| matches!(it, CopyOutput::Job(_)))
        };
        assert_eq!([(4, 7), (6, 7), (5, 7), (5, 7), (5, 6)].map(is_run), [false, false, true, false, false]);
    }
}
