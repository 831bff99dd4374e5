//! The file contents that go to the object store with one batch.

use bytes::Bytes;

#[derive(Default)]
pub(crate) struct PackBuilder {
    parts: Vec<Bytes>,
    /// The sum of their lengths.
    len: u32,
}

impl PackBuilder {
    /// Returns the offset of `bytes` in the pack.
    pub(crate) fn append(&mut self, bytes: Bytes) -> u32 {
        let offset = self.len;
        self.len += bytes.len() as u32;
        self.parts.push(bytes);
        offset
    }

    pub(super) fn len(&self) -> u32 {
        self.len
    }

    pub(super) fn into_parts(self) -> Vec<Bytes> {
        self.parts
    }
}
