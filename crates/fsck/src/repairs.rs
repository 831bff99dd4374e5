//! What makes the tree safe to use again, after an override has taken one shard back.
//!
//! No repair frees an inode, or takes away the only way to one. Some reveal the need for others, so they come in rounds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use deputy_proto::{Charge, Ino, Kind, Name, Place, ShardId, Target};
use deputy_shard::Repair;

use crate::inspection::{Instance, Link};
use crate::{Entry, Inspection, Summary};

/// What the name of a directory for nameless inodes begins with. A number follows.
pub const LOST_AND_FOUND: &str = "lost+found.";
/// Each repair must fit in one call and one entry of the log.
const NAMELESS_PER_DIR: usize = 32_768;
const MAX_ENTRIES_BYTES: usize = 768 << 10;

/// One round.
#[derive(Debug, Default, PartialEq)]
pub struct Plan {
    /// Each with the shard that is to make it.
    pub repairs: Vec<(ShardId, Repair)>,
    /// The suspects that were on the move, and need another look.
    pub unsettled: BTreeSet<Ino>,
}

impl Plan {
    /// Gives each new `lost+found` a name that is not `taken` in the root. Those must have been listed before the snapshots, so
    /// that a repair which is repeated has the same name again.
    pub fn avoid_names(&mut self, mut taken: BTreeSet<Name>) {
        for (_, repair) in &mut self.repairs {
            if let Repair::Gather { name, nameless } = repair {
                let mut names = (nameless[0].ino.0..).map(name_for_the_lost);
                *name = names.find(|name| taken.insert(name.clone())).expect("only so many are taken");
            }
        }
    }
}

fn name_for_the_lost(number: u64) -> Name {
    Name::new(format!("{LOST_AND_FOUND}{number}").as_bytes()).expect("it is short")
}

/// `shards` has each shard's reports, both of one snapshot.
pub fn plan(suspects: &BTreeSet<Ino>, shards: &[(&Summary, &Inspection)]) -> Plan {
    let links = || shards.iter().flat_map(|(_, it)| &it.links);
    let (mut copies, mut names) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for (summary, inspection) in shards {
        inspection.copies.iter().for_each(|it| copies.entry(it.ino).or_default().push((summary.shard, it)));
    }
    links().for_each(|it| names.entry(it.entry.ino).or_default().push(&it.entry));
    // A file with names under different quotas goes by the innermost, so that no two rounds undo each other.
    let mut by_depth = Vec::from_iter(links());
    by_depth.sort_by_key(|it| (it.charge.tops().len(), &it.charge));
    let charges = BTreeMap::from_iter(by_depth.into_iter().map(|it| (it.entry.ino, &it.charge)));
    let homes = BTreeMap::from_iter(shards.iter().flat_map(|(it, _)| &it.forwards).copied());
    let kept = names_to_keep(links(), |dir| copies.get(&dir)?[0].1.parent);
    let is_unsettled = |ino| shards.iter().any(|(it, _)| it.unsettled.contains(&ino));
    let is_any_moving = shards.iter().any(|(it, _)| !it.unsettled.is_empty());

    let (mut plan, mut nameless) = (Plan::default(), Vec::new());
    for &ino in suspects {
        // Moves that are under way can feign a cycle.
        if is_unsettled(ino) || is_any_moving && kept.get(&ino) == Some(&None) && names.contains_key(&ino) {
            plan.unsettled.insert(ino);
            continue;
        }
        let home = homes.get(&ino).copied().unwrap_or(ino.origin());
        let names = names.get(&ino).map_or(&[][..], Vec::as_slice);
        // Such a name would be counted twice.
        let awaits_merger = names.iter().any(|it| copies.get(&it.dir).is_some_and(|it| it.len() > 1));
        let instances = copies.get(&ino).map_or(&[][..], Vec::as_slice);
        match *instances {
            ref several @ [_, _, ..] => plan.repairs.extend(merge(several, home)),
            [(shard, _)] if shard != home => {
                plan.repairs.push((ino.origin(), Repair::Forward { dir: ino, home: shard }))
            }
            _ if awaits_merger => {}
            [] => plan.repairs.extend(names.first().map(|&&Entry { kind, dir: parent, .. }| {
                (home, Repair::Blank { ino, kind, names: names.len() as u32, parent })
            })),
            [(_, &Instance { kind, nlink: 1.., .. })] if names.is_empty() && ino != Ino::ROOT => {
                nameless.push(Target { ino, kind })
            }
            [(shard, &Instance { parent: None, nlink: from, .. })] => {
                let to = names.len() as u32;
                plan.repairs.extend((from < to).then_some((shard, Repair::Links { ino, from, to })));
            }
            [(shard, &Instance { parent: Some(from), nlink, .. })] => {
                let Some(&kept) = kept.get(&ino) else { continue };
                let to = kept.map_or(Ino::ROOT, |it| it.dir);
                let is_wrong = if nlink == 0 { kept.is_some() } else { from != to };
                if is_wrong {
                    plan.repairs.push((shard, Repair::Parent { dir: ino, from, to }));
                }
                for spare in names.iter().filter(|&&it| Some(it) != kept) {
                    let (place, from) = (Place { dir: spare.dir, name: spare.name.clone() }, target(spare));
                    let shard = homes.get(&spare.dir).copied().unwrap_or(spare.dir.origin());
                    plan.repairs.push((shard, Repair::Entry { place, from: Some(from), to: None }));
                }
            }
        }
        if let [(shard, instance)] = *instances {
            let to = charges.get(&ino).copied().unwrap_or(&instance.charge);
            plan.repairs.extend(recharge(shard, instance, to, shard != home));
        }
    }
    for nameless in nameless.chunks(NAMELESS_PER_DIR) {
        // The same suspects give the same name, so a repeated repair does nothing.
        let name = name_for_the_lost(nameless[0].ino.0);
        plan.repairs.push((Ino::ROOT.origin(), Repair::Gather { name, nameless: nameless.to_vec() }));
    }
    plan
}

