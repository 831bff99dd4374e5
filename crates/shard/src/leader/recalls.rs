//! The recalls that the leader has sent and that are still open. Each is sent at once, and logged with the next entry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Ino, Inquiry, Instant, Recall, RecallId, RecallKind, RecallTimer, Reply, SessionId, Span,
};

use super::birth::Birth;
use crate::entry::{NewRecall, Subject};
use crate::state::{State, all_to};

/// A recall that has been open for this long is held up by more than the network.
pub(super) const STALLED: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Recalls {
    open: BTreeMap<(SessionId, RecallId), OpenRecall>,
    /// Those of `open` that take a right away.
    revoking: BTreeSet<(Ino, SessionId, RecallId)>,
    /// How many this leader has sent.
    sent: u64,
    /// Those that are not in any entry yet.
    unlogged: Vec<NewRecall>,
}

/// What a [`Recall`] only suggests. That is neither logged nor repeated.
#[derive(Default)]
pub(super) struct Extras {
    pub(super) also: Vec<Ino>,
    pub(super) with_target: bool,
    pub(super) is_for_times: bool,
}

struct OpenRecall {
    subject: Subject,
    opened: Instant,
    timer: RecallTimer,
    /// When the oldest call began that its holder has been urged for.
    urged_for: Option<Birth>,
}

impl Recalls {
    /// Takes over the recalls in the log.
    pub(super) fn inherit(state: &State) -> Recalls {
        let mut recalls = Recalls::default();
        for (holder, id, logged) in state.recalls().iter() {
            let timer = match probe::planted(Bug::RestartRecallTimeout) {
                false => logged.timer,
                true => new_timer(state, state.time()),
            };
            recalls.insert(
                holder,
                id,
                OpenRecall { subject: logged.subject.clone(), opened: logged.opened, timer, urged_for: None },
            );
        }
        recalls
    }

    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Opens a recall. Returns its id and the message to send.
    pub(super) fn open(
        &mut self,
        state: &State,
        now: Instant,
        holder: SessionId,
        subject: Subject,
        extras: Extras,
    ) -> (RecallId, Reply) {
        self.sent += 1;
        let (id, timer) = (state.recalls().id(self.sent), new_timer(state, now));
        let message = message(id, &subject, extras);
        self.unlogged.push(NewRecall { holder, id, subject: subject.clone(), timer, is_given_up: false });
        self.insert(holder, id, OpenRecall { subject, opened: now, timer, urged_for: None });
        (id, message)
    }

    /// The message for a recall of `ino` that no program waits for. It is not logged and has no deadline, so it costs a
    /// silent holder nothing. Its acknowledgement takes no right away, but what is released with it goes.
    pub(super) fn prompt(&mut self, state: &State, ino: Ino, kind: RecallKind) -> Reply {
        self.prompt_about(state, &Subject::Right { ino, span: Span::Whole, kind })
    }

    pub(super) fn prompt_about(&mut self, state: &State, subject: &Subject) -> Reply {
        self.sent += 1;
        message(state.recalls().id(self.sent), subject, Extras::default())
    }

    fn insert(&mut self, holder: SessionId, id: RecallId, recall: OpenRecall) {
        if let Subject::Right { ino, kind: RecallKind::Downgrade | RecallKind::Revoke, .. } = recall.subject {
            self.revoking.insert((ino, holder, id));
        }
        self.open.insert((holder, id), recall);
    }

    pub(super) fn has_unlogged(&self) -> bool {
        !self.unlogged.is_empty()
    }

    /// All of these must go into the next entry.
    pub(super) fn take_unlogged(&mut self) -> Vec<NewRecall> {
        std::mem::take(&mut self.unlogged)
    }

    /// Returns the inode that it was about, if any, and when it was sent.
    pub(super) fn close(&mut self, holder: SessionId, id: RecallId) -> Option<(Ino, Instant)> {
        let OpenRecall { subject, opened, .. } = self.open.remove(&(holder, id))?;
        let Subject::Right { ino, .. } = subject else { return None };
        self.revoking.remove(&(ino, holder, id));
        Some((ino, opened))
    }

    pub(super) fn is_open(&self, holder: SessionId, id: RecallId) -> bool {
        self.open.contains_key(&(holder, id))
    }

    /// Oldest first.
    pub(super) fn to(&self, holder: SessionId) -> impl Iterator<Item = (RecallId, &Subject)> {
        self.open.range(all_to(holder)).map(|(&(_, id), recall)| (id, &recall.subject))
    }

    /// What to send again to a holder that has reconnected.
    pub(super) fn messages_to(&self, holder: SessionId) -> impl Iterator<Item = Reply> {
        self.to(holder).map(|(id, subject)| message(id, subject, Extras::default()))
    }

    /// The earliest times of `holder`'s recalls, if it has any.
    pub(super) fn timer(&self, holder: SessionId) -> Option<RecallTimer> {
        self.open.range(all_to(holder)).map(|(_, recall)| recall.timer).reduce(RecallTimer::min)
    }

