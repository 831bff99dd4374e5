//! How a batch's records are sent and logged.
//!
//! Nearly all records make or remove a file beside the one before, a moment later, with the next number. So a usual create or unlink
//! is written *short*, as its differences from the short record before it: a directory's files share one mention of their directory,
//! owner, mode and pack. Any other record is written in full. Decoding gives the very records that were encoded, so no rule of a
//! shard knows of the short form.
//!
//! ```text
//! batch  = count  (full | create | unlink)...
//! create = tag:u8  numbers(8)  [numbers(4), if its mode is new]  [numbers(2), if its pack is new]  length:u8  name
//! unlink = tag:u8  numbers(4)  length:u8  name
//! ```

use bytes::Bytes;
use serde::Deserialize;

use crate::packing::{Numbers, after, distance, distance_from_nearer, read_numbers, unzigzag, zigzag};
use crate::{
    Change, DecodeError, Edit, Edits, Extent, Format, Ino, Kind, MAX_NAME_BYTES, Name, PackId, Place, Record,
    Removal, Seq, SessionId, Settings, ShardId, Target, Timestamp, decode_next, encode_into,
};

pub(crate) const MAX_RECORDS: usize = 1 << 17;

/// No record in full begins with this bit, since there are not that many kinds.
const IS_SHORT: u8 = 1 << 7;
const IS_UNLINK: u8 = 1 << 6;
const IS_RETAINED: u8 = 1 << 0;
const HAS_NEW_MODE: u8 = 1 << 0;
const HAS_NEW_PACK: u8 = 1 << 1;
const MTIME_IS_BY_CTIME: u8 = 1 << 2;
/// With neither, it has no edit. With one, that covers the whole file.
const PUTS: u8 = 1 << 3;
const POINTS: u8 = 1 << 4;

/// What the short records so far have said.
#[derive(Default)]
struct Last {
    dir: u64,
    ino: u64,
    time: Timestamp,
    mtime: Timestamp,
    /// A kind, permissions, a user and a group.
    mode: [u64; 4],
    /// As [`PackId::to_words`] has it.
    pack: [u64; 2],
    /// Where the last file's bytes end in their pack.
    end: u64,
}

pub fn encode_records(records: &[Record]) -> Bytes {
    let (mut out, mut last) = (Vec::with_capacity(8 + 32 * records.len()), Last::default());
    encode_into(&records.len(), &mut out);
    for record in records {
        if last.write_short(record, &mut out).is_none() {
            encode_into(record, &mut out);
        }
    }
    out.into()
}

/// Before format 10 no record was short.
pub fn decode_records(mut bytes: &[u8], format: Format) -> Result<Vec<Record>, DecodeError> {
    let count: usize = decode_next(&mut bytes)?;
    if count > MAX_RECORDS {
        return Err(DecodeError::TooManyRecords(count));
    }
    // With few sizes, the allocator hands out a block that is still in the processor's cache.
    let capacity = count.min(bytes.len() / 2).next_power_of_two();
    let (mut records, mut last) = (Vec::with_capacity(capacity), Last::default());
    for _ in 0..count {
        match bytes.split_first() {
            Some((&tag, rest)) if tag & IS_SHORT != 0 && format >= Format::V10 => {
                bytes = rest;
                last.read_short(tag, &mut bytes, &mut records)
                    .ok_or(postcard::Error::DeserializeBadEncoding)?
            }
            _ => records.push(decode_next(&mut bytes)?),
        }
    }
    if bytes.is_empty() { Ok(records) } else { Err(DecodeError::Trailing(bytes.len())) }
}

/// What follows the [resident](Record::Resident) bytes that `records` begin with, if they do. It copies nothing.
pub(crate) fn after_resident_bytes(mut records: &[u8]) -> Option<&[u8]> {
    #[derive(Deserialize)]
    struct Start<'a> {
        _count: usize,
        variant: u32,
        _place: (PackId, u32),
        _bytes: &'a [u8],
    }
    const RESIDENT_VARIANT: u32 = 5;
    decode_next::<Start<'_>>(&mut records).ok().filter(|it| it.variant == RESIDENT_VARIANT).map(|_| records)
}

