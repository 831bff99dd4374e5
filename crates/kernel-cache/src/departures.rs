//! The old names of the directories that this mount renames, on kernels before 7.3.
//!
//! Those revalidate a dentry without its directory's lock, and drop it at any answer but the same node, though a rename is moving
//! it or has just done so. That detaches all that is mounted below, and breaks `getcwd`. Nor does a lookup say that it is a
//! revalidation. And before 6.14 its name is copied from the dentry only when the mount reads it, so a move garbles that.
//!
//! So no lookup is on its way when the kernel moves the dentry. Once the client core has made the rename, it *shuts* its old parent:
//!
//! 1. That directory's getattrs are held, so nobody begins to search it.
//! 2. The rename is answered when those who have begun have sent their lookups, and the mount has read them.
//! 3. The directory opens when that answer is filed.
//!
//! The rename has the directory's lock until then. So each lookup of the old name that was read before its answer is a
//! revalidation, and is given the same node. That is no stale answer, since its caller came in before another mount could use the name.
//!
//! An exchange leaves no name free to show whether it has been made. So it shuts both parents from its start.
//!
//! Steps 2 and 3 go by how threads look in `/proc`, which can mislead. So a later lookup that finds the name absent is given that
//! node too, if its thread's stack shows a revalidation. Before 6.14 that may come with the old parent and the new name.

use std::collections::BTreeMap;

use deputy_client::CallId;
use deputy_proto::{Ino, Instant};

use crate::nodes::{Nodes, Occupants};
use crate::recipients::{Recipient, Recipients};
use crate::request::{Dentry, NodeId, SILENCE};

#[derive(Default)]
pub(crate) struct Departures {
    /// Whether the kernel needs any of this.
    pub(crate) are_needed: bool,
    /// Those that are not known to be filed. Each has its old parent locked, so only the halves of an exchange share one.
    latest: Vec<Departure>,
    /// By old name and the time of the answer, for lookups that are slow to end.
    answered: BTreeMap<(Dentry, Instant), (NodeId, Ino)>,
    /// By each name that a late revalidation may come with, the latest, and when it was answered.
    left: BTreeMap<Dentry, ((NodeId, Ino), Instant)>,
}

#[derive(Clone)]
struct Departure {
    from: Dentry,
    dir: (NodeId, Ino),
    /// Where the kernel may have it instead, and then does not move it.
    elsewhere: Vec<Dentry>,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Asked(CallId),
    Exchanging,
    Shut,
    Answered,
}

/// What a getattr of a directory must wait for.
pub enum Admission {
    Open,
    /// Only the client core knows whether this call has made its rename.
    Unknown {
        rename: CallId,
        from: Dentry,
    },
    /// These must file a rename. That is nobody until it has been answered.
    Shut(Vec<Recipient>),
}

/// What a lookup has to do with this mount's renames.
pub enum OldName {
    No,
    /// It is the source of this call, which only the client core knows the state of.
    Unknown {
        rename: CallId,
        node: NodeId,
        ino: Ino,
    },
    /// It is one name of an exchange whose outcome is not known yet.
    Exchanging,
    /// It revalidates the dentry of this directory.
    Of(NodeId, Ino),
}

impl Departures {
    /// Without a `rename`, it is half of an exchange.
    pub(crate) fn begin(&mut self, nodes: &Nodes, rename: Option<CallId>, source: &Occupants, from: &Dentry) {
        let Some(ino) = source.latest.filter(|_| self.are_needed) else { return };
        // A name may be exchanged with itself. The later steps find a departure by its name, so a second would never end.
        if self.latest.iter().any(|it| it.from == *from) {
            return;
        }
        if let Some(&node) = source.nodes.iter().rfind(|&&node| nodes.ino(node) == ino) {
            let elsewhere = nodes.possible_places(node).filter(|&at| at != from).cloned().collect();
            let stage = rename.map_or(Stage::Exchanging, Stage::Asked);
            self.latest.push(Departure { from: from.clone(), dir: (node, ino), elsewhere, stage });
        }
    }

