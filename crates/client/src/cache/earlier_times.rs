//! The times and link counts that directories had before each unsaved batch changed their entries.
//!
//! A lost transaction stays in the cache until its sessions end, which may wait for the store. Meanwhile `stat` shows these.

use deputy_proto::{Attr, Ino, Mode, Seq, ShardId, Timestamp};

use super::Cache;
use super::node::Node;

/// Oldest first.
#[derive(Default)]
pub(super) struct EarlierTimes(Vec<Earlier>);

struct Earlier {
    dir: Ino,
    before: (ShardId, Seq),
    /// The node's. It changes if the directory is held only in part for a while, when others may change it too.
    version: u64,
    nlink: u32,
    mtime: Timestamp,
    ctime: Timestamp,
}

impl EarlierTimes {
    /// The open batch `seq` is about to change an entry of `dir`.
    #[inline]
    pub(super) fn note(&mut self, dir: Ino, node: &Node, seq: Seq) {
        if node.dir().is_some_and(|it| it.last_change != seq) {
            let Node { attr: Attr { nlink, mtime, ctime, .. }, version, home, .. } = *node;
            self.0.push(Earlier { dir, before: (home, seq), version, nlink, mtime, ctime });
        }
    }
}

impl Cache {
    /// The attributes of `dir` without the changes of entries in the batches from `first` on, if this client knows them.
    pub(crate) fn attr_without(&self, dir: Ino, first: Option<Seq>) -> Option<Attr> {
        let node = self.get(dir).filter(|node| node.holds(Mode::Read))?;
        let is_undone = |it: &&Earlier| {
            it.dir == dir && it.before.0 == node.home && first.is_some_and(|first| it.before.1 >= first)
        };
        let Some(&Earlier { version, nlink, mtime, ctime, .. }) = self.earlier_times.0.iter().find(is_undone)
        else {
            return Some(node.attr);
        };
        (version == node.version).then_some(Attr { nlink, mtime, ctime, ..node.attr })
    }

    pub(crate) fn retain_earlier_times(&mut self, is_unsaved: impl Fn(ShardId, Seq) -> bool) {
        self.earlier_times.0.retain(|it| is_unsaved(it.before.0, it.before.1));
    }
}
