//! Reading bytes that a shard keeps, since they were written a few at a time.

use bytes::Bytes;
use deputy_proto::{Answer, Ino, MAX_RESIDENT_READ, PackRange, Query, Residence, ShardId};

use super::attempt::Attempt;
use crate::api::{FsError, Piece};
use crate::runtime::{OpResult, Wait};

/// Fills in the `pieces` of `ino` that its shard has. The rest are in the object store.
pub(super) fn fill(at: &mut Attempt<'_>, ino: Ino, shard: ShardId, pieces: &mut [Piece]) -> OpResult<()> {
    let answers = at.call.answers_about(Ino::first_of(shard));
    let known = answers.flat_map(|answer| if let Answer::Resident(it) = answer { &it[..] } else { &[] });
    let (known, mut missing, mut last_read) = (Vec::from_iter(known), Vec::new(), None);
    let residences = at.wb.sessions.residences();
    // Unless the file has changed meanwhile, the answers come in the order of the pieces.
    let mut last = 0;
    for piece in pieces {
        let &mut Piece::Packed { pack, offset, len } = piece else { continue };
        if !pack.is_resident() || residences.is_shelved(pack) {
            continue;
        }
        let start = residences.start_of(PackRange { pack, offset, len });
        let rest = PackRange { pack, offset: offset + start.len() as u32, len: len - start.len() as u32 };
        if rest.len == 0 {
            *piece = Piece::Bytes(start);
            continue;
        }
        let answer = (last..known.len()).chain(0..last).find(|&index| match known[index] {
            (asked, Residence::Here(_)) => asked.locate(rest).is_some(),
            (asked, Residence::Shelved) => asked.pack == pack,
            (asked, Residence::Dropped) => *asked == rest,
        });
        last = answer.unwrap_or(last);
        match answer.map(|index| known[index]) {
            Some((asked, Residence::Here(bytes))) => {
                if *asked != rest {
                    residences.note_window(*asked, bytes);
                    at.wb.rt.waiters_mut().wake(Wait::Residences);
                }
                let bytes = Bytes::from([&start, &bytes[asked.locate(rest).expect("just seen")]].concat());
                last_read = Some((PackRange { pack, offset, len }, bytes.clone()));
                *piece = Piece::Bytes(bytes);
            }
            Some((_, Residence::Shelved)) => {
                residences.note_shelved(pack);
                at.wb.rt.waiters_mut().wake(Wait::Residences);
            }
            Some((_, Residence::Dropped)) => return Err(FsError::Unreadable.into()),
            None => missing.push(rest),
        }
    }
    if !missing.is_empty() {
        return Err(ask(at, ino, shard, missing)?.into());
    }
    if let Some((range, bytes)) = last_read {
        residences.note_read(range, &bytes);
        at.wb.rt.waiters_mut().wake(Wait::Residences);
    }
    Ok(())
}

fn ask(at: &mut Attempt<'_>, ino: Ino, shard: ShardId, mut ranges: Vec<PackRange>) -> OpResult<Wait> {
    at.call.also_wake_on(Wait::Residences);
    let sessions = &mut *at.wb.sessions;
    sessions.ensure_attached(at.wb.rt, shard)?;
    at.call.note_fetching(ino);
    if let Some(open) = sessions.queries().find_resident(at.call.ticket()) {
        return Ok(Wait::Answer(open));
    }
    if !sessions.queries().has_room() {
        return Ok(Wait::QuerySlot);
    }
    let ((max_bytes, max_ranges), mut bytes) = (MAX_RESIDENT_READ, 0);
    ranges.truncate(max_ranges);
    ranges.retain(|range| {
        bytes += u64::from(range.len);
        bytes <= max_bytes
    });
    Ok(sessions.query(at.wb.rt, shard, at.call.ticket(), Query::Resident(ranges)))
}
