//! All that one shard has about some *suspects*: inodes for which an earlier check has found something to repair.

use std::collections::BTreeSet;

use deputy_namespace::Namespace;
use deputy_proto::{Charge, Ino, Kind};
use serde::{Deserialize, Serialize};

use crate::Entry;
use crate::ancestry::Ancestry;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inspection {
    pub(crate) copies: Vec<Instance>,
    /// The suspects' names, and those of all directories that are on other shards.
    pub(crate) links: Vec<Link>,
}

/// A suspect that is on this shard. A directory may be on another too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Instance {
    pub(crate) ino: Ino,
    pub(crate) kind: Kind,
    pub(crate) nlink: u32,
    pub(crate) charge: Charge,
    /// Only a directory has these.
    pub(crate) parent: Option<Ino>,
    pub(crate) entries: Vec<Entry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Link {
    pub(crate) entry: Entry,
    /// The nearest directory from there upwards that is a suspect, or has no parent on this shard.
    pub(crate) below: Option<Ino>,
    /// The one that its directory gives.
    pub(crate) charge: Charge,
}

impl Inspection {
    pub fn of(tree: &Namespace, suspects: &BTreeSet<Ino>) -> Inspection {
        let dir = |ino| tree.dir(ino);
        let entries = |ino| dir(ino).into_iter().flat_map(move |it| Entry::all_in(ino, it));
        let copy = |&ino: &Ino| {
            let (attr, parent) = (tree.get(ino)?.attr, dir(ino).map(|it| it.parent));
            Some(Instance {
                ino,
                kind: attr.kind,
                nlink: attr.nlink,
                charge: tree.charge_of(ino),
                parent,
                entries: entries(ino).collect(),
            })
        };
        let mut ancestry = Ancestry::new(|ino| {
            let goes_on = |&up: &Ino| ino != Ino::ROOT && !suspects.contains(&ino) && dir(up).is_some();
            Some(dir(ino)?.parent).filter(goes_on)
        });
        let is_wanted =
            |it: &Entry| suspects.contains(&it.ino) || it.kind == Kind::Dir && tree.get(it.ino).is_none();
        let wanted = tree.iter().flat_map(|(ino, _)| entries(ino)).filter(is_wanted);
        Inspection {
            copies: suspects.iter().filter_map(copy).collect(),
            links: wanted
                .map(|entry| Link {
                    below: ancestry.top(entry.dir),
                    charge: tree.charge_below(entry.dir),
                    entry,
                })
                .collect(),
        }
    }
}
