//! Who has had each file open in what mode, and what their kernels' pages hold of the files that they can map.
//!
//! Modes that conflict must never be allowed together, and none may be refused unless another client had the file open
//! in a conflicting one at some time during the call. A descriptor that can store has its full mode only once a page has reserved the file.
//!
//! A forfeit suspends the modes that don't write. Such a descriptor may fail if another client has violated its mode since,
//! and must not be read from while that shows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use deputy_client::{Call, Handle, Position, SetAttr};
use deputy_proto::{Ino, OpenMode, ShardId};

use super::broken;
use super::history::{Change, Stamp};
use super::tree::Tree;
use crate::network::ClientId;

#[derive(Debug)]
struct Open {
    client: ClientId,
    handle: Handle,
    mode: OpenMode,
    /// When it was closed, or its session ended.
    ended: Option<Stamp>,
    /// When it was closed, or its client crashed. Until then a program may be protected again, after an eviction.
    closed: Option<Stamp>,
    /// From a forfeit until it is next read from.
    suspended: Option<Suspension>,
}

#[derive(Debug)]
struct Suspension {
    since: Stamp,
    /// Whether another client has changed the file since.
    is_written: bool,
    /// What the file held before that, unless this client has changed it too.
    old_data: Option<Bytes>,
}

impl Open {
    fn suspend(&mut self, since: Stamp, is_written: bool) {
        if !self.mode.writes && (self.ended.is_none() || self.mode.executes) {
            self.suspended.get_or_insert(Suspension { since, is_written, old_data: None });
        }
    }
}

#[derive(Default)]
pub(crate) struct OpenModes {
    files: BTreeMap<Ino, Vec<Open>>,
    pages: BTreeMap<(ClientId, Ino), Pages>,
    /// When each client last changed each file's contents.
    written: BTreeMap<Ino, BTreeMap<ClientId, Stamp>>,
    /// Until when each client's write-backs may have kept others out by waiting. One that has no effect may until the file is closed.
    write_backs: BTreeMap<(Ino, ClientId), Option<Stamp>>,
    /// Those that a crash has cut short. The shard keeps their pins until the session ends.
    orphaned_write_backs: BTreeSet<(Ino, ClientId)>,
}

/// Of a file that a client has opened for stores.
#[derive(Default)]
struct Pages {
    storers: BTreeSet<Handle>,
    /// What it has read or written back since, by offset.
    bytes: BTreeMap<usize, u8>,
    has_been_filled: bool,
    /// The bytes that it has changed past the pages since those were filled.
    bypassed: BTreeSet<usize>,
    /// Another client has changed the file since, or a change to it has been lost.
    is_overtaken: bool,
}

impl Pages {
    fn bypass(&mut self, range: Range<usize>) {
        self.bytes.retain(|at, _| !range.contains(at));
        self.bypassed.extend(range.filter(|_| self.has_been_filled));
    }
}

/// The mode that a call asks for, or acts in.
pub(crate) fn mode_of(call: &Call) -> OpenMode {
    match *call {
        Call::Create { mode, truncate: true, .. } => mode.union(OpenMode::WRITE),
        Call::Open { mode, .. } | Call::Create { mode, .. } => mode,
        Call::Write { .. }
        | Call::Allocate { .. }
        | Call::SetAttr { set: SetAttr { size: Some(_), .. }, .. } => OpenMode::WRITE,
        _ => OpenMode::READ,
    }
}

impl OpenModes {
    /// An open by another client that conflicts with `mode`, and had not ended by `since`.
    fn rival(&self, client: ClientId, ino: Ino, mode: OpenMode, since: Stamp) -> Option<&Open> {
        self.files.get(&ino).into_iter().flatten().find(|open| {
            let lasted = |end: Option<Stamp>| end.is_none_or(|at| at > since);
            open.client != client
                && mode.conflicts_with(open.mode)
                && (lasted(open.ended) || open.mode.executes && lasted(open.closed))
        })
    }

    pub(crate) fn has_had_rival(&self, client: ClientId, ino: Ino, mode: OpenMode, since: Stamp) -> bool {
        let kept_out = |(&(file, other), ended): (&(Ino, ClientId), &Option<Stamp>)| {
            file == ino && other != client && ended.is_none_or(|at| at > since)
        };
        self.rival(client, ino, mode, since).is_some()
            || mode.conflicts_with(OpenMode::MAP_WRITE) && self.write_backs.iter().any(kept_out)
    }

    /// A write-back begins, or the last one under way has taken effect and `ended`.
    pub(crate) fn note_write_back(&mut self, client: ClientId, ino: Ino, ended: Option<Stamp>) {
        self.write_backs.insert((ino, client), ended);
    }

    fn check_allowed(&self, client: ClientId, ino: Ino, mode: OpenMode) {
        let mut opens = self.files.get(&ino).into_iter().flatten().filter(|open| open.ended.is_none());
        if let Some(rival) =
            opens.find(|it| it.client != client && it.suspended.is_none() && mode.conflicts_with(it.mode))
        {
            broken!(Fresh, "{client:?} was allowed {mode:?} on {ino} in spite of {rival:?}");
        }
    }

