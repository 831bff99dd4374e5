//! `deputy quota`. It recalls nothing in order to list, so no job notices that.

use std::collections::{BTreeMap, BTreeSet};

use deputy_client::{Caller, Limits, op};
use deputy_proto::{Account, Ino, Location, MAX_ACCOUNTS, Name};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Bulk;
use crate::errno::Result;
use crate::host::Host;

/// How many directories are asked about at a time.
const WIDTH: usize = 64;

/// A quota, and the path from the root to its top.
pub struct NamedAccount {
    pub path: Vec<Name>,
    pub account: Account,
}

impl<H: Host> Bulk<'_, H> {
    pub async fn set_quota(&self, dir: Ino, limits: Limits) -> Result<()> {
        self.call(op::SetQuota { dir, limits, counts_entries: false }).await
    }

    /// The limits of `dir` itself, if it has a quota.
    pub async fn quota_of(&self, dir: Ino) -> Result<Option<Limits>> {
        let accounts = self.call(op::QuotasOver { ino: dir }).await?;
        let quota = accounts.into_iter().find(|it| it.top == dir).and_then(|it| it.quota);
        Ok(quota.map(|it| Limits { files: Some(it.files), bytes: Some(it.bytes) }))
    }

    /// The quotas of `dir` and of the directories above it. `with_inner`, also those below it.
    pub async fn quotas(&self, dir: Ino, with_inner: bool) -> Result<Vec<NamedAccount>> {
        // So that this mount's own work shows. After a loss there is none to save.
        let _ = self.call_as(Caller::default(), op::SyncAll {}).await;
        let accounts = self.call(op::ListQuotas {}).await?;
        let tops = accounts.iter().map(|it| it.top).filter(|_| with_inner);
        let parents = self.parents(tops.chain([dir]).collect()).await?;
        let lineage = |dir| lineage(&parents, dir);
        let is_within = |dir, other| lineage(dir).any(|it| it == other);
        let is_wanted = |it: &Account| is_within(dir, it.top) || with_inner && is_within(it.top, dir);
        let accounts = Vec::from_iter(accounts.into_iter().filter(is_wanted));
        let paths = self.paths(&parents, &Vec::from_iter(accounts.iter().map(|it| it.top))).await?;
        Ok(paths.into_iter().zip(accounts).map(|(path, account)| NamedAccount { path, account }).collect())
    }

    /// The path from the root to `dir`, as far as that is saved.
    pub async fn saved_path(&self, dir: Ino) -> Result<Vec<Name>> {
        Ok(self.paths(&self.parents([dir].into()).await?, &[dir]).await?.concat())
    }

    async fn paths(&self, parents: &BTreeMap<Ino, Ino>, dirs: &[Ino]) -> Result<Vec<Vec<Name>>> {
        let mut children = BTreeMap::<Ino, Vec<Ino>>::new();
        for child in BTreeSet::from_iter(dirs.iter().flat_map(|&dir| lineage(parents, dir))) {
            parents.get(&child).into_iter().for_each(|&dir| children.entry(dir).or_default().push(child));
        }
        let questions = children
            .iter()
            .flat_map(|(&dir, all)| all.chunks(MAX_ACCOUNTS).map(move |it| (dir, it.to_vec())));
        let names =
            BTreeMap::from_iter(self.locate(questions).await?.into_iter().flat_map(|(_, it)| it.names));
        let name =
            |dir: Ino| names.get(&dir).cloned().or_else(|| Name::new(format!("<inode {dir}>").as_bytes()));
        let path = |&dir: &Ino| {
            let mut path =
                Vec::from_iter(lineage(parents, dir).filter(|&it| it != Ino::ROOT).filter_map(name));
            path.reverse();
            path
        };
        Ok(dirs.iter().map(path).collect())
    }

    /// Of these `dirs`, and of all above them.
    async fn parents(&self, mut dirs: BTreeSet<Ino>) -> Result<BTreeMap<Ino, Ino>> {
        let mut parents = BTreeMap::new();
        while !dirs.is_empty() {
            let questions = dirs.into_iter().filter(|&it| it != Ino::ROOT).map(|it| (it, Vec::new()));
            let found = self.locate(questions).await?;
            parents.extend(found.iter().filter_map(|(dir, it)| Some((*dir, it.parent?))));
            dirs =
                found.iter().filter_map(|(_, it)| it.parent).filter(|it| !parents.contains_key(it)).collect();
        }
        Ok(parents)
    }

    /// Each question is a directory, with the children whose names are wanted. Those that are gone are left out.
    async fn locate(&self, questions: impl Iterator<Item = (Ino, Vec<Ino>)>) -> Result<Vec<(Ino, Location)>> {
        let ask =
            async |(ino, children)| Ok(self.call(op::Locate { ino, children }).await?.map(|it| (ino, it)));
        let answers: Result<Vec<_>> =
            stream::iter(questions).map(ask).buffer_unordered(WIDTH).try_collect().await;
        Ok(answers?.into_iter().flatten().collect())
    }
}

/// `dir`, and all above it. A rename meanwhile can make the way lead in a circle.
fn lineage(parents: &BTreeMap<Ino, Ino>, dir: Ino) -> impl Iterator<Item = Ino> {
    std::iter::successors(Some(dir), |it| parents.get(it).copied()).take(parents.len() + 1)
}
