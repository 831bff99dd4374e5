//! Who may do what, by the rules of Linux.
//!
//! The kernel has checked too, but against what it last heard, and the call may have waited since. So each operation checks
//! again in the attempt that carries it out, under the rights that it does that with. Any right on a directory keeps its
//! owners, mode and ACL from changing. A call on an open descriptor is not checked, but for what only an owner may do.

use deputy_proto::{Attr, Expiry, Kind, OpenMode, Quota, Xattrs};

use crate::api::{
    Caller, Capability, Credentials, FsError, Gate, Sender, SetAttr, SetTime, Standing, XattrChange,
};
use crate::cache::Node;

const READ: u16 = 4;
const WRITE: u16 = 2;
const EXECUTE: u16 = 1;

const SET_UID: u16 = 0o4000;
pub(super) const SET_GID: u16 = 0o2000;
const STICKY: u16 = 0o1000;
/// Without the group's execute bit, setgid gives no privilege.
const RUNS_AS_GROUP: u16 = SET_GID | 0o010;

type Permitted<T = ()> = Result<T, FsError>;

fn require(is_permitted: bool) -> Permitted {
    if is_permitted { Ok(()) } else { Err(FsError::NotPermitted) }
}

/// A caller in front of one inode.
#[derive(Clone, Copy)]
pub(super) struct Access<'a> {
    caller: &'a Caller,
    attr: &'a Attr,
    xattrs: &'a Xattrs,
}

impl<'a> Access<'a> {
    pub(super) fn new(caller: &'a Caller, attr: &'a Attr, xattrs: &'a Xattrs) -> Self {
        Access { caller, attr, xattrs }
    }

    pub(super) fn to(caller: &'a Caller, node: &'a Node) -> Self {
        Access::new(caller, node.attr(), node.xattrs())
    }

    pub(super) fn search(self) -> Permitted {
        self.need(EXECUTE)
    }

    pub(super) fn change_entries(self) -> Permitted {
        self.need(WRITE | EXECUTE)
    }

    /// For each directory of a tree that is being claimed. A claim keeps all others from changing its top.
    pub(super) fn claim(self, is_top: bool) -> Permitted<bool> {
        match is_top {
            true => self.acts_as_owner(),
            false => Ok(self.may_cancel_expiry() && (self.acts_as_owner()? || self.allows(READ | EXECUTE)?)),
        }
    }

    /// A claim does that above and below its top.
    pub(super) fn may_cancel_expiry(self) -> bool {
        self.caller.uid == 0 || Expiry::of(self.xattrs).is_none_or(|it| it.user == self.caller.uid)
    }

    /// A claim's user may only lower its quota.
    pub(super) fn replace_quota(self, old: Quota, new: Quota) -> Permitted {
        let is_raised =
            |old: Option<u64>, new: Option<u64>| new.unwrap_or(u64::MAX) > old.unwrap_or(u64::MAX);
        let is_raised = is_raised(old.files, new.files) || is_raised(old.bytes, new.bytes);
        require(!is_raised || self.ask(|it| it.has(Capability::SysAdmin) && it.is_of_machine())?)
    }

    /// Takes the name of `victim` out of this directory.
    pub(super) fn remove(self, victim: &Node) -> Permitted {
        self.change_entries()?;
        let victim = Access::to(self.caller, victim);
        let is_whiteout = victim.attr.kind == Kind::CharDevice && victim.attr.size == 0;
        require(
            !self.has(STICKY)
                || self.owns()
                || victim.owns()
                || victim.can(Capability::Fowner)?
                || is_whiteout && self.is_open_to_mounter()?,
        )
    }

    /// That changes a directory's `..`.
    pub(super) fn move_to_another_parent(self) -> Permitted {
        if self.attr.kind == Kind::Dir { self.need(WRITE) } else { Ok(()) }
    }

    pub(super) fn link(self) -> Permitted {
        let is_harmless = self.attr.kind == Kind::File && !self.has(SET_UID) && !self.has(RUNS_AS_GROUP);
        require(
            self.acts_as_owner()?
                || is_harmless && self.allows(READ | WRITE)?
                || !self.ask(|it| it.protects_links)?,
        )
    }

    pub(super) fn open(self, mode: OpenMode) -> Permitted {
        let reads = if self.caller.reads { READ } else { 0 };
        self.need(if mode.executes { EXECUTE } else { reads | if mode.writes { WRITE } else { 0 } })
    }

    /// Whether `O_CREAT` may open `file` in this directory, whatever `fs.protected_regular` says.
    pub(super) fn is_safe_to_find(self, file: &Node) -> bool {
        !self.has(STICKY) || [self.caller.uid, self.attr.uid].contains(&file.attr().uid)
    }

