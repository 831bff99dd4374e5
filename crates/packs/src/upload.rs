//! One try at writing a client's pack.

use std::sync::Arc;

use bytes::Bytes;
use deputy_store::StoreError;
use deputy_store::fetch::{SEGMENT_BLOCKS, Segment, SegmentId};
use deputy_store::format::Layout;
use deputy_store::key::{Key, NewKey};
use deputy_store::parts::Parts;
use deputy_store::store::Objects;
use deputy_store::tokens::Tokens;
use futures_util::TryFutureExt;

/// A whole pack, as it is stored under one key.
pub(crate) struct Encoded {
    pub(crate) key: Key,
    layout: Layout,
    /// The header, and then the segments. Each has its own allocation, so that the cache can let go of one at a time.
    object: Vec<Bytes>,
}

impl Encoded {
    pub(crate) fn new(objects: &Objects, key: Key, parts: &Parts) -> Encoded {
        let len = u32::try_from(parts.len()).expect("a batch's contents are far below 4 GiB");
        let (layout, seed, mut contents) = (Layout::whole(len), objects.checksum_seed(key), parts.reader());
        let ids = (0..layout.block_count().div_ceil(SEGMENT_BLOCKS))
            .map(|index| SegmentId { pack: key.pack, index });
        let segments = ids.map(|id| layout.encode_blocks(seed, id.blocks(), &mut contents).into());
        let object = [layout.header(seed).into()].into_iter().chain(segments).collect();
        Encoded { key, layout, object }
    }

    pub(crate) async fn put(
        objects: &Arc<Objects>,
        tokens: Option<&Arc<Tokens>>,
        new: NewKey,
        parts: &Parts,
    ) -> Result<Encoded, StoreError> {
        let check = |location| async move {
            if let Some(tokens) = tokens { tokens.check(location).await } else { Ok(()) }
        };
        check(None).await?;
        let encoded = Encoded::new(objects, new.key(), parts);
        let upload = objects.upload(new, encoded.object.clone()).and_then(|location| check(Some(location)));
        upload.await.inspect_err(|_| objects.discard(encoded.key))?;
        Ok(encoded)
    }

    /// Looks once whether the store has just these `parts` under `key`.
    pub(crate) async fn find(objects: &Objects, key: Key, parts: &Parts) -> Option<Encoded> {
        let encoded = Encoded::new(objects, key, parts);
        let len = encoded.layout.object_bytes();
        let found = objects.in_time(objects.get(key, 0..len)).await.flatten().ok()??;
        (found.object_bytes == len && found.bytes == encoded.object.concat()).then_some(encoded)
    }

    pub(crate) fn into_segments(self, objects: &Objects) -> Vec<(SegmentId, Segment)> {
        let (seed, pack) = (objects.checksum_seed(self.key), self.key.pack);
        let stored = (0..).map(|index| SegmentId { pack, index }).zip(self.object.into_iter().skip(1));
        stored.map(|(id, stored)| (id, Segment::decode(seed, id, &self.layout, stored))).collect()
    }
}
