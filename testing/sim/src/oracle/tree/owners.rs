//! What owners and modes forbid. A caller here has every capability or none, and no ACL says more than its mode.

use deputy_client::{Call, FsError, SetTime, Standing, Victim};
use deputy_proto::{Ino, Kind, Place, Xattrs};

use super::{Op, Tree};

const R: u16 = 4;
const W: u16 = 2;
const X: u16 = 1;

impl Tree {
    /// The errors for which the caller of `op` is to blame.
    pub(super) fn refusals(&self, op: &Op) -> Vec<FsError> {
        let caller = &op.caller;
        let groups = match &caller.standing {
            Standing::Unknown => Vec::new(),
            Standing::Known(it) if it.capabilities == 0 => it.groups.clone().unwrap_or_default(),
            _ => return Vec::new(),
        };
        let is_in = |gid| gid == caller.gid || groups.contains(&gid);
        let owns = |ino: Ino| self.0[&ino].uid == caller.uid;
        let (mut needed, mut is_permitted) = (Vec::new(), true);
        let searched =
            caller.route.names().map(|(place, _)| place.dir).filter(|&dir| self.get(dir).is_some());
        needed.extend(searched.map(|dir| (dir, X)));
        let may_remove = |place: &Place| {
            !self.0[&place.dir].is_sticky()
                || owns(place.dir)
                || self.entry(place).is_none_or(|it| owns(it.ino))
        };
        let to_open = |writes| if caller.reads { R } else { 0 } | if writes { W } else { 0 };
        match &op.call {
            Call::Lookup { place } => needed.push((place.dir, X)),
            Call::Create { place, truncate, mode, .. } if let Some(old) = self.entry(place) => {
                needed.extend([(place.dir, X), (old.ino, to_open(mode.writes || *truncate))]);
            }
            Call::Make { place, .. } | Call::Create { place, .. } | Call::Link { place, .. } => {
                needed.push((place.dir, W | X));
            }
            Call::Unlink { place } | Call::Rmdir { place, .. } => {
                needed.push((place.dir, W | X));
                is_permitted = may_remove(place);
            }
            Call::Rename { from, to, victim } if self.entry(from) != self.entry(to) => {
                let moved = self
                    .entry(from)
                    .into_iter()
                    .chain(self.entry(to).filter(|_| *victim == Victim::Exchanged));
                let moved_dir = moved.filter(|it| it.kind == Kind::Dir && from.dir != to.dir);
                needed.extend([(from.dir, W | X), (to.dir, W | X)]);
                needed.extend(moved_dir.map(|it| (it.ino, W)));
                is_permitted = may_remove(from) && may_remove(to);
            }
            Call::Open { ino, mode } => {
                needed.push((*ino, if mode.executes { X } else { to_open(mode.writes) }))
            }
            Call::SetAttr { ino, handle, set } => {
                let (node, times) = (&self.0[ino], [set.atime, set.mtime]);
                let touches = times == [Some(SetTime::Now); 2];
                let writes = set.size.is_some() && handle.is_none() || touches && !owns(*ino);
                needed.extend(writes.then_some((*ino, W)));
                let is_for_owner =
                    set.perm.is_some() || set.uid.or(set.gid).is_some() || !touches && times != [None; 2];
                is_permitted = (owns(*ino) || !is_for_owner)
                    && set.uid.is_none_or(|uid| uid == node.uid)
                    && set.gid.is_none_or(|gid| gid == node.gid || is_in(gid));
            }
            Call::GetXattrs { ino } => needed.push((*ino, to_open(false))),
            Call::ChangeXattr { ino, change } if change.name.starts_with(Xattrs::OF_USERS) => {
                needed.push((*ino, W));
                is_permitted = owns(*ino) || self.0[ino].kind != Kind::Dir || !self.0[ino].is_sticky();
            }
            Call::ChangeXattr { ino, change } if Xattrs::is_acl(&change.name) => is_permitted = owns(*ino),
            _ => {}
        }
        let lacks = |&(ino, bits): &(Ino, u16)| {
            let node = &self.0[&ino];
            let class = if owns(ino) {
                6
            } else if is_in(node.gid) {
                3
            } else {
                0
            };
            node.perm >> class & bits != bits
        };
        let errors = [(needed.iter().any(lacks), FsError::Denied), (!is_permitted, FsError::NotPermitted)];
        errors.into_iter().filter_map(|(holds, error)| holds.then_some(error)).collect()
    }
}
