//! Finding out which of a batch's chunks the cluster has already.
//!
//! The chunks are hashed, and the index is asked about them. It is asked again about those that somebody else is
//! uploading. Every step has a time limit, and whatever has not been found by then is uploaded.
//!
//! The index reads what it finds before it answers. A large batch would wait for the store in any case, and is dear to store
//! again. So it waits for a slow answer, and through a change of the index's leader, whom it asks again.

use std::ops::Range;
use std::time::Duration;

use deputy_proto::probe;
use deputy_proto::{
    Chunk, ChunkHash, Edit, Instant, MAX_CHUNK_BYTES, MAX_CHUNKS, MAX_RESIDENT_BYTES, Record, Whereabouts,
};

/// How long the index has to answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for all questions of a large batch together. The index's server may be the only one that can't reach the store.
const SLOW_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a batch waits for chunks that are coming, if nobody waits for the batch.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// The pause before it asks about them again grows with the wait, between these.
const MIN_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_millis(200);
/// A shorter chunk that begins at an odd place in its file is a log's record or a database's page, and won't be found.
const MIN_UNALIGNED_BYTES: u32 = 64 << 10;

pub(super) struct Search {
    /// In the pack's order. Those that are `Coming` are the ones to ask about.
    chunks: Vec<(Chunk, Whereabouts)>,
    state: State,
    is_large: bool,
    asking_since: Option<Instant>,
    began: Instant,
    /// Nothing is asked a second time after this.
    patient_until: Instant,
    /// The search ends then, whatever it is waiting for.
    deadline: Option<Instant>,
}

#[derive(Clone, Copy)]
enum State {
    Hashing,
    Hashed,
    /// One question is open. Each has only hashes of the last, so any answer of its length is about these.
    Asked {
        at: Instant,
    },
    Answered {
        at: Instant,
    },
    /// The index could not say yet.
    PutOff {
        at: Instant,
    },
}

/// How the link to the index's leader is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reach {
    Answering,
    Overdue,
    /// Another is being looked for. The last answer came then.
    Seeking {
        since: Instant,
    },
    Lost,
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Wait { until: Option<Instant> },
    Ask(Vec<ChunkHash>),
    Finish,
}

/// Where in their pack the chunks lie that `records` write and that are worth looking for, in order.
pub(super) fn chunks_of(records: &[Record]) -> Vec<Range<u32>> {
    let mut chunks = Vec::new();
    for edit in records.iter().flat_map(Record::edits) {
        let Edit::Put { offset, len, pack_offset } = *edit else { continue };
        let (mut start, end) = (pack_offset, pack_offset + len);
        let mut skipped = (offset % u64::from(MAX_CHUNK_BYTES)) as u32;
        while start < end {
            let len = (MAX_CHUNK_BYTES - skipped).min(end - start);
            chunks.extend((skipped == 0 || len >= MIN_UNALIGNED_BYTES).then_some(start..start + len));
            (start, skipped) = (start + len, 0);
        }
    }
    chunks.sort_unstable_by_key(|chunk| chunk.start);
    chunks.truncate(MAX_CHUNKS);
    chunks
}

impl Search {
    /// For a batch of so many `bytes`.
    pub(super) fn new(now: Instant, bytes: u32) -> Search {
        Search {
            chunks: Vec::new(),
            state: State::Hashing,
            is_large: bytes > MAX_RESIDENT_BYTES,
            asking_since: None,
            began: now,
            patient_until: now + MAX_WAIT,
            deadline: None,
        }
    }

    pub(super) fn on_hashed(&mut self, chunks: Vec<Chunk>) {
        self.chunks = chunks.into_iter().map(|chunk| (chunk, Whereabouts::Coming)).collect();
        self.state = State::Hashed;
    }

    pub(super) fn on_found(&mut self, now: Instant, answers: Vec<Whereabouts>) {
        if matches!(self.state, State::Asked { .. }) && answers.len() == self.coming().count() {
            if answers.contains(&Whereabouts::Unread) {
                self.state = State::PutOff { at: now };
                return;
            }
            let asked = self.chunks.iter_mut().filter(|(_, known)| *known == Whereabouts::Coming);
            asked.zip(answers).for_each(|((_, known), answer)| *known = answer);
            self.state = State::Answered { at: now };
        }
    }

    /// Somebody waits for the batch, which therefore waits for nobody's upload. It still hears the index, up to `deadline`.
    /// Returns whether that changes anything.
    pub(super) fn hurry(&mut self, now: Instant, deadline: Option<Instant>) -> bool {
        let before = (self.patient_until, self.deadline);
        self.patient_until = self.patient_until.min(now);
        self.deadline = self.deadline.into_iter().chain(deadline).min();
        (self.patient_until, self.deadline) != before
    }

    /// The index's leader is new, or its connection is, so a question that is open is lost. Returns whether a step is due.
    pub(super) fn on_new_index(&mut self) -> bool {
        if self.is_large && matches!(self.state, State::Asked { .. }) {
            probe::reached("asked a new index again");
            self.state = State::Hashed;
        }
        self.is_large
    }

