//! What happens when a session ends against this client's will, and who still has to be told.

use deputy_namespace::{Effect, effects};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Place, Record, Seq, ShardId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::link::Link;
use crate::session::Session;
use crate::stream::Stream;
use crate::{Author, Client, Event};

/// How many lost paths an eviction names.
const PATHS_NAMED: usize = 20;
/// With more inodes than this still to report on, they are forgotten in favour of failing every `fsync` once.
const MAX_LOSSES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Losses {
    /// Who has yet to hear from an `fsync` on each inode.
    inodes: FxHashMap<Ino, Audience>,
    /// Directories that lost entries, and take no more changes until somebody has been told.
    refusing: FxHashSet<Ino>,
    /// Who has yet to hear from a `syncfs`.
    overall: Audience,
    /// Who lost something in a directory that cannot be named. Until they hear from a `syncfs`, each
    /// directory tells them once.
    unplaced: Audience,
    told_unplaced: FxHashSet<(Ino, Author)>,
    has_overflowed: bool,
}

/// The next caller, whoever that is, and each author of what was lost.
#[derive(Default)]
struct Audience {
    anyone: bool,
    authors: Vec<Author>,
}

impl Audience {
    fn add(&mut self, authors: &[Author]) {
        self.anyone = true;
        self.authors.extend(authors);
        self.authors.sort_unstable();
        self.authors.dedup();
    }

    fn includes(&self, author: Author) -> bool {
        self.anyone || self.authors.contains(&author)
    }

    /// Whether `author` is to be told. Each is told once.
    fn tell(&mut self, author: Author) -> bool {
        let is_included = self.includes(author);
        self.anyone = false;
        self.authors.retain(|&other| other != author);
        is_included
    }
}

impl Losses {
    pub(crate) fn refuses(&self, dir: Ino) -> bool {
        !self.refusing.is_empty() && self.refusing.contains(&dir)
    }

    /// Whether this `fsync` must fail.
    pub(crate) fn report(&mut self, ino: Ino, is_dir: bool, author: Author) -> bool {
        self.refusing.remove(&ino);
        let is_owed = self.inodes.get_mut(&ino).is_some_and(|audience| audience.tell(author));
        if self.inodes.get(&ino).is_some_and(|audience| audience.authors.is_empty()) {
            self.inodes.remove(&ino);
        }
        let may_be_owed = (is_dir || self.has_overflowed) && self.unplaced.includes(author);
        is_owed | (may_be_owed && self.told_unplaced.insert((ino, author)))
    }

    /// Whether this `syncfs` must fail.
    pub(crate) fn report_all(&mut self, author: Author) -> bool {
        self.refusing.clear();
        self.unplaced.tell(author);
        if self.unplaced.authors.is_empty() {
            (self.told_unplaced, self.has_overflowed) = (FxHashSet::default(), false);
        }
        self.overall.tell(author)
    }

    fn add(&mut self, lost: &Lost) {
        if self.inodes.len() > MAX_LOSSES {
            self.inodes.drain().for_each(|(_, audience)| self.unplaced.add(&audience.authors));
            self.has_overflowed = true;
        }
        for (&ino, authors) in &lost.inodes {
            self.inodes.entry(ino).or_default().add(authors);
        }
        self.refusing.extend(lost.places.iter().map(|place| place.dir));
        self.overall.add(&lost.authors);
        if lost.has_unplaced {
            self.unplaced.add(&lost.authors);
            self.told_unplaced.clear();
        }
    }
}

/// What the unsaved end of one stream held.
#[derive(Default)]
struct Lost {
    /// Each inode that an `fsync` must report on, and who was at work in the batches that touched it.
    inodes: FxHashMap<Ino, Vec<Author>>,
    places: Vec<Place>,
    updated: Vec<Ino>,
    authors: Vec<Author>,
    has_unplaced: bool,
    records: u64,
}

impl Lost {
    fn from(stream: Stream) -> Lost {
        let mut lost = Lost { updated: stream.open.modified.clone(), ..Lost::default() };
        let mut unrecorded = Some(stream.open.modified.clone());
        let mut batches = stream.into_unsaved().peekable();
        while let Some((records, summary)) = batches.next() {
            let mut touched: Vec<Ino> = summary.parents.iter().flatten().copied().collect();
            touched.extend(unrecorded.take_if(|_| batches.peek().is_none()).into_iter().flatten());
            records.iter().for_each(|record| lost.add_record(record, &mut touched));
            for ino in touched {
                let authors = lost.inodes.entry(ino).or_default();
                summary
                    .authors
                    .iter()
                    .for_each(|author| authors.extend((!authors.contains(author)).then_some(author)));
            }
            lost.has_unplaced |= summary.parents.contains(&None);
            lost.authors.extend(summary.authors);
        }
        lost.records = lost.records.max(lost.updated.len() as u64);
        lost
    }