    /// `ended` is set if its session ended while the call was under way, and `forfeited` if it lost its read rights.
    pub(crate) fn open(
        &mut self,
        client: ClientId,
        ino: Ino,
        handle: Handle,
        mode: OpenMode,
        (ended, forfeited): (Option<Stamp>, Option<Stamp>),
        has_made_it: bool,
    ) {
        let mut opens = self.files.get(&ino).into_iter().flatten();
        let is_reserved = opens.any(|it| it.client == client && it.ended.is_none() && it.mode.reserves());
        let maps = mode.maps.filter(|_| mode.reserves() && is_reserved);
        let mut open =
            Open { client, handle, mode: OpenMode { maps, ..mode }, ended, closed: None, suspended: None };
        forfeited.into_iter().for_each(|since| open.suspend(since, true));
        // Its maker had it open first, and may have waited for it to be saved while another client reserved it.
        let is_overtaken = has_made_it
            && self
                .files
                .get(&ino)
                .into_iter()
                .flatten()
                .any(|it| it.client != client && it.ended.is_none() && it.mode.reserves());
        if ended.is_none() && open.suspended.is_none() && !is_overtaken {
            self.check_allowed(client, ino, mode);
        }
        self.files.entry(ino).or_default().push(open);
        if mode.reserves() {
            self.pages.entry((client, ino)).or_default().storers.insert(handle);
        }
    }

    /// `client` has opened `ino` for stores, and has yet to say so.
    pub(crate) fn follow_pages(&mut self, client: ClientId, ino: Ino) {
        self.pages.entry((client, ino)).or_default();
    }

    pub(crate) fn may_store(&self, client: ClientId, ino: Ino, handle: Handle) -> bool {
        self.pages.get(&(client, ino)).is_some_and(|pages| pages.storers.contains(&handle))
    }

    fn reserve(&mut self, client: ClientId, ino: Ino) {
        let mode = OpenMode::MAP_WRITE;
        self.check_allowed(client, ino, mode);
        let opens = self.files.entry(ino).or_default();
        for &handle in self.pages.get(&(client, ino)).into_iter().flat_map(|pages| &pages.storers) {
            match opens.iter_mut().find(|it| (it.client, it.handle, it.ended) == (client, handle, None)) {
                Some(open) => open.mode = mode,
                None => opens.push(Open { client, handle, mode, ended: None, closed: None, suspended: None }),
            }
        }
    }

    /// What a write-back of `data` must leave from `offset` on, unless none of it counts.
    pub(crate) fn written_back(
        &self,
        client: ClientId,
        tree: &Tree,
        ino: Ino,
        offset: u64,
        data: &[u8],
    ) -> Option<Bytes> {
        let pages = self.pages.get(&(client, ino));
        let counts = |at: usize| pages.is_none_or(|pages| !pages.bypassed.contains(&at));
        let both = (offset as usize..).zip(data.iter().zip(tree.get(ino)?.data.get(offset as usize..)?));
        let merged = both.clone().map(|(at, (&new, &old))| if counts(at) { new } else { old });
        both.clone().any(|(at, _)| counts(at)).then(|| merged.collect())
    }

    /// `client` has had `ino` open `since` then, though the call has only now returned.
    pub(crate) fn backdate(&mut self, client: ClientId, ino: Ino, since: Stamp) {
        let mut writers = self.written.get(&ino).into_iter().flatten();
        let is_overtaken = writers.any(|(&writer, &at)| writer != client && at > since);
        self.pages.entry((client, ino)).and_modify(|pages| pages.is_overtaken |= is_overtaken);
    }

    pub(crate) fn close(&mut self, now: Stamp, client: ClientId, ino: Ino, handle: Handle, was_last: bool) {
        let opens = self.files.get_mut(&ino).into_iter().flatten();
        for open in opens.filter(|open| (open.client, open.handle) == (client, handle)) {
            open.ended.get_or_insert(now);
            open.closed = Some(now);
        }
        self.pages.entry((client, ino)).and_modify(|pages| _ = pages.storers.remove(&handle));
        if was_last {
            self.pages.remove(&(client, ino));
            self.write_backs.entry((ino, client)).and_modify(|ended| _ = ended.get_or_insert(now));
        }
    }

    pub(crate) fn crash(&mut self, now: Stamp, client: ClientId) {
        let opens = self.files.values_mut().flatten().filter(|open| open.client == client);
        opens.for_each(|open| _ = open.closed.get_or_insert(now));
        for (&key, ended) in
            self.write_backs.iter_mut().filter(|(key, ended)| key.1 == client && ended.is_none())
        {
            *ended = Some(now);
            self.orphaned_write_backs.insert(key);
        }
    }

