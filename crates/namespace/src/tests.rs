//! Packed trees against plain ones, which keep every inode whole.

use std::cell::Cell;

use bytes::Bytes;
use deputy_proto::{
    Change, Edit, Edits, Extent, Ino, Kind, MAX_FILE_BYTES, Name, PackId, Place, Removal, Seq, SessionId,
    Settings, ShardId, Target, Timestamp, Usage, decode, encode,
};
use fastrand::Rng;

use crate::{Access, InodeRef, InvalidChange, Namespace, Scope};

thread_local!(pub(crate) static IS_PLAIN: Cell<bool> = const { Cell::new(false) });

const NOW: i64 = 1_800_000_000_000_000_000;
const OWN: PackId = PackId { shard: ShardId(0), session: SessionId(7), batch: Seq(1 << 50) };

fn place(dir: Ino, name: impl ToString) -> Place {
    Place { dir, name: Name::new(name.to_string().as_bytes()).unwrap() }
}

fn restored(tree: &Namespace) -> Namespace {
    let mut copy = Namespace::empty(tree.shard());
    for (number, page) in tree.inode_pages() {
        assert!(copy.restore_inodes(number, decode(&encode(page)).unwrap()));
    }
    tree.birth_pages().for_each(|(number, page)| copy.restore_births(number, page.clone()));
    assert_eq!(copy.usage(), tree.usage());
    let stored_bytes: usize = tree.inode_pages().map(|page| encode(&page).len()).sum();
    assert!(stored_bytes as u64 <= tree.usage().tree_bytes);
    copy
}

/// Mostly `usual`, and otherwise of any width.
fn near(rng: &mut Rng, usual: u64) -> u64 {
    match rng.u8(..8) {
        0 => usual.wrapping_add(rng.u64(..) >> rng.u32(..64)),
        1 => usual.wrapping_sub(rng.u64(..) >> rng.u32(..64)),
        _ => usual,
    }
}

fn time(rng: &mut Rng) -> Timestamp {
    Timestamp(near(rng, NOW as u64).cast_signed())
}

fn contents(rng: &mut Rng, kind: Kind) -> (Settings, Edits) {
    let size = if kind == Kind::File { near(rng, 5000) % MAX_FILE_BYTES } else { 0 };
    let [uid, gid, perm] = [1000, 1000, 0o644].map(|usual| near(rng, usual) as u32);
    let [atime, mtime, ctime] = [(); 3].map(|()| time(rng));
    let count = if kind == Kind::File { [0, 1, 1, 1, 2][rng.usize(..5)] } else { 0 };
    let edit = |_| {
        let shard = [ShardId(near(rng, 0) as u16), PackId::SHARED][rng.usize(..2)];
        let pack = PackId { shard, session: SessionId(near(rng, 0) as u32), batch: Seq(near(rng, 0)) };
        let (offset, len) = (near(rng, 0) % 9000, near(rng, size) as u32);
        match rng.u8(..8) {
            0 => Edit::Clear { start: offset, end: offset + u64::from(len) },
            _ => Edit::Point(Extent { offset, len, pack, pack_offset: near(rng, 0) as u32 }),
        }
    };
    let edits = (0..count).map(edit).collect();
    (Settings { perm: perm as u16 & 0o7777, uid, gid, size, atime, mtime, ctime }, edits)
}

