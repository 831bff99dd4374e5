//! Marking the requests that a sync waits for (`session/marks.rs`). A search for contents marks its own questions.
//!
//! A trickle may be kept for longer, so a mark follows that while a recall, an unlock or a call with no query waits (`session/trickle.rs`).

use deputy_proto::{Intent, Query, Request, ShardId, probe};

use super::{Base, Client};
use crate::api::{Event, SyncStage};
use crate::calls::Syncing;

impl Client {
    /// What has been sent before the `sync` began may still be waiting, and so may the replies.
    pub(super) fn mark_earlier_requests(&mut self, sync: &Syncing) {
        let sessions = &mut self.base.sessions;
        for &(shard, seq) in &sync.awaited {
            if matches!(sessions[shard].stream().stage_of(seq), SyncStage::Held | SyncStage::Saving) {
                sessions.mark(shard);
            }
        }
    }

    /// `request` is leaving.
    pub(super) fn mark_if_awaited(&mut self, shard: ShardId, request: &Request) {
        let is_for_sync = matches!(
            request,
            Request::Batch(_)
                | Request::BatchToVet(_)
                | Request::Handback(_)
                | Request::Query { query: Query::Right { intent: Intent::Finish | Intent::Flush, .. }, .. }
        );
        if is_for_sync && self.calls.has_sync() {
            self.base.sessions.mark(shard);
        }
    }

    /// For when all other events have been polled, so that one mark follows all of a shard's requests.
    pub(super) fn next_mark(&mut self) -> Option<Event> {
        let Base { rt, sessions, handles, .. } = &mut self.base;
        let is_awaited = || {
            self.calls.may_any_await_a_batch()
                || !self.recalls.is_empty()
                || handles.lock_line().has_unlocks()
        };
        for shard in sessions.take_trickling(rt.now(), is_awaited) {
            probe::reached("hurried a trickle");
            sessions.mark_in_any_case(shard);
        }
        sessions.send_marks(rt);
        rt.poll_event()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use deputy_proto::{Attendance, Reply, Seq, SessionId};

    use super::*;
    use crate::api::{Call, CallId, Caller, Config};
    use crate::fixtures::*;

    /// The batches and marks that leave.
    fn sent(client: &mut Client) -> Vec<&'static str> {
        let describe = |event| match event {
            Event::Send { request: Request::Batch(_), .. } => Some("batch"),
            Event::Send { request: Request::Attend(Attendance::Waiting), .. } => Some("mark"),
            _ => None,
        };
        std::iter::from_fn(|| client.poll_event()).filter_map(describe).collect()
    }

    fn send_batch(client: &mut Client) {
        let stream = client.base.sessions[SHARD].append(&mut client.base.rt);
        stream.push(update(FILE));
        stream.note_work(1, false);
        client.base.writeback().flush(SHARD);
    }

    #[test]
    fn one_mark_follows_the_requests_of_a_client_with_a_home_for_as_long_as_a_sync_waits() {
        for has_home in [true, false] {
            let client = &mut Client::new(Config { has_home, ..config() });
            client.base.rt.set_now(at(0));
            client.base.sessions.ensure_attached(&mut client.base.rt, SHARD).unwrap_err();
            let Some(Event::Send { server, .. }) = client.poll_event() else { panic!("no hello") };
            let (session, lease) = (SessionId(1), Duration::from_secs(5));
            let welcome = Reply::Welcome { sent: ms(0), session, saved: Seq(0), lease, term: 1, era: 0 };
            client.on_reply(at(0), server, SHARD, welcome);
            let mark = Vec::from_iter(has_home.then_some("mark"));

            send_batch(client);
            assert_eq!(sent(client), ["batch"]);
            assert!(client.call(at(1), CallId(1), Caller::default(), Call::SyncAll).is_none());
            assert_eq!(sent(client), mark);
            (0..2).for_each(|_| send_batch(client));
            assert_eq!(sent(client), [vec!["batch"; 2], mark].concat());

            let saved = Reply::Saved { through: Seq(3), credit: 100, window: 100, is_overfull: false };
            client.on_reply(at(8), server, SHARD, saved);
            send_batch(client);
            assert_eq!(sent(client), ["batch"]);
            assert_eq!(client.counters().sync_waits[SyncStage::Saving as usize], Duration::from_millis(7));
        }
    }
}
