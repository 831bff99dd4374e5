//! A copy of the index, which a shard's leader keeps for its clients.
//!
//! The copy remembers the places that the index has given, and passes on only the hashes that it does not know. It tells a client of
//! a place once the index has *approved* that pack, in answer to a request that left after the question came. The pack has then passed
//! a roll call since the question, and has lately been read. So the copy decides nothing that bears on safety, and the index's work
//! follows the new chunks and the packs, not the files. See journal/decisions/contents/index-under-a-whole-farm.md.
//!
//! The copy also keeps the times of the index's reads of packs, and hands them to its next leader. And it runs the index's errands.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Approval, Checkup, Chunk, ChunkHash, ConnId, Errand, IndexNote, Instant, Note, PackId, PackStamp, Reply,
    SoundRead, Whereabouts,
};

use crate::IndexJob;
use crate::approvals::Approvals;
use crate::kept_reads::KeptReads;
use crate::places::Places;
use crate::roll_calls::{LEADER_SHIFT, MAX_HASHES, QUESTION_WEIGHT};
use crate::route::Route;

/// No client waits longer for an answer.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// It tells the index which chunks are used so many times in the grace of a pack, for so many packs in a note.
const REPORTS_PER_GRACE: u32 = 12;
const PACKS_PER_REPORT: usize = 1024;
/// Each holds a pack in the server's memory.
const MAX_ERRANDS: usize = 16;

/// Call [`poll_output`](IndexCopy::poll_output) until it returns `None`, after each other call.
pub struct IndexCopy {
    places: Places,
    /// By their numbers, which no other leader of the shard uses.
    questions: BTreeMap<u64, Question>,
    approvals: Approvals,
    last_number: u64,
    weight: usize,
    /// The clients that a new index must hear from again.
    offerers: BTreeSet<u64>,
    reads: KeptReads,
    report_interval: Duration,
    reported_at: Instant,
    /// The number of each that is under way, by the shared pack that it writes or reads.
    errands: BTreeMap<PackId, u64>,
    last_errand: u64,
    route: Route,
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

/// One that waits for the index.
struct Question {
    conn: ConnId,
    asker: PackId,
    asked_at: Instant,
    is_awaited: bool,
    hashes: Vec<ChunkHash>,
    /// One for each hash.
    slots: Vec<Slot>,
}

#[derive(Clone, Copy, PartialEq)]
enum Slot {
    /// The index is being asked for this hash.
    Asked,
    /// Its pack has yet to be approved.
    Remembered {
        pack: PackId,
        offset: u32,
    },
    Answered(Whereabouts),
}

impl IndexCopy {
    /// For the shard's `leader`th leader. The `grace` is the [index's](crate::Config::grace).
    pub fn new(leader: u64, grace: Duration) -> IndexCopy {
        let (places, questions, weight, offerers, route, outputs) = Default::default();
        IndexCopy {
            places,
            questions,
            approvals: Approvals::default(),
            last_number: leader << LEADER_SHIFT,
            weight,
            offerers,
            reads: KeptReads::default(),
            report_interval: grace / REPORTS_PER_GRACE,
            reported_at: Instant::default(),
            errands: BTreeMap::new(),
            last_errand: 0,
            route,
            outputs,
        }
    }

    pub fn poll_output(&mut self) -> Option<CopyOutput> {
        self.outputs.pop_front()
    }

    /// A client asks where these bytes are, for its batch `asker`. It gets one answer at most.
    pub fn find(&mut self, now: Instant, conn: ConnId, asker: PackId, hashes: Vec<ChunkHash>) {
        self.age(now);
        if self.weight >= MAX_HASHES {
            return self.answer(conn, asker, vec![Whereabouts::Unread; hashes.len()]);
        }
        let number = self.next_number();
        let slots = Vec::from_iter(self.places.find_all(&hashes).into_iter().map(|place| {
            let Some((pack, offset)) = place else { return Slot::Asked };
            self.approvals.add(now, (number, asker), pack);
            Slot::Remembered { pack, offset }
        }));
        self.pass_on(now, number, Question { conn, asker, asked_at: now, is_awaited: false, hashes, slots });
        self.watch_route(now);
        if self.approvals.are_few() {
            self.ask_approval();
        }
    }