/// One change that depends only on `rng` and on what the tree shows.
fn change_at_random(tree: &mut Namespace, rng: &mut Rng) -> Result<(), InvalidChange> {
    let any_place = |rng: &mut Rng| {
        let mut found = place(Ino::ROOT, rng.u8(..24));
        while let Some(dir) = tree
            .dir(found.dir)
            .unwrap()
            .entries
            .get(&found.name)
            .filter(|it| it.kind == Kind::Dir && rng.bool())
        {
            found = place(dir.ino, rng.u8(..24));
        }
        (tree.dir(found.dir).unwrap().entries.get(&found.name), found)
    };
    let ((named, place), (other, other_place), time) = (any_place(rng), any_place(rng), time(rng));
    let removal = |target| Removal { target, retained: false };
    let change = match (named, rng.u8(..8)) {
        (None, kind) => {
            let kind = Kind::ALL.get(usize::from(kind)).copied().filter(|_| rng.bool()).unwrap_or(Kind::File);
            let number = rng.u64(2..200);
            let (target, (settings, edits)) =
                (Target { ino: Ino(near(rng, number)), kind }, contents(rng, kind));
            return tree.create(&place, target, time, &settings, &edits, &Bytes::new(), OWN);
        }
        (Some(target), 0..3) => {
            let (settings, edits) = contents(rng, target.kind);
            return tree.update(target.ino, &settings, &edits, OWN);
        }
        (Some(target), 3) => {
            let writer = [Access::NOBODY, SessionId(near(rng, 7) as u32)][rng.usize(..2)];
            assert!(tree.edit_access(target.ino, |it| *it =
                Access { writer, is_known: rng.bool(), is_remote: rng.bool() }));
            return Ok(());
        }
        (Some(target), 4) => Change::Link { place: other_place, target, time },
        (Some(target), 5) => {
            Change::Rename { from: place, to: other_place, target, replaced: other.map(removal), time }
        }
        (Some(target), _) if tree.remove_private(OWN.session, &place, removal(target), time) => return Ok(()),
        (Some(target), _) => Change::Unlink { place, removed: removal(target), time },
    };
    tree.check(&change, Scope::Local)?;
    tree.check_for_cycle(&change, Scope::Local, |_| Vec::new())?;
    tree.apply(&change, Scope::Local, OWN.session);
    if let Some(ino) = change.unlinked().filter(|&ino| tree.get(ino).unwrap().attr.nlink == 0) {
        tree.remove(ino);
    }
    Ok(())
}

fn picture(tree: &Namespace) -> Vec<String> {
    let mut lines = Vec::from_iter(tree.iter().map(|(ino, inode)| {
        assert_eq!(encode(&*inode), encode(&*tree.get(ino).unwrap()));
        let (birth, entries) = (tree.birth(ino, &inode), inode.dir());
        format!(
            "{ino} {:?} {:?} {birth:?} {entries:?} {:?}",
            inode.attr,
            inode.access,
            Vec::from_iter(inode.extents())
        )
    }));
    lines.sort();
    lines
}

#[test]
fn a_packed_tree_does_what_a_plain_one_does() {
    for seed in 0..40 {
        let [packed, plain] = [false, true].map(|is_plain| {
            IS_PLAIN.set(is_plain);
            let (mut tree, rng, mut story) =
                (Namespace::new(ShardId(0)), &mut Rng::with_seed(seed), Vec::new());
            for _ in 0..40 {
                let (snapshot, before) = (tree.clone(), picture(&tree));
                tree.take_trail();
                tree.savepoint();
                let outcomes = Vec::from_iter((0..rng.usize(..80)).map(|_| change_at_random(&mut tree, rng)));
                if rng.u8(..4) == 0 {
                    tree.roll_back();
                    assert_eq!(picture(&tree), before, "seed {seed}");
                } else {
                    tree.commit();
                }
                assert_eq!(picture(&snapshot), before, "seed {seed}");
                let (usage, trail) = (Usage { tree_bytes: 0, ..tree.usage() }, tree.take_trail());
                story.push((
                    outcomes,
                    usage,
                    trail,
                    tree.take_effects(),
                    tree.digest_of_inodes(),
                    picture(&tree),
                ));
                tree = [restored(&tree), tree].into_iter().nth(rng.usize(..2)).unwrap();
            }
            let rows = tree.iter().filter(|(_, inode)| matches!(inode, InodeRef::Row(_))).count();
            assert_eq!(rows == 0, is_plain, "seed {seed}");
            story
        });
        packed.iter().zip(&plain).for_each(|(packed, plain)| assert_eq!(packed, plain, "seed {seed}"));
    }
}

