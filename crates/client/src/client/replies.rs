//! Routing what a shard says to the parts that it concerns.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Answer, Ino, Intent, Progress, Record, Reply, Seq, ServerId, ShardId, Span};

use super::Client;
use crate::api::{Event, Loss, LossCause};
use crate::cache::Reading;
use crate::loss::LostWork;
use crate::recall::{self, Responder};
use crate::reclaim;
use crate::runtime::Wait;
use crate::session::{Inbound, OpenQuery, Subject};

impl Client {
    pub(super) fn route_reply(&mut self, server: ServerId, shard: ShardId, reply: Reply) {
        if matches!(reply, Reply::Renewed { .. }) {
            self.wake_all_now_and_then();
        }
        let inbound = self.base.sessions.on_reply(&mut self.base.rt, server, shard, reply);
        let diversions = self.base.sessions[shard].take_saved_diversions();
        self.base.writeback().repoint(diversions);
        inbound.into_iter().for_each(|inbound| self.on_inbound(shard, inbound));
        while let Some((shard, saved)) = self.base.sessions.take_ended() {
            self.drop_session(shard, saved);
        }
    }

    fn on_inbound(&mut self, shard: ShardId, inbound: Inbound) {
        match inbound {
            Inbound::Welcome => {
                self.base.cache.claims().forget_ends();
                // A new leader does not know what a recall is waiting for.
                if !self.recalls.is_empty() {
                    let now = self.base.rt.now();
                    self.base.sessions[shard].renew_soon(&mut self.base.rt, now);
                }
                self.poll_session(shard);
                self.reclaimer.set_timer(&mut self.base.rt);
                recall::regain_suspended(&mut self.base.writeback());
            }
            Inbound::TimersChanged => self.poll_session(shard),
            Inbound::Answer { query, answer } => self.on_answer(query, answer),
            Inbound::Recall(recall) => {
                for wanted in [recall.ino].into_iter().chain(recall::target_of(&self.base.cache, &recall)) {
                    self.spreading.note_end(wanted, self.base.rt.now());
                }
                Responder::new(self.base.writeback(), &self.calls, &mut self.prefixes).on_recall(
                    &mut self.recalls,
                    shard,
                    recall,
                );
            }
            Inbound::Remote(dir, inodes) => self.spreading.note_remote(dir, inodes),
            Inbound::Urge(ino, call_age) => self.recalls.urge(ino, self.base.rt.now().before(call_age)),
            Inbound::Inquiry(inquiry) => {
                inquiry.custody.into_iter().for_each(|ino| self.base.writeback().on_custody_recalled(ino));
                self.recalls.add_inquiry(&mut self.base.rt, shard, inquiry);
            }
            Inbound::Resize { ino, number, saved } => {
                self.base.writeback().resize(ino, Some((number, &saved)))
            }
            Inbound::LeftToOthers(dirs) => {
                let wb = self.base.writeback();
                for dir in dirs {
                    if !wb.stream(shard).is_releasing(dir, &Span::Whole) {
                        wb.cache.leave_finishing_to_others(dir);
                    }
                }
            }
            Inbound::CheckLock(check) if self.closes_late && check.ino.origin() == shard => {
                self.base.rt.emit(Event::CheckLock(Box::new(check)));
            }
            Inbound::CheckLock(check) => self.base.writeback().check_lock(shard, check),
            Inbound::LockTurn { ino, call } => self.calls.end_pause(&mut self.base.rt, ino, call),
            Inbound::GivenUp => self.add_unknown_loss(LossCause::GivenUp { shard }),
            Inbound::Disowned => self.add_unknown_loss(LossCause::Restore),
            Inbound::Forfeited(number) => {
                self.recalls.purges.begin_all(&mut self.base.writeback(), shard);
                recall::on_forfeit(&mut self.base.writeback(), shard, number);
            }
            Inbound::Overtaken(older_than) => {
                for awaited in self.recalls.awaited_streams(shard, &self.base.sessions) {
                    self.base.sessions[awaited].repeat_uploads(&mut self.base.rt, older_than);
                }
            }
        }
    }

    fn add_unknown_loss(&mut self, cause: LossCause) {
        let loss = Loss { cause, at: self.base.rt.wall_time(), changes: 0, locks: 0, paths: Vec::new() };
        self.losses.add(&mut self.base.rt, loss);
    }

    fn progress(&self, shard: ShardId) -> Progress {
        let rt = &self.base.rt;
        rt.discount_starvation(self.recalls.progress(shard, &self.base.sessions, rt.now()))
    }

    pub(super) fn renew_if_due(&mut self, shard: ShardId) {
        let progress = self.progress(shard);
        self.base.sessions[shard].renew_if_due(&mut self.base.rt, progress);
    }

    /// For the timer, which concerns few of the sessions.
    pub(super) fn poll_unless_resting(&mut self, shard: ShardId) {
        if !self.recalls.is_empty() {
            self.poll_session(shard);
        } else if !self.base.sessions.goes_on_resting(&mut self.base.rt, shard) {
            let others = self.base.rt.take_deadline();
            self.poll_session(shard);
            self.base.sessions.let_rest(&self.base.rt, shard);
            others.into_iter().for_each(|at| self.base.rt.set_timer(at));
        }
    }

