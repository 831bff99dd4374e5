//! An inode as a few bytes: its differences from the *model* of its page.
//!
//! Neighbours were mostly made by one job within a moment, with one owner and mode, and their bytes lie in a few packs. So a row is
//! a list of numbers that are mostly small or zero, each without its leading zeros, and a header that gives their widths.
//! Reading one takes no branch that depends on a width.
//!
//! ```text
//! row = header:u24  number*6  [header:u16  number*5]
//! ```
//!
//! The second part is for what rarely differs. Any inode has a row, unless its contents take an allocation of their own.

use deputy_proto::packing::{
    Numbers, after, distance, distance_from_nearer, read_numbers, read_numbers_and_flags, unzigzag, zigzag,
};
use deputy_proto::{Attr, Extent, Kind, PackId, SessionId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::inode::{Access, Contents, Inode};

/// So many bytes should follow a row, since its numbers are quickest to read a word at a time.
pub(crate) const PADDING: usize = 8;
const MAX_BYTES: usize = 3 + 6 * 8 + 2 + 5 * 8;

const MTIME_IS_BY_CTIME: u32 = 1 << 18;
const ATIME_IS_BY_MTIME: u32 = 1 << 19;
/// A shard can't refuse to change these three, so they take no room.
const IS_KNOWN: u32 = 1 << 20;
const IS_REMOTE: u32 = 1 << 21;
const HAS_NO_WRITER: u32 = 1 << 22;
const HAS_SECOND_PART: u32 = 1 << 23;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Model {
    ctime: Timestamp,
    mtime: Timestamp,
    uid: u32,
    gid: u32,
    writer: SessionId,
    perm: u16,
    /// A private pack and a shared one, as [words](PackId::to_words). Each is zero until some row has such a pack.
    packs: [[u64; 2]; 2],
}

pub(crate) type Row = Numbers<{ MAX_BYTES + PADDING }>;

impl Model {
    pub(crate) fn of(inode: &Inode) -> Model {
        let Attr { perm, uid, gid, mtime, ctime, .. } = inode.attr;
        Model { ctime, mtime, uid, gid, writer: inode.access.writer, perm, packs: Default::default() }
    }

    /// The first pack of each kind becomes part of the model. No earlier row depends on that part.
    #[inline]
    pub(crate) fn encode(&mut self, inode: &Inode) -> Row {
        let Attr { kind, perm, uid, gid, nlink, size, atime, mtime, ctime } = inode.attr;
        let Access { writer, is_known, is_remote } = inode.access;
        let (mtime_is_by_ctime, mtime_distance) = distance_from_nearer(mtime, [self.mtime, ctime]);
        let (atime_is_by_mtime, atime_distance) = distance_from_nearer(atime, [ctime, mtime]);
        let [place, batch, source, hole] = inode.contents.small().map_or([0; 4], |extent| {
            let Extent { pack, pack_offset, len, .. } = extent;
            let ([batch, source], model) = (pack.to_words(), &mut self.packs[usize::from(pack.is_shared())]);
            // A bit that no name has keeps the model from ever being zero again.
            *model = if *model == [0; 2] { [batch, source | 1 << 63] } else { *model };
            let place = (u64::from(pack_offset) + 1) << 1 | u64::from(pack.is_shared());
            [
                place,
                zigzag(batch.wrapping_sub(model[0])),
                (source ^ model[1]) << 1 >> 1,
                size.wrapping_sub(len.into()),
            ]
        });
        let has_no_writer = writer == Access::NOBODY;
        let rare = [
            u64::from(nlink ^ 1) << 19 | (kind as u64) << 16 | u64::from(perm ^ self.perm),
            u64::from(uid ^ self.uid) << 32 | u64::from(gid ^ self.gid),
            if has_no_writer { 0 } else { (writer.0 ^ self.writer.0).into() },
            source,
            hole,
        ];
        let has_second_part = rare.iter().fold(0, |all, it| all | it) != 0;
        let flags = (u32::from(mtime_is_by_ctime) * MTIME_IS_BY_CTIME)
            | (u32::from(atime_is_by_mtime) * ATIME_IS_BY_MTIME)
            | (u32::from(is_known) * IS_KNOWN)
            | (u32::from(is_remote) * IS_REMOTE)
            | (u32::from(has_no_writer) * HAS_NO_WRITER)
            | (u32::from(has_second_part) * HAS_SECOND_PART);
        let mut row = Row::default();
        row.push_with_flags(
            [size, distance(ctime, self.ctime), mtime_distance, atime_distance, place, batch],
            flags,
        );
        if has_second_part {
            row.push_with_widths(rare);
        }
        row
    }

    /// The inode of the row that `bytes` begin with, and that row's length. `None` if they are too short, or make no sense.
    #[inline(always)]
    pub(crate) fn decode(&self, bytes: &[u8]) -> Option<(Inode, usize)> {
        let mut rest = bytes;
        let ([size, ctime, mtime, atime, place, batch], header) = read_numbers_and_flags(&mut rest)?;
        let has = |flag| header & flag != 0;
        let [mode, owner, writer, source, hole] =
            if has(HAS_SECOND_PART) { read_numbers(&mut rest)? } else { [0; 5] };
        let ctime = after(self.ctime, ctime);
        let mtime = after(if has(MTIME_IS_BY_CTIME) { ctime } else { self.mtime }, mtime);
        let attr = Attr {
            kind: *Kind::ALL.get((mode >> 16) as usize & 7)?,
            perm: mode as u16 ^ self.perm,
            uid: (owner >> 32) as u32 ^ self.uid,
            gid: owner as u32 ^ self.gid,
            nlink: (mode >> 19) as u32 ^ 1,
            size,
            atime: after(if has(ATIME_IS_BY_MTIME) { mtime } else { ctime }, atime),
            mtime,
            ctime,
        };
        let writer =
            if has(HAS_NO_WRITER) { Access::NOBODY } else { SessionId(writer as u32 ^ self.writer.0) };
        let model = self.packs[place as usize & 1];
        let contents = match place {
            0 => Contents::None,
            _ => {
                let PackId { shard, session, batch } =
                    PackId::from_words([model[0].wrapping_add(unzigzag(batch)), model[1] ^ source]);
                let (pack_offset, len) =
                    ((place >> 1).wrapping_sub(1) as u32, size.wrapping_sub(hole) as u32);
                Contents::Small { shard, session, batch, pack_offset, len }
            }
        };
        let access = Access { writer, is_known: has(IS_KNOWN), is_remote: has(IS_REMOTE) };
        Some((Inode { attr, access, contents }, bytes.len() - rest.len()))
    }
}
