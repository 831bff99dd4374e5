//! What a system call on a mount has relied on, from the kernel's caches or not. It must have been true during the call.
//!
//! The client core makes a change before the kernel hears of it. So until the system call behind it has returned, other
//! calls on that mount may see the state from before, provided that no other change has been made to the same thing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{CallId, Handle};
use deputy_filesystem::Errno;
use deputy_kernel_cache::Tid;
use deputy_proto::{Attr, Ino, Kind, Name, Place, Target};

use super::history::{History, Moment, Stamp};
use super::tree::{Node, Tree};
use super::{Oracle, broken};
use crate::network::ClientId;
use crate::time::{Time, millis};

/// By then a purge that began as its daemon woke has ended, or counts as late.
const PURGE_TIME: Duration = millis(1100);

#[derive(Debug)]
pub(crate) enum Sighting {
    Entry(Place, Option<Ino>),
    /// `rename` has come to its result by itself, from what it found under its two names. They must have been so at one moment.
    Together([(Place, Ino); 2]),
    /// One of the names of an exchange had nothing.
    EitherFree([Place; 2]),
    Listing(Ino, Vec<(Name, Target)>),
    Permissions(Ino, Attr),
    Stat(Ino, Attr),
    Size(Ino, u64),
    /// The size that the kernel has, used with no request. It may lack any change that has not been announced.
    CachedSize(Ino, u64),
    Read(Read),
    /// A cached page, used with no request.
    Page(Ino, Bytes),
    /// A store through a mapping has been synced, and no other call on its mount has touched that byte meanwhile.
    Stored {
        ino: Ino,
        at: u64,
        byte: u8,
    },
    /// The kernel has marked this directory as removed. Nothing undoes that, not even an eviction that takes the removal back.
    Removed {
        ino: Ino,
        /// The call has come to that very node by a name. It may have come to another node of the directory as well.
        is_found_by_name: bool,
    },
    /// `link` has found a link count of zero. The kernel counts removals by itself, and `link` does not ask again.
    NoLinks(Ino),
    /// `rename` has found that `dir` lies below `above`, by these `steps`. Like those of a path, each may be from another moment.
    Within {
        dir: Ino,
        above: Ino,
        steps: Vec<(Place, Ino)>,
    },
    /// The call has failed, and neither the client core nor another sighting accounts for that.
    Failure(Errno),
}

/// Of a whole file.
#[derive(Debug)]
pub(crate) struct Read {
    pub handle: Handle,
    pub ino: Ino,
    pub bytes: Bytes,
    /// Where the kernel took the same mount's writes to end, of those that overlapped it.
    pub write_ends: Vec<u64>,
    /// A mapping has zeros past the end.
    pub is_mapped: bool,
    /// Its page has taken a store. That comes before a write which has yet to return, in whatever order they are recorded.
    pub has_stores: bool,
    /// The places and bytes of those which such a write may cover, so that no state of the file has them. No write had returned since.
    pub raced_stores: Vec<(usize, u8)>,
}

/// The system calls in progress on all mounts.
#[derive(Default)]
pub(super) struct SystemCalls(BTreeMap<(ClientId, Tid), SystemCall>);

struct SystemCall {
    moment: Moment,
    stamp: Stamp,
    /// The changes of the same mount's system calls that had not returned when this one began.
    unreturned: Vec<Moment>,
    /// What it has asked of the client core, and the changes that have come of that.
    calls: Vec<CallId>,
    changes: Vec<Moment>,
    /// The names that it has found.
    found: Vec<(Place, Ino)>,
}

impl SystemCalls {
    pub(super) fn has_made(&self, call: CallId) -> bool {
        self.0.values().any(|it| it.calls.contains(&call))
    }

    /// `call` has led to the state at `moment`.
    pub(super) fn note_change(&mut self, call: CallId, moment: Moment) {
        self.0.values_mut().filter(|it| it.calls.contains(&call)).for_each(|it| it.changes.push(moment));
    }
}

