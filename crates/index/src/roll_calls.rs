//! Questions that wait for a listing of the store.
//!
//! A client that is sent to a shared pack uploads nothing in its place, and then calls its files saved. So that pack must
//! have been listed, unchanged, since the question came. One *roll call* serves all questions before it, however many ask.
//!
//! One that is told to wait for somebody's upload gets that answer after a roll call too. It waits only while this server
//! can reach the store, and so can copy what is uploaded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::{ChunkHash, ConnId, Instant, PackId, PackSet, RollCall, ShardId};

use crate::{ApprovalRequest, Origin};

/// They overlap, and the first to end answers all before it. So one that is slow holds nobody up.
const MAX_UNDER_WAY: usize = 16;
/// While so many clients are among the askers of the latest questions, the next roll call begins this much later for each
/// listing that the last one took in one lane, or for so many packs, up to a limit.
const CROWDED_INTERVAL: Duration = Duration::from_millis(100);
const PACKS_PER_INTERVAL: usize = 250;
const LONGEST_INTERVAL: Duration = Duration::from_millis(400);
/// If a call waits for one of the questions, this part of that interval is enough, once the last roll call has had time to end.
const AWAITED_PART: u32 = 4;
/// While all roll calls are slow, the store has too many. A crowd's then overlap only by half, for up to this long.
const LONGEST_REST: Duration = Duration::from_secs(1);
const CROWD: usize = 8;
const LATEST_QUESTIONS: usize = 32;
/// In all questions that wait, each of which counts for a few more. Past this, clients are told to ask again.
pub(crate) const MAX_HASHES: usize = 1 << 20;
pub(crate) const QUESTION_WEIGHT: usize = 8;
/// In all requests for approval that wait, each of which counts for a little more. A farm's copies make 5 MB a second.
const MAX_REQUEST_BYTES: usize = 16 << 20;
const REQUEST_BYTES: usize = 256;
/// The numbers that a leader gives out, for an index or for a copy, have its own number above so many bits.
pub(crate) const LEADER_SHIFT: u32 = 40;

pub(crate) struct RollCalls {
    /// It numbers questions, roll calls and whatever else must be put in order with those.
    last_number: u64,
    /// Oldest first.
    questions: VecDeque<Question>,
    weight: usize,
    /// Oldest first, each with its number here.
    requests: VecDeque<(u64, ApprovalRequest)>,
    request_bytes: usize,
    /// Those of either kind that were sent by two routes.
    detoured: BTreeSet<(ShardId, u64)>,
    /// The packs that the questions wait for, each with the last question that does.
    awaited: BTreeMap<PackId, u64>,
    under_way: BTreeMap<u64, (Vec<PackId>, Instant)>,
    /// The last one's number, and when a crowd may have the next.
    latest: Option<(u64, Instant)>,
    /// When it may have the next if that `is_awaited`.
    next_awaited_at: Instant,
    is_awaited: bool,
    askers: VecDeque<(u16, u64)>,
    /// How long the last few took.
    times: [Duration; 3],
}

pub(crate) struct Question {
    pub(crate) number: u64,
    pub(crate) origin: Origin,
    pub(crate) asker: PackId,
    pub(crate) hashes: Vec<ChunkHash>,
}

/// A roll call, and what it answers.
pub(crate) struct Ended {
    pub(crate) packs: Vec<PackId>,
    pub(crate) time: Duration,
    pub(crate) questions: Vec<Question>,
    pub(crate) requests: Vec<ApprovalRequest>,
}

impl Question {
    /// Tells clients apart: by their connections, or behind a copy by their sessions.
    fn client(&self) -> (u16, u64) {
        match self.origin {
            Origin::Client(conn) => (0, conn.0),
            Origin::Copy { shard, .. } => (shard.0, self.asker.session.0.into()),
        }
    }

    pub(crate) fn weight(&self) -> usize {
        QUESTION_WEIGHT + self.hashes.len()
    }
}

