//! Frames: a little-endian `u32` length, then that many bytes. An empty frame is a heartbeat.

use deputy_proto::{Refusal, encode_into};
use serde::Serialize;

const HEADER_BYTES: usize = 4;
/// An empty buffer that has grown past this is freed, since there may be thousands of them.
const IDLE_CAPACITY_BYTES: usize = 16 << 10;
/// Room past the end of a large frame, for what is read along with its last bytes.
const OVERSHOOT_BYTES: usize = 128 << 10;

/// A queue of bytes that is contiguous, and copies what remains only when that is the smaller part.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    start: usize,
}

impl Buffer {
    fn pending(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    fn reclaim(&mut self) {
        if self.start < self.bytes.len() - self.start {
            return;
        }
        if self.bytes.capacity() > IDLE_CAPACITY_BYTES && self.start > 0 {
            self.bytes = self.pending().to_vec();
        } else {
            self.bytes.drain(..self.start);
        }
        self.start = 0;
    }
}

/// Frames on their way out.
#[derive(Default)]
pub struct Outbox(Buffer);

impl Outbox {
    pub fn push<T: Serialize + ?Sized>(&mut self, message: &T) {
        self.push_with_body(message, &[]);
    }

    pub(crate) fn push_with_body<T: Serialize + ?Sized>(&mut self, message: &T, body: &[u8]) {
        let bytes = &mut self.0.bytes;
        let header = bytes.len();
        bytes.extend([0; HEADER_BYTES]);
        encode_into(message, bytes);
        bytes.extend_from_slice(body);
        // If the length overflows, the header says `u32::MAX`, which every receiver refuses.
        let len = u32::try_from(bytes.len() - header - HEADER_BYTES).unwrap_or(u32::MAX);
        bytes[header..][..HEADER_BYTES].copy_from_slice(&len.to_le_bytes());
    }

    /// Adds bytes that carry their own framing.
    pub fn push_framed(&mut self, frames: &[u8]) {
        self.0.bytes.extend_from_slice(frames);
    }

    pub fn append(&mut self, other: Outbox) {
        if self.is_empty() {
            *self = other;
        } else {
            self.push_framed(other.pending());
        }
    }

    pub fn len(&self) -> usize {
        self.pending().len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(crate) fn push_heartbeat(&mut self) {
        self.push_framed(&[0; HEADER_BYTES]);
    }

    pub(crate) fn pending(&self) -> &[u8] {
        self.0.pending()
    }

    pub(crate) fn consume(&mut self, bytes: usize) {
        self.0.start += bytes;
        self.0.reclaim();
    }
}

/// Bytes that have arrived. It grows with them, never with what a header merely announces.
#[derive(Default)]
pub struct Inbox {
    buffer: Buffer,
    heartbeats: u8,
}

impl Inbox {
    pub fn extend(&mut self, bytes: &[u8]) {
        self.buffer.reclaim();
        let (len, capacity) = (self.buffer.bytes.len(), self.buffer.bytes.capacity());
        if len + bytes.len() > capacity && capacity > OVERSHOOT_BYTES {
            // Doubling could take twice what a large frame needs, and the memory budget counts only what has arrived.
            let frame_end = self.announced().map_or(0, |frame| self.buffer.start + HEADER_BYTES + frame);
            let wanted =
                if frame_end > len { (2 * capacity).min(frame_end + OVERSHOOT_BYTES) } else { 2 * capacity };
            self.buffer.bytes.reserve_exact((wanted - len).max(bytes.len()));
        }
        self.buffer.bytes.extend_from_slice(bytes);
    }

    pub(crate) fn len(&self) -> usize {
        self.buffer.pending().len()
    }

    /// How many have come since the last message.
    pub(crate) fn heartbeats(&self) -> u8 {
        self.heartbeats
    }

    /// The length of the next frame that is no heartbeat, once its header is here.
    pub(crate) fn announced(&mut self) -> Option<usize> {
        loop {
            match u32::from_le_bytes(*self.buffer.pending().first_chunk()?) {
                0 => {
                    self.buffer.start += HEADER_BYTES;
                    self.heartbeats = self.heartbeats.saturating_add(1);
                }
                len => {
                    self.heartbeats = 0;
                    return Some(len as usize);
                }
            }
        }
    }

    /// The next frame, once all of it is here. One that is over `limit` is refused by its header.
    pub fn next_frame(&mut self, limit: usize) -> Result<Option<&[u8]>, Refusal> {
        match self.announced() {
            Some(len) if len > limit => Err(Refusal::Oversized { bytes: len as u64, limit: limit as u64 }),
            Some(len) if self.buffer.pending().len() >= HEADER_BYTES + len => {
                self.buffer.start += HEADER_BYTES + len;
                Ok(Some(&self.buffer.bytes[self.buffer.start - len..self.buffer.start]))
            }
            _ => {
                self.buffer.reclaim();
                Ok(None)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::decode;

    use super::*;

    #[test]
    fn frames_survive_any_cut_and_heartbeats_vanish() {
        let messages: Vec<Vec<u8>> = [0, 1, 300, 40_000, 2].map(|len| vec![len as u8; len]).into();
        for cut in [1, 3, 7, 4096, usize::MAX] {
            let (mut outbox, mut inbox, mut got) = (Outbox::default(), Inbox::default(), Vec::new());
            for message in &messages {
                outbox.push_heartbeat();
                outbox.push(message);
            }
            while !outbox.is_empty() {
                let len = cut.min(outbox.len());
                inbox.extend(&outbox.pending()[..len]);
                outbox.consume(len);
                while let Some(frame) = inbox.next_frame(1 << 20).unwrap() {
                    got.push(decode::<Vec<u8>>(frame).unwrap());
                }
            }
            assert_eq!(got, messages);
            assert!(inbox.buffer.bytes.capacity().max(outbox.0.bytes.capacity()) <= IDLE_CAPACITY_BYTES);
        }
    }

    #[test]
    fn a_large_frame_takes_little_more_room_than_its_length() {
        const LEN: usize = 8 << 20;
        let mut inbox = Inbox::default();
        let frame = [&(LEN as u32).to_le_bytes(), &vec![1; LEN][..]].concat();
        frame.chunks(16 << 10).for_each(|chunk| inbox.extend(chunk));
        assert!(inbox.buffer.bytes.capacity() < LEN + LEN / 8, "{}", inbox.buffer.bytes.capacity());
        assert_eq!(inbox.next_frame(LEN).unwrap().unwrap().len(), LEN);
    }

    #[test]
    fn an_oversized_frame_is_refused_before_its_body() {
        let mut inbox = Inbox::default();
        inbox.extend(&101u32.to_le_bytes());
        assert_eq!(inbox.next_frame(100), Err(Refusal::Oversized { bytes: 101, limit: 100 }));
    }

    #[test]
    fn heartbeats_do_not_pile_up() {
        let mut inbox = Inbox::default();
        for _ in 0..100_000 {
            inbox.extend(&[0; HEADER_BYTES]);
            assert_eq!(inbox.next_frame(100), Ok(None));
        }
        assert!(inbox.buffer.bytes.capacity() <= IDLE_CAPACITY_BYTES);
    }
}
