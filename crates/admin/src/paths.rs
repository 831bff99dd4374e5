//! Between paths and inodes, one step at a time and from shard to shard. Symbolic links are not followed.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path};

use deputy_proto::{Ino, Name, ShardId, Target};
use serde::de::DeserializeOwned;

use crate::{Admin, AdminError, Declined, Holder, LeaderCall};

impl Admin {
    /// The inode at `path`, which starts at the root of the file system.
    pub fn resolve(&mut self, path: &Path) -> Result<Ino, AdminError> {
        let missing = || AdminError::NoSuchPath(path.display().to_string());
        path.components().try_fold(Ino::ROOT, |dir, component| match component {
            Component::Normal(name) => {
                let name = Name::new(name.as_bytes()).ok_or_else(missing)?;
                let (_, target): (_, Option<Target>) =
                    self.about(dir.origin(), LeaderCall::Lookup { dir, name })?;
                Ok(target.ok_or_else(missing)?.ino)
            }
            Component::ParentDir if dir != Ino::ROOT => {
                Ok(self.about(dir.origin(), LeaderCall::Parent { dir })?.1)
            }
            _ => Ok(dir),
        })
    }

    /// The path of a directory that `shard` keeps or knows of.
    pub fn path_of(&mut self, shard: ShardId, dir: Ino) -> Result<String, AdminError> {
        let (mut shard, mut child, mut names) = (shard, dir, Vec::new());
        // A rename during the walk, or an override, can make it lead in a circle.
        let mut seen = BTreeSet::new();
        while child != Ino::ROOT {
            let (_, dir): (_, Ino) = self.about(shard, LeaderCall::Parent { dir: child })?;
            let (home, name): (_, Option<Name>) =
                self.about(dir.origin(), LeaderCall::NameOf { dir, child })?;
            let name = name.filter(|_| seen.insert(child));
            names.push(name.ok_or_else(|| AdminError::NoSuchPath(format!("inode {child}")))?.to_string());
            (shard, child) = (home, dir);
        }
        names.reverse();
        Ok(format!("/{}", names.join("/")))
    }

    /// The same for many that `shards` keep, each of whose parents is listed once. One that has just been removed is left out.
    pub fn paths_of(&mut self, dirs: &[(ShardId, Ino)]) -> Result<BTreeMap<Ino, String>, AdminError> {
        let (mut by_parent, mut paths) = (BTreeMap::<Ino, BTreeSet<Ino>>::new(), BTreeMap::new());
        for &(shard, dir) in dirs {
            if dir == Ino::ROOT {
                paths.insert(dir, "/".to_owned());
            } else if let Some((_, parent)) = unless_gone(self.about(shard, LeaderCall::Parent { dir }))? {
                by_parent.entry(parent).or_default().insert(dir);
            }
        }
        for (dir, children) in by_parent {
            let Some(above) = unless_gone(self.path_of(dir.origin(), dir))? else { continue };
            for (name, ino) in unless_gone(self.list(dir))?.unwrap_or_default() {
                paths.extend(
                    children.contains(&ino).then(|| (ino, format!("{}/{name}", above.trim_end_matches('/')))),
                );
            }
        }
        Ok(paths)
    }

    pub fn list(&mut self, dir: Ino) -> Result<Vec<(Name, Ino)>, AdminError> {
        self.about(dir.origin(), LeaderCall::List { dir }).map(|(_, entries)| entries)
    }

    /// The shard that keeps `ino`, and who holds rights on it there.
    pub fn holders(&mut self, ino: Ino) -> Result<(ShardId, Vec<Holder>), AdminError> {
        self.about(ino.origin(), LeaderCall::Holders(ino))
    }

    /// Asks about an inode, following it if it has moved, which it does at most once. Says who answered.
    pub(crate) fn about<T: DeserializeOwned>(
        &mut self,
        shard: ShardId,
        request: LeaderCall,
    ) -> Result<(ShardId, T), AdminError> {
        match self.call_leader(shard, request.clone()) {
            Err(AdminError::Declined { reason: Declined::Moved(home), .. }) => {
                Ok((home, self.call_leader(home, request)?))
            }
            answer => Ok((shard, answer?)),
        }
    }
}

fn unless_gone<T>(outcome: Result<T, AdminError>) -> Result<Option<T>, AdminError> {
    match outcome {
        Err(AdminError::NoSuchPath(_) | AdminError::Declined { reason: Declined::NoSuchInode(_), .. }) => {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
