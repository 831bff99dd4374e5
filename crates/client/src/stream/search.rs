//! Finding out which of a batch's chunks the cluster has already.
//!
//! The chunks are hashed, and the index is asked, by way of the batch's own shard. It is asked again about those that somebody
//! else is uploading, for as long as it says so: a slow store makes a batch wait, and not upload. Chunks that the batch has
//! claimed go to the store meanwhile, as an *advance*. So nobody waits for a batch that is waiting itself.
//!
//! The rest is uploaded after all if the index stays silent, if a sync waits and the client can afford that, if a
//! reader has waited long enough, or if it is little and would have been uploaded long ago. A small batch needs no store to be saved, so it waits little, and makes no advance.
//! If a sync waits for it and the client can afford that, it does not ask at all.

use std::ops::Range;
use std::time::Duration;

use deputy_proto::{
    Chunk, ChunkHash, Edit, Instant, MAX_CHUNK_BYTES, MAX_CHUNKS, MAX_RESIDENT_BYTES, PackId, Record,
    Whereabouts, probe,
};

use super::index_view::IndexView;
use crate::api::WriteWait;

/// A question that has had no answer for this long is asked again.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// For how long the index may be silent before a large batch does without it. Its server may be the only one that can't reach the store.
const SLOW_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// However long it has been silent, each question gets this share of that, in case it is back.
const LAST_CHANCE: u32 = 40;
/// How long a small batch waits for chunks that are coming.
const MAX_SMALL_WAIT: Duration = Duration::from_secs(2);
/// So does a large one that lacks no more than this share of its bytes, and for so many times as long as an upload takes.
const LITTLE_SHARE: u32 = 16;
const UPLOAD_TIMES: u32 = 8;
/// How long a reader is kept waiting if few bytes are missing, beyond the budget, and how long in any case.
const BRIEF_READER_WAIT: Duration = Duration::from_millis(250);
const MAX_READER_WAIT: Duration = Duration::from_secs(1);
const FEW_BYTES: u32 = 256 << 10;
/// A sync does not wait for so few, beyond the budget.
const TRIFLING_BYTES: u32 = 32 << 10;
/// The pause before it asks again grows with the wait, between these.
const MIN_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_millis(400);
/// While nobody waits for the batch, the pause is so many times the wait, up to about what it takes to upload and copy a chunk.
/// A crowd's first answers are slow to come, so each of its batches asks about twice.
const UNHURRIED_FACTOR: u32 = 8;
const MAX_UNHURRIED_PAUSE: Duration = Duration::from_secs(1);
/// So many lost questions are repeated at once. A small batch repeats no more.
const PROMPT_REPEATS: u32 = 2;
/// A shorter chunk that begins at an odd place in its file is a log's record or a database's page, and won't be found.
const MIN_UNALIGNED_BYTES: u32 = 64 << 10;

pub(super) struct Search {
    own: PackId,
    bytes: u32,
    /// Of those, how many are known to be in shared packs.
    found_bytes: u32,
    began: Instant,
    is_hashed: bool,
    /// In the pack's order. Those that are `Coming` are the ones to ask about. Those in an advance are `Shared` there.
    chunks: Vec<(Chunk, Whereabouts)>,
    /// Present while any chunk is `Coming`.
    question: Option<Question>,
    /// Since when it has had claimed chunks that are in no advance.
    claimed_at: Option<Instant>,
    /// Those that are not durable yet, oldest first.
    advances: Vec<Advance>,
    advances_made: u8,
    /// Its stream is short of room, or the batch `is_hurried`. So its pauses are short.
    is_awaited: bool,
    /// The index has yet to hear that the open question is awaited.
    owes_mark: bool,
    is_hurried: bool,
    reader_since: Option<Instant>,
}

/// Each time that it is asked it has only hashes of the last time, so any answer of its length is about these.
struct Question {
    bytes: u32,
    state: State,
    /// When it was first asked since its last answer of use.
    open_since: Option<Instant>,
    repeats: u32,
    was_answered: bool,
}

