//! Passing a file's new size on to its [watchers](deputy_proto::Record::Watch), while its writer waits.
//!
//! A watcher is told only what is saved, and in the order of the log. It is not asked for any right, so no deadline runs and
//! nobody is evicted. One that is *overdue* is no longer waited for, and is sent nothing more until it has answered.
//!
//! None of this is in the log. Whenever a session greets a leader, it is told the size of each file that it watches.

use std::collections::{BTreeMap, VecDeque};

use deputy_proto::probe::{self, Defence};
use deputy_proto::{Answer, Entries, Glimpse, Ino, Instant, MAX_QUERIES, QueryId, Reply, Seq, SessionId};

use super::{Leader, answer};
use crate::output::Output;
use crate::state::State;

#[derive(Default)]
pub(super) struct Announcements {
    open: BTreeMap<(SessionId, QueryId), (Ino, Stage)>,
    /// By file and watcher.
    debts: BTreeMap<(Ino, SessionId), Debt>,
    /// Numbers the states in which files are sent.
    last: u64,
}

#[derive(Clone, Copy)]
enum Stage {
    AwaitsBatch(Seq),
    AwaitsWatchers { number: u64 },
}

/// What a watcher has yet to answer.
struct Debt {
    first: u64,
    last_sent: u64,
    /// When it began, or the watcher last answered.
    since: Instant,
    /// A later size has been kept back.
    is_behind: bool,
}

impl Announcements {
    fn of(&self, writer: SessionId) -> impl Iterator<Item = (QueryId, Ino, Stage)> {
        let all = self.open.range((writer, QueryId(0))..=(writer, QueryId(u64::MAX)));
        all.map(|(&(_, query), &(ino, stage))| (query, ino, stage))
    }

    fn next_number(&mut self) -> u64 {
        self.last += 1;
        self.last
    }
}

impl Leader {
    /// Returns false if the session has too many waiting.
    pub(super) fn on_announce(
        &mut self,
        (writer, query): (SessionId, QueryId),
        ino: Ino,
        after: Seq,
        state: &State,
        out: &mut VecDeque<Output>,
    ) -> bool {
        let has_room = self.announcements.of(writer).count() < MAX_QUERIES;
        if has_room {
            self.announcements.open.insert((writer, query), (ino, Stage::AwaitsBatch(after)));
            self.announce_saved(writer, state, out);
        }
        has_room
    }

    /// Makes those of the writer's announcements whose batches have been applied.
    pub(super) fn announce_saved(&mut self, writer: SessionId, state: &State, out: &mut VecDeque<Output>) {
        let saved = state.sessions().get(writer).map(|it| it.saved());
        for (query, ino, stage) in Vec::from_iter(self.announcements.of(writer)) {
            if matches!(stage, Stage::AwaitsBatch(batch) if Some(batch) <= saved) {
                let number = self.tell_watchers(ino, writer, state, out);
                self.announcements.open.insert((writer, query), (ino, Stage::AwaitsWatchers { number }));
                self.answer_announcements(Some(ino), state, out);
            }
        }
    }

    /// The session has ended, or will ask again. A batch may have been applied just now.
    pub(super) fn drop_announcements(
        &mut self,
        writer: SessionId,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        for (query, ino, stage) in Vec::from_iter(self.announcements.of(writer)) {
            self.announcements.open.remove(&(writer, query));
            if let Stage::AwaitsBatch(_) = stage {
                self.tell_watchers(ino, writer, state, out);
            }
        }
    }

    /// For a session that has just greeted this leader, and may have missed any.
    pub(super) fn repeat_sizes(&mut self, watcher: SessionId, state: &State, out: &mut VecDeque<Output>) {
        // Such a debt would never be paid, and would keep every size back if the watch began again.
        self.forgive_former_watchers(state);
        for ino in state.pins().watched_by(watcher) {
            let number = self.announcements.next_number();
            self.send_size((ino, watcher), number, state, out);
        }
    }