    pub(super) fn step(&mut self, now: Instant, index: Reach) -> Step {
        if self.deadline.is_some_and(|deadline| deadline <= now) {
            probe::reached("gave up a search for a recall");
            return Step::Finish;
        }
        let patient_until = match self.state {
            State::Hashing => return Step::Wait { until: self.deadline },
            _ if self.coming().next().is_none() => return Step::Finish,
            State::Answered { .. } => self.patient_until,
            _ if self.is_large => *self.asking_since.get_or_insert(now) + SLOW_ANSWER_TIMEOUT,
            State::Asked { at } => at + ANSWER_TIMEOUT,
            State::Hashed => now + ANSWER_TIMEOUT,
            State::PutOff { .. } => return Step::Finish,
        };
        let (until, ask_at) = match (index, self.state) {
            (Reach::Seeking { since }, _) if self.is_large => {
                (patient_until.min(since + SLOW_ANSWER_TIMEOUT), None)
            }
            (Reach::Seeking { .. } | Reach::Lost, _) => return Step::Finish,
            (Reach::Overdue, _) if !self.is_large => return Step::Finish,
            (_, State::Hashing | State::Asked { .. }) => (patient_until, None),
            (_, State::Hashed) => (patient_until, Some(now)),
            (_, State::Answered { at } | State::PutOff { at }) => {
                (patient_until, Some(at + (at.since(self.began) / 2).clamp(MIN_PAUSE, MAX_PAUSE)))
            }
        };
        if until <= now {
            if matches!(self.state, State::Asked { .. }) {
                probe::reached("gave up on a silent index");
            }
            return Step::Finish;
        }
        if ask_at.is_some_and(|at| at <= now) {
            if matches!(self.state, State::Answered { .. }) {
                probe::reached("waited for somebody else's upload");
            }
            return self.ask(now);
        }
        Step::Wait { until: [Some(until), ask_at, self.deadline].into_iter().flatten().min() }
    }

    fn ask(&mut self, now: Instant) -> Step {
        self.state = State::Asked { at: now };
        Step::Ask(self.coming().collect())
    }

    fn coming(&self) -> impl Iterator<Item = ChunkHash> {
        self.chunks.iter().filter(|(_, known)| *known == Whereabouts::Coming).map(|(chunk, _)| chunk.hash)
    }

    /// Empty if it ended before they were hashed.
    pub(super) fn chunks(&self) -> &[(Chunk, Whereabouts)] {
        &self.chunks
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::PackId;

    use super::*;
    use crate::fixtures::*;

    const MIB: u32 = MAX_CHUNK_BYTES;

    fn hash(number: u8) -> ChunkHash {
        ChunkHash([number; 32])
    }

    /// It has asked about three chunks, at time zero.
    fn asked() -> Search {
        let mut search = Search::new(ms(0), 3);
        search.on_hashed((0..3).map(|at| Chunk { hash: hash(at), offset: at.into(), len: 1 }).collect());
        assert_eq!(search.step(ms(0), Reach::Answering), Step::Ask(vec![hash(0), hash(1), hash(2)]));
        search
    }

    fn wait(millis: u64) -> Step {
        Step::Wait { until: Some(ms(millis)) }
    }

    #[test]
    fn chunks_end_at_the_same_places_in_a_file_however_it_is_written() {
        let chunks = |offset: u32, len| {
            let edits = [Edit::Put { offset: offset.into(), len, pack_offset: 7 }].into();
            let chunks = chunks_of(&[update_with(FILE, edits)]);
            Vec::from_iter(chunks.iter().map(|chunk| (chunk.start - 7, chunk.end - 7)))
        };
        assert_eq!(chunks(0, 2 * MIB + 1), [(0, MIB), (MIB, 2 * MIB), (2 * MIB, 2 * MIB + 1)]);
        assert_eq!(chunks(MIB / 2, MIB), [(0, MIB / 2), (MIB / 2, MIB)]);
        assert_eq!(chunks(MIB - 10, 30), [(10, 30)]);
        assert_eq!(chunks(4096, 4096), []);
    }

    #[test]
    fn it_asks_again_about_what_is_coming_and_not_for_ever() {
        let mut search = asked();
        let shared = Whereabouts::Shared { pack: PackId::shared(1, 1), offset: 0 };
        search.on_found(ms(1), vec![shared, Whereabouts::Coming, Whereabouts::Unknown]);
        let mut now = ms(1);
        loop {
            match search.step(now, Reach::Answering) {
                Step::Wait { until } => now = until.unwrap(),
                Step::Ask(hashes) => {
                    assert_eq!(hashes, [hash(1)]);
                    search.on_found(now, vec![Whereabouts::Coming]);
                }
                Step::Finish => break,
            }
        }
        assert_eq!((now, search.chunks()[0].1), (ms(2000), shared));
    }

    #[test]
    fn a_sync_waits_for_the_index_and_for_nobody_elses_upload() {
        let mut search = asked();
        search.hurry(ms(0), None);
        assert_eq!(search.step(ms(0), Reach::Answering), wait(1000));
        search.on_found(ms(1), vec![Whereabouts::Coming; 3]);
        assert_eq!(search.step(ms(1), Reach::Answering), Step::Finish);
    }

    #[test]
    fn a_silent_index_is_given_up_and_sooner_for_a_recall() {
        assert_eq!(
            [999, 1000].map(|now| asked().step(ms(now), Reach::Answering)),
            [wait(1000), Step::Finish]
        );
        for mut search in [asked(), Search::new(ms(0), 3)] {
            search.hurry(ms(0), Some(ms(250)));
            assert_eq!(
                [249, 250].map(|now| search.step(ms(now), Reach::Answering)),
                [wait(250), Step::Finish]
            );
        }
    }
}