#[derive(Clone, Copy)]
enum State {
    Due { at: Instant },
    Asked { at: Instant },
}

pub(super) struct Advance {
    pub(super) pack: PackId,
    pub(super) bytes: u32,
    pub(super) since: Instant,
}

/// A batch's bytes that are to need no upload.
#[derive(Debug, PartialEq)]
pub(crate) struct Spared {
    /// Its search is over, and they are in shared packs.
    pub(crate) settled: usize,
    /// Its search is open. They have been found, or others are uploading them, or the index has yet to answer and has lately had most.
    pub(crate) sought: usize,
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Wait {
        until: Option<Instant>,
    },
    Ask(Vec<ChunkHash>),
    /// These parts of the batch's own pack, as an advance.
    Upload(PackId, Vec<Range<u32>>),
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
    /// For a batch of so many `bytes`, whose own pack is `own`.
    pub(super) fn new(now: Instant, own: PackId, bytes: u32) -> Search {
        Search {
            own,
            bytes,
            found_bytes: 0,
            began: now,
            is_hashed: false,
            chunks: Vec::new(),
            question: None,
            claimed_at: None,
            advances: Vec::new(),
            advances_made: 0,
            is_awaited: false,
            owes_mark: false,
            is_hurried: false,
            reader_since: None,
        }
    }

    fn is_large(&self) -> bool {
        self.bytes > MAX_RESIDENT_BYTES
    }

    pub(super) fn on_hashed(&mut self, chunks: Vec<Chunk>) {
        self.question = (!chunks.is_empty()).then(|| Question {
            bytes: chunks.iter().map(|chunk| chunk.len).sum(),
            state: State::Due { at: self.began },
            open_since: None,
            repeats: 0,
            was_answered: false,
        });
        self.chunks = chunks.into_iter().map(|chunk| (chunk, Whereabouts::Coming)).collect();
        self.is_hashed = true;
    }

    /// Returns whether the batch has claimed any chunk.
    pub(super) fn on_found(
        &mut self,
        now: Instant,
        answers: Vec<Whereabouts>,
        index: &mut IndexView,
    ) -> bool {
        let asked = Vec::from_iter(coming(&mut self.chunks));
        let Some(question) = self.question.as_mut().filter(|_| asked.len() == answers.len()) else {
            return false;
        };
        question.state = State::Due { at: now + (now.since(self.began) / 2).clamp(MIN_PAUSE, MAX_PAUSE) };
        if answers.contains(&Whereabouts::Unread) {
            question.repeats = PROMPT_REPEATS + 1;
            return false;
        }
        let mut claimed = 0;
        for ((chunk, known), answer) in
            asked.into_iter().zip(answers).filter(|it| it.1 != Whereabouts::Coming)
        {
            *known = answer;
            question.bytes -= chunk.len;
            *if is_to_upload(answer) { &mut claimed } else { &mut self.found_bytes } += chunk.len;
        }
        if let (State::Due { at }, Some(since)) = (&mut question.state, question.open_since.take()) {
            *at = match self.is_awaited {
                // An answer that was slow to come has made up for the pause.
                true => at.before(now.since(since)).max(now + MIN_PAUSE),
                false => {
                    now + (UNHURRIED_FACTOR * now.since(self.began)).clamp(MIN_PAUSE, MAX_UNHURRIED_PAUSE)
                }
            };
        }
        if !question.was_answered && !index.may_be_resident(self.bytes) {
            index.set_finds_most(claimed < self.bytes / 2);
        }
        (question.repeats, question.was_answered) = (0, true);
        self.question.take_if(|question| question.bytes == 0);
        index.on_new_bytes(claimed);
        self.claimed_at = self.claimed_at.or((claimed > 0).then_some(now));
        claimed > 0
    }

    /// Has it ask again at once, and from then on often. Returns whether that is news.
    pub(super) fn shorten_pauses(&mut self) -> bool {
        for question in self.question.iter_mut().filter(|it| !self.is_awaited && it.open_since.is_none()) {
            question.state = State::Due { at: self.began };
        }
        self.owes_mark |=
            !self.is_awaited && self.question.as_ref().is_some_and(|it| it.open_since.is_some());
        !std::mem::replace(&mut self.is_awaited, true)
    }

