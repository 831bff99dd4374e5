//! The format of a checkpoint, on disk and on its way to a follower.
//!
//! ```text
//! "DEPUTYCP"  format:u16  frames(owner, from 8 on)  frames(header)  frames(chunk)...  end
//! frame = length:u32  checksum:u32  payload          end = 0xffffffff:u32  checksum:u32
//! ```
//!
//! Each payload is an LZ4 block, after its length when expanded. Numbers are little-endian. Each checksum is the CRC-32 of the format (from 7 on) and every length and payload so far, so frames
//! cannot be dropped, swapped or cut off unnoticed. No payload is decoded before it has been checked.
//!
//! A chunk may be of any size, since a directory is never split. It goes on for as long as its frames are full.

use std::io::{self, Read, Write};

use crc32fast::Hasher;
use deputy_proto::{Format, ShardId, decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::entry::Position;
use crate::era::Cut;
use crate::machine::Machine;
use crate::membership::Membership;

const MAGIC: [u8; 8] = *b"DEPUTYCP";
const END: u32 = u32::MAX;
/// A length is not trusted with more memory than this before its bytes have arrived.
const MAX_RESERVED_BYTES: u32 = 4 << 20;
/// What a full frame expands to.
const FULL_BYTES: usize = 4 << 20;
/// No LZ4 block expands by more.
const MAX_EXPANSION: usize = 255;

/// Whose state a checkpoint holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub cluster: u128,
    pub shard: ShardId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The last entry applied.
    pub position: Position,
    /// The membership at that entry.
    pub members: Membership,
    /// Those of the latest eras, in order.
    pub cuts: Vec<Cut>,
}

pub struct Checkpoint<M: Machine> {
    /// Formats 6 and 7 name none.
    pub owner: Option<Owner>,
    pub header: Header,
    pub snapshot: M::Snapshot,
    /// Its size when written.
    pub bytes: u64,
}

/// Writes a checkpoint, and returns its size.
pub fn write<M: Machine>(
    out: impl Write,
    owner: Owner,
    header: &Header,
    snapshot: &M::Snapshot,
) -> io::Result<u64> {
    write_chunks(
        out,
        M::format_of(snapshot),
        [encode(&owner), encode(header)].into_iter().chain(M::to_chunks(snapshot)),
    )
}

fn write_chunks(
    mut out: impl Write,
    format: Format,
    chunks: impl Iterator<Item = Vec<u8>>,
) -> io::Result<u64> {
    let preamble = [&MAGIC[..], &format.number().to_le_bytes()].concat();
    out.write_all(&preamble)?;
    let mut bytes = preamble.len() as u64;
    let mut hasher = first_hasher(format);
    let mut frame = |length: u32, payload: &[u8]| {
        hasher.update(&length.to_le_bytes());
        hasher.update(payload);
        out.write_all([length.to_le_bytes(), hasher.clone().finalize().to_le_bytes()].as_flattened())?;
        bytes += 8 + payload.len() as u64;
        out.write_all(payload)
    };
    for chunk in chunks {
        let full = chunk.chunks_exact(FULL_BYTES);
        for part in full.clone().chain([full.remainder()]) {
            let payload = lz4::block::compress(part, None, true)?;
            frame(payload.len() as u32, &payload)?;
        }
    }
    frame(END, &[])?;
    Ok(bytes)
}

/// Reads a checkpoint. Damage gives [`io::ErrorKind::InvalidData`] or [`io::ErrorKind::UnexpectedEof`].
pub fn read<M: Machine>(input: impl Read) -> io::Result<Checkpoint<M>> {
    let (owner, header, mut frames) = open(input)?;
    let mut outcome = Ok(());
    let chunks = std::iter::from_fn(|| frames.next().map_err(|error| outcome = Err(error)).ok()?);
    let snapshot = M::from_chunks(chunks.fuse());
    outcome?;
    let snapshot = snapshot.map_err(invalid)?;
    if frames.next()?.is_some() {
        return Err(invalid("it has chunks to spare"));
    }
    Ok(Checkpoint { owner, header, snapshot, bytes: frames.bytes })
}

/// Checks all of a checkpoint's checksums, without building its state.
pub fn verify(input: impl Read) -> io::Result<(Option<Owner>, Header)> {
    let (owner, header, mut frames) = open(input)?;
    while frames.frame()?.is_some() {}
    Ok((owner, header))
}

