//! Which sizes a kernel may have for a file that it watches: none from before a change that has returned, and none that is not saved.

use std::collections::{BTreeMap, BTreeSet};

use deputy_client::CallId;
use deputy_proto::Ino;

use super::history::{Change, History, Moment};
use super::tree::Tree;
use crate::network::ClientId;

#[derive(Default)]
pub(super) struct Sizes {
    /// Of each file's size, oldest first.
    changes: BTreeMap<Ino, Vec<Resizing>>,
    /// The calls that have changed an owner, which is announced like a size.
    new_owners: BTreeSet<(CallId, Ino)>,
}

struct Resizing {
    client: ClientId,
    call: CallId,
    moment: Moment,
    size: u64,
    has_returned: bool,
}

fn size_in(tree: &Tree, ino: Ino) -> Option<u64> {
    tree.get(ino).map(|node| node.data.len() as u64)
}

impl Sizes {
    /// `change` is the latest in `history`.
    pub(super) fn record(&mut self, before: &Tree, change: &Change, history: &History) {
        let Some(ino) = change.print.subject else { return };
        let owner_in = |tree: &Tree| tree.get(ino).map(|node| (node.uid, node.gid));
        if owner_in(before).zip(owner_in(history.current())).is_some_and(|(old, new)| old != new) {
            self.new_owners.insert((change.call, ino));
        }
        if let Some(size) = size_in(history.current(), ino).filter(|&it| Some(it) != size_in(before, ino)) {
            let (client, call, moment) = (change.client, change.call, history.moment());
            self.changes.entry(ino).or_default().push(Resizing {
                client,
                call,
                moment,
                size,
                has_returned: false,
            });
        }
    }

    pub(super) fn is_changed_by(&self, call: CallId, ino: Ino) -> bool {
        self.changes.get(&ino).is_some_and(|all| all.iter().any(|it| it.call == call))
            || self.new_owners.contains(&(call, ino))
    }

    pub(super) fn note_success(&mut self, call: CallId, ino: Ino) {
        let made = self.changes.get_mut(&ino).into_iter().flatten().rfind(|it| it.call == call);
        made.into_iter().for_each(|it| it.has_returned = true);
    }

    /// The system calls behind some of the client's own changes are `unreturned`, though its core has answered.
    pub(super) fn fits(
        &self,
        history: &History,
        (client, unreturned): (ClientId, &[Moment]),
        ino: Ino,
        size: u64,
    ) -> bool {
        let changes = self.changes.get(&ino).map_or(&[][..], Vec::as_slice);
        let binding = changes.iter().rfind(|it| it.has_returned && !unreturned.contains(&it.moment));
        let may_be_shown =
            |it: &Resizing| it.client == client || history.unsaved.iter().all(|other| other.call != it.call);
        history
            .since(binding.map(|it| it.moment).unwrap_or_default())
            .any(|tree| size_in(tree, ino) == Some(size))
            && changes.iter().any(|it| it.size == size && may_be_shown(it))
    }
}