    pub(super) fn take_mark(&mut self) -> bool {
        std::mem::take(&mut self.owes_mark)
    }

    /// Somebody waits for the batch. If that is a reader, it has since `reader_since`. Returns whether that is news.
    pub(super) fn hurry(&mut self, reader_since: Option<Instant>) -> bool {
        let before = (self.is_hurried, self.reader_since);
        self.shorten_pauses();
        (self.is_hurried, self.reader_since) =
            (true, self.reader_since.into_iter().chain(reader_since).min());
        (self.is_hurried, self.reader_since) != before
    }

    /// The session has found its leader anew, so any question that is open is lost.
    pub(super) fn on_welcome(&mut self, now: Instant) {
        if let Some(question) = self.question.as_mut().filter(|it| matches!(it.state, State::Asked { .. })) {
            probe::reached("asked a new index again");
            question.repeats += 1;
            let pause = MIN_PAUSE * question.repeats.saturating_sub(PROMPT_REPEATS);
            question.state = State::Due { at: now + pause.min(MAX_PAUSE) };
        }
    }

    /// Call it again after anything but `Wait` and `Finish`.
    pub(super) fn step(&mut self, now: Instant, index: &mut IndexView) -> Step {
        let gives_up_at = self.gives_up_at(now, index);
        if gives_up_at.is_some_and(|at| at <= now) {
            if self.reader_since.is_some() {
                probe::reached("gave up a search for a recall");
            }
            index.on_hasty_bytes(self.missing_bytes());
            self.is_hashed = true;
            self.abandon();
        }
        let mut until = gives_up_at.filter(|&at| now < at);
        match self.step_question(now, index) {
            Step::Wait { until: due } => until = until.into_iter().chain(due).min(),
            Step::Finish => {
                probe::reached("gave up on a silent index");
                self.abandon();
                return self.step(now, index);
            }
            ask => return ask,
        }
        let is_over = self.is_hashed && self.question.is_none();
        if is_over && self.advances.is_empty() {
            return Step::Finish;
        }
        match self.advances_at(now, is_over).filter(|_| !index.may_be_resident(self.bytes)) {
            Some(at) if at <= now => self.make_advance(now),
            at => Step::Wait { until: until.into_iter().chain(at).min() },
        }
    }

    pub(super) fn spared(&self, expects_most: bool) -> Spared {
        let is_likely = expects_most || self.question.as_ref().is_some_and(|it| it.was_answered);
        let likely = if is_likely { self.missing_bytes() as usize } else { 0 };
        Spared { settled: 0, sought: self.found_bytes as usize + likely }
    }

    /// Its advances aside.
    pub(super) fn wait(&self) -> WriteWait {
        match &self.question {
            _ if !self.is_hashed => WriteWait::Hashing,
            Some(Question { open_since: None, was_answered: true, .. }) => WriteWait::Sharing,
            _ => WriteWait::Index,
        }
    }

    fn missing_bytes(&self) -> u32 {
        if self.is_hashed { self.question.iter().map(|question| question.bytes).sum() } else { self.bytes }
    }

    /// When it uploads whatever is still missing.
    fn gives_up_at(&self, now: Instant, index: &IndexView) -> Option<Instant> {
        let excess =
            Some(self.missing_bytes()).filter(|&bytes| bytes > 0)?.saturating_sub(index.budget_bytes());
        let has_answers = self.is_hashed && self.question.iter().all(|question| question.was_answered);
        let is_pressed = self.is_hurried || index.may_be_resident(self.bytes) && self.claimed_at.is_some();
        let for_reader = if excess <= FEW_BYTES { BRIEF_READER_WAIT } else { MAX_READER_WAIT };
        let spares_index =
            self.is_hurried && self.is_hashed && excess == 0 && index.may_be_resident(self.bytes);
        let times = [
            spares_index.then_some(now),
            (has_answers && is_pressed && excess <= TRIFLING_BYTES).then_some(now),
            (has_answers && !self.is_large()).then_some(self.began + MAX_SMALL_WAIT),
            (index
                .upload_time()
                .filter(|_| has_answers && self.missing_bytes() <= self.bytes / LITTLE_SHARE))
            .map(|time| self.began + MAX_SMALL_WAIT.max(UPLOAD_TIMES * time)),
            self.reader_since.map(|since| since + for_reader),
        ];
        times.into_iter().flatten().min()
    }

