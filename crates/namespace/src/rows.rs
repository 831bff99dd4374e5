//! Inodes as a checkpoint has them: a page at a time, each as its difference from those before it.
//!
//! Neighbours were mostly made by one job within a moment, with one owner and mode, and their bytes lie side by side in a few packs.

use std::borrow::Cow;

use deputy_proto::{Attr, Extent, Ino, PackId, Timestamp};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::inode::{Access, Contents, Inode};

/// The same on every replica that has the same inodes.
#[derive(Serialize, Deserialize)]
pub struct Rows<'a>(
    /// Each with what its number adds to the last one's.
    Vec<(u64, Row<'a>)>,
);

#[derive(Serialize, Deserialize)]
enum Row<'a> {
    Whole(Cow<'a, Inode>),
    /// All else is as in its *model*: the last directory if it is one, and otherwise the last inode that is none.
    Alike {
        size: u32,
        ctime: i32,
        mtime: Time,
        atime: Time,
        contents: Kept<'a>,
    },
}

/// Nanoseconds since another time.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Time {
    AfterModel(i32),
    AfterCtime(i32),
}

#[derive(Serialize, Deserialize)]
enum Kept<'a> {
    Whole(Cow<'a, Contents>),
    /// All of the file is in the `nth` pack that has been seen, so far after the last file there.
    InPack {
        nth: u8,
        gap: i32,
    },
}

impl Time {
    fn of(time: Timestamp, model: Timestamp, ctime: Timestamp) -> Option<Time> {
        match (since(time, model), since(time, ctime)) {
            (Some(0), _) => Some(Time::AfterModel(0)),
            (_, Some(nanos)) => Some(Time::AfterCtime(nanos)),
            (nanos, None) => nanos.map(Time::AfterModel),
        }
    }

    fn resolve(self, model: Timestamp, ctime: Timestamp) -> Timestamp {
        match self {
            Time::AfterModel(nanos) => after(model, nanos),
            Time::AfterCtime(nanos) => after(ctime, nanos),
        }
    }
}

fn since(time: Timestamp, base: Timestamp) -> Option<i32> {
    time.0.wrapping_sub(base.0).try_into().ok()
}

fn after(base: Timestamp, nanos: i32) -> Timestamp {
    Timestamp(base.0.wrapping_add(nanos.into()))
}

/// What writer and reader both know of the rows so far.
#[derive(Default)]
struct Seen {
    /// By whether it is a directory.
    models: [Option<(Attr, Access)>; 2],
    /// Each with where its last file ends.
    packs: SmallVec<[(PackId, u32); 16]>,
}

impl Seen {
    fn note(&mut self, inode: &Inode) {
        self.models[usize::from(inode.dir().is_some())] = Some((inode.attr, inode.access));
        if let Some(Extent { pack, pack_offset, len, .. }) = inode.contents.small() {
            let end = pack_offset.wrapping_add(len);
            match self.packs.iter_mut().find(|(seen, _)| *seen == pack) {
                Some((_, last_end)) => *last_end = end,
                None => self.packs.push((pack, end)),
            }
        }
    }

    /// `None` if it is too unlike its model.
    fn difference<'a>(&self, inode: &'a Inode) -> Option<Row<'a>> {
        let (model, access) = self.models[usize::from(inode.dir().is_some())]?;
        let Attr { size, atime, mtime, ctime, .. } = inode.attr;
        if (inode.attr, inode.access) != (Attr { size, atime, mtime, ctime, ..model }, access) {
            return None;
        }
        let in_pack = inode.contents.small().filter(|it| u64::from(it.len) == size).and_then(|extent| {
            let nth = self.packs.iter().position(|&(pack, _)| pack == extent.pack)?;
            let gap = extent.pack_offset.wrapping_sub(self.packs[nth].1).cast_signed();
            Some(Kept::InPack { nth: nth.try_into().ok()?, gap })
        });
        Some(Row::Alike {
            size: size.try_into().ok()?,
            ctime: since(ctime, model.ctime)?,
            mtime: Time::of(mtime, model.mtime, ctime)?,
            atime: Time::of(atime, model.atime, ctime)?,
            contents: in_pack.unwrap_or(Kept::Whole(Cow::Borrowed(&inode.contents))),
        })
    }

    /// `None` if it refers to something that has not been seen.
    fn resolve(&self, row: Row<'_>) -> Option<Inode> {
        let (size, ctime, mtime, atime, contents) = match row {
            Row::Whole(inode) => return Some(inode.into_owned()),
            Row::Alike { size, ctime, mtime, atime, contents } => (size, ctime, mtime, atime, contents),
        };
        let contents = match contents {
            Kept::Whole(contents) => contents.into_owned(),
            Kept::InPack { nth, gap } => {
                let &(PackId { shard, session, batch }, end) = self.packs.get(usize::from(nth))?;
                Contents::Small {
                    shard,
                    session,
                    batch,
                    pack_offset: end.wrapping_add_signed(gap),
                    len: size,
                }
            }
        };
        let (model, access) = self.models[usize::from(matches!(contents, Contents::Dir(_)))]?;
        let ctime = after(model.ctime, ctime);
        let (mtime, atime) = (mtime.resolve(model.mtime, ctime), atime.resolve(model.atime, ctime));
        Some(Inode { attr: Attr { size: size.into(), atime, mtime, ctime, ..model }, access, contents })
    }
}