impl SystemCall {
    /// What `look` finds in each state of the tree that this call may see.
    fn views<'a, T: PartialEq>(&self, history: &'a History, look: impl Fn(&'a Tree) -> T) -> Vec<T> {
        let mut views = Vec::from_iter(history.since(self.moment).map(&look));
        let Some(&oldest) = self.unreturned.iter().min() else { return views };
        for (change, before) in
            history.changes_back_from(self.moment).take_while(|&(change, _)| change >= oldest)
        {
            let view = look(before);
            if views.last() != Some(&view) && !self.unreturned.contains(&change) {
                break;
            }
            views.push(view);
        }
        views
    }
}

impl Oracle {
    pub(crate) fn enter_system_call(&mut self, client: ClientId, thread: Tid) {
        let others = self.system_calls.0.iter().filter(|&(&(other, _), _)| other == client);
        let unreturned = others.flat_map(|(_, other)| &other.changes).copied().collect();
        let (moment, stamp, (calls, changes, found)) =
            (self.history.moment(), self.stamp, Default::default());
        self.system_calls
            .0
            .insert((client, thread), SystemCall { moment, stamp, unreturned, calls, changes, found });
    }

    pub(crate) fn leave_system_call(&mut self, client: ClientId, thread: Tid) {
        self.system_calls.0.remove(&(client, thread));
    }

    /// The daemon is about to make `call` for a request from `thread`.
    pub(crate) fn note_caller(&mut self, client: ClientId, thread: Tid, call: CallId) {
        self.system_calls.0.entry((client, thread)).and_modify(|it| it.calls.push(call));
    }

    pub(crate) fn judge_sighting(&mut self, now: Time, client: ClientId, thread: Tid, sighting: Sighting) {
        let stamp = self.system_calls.0[&(client, thread)].stamp;
        if let Sighting::Read(Read { handle, .. }) = &sighting
            && self.account(client).descriptors[handle].doomed.is_some_and(|doomed| doomed <= stamp)
        {
            broken!(Loud, "{client:?} answered {sighting:?} on a file that had lost changes");
        }
        if let Sighting::CachedSize(ino, _) = sighting
            && (!self.health.hears_announcements(now, client) || self.may_await_last_size(now, client, ino))
        {
            return;
        }
        if matches!(sighting, Sighting::Page(..)) && self.has_lost_rights_while_stopped(now, client) {
            return;
        }
        if !self.was_true((client, thread), &sighting) {
            broken!(Fresh, "a system call of {thread:?} on {client:?} relied on {sighting:?}");
        }
        if let Sighting::Entry(place, Some(ino)) = sighting {
            self.system_calls.0.entry((client, thread)).and_modify(|it| it.found.push((place, ino)));
        }
    }

    /// The known issue of `a_mount_that_is_back_from_an_eviction_has_the_size_that_a_silent_writer_has_left`.
    fn may_await_last_size(&mut self, now: Time, client: ClientId, ino: Ino) -> bool {
        let writer = self.sizes.last_changer(ino).filter(|&it| it != client);
        self.account(client).evicted.contains_key(&ino.origin())
            && writer.is_some_and(|it| self.health.may_await(now, client, it))
    }

    /// Only its daemon can drop a mount's pages.
    fn has_lost_rights_while_stopped(&mut self, now: Time, client: ClientId) -> bool {
        let account = self.account(client);
        account.resumed.is_some_and(|at| now.saturating_sub(at) < PURGE_TIME)
            && !(account.evicted.is_empty() && account.forfeited.is_empty())
    }

    fn has_lost_removal(&self, client: ClientId, ino: Ino) -> bool {
        let mut states = self.history.since(Moment::default()).filter_map(|tree| tree.get(ino));
        self.removers.get(&ino) == Some(&client)
            && !self.history.current().is_removed(ino)
            && states.any(|dir| dir.nlink == 0)
    }