    /// What a new inode in this directory keeps of `perm`.
    pub(super) fn perm_of_new(self, kind: Kind, perm: u16) -> Permitted<u16> {
        let gains_group = kind != Kind::Dir && perm & RUNS_AS_GROUP == RUNS_AS_GROUP && self.has(SET_GID);
        Ok(if gains_group && !self.may_set_gid(self.attr.gid)? { perm & !SET_GID } else { perm })
    }

    pub(super) fn read_xattrs(self) -> Permitted {
        if self.caller.reads { self.need(READ) } else { Ok(()) }
    }

    /// Returns the change as it is to be made.
    pub(super) fn change_xattr(self, change: &XattrChange) -> Permitted<XattrChange> {
        let XattrChange { name, value, drops_setgid, .. } = change;
        if Xattrs::is_acl(name) {
            require(self.acts_as_owner()?)?;
        } else if name.starts_with(Xattrs::OF_USERS) {
            require(self.attr.kind != Kind::Dir || !self.has(STICKY) || self.acts_as_owner()?)?;
            self.need(WRITE)?;
        } else if name == Xattrs::CAPABILITIES && value.is_some() {
            require(self.can(Capability::Setfcap)?)?;
        }
        let is_outsider = name == Xattrs::ACCESS_ACL
            && self.has(SET_GID)
            && !match self.sender()? {
                Sender::OverlayFor(caller) => Access { caller, ..self }.may_set_gid(self.attr.gid)?,
                Sender::Caller | Sender::OverlayItself => self.may_set_gid(self.attr.gid)?,
            };
        Ok(XattrChange { drops_setgid: *drops_setgid || is_outsider, ..change.clone() })
    }

    /// Returns the change as it is to be made.
    pub(super) fn set_attr(
        self,
        set: &SetAttr,
        by_descriptor: bool,
        is_being_written: bool,
    ) -> Permitted<SetAttr> {
        let Attr { uid, gid, .. } = *self.attr;
        if set.size.is_some() && !by_descriptor {
            self.need(WRITE)?;
        }
        if let Some(new) = set.uid {
            require(self.owns() && new == uid || self.can(Capability::Chown)?)?;
        }
        if let Some(new) = set.gid {
            require(self.owns() && (new == gid || self.may_be_in(new)?) || self.can(Capability::Chown)?)?;
        }
        match [set.atime, set.mtime] {
            [None, None] => {}
            [None | Some(SetTime::Now), Some(SetTime::Now)] if set.size.is_some() => {}
            [Some(SetTime::Now), Some(SetTime::Now)] if !self.owns() => {
                self.need(WRITE).or_else(|error| if self.acts_as_owner()? { Ok(()) } else { Err(error) })?
            }
            _ => require(self.acts_as_owner()?)?,
        }
        let perm = match set.perm {
            Some(perm) => {
                require(self.acts_as_owner()?)?;
                let is_outsider = perm & SET_GID != 0 && !self.may_set_gid(set.gid.unwrap_or(gid))?;
                Some(if is_outsider { perm & !SET_GID } else { perm })
            }
            None => match self.perm_left_by(set)? {
                // `chown(-1, -1)` arrives so, but also the kernel's notice of a write, which drops them by itself.
                Some(_) if *set == SetAttr::default() && !self.acts_as_owner()? => {
                    require(is_being_written)?;
                    None
                }
                // Linux counts that as a change of the mode.
                Some(_) if (set.uid.is_some() || set.gid.is_some()) && !self.acts_as_owner()? => {
                    return Err(FsError::NotPermitted);
                }
                perm => perm,
            },
        };
        Ok(SetAttr { perm, ..*set })
    }

    /// The mode after a change of other attributes, if that takes privileges away.
    fn perm_left_by(self, set: &SetAttr) -> Permitted<Option<u16>> {
        let may_take_some = *set == SetAttr::default() || set.ends_privileges();
        if !may_take_some || self.attr.kind == Kind::Dir || self.attr.perm & (SET_UID | SET_GID) == 0 {
            return Ok(None);
        }
        match self.sender()? {
            Sender::Caller => self.unprivileged_perm(),
            Sender::OverlayItself => Ok(None),
            Sender::OverlayFor(program) => {
                let drops_privileges = self.caller.drops_privileges || program.drops_privileges;
                let caller = &Caller { drops_privileges, ..Caller::clone(program) };
                Access { caller, ..self }.unprivileged_perm()
            }
        }
    }

    /// Whether the file has capabilities that outlast a change which would otherwise end them.
    pub(super) fn keeps_capabilities(self, set: &SetAttr) -> Permitted<bool> {
        let would_lose_some = set.ends_privileges() && self.xattrs.get(Xattrs::CAPABILITIES).is_some();
        Ok(would_lose_some && *self.sender()? == Sender::OverlayItself)
    }