    /// `Finish` if the index is not worth waiting for.
    fn step_question(&mut self, now: Instant, index: &mut IndexView) -> Step {
        let is_large = self.is_large();
        let Some(question) = &mut self.question else { return Step::Wait { until: None } };
        let timeout = if is_large { SLOW_ANSWER_TIMEOUT } else { ANSWER_TIMEOUT };
        let ends_at = question.open_since.map(|since| {
            let silent_since = index.silent_since().map_or(since, |it| it.min(since));
            (silent_since + timeout).max(since + timeout / LAST_CHANCE)
        });
        if ends_at.is_some_and(|at| at <= now) || !is_large && question.repeats > PROMPT_REPEATS {
            return Step::Finish;
        }
        let due = match question.state {
            State::Due { at } => at,
            State::Asked { at } => at + ANSWER_TIMEOUT,
        };
        if now < due {
            return Step::Wait { until: ends_at.into_iter().chain([due]).min() };
        }
        if question.was_answered {
            probe::reached("waited for somebody else's upload");
        }
        index.on_asking(now);
        question.open_since.get_or_insert(now);
        (question.state, self.owes_mark) = (State::Asked { at: now }, self.is_awaited);
        Step::Ask(coming(&mut self.chunks).map(|(chunk, _)| chunk.hash).collect())
    }

    fn abandon(&mut self) {
        self.question = None;
        coming(&mut self.chunks).for_each(|(_, known)| *known = Whereabouts::Unknown);
    }

    /// When the chunks that are to be uploaded go ahead. If the search `is_over`, only earlier advances keep it from ending.
    fn advances_at(&self, now: Instant, is_over: bool) -> Option<Instant> {
        if self.advances_made == PackId::MAX_ADVANCES {
            return None;
        }
        if is_over {
            return self.chunks.iter().any(|&(_, known)| is_to_upload(known)).then_some(now);
        }
        self.claimed_at
    }

    fn make_advance(&mut self, now: Instant) -> Step {
        probe::reached("uploaded an advance");
        let (pack, mut ranges, mut bytes) = (self.own.advance(self.advances_made), Vec::new(), 0);
        for (chunk, known) in self.chunks.iter_mut().filter(|it| is_to_upload(it.1)) {
            *known = Whereabouts::Shared { pack, offset: bytes };
            ranges.push(chunk.offset..chunk.offset + chunk.len);
            bytes += chunk.len;
        }
        (self.claimed_at, self.advances_made) = (None, self.advances_made + 1);
        self.advances.push(Advance { pack, bytes, since: now });
        Step::Upload(pack, ranges)
    }

    pub(super) fn oldest_advance(&self) -> Option<&Advance> {
        self.advances.first()
    }

    /// Returns the chunks to offer, if `uploaded` is an advance of this search.
    pub(super) fn on_uploaded(&mut self, uploaded: PackId) -> Option<Vec<Chunk>> {
        self.advances.remove(self.advances.iter().position(|advance| advance.pack == uploaded)?);
        let within = |&(chunk, known): &(Chunk, Whereabouts)| match known {
            Whereabouts::Shared { pack, offset } if pack == uploaded => Some(Chunk { offset, ..chunk }),
            _ => None,
        };
        Some(self.chunks.iter().filter_map(within).collect())
    }

    /// Empty if it ended before they were hashed.
    pub(super) fn chunks(&self) -> &[(Chunk, Whereabouts)] {
        &self.chunks
    }
}

fn is_to_upload(known: Whereabouts) -> bool {
    matches!(known, Whereabouts::Unknown | Whereabouts::Wanted)
}