    fn was_true(&mut self, caller: (ClientId, Tid), sighting: &Sighting) -> bool {
        let (call, history) = (&self.system_calls.0[&caller], &self.history);
        let states = |ino| Vec::from_iter(call.views(history, |tree| tree.get(ino)).into_iter().flatten());
        let entries = |place: &Place| call.views(history, |tree| tree.entry(place).map(|target| target.ino));
        let contents =
            |ino| call.views(history, |tree| tree.get(ino).map(|node| &node.data)).into_iter().flatten();
        match *sighting {
            Sighting::Entry(ref place, ino) => entries(place).contains(&ino),
            Sighting::EitherFree(ref places) => places.iter().any(|it| entries(it).contains(&None)),
            Sighting::Together(ref both) => {
                let look = |tree: &Tree| both.each_ref().map(|(place, _)| tree.entry(place).map(|it| it.ino));
                call.views(history, look).contains(&both.each_ref().map(|&(_, ino)| Some(ino)))
            }
            Sighting::Listing(dir, ref listed) => states(dir)
                .iter()
                .any(|state| state.entries.iter().eq(listed.iter().map(|(name, target)| (name, target)))),
            Sighting::Permissions(ino, Attr { perm, uid, gid, .. }) => {
                let access = |node: &Node| (node.perm, node.uid, node.gid);
                call.views(history, |tree| tree.get(ino).map(access)).contains(&Some((perm, uid, gid)))
            }
            // The present, as the client core was seen to give it.
            Sighting::Stat(ino, attr) if attr.kind == Kind::Dir && attr.nlink == 1 => {
                states(ino).iter().any(|state| state.has_settings(&attr))
            }
            Sighting::Stat(ino, attr) if attr.kind == Kind::Dir => {
                let judged = self.dir_times.beside_loss.get(&(caller.0, ino));
                judged.is_some_and(|&(shown, at)| shown == attr && at > call.stamp)
                    || self.dir_times.fits(ino, &attr, &states(ino))
            }
            Sighting::Stat(ino, attr) => self.file_times.fits(ino, &attr, &states(ino)),
            Sighting::Size(ino, size) => contents(ino).any(|data| data.len() as u64 == size),
            Sighting::CachedSize(ino, size) => {
                self.sizes.fits(history, (caller.0, &call.unreturned), ino, size)
            }
            // As on ext4, the size and the page may be from two moments of the call.
            Sighting::Read(ref read) => {
                // But only a cut or a hole excuses zeros where a `read` has gone past the end of its page.
                let explains =
                    |at: usize| contents(read.ino).any(|data| data.get(at) == Some(&read.bytes[at]));
                let has_only_grown =
                    contents(read.ino).map(Bytes::len).is_sorted_by(|later, earlier| later >= earlier);
                let is_lax = read.is_mapped || !has_only_grown || !read.write_ends.is_empty();
                (is_lax || (0..read.bytes.len()).all(explains))
                    && (contents(read.ino).any(|data| data.len() == read.bytes.len())
                        || read.ends_with_a_write())
                    && (contents(read.ino).any(|data| read.shows(data))
                        || read.has_stores
                            && !read.write_ends.is_empty()
                            && (0..read.bytes.len())
                                .all(|at| explains(at) || read.raced_stores.contains(&(at, read.bytes[at]))))
            }
            Sighting::Stored { ino, at, byte } => {
                contents(ino).any(|data| data.get(at as usize).is_none_or(|&it| it == byte))
            }
            Sighting::Page(ino, ref bytes) => {
                contents(ino).any(|data| without_zeros(data) == without_zeros(bytes))
            }
            // So a program that was inside it may find it empty for good, though none that enters it by name.
            Sighting::Removed { ino, is_found_by_name: false } if self.has_lost_removal(caller.0, ino) => {
                true
            }
            Sighting::Removed { ino, .. } | Sighting::NoLinks(ino) => {
                call.views(history, |tree| tree.is_removed(ino)).contains(&true)
            }
            Sighting::Within { dir, above, ref steps } => {
                steps.iter().all(|(place, ino)| entries(place).contains(&Some(*ino)))
                    || call.views(history, |tree| tree.is_within(dir, above)).contains(&true)
            }
            Sighting::Failure(errno) => {
                errno == Errno::NOENT && call.found.iter().any(|(place, _)| entries(place).contains(&None))
            }
        }
    }
}

impl Read {
    /// The kernel raises its size to the end of each write. It has chosen an append's offset before it asks, so that end is
    /// off if another mount has changed the size, and no reply can say so.
    fn ends_with_a_write(&self) -> bool {
        self.write_ends.contains(&(self.bytes.len() as u64))
    }

    /// Whether its bytes are those of a page that holds `data`.
    fn shows(&self, data: &[u8]) -> bool {
        self.bytes.iter().enumerate().all(|(at, byte)| data.get(at).unwrap_or(&0) == byte)
    }
}

/// Without those at its end, which a page has in any case.
fn without_zeros(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
}