    /// When the oldest of `holder`'s recalls was sent.
    pub(super) fn first_asked(&self, holder: SessionId) -> Option<Instant> {
        self.open.range(all_to(holder)).map(|(_, recall)| recall.opened).min()
    }

    pub(super) fn has_stalled(&self, holder: SessionId, now: Instant) -> bool {
        self.open.range(all_to(holder)).any(|(_, recall)| now.since(recall.opened) >= STALLED)
    }

    pub(super) fn holders(&self) -> BTreeSet<SessionId> {
        self.open.keys().map(|&(holder, _)| holder).collect()
    }

    /// The holders of those that are not in any entry yet.
    pub(super) fn newly_asked(&self) -> impl Iterator<Item = SessionId> {
        self.unlogged.iter().map(|recall| recall.holder)
    }

    /// The open recalls that take a right on `ino` from `holder`.
    fn revoking(&self, ino: Ino, holder: SessionId) -> impl Iterator<Item = RecallId> {
        let all = self.revoking.range((ino, holder, RecallId(0))..=(ino, holder, RecallId(u64::MAX)));
        all.map(|&(_, _, id)| id)
    }

    /// Whether a recall of `span` would be one too many. One often frees more than was asked for, so they go one at a
    /// time, unless that one is stalled.
    pub(super) fn is_redundant(&self, ino: Ino, holder: SessionId, span: &Span, now: Instant) -> bool {
        self.revoking(ino, holder).map(|id| &self.open[&(holder, id)]).any(|recall| {
            now.since(recall.opened) < STALLED
                || matches!(&recall.subject, Subject::Right { span: open, .. } if open == span)
        })
    }

    /// Whether any attempt to take a right on `ino` away has lasted for `stall`.
    pub(super) fn is_stalled(&self, ino: Ino, now: Instant, stall: Duration) -> bool {
        revoking_from_any(&self.revoking, ino).any(|key| now.since(self.open[&key].opened) >= stall)
    }

    /// The holders that are being asked for a right on `ino`, and have not heard of a call that `began` so early.
    pub(super) fn take_unurged(&mut self, ino: Ino, began: Birth) -> BTreeSet<SessionId> {
        let is_news = |key: &(SessionId, RecallId)| {
            let urged_for = &mut self.open.get_mut(key).expect("it is open").urged_for;
            let is_news = urged_for.is_none_or(|known| began < known);
            *urged_for = if is_news { Some(began) } else { *urged_for };
            is_news
        };
        revoking_from_any(&self.revoking, ino).filter(is_news).map(|(holder, _)| holder).collect()
    }

    /// The log has moved the timers of `holder`'s recalls on.
    pub(super) fn extend(&mut self, holder: SessionId, timer: RecallTimer) {
        self.open.range_mut(all_to(holder)).for_each(|(_, recall)| recall.timer = recall.timer.max(timer));
    }
}

fn revoking_from_any(
    revoking: &BTreeSet<(Ino, SessionId, RecallId)>,
    ino: Ino,
) -> impl Iterator<Item = (SessionId, RecallId)> {
    let all = revoking.range((ino, SessionId(0), RecallId(0))..).take_while(move |&&(of, ..)| of == ino);
    all.map(|&(_, holder, id)| (holder, id))
}

/// It lasts for the patience, or longer just after the recall timeout has been lowered.
fn new_timer(state: &State, now: Instant) -> RecallTimer {
    RecallTimer { since: now, deadline: state.leases_end(now) }
}

fn message(id: RecallId, subject: &Subject, Extras { also, with_target, is_for_times }: Extras) -> Reply {
    match *subject {
        Subject::Right { ino, ref span, kind } => Reply::Recall(
            Recall { id, ino, span: span.clone(), kind, also, with_target, is_for_times }.into(),
        ),
        Subject::Txn { batch, .. } => Reply::Inquiry(Inquiry { id, txn: Some(batch), custody: None }),
        Subject::Liveness => Reply::Inquiry(Inquiry { id, txn: None, custody: None }),
        Subject::Custody(ino) => Reply::Inquiry(Inquiry { id, txn: None, custody: Some(ino) }),
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Name, NameRange, ShardId};

    use super::*;

    #[test]
    fn a_second_recall_of_a_directory_waits_for_the_first_unless_that_is_stalled() {
        let (state, holder, now) = (State::new(ShardId(0), 1), SessionId(1), Instant(0));
        let span = |name: &[u8]| Span::Names(NameRange::only(&Name::new(name).unwrap()));
        let mut recalls = Recalls::inherit(&state);
        let subject = Subject::Right { ino: Ino::ROOT, span: span(b"a"), kind: RecallKind::Revoke };
        let (id, _) = recalls.open(&state, now, holder, subject, Extras::default());
        let redundant = |recalls: &Recalls, now| {
            [b"a", b"b"].map(|name| recalls.is_redundant(Ino::ROOT, holder, &span(name), now))
        };
        assert_eq!(
            [redundant(&recalls, now), redundant(&recalls, now + STALLED)],
            [[true, true], [true, false]]
        );
        assert_eq!(recalls.close(holder, id), Some((Ino::ROOT, now)));
        assert_eq!(redundant(&recalls, now), [false, false]);
    }
}