    pub(super) fn poll_session(&mut self, shard: ShardId) {
        let (progress, mut wb) = (self.progress(shard), self.base.writeback());
        if let Progress::Uploading { .. } = progress {
            for awaited in self.recalls.awaited_streams(shard, wb.sessions) {
                wb.sessions[awaited].expedite_uploads(wb.rt);
            }
        }
        if wb.sessions.poll(wb.rt, shard, progress) {
            wb.flush(shard);
        }
    }

    /// What is true of the inode goes into the cache. What holds only for the call that asked goes to that call.
    fn on_answer(&mut self, query: OpenQuery, answer: Answer) {
        let OpenQuery { shard, owner, subject, .. } = query;
        let owner = owner.filter(|&owner| self.calls.contains(owner));
        let ino = match subject {
            Subject::Right(ino, _) | Subject::Lock(ino) | Subject::Announcement(ino) => ino,
            Subject::Account(ino) | Subject::Location(ino) => ino,
            Subject::Numbers | Subject::Space | Subject::Resident => Ino::first_of(shard),
            Subject::Loan => return self.base.writeback().on_loan(shard, &answer),
            Subject::Holds(asked) => return self.base.writeback().on_holds(&asked, &answer),
        };
        let is_for_stat = matches!(subject, Subject::Right(_, Intent::Stat));
        let wb = &mut self.base.writeback();
        let suspended = wb.handles.suspended_files();
        match answer {
            Answer::Glimpse(ref glimpse) if glimpse.is_changing => wb.cache.note_changing(wb.rt, ino),
            Answer::Glimpse(_) => wb.cache.doubt_changing(ino),
            Answer::OpenElsewhere(mode) => wb.cache.set_open_elsewhere(wb.rt, ino, mode),
            Answer::Announced { is_watched } => wb.cache.set_watched(ino, is_watched),
            Answer::Space(space) => wb.sessions[shard].on_space(wb.rt.now(), space),
            Answer::Spaces(ref spaces) => wb.sessions.on_spaces(wb.rt.now(), spaces.clone()),
            Answer::Account { account, exits, arriving, saved } => {
                wb.rt.waiters_mut().wake(Wait::Meter(ino));
                let shards = wb.sessions.open_shards().len();
                let reading = Reading { account: *account, exits, arriving, saved };
                return wb.cache.meters().on_account(wb.rt.now(), shard, shards, reading);
            }
            Answer::Resident(ref found) => wb.sessions.residences().on_answer(found),
            Answer::Moved(home) => wb.cache.note_home(wb.rt, ino, home),
            Answer::Gone => wb.handles.stop_regaining(ino),
            _ => {}
        }
        self.read_ahead.on_answer(ino, &answer, wb.rt.now());
        // An empty grant tells the call that its own was of no use.
        let unless = |is_installed: bool| (!is_installed).then(|| Answer::Granted(Vec::new()));
        let for_owner = match answer {
            Answer::Moved(_) => None,
            Answer::Custody => {
                wb.handles.custodies().begin(wb.rt.now(), ino, wb.sessions.work_count(), Seq(0));
                wb.rt.waiters_mut().wake_inode(ino);
                None
            }
            Answer::Granted(grants) => unless(wb.install_grants(shard, grants)),
            Answer::Early { id, logged, grant } => {
                unless(wb.install_early_grant(shard, (id, logged), *grant))
            }
            answer => Some(answer),
        };
        self.recalls.purges.begin_outdated(wb);
        if wb.handles.suspended_files() < suspended {
            recall::regain_suspended(wb);
        }
        if for_owner.is_none() {
            if is_for_stat && wb.cache.get(ino).is_some_and(|node| node.whole().is_none()) {
                // It has got only an anchor, since others are writing there.
                wb.cache.note_changing(wb.rt, ino);
            }
            reclaim::limit_name_rights(wb, ino);
        }
        if let Some(owner) = owner {
            self.calls.on_answer(
                wb.rt,
                owner,
                for_owner.map(|answer| (ino, answer)),
                wb.cache.next_version(),
            );
        }
    }