impl RollCalls {
    pub(crate) fn new(leader: u64) -> RollCalls {
        let (questions, awaited, under_way, askers) = Default::default();
        RollCalls {
            last_number: leader << LEADER_SHIFT,
            questions,
            weight: 0,
            requests: VecDeque::new(),
            request_bytes: 0,
            detoured: BTreeSet::new(),
            awaited,
            under_way,
            latest: None,
            next_awaited_at: Instant::default(),
            is_awaited: false,
            askers,
            times: Default::default(),
        }
    }

    pub(crate) fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// The questions that have had their roll call, and are still to be answered, weigh `beyond`.
    pub(crate) fn is_full(&self, beyond: usize) -> bool {
        self.weight + beyond >= MAX_HASHES
    }

    /// Whether this question has come by another route already, and waits.
    pub(crate) fn has_twin(&self, origin: Origin) -> bool {
        detoured(origin).is_some_and(|it| self.detoured.contains(&it))
    }

    pub(crate) fn hold(&mut self, question: Question, packs: Vec<PackId>) {
        self.note_asker(question.client());
        self.awaited.extend(packs.into_iter().map(|pack| (pack, question.number)));
        self.weight += question.weight();
        self.detoured.extend(detoured(question.origin));
        self.questions.push_back(question);
    }

    /// Gives it back if too many wait. Drops it if it has come by another route already.
    pub(crate) fn hold_request(&mut self, request: ApprovalRequest) -> Option<ApprovalRequest> {
        if self.request_bytes >= MAX_REQUEST_BYTES {
            return Some(request);
        }
        if !request.takes_detour || self.detoured.insert((request.shard, request.number)) {
            self.note_asker((request.shard.0, request.asker.session.0.into()));
            self.request_bytes += REQUEST_BYTES + request.packs.bytes();
            let number = self.next_number();
            self.requests.push_back((number, request));
        }
        None
    }

    /// A call waits for any question of this `client`, or else for one that a copy has asked.
    pub(crate) fn hurry(&mut self, client: Option<ConnId>) {
        let latest = self.latest.map_or(0, |(number, _)| number);
        let mut uncalled = self.questions.iter().rev().take_while(|it| it.number > latest);
        self.is_awaited |= match client {
            Some(conn) => uncalled.any(|it| matches!(it.origin, Origin::Client(asker) if asker == conn)),
            None => uncalled.next().is_some() || self.requests.back().is_some_and(|it| it.0 > latest),
        };
    }

    fn note_asker(&mut self, client: (u16, u64)) {
        self.askers.truncate(LATEST_QUESTIONS - 1);
        self.askers.push_front(client);
    }

    pub(crate) fn is_crowded(&self) -> bool {
        BTreeSet::from_iter(&self.askers).len() >= CROWD
    }

    pub(crate) fn start(&mut self, now: Instant) -> Option<RollCall> {
        let newest = self.questions.back().map(|it| it.number).max(self.requests.back().map(|it| it.0))?;
        let is_hurried = self.is_awaited && self.next_awaited_at <= now;
        let is_due =
            |(number, next_at)| number < newest && (next_at <= now || is_hurried || !self.is_crowded());
        if self.under_way.len() >= MAX_UNDER_WAY || !self.latest.is_none_or(is_due) {
            return None;
        }
        let mut packs = PackSet::default();
        self.awaited.keys().for_each(|&pack| packs.insert(pack));
        self.requests.iter().for_each(|(_, request)| packs.add_all(&request.packs));
        let (number, packs) = (self.next_number(), Vec::from_iter(packs.iter()));
        let listings = packs.chunk_by(|a, b| a.group() == b.group()).count();
        let interval = CROWDED_INTERVAL * listings.max(packs.len().div_ceil(PACKS_PER_INTERVAL)) as u32;
        let rest = self.times.into_iter().min().unwrap_or_default() / 2;
        self.latest = Some((number, now + LONGEST_INTERVAL.min(interval).max(LONGEST_REST.min(rest))));
        (self.next_awaited_at, self.is_awaited) =
            (now + (LONGEST_INTERVAL.min(interval) / AWAITED_PART).max(2 * rest), false);
        self.under_way.insert(number, (packs.clone(), now));
        Some(RollCall { number, packs })
    }

