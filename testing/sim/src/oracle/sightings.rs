//! What a system call on a mount has relied on, from the kernel's caches or not. It must have been true during the call.

use std::cmp::Reverse;

use bytes::Bytes;
use deputy_client::Handle;
use deputy_proto::{Attr, Ino, Kind, Place, probe};

use super::history::{Moment, Stamp};
use super::{Oracle, broken};
use crate::network::ClientId;

/// When a system call began.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Since {
    moment: Moment,
    stamp: Stamp,
}

impl Since {
    /// It need not see the changes of calls that have not returned, which began at these times.
    pub(crate) fn but_for(self, unfinished: impl Iterator<Item = Since>) -> Since {
        Since { moment: unfinished.map(|other| other.moment).fold(self.moment, Moment::min), ..self }
    }
}

#[derive(Debug)]
pub(crate) enum Sighting {
    Entry(Place, Option<Ino>),
    Permissions(Ino, Attr),
    Stat(Ino, Attr),
    /// Of the whole file.
    Read(Handle, Ino, Bytes),
    /// The kernel has failed a call because it could not follow a directory's move.
    Eloop,
    SecondEstale,
}

/// The races between two threads of one kernel that `docs/SEMANTICS.md` lists as gaps. In each of the first two, the
/// kernel has discarded the getattr that the thread asked for. A stale answer is then counted, and fails no seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gap {
    /// It applies only if the file has ever been made shorter.
    ReadAfterTruncation,
    Permissions,
    /// The reply to a setattr has put an older size back.
    ReadAfterSetattr,
    /// The daemon was paused before sending a reply, and has not yet taken it back.
    LateReply,
    /// Another thread has looked up or moved the same directory during the call, or such a race has left the daemon
    /// wrong about where the kernel has it.
    Move,
}

impl Oracle {
    pub(crate) fn since_now(&self) -> Since {
        Since { moment: self.history.moment(), stamp: self.stamp }
    }

    pub(crate) fn judge_sighting(
        &mut self,
        client: ClientId,
        since: Since,
        sighting: &Sighting,
        gap: Option<Gap>,
    ) {
        if let Sighting::Read(handle, ..) = sighting
            && self.account(client).descriptors[handle].doomed.is_some_and(|doomed| doomed <= since.stamp)
        {
            broken!(Loud, "{client:?} answered {sighting:?} on a file that had lost changes");
        }
        if self.was_true(since.moment, sighting) {
            return;
        }
        let gap = match (gap, sighting) {
            (Some(Gap::ReadAfterTruncation), &Sighting::Read(_, ino, _)) if self.has_shrunk(ino) => {
                "mount: GAP, a stale read after a truncation"
            }
            (Some(Gap::Move), _) => "mount: GAP, a call failed on a moved directory",
            (Some(Gap::Permissions), _) => "mount: GAP, stale permissions",
            (Some(Gap::ReadAfterSetattr), Sighting::Read(..)) => {
                "mount: GAP, a stale read after a slow setattr"
            }
            (Some(Gap::LateReply), _) => "mount: GAP, a late reply before it was taken back",
            // Another mount put the file there between the kernel's lookup and its request, so it updated another's count.
            (None, &Sighting::Stat(ino, attr))
                if self.removers.get(&ino) == Some(&client)
                    && attr.kind == Kind::File
                    && self.was_true(since.moment, &Sighting::Stat(ino, Attr { nlink: 0, ..attr })) =>
            {
                "mount: GAP, the link count of a file that the kernel removed unawares"
            }
            _ => broken!(Fresh, "a system call on {client:?} relied on {sighting:?}"),
        };
        probe::reached(gap);
    }

    fn has_shrunk(&self, ino: Ino) -> bool {
        let newest_first = self.history.since(Moment::default()).filter_map(|tree| tree.get(ino));
        !newest_first.map(|file| Reverse(file.data.len())).is_sorted()
    }

    fn was_true(&mut self, since: Moment, sighting: &Sighting) -> bool {
        let states = |ino| Vec::from_iter(self.history.since(since).filter_map(|tree| tree.get(ino)));
        match *sighting {
            Sighting::Entry(ref place, ino) => {
                self.history.since(since).any(|tree| tree.entry(place).map(|it| it.ino) == ino)
            }
            Sighting::Permissions(ino, attr) => states(ino).iter().any(|state| state.perm == attr.perm),
            // The present, as the client core was seen to give it.
            Sighting::Stat(ino, attr) if attr.kind == Kind::Dir && attr.nlink == 1 => {
                states(ino).iter().any(|state| state.has_settings(&attr))
            }
            Sighting::Stat(ino, attr) if attr.kind == Kind::Dir => {
                self.dir_times.fits(ino, &attr, &states(ino))
            }
            Sighting::Stat(ino, attr) => states(ino).iter().any(|state| state.has(&attr)),
            // The size and the page may be from two moments of the call.
            Sighting::Read(_, ino, ref bytes) => {
                let is_in = |data: &Bytes| {
                    bytes.iter().enumerate().all(|(at, byte)| data.get(at).unwrap_or(&0) == byte)
                };
                let states = states(ino);
                states.iter().any(|state| state.data.len() == bytes.len())
                    && states.iter().any(|state| is_in(&state.data))
            }
            Sighting::Eloop | Sighting::SecondEstale => false,
        }
    }
}