    /// A transaction is not among the losses: its caller is still waiting, or it is safe elsewhere.
    fn add_record(&mut self, record: &Record, touched: &mut Vec<Ino>) {
        match record {
            Record::Create { place, target, .. } => {
                touched.extend([place.dir, target.ino]);
                self.places.push(place.clone());
            }
            Record::Update { ino, .. } => {
                touched.push(*ino);
                self.updated.push(*ino);
            }
            Record::Change(change) => {
                for effect in effects(change) {
                    touched.push(effect.subject());
                    if let Effect::Entry { place, .. } = effect {
                        self.places.push(place.clone());
                    }
                }
            }
            _ => return,
        }
        self.records += 1;
    }
}

impl Client {
    /// The shard has ended the session, with `saved` as its final watermark if it still knows.
    pub(crate) fn end_session(&mut self, shard: ShardId, saved: Option<Seq>) {
        if !self.is_closing {
            self.say_goodbye(shard);
        }
        self.start_over(shard, saved);
    }

    /// Stops using a session. If the shard has not ended it, its lease runs out there in due course.
    pub(crate) fn start_over(&mut self, shard: ShardId, saved: Option<Seq>) {
        saved.into_iter().for_each(|saved| self.note_saved(shard, saved));
        let session = self.session_mut(shard);
        let mut link = std::mem::replace(&mut session.link, Link::new(Default::default()));
        link.reset();
        let lost = Lost::from(std::mem::replace(session, Session::over(link)).stream);
        if !self.is_closing || !lost.authors.is_empty() {
            let paths = self.name_losses(&lost);
            self.counters.evictions += 1;
            self.events.push_back(Event::Evicted { shard, lost_records: lost.records, paths });
        }

        let mut unlocked = FxHashSet::default();
        for (&ino, file) in self.handles.files.iter_mut().filter(|(ino, _)| ino.origin() == shard) {
            file.is_pinned = false;
            if file.lockers.drain(..).any(|(_, is_held)| is_held) {
                unlocked.insert(ino);
            }
        }
        if !probe::planted(Bug::SwallowError) {
            for descriptor in self.handles.iter_mut() {
                descriptor.has_lost |=
                    lost.inodes.contains_key(&descriptor.ino) || unlocked.contains(&descriptor.ino);
            }
            if !lost.authors.is_empty() {
                probe::reached("lost unsaved changes");
                self.losses.add(&lost);
            }
        }

        let held: Vec<Ino> =
            self.nodes.iter().filter(|(_, node)| node.home == shard).map(|(&ino, _)| ino).collect();
        held.into_iter().for_each(|ino| self.discard(ino));
        self.asks.retain(|_, ask| ask.shard != shard);
        self.handovers.retain(|handover| handover.shard != shard);
        self.waiting.iter_mut().for_each(|op| op.on_session_end(shard, saved));
    }

    fn name_losses(&self, lost: &Lost) -> Vec<String> {
        let places = lost.places.iter().map(|place| format!("{}/{}", self.path_of(place.dir), place.name));
        let mut paths: Vec<String> =
            places.chain(lost.updated.iter().map(|&ino| self.path_of(ino))).take(PATHS_NAMED).collect();
        paths.dedup();
        paths
    }

    /// As much of an inode's path as the cache knows.
    fn path_of(&self, mut ino: Ino) -> String {
        let mut path = String::new();
        while ino != Ino::ROOT && path.len() < deputy_proto::MAX_LINK_BYTES {
            let parent = self.nodes.get(&ino).and_then(|node| node.parent);
            let entries = parent.and_then(|parent| self.nodes.get(&parent)?.dir()).map(|dir| &dir.entries);
            let name = entries.and_then(|entries| entries.iter().find(|(_, target)| target.ino == ino));
            let (Some(parent), Some((name, _))) = (parent, name) else {
                return format!("<inode {ino}>{path}");
            };
            (path, ino) = (format!("/{}{path}", name.escape_ascii()), parent);
        }
        path
    }
}