    fn sender(self) -> Permitted<&'a Sender> {
        match &self.caller.standing {
            Standing::Exempt => Ok(&Sender::Caller),
            Standing::Unknown => Err(FsError::Unidentified),
            Standing::Known(credentials) => credentials.sender.as_ref().ok_or(FsError::Unidentified),
        }
    }

    /// The mode of a file that the caller changes, if that takes privileges from it.
    pub(super) fn unprivileged_perm(self) -> Permitted<Option<u16>> {
        let Attr { kind, perm, gid, .. } = *self.attr;
        if !self.caller.drops_privileges || kind == Kind::Dir {
            return Ok(None);
        }
        // Where it gives no privilege, Linux leaves setgid to those who could set it again.
        let keeps_setgid =
            perm & RUNS_AS_GROUP == SET_GID && (self.is_in(gid)? || self.can(Capability::Fsetid)?);
        let left = perm & !if keeps_setgid { SET_UID } else { SET_UID | SET_GID };
        Ok((left != perm).then_some(left))
    }

    fn has(self, bits: u16) -> bool {
        self.attr.perm & bits == bits
    }

    fn owns(self) -> bool {
        self.caller.uid == self.attr.uid
    }

    fn acts_as_owner(self) -> Permitted<bool> {
        let is_mapped = |it: &Credentials| it.uids.iter().any(|ids| ids.contains(&self.attr.uid));
        Ok(self.owns() || self.ask(|it| it.has(Capability::Fowner) && is_mapped(it))?)
    }

    fn can(self, capability: Capability) -> Permitted<bool> {
        self.ask(|it| {
            it.has(capability)
                && it.uids.iter().any(|ids| ids.contains(&self.attr.uid))
                && it.gids.iter().any(|ids| ids.contains(&self.attr.gid))
        })
    }

    fn is_in(self, gid: u32) -> Permitted<bool> {
        Ok(gid == self.caller.gid || self.ask(|it| it.groups.iter().any(|groups| groups.contains(&gid)))?)
    }

    fn may_be_in(self, gid: u32) -> Permitted<bool> {
        // No other mount has a say in which group a caller asks for.
        Ok(self.is_in(gid)?
            || self.ask(|it| it.groups.is_none() && (gid != self.attr.gid || self.is_as_checked(it)))?)
    }

    fn may_set_gid(self, gid: u32) -> Permitted<bool> {
        Ok(self.may_be_in(gid)? || self.can(Capability::Fsetid)?)
    }

    fn need(self, wanted: u16) -> Permitted {
        if self.allows(wanted)? { Ok(()) } else { Err(FsError::Denied) }
    }

    fn allows(self, wanted: u16) -> Permitted<bool> {
        let is_dir = self.attr.kind == Kind::Dir;
        let only_looks = if is_dir { wanted & WRITE == 0 } else { wanted == READ };
        let can_be_forced = is_dir || wanted & EXECUTE == 0 || self.attr.perm & 0o111 != 0;
        Ok(self.caller.standing == Standing::Exempt
            || self.is_granted(wanted)?
            || only_looks && self.can(Capability::DacReadSearch)?
            || can_be_forced && self.can(Capability::DacOverride)?
            || self.ask(|it| it.passed == Some(self.gate()))?
            || self.is_open_to_mounter()?)
    }

    fn is_open_to_mounter(self) -> Permitted<bool> {
        self.ask(|it| it.has_unknown_mounter && self.is_as_checked(it))
    }

    fn gate(self) -> Gate {
        Gate::new(self.attr, self.xattrs.acl_digest())
    }

    fn is_as_checked(self, credentials: &Credentials) -> bool {
        credentials.checked.contains(&self.gate())
    }

    /// By the mode and the ACL.
    fn is_granted(self, wanted: u16) -> Permitted<bool> {
        let Attr { perm, gid, .. } = *self.attr;
        let [owner, group, others] = [6, 3, 0].map(|shift| perm >> shift & wanted == wanted);
        if self.owns() {
            return Ok(owner);
        }
        // Linux passes over an ACL whose mask is empty.
        let acl = self.xattrs.acl(Xattrs::ACCESS_ACL).filter(|_| perm & 0o070 != 0);
        let acl = acl.map(|acl| acl.with_perm(perm));
        if acl.is_none() && (gid == self.caller.gid || group == others) {
            return Ok(group);
        }
        let grants = |is_member: &dyn Fn(u32) -> bool| match &acl {
            Some(acl) => acl.allows(self.caller.uid, is_member, gid, wanted),
            None if is_member(gid) => group,
            None => others,
        };
        self.ask(|it| match &it.groups {
            Some(groups) => grants(&|gid| gid == self.caller.gid || groups.contains(&gid)),
            None => grants(&|gid| gid == self.caller.gid) || self.is_as_checked(it) && grants(&|_| true),
        })
    }

    /// For an exempt caller, the answer is always yes.
    fn ask(self, question: impl FnOnce(&Credentials) -> bool) -> Permitted<bool> {
        match &self.caller.standing {
            Standing::Exempt => Ok(true),
            Standing::Unknown => Err(FsError::Unidentified),
            Standing::Known(credentials) => Ok(question(credentials)),
        }
    }
}