/// As `tar` leaves Linux: sixteen inodes in a directory, names of thirteen bytes, and a file every 250 µs.
fn unpacked_tree() -> (Namespace, Vec<Ino>) {
    let (mut tree, rng) = (Namespace::new(ShardId(0)), &mut Rng::with_seed(1));
    let (mut dir, mut files) = (Ino::ROOT, Vec::new());
    for nth in 0..16_000 {
        let (ino, now) = (Ino(64 + nth), Timestamp(NOW + nth as i64 * 250_000));
        let (kind, len) = if nth % 16 == 0 { (Kind::Dir, 0) } else { (Kind::File, rng.u32(1..30_000)) };
        let (ctime, mtime) = (Timestamp(now.0 + rng.i64(0..190_000)), Timestamp(NOW / 2));
        let settings =
            Settings { perm: 0o644, uid: 1000, gid: 1000, size: len.into(), atime: now, mtime, ctime };
        let extent = Extent {
            offset: 0,
            len,
            pack: PackId::shared(1, nth / 256).signed(),
            pack_offset: rng.u32(..4 << 20),
        };
        let edits = Edits::from_iter((len > 0).then_some(Edit::Point(extent)));
        let place = place(if kind == Kind::Dir { Ino::ROOT } else { dir }, format!("{nth:011}.c"));
        tree.create(&place, Target { ino, kind }, now, &settings, &edits, &Bytes::new(), OWN).unwrap();
        if kind == Kind::Dir { dir = ino } else { files.push(ino) }
    }
    (tree, files)
}

fn bytes_for_each(tree: &Namespace) -> u64 {
    tree.usage().tree_bytes / tree.usage().inodes
}

#[test]
fn an_unpacked_file_takes_about_fifty_bytes_and_nothing_is_left_when_it_goes() {
    let (mut tree, _) = unpacked_tree();
    assert!(bytes_for_each(&tree) <= 52, "{}", bytes_for_each(&tree));
    Vec::from_iter(tree.iter().map(|(ino, _)| ino)).into_iter().for_each(|ino| tree.remove(ino));
    assert_eq!(tree.usage(), Usage::default());
}

#[test]
fn rights_that_come_and_go_and_a_later_chown_of_all_cost_little() {
    let (mut tree, files) = unpacked_tree();
    let at_first = tree.usage().tree_bytes;
    for &ino in &files {
        tree.edit_access(ino, |it| *it = Access { writer: Access::NOBODY, is_known: true, is_remote: true });
    }
    assert_eq!(tree.usage().tree_bytes, at_first);
    for &ino in &files {
        let old = tree.get(ino).unwrap().attr.settings();
        let settings = Settings { uid: 0, gid: 0, ctime: Timestamp(old.ctime.0 + 86_400_000_000_000), ..old };
        tree.edit_access(ino, |it| it.writer = SessionId(9));
        tree.update(ino, &settings, &[], OWN).unwrap();
    }
    assert!(bytes_for_each(&tree) <= 60, "{}", bytes_for_each(&tree));
}

#[test]
fn a_damaged_page_is_refused_or_can_be_read() {
    let (tree, rng) = (unpacked_tree().0, &mut Rng::with_seed(2));
    let (sound, mut refused) = (encode(tree.inode_pages().max_by_key(|it| it.0).unwrap().1), 0);
    for _ in 0..5000 {
        let mut bytes = sound.clone();
        bytes[rng.usize(..sound.len())] = rng.u8(..);
        let Ok(page) = decode(&bytes) else {
            refused += 1;
            continue;
        };
        let mut tree = Namespace::empty(ShardId(0));
        assert!(tree.restore_inodes(0, page));
        assert_eq!(picture(&tree), picture(&restored(&tree)));
    }
    assert!((500..4500).contains(&refused), "{refused}");
}
