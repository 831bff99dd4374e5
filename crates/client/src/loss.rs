//! What happens when a session ends against this client's will: what was lost, and what that damages.

use deputy_namespace::{Effect, effects};
use deputy_proto::probe::{self, Bug, Witness};
use deputy_proto::{Ino, Place, Record, Seq, ShardId};
use rustc_hash::FxHashSet;

use crate::damage::Mark;
use crate::lineage::printable;
use crate::link::Link;
use crate::session::Session;
use crate::stream::Stream;
use crate::{Client, Event, Loss};

/// How many lost paths an eviction names.
const PATHS_NAMED: usize = 50;

/// What the unsaved end of one stream held.
#[derive(Default)]
struct Lost {
    /// The names that were changed.
    places: Vec<Place>,
    /// The inodes that those names pointed to, or were to.
    named: Vec<Ino>,
    /// Those of them that were new.
    born: FxHashSet<Ino>,
    /// The inodes whose attributes or contents were changed.
    updated: Vec<Ino>,
    /// The directories of the files among those; `None` for a file whose directories are not known.
    parents: Vec<Option<Ino>>,
    /// The directories among the updated inodes.
    dirs: Vec<Ino>,
    records: u64,
}

impl Lost {
    fn from(stream: Stream) -> Lost {
        let mut lost = Lost::default();
        if stream.last_work > stream.saved {
            let unrecorded = stream.open.modified.clone();
            for (records, summary) in stream.into_unsaved() {
                records.iter().for_each(|record| lost.add_record(record));
                lost.parents.extend(summary.parents);
                lost.dirs.extend(summary.dirs);
            }
            lost.updated.extend(unrecorded);
            lost.records = lost.records.max(lost.updated.len() as u64);
        }
        lost
    }

    /// A transaction is not among the losses: its caller is still waiting, or it is safe elsewhere.
    fn add_record(&mut self, record: &Record) {
        match record {
            Record::Create { place, target, .. } => {
                self.places.push(place.clone());
                self.named.push(target.ino);
                self.born.insert(target.ino);
            }
            Record::Update { ino, .. } => self.updated.push(*ino),
            Record::Change(change) => effects(change).for_each(|effect| match effect {
                Effect::Entry { place, .. } => self.places.push(place.clone()),
                _ => self.named.push(effect.subject()),
            }),
            _ => return,
        }
        self.records += 1;
    }

    fn inodes(&self) -> impl Iterator<Item = Ino> {
        self.named.iter().chain(&self.updated).copied()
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
        probe::witness(|| Witness::Left { shard });
        saved.into_iter().for_each(|saved| self.note_saved(shard, saved));
        let session = self.session_mut(shard);
        let mut link = std::mem::replace(&mut session.link, Link::new(Default::default()));
        link.reset();
        let stream = std::mem::replace(session, Session::over(link)).stream;
        let was_waiting_for_store = stream.oldest_upload().is_some();
        let lost = Lost::from(stream);
        let (records, paths) = (lost.records, self.name_losses(&lost));
        if !self.is_closing || records > 0 {
            self.counters.evictions += 1;
            self.events.push_back(Event::Evicted { shard, lost_records: records, paths: paths.clone() });
        }

        let mut failed: FxHashSet<Ino> = lost.inodes().collect();
        for (&ino, file) in self.handles.files.iter_mut().filter(|(ino, _)| ino.origin() == shard) {
            file.on_session_end();
            if file.lockers.drain(..).any(|(_, is_held)| is_held) {
                failed.insert(ino);
            }
        }
        if !probe::planted(Bug::SwallowError) {
            for descriptor in self.handles.iter_mut() {
                let cached = self.nodes.get(&descriptor.ino).and_then(|node| node.parent);
                descriptor.last_dir = cached.or(descriptor.last_dir);
                descriptor.has_lost |= !descriptor.is_dir && failed.contains(&descriptor.ino);
            }
            if records > 0 {
                probe::reached("lost unsaved changes");
                let (at, is_certain) = (self.now.wall, saved.is_some());
                self.mark_damage(
                    &lost,
                    Loss { shard, at, records, paths, is_certain, was_waiting_for_store },
                );
            }
        }

        let held: Vec<Ino> =
            self.nodes.iter().filter(|(_, node)| node.home == shard).map(|(&ino, _)| ino).collect();
        held.into_iter().for_each(|ino| self.discard(ino));
        self.asks.retain(|_, ask| ask.shard != shard);
        self.handovers.retain(|handover| handover.shard != shard);
        self.inquiries.retain(|(of, ..)| *of != shard);
        self.unlocks.on_session_end(shard);
        self.waiting.iter_mut().for_each(|op| op.on_session_end(shard, saved));
    }

    fn mark_damage(&mut self, lost: &Lost, loss: Loss) {
        let mut remains: FxHashSet<Ino> = lost.updated.iter().copied().collect();
        lost.inodes().for_each(|ino| self.damage.mark(ino, Mark::Damaged));
        for place in &lost.places {
            if self.lineage.is_shared(place.dir) {
                self.damage.mark_name(place);
            }
            remains.insert(place.dir);
        }
        if lost.parents.contains(&None) {
            self.damage.mark_everything(Mark::Damaged);
        }
        let parents = || lost.parents.iter().flatten().copied();
        remains.extend(parents().filter(|&dir| !self.lineage.is_shared(dir)));

        let mut traced = FxHashSet::from_iter([Ino::ROOT]);
        for dir in lost.places.iter().map(|place| place.dir).chain(parents()) {
            self.damage.mark_hole(dir);
            self.mark_dir(dir, Mark::Damaged);
            self.mark_above(dir, &mut traced);
        }
        lost.dirs.iter().for_each(|&dir| self.mark_above(dir, &mut traced));
        self.mark_dir(Ino::ROOT, Mark::Above);
        // Where a lost change has put a directory, it is not.
        lost.named.iter().for_each(|&ino| self.lineage.forget(ino));
        self.damage.add(loss, remains.difference(&lost.born).copied());
    }

    fn mark_dir(&mut self, dir: Ino, mark: Mark) {
        self.damage.mark(dir, if self.lineage.is_shared(dir) { Mark::Shared } else { mark });
    }

    fn mark_above(&mut self, mut dir: Ino, traced: &mut FxHashSet<Ino>) {
        while traced.insert(dir) {
            let Some(parent) = self.parent_of(dir) else {
                probe::reached("lost work whose ancestors are not known");
                return self.damage.mark_everything(Mark::Above);
            };
            self.mark_dir(parent, Mark::Above);
            dir = parent;
        }
    }

    fn name_losses(&self, lost: &Lost) -> Vec<String> {
        let (mut places, mut inodes) = (FxHashSet::default(), lost.born.clone());
        let named = lost.places.iter().filter(|place| places.insert((place.dir, &place.name)));
        let named = named.map(|place| format!("{}/{}", self.path_of(place.dir), printable(&place.name)));
        let updated = lost.updated.iter().filter(|&&ino| inodes.insert(ino)).map(|&ino| self.path_of(ino));
        named.chain(updated).take(PATHS_NAMED).collect()
    }
}
