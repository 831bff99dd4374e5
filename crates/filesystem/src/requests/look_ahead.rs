//! Waiting for another mount before the kernel locks a directory, and not while it has that locked.
//!
//! A call that changes a name looks it up under its directory's lock, which lookups of other names there need too. If another
//! mount has not saved that name, the lookup lasts as long as an outage of the store. But just before it takes the lock, the
//! kernel asks for the directory's attributes. So the mount reads the caller's path, and looks the name up then.
//!
//! The answer is dropped. So a wrong guess, or none, can only cost time. But the kernel has yet to check the caller, and that
//! time would tell one who may not search the directory which names others are making there.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_client::{Stat, op};
use deputy_kernel_cache::{Dentry, NodeId};
use deputy_proto::{AclDigest, Attr, Instant, Name};
use parking_lot::Mutex;

use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::Host;

/// The kernel asks for the attributes again under the lock. A name is not looked up again for that.
const RECENT: Duration = Duration::from_millis(100);
const KEPT: usize = 64;

/// The latest first.
#[derive(Default)]
pub(super) struct LookedAhead(Mutex<VecDeque<(Dentry, Instant)>>);

impl<H: Host> Filesystem<H> {
    /// For a getattr of `node` that has found `stat`. Returns whether it has looked anything up, which may have taken long.
    pub(super) async fn look_ahead(&self, origin: Origin, node: NodeId, stat: &Stat) -> Result<bool> {
        if !stat.may_be_changing() {
            return Ok(false);
        }
        let is_needed = self.streaks.needs_look_ahead(origin.request, node);
        if self.is_parent_of_claim(stat.ino) {
            // Each absolute path into the claim passes here, and hardly any ends here.
            self.streaks.extend(origin.request, node);
        }
        if !is_needed {
            return Ok(false);
        }
        let paths = Box::pin(self.host.paths_to_change(origin.request.thread)).await;
        let own_name = self.inspect_cache(|cache| cache.name_of(node)).or_else(|| self.host.top_name());
        let names = names_in(own_name.as_deref(), &paths);
        let groups = || self.host.credentials(origin.request.thread, origin.uid).groups;
        if names.is_empty() || !may_search([origin.uid, origin.gid], groups, &stat.attr, stat.acl) {
            return Ok(false);
        }
        let mut has_looked = false;
        for name in names {
            let (dentry, now) = (Dentry { parent: node, name }, self.host.now());
            if self.looked_ahead.0.lock().iter().any(|(it, at)| *it == dentry && now.since(*at) < RECENT) {
                continue;
            }
            let lookup = op::Lookup { place: self.place(&dentry) };
            if let Err(error @ (Errno::INTR | Errno::NOTCONN)) =
                Box::pin(self.call(origin.about(node), lookup)).await
            {
                return Err(error);
            }
            let mut recent = self.looked_ahead.0.lock();
            recent.truncate(KEPT - 1);
            recent.push_front((dentry, self.host.now()));
            has_looked = true;
        }
        Ok(has_looked)
    }
}

/// Whether the caller surely may, or could give itself the right. An ACL is not at hand, and may shut anybody else out.
fn may_search(
    [uid, gid]: [u32; 2],
    groups: impl FnOnce() -> Option<Vec<u32>>,
    dir: &Attr,
    acl: AclDigest,
) -> bool {
    let [group, others] = [0o010, 0o001].map(|bit| dir.perm & bit != 0);
    match uid {
        _ if uid == 0 || uid == dir.uid => true,
        _ if acl != AclDigest::default() => false,
        _ if gid == dir.gid || group == others => group,
        _ => groups().is_some_and(|groups| if groups.contains(&dir.gid) { group } else { others }),
    }
}

/// The last names of those `paths` that seem to end in a directory called `dir`, where their caller has just arrived.
fn names_in(dir: Option<&[u8]>, paths: &[Vec<u8>]) -> Vec<Name> {
    let paths = Vec::from_iter(paths.iter().map(|path| {
        Vec::from_iter(path.split(|&byte| byte == b'/').filter(|step| !matches!(*step, b"" | b".")))
    }));
    let ends_here = |above: &[&[u8]]| match above.split_last() {
        Some((&last, rest)) => Some(last) == dir && !rest.contains(&last),
        // It ends where it starts, which is here unless another path is passing through.
        None => paths.iter().all(|path| path.len() == 1),
    };
    let last_names = paths.iter().filter_map(|path| path.split_last()).filter(|(_, above)| ends_here(above));
    last_names.filter_map(|(name, _)| Name::new(name).filter(Name::is_entry)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_looked_up_in_no_directory_that_its_path_only_passes_through() {
        let names = |dir: &str, paths: &[&str]| {
            let paths = Vec::from_iter(paths.iter().map(|path| path.as_bytes().to_vec()));
            Vec::from_iter(names_in(Some(dir.as_bytes()), &paths).iter().map(Name::to_string)).join(" ")
        };
        assert_eq!(["a", "b"].map(|dir| names(dir, &["/a/b/.//f/"])), ["", "f"]);
        assert_eq!(["here", "a", "b"].map(|dir| names(dir, &["f", "a/b/g"])), ["", "", "g"]);
        assert_eq!(names("here", &["f", "./g"]), "f g");
        assert_eq!(names("a", &["a/f", "a/g"]), "f g");
        assert_eq!([names("a", &["a/a/f"]), names("a", &["a/.."]), names("a", &[""])], ["", "", ""]);
    }
}