    /// Forgets a session with all its rights. Its batches after `saved` are lost; without `saved`, any may be.
    fn drop_session(&mut self, shard: ShardId, saved: Option<Seq>) {
        let wb = &mut self.base.writeback();
        let is_wanted = wb.sessions.is_closing() || wb.sessions[shard].is_retired();
        let mut unlocked = wb.handles.on_session_end(shard, wb.sessions[shard].lease_expires_at());
        if probe::planted(Bug::ForgetLostLocks) {
            unlocked.clear();
        }
        self.recalls.purges.begin_all(wb, shard);
        if wb.stream(shard).records_from(Seq(0)).any(|it| matches!(it, Record::Prepare { .. })) {
            wb.cache.note_left_in_doubt(shard, wb.sessions[shard].stream().saved());
        }
        wb.cache.retain_earlier_times(|of, _| of != shard);
        let mut stream = wb.sessions.remove(wb.rt, shard);
        wb.repoint(stream.take_saved_diversions());
        let (known_saved, was_waiting_for_store) = (stream.saved(), stream.oldest_upload().is_some());
        let was_doomed = stream.holds().doomed().is_some();
        let lost = LostWork::new(stream.into_unsaved());
        let loss = Loss {
            cause: LossCause::Eviction { shard, is_certain: saved.is_some(), was_waiting_for_store },
            at: wb.rt.wall_time(),
            changes: lost.records(),
            locks: unlocked.len() as u64,
            paths: lost.paths(wb.cache, &unlocked),
        };
        wb.rt.counters_mut().lost_locks += loss.locks;
        let loss = Some(loss)
            .filter(|loss| loss.changes + loss.locks > 0 || probe::planted(Bug::LoseAtEveryEviction));
        if !is_wanted || loss.as_ref().is_some_and(|loss| loss.changes > 0) {
            wb.rt.counters_mut().evictions += 1;
            wb.rt.emit(Event::Evicted { shard, loss: loss.clone() });
        }
        if let Some(loss) = loss.filter(|_| !probe::planted(Bug::SwallowError)) {
            probe::reached(if loss.changes > 0 { "lost unsaved changes" } else { "lost only locks" });
            let is_hit = lost.hits(wb.cache);
            wb.handles.mark_lost(|it| is_hit(it) || unlocked.contains(&it.ino));
            self.losses.add(wb.rt, loss);
        } else if was_doomed && self.losses.any() {
            // No loss could be accepted until now, so whoever has tried must hear of it again.
            self.losses.announce(wb.rt);
        }

        wb.cache.inodes_from(shard).into_iter().for_each(|ino| wb.discard(ino));
        wb.cache.forget_homes_on(shard);
        wb.cache.meters().on_session_end(shard);
        self.recalls.on_session_end(shard);
        self.calls.on_session_end(wb.rt, shard, known_saved);
        recall::regain_suspended(wb);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use deputy_proto::{Grant, Mode, OpenMode, Query, Request, SessionId};

    use super::*;
    use crate::api::{Call, CallId, Caller, FsError, LossId};
    use crate::fixtures::*;

    #[test]
    fn all_open_files_are_regained_after_an_eviction_with_no_wait_for_a_timer() {
        let mut client = Client::new(config());
        client.base.rt.set_now(at(0));
        (10..5000).for_each(|ino| _ = client.base.handles.open_file(Ino(ino), OpenMode::READ));
        client.drop_session(SHARD, Some(Seq(0)));
        assert_eq!(client.base.handles.suspended_files(), 4990);
        let (saved, lease) = (Seq(0), Duration::from_secs(5));
        while let Some(event) = client.poll_event() {
            let Event::Send { server, request, .. } = event else { continue };
            let reply = match request {
                Request::Hello { sent, .. } => {
                    Reply::Welcome { sent, session: SessionId(1), saved, lease, term: 1, era: 0 }
                }
                Request::Query { id, query: Query::Right { ino, .. }, .. } => {
                    let answer = Answer::Granted(vec![Grant { ino, ..file_grant(Mode::Read) }]);
                    Reply::Answer { id, saved, at: Default::default(), parts: 0, answer }
                }
                _ => continue,
            };
            client.on_reply(at(0), server, SHARD, reply);
        }
        assert_eq!(client.base.handles.suspended_files(), 0);
    }

    #[test]
    fn a_loss_is_announced_again_when_it_can_be_accepted_at_last() {
        let (first, second) = (ShardId(0), ShardId(1));
        let mut client = Client::new(config());
        for shard in [first, second] {
            let _ = client.base.sessions.ensure_attached(&mut client.base.rt, shard);
            let Some(Event::Send { server, request: Request::Hello { sent, .. }, .. }) = client.poll_event()
            else {
                panic!("no hello")
            };
            let (session, saved, lease) = (SessionId(1), Seq(0), Duration::from_secs(5));
            client.base.sessions.on_reply(
                &mut client.base.rt,
                server,
                shard,
                Reply::Welcome { sent, session, saved, lease, term: Default::default(), era: 0 },
            );
            while client.poll_event().is_some() {}
        }
        client.inherit_loss();
        client.base.sessions[first].append(&mut client.base.rt).push(update(FILE));
        client.base.sessions[first].flush(&mut client.base.rt);
        client.base.sessions.hold(&mut client.base.rt, second, (first, Seq(1)));
        client.drop_session(first, Some(Seq(0)));
        let accept = |client: &mut Client| {
            let call = Call::AcceptLoss { seen: LossId(0) };
            client.call(at(0), CallId(1), Caller::default(), call).unwrap().map(drop)
        };
        assert_eq!(accept(&mut client), Err(FsError::Lost));
        while client.poll_event().is_some() {}

        client.drop_session(second, Some(Seq(0)));
        let mut events = std::iter::from_fn(|| client.poll_event());
        assert!(events.any(|event| matches!(event, Event::Losses(losses) if losses.is_open())));
        assert_eq!(accept(&mut client), Ok(()));
    }
}