    /// A call waits for any question of the client on `conn`. Call this only once the index is known to understand format 11.
    pub fn hurry(&mut self, conn: ConnId) {
        let own = self.questions.values_mut().filter(|it| it.conn == conn);
        if own.fold(false, |is_news, it| !std::mem::replace(&mut it.is_awaited, true) | is_news) {
            self.ask_approval();
            self.send(IndexNote::Awaited);
        }
    }

    pub fn offer(&mut self, conn: ConnId, pack: PackId, chunks: Vec<Chunk>) {
        self.offerers.insert(conn.0);
        self.send(IndexNote::Offer { pack, chunks });
    }

    pub fn on_still_uploading(&mut self, batch: PackId, bytes: u32) {
        self.send(IndexNote::StillUploading { batch, bytes });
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

    pub fn on_copied(&mut self, to: PackId, pack: Option<(Vec<Chunk>, PackStamp)>) {
        if let Some(number) = self.errands.remove(&to) {
            self.send(IndexNote::Copied { number, pack });
        }
    }

    pub fn on_checked(&mut self, pack: PackId, is_sound: bool) {
        if let Some(number) = self.errands.remove(&pack) {
            self.send(IndexNote::Read { number, is_sound });
        }
    }

    /// The index has a new `leader`.
    pub fn on_started(&mut self, now: Instant, leader: u64) {
        self.route.distrust();
        let reads = self.reads.aged(now);
        if !reads.is_empty() {
            self.send(IndexNote::Reads { number: leader, reads });
        }
        let offerers = std::mem::take(&mut self.offerers).into_iter();
        self.outputs.extend(offerers.map(|conn| CopyOutput::Reply(ConnId(conn), Reply::NewIndex)));
        self.ping(now);
        self.ask_again();
    }

    /// The index has answered the ping with that `number`.
    pub fn on_pong(&mut self, now: Instant, number: u64, took_detour: bool) {
        self.route.on_pong(now, number, took_detour);
    }

    /// The index has answered the question with that `number`.
    pub fn on_found(&mut self, now: Instant, number: u64, answers: &[Whereabouts], positions: &[u16]) {
        self.route.on_heard(now);
        self.age(now);
        let is_open = |it: &&mut Question| it.misses().count() == answers.len();
        let Some(question) = self.questions.get_mut(&number).filter(is_open) else { return };
        let asked = question.hashes.iter().zip(&mut question.slots).filter(|it| *it.1 == Slot::Asked);
        let mut positions = positions.iter();
        for ((&hash, slot), &answer) in asked.zip(answers) {
            *slot = Slot::Answered(answer);
            if let Whereabouts::Shared { pack, offset } = answer
                && let Some(&position) = positions.next()
            {
                self.places.remember(hash, (pack, offset), position);
            }
        }
        self.answer_if_ready(now, number);
    }

    /// The index has answered the request with that `number`.
    pub fn on_approval(&mut self, now: Instant, number: u64, approval: &Approval) {
        self.route.on_heard(now);
        self.age(now);
        let is_trusting = probe::planted(Bug::TrustCopyOfIndex);
        for pack in approval.gone.iter().filter(|_| !is_trusting) {
            probe::reached("a copy of the index knew a pack that is no longer shared");
            self.places.forget(pack);
            self.reads.forget(pack);
        }
        for number in self.approvals.end(number) {
            let Some(question) = self.questions.get_mut(&number) else { continue };
            let mut is_refused = false;
            for slot in &mut question.slots {
                let Slot::Remembered { pack, offset } = *slot else { continue };
                *slot = if approval.approved.contains(pack) || is_trusting {
                    Slot::Answered(Whereabouts::Shared { pack, offset })
                } else if approval.unread.contains(pack) {
                    Slot::Answered(Whereabouts::Unread)
                } else {
                    is_refused = true;
                    Slot::Asked
                };
            }
            if !is_refused || question.is_put_off() {
                probe::reached("a copy of the index answered from memory");
                self.answer_if_ready(now, number);
            } else if let Some(question) = self.take(number) {
                // An answer under the old number would be about other hashes.
                let number = self.next_number();
                self.pass_on(now, number, question);
            }
        }
        if self.approvals.are_few() {
            self.ask_approval();
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.age(now);
        self.approvals.forget_old(|began| now.since(began) >= MAX_WAIT);
        self.watch_route(now);
        self.ask_approval();
        if now.since(self.reported_at) >= self.report_interval {
            self.reported_at = now;
            for packs in self.places.take_used().chunks(PACKS_PER_REPORT) {
                self.send(IndexNote::Used { packs: packs.to_vec() });
            }
        }
    }

    /// The server is short of memory.
    pub fn on_full(&mut self) {
        self.places = Places::default();
    }

    fn age(&mut self, now: Instant) {
        self.places.age(now);
        while let Some((&number, oldest)) = self.questions.first_key_value()
            && now.since(oldest.asked_at) >= MAX_WAIT
        {
            self.take(number);
        }
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn pass_on(&mut self, now: Instant, number: u64, question: Question) {
        self.weight += question.weight();
        question.note(number).into_iter().for_each(|note| self.send(note));
        self.questions.insert(number, question);
        self.answer_if_ready(now, number);
    }

    fn ask_again(&mut self) {
        let questions = self.questions.iter().filter_map(|(&number, question)| question.note(number));
        for note in Vec::from_iter(questions.chain(self.approvals.notes())) {
            self.send(note);
        }
    }

    fn watch_route(&mut self, now: Instant) {
        if self.route.has_just_died(now) {
            self.ask_again();
        }
        if self
            .questions
            .first_key_value()
            .is_some_and(|(_, oldest)| self.route.is_ping_due(now, oldest.asked_at))
        {
            self.ping(now);
        }
    }

    fn ping(&mut self, now: Instant) {
        let number = self.next_number();
        self.route.on_ping(now, number);
        let ping =
            |takes_detour| CopyOutput::Note(Note::Index { note: IndexNote::Ping { number }, takes_detour });
        self.outputs.push_back(ping(false));
        self.outputs.extend((!self.route.takes_detour()).then(|| ping(true)));
    }

    fn ask_approval(&mut self) {
        let number = self.next_number();
        self.approvals.send(number).into_iter().for_each(|note| self.send(note));
    }

    fn answer_if_ready(&mut self, now: Instant, number: u64) {
        let Some(whereabouts) = self.questions.get(&number).and_then(Question::answer) else { return };
        let Some(question) = self.take(number).filter(|it| now.since(it.asked_at) < MAX_WAIT) else { return };
        if whereabouts.iter().any(|it| it.pack().is_some()) && self.reads.ask(now, number) {
            self.send(IndexNote::AskReads { number });
        }
        self.answer(question.conn, question.asker, whereabouts);
    }

    fn take(&mut self, number: u64) -> Option<Question> {
        self.questions.remove(&number).inspect(|question| self.weight -= question.weight())
    }

    fn send(&mut self, note: IndexNote) {
        self.outputs
            .push_back(CopyOutput::Note(Note::Index { note, takes_detour: self.route.takes_detour() }));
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
        self.hashes.iter().zip(&self.slots).filter(|it| *it.1 == Slot::Asked).map(|(hash, _)| hash)
    }

    /// `None` if the index need not be asked for any hash.
    fn note(&self, number: u64) -> Option<IndexNote> {
        let hashes = Some(Vec::from_iter(self.misses().copied())).filter(|it| !it.is_empty())?;
        let pack_of = |slot: &Slot| if let Slot::Remembered { pack, .. } = *slot { Some(pack) } else { None };
        Some(IndexNote::Find {
            number,
            asker: self.asker,
            awaited: self.slots.iter().find_map(pack_of),
            hashes,
        })
    }

    /// A client heeds nothing else in such an answer.
    fn is_put_off(&self) -> bool {
        self.slots.contains(&Slot::Answered(Whereabouts::Unread))
    }

    /// `None` while it still waits.
    fn answer(&self) -> Option<Vec<Whereabouts>> {
        if self.is_put_off() {
            return Some(vec![Whereabouts::Unread; self.slots.len()]);
        }
        self.slots.iter().map(|slot| if let Slot::Answered(it) = *slot { Some(it) } else { None }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_errand_is_run_once_and_only_by_the_leader_that_it_is_for() {
        let (mut copy, to) = (IndexCopy::new(5, Duration::MAX), PackId::in_lane(1, 0, 0));
        let is_run = |(leader, number)| {
            copy.on_errand(leader, number, Errand::Copy { from: Vec::new(), to });
            copy.on_copied(to, None);
            std::iter::from_fn(|| copy.poll_output()).any(|it| matches!(it, CopyOutput::Job(_)))
        };
        assert_eq!([(4, 7), (6, 7), (5, 7), (5, 7), (5, 6)].map(is_run), [false, false, true, false, false]);
    }
}
