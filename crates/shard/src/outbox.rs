//! Output waits here until the leader's verdicts on the batches before it are in the log.
//!
//! Only a later entry says what the leader made of an earlier one (`state/verdicts.rs`). Without it, replicas that all refuse a batch
//! can't know that the leader took it. So nobody hears of a batch, or of its effects, until such an entry has been applied.
//! An early grant passes if no such batch bears on it (`unchecked.rs`).
//!
//! A shard that has a beat also *gathers* the replies of a round. What a client has sent in one packet is then answered in one.
//! But a call waits for a grant, so that leaves at once unless it would pass another reply to its client.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{AWAITED_FOR, Answer, Instant, Note, Reply};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::output::{ConnId, Output};
use crate::unchecked::{Effects, Unchecked};

#[derive(Default)]
pub(crate) struct Outbox {
    unchecked: Unchecked,
    /// In order, each with how many entries must have been checked for it to leave.
    held: VecDeque<(u64, Output)>,
    /// The same for the last reply that is held for each connection.
    last_held: FxHashMap<ConnId, u64>,
    /// Empty unless it `gathers_until` some time.
    gathered: VecDeque<Output>,
    gathered_for: FxHashSet<ConnId>,
    gathers_until: Option<Instant>,
    /// The clients that have said that they are waiting, each with until when nothing is gathered for it.
    waiting: FxHashMap<ConnId, Instant>,
    ready: VecDeque<Output>,
}

impl Outbox {
    pub(crate) fn take_in(&mut self, outputs: &mut VecDeque<Output>) {
        for output in outputs.drain(..) {
            match self.unchecked.awaited().filter(|_| self.must_wait(&output)) {
                Some(entries) => {
                    if let Output::Reply { conn, .. } = output {
                        self.last_held.insert(conn, entries);
                    }
                    self.held.push_back((entries, output));
                }
                None => self.pass(output),
            }
        }
    }

    fn pass(&mut self, output: Output) {
        match output {
            Output::Reply {
                conn,
                reply: Reply::Answer { answer: Answer::Early { .. } | Answer::Granted(_), .. },
            } if !self.gathered_for.contains(&conn) => self.ready.push_back(output),
            Output::Reply { conn, .. }
                if self.waiting.contains_key(&conn) && !self.gathered_for.contains(&conn) =>
            {
                self.ready.push_back(output)
            }
            Output::Reply { conn, .. } if self.gathers_until.is_some() => {
                self.gathered_for.insert(conn);
                self.gathered.push_back(output)
            }
            _ => self.ready.push_back(output),
        }
    }

    pub(crate) fn on_waiting(&mut self, now: Instant, conn: ConnId) {
        self.waiting.insert(conn, now + AWAITED_FOR);
    }

    pub(crate) fn forget_waiting(&mut self, now: Instant) {
        self.waiting.retain(|_, until| now < *until);
    }

    /// A round goes on while any entry `is_in_flight`, but it ends before the next `beat`.
    pub(crate) fn pace(&mut self, now: Instant, beat: Duration, is_in_flight: bool) {
        self.end_round_if_due(now, is_in_flight);
        if is_in_flight && !beat.is_zero() {
            self.gathers_until.get_or_insert(now + beat * 3 / 4);
        }
    }

    pub(crate) fn end_round_if_due(&mut self, now: Instant, is_in_flight: bool) {
        if self.gathers_until.take_if(|until| *until <= now || !is_in_flight).is_some() {
            self.ready.append(&mut self.gathered);
            self.gathered_for.clear();
        }
    }

    /// Leases, signs of life and relayed packs wait for no disk. A holder's time runs from its recall, but that may not pass a grant.
    /// A part counts for nothing without its answer, which waits.
    fn must_wait(&self, output: &Output) -> bool {
        match output {
            Output::Reply {
                reply:
                    Reply::Renewed { .. } | Reply::Delayed | Reply::Pong | Reply::Hail | Reply::Relayed { .. },
                ..
            } => false,
            // The index knows nothing of batches.
            Output::Reply { reply: Reply::Found { .. } | Reply::NewIndex, .. } => false,
            Output::Reply {
                conn,
                reply: Reply::Recall(_) | Reply::Inquiry(_) | Reply::Part { .. } | Reply::Bookmark(_),
            } => self.last_held.contains_key(conn),
            Output::Reply { conn, reply: Reply::Answer { answer: Answer::Early { grant, .. }, .. } } => {
                let waits = self.last_held.contains_key(conn)
                    || self.unchecked.bears_on(grant) && !probe::planted(Bug::PassEveryVerdict);
                if !waits {
                    probe::reached("let an early grant pass a verdict");
                }
                waits
            }
            Output::Reply { .. } | Output::Shelve { .. } => true,
            Output::Note { note, .. } => {
                matches!(
                    note,
                    Note::Decided { .. }
                        | Note::Finished { .. }
                        | Note::Removed { .. }
                        | Note::Prepared { .. }
                        | Note::Finding { .. }
                )
            }
            _ => false,
        }
    }

    /// The leader has applied the last of so many `entries`.
    pub(crate) fn on_applied(&mut self, entries: u64, effects: Effects) {
        self.unchecked.on_applied(entries, effects);
    }

