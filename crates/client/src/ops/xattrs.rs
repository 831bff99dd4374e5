//! Extended attributes. They are covered by the same rights as an inode's mode.

use bytes::Bytes;
use deputy_proto::{Acl, Attr, Ino, Intent, Kind, MAX_XATTR_BYTES, Mode, Xattrs};

use super::attempt::Attempt;
use super::files::ensure_writable;
use super::lookup;
use super::permission::{Access, SET_GID};
use crate::api::{FsError, SetAttr, Stat, XattrChange};
use crate::runtime::OpResult;

const NAMESPACES: [&[u8]; 3] = [Xattrs::OF_USERS, b"trusted.", b"security."];

pub(super) fn get(at: &mut Attempt<'_>, ino: Ino) -> OpResult<Xattrs> {
    let held = at.cached(ino)?.filter(|node| node.holds(Mode::Read) || !node.name_rights().is_empty());
    let (attr, xattrs) = match (held.is_some(), at.call.glimpse(ino)) {
        (true, _) => (at.wb.cache[ino].attr(), at.wb.cache[ino].xattrs()),
        (false, Some(glimpse)) => (&glimpse.attr, &glimpse.xattrs),
        (false, None) => return Err(at.query(ino, Intent::Stat)),
    };
    Access::new(at.call.caller(), attr, xattrs).read_xattrs()?;
    Ok(xattrs.shown_with(attr.perm).without_hidden())
}

pub(super) fn get_with_stat(at: &mut Attempt<'_>, ino: Ino) -> OpResult<Box<(Stat, Xattrs)>> {
    Ok(Box::new((lookup::stat(at, ino)?, get(at, ino)?)))
}

pub(super) fn change(at: &mut Attempt<'_>, ino: Ino, change: &XattrChange) -> OpResult<()> {
    at.ensure_whole(ino, Mode::Write)?;
    let (node, change) = (&at.wb.cache[ino], &at.access(ino).change_xattr(change)?);
    let (xattrs, perm) = changed(node.xattrs(), node.attr(), change)?;
    let grows = xattrs.bytes() > node.xattrs().bytes();
    ensure_writable(at, ino, |_| grows)?;
    at.wb.modify(at.call.id(), ino, |node, time| {
        node.set_xattrs(xattrs);
        node.set_attr(&SetAttr { perm: Some(perm), ..Default::default() }, time);
    });
    at.wb.cache.note_new_permissions(at.wb.rt, ino);
    Ok(())
}

/// The inode's attributes and permissions after `change`.
fn changed(old: &Xattrs, attr: &Attr, change: &XattrChange) -> Result<(Xattrs, u16), FsError> {
    let XattrChange { ref name, ref value, must_exist, drops_setgid } = *change;
    let (mut value, mut perm) = (value.clone(), attr.perm);
    if Xattrs::is_acl(name) {
        let acl = value.as_ref().map(|value| Acl::parse(value).ok_or(FsError::Invalid)).transpose()?;
        if let Some(acl) = acl.filter(|_| name == Xattrs::ACCESS_ACL) {
            perm = perm & !0o777 & !if drops_setgid { SET_GID } else { 0 } | acl.perm();
            value.take_if(|_| !acl.is_extended());
        }
    } else if !NAMESPACES.iter().any(|namespace| name.starts_with(namespace)) {
        return Err(FsError::Unsupported);
    } else {
        match (must_exist, old.get(name)) {
            (Some(true), None) => return Err(FsError::NoXattr),
            (Some(false), Some(_)) => return Err(FsError::Exists),
            _ => {}
        }
    }
    let mut new = old.clone();
    new.set(name, value);
    if new.bytes() > MAX_XATTR_BYTES { Err(FsError::XattrsFull) } else { Ok((new, perm)) }
}

/// The attributes and permissions of a new inode, in a directory that has `parent`. A default ACL takes the umask's place.
#[inline]
pub(super) fn inherit(parent: &Xattrs, kind: Kind, perm: u16, umask: u16) -> Result<(Xattrs, u16), FsError> {
    let mut xattrs = Xattrs::default();
    let Some(acl) = parent.acl(Xattrs::DEFAULT_ACL).filter(|_| kind != Kind::Symlink) else {
        return Ok((xattrs, perm & !umask));
    };
    let value = |is_inherited: bool| -> Option<Bytes> { is_inherited.then(|| acl.to_bytes()) };
    xattrs.set(Xattrs::ACCESS_ACL, value(acl.is_extended()));
    xattrs.set(Xattrs::DEFAULT_ACL, value(kind == Kind::Dir));
    let perm = perm & (!0o777 | acl.perm());
    if xattrs.bytes() > MAX_XATTR_BYTES { Err(FsError::XattrsFull) } else { Ok((xattrs, perm)) }
}
