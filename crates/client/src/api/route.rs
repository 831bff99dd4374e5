//! A path of directories that a call must still be able to follow.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use deputy_proto::{Ino, Place, ShardId};
use smallvec::SmallVec;

/// The names that have led a [`Caller`](crate::Caller) from the top of a tree down to a directory.
///
/// A call with a route fails as [`Stale`](crate::FsError::Stale) if one of those names no longer belongs to its directory, and as
/// [`Denied`](crate::FsError::Denied) if the caller may not search a directory that has one. That is checked under rights, in the
/// attempt that carries the call out. So a command that works by inode numbers does only what it could do by path at that moment.
///
/// A route remembers when it was last checked, so its length costs nothing. Use it with one client, and for one caller.
#[derive(Clone, Default)]
pub struct Route(Option<Arc<Hop>>);

/// The last name of a route.
pub(crate) struct Hop {
    above: Route,
    pub(crate) place: Place,
    pub(crate) dir: Ino,
    checked: Mutex<Checked>,
}

/// What the last check of a route has rested on.
#[derive(Clone, Default)]
pub(crate) struct Checked {
    /// The cache's count of changes to directories on routes.
    pub(crate) epoch: Option<u64>,
    /// The homes of its directories.
    pub(crate) shards: SmallVec<[ShardId; 8]>,
    /// Shows the cache that the permissions of the directory with its last name still matter.
    pub(crate) _searched: Option<Arc<()>>,
}

impl Route {
    /// Goes on to the directory `dir` at `place`. That must be in the directory where this route ends, if it has any name.
    pub fn down(&self, place: Place, dir: Ino) -> Route {
        debug_assert!(self.end().is_none_or(|end| end == place.dir));
        Route(Some(Arc::new(Hop { above: self.clone(), place, dir, checked: Mutex::default() })))
    }

    /// The same without its last name.
    pub fn up(&self) -> Route {
        self.0.as_ref().map(|hop| hop.above.clone()).unwrap_or_default()
    }

    pub fn end(&self) -> Option<Ino> {
        self.0.as_ref().map(|hop| hop.dir)
    }

    /// Its names, each with its directory, last first.
    pub fn names(&self) -> impl Iterator<Item = (&Place, Ino)> {
        self.hops().map(|hop| (&hop.place, hop.dir))
    }

    pub(crate) fn hops(&self) -> impl Iterator<Item = &Hop> {
        std::iter::successors(self.0.as_deref(), |hop| hop.above.0.as_deref())
    }
}

impl Hop {
    pub(crate) fn checked(&self) -> MutexGuard<'_, Checked> {
        self.checked.lock().expect("nothing panics under it")
    }
}

/// A long route would overflow the stack if each hop dropped the next.
impl Drop for Hop {
    fn drop(&mut self) {
        let mut above = self.above.0.take();
        while let Some(mut hop) = above.and_then(Arc::into_inner) {
            above = hop.above.0.take();
        }
    }
}

impl PartialEq for Route {
    fn eq(&self, other: &Route) -> bool {
        self.names().eq(other.names())
    }
}

impl Eq for Route {}

impl fmt::Debug for Route {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.names()).finish()
    }
}
