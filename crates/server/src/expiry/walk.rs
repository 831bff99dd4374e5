//! The removal of one expired tree. The client core checks at each step that the tree has not been rescued.

use std::hash::{BuildHasher, RandomState};

use deputy_client::{Caller, FsError, Route, Victim, op};
use deputy_proto::{Expiry, Ino, Kind, Name, Place, Target};
use tracing::{info, warn};

use crate::errand::Errand;

/// What stays in a directory. Of two, the later variant counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Remains {
    Nothing,
    /// The job's user could not have removed it.
    Anothers,
    /// A later walk may remove it.
    Unfinished,
}

/// A directory that the walk is in.
struct Level {
    /// It ends at that directory.
    route: Route,
    place: Place,
    dir: Ino,
    /// Last first.
    entries: Vec<(Place, Target)>,
    remains: Remains,
    /// It is in a sealed tree that is being removed, where owners don't count.
    is_doomed: bool,
}

struct Walk<'a> {
    errand: &'a Errand,
    top: Ino,
    expiry: Expiry,
    /// The first, which keeps nothing else from being removed.
    failure: Option<FsError>,
}

/// Removes as much as it can of the tree `top` at `aside`. It keeps its expiry until nothing is left to try.
pub(super) async fn remove_tree(errand: &Errand, top: Ino, aside: Place) -> Result<(), FsError> {
    let Some(expiry) = errand.ask(Caller::default(), op::ExpiryOf { dir: top }).await? else { return Ok(()) };
    let mut walk = Walk { errand, top, expiry: *expiry, failure: None };
    match walk.run(aside).await {
        // Somebody has moved it to safety. If that is only a part, the next walk removes the rest.
        Err(FsError::Stale | FsError::NotFound) => Ok(()),
        outcome => outcome.and(walk.failure.map_or(Ok(()), Err)),
    }
}

impl Walk<'_> {
    async fn run(&mut self, aside: Place) -> Result<(), FsError> {
        let mut levels = vec![self.enter(None, aside, self.top).await?];
        loop {
            let level = levels.last_mut().expect("the walk ends with the top");
            let outcome = match level.entries.pop() {
                Some((place, Target { ino, kind: Kind::Dir })) => {
                    self.enter(Some(level), place, ino).await.map(|below| levels.push(below))
                }
                Some((place, target)) => self.remove(&level.route, place, target).await,
                None => {
                    let done = levels.pop().expect("it is there");
                    let Some(above) = levels.last_mut() else { return self.finish(done).await };
                    above.remains = above.remains.max(done.remains);
                    self.leave(&above.route, done).await
                }
            };
            if let Err(error) = outcome {
                let level = levels.last_mut().expect("the walk ends with the top");
                level.remains = level.remains.max(self.classify(error)?);
            }
        }
    }

    /// What an entry's `error` leaves in its directory. Fails if the walk can't go on.
    fn classify(&mut self, error: FsError) -> Result<Remains, FsError> {
        match error {
            FsError::Stale | FsError::Lost => Err(error),
            FsError::NotFound => Ok(Remains::Nothing),
            FsError::NotPermitted => Ok(Remains::Anothers),
            FsError::NotEmpty => Ok(Remains::Unfinished),
            _ => {
                self.failure.get_or_insert(error);
                Ok(Remains::Unfinished)
            }
        }
    }

    fn caller(&self, route: &Route) -> Caller {
        Caller { uid: self.expiry.remover(), route: route.clone(), ..Caller::default() }
    }

    async fn enter(&self, above: Option<&Level>, mut place: Place, dir: Ino) -> Result<Level, FsError> {
        let (route, mut is_doomed) = above.map(|it| (it.route.clone(), it.is_doomed)).unwrap_or_default();
        let listing = self.errand.ask(self.caller(&route), op::List { dir }).await?;
        if listing.may_be_sealed && !is_doomed {
            let doom = op::Doom { place: place.clone(), dir, is_root: self.expiry.remover() == 0 };
            if let Some(aside) = self.errand.ask(self.caller(&route), doom).await? {
                (place, is_doomed) = (aside, true);
            }
        }
        if !is_doomed && !listing.entries.is_empty() && self.expiry.remover() != 0 {
            let stat = self.errand.ask(self.caller(&route), op::GetAttr { ino: dir }).await?;
            if !self.expiry.may_empty(stat.attr.uid, above.is_none()) {
                let route = route.down(place.clone(), dir);
                return Ok(Level {
                    route,
                    place,
                    dir,
                    entries: Vec::new(),
                    remains: Remains::Anothers,
                    is_doomed,
                });
            }
        }
        let entry =
            |(name, target)| (Place { dir, name: Name::new(name).expect("it is an entry's") }, target);
        let mut entries = Vec::from_iter(listing.entries.iter().map(entry));
        entries.reverse();
        Ok(Level {
            route: route.down(place.clone(), dir),
            place,
            dir,
            entries,
            remains: Remains::Nothing,
            is_doomed,
        })
    }

    async fn remove(&self, route: &Route, place: Place, target: Target) -> Result<(), FsError> {
        self.errand
            .ask(self.caller(route), op::RemoveExpired { top: self.top, place, target })
            .await
            .map(drop)
    }

    async fn leave(&self, route: &Route, level: Level) -> Result<(), FsError> {
        match level.remains {
            Remains::Nothing => {
                self.remove(route, level.place, Target { ino: level.dir, kind: Kind::Dir }).await
            }
            Remains::Anothers | Remains::Unfinished => Ok(()),
        }
    }

    async fn finish(&self, level: Level) -> Result<(), FsError> {
        let (top, route) = (self.top, level.route.clone());
        match level.remains {
            Remains::Nothing => match self.leave(&route, level).await {
                Err(FsError::NotEmpty) => Ok(()),
                outcome => outcome.inspect(|()| info!(%top, "removed a job's tree, whose time was up")),
            },
            Remains::Anothers => self.abandon(level).await,
            Remains::Unfinished => Ok(()),
        }
    }

    /// The rename ends the expiry.
    async fn abandon(&self, Level { route, place, .. }: Level) -> Result<(), FsError> {
        let (top, user) = (self.top, self.expiry.remover());
        let rename = async |name: String| {
            let to = Place { dir: place.dir, name: Name::new(name.as_bytes()).expect("it is short") };
            let rename = op::Rename { from: place.clone(), to, victim: Victim::None };
            self.errand.ask(self.caller(&route), rename).await.map(|_| name)
        };
        let name = match rename(format!(".deputy-left-{top}")).await {
            Err(FsError::Exists) => {
                rename(format!(".deputy-left-{top}-{:x}", RandomState::new().hash_one(top))).await?
            }
            outcome => outcome?,
        };
        warn!(%top, user, "a user's tree had other users' directories, which are left as {name}");
        Ok(())
    }
}