impl Last {
    /// `None`, with nothing written, if the record has no short form.
    #[inline]
    fn write_short(&mut self, record: &Record, out: &mut Vec<u8>) -> Option<()> {
        let mut numbers = Numbers::<128>::default();
        let (tag, name) = match *record {
            Record::Change(Change::Unlink { ref place, removed: Removal { target, retained }, time })
                if place.name.len() <= MAX_NAME_BYTES =>
            {
                let [dir, ino, time] = self.step(place.dir, target.ino, time);
                numbers.push_with_widths([dir, ino, time, target.kind as u64]);
                (IS_UNLINK | flag(retained, IS_RETAINED), &place.name)
            }
            Record::Create { ref place, target, time, ref settings, ref edits, ref link }
                if link.is_empty() && place.name.len() <= MAX_NAME_BYTES =>
            {
                let Settings { perm, uid, gid, size, atime, mtime, ctime } = *settings;
                let (form, pack, start) = match edits[..] {
                    [] => (0, self.pack, self.end),
                    [Edit::Put { offset: 0, len, pack_offset }] if size == len.into() => {
                        (PUTS, self.pack, pack_offset.into())
                    }
                    [Edit::Point(Extent { offset: 0, len, pack, pack_offset })] if size == len.into() => {
                        (POINTS, pack.to_words(), pack_offset.into())
                    }
                    _ => return None,
                };
                let mode = [target.kind as u64, perm.into(), uid.into(), gid.into()];
                let (is_by_ctime, mtime_distance) = distance_from_nearer(mtime, [self.mtime, ctime]);
                let [dir, ino, step] = self.step(place.dir, target.ino, time);
                let gap = zigzag(start.wrapping_sub(self.end));
                numbers.push_with_widths([
                    dir,
                    ino,
                    step,
                    size,
                    distance(atime, time),
                    distance(ctime, time),
                    mtime_distance,
                    gap,
                ]);
                let (has_new_mode, has_new_pack) = (mode != self.mode, pack != self.pack);
                if has_new_mode {
                    numbers.push_with_widths::<4>(std::array::from_fn(|nth| mode[nth] ^ self.mode[nth]));
                }
                if has_new_pack {
                    numbers.push_with_widths([
                        zigzag(pack[0].wrapping_sub(self.pack[0])),
                        pack[1] ^ self.pack[1],
                    ]);
                }
                self.note_create(form, mode, pack, start.wrapping_add(size), mtime);
                let news = flag(has_new_mode, HAS_NEW_MODE) | flag(has_new_pack, HAS_NEW_PACK);
                (form | news | flag(is_by_ctime, MTIME_IS_BY_CTIME), &place.name)
            }
            _ => return None,
        };
        out.push(IS_SHORT | tag);
        out.extend_from_slice(numbers.bytes());
        out.push(name.len() as u8);
        out.extend_from_slice(name);
        Some(())
    }

    #[inline]
    fn read_short(&mut self, tag: u8, bytes: &mut &[u8], records: &mut Vec<Record>) -> Option<()> {
        let kind_of = |number| Kind::ALL.get(usize::try_from(number).ok()?).copied();
        if tag & IS_UNLINK != 0 {
            let [dir, ino, time, kind] = read_numbers(bytes)?;
            let (dir, ino, time) = self.follow([dir, ino, time]);
            let removed =
                Removal { target: Target { ino, kind: kind_of(kind)? }, retained: tag & IS_RETAINED != 0 };
            records.push(Record::Change(Change::Unlink { place: read_place(dir, bytes)?, removed, time }));
            return Some(());
        }
        let [dir, ino, step, size, atime, ctime, mtime, gap] = read_numbers(bytes)?;
        let (mut mode, mut pack) = (self.mode, self.pack);
        if tag & HAS_NEW_MODE != 0 {
            mode.iter_mut().zip(read_numbers::<4>(bytes)?).for_each(|(old, change)| *old ^= change);
        }
        if tag & HAS_NEW_PACK != 0 {
            let [batch, source] = read_numbers(bytes)?;
            pack = [pack[0].wrapping_add(unzigzag(batch)), pack[1] ^ source];
        }
        let (dir, ino, time) = self.follow([dir, ino, step]);
        let (atime, ctime) = (after(time, atime), after(time, ctime));
        let mtime = after(if tag & MTIME_IS_BY_CTIME != 0 { ctime } else { self.mtime }, mtime);
        let (form, start) = (tag & (PUTS | POINTS), self.end.wrapping_add(unzigzag(gap)));
        let edits = match (form, size.try_into(), start.try_into()) {
            (0, ..) => Edits::new(),
            (PUTS, Ok(len), Ok(pack_offset)) => [Edit::Put { offset: 0, len, pack_offset }].into(),
            (POINTS, Ok(len), Ok(pack_offset)) => {
                [Edit::Point(Extent { offset: 0, len, pack: PackId::from_words(pack), pack_offset })].into()
            }
            _ => return None,
        };
        self.note_create(form, mode, pack, start.wrapping_add(size), mtime);
        let (perm, uid, gid) = (mode[1].try_into().ok()?, mode[2].try_into().ok()?, mode[3].try_into().ok()?);
        let (target, settings) =
            (Target { ino, kind: kind_of(mode[0])? }, Settings { perm, uid, gid, size, atime, mtime, ctime });
        records.push(Record::Create {
            place: read_place(dir, bytes)?,
            target,
            time,
            settings,
            edits,
            link: Bytes::new(),
        });
        Some(())
    }

