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

use deputy_proto::packing::{unzigzag, width, zigzag};
use deputy_proto::{Attr, Extent, Kind, Seq, SessionId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::inode::{Access, Contents, Inode};

/// So many bytes must follow a row, since its numbers are read a word at a time.
pub(crate) const PADDING: usize = 8;
const MAX_BYTES: usize = 3 + 6 * 8 + 2 + 5 * 8;

/// The header has three bits for each width. A number of seven bytes takes eight.
const WIDTHS: [u8; 8] = [0, 1, 2, 3, 4, 5, 6, 8];
const MTIME_IS_BY_CTIME: u32 = 1 << 18;
const ATIME_IS_BY_MTIME: u32 = 1 << 19;
/// A shard can't refuse to change these three, so they take no room.
const IS_KNOWN: u32 = 1 << 20;
const IS_REMOTE: u32 = 1 << 21;
const HAS_NO_WRITER: u32 = 1 << 22;
const HAS_SECOND_PART: u32 = 1 << 23;

/// The high bits of a batch's number say which of its packs is meant. They are rotated to where a difference is cheap.
const BATCH_ROTATION: u32 = 4;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Model {
    ctime: Timestamp,
    mtime: Timestamp,
    uid: u32,
    gid: u32,
    writer: SessionId,
    perm: u16,
    /// A private pack and a shared one, as their batches and the rest of their names. Each is zero until some row has such a pack.
    packs: [(u64, u64); 2],
}

pub(crate) struct Row {
    bytes: [u8; MAX_BYTES + PADDING],
    len: usize,
}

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
            let own = (
                pack.batch.0.rotate_left(BATCH_ROTATION),
                u64::from(pack.session.0) << 16 | u64::from(pack.shard.0),
            );
            let model = &mut self.packs[usize::from(pack.is_shared())];
            if *model == (0, 0) {
                // A bit that no name has keeps the model from ever being zero again.
                *model = (own.0, own.1 | 1 << 63);
            }
            let place = (u64::from(pack_offset) + 1) << 1 | u64::from(pack.is_shared());
            [
                place,
                zigzag(own.0.wrapping_sub(model.0)),
                (own.1 ^ model.1) << 1 >> 1,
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
        let mut row = Row { bytes: [0; _], len: 3 };
        let widths =
            row.push([size, distance(ctime, self.ctime), mtime_distance, atime_distance, place, batch]);
        let has_second_part = rare.iter().fold(0, |all, it| all | it) != 0;
        let header = widths
            | (u32::from(mtime_is_by_ctime) * MTIME_IS_BY_CTIME)
            | (u32::from(atime_is_by_mtime) * ATIME_IS_BY_MTIME)
            | (u32::from(is_known) * IS_KNOWN)
            | (u32::from(is_remote) * IS_REMOTE)
            | (u32::from(has_no_writer) * HAS_NO_WRITER)
            | (u32::from(has_second_part) * HAS_SECOND_PART);
        row.bytes[..3].copy_from_slice(&header.to_le_bytes()[..3]);
        if has_second_part {
            let at = row.len;
            row.len += 2;
            let widths = row.push(rare);
            row.bytes[at..at + 2].copy_from_slice(&widths.to_le_bytes()[..2]);
        }
        row
    }

    /// The inode of the row that `bytes` begin with, and that row's length. `None` if they are too short, or make no sense.
    #[inline(always)]
    pub(crate) fn decode(&self, bytes: &[u8]) -> Option<(Inode, usize)> {
        let (header, mut at) = (u32::from_le_bytes(*bytes.first_chunk()?), 3);
        let has = |flag| header & flag != 0;
        let [size, ctime, mtime, atime, place, batch] = read(bytes, &mut at, header)?;
        let mut rare = [0; 5];
        if has(HAS_SECOND_PART) {
            let widths = u16::from_le_bytes(*bytes.get(at..)?.first_chunk()?);
            at += 2;
            rare = read(bytes, &mut at, widths.into())?;
        }
        let [mode, owner, writer, source, hole] = rare;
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
            _ => Contents::Small {
                shard: ShardId((source ^ model.1) as u16),
                session: SessionId(((source ^ model.1) >> 16) as u32),
                batch: Seq(model.0.wrapping_add(unzigzag(batch)).rotate_right(BATCH_ROTATION)),
                pack_offset: (place >> 1).wrapping_sub(1) as u32,
                len: size.wrapping_sub(hole) as u32,
            },
        };
        let access = Access { writer, is_known: has(IS_KNOWN), is_remote: has(IS_REMOTE) };
        Some((Inode { attr, access, contents }, at))
    }
}

impl Row {
    #[inline]
    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }

    /// Returns their widths.
    #[inline]
    fn push<const N: usize>(&mut self, numbers: [u64; N]) -> u32 {
        let mut widths = 0;
        for (nth, number) in numbers.into_iter().enumerate() {
            let code = width(number).min(WIDTHS.len() - 1);
            self.bytes[self.len..self.len + 8].copy_from_slice(&number.to_le_bytes());
            self.len += usize::from(WIDTHS[code]);
            widths |= (code as u32) << (3 * nth);
        }
        widths
    }
}

#[inline(always)]
fn read<const N: usize>(bytes: &[u8], at: &mut usize, widths: u32) -> Option<[u64; N]> {
    const MASKS: [u64; 8] = [0, !0 >> 56, !0 >> 48, !0 >> 40, !0 >> 32, !0 >> 24, !0 >> 16, !0];
    let mut numbers = [0; N];
    for (nth, number) in numbers.iter_mut().enumerate() {
        let code = (widths >> (3 * nth)) as usize & 7;
        *number = u64::from_le_bytes(*bytes.get(*at..*at + 8)?.first_chunk()?) & MASKS[code];
        *at += usize::from(WIDTHS[code]);
    }
    Some(numbers)
}

#[inline]
fn distance(time: Timestamp, base: Timestamp) -> u64 {
    zigzag(time.0.wrapping_sub(base.0).cast_unsigned())
}

/// With whether that is the second of `bases`.
#[inline]
fn distance_from_nearer(time: Timestamp, bases: [Timestamp; 2]) -> (bool, u64) {
    let (first, second) = (distance(time, bases[0]), distance(time, bases[1]));
    (second < first, first.min(second))
}

#[inline]
fn after(base: Timestamp, distance: u64) -> Timestamp {
    Timestamp(base.0.wrapping_add(unzigzag(distance).cast_signed()))
}