    pub(crate) fn end_session(&mut self, now: Stamp, client: ClientId, shard: ShardId, lost: &[Change]) {
        let opens =
            self.files.iter_mut().filter(|(ino, _)| ino.origin() == shard).flat_map(|(_, opens)| opens);
        for open in opens.filter(|open| open.client == client) {
            open.ended.get_or_insert(now);
        }
        let orphans =
            self.orphaned_write_backs.extract_if(.., |&(ino, it)| it == client && ino.origin() == shard);
        self.write_backs.extend(orphans.map(|key| (key, Some(now))));
        for ino in lost.iter().filter_map(|change| change.print.subject) {
            self.pages
                .entry((client, ino))
                .and_modify(|it| (it.is_overtaken, it.bytes) = (true, BTreeMap::new()));
        }
    }

    pub(crate) fn forfeit(&mut self, now: Stamp, client: ClientId, shard: ShardId) {
        let opens =
            self.files.iter_mut().filter(|(ino, _)| ino.origin() == shard).flat_map(|(_, opens)| opens);
        opens.filter(|open| open.client == client).for_each(|open| open.suspend(now, false));
    }

    /// Whether another client has done what this descriptor's mode would have kept it from, but for a forfeit or an eviction.
    pub(crate) fn was_violated(&self, client: ClientId, ino: Ino, handle: Handle) -> bool {
        let mut opens = self.files.get(&ino).into_iter().flatten();
        opens.find(|open| (open.client, open.handle) == (client, handle)).is_some_and(|open| {
            let mut writers = self.written.get(&ino).into_iter().flatten();
            let is_written = writers.any(|(&it, &at)| it != client && open.ended.is_some_and(|end| at > end));
            open.mode.executes && is_written
                || open.suspended.as_ref().is_some_and(|it| {
                    open.mode.executes && it.is_written
                        || self.has_had_rival(client, ino, open.mode, it.since)
                })
        })
    }

    /// A descriptor has been read from, while its file held `data`. So its mode holds again.
    pub(crate) fn read(&mut self, client: ClientId, ino: Ino, handle: Handle, data: &Bytes) {
        let mut opens = self.files.get_mut(&ino).into_iter().flatten().filter(|open| open.ended.is_none());
        let Some(open) = opens.find(|open| (open.client, open.handle) == (client, handle)) else { return };
        let (mode, Some(suspension)) = (open.mode, open.suspended.take()) else { return };
        if mode.executes && suspension.old_data.is_some_and(|old| old != data) {
            broken!(Fresh, "{client:?} goes on running {ino}, which another client has written");
        }
        self.check_allowed(client, ino, mode);
    }

    /// `client` has read `range` of a file that holds `data` into its pages.
    pub(crate) fn fill(
        &mut self,
        client: ClientId,
        (ino, handle): (Ino, Handle),
        range: Range<usize>,
        data: &[u8],
    ) {
        if self.may_store(client, ino, handle) {
            self.reserve(client, ino);
        }
        if let Some(pages) = self.pages.get_mut(&(client, ino)) {
            pages.bytes.retain(|at, _| !range.contains(at));
            pages.bytes.extend(data.iter().copied().enumerate().filter(|(at, _)| range.contains(at)));
            pages.bypassed.retain(|at| !range.contains(at));
            pages.has_been_filled = true;
        }
    }

    /// `change` has just been made to the tree `before`.
    pub(crate) fn record(&mut self, now: Stamp, before: &Tree, change: &Change) {
        let (client, mode) = (change.client, mode_of(&change.op.call));
        let Some(ino) = change.print.subject.filter(|_| mode.writes) else { return };
        self.written.entry(ino).or_default().insert(client, now);
        for (&(other, file), pages) in &mut self.pages {
            pages.is_overtaken |= other != client && file == ino;
        }
        for open in self.files.get_mut(&ino).into_iter().flatten() {
            match &mut open.suspended {
                Some(suspension) if open.client == client => suspension.old_data = None,
                Some(suspension) if !suspension.is_written => {
                    (suspension.is_written, suspension.old_data) =
                        (true, before.get(ino).map(|it| it.data.clone()));
                }
                _ => {}
            }
        }
        self.check_allowed(client, ino, OpenMode::WRITE);
        let Some(pages) = self.pages.get_mut(&(client, ino)) else { return };
        let start = change.print.offset as usize;
        match change.op.call {
            Call::Write { position: Position::Mapped(_), ref data, .. } => {
                let current = &before.get(ino).expect("it was written").data;
                let mut cached = pages.bytes.range(start..start + data.len());
                if cached.any(|(&at, byte)| current.get(at) != Some(byte) && !pages.bypassed.contains(&at)) {
                    broken!(Fresh, "a stale page has undone another client's write: {change:?}");
                }
                pages.bytes.extend((start..).zip(data.iter().copied()));
                self.reserve(client, ino);
            }
            Call::Write { ref data, .. } => pages.bypass(start..start + data.len()),
            Call::Allocate { offset, len, how, .. } if how.zero => {
                pages.bypass(offset as usize..(offset + len) as usize)
            }
            _ => pages.bytes.clear(),
        }
    }

    /// Whether `client` has no mapping of `ino`, or its pages may be behind the file.
    pub(crate) fn may_be_stale(&self, client: ClientId, ino: Ino) -> bool {
        self.pages.get(&(client, ino)).is_none_or(|pages| pages.is_overtaken)
    }
}