    /// A rename has the lock of `dir`, so the earlier ones there have been filed.
    pub(crate) fn lock(&mut self, dir: NodeId) {
        self.latest.retain(|it| it.from.parent != dir);
    }

    pub(crate) fn fail(&mut self, from: &Dentry) {
        self.latest.retain(|it| it.from != *from);
    }

    /// The rename is about to be answered.
    pub(crate) fn answer(&mut self, now: Instant, from: &Dentry, to: &Dentry) {
        self.refill(to);
        if let Some(departure @ Departure { stage: Stage::Shut, .. }) =
            self.latest.iter_mut().find(|it| it.from == *from)
        {
            departure.stage = Stage::Answered;
            self.answered.insert((from.clone(), now), departure.dir);
            let names = [from.clone(), Dentry { parent: from.parent, name: to.name.clone() }];
            let names = names.into_iter().filter(|it| it != to && !departure.elsewhere.contains(it));
            self.left.extend(names.map(|it| (it, (departure.dir, now))));
        }
    }

    /// The kernel has a dentry under that name again. If another mount takes the name away, a revalidation must say so.
    pub(crate) fn refill(&mut self, dentry: &Dentry) {
        self.left.remove(dentry);
    }

    /// The kernel has moved the dentry at `from`.
    pub(crate) fn filed(&mut self, from: &Dentry) {
        self.latest.retain(|it| it.from != *from || !matches!(it.stage, Stage::Answered));
    }

    pub(crate) fn sweep(&mut self, now: Instant) {
        self.answered.retain(|&(_, answered), _| now.since(answered) < SILENCE);
        self.left.retain(|_, &mut (_, answered)| now.since(answered) < SILENCE);
    }

    pub(crate) fn shut(
        &mut self,
        recipients: &Recipients,
        from: &Dentry,
        moved: Ino,
    ) -> Option<Vec<Recipient>> {
        let departure = self.latest.iter_mut().find(|it| it.from == *from);
        let departure = departure.filter(|it| matches!(it.stage, Stage::Asked(_) | Stage::Exchanging))?;
        // Another mount had put something else under that name, so the dentry is stale and must go.
        if departure.dir.1 != moved {
            self.fail(from);
            return None;
        }
        departure.stage = Stage::Shut;
        Some(recipients.searching(from.parent))
    }

    pub(crate) fn admission(&self, recipients: &Recipients, dir: NodeId) -> Admission {
        let Some(Departure { from, stage, .. }) = self.latest.iter().find(|it| it.from.parent == dir) else {
            return Admission::Open;
        };
        match *stage {
            Stage::Asked(rename) => Admission::Unknown { rename, from: from.clone() },
            Stage::Exchanging | Stage::Shut => Admission::Shut(Vec::new()),
            Stage::Answered => {
                let renamers = recipients.renaming(from);
                if renamers.is_empty() { Admission::Open } else { Admission::Shut(renamers) }
            }
        }
    }

    pub(crate) fn lately_left(&self, dentry: &Dentry) -> Option<(NodeId, Ino)> {
        self.left.get(dentry).map(|&(dir, _)| dir)
    }

    pub(crate) fn old_name(&self, dentry: &Dentry, read: Instant) -> OldName {
        let Departures { latest, answered, .. } = self;
        let mut later = answered.range((dentry.clone(), read)..).take_while(|((from, _), _)| from == dentry);
        if let Some((_, &(node, ino))) = later.find(|&(&(_, answered), _)| read < answered) {
            return OldName::Of(node, ino);
        }
        match latest.iter().find(|departure| departure.from == *dentry) {
            Some(&Departure { stage: Stage::Asked(rename), dir: (node, ino), .. }) => {
                OldName::Unknown { rename, node, ino }
            }
            Some(&Departure { stage: Stage::Shut, dir: (node, ino), .. }) => OldName::Of(node, ino),
            Some(Departure { stage: Stage::Exchanging, .. }) => OldName::Exchanging,
            _ => OldName::No,
        }
    }
}