    pub(super) fn on_resized(
        &mut self,
        watch: (Ino, SessionId),
        number: u64,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let debt = self.announcements.debts.get_mut(&watch);
        let Some(debt) = debt.filter(|it| (it.first..=it.last_sent).contains(&number)) else { return };
        (debt.first, debt.since) = (number + 1, self.liveness.now());
        if debt.is_behind {
            probe::reached("told a watcher the size that it had missed");
            let number = self.announcements.next_number();
            self.send_size(watch, number, state, out);
        } else if number == debt.last_sent {
            self.announcements.debts.remove(&watch);
        }
        self.answer_announcements(Some(watch.0), state, out);
    }

    pub(super) fn tend_announcements(&mut self, state: &State, out: &mut VecDeque<Output>) {
        self.forgive_former_watchers(state);
        self.answer_announcements(None, state, out);
    }

    fn forgive_former_watchers(&mut self, state: &State) {
        self.announcements.debts.retain(|&(ino, watcher), _| state.pins().is_watching(ino, watcher));
    }

    /// Returns the number of the state that they are told.
    fn tell_watchers(
        &mut self,
        ino: Ino,
        writer: SessionId,
        state: &State,
        out: &mut VecDeque<Output>,
    ) -> u64 {
        let number = self.announcements.next_number();
        for watcher in state.pins().other_watchers(ino, writer) {
            let is_overdue = self.is_overdue((ino, watcher));
            match self.announcements.debts.get_mut(&(ino, watcher)) {
                Some(debt) if is_overdue => debt.is_behind = true,
                _ => self.send_size((ino, watcher), number, state, out),
            }
        }
        number
    }

    fn send_size(
        &mut self,
        (ino, watcher): (Ino, SessionId),
        number: u64,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let Some(inode) = state.tree().get(ino) else { return };
        let new = Debt { first: number, last_sent: number, since: self.liveness.now(), is_behind: false };
        let debt = self.announcements.debts.entry((ino, watcher)).or_insert(new);
        (debt.last_sent, debt.is_behind) = (number, false);
        let saved = Box::new(Glimpse {
            attr: inode.attr,
            holes: inode.holes(),
            birth: state.tree().birth(ino, &inode),
            xattrs: state.tree().xattrs(ino),
            is_changing: false,
            parent: ino,
            entries: Entries::default(),
            child: None,
        });
        self.clients.send(watcher, Reply::Resize { ino, number, saved }, out);
    }

    /// Its lease has ended, or it has been in debt for as long as one lasts. A starved thread can hold a kernel up for any time.
    fn is_overdue(&self, (ino, watcher): (Ino, SessionId)) -> bool {
        let (now, debt) = (self.liveness.now(), self.announcements.debts.get(&(ino, watcher)));
        debt.is_some_and(|debt| now.since(debt.since) >= self.config.patience())
            || self.liveness.promised_until(watcher).is_none_or(|end| end <= now)
    }

    /// Answers those that wait for no watcher any more, of one `file` or of all.
    fn answer_announcements(&mut self, file: Option<Ino>, state: &State, out: &mut VecDeque<Output>) {
        let open = self.announcements.open.iter().filter(|(_, (ino, _))| file.is_none_or(|it| it == *ino));
        for ((writer, query), (ino, stage)) in Vec::from_iter(open.map(|(&key, &it)| (key, it))) {
            let Stage::AwaitsWatchers { number } = stage else { continue };
            let is_awaited = |watcher| {
                self.announcements.debts.get(&(ino, watcher)).is_some_and(|debt| debt.first <= number)
                    && !self.is_overdue((ino, watcher))
            };
            if state.pins().other_watchers(ino, writer).any(is_awaited) && Defence::AwaitWatchers.is_on() {
                continue;
            }
            self.announcements.open.remove(&(writer, query));
            let is_watched = state.pins().other_watchers(ino, writer).next().is_some();
            if let Some(session) = state.sessions().get(writer) {
                self.clients.send(
                    writer,
                    answer(query, session.saved(), Answer::Announced { is_watched }),
                    out,
                );
            }
        }
    }
}