    /// An entry has been applied that has the leader's verdicts on so many `entries`.
    pub(crate) fn on_checked(&mut self, entries: u64) {
        self.unchecked.on_checked(entries);
        self.last_held.retain(|_, awaited| *awaited > entries);
        while let Some((_, output)) = self.held.pop_front_if(|(awaited, _)| *awaited <= entries) {
            self.pass(output);
        }
    }

    /// Clients ask the next leader, and notes are repeated by it.
    pub(crate) fn on_resigned(&mut self) {
        self.ready.append(&mut self.gathered);
        *self = Outbox { ready: std::mem::take(&mut self.ready), ..Outbox::default() };
    }

    pub(crate) fn poll(&mut self) -> Option<Output> {
        self.ready.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Recall, RecallId, RecallKind, Seq, SessionId, Span};

    use super::*;

    /// Returns which of `replies`, by the connections that they are for, leave at once.
    fn say(outbox: &mut Outbox, replies: Vec<(u64, Reply)>) -> Vec<(u64, Reply)> {
        let outputs = replies.into_iter().map(|(conn, reply)| Output::Reply { conn: ConnId(conn), reply });
        outbox.take_in(&mut outputs.collect());
        let describe = |output| match output {
            Output::Reply { conn, reply } => (conn.0, reply),
            other => panic!("{other:?}"),
        };
        std::iter::from_fn(|| outbox.poll()).map(describe).collect()
    }

    fn take_batch(outbox: &mut Outbox, entries: u64) {
        outbox.on_applied(entries, Effects { senders: vec![SessionId(1)], ..Effects::default() });
    }

    fn saved(batch: u64) -> (u64, Reply) {
        (1, Reply::Saved { through: Seq(batch), credit: 1, window: 1, is_overfull: false })
    }

    #[test]
    fn a_run_of_batches_keeps_none_waiting_for_more_than_its_own_verdict() {
        let outbox = &mut Outbox::default();
        for entries in 1..4 {
            outbox.on_checked(entries - 1);
            take_batch(outbox, entries);
            assert_eq!(
                say(outbox, vec![saved(entries)]),
                Vec::from_iter((entries > 1).then(|| saved(entries - 1)))
            );
        }
        outbox.on_resigned();
        outbox.on_checked(3);
        assert_eq!(say(outbox, Vec::new()), []);
    }

    #[test]
    fn leases_pass_and_so_do_recalls_that_follow_nothing() {
        let (id, ino, span, kind) = (RecallId(1), deputy_proto::Ino::ROOT, Span::Whole, RecallKind::Revoke);
        let recall = Reply::Recall(Box::new(Recall {
            id,
            ino,
            span,
            kind,
            also: Vec::new(),
            with_target: false,
            is_for_times: false,
        }));
        let renewed = (1, Reply::Renewed { sent: Default::default(), lease: Default::default() });
        let outbox = &mut Outbox::default();
        take_batch(outbox, 1);
        let said = vec![saved(1), (1, recall.clone()), (2, recall.clone()), renewed.clone()];
        assert_eq!(say(outbox, said), [(2, recall.clone()), renewed]);
        outbox.on_checked(1);
        assert_eq!(say(outbox, Vec::new()), [saved(1), (1, recall)]);
    }

    #[test]
    fn a_shard_with_a_beat_gathers_replies_until_its_entries_are_applied_or_a_beat_has_passed() {
        let (outbox, start, beat) = (&mut Outbox::default(), Instant::default(), Duration::from_millis(8));
        for (end, is_in_flight) in [(start, false), (start + beat, true)] {
            for batch in [1, 2] {
                outbox.pace(start, beat, true);
                assert_eq!(say(outbox, vec![saved(batch)]), []);
            }
            outbox.pace(end, beat, is_in_flight);
            assert_eq!(say(outbox, Vec::new()), [saved(1), saved(2)]);
        }
        outbox.pace(start + 2 * beat, Duration::ZERO, true);
        assert_eq!(say(outbox, vec![saved(3)]), [saved(3)]);
    }

    #[test]
    fn nothing_is_gathered_for_a_client_that_has_lately_said_that_it_is_waiting() {
        let (outbox, start) = (&mut Outbox::default(), Instant::default());
        outbox.pace(start, 2 * AWAITED_FOR, true);
        outbox.on_waiting(start, ConnId(1));
        assert_eq!(say(outbox, vec![(2, Reply::Crowded), saved(1)]), [saved(1)]);
        outbox.forget_waiting(start + AWAITED_FOR);
        assert_eq!(say(outbox, vec![saved(2)]), []);
        outbox.on_waiting(start + AWAITED_FOR, ConnId(1));
        assert_eq!(say(outbox, vec![saved(3)]), [], "it would pass an earlier reply");
    }

    #[test]
    fn parts_of_an_answer_pass_if_they_follow_nothing() {
        let part = Reply::Part { query: deputy_proto::QueryId(1), part: Box::default() };
        let outbox = &mut Outbox::default();
        take_batch(outbox, 1);
        assert_eq!(say(outbox, vec![saved(1), (1, part.clone()), (2, part.clone())]), [(2, part)]);
    }
}