    /// The distances to a record with these.
    #[inline]
    fn step(&mut self, dir: Ino, ino: Ino, time: Timestamp) -> [u64; 3] {
        let next = self.ino.wrapping_add(1);
        let steps = [
            zigzag(dir.0.wrapping_sub(self.dir)),
            zigzag(ino.0.wrapping_sub(next)),
            distance(time, self.time),
        ];
        (self.dir, self.ino, self.time) = (dir.0, ino.0, time);
        steps
    }

    /// The inverse of [`step`](Last::step).
    #[inline]
    fn follow(&mut self, [dir, ino, time]: [u64; 3]) -> (Ino, Ino, Timestamp) {
        self.dir = self.dir.wrapping_add(unzigzag(dir));
        self.ino = self.ino.wrapping_add(1).wrapping_add(unzigzag(ino));
        self.time = after(self.time, time);
        (Ino(self.dir), Ino(self.ino), self.time)
    }

    /// A directory's own times would spoil the likeness of the files on either side of it.
    #[inline]
    fn note_create(&mut self, form: u8, mode: [u64; 4], pack: [u64; 2], end: u64, mtime: Timestamp) {
        (self.mode, self.pack) = (mode, pack);
        if form != 0 {
            self.end = end;
        }
        if mode[0] == Kind::File as u64 {
            self.mtime = mtime;
        }
    }
}

fn flag(is_set: bool, flag: u8) -> u8 {
    u8::from(is_set) * flag
}

#[inline]
fn read_place(dir: Ino, bytes: &mut &[u8]) -> Option<Place> {
    let len = *bytes.split_off_first()?;
    Some(Place { dir, name: Name::new(bytes.split_off(..usize::from(len))?)? })
}

impl PackId {
    /// The high bits of a batch's number say which of its packs is meant. They are rotated to where a difference is cheap.
    const BATCH_ROTATION: u32 = 4;

    /// Its batch, and the rest of its name in 48 bits.
    #[inline]
    pub fn to_words(self) -> [u64; 2] {
        [
            self.batch.0.rotate_left(Self::BATCH_ROTATION),
            u64::from(self.session.0) << 16 | u64::from(self.shard.0),
        ]
    }