/// Reads all that precedes the state.
fn open<R: Read>(input: R) -> io::Result<(Option<Owner>, Header, Frames<R>)> {
    let mut frames = Frames { input, hasher: Hasher::new(), bytes: 0, has_ended: false };
    if frames.array()? != MAGIC {
        return Err(invalid("it is not a checkpoint"));
    }
    let format = Format::try_from(u16::from_le_bytes(frames.array()?))
        .map_err(|unknown| invalid(format!("it is in {unknown}")))?;
    frames.hasher = first_hasher(format);
    let owner = if format >= Format::V8 { Some(frames.value()?) } else { None };
    let header: Header = frames.value()?;
    if !header.members.is_valid() {
        return Err(invalid("its membership is impossible"));
    }
    Ok((owner, header, frames))
}

fn first_hasher(format: Format) -> Hasher {
    let mut hasher = Hasher::new();
    if format >= Format::V7 {
        hasher.update(&format.number().to_le_bytes());
    }
    hasher
}

struct Frames<R> {
    input: R,
    hasher: Hasher,
    bytes: u64,
    has_ended: bool,
}

impl<R: Read> Frames<R> {
    fn array<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let mut array = [0; N];
        self.input.read_exact(&mut array)?;
        self.bytes += N as u64;
        Ok(array)
    }

    fn value<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        decode(&self.next()?.unwrap_or_default()).map_err(invalid)
    }

    /// The next chunk.
    fn next(&mut self) -> io::Result<Option<Vec<u8>>> {
        let Some(mut chunk) = self.frame()? else { return Ok(None) };
        let mut last_bytes = chunk.len();
        while last_bytes == FULL_BYTES {
            let part = self.frame()?.ok_or_else(|| invalid("it ends within a chunk"))?;
            last_bytes = part.len();
            chunk.extend(part);
        }
        Ok(Some(chunk))
    }

    fn frame(&mut self) -> io::Result<Option<Vec<u8>>> {
        if self.has_ended {
            return Ok(None);
        }
        let start = self.bytes;
        let length = u32::from_le_bytes(self.array()?);
        let checksum = u32::from_le_bytes(self.array()?);
        self.has_ended = length == END;
        let mut payload = Vec::new();
        if !self.has_ended {
            payload.reserve_exact(length.min(MAX_RESERVED_BYTES) as usize);
            self.bytes += self.input.by_ref().take(length.into()).read_to_end(&mut payload)? as u64;
        }
        self.hasher.update(&length.to_le_bytes());
        self.hasher.update(&payload);
        if self.hasher.clone().finalize() != checksum {
            return Err(invalid(format!("the frame at byte {start} fails its checksum")));
        }
        (!self.has_ended).then(|| expand(&payload)).transpose()
    }
}

fn expand(payload: &[u8]) -> io::Result<Vec<u8>> {
    let claimed = payload.first_chunk().map(|length| u32::from_le_bytes(*length) as usize);
    if claimed.is_none_or(|length| length > MAX_EXPANSION * payload.len()) {
        return Err(invalid("a frame claims an impossible length"));
    }
    lz4::block::decompress(payload, None).map_err(invalid)
}

fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight million long names in one directory make such a chunk. These zeros take no memory.
    #[test]
    fn a_chunk_may_be_larger_than_any_lz4_block() {
        write_chunks(io::sink(), Format::NEWEST, [vec![0; 1 << 31]].into_iter()).unwrap();
    }

    #[test]
    fn chunks_of_several_frames_read_back() {
        let sizes = [FULL_BYTES - 1, FULL_BYTES, 1, FULL_BYTES + 1, 2 * FULL_BYTES];
        let chunks = sizes.map(|size| Vec::from_iter((0..size).map(|at| (at % 251) as u8)));
        let mut file = Vec::new();
        write_chunks(&mut file, Format::NEWEST, chunks.iter().cloned()).unwrap();
        let input = &file[MAGIC.len() + size_of::<u16>()..];
        let mut frames = Frames { input, hasher: first_hasher(Format::NEWEST), bytes: 0, has_ended: false };
        assert!(std::iter::from_fn(|| frames.next().unwrap()).eq(chunks));
    }
}