fn coming(chunks: &mut [(Chunk, Whereabouts)]) -> impl Iterator<Item = &mut (Chunk, Whereabouts)> {
    chunks.iter_mut().filter(|(_, known)| *known == Whereabouts::Coming)
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Seq, SessionId};

    use super::*;
    use crate::fixtures::*;

    const MIB: u32 = MAX_CHUNK_BYTES;

    fn hash(number: u8) -> ChunkHash {
        ChunkHash([number; 32])
    }

    const OWN: PackId = PackId { shard: SHARD, session: SessionId(1), batch: Seq(1) };

    /// It has asked about three chunks of `len` bytes, at time zero.
    fn asked(len: u32) -> (Search, IndexView) {
        let mut index = IndexView::new(&config());
        let mut search = Search::new(ms(0), OWN, 3 * len);
        search
            .on_hashed((0..3).map(|at| Chunk { hash: hash(at), offset: u32::from(at) * len, len }).collect());
        assert_eq!(search.step(ms(0), &mut index), Step::Ask(vec![hash(0), hash(1), hash(2)]));
        (search, index)
    }

    /// Says that all that it asks for is coming. Returns when it ends, unless that takes a minute.
    fn keep_waiting(search: &mut Search, index: &mut IndexView) -> Option<Instant> {
        let mut now = ms(1);
        while now < ms(60_000) {
            index.on_useful_answer();
            match search.step(now, index) {
                Step::Wait { until } => now = until.unwrap(),
                Step::Ask(hashes) => _ = search.on_found(now, vec![Whereabouts::Coming; hashes.len()], index),
                Step::Upload(..) => panic!("it has claimed nothing"),
                Step::Finish => return Some(now),
            }
        }
        None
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
    fn a_small_batch_waits_two_seconds_for_what_is_coming_and_a_large_one_until_it_comes() {
        for (len, end) in [(1, Some(ms(2000))), (MIB, None)] {
            let (search, index) = &mut asked(len);
            let shared = Whereabouts::Shared { pack: PackId::shared(1, 1), offset: 0 };
            search.on_found(ms(1), vec![shared, Whereabouts::Coming, Whereabouts::Coming], index);
            assert_eq!((keep_waiting(search, index), search.chunks()[0].1), (end, shared));
        }
    }

    #[test]
    fn a_large_batch_that_lacks_little_waits_eight_times_as_long_as_an_upload_takes() {
        for (coming, upload_ms, end) in [(1, 10, Some(ms(2000))), (1, 1000, Some(ms(8000))), (2, 10, None)] {
            let (index, mut search) = (&mut IndexView::new(&config()), Search::new(ms(0), OWN, 16 * MIB));
            index.on_uploaded(Duration::from_millis(upload_ms));
            let chunk = |at| Chunk { hash: hash(at), offset: u32::from(at) * MIB, len: MIB };
            search.on_hashed((0..16).map(chunk).collect());
            let mut answers = vec![Whereabouts::Shared { pack: PackId::shared(1, 1), offset: 0 }; 16];
            answers[..coming].fill(Whereabouts::Coming);
            search.on_found(ms(1), answers, index);
            assert_eq!(keep_waiting(&mut search, index), end);
        }
    }

    #[test]
    fn a_batch_uploads_what_it_has_claimed_before_it_waits_and_ends_only_once_that_is_durable() {
        let (search, index) = &mut asked(MIB);
        search.on_found(ms(1), vec![Whereabouts::Unknown, Whereabouts::Coming, Whereabouts::Wanted], index);
        assert_eq!(search.step(ms(1), index), Step::Upload(OWN.advance(0), vec![0..MIB, 2 * MIB..3 * MIB]));
        search.on_found(ms(2), vec![Whereabouts::Shared { pack: PackId::shared(1, 1), offset: 0 }], index);
        assert_eq!(search.step(ms(2), index), Step::Wait { until: None });
        let offered = search.on_uploaded(OWN.advance(0)).unwrap();
        assert_eq!(offered[1], Chunk { hash: hash(2), offset: MIB, len: MIB });
        assert_eq!(search.step(ms(3), index), Step::Finish);
    }

    #[test]
    fn a_sync_waits_for_the_index_and_for_others_uploads_only_if_it_cannot_afford_its_own() {
        for (len, new_bytes, end) in
            [(1, 0, Some(ms(1))), (MIB, 47 * MIB, None), (MIB, 48 * MIB, Some(ms(1)))]
        {
            let (search, index) = &mut asked(len);
            index.on_new_bytes(new_bytes);
            search.hurry(None);
            assert_eq!(search.step(ms(0), index), wait(1000));
            search.on_found(ms(1), vec![Whereabouts::Coming; 3], index);
            assert_eq!(keep_waiting(search, index), end);
            assert_eq!(index.budget_bytes() == 0, end.is_some());
        }
    }

    #[test]
    fn a_sync_asks_nothing_for_a_small_batch_that_it_can_afford() {
        for (len, new_bytes, asks) in [(1000, 16_000, false), (1000, 15_000, true), (MIB, 16 * MIB, true)] {
            let index = &mut IndexView::new(&crate::Config { max_resident_bytes: 1000, ..config() });
            let mut search = Search::new(ms(0), OWN, len);
            index.on_new_bytes(new_bytes);
            search.hurry(None);
            // The index is still to be offered the hashes.
            assert_eq!(search.step(ms(0), index), Step::Wait { until: None });
            search.on_hashed(vec![Chunk { hash: hash(0), offset: 0, len }]);
            assert_eq!(search.step(ms(0), index), if asks { Step::Ask(vec![hash(0)]) } else { Step::Finish });
            assert_eq!(index.budget_bytes() > 0, asks);
        }
    }

    #[test]
    fn a_search_that_a_write_waits_for_asks_again_at_once_with_a_mark_and_uploads_nothing_for_that() {
        let (search, index) = &mut asked(MIB);
        index.on_new_bytes(64 * MIB);
        search.on_found(ms(200), vec![Whereabouts::Coming; 3], index);
        assert_eq!((search.step(ms(200), index), search.take_mark()), (wait(1200), false));
        assert!(search.shorten_pauses() && !search.shorten_pauses());
        assert!(matches!(search.step(ms(201), index), Step::Ask(_)));
        assert!(search.take_mark() && !search.take_mark());
        assert_eq!(keep_waiting(search, index), None);
    }

    #[test]
    fn bytes_are_expected_to_be_found_if_most_of_the_last_batchs_were_and_the_index_is_not_silent() {
        let shared = Whereabouts::Shared { pack: PackId::shared(1, 1), offset: 0 };
        for (second, finds_most) in [(shared, true), (Whereabouts::Unknown, false)] {
            let (search, index) = &mut asked(MIB);
            assert!(!index.expects_to_find_most(ms(0)));
            assert_eq!([false, true].map(|it| search.spared(it).sought), [0, 3 << 20]);
            search.on_found(ms(1), vec![shared, second, Whereabouts::Unknown], index);
            assert_eq!([999, 1000].map(|now| index.expects_to_find_most(ms(now))), [finds_most, false]);
        }
    }

    #[test]
    fn a_reader_ends_any_wait_within_a_second() {
        let (search, index) = &mut asked(MIB);
        search.hurry(Some(ms(0)));
        search.on_found(ms(1), vec![Whereabouts::Coming; 3], index);
        assert_eq!(keep_waiting(search, index), Some(ms(1000)));
    }

    #[test]
    fn a_silent_index_is_given_up_and_sooner_for_a_recall() {
        let (search, index) = &mut asked(1);
        assert_eq!([999, 1000].map(|now| search.step(ms(now), index)), [wait(1000), Step::Finish]);
        for mut search in [asked(1).0, Search::new(ms(0), OWN, 3)] {
            search.hurry(Some(ms(0)));
            assert_eq!([249, 250].map(|now| search.step(ms(now), index)), [wait(250), Step::Finish]);
        }
    }
}
