//! A published version of a cache says how many entries it has had, since a removal that is cut short leaves no other trace.
//!
//! That is in an attribute of its top which only root can set. It names that directory, so it says nothing about a copy.

use deputy_client::{Caller, XattrChange, op};
use deputy_proto::Ino;

use super::Bulk;
use super::clone::{Cloned, ENTRIES_XATTR};
use crate::errno::Result;
use crate::host::Host;

impl<H: Host> Bulk<'_, H> {
    /// For a copy that is to be published.
    pub async fn mark_as_version(&self, cloned: &Cloned) -> Result<()> {
        let Some(ino) = cloned.top else { return Ok(()) };
        let (name, value) = (ENTRIES_XATTR.into(), Some(format!("{} {}", ino.0, cloned.entries()).into()));
        let change = XattrChange { name, value, must_exist: None, drops_setgid: false };
        self.call_as(Caller::default(), op::ChangeXattr { ino, change }).await
    }

    /// Whether `original` was published with more entries than its clone has found.
    pub async fn lacks_entries(&self, original: Ino, cloned: &Cloned) -> Result<bool> {
        let xattrs = self.call_as(Caller::default(), op::GetXattrs { ino: original }).await?;
        let text = xattrs.get(ENTRIES_XATTR).and_then(|it| str::from_utf8(it).ok());
        let published = text.and_then(|it| it.strip_prefix(&format!("{} ", original.0))?.parse().ok());
        Ok(published.is_some_and(|published: usize| cloned.entries() < published))
    }
}