impl<'a> Rows<'a> {
    pub(crate) fn of(inodes: impl Iterator<Item = (Ino, &'a Inode)>) -> Rows<'a> {
        let (mut seen, mut last) = (Seen::default(), 0);
        let rows = inodes.map(|(Ino(number), inode)| {
            let row = seen.difference(inode).unwrap_or(Row::Whole(Cow::Borrowed(inode)));
            seen.note(inode);
            (number.wrapping_sub(std::mem::replace(&mut last, number)), row)
        });
        Rows(rows.collect())
    }

    /// `None` for a row that makes no sense.
    pub fn into_inodes(self) -> impl Iterator<Item = Option<(Ino, Inode)>> {
        let (mut seen, mut number) = (Seen::default(), 0u64);
        self.0.into_iter().map(move |(step, row)| {
            number = number.wrapping_add(step);
            Some((Ino(number), seen.resolve(row).inspect(|inode| seen.note(inode))?))
        })
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use deputy_proto::{Kind, Settings, decode, encode};
    use proptest::prelude::*;

    use super::*;
    use crate::inode::{entry_bytes, entry_gap_bytes};

    fn inode(kind: Kind, uid: u32, size: u64, times: [i64; 3], extent: Option<Extent>) -> Inode {
        let [atime, mtime, ctime] = times.map(Timestamp);
        let attr = Attr::new(kind, &Settings { perm: 0o644, uid, gid: uid, size, atime, mtime, ctime });
        let mut inode = Inode::new(attr, Access::default(), Ino::ROOT, &Bytes::from_static(b"target"));
        if let Some(extent) = extent.filter(|_| kind == Kind::File) {
            inode.change_extents(|extents| extents.put(extent));
        }
        inode
    }

    fn inodes() -> impl Strategy<Value = Inode> {
        let kind = prop::sample::select(vec![Kind::File, Kind::File, Kind::File, Kind::Dir, Kind::Symlink]);
        let time = prop_oneof![4 => -3..3i64, 1 => -5_000_000_000..5_000_000_000i64, 1 => any::<i64>()];
        let size = prop_oneof![4 => 1..3u64, 1 => any::<u64>()];
        let extent = (0..3u64, 1..3u32, 0..u32::MAX - 3, prop::bool::weighted(0.1)).prop_map(
            |(number, len, pack_offset, has_hole)| Extent {
                offset: has_hole.into(),
                len,
                pack: PackId::shared(1, number),
                pack_offset,
            },
        );
        let rare = prop::bool::weighted(0.1);
        (kind, rare, rare, size, prop::array::uniform3(time), prop::option::weighted(0.8, extent)).prop_map(
            |(kind, uid, is_known, size, times, extent)| Inode {
                access: Access { is_known, ..Access::default() },
                ..inode(kind, uid.into(), size, times, extent)
            },
        )
    }

    proptest! {
        #[test]
        fn any_inodes_come_back_as_they_were(page in prop::collection::btree_map(any::<u64>().prop_map(Ino), inodes(), 0..64)) {
            let rows: Rows = decode(&encode(&Rows::of(page.iter().map(|(&ino, inode)| (ino, inode))))).unwrap();
            let restored: Option<Vec<_>> = rows.into_inodes().collect();
            prop_assert_eq!(encode(&restored.unwrap()), encode(&page));
        }
    }

    /// Servers keep that much of their disks for it.
    #[test]
    fn the_largest_file_alone_in_its_page_takes_no_more_than_is_counted() {
        let pack = PackId::shared(u32::MAX, u64::MAX);
        let extent = Extent { offset: 0, len: u32::MAX / 2, pack, pack_offset: u32::MAX / 2 };
        let mut file = inode(Kind::File, u32::MAX, deputy_proto::MAX_FILE_BYTES, [1, 2, 3], Some(extent));
        file.access.writer = pack.session;
        let bytes = encode(&Rows::of([(Ino(u64::MAX), &file)].into_iter())).len()
            + deputy_proto::Entries::wire_bytes_of(b"a");
        assert!((bytes as u64) < file.tree_bytes() + entry_bytes(b"a") - entry_gap_bytes(b"a"), "{bytes}");
    }

    #[test]
    fn an_unpacked_file_takes_under_sixteen_bytes() {
        const NOW: i64 = 1_800_000_000_000_000_000;
        let files = Vec::from_iter((0..64u32).map(|nth| {
            let (pack, now) = (PackId::shared(1, (nth % 8).into()), NOW + i64::from(nth) * 50_000);
            let extent = Extent { offset: 0, len: 5000, pack, pack_offset: 3_000_000 + nth / 8 * 5000 };
            inode(Kind::File, 1000, 5000, [now, NOW / 2, now], Some(extent))
        }));
        let bytes = encode(&Rows::of((1 << 50..).map(Ino).zip(&files))).len();
        assert!(bytes < 16 * files.len(), "{bytes}");
    }
}
