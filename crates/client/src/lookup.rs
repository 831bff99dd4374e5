//! The calls that only look.

use std::time::Duration;

use deputy_proto::probe;
use deputy_proto::{Glimpse, Ino, Intent, Kind, Mode, Place, Target};

use crate::node::Body;
use crate::waiting::{Context, Step, Stop};
use crate::{Client, Done, Found, FsError, Listing, Stat};

/// How often a lookup starts over because the inode that it found has gone in the meantime.
const MAX_RESTARTS: u32 = 16;

impl Client {
    pub(crate) fn lookup(&mut self, cx: &mut Context, place: &Place) -> Step<Done> {
        let cached = self.cached_entry(place, Mode::Read)?;
        let (entry, child) = match (cached, cx.glimpse(place.dir)) {
            (Some(entry), _) => (entry, None),
            (None, Some(glimpse)) if glimpse.attr.kind != Kind::Dir => return Err(FsError::NotDir.into()),
            (None, Some(glimpse)) => (glimpse.entries.get(&place.name), glimpse.child),
            (None, None) => {
                let creating = self.habits.guess(place, self.now.instant);
                return Err(self.request(
                    cx,
                    place.dir,
                    Intent::Lookup { name: place.name.clone(), creating },
                ));
            }
        };
        let Some(Target { ino, kind }) = entry else {
            let ttl = if cached.is_some() { self.expose_name(place, None) } else { Duration::ZERO };
            return Ok(Done::Absent { ttl });
        };
        self.note_place(place, Target { ino, kind });
        self.read_ahead.on_found(place.dir, ino);
        let stat = match child.filter(|_| !self.nodes.contains_key(&ino)) {
            Some(attr) => Stat { ino, attr, ttl: Duration::ZERO, version: self.fresh_number() },
            None => match self.stat(cx, ino) {
                Err(Stop::Failed(FsError::Stale)) if cx.retries < MAX_RESTARTS => {
                    probe::reached("restarted a lookup");
                    cx.retries += 1;
                    cx.answers.clear();
                    return self.lookup(cx, place);
                }
                stat => stat?,
            },
        };
        if cached.is_none() {
            return Ok(Done::Found(Found { stat, ttl: Duration::ZERO }));
        }
        if let Some(node) = self.nodes.get_mut(&ino) {
            node.parent = Some(place.dir);
        }
        Ok(Done::Found(Found { stat, ttl: self.expose_name(place, Some(kind)) }))
    }

    pub(crate) fn stat(&mut self, cx: &mut Context, ino: Ino) -> Step<Stat> {
        let (now, node) = (self.now.instant, self.usable(ino)?);
        if node.as_ref().is_some_and(|node| node.whole.is_some()) {
            return Ok(self.expose_attr(ino));
        }
        // Any right on a directory fixes all of its attributes but the times and the link count.
        let changing = node.filter(|node| node.dir().is_some_and(|dir| now < dir.changing_until));
        let attr = match (cx.glimpse(ino), changing.map(|node| node.attr)) {
            (Some(glimpse), _) if !glimpse.is_changing => glimpse.attr,
            (Some(&Glimpse { attr, .. }), _) | (None, Some(attr)) => self.at_present(attr),
            (None, None) => return Err(self.request(cx, ino, Intent::Stat)),
        };
        Ok(Stat { ino, attr, ttl: Duration::ZERO, version: self.fresh_number() })
    }

    pub(crate) fn list(&mut self, cx: &mut Context, ino: Ino) -> Step<Done> {
        let node = self.usable(ino)?;
        let dirty = node.as_ref().map(|node| (node.home, node.dirty));
        if let Some(node) = node.filter(|node| node.whole.is_some()) {
            let parent = node.parent.unwrap_or(ino);
            let dir = node.dir_mut().ok_or(FsError::NotDir)?;
            dir.was_listed = true;
            let entries = dir.entries.clone();
            self.read_ahead.on_listed(ino, entries.len());
            return Ok(Done::Listing(Listing { parent, entries }));
        }
        match cx.glimpse(ino) {
            Some(glimpse) if glimpse.attr.kind != Kind::Dir => Err(FsError::NotDir.into()),
            Some(glimpse) => {
                self.read_ahead.on_glimpsed(ino, glimpse.entries.len());
                Ok(Done::Listing(Listing { parent: glimpse.parent, entries: glimpse.entries.clone() }))
            }
            None => {
                // The shard collects marks from the other writers. This client's own part is to wait.
                cx.floor = cx.floor.or(dirty);
                if let Some((shard, seq)) = cx.floor {
                    self.need_saved(shard, seq)?;
                }
                Err(self.request(cx, ino, Intent::List))
            }
        }
    }

    pub(crate) fn read_link(&mut self, cx: &mut Context, ino: Ino) -> Step<Done> {
        match &self.need_whole(cx, ino, Mode::Read)?.body {
            Body::Symlink(link) => Ok(Done::Link(bytes::Bytes::clone(link))),
            _ => Err(FsError::Invalid.into()),
        }
    }
}
