//! Which directories are finished: each client that has tried to change a name there has synced since.

use std::collections::{BTreeMap, BTreeSet};

use deputy_client::Call;
use deputy_proto::Ino;

use super::Pending;
use super::history::Stamp;
use super::tree::Op;
use crate::network::ClientId;
use crate::time::Time;

#[derive(Default)]
pub(super) struct Finished {
    /// When each client's last such call ended, if it has not synced since.
    unsynced: BTreeMap<(Ino, ClientId), Stamp>,
    /// When each writer's last sync of each directory began, and ended.
    synced: BTreeMap<Ino, BTreeMap<ClientId, (Time, Stamp)>>,
}

pub(super) fn dirs_changed_by(op: &Op) -> BTreeSet<Ino> {
    let places = if matches!(op.call, Call::Lookup { .. }) { Vec::new() } else { op.places() };
    places.into_iter().map(|place| place.dir).collect()
}

impl Finished {
    pub(super) fn note_end(&mut self, call: &Pending, ended: Stamp) {
        self.unsynced.extend(dirs_changed_by(&call.op).into_iter().map(|dir| ((dir, call.client), ended)));
    }

    pub(super) fn note_sync(&mut self, sync: &Pending, ended: Stamp) {
        let is_covered = |&(dir, client): &(Ino, ClientId), changed: &mut Stamp| {
            client == sync.client && *changed < sync.stamp && sync.op.open.is_none_or(|open| open == dir)
        };
        for ((dir, client), _) in self.unsynced.extract_if(.., is_covered) {
            self.synced.entry(dir).or_default().insert(client, (sync.began, ended));
        }
    }

    /// If `dir` was finished before `stamp` and still is, when the first of those syncs began.
    pub(super) fn since(&self, dir: Ino, stamp: Stamp) -> Option<Time> {
        let syncs = self.synced.get(&dir)?.values();
        let is_finished = self.unsynced.keys().all(|&(changed, _)| changed != dir)
            && syncs.clone().all(|&(_, ended)| ended < stamp);
        syncs.map(|&(began, _)| began).min().filter(|_| is_finished)
    }
}
