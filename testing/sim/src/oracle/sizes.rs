//! Which sizes a kernel may have for a file that it watches: none from before a change that has returned, and none that is not saved.

use std::collections::BTreeMap;

use deputy_client::CallId;
use deputy_proto::Ino;

use super::history::{Change, History, Moment};
use super::tree::Tree;
use crate::network::ClientId;

/// The changes of each file's size, oldest first.
#[derive(Default)]
pub(super) struct Sizes(BTreeMap<Ino, Vec<Resizing>>);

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
        if let Some(size) = size_in(history.current(), ino).filter(|&it| Some(it) != size_in(before, ino)) {
            let (client, call, moment) = (change.client, change.call, history.moment());
            self.0.entry(ino).or_default().push(Resizing { client, call, moment, size, has_returned: false });
        }
    }

    pub(super) fn is_changed_by(&self, call: CallId, ino: Ino) -> bool {
        self.0.get(&ino).is_some_and(|all| all.iter().any(|it| it.call == call))
    }

    pub(super) fn last_changer(&self, ino: Ino) -> Option<ClientId> {
        Some(self.0.get(&ino)?.last()?.client)
    }

    pub(super) fn note_success(&mut self, call: CallId, ino: Ino) {
        let made = self.0.get_mut(&ino).into_iter().flatten().rfind(|it| it.call == call);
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
        let changes = self.0.get(&ino).map_or(&[][..], Vec::as_slice);
        let binding = changes.iter().rfind(|it| it.has_returned && !unreturned.contains(&it.moment));
        let may_be_shown =
            |it: &Resizing| it.client == client || history.unsaved.iter().all(|other| other.call != it.call);
        history
            .since(binding.map(|it| it.moment).unwrap_or_default())
            .any(|tree| size_in(tree, ino) == Some(size))
            && changes.iter().any(|it| it.size == size && may_be_shown(it))
    }
}
