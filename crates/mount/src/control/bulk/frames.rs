//! An archive's members on their way to the daemon. A *frame* is two lengths, a list of items, and all their bytes end to end.

use std::io::{self, Read, Write};

use anyhow::{Result, ensure};
use bytes::Bytes;
use deputy_filesystem::Item;
use deputy_proto::{MAX_CHUNK_BYTES, decode_next, encode_into};

/// A frame is sent once it has this much.
const FULL_BYTES: usize = 1 << 20;
const MAX_PART_BYTES: usize = 4 << 20;

pub(super) struct Sender<W> {
    out: W,
    list: Vec<u8>,
    data: Vec<u8>,
}

impl<W: Write> Sender<W> {
    pub(super) fn new(out: W) -> Sender<W> {
        Sender { out, list: Vec::new(), data: Vec::new() }
    }

    pub(super) fn send(&mut self, item: &Item<u32>) -> io::Result<()> {
        encode_into(item, &mut self.list);
        if self.list.len() + self.data.len() >= FULL_BYTES { self.flush() } else { Ok(()) }
    }

    /// Sends `len` bytes of `from` for that `offset`, chunk by chunk.
    pub(super) fn copy(&mut self, from: &mut impl Read, mut offset: u64, len: u64) -> io::Result<()> {
        let (end, chunk) = (offset + len, u64::from(MAX_CHUNK_BYTES));
        while offset < end {
            let (len, start) = ((chunk - offset % chunk).min(end - offset), self.data.len());
            self.data.resize(start + len as usize, 0);
            from.read_exact(&mut self.data[start..])?;
            self.send(&Item::Data(offset, len as u32))?;
            offset += len;
        }
        Ok(())
    }

    pub(super) fn flush(&mut self) -> io::Result<()> {
        let lengths = [&self.list, &self.data].map(|it| (it.len() as u32).to_le_bytes());
        [lengths.as_flattened(), &self.list, &self.data].iter().try_for_each(|it| self.out.write_all(it))?;
        self.list.clear();
        self.data.clear();
        Ok(())
    }
}

/// `None` after the last.
pub(super) fn receive(mut from: impl Read) -> Result<Option<Vec<Item>>> {
    let mut lengths = [[0; 4]; 2];
    match from.read_exact(lengths.as_flattened_mut()) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        outcome => outcome?,
    }
    let [list, data] = lengths.map(|len| {
        let len = u32::from_le_bytes(len) as usize;
        ensure!(len <= MAX_PART_BYTES, "a frame is too long");
        let mut part = Vec::with_capacity(len);
        ensure!(from.by_ref().take(len as u64).read_to_end(&mut part)? == len, "a frame is cut short");
        Ok(part)
    });
    let (list, mut data, mut items) = (list?, Bytes::from(data?), Vec::new());
    let mut list = &list[..];
    while !list.is_empty() {
        items.push(match decode_next::<Item<u32>>(&mut list)? {
            Item::Member(member) => Item::Member(member),
            Item::Data(offset, len) => {
                ensure!(len as usize <= data.len(), "a frame lacks bytes");
                Item::Data(offset, data.split_to(len as usize))
            }
            Item::End => Item::End,
        });
    }
    Ok(Some(items))
}