/// For an inode on `shard`. If it has left its origin, the forward there has its charge too, unless that `is_forward_new`.
fn recharge(
    shard: ShardId,
    instance: &Instance,
    to: &Charge,
    is_forward_new: bool,
) -> Vec<(ShardId, Repair)> {
    let &Instance { ino, charge: ref from, .. } = instance;
    let mut shards = BTreeSet::from_iter([shard, ino.origin()].into_iter().filter(|_| from != to));
    shards.extend((is_forward_new && !to.tops().is_empty()).then_some(ino.origin()));
    shards.into_iter().map(|it| (it, Repair::Charge { ino, from: from.clone(), to: to.clone() })).collect()
}

/// One name for each directory, by which it can still be reached from the root if it could. The one in its parent is preferred.
/// What is cut off from the root becomes a tree too. Its top keeps no name.
fn names_to_keep<'a>(
    links: impl Iterator<Item = &'a Link>,
    parent_of_suspect: impl Fn(Ino) -> Option<Ino>,
) -> BTreeMap<Ino, Option<&'a Entry>> {
    let (mut below, mut above) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (top, entry) in
        links.filter_map(|it| Some((it.below?, &it.entry))).filter(|it| it.1.kind == Kind::Dir)
    {
        below.entry(top).or_default().push(entry);
        above.insert(entry.ino, top);
    }
    let (mut kept, mut tops) = (BTreeMap::new(), vec![Ino::ROOT]);
    while let Some(&top) = tops.last() {
        let (mut ahead, mut reached) = (VecDeque::new(), Some(top));
        while let Some(dir) = reached {
            for entry in below.remove(&dir).unwrap_or_default() {
                match parent_of_suspect(entry.ino).is_none_or(|parent| parent == entry.dir) {
                    true => ahead.push_front(entry),
                    false => ahead.push_back(entry),
                }
            }
            let is_new = |it: &&Entry| it.ino != top && !kept.contains_key(&it.ino);
            let next = std::iter::from_fn(|| ahead.pop_front()).find(is_new);
            kept.extend(next.map(|it| (it.ino, Some(it))));
            reached = next.map(|it| it.ino);
        }
        let Some(&unreached) = below.keys().next() else { break };
        tops.push(top_above(unreached, &above, |dir| parent_of_suspect(dir).is_some()));
    }
    tops.into_iter().skip(1).for_each(|top| _ = kept.entry(top).or_default());
    kept
}

/// The directory above `dir` that has no name, or else one of the cycle above it. Only a suspect can lose its name.
fn top_above(mut dir: Ino, above: &BTreeMap<Ino, Ino>, is_suspect: impl Fn(Ino) -> bool) -> Ino {
    let mut visits = BTreeMap::new();
    while let Some(&up) = above.get(&dir) {
        match *visits.entry(dir).and_modify(|count| *count += 1).or_insert(1) {
            2 if is_suspect(dir) => break,
            3 => break,
            _ => dir = up,
        }
    }
    dir
}

/// For a directory whose origin has forgotten that it left. The copy that has left gets the other's entries, and then stands alone.
fn merge(copies: &[(ShardId, &Instance)], noted_home: ShardId) -> Vec<(ShardId, Repair)> {
    let dir = copies[0].1.ino;
    let mut copies = copies.to_vec();
    copies.sort_by_key(|&(shard, it)| (it.nlink == 0, shard == dir.origin(), shard != noted_home));
    let ((home, staying), (shard, going)) = (copies[0], copies[1]);
    let present = BTreeMap::from_iter(staying.entries.iter().map(|it| (&it.name, it.ino)));
    let subdirs =
        BTreeSet::from_iter(staying.entries.iter().filter(|it| it.kind == Kind::Dir).map(|it| it.ino));
    let addition = |entry: &Entry| {
        let choices = [entry.name.clone(), entry.name.with_number(entry.ino.0)];
        if subdirs.contains(&entry.ino) || choices.iter().any(|name| present.get(name) == Some(&entry.ino)) {
            return None;
        }
        // If both are taken, the shard declines, and both copies stay.
        let [own, numbered] = choices;
        let name = if present.contains_key(&own) { numbered } else { own };
        Some((home, Repair::Entry { place: Place { dir, name }, from: None, to: Some(target(entry)) }))
    };
    let additions = Vec::from_iter(going.entries.iter().filter_map(addition));
    if !additions.is_empty() {
        return additions;
    }
    let (mut repairs, mut entries, mut bytes) = (Vec::new(), Vec::new(), 0);
    for entry in &going.entries {
        bytes += entry.name.len() + size_of::<Target>();
        entries.push((entry.name.clone(), target(entry)));
        if bytes >= MAX_ENTRIES_BYTES {
            repairs.push((shard, Repair::Shed { dir, entries: std::mem::take(&mut entries) }));
            bytes = 0;
        }
    }
    repairs.push((shard, Repair::Yield { dir, home, entries }));
    repairs
}

fn target(&Entry { ino, kind, .. }: &Entry) -> Target {
    Target { ino, kind }
}