    /// `None` if it was an earlier leader's.
    pub(crate) fn end(&mut self, now: Instant, number: u64) -> Option<Ended> {
        let (packs, began) = self.under_way.remove(&number)?;
        self.times.rotate_right(1);
        self.times[0] = now.since(began);
        let before = self.questions.partition_point(|question| question.number < number);
        let questions = Vec::from_iter(self.questions.drain(..before));
        self.weight -= questions.iter().map(Question::weight).sum::<usize>();
        questions.iter().filter_map(|it| detoured(it.origin)).for_each(|it| _ = self.detoured.remove(&it));
        self.awaited.retain(|_, last| *last > number);
        let before = self.requests.partition_point(|&(held, _)| held < number);
        let requests = Vec::from_iter(self.requests.drain(..before).map(|(_, request)| request));
        for request in &requests {
            self.request_bytes -= REQUEST_BYTES + request.packs.bytes();
            self.detoured.remove(&(request.shard, request.number));
        }
        Some(Ended { packs, time: self.times[0], questions, requests })
    }
}

fn detoured(origin: Origin) -> Option<(ShardId, u64)> {
    if let Origin::Copy { shard, number, takes_detour: true, .. } = origin {
        Some((shard, number))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_causes_ten_listings_a_second_whether_its_packs_are_in_one_thousand_or_in_four() {
        for thousands in [1, 2, 4] {
            let packs = Vec::from_iter((1..=thousands).map(|it| PackId::shared(1, 1000 * it)));
            let (mut calls, mut listings) = (RollCalls::new(1), 0);
            for millis in 0..4000 {
                for origin in (0..CROWD as u64).map(deputy_proto::ConnId).map(Origin::Client) {
                    let question =
                        Question { number: calls.next_number(), origin, asker: packs[0], hashes: Vec::new() };
                    calls.hold(question, packs.clone());
                }
                let now = Instant::default() + Duration::from_millis(millis);
                if let Some(call) = calls.start(now) {
                    listings += calls.end(now, call.number).unwrap().packs.len();
                }
            }
            assert_eq!(listings, 40);
        }
    }

    /// How many begin in a second while a crowd asks all the time, and the `client` says that it is waiting. Each takes so many milliseconds.
    fn awaited_roll_calls(client: Option<ConnId>, takes: u64) -> usize {
        let (mut calls, pack, mut begun) = (RollCalls::new(1), PackId::shared(1, 1), Vec::new());
        for millis in 0..4000 {
            let now = Instant::default() + Duration::from_millis(millis);
            begun
                .iter()
                .filter(|it: &&(u64, u64)| it.0 + takes == millis)
                .for_each(|it| _ = calls.end(now, it.1));
            for origin in (0..CROWD as u64).map(ConnId).map(Origin::Client) {
                let question =
                    Question { number: calls.next_number(), origin, asker: pack, hashes: Vec::new() };
                calls.hold(question, vec![pack]);
            }
            calls.hurry(client);
            begun.extend(calls.start(now).map(|call| (millis, call.number)));
        }
        begun.iter().filter(|it| it.0 >= 2000).count() / 2
    }

    #[test]
    fn awaited_questions_get_four_times_as_many_roll_calls_but_none_that_overlap() {
        let per_second = [1, 50, 150].map(|takes| awaited_roll_calls(None, takes));
        assert_eq!(per_second, [40, 20, 10]);
    }

    #[test]
    fn a_client_that_has_asked_nothing_hurries_no_roll_call() {
        assert_eq!([0, CROWD as u64].map(|conn| awaited_roll_calls(Some(ConnId(conn)), 1)), [40, 10]);
    }
}
