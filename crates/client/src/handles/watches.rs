//! The files whose kernel must be told each new size: see [`Record::Watch`](deputy_proto::Record::Watch).

use deputy_proto::{Ino, ShardId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::api::Handle;

#[derive(Default)]
pub(crate) struct Watches(FxHashMap<Ino, Watch>);

#[derive(Default)]
struct Watch {
    /// Never empty.
    descriptors: SmallVec<[Handle; 1]>,
    is_known_to_shard: bool,
}

impl Watches {
    pub(crate) fn add(&mut self, ino: Ino, handle: Handle) {
        self.0.entry(ino).or_default().descriptors.push(handle);
    }

    /// Returns whether that ends a watch which the shard knows of.
    pub(crate) fn remove(&mut self, ino: Ino, handle: Handle) -> bool {
        let Some(watch) = self.0.get_mut(&ino) else { return false };
        watch.descriptors.retain(|it| *it != handle);
        watch.descriptors.is_empty() && self.0.remove(&ino).is_some_and(|it| it.is_known_to_shard)
    }

    pub(crate) fn has(&self, ino: Ino) -> bool {
        self.0.contains_key(&ino)
    }

    /// Returns whether `ino` is watched, and the shard has yet to hear of that. It must then be told.
    pub(crate) fn take_news(&mut self, ino: Ino) -> bool {
        self.0.get_mut(&ino).is_some_and(|it| !std::mem::replace(&mut it.is_known_to_shard, true))
    }

    pub(super) fn on(&self, shard: ShardId) -> impl Iterator<Item = Ino> {
        self.0.keys().copied().filter(move |ino| ino.origin() == shard)
    }

    pub(super) fn on_session_end(&mut self, shard: ShardId) {
        let ended = self.0.iter_mut().filter(|(ino, _)| ino.origin() == shard);
        ended.for_each(|(_, watch)| watch.is_known_to_shard = false);
    }
}
