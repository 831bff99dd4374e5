//! Keeping what a committed batch holds, if it no longer fits the tree.
//!
//! Other shards have applied their parts, and two saved changes contradict each other. So no inode that has a name here changes, and
//! nothing is removed. All that the batch makes, writes or names goes into a new directory without a name, which no client can have cached.
//! `fsck` finds that, and its repair names it and puts the link counts right.

use std::collections::BTreeMap;

use bytes::Bytes;
use deputy_namespace::{Effect, InvalidChange, Scope};
use deputy_proto::{Edit, Ino, Kind, Name, PackId, Place, Record, Settings, Target};

use super::State;

/// What has been kept of one batch.
struct Rescue {
    pack: PackId,
    dir: Ino,
    /// By the number that the batch has for each.
    made: BTreeMap<Ino, Ino>,
}

impl State {
    /// The session must end, if it has not.
    pub(super) fn rescue(&mut self, pack: PackId, records: &[Record]) {
        let Some(dir) = self.make_private_dir() else { return };
        let mut rescue = Rescue { pack, dir, made: BTreeMap::new() };
        self.moved.push(rescue.dir);
        // Only a record that could fit no tree fails.
        records.iter().for_each(|record| _ = self.rescue_record(&mut rescue, record));
        self.residents.add_stand_ins(pack, &rescue.made);
        self.bundles.add_stand_ins(pack, &rescue.made);
    }

    fn rescue_record(&mut self, rescue: &mut Rescue, record: &Record) -> Result<(), InvalidChange> {
        let (change, scope) = match record {
            Record::Create { place, target, settings, edits, link, .. } => {
                // One that has gone into doubt has spent them all.
                let session = self.sessions.get_mut(rescue.pack.session);
                session.into_iter().for_each(|it| _ = it.numbers_mut().spend(target.ino));
                let is_free = self.tree.get(target.ino).is_none() && self.tree.forward(target.ino).is_none();
                let name = &if place.is_nameless() { word(b"nameless") } else { place.name.clone() };
                return self.rescue_inode(rescue, name, *target, is_free, (settings, edits, link));
            }
            Record::Update { ino, settings, edits } => {
                let (target, name) = (Target { ino: *ino, kind: Kind::File }, word(b"written"));
                return match rescue.made.get(ino) {
                    Some(&made) => self.tree.update(made, settings, edits, rescue.pack),
                    None if edits.iter().all(|edit| edit.extent(rescue.pack).is_none()) => Ok(()),
                    None => self.rescue_inode(rescue, &name, target, false, (settings, edits, &Bytes::new())),
                };
            }
            Record::Xattrs { ino, xattrs, .. } => {
                // It is in no claim and under no quota now, and must not expire.
                let xattrs = &xattrs.clone().without_hidden();
                return rescue.made.get(ino).map_or(Ok(()), |&made| self.tree.set_xattrs(made, xattrs, true));
            }
            Record::Birth { ino, birth } => {
                return rescue.made.get(ino).map_or(Ok(()), |&made| self.tree.set_birth(made, *birth));
            }
            Record::Change(change) => (change, Scope::Local),
            Record::Part(change, portion) => (change, Scope::Spanning(*portion)),
            _ => return Ok(()),
        };
        // A file that was to get its first name would be freed with the session.
        for effect in scope.effects(change) {
            if let Effect::Linked { target, is_first: true, .. } = effect {
                self.amend(target.ino, |it| (it.attr.nlink == 0).then(|| it.attr.nlink = 1));
            }
        }
        let named = scope.effects(change).flat_map(|effect| match effect {
            Effect::Entry { place, now: Some(target), .. } => vec![(place.name.clone(), target)],
            Effect::Relocated { home, entries, .. } if home == rescue.pack.shard => entries.to_vec(),
            _ => Vec::new(),
        });
        for (name, target) in named.filter(|(_, it)| rescue.made.get(&it.ino) != Some(&it.ino)) {
            // A name that is taken is this inode's already.
            _ = self.tree.replace_entry(&rescue.place(&name, target), None, Some(target));
            self.moved.push(target.ino);
        }
        Ok(())
    }

    fn rescue_inode(
        &mut self,
        rescue: &mut Rescue,
        name: &Name,
        target: Target,
        keeps_number: bool,
        (settings, edits, link): (&Settings, &[Edit], &Bytes),
    ) -> Result<(), InvalidChange> {
        let ino = if keeps_number { Some(target.ino) } else { self.numbers.take_one() };
        let ino = ino.ok_or(InvalidChange::OutOfRange(target.ino))?;
        let place = rescue.place(name, target);
        self.tree.create(
            &place,
            Target { ino, ..target },
            settings.ctime,
            settings,
            edits,
            link,
            rescue.pack,
        )?;
        rescue.made.insert(target.ino, ino);
        Ok(())
    }
}

fn word(name: &[u8]) -> Name {
    Name::new(name).expect("it is short")
}

impl Rescue {
    fn place(&self, name: &Name, target: Target) -> Place {
        Place { dir: self.dir, name: name.with_number(target.ino.0) }
    }
}