    #[inline]
    pub fn from_words([batch, rest]: [u64; 2]) -> PackId {
        PackId {
            shard: ShardId(rest as u16),
            session: SessionId((rest >> 16) as u32),
            batch: Seq(batch.rotate_right(Self::BATCH_ROTATION)),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Resident, encode};

    const NOW: i64 = 1_800_000_000_000_000_000;

    fn number() -> impl Strategy<Value = u64> {
        prop_oneof![3 => 0..3u64, 1 => (any::<u64>(), 0..64u32).prop_map(|(bits, shift)| bits >> shift)]
    }

    fn record() -> impl Strategy<Value = Record> {
        let name = prop::collection::vec(any::<u8>(), 0..=MAX_NAME_BYTES);
        (prop::array::uniform16(number()), name, 0..8u8).prop_map(|(it, name, form)| {
            let place = Place { dir: Ino(it[0]), name: Name::new(&name).unwrap() };
            let target = Target { ino: Ino(it[1]), kind: Kind::ALL[it[2] as usize % 7] };
            let [time, atime, mtime, ctime] = [3, 4, 5, 6].map(|nth| Timestamp(it[nth].cast_signed()));
            let (len, pack_offset, pack) = (it[7] as u32, it[8] as u32, PackId::from_words([it[9], it[10]]));
            let settings = Settings {
                perm: it[11] as u16,
                uid: it[12] as u32,
                gid: it[13] as u32,
                size: it[7],
                atime,
                mtime,
                ctime,
            };
            let offset = it[14] / 2;
            let edits: &[Edit] = match form {
                0 => return Record::Unpin { ino: target.ino },
                1 | 2 => {
                    return Record::Change(Change::Unlink {
                        place,
                        removed: Removal { target, retained: form == 1 },
                        time,
                    });
                }
                3 => &[],
                4 => &[Edit::Put { offset, len, pack_offset }],
                5 => &[Edit::Put { offset, len, pack_offset }; 2],
                _ => &[Edit::Point(Extent { offset, len, pack, pack_offset })],
            };
            let link = if it[15] > 1000 { name.into() } else { Bytes::new() };
            Record::Create { place, target, time, settings, edits: edits.into(), link }
        })
    }

    proptest! {
        #[test]
        fn any_records_come_back_as_they_were(records in prop::collection::vec(record(), 0..30)) {
            prop_assert_eq!(&decode_records(&encode_records(&records), Format::V10).unwrap(), &records);
            prop_assert_eq!(&decode_records(&encode(&records), Format::V8).unwrap(), &records);
        }

        #[test]
        fn a_batch_that_is_cut_short_is_refused_and_a_damaged_one_harms_nothing(
            records in prop::collection::vec(record(), 1..10),
            (at, byte) in any::<(prop::sample::Index, u8)>(),
        ) {
            let mut bytes = encode_records(&records).to_vec();
            prop_assert!(decode_records(&bytes[..at.index(bytes.len())], Format::V10).is_err());
            *at.get_mut(&mut bytes) = byte;
            if let Ok(other) = decode_records(&bytes, Format::V10) {
                prop_assert_eq!(decode_records(&encode_records(&other), Format::V10).unwrap(), other);
            }
        }
    }

    #[test]
    fn a_file_takes_its_name_and_a_few_bytes_and_only_from_format_10() {
        let file = |nth: u32| {
            let place =
                Place { dir: Ino(1 << 50), name: Name::new(format!("{nth:011}.c").as_bytes()).unwrap() };
            (
                place,
                Target { ino: Ino((1 << 50) + u64::from(nth)), kind: Kind::File },
                Timestamp(NOW + i64::from(nth) * 250_000),
            )
        };
        let creates = Vec::from_iter((0..100).map(|nth| {
            let (place, target, time) = file(nth);
            let (mtime, ctime) = (Timestamp(NOW / 2), Timestamp(time.0 + 190_000));
            let settings =
                Settings { perm: 0o644, uid: 1000, gid: 1000, size: 5000, atime: time, mtime, ctime };
            let extent =
                Extent { offset: 0, len: 5000, pack: PackId::shared(1, 9).signed(), pack_offset: nth * 5000 };
            Record::Create {
                place,
                target,
                time,
                settings,
                edits: [Edit::Point(extent)].into(),
                link: Bytes::new(),
            }
        }));
        let unlinks = Vec::from_iter((0..100).map(file).map(|(place, target, time)| {
            Record::Change(Change::Unlink { place, removed: Removal { target, retained: false }, time })
        }));
        assert_eq!([&creates, &unlinks].map(|it| encode_records(it).len() / 100 - 13), [13, 7]);
        assert!(decode_records(&encode_records(&unlinks), Format::V8).is_err());
    }

    #[test]
    fn resident_bytes_are_passed_over() {
        let resident = Record::Resident(Resident {
            pack: PackId::shared(1, 9),
            offset: 300,
            bytes: vec![0; 500].into(),
        });
        let rest = Record::Unpin { ino: Ino(9) };
        assert_eq!(
            after_resident_bytes(&encode_records(&[resident, rest.clone()])),
            Some(&encode(&rest)[..])
        );
        assert_eq!(after_resident_bytes(&encode_records(&vec![rest; 50])), None);
    }
}
