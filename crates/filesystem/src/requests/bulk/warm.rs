//! `deputy warm`, which reads a tree, and so leaves its contents in the machine's disk cache.

use deputy_client::{Sought, op};
use deputy_proto::{Entries, Ino, Kind, MAX_CHUNK_BYTES, Name, OpenMode, Place, Target};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::walk::Visitor;
use super::{Bulk, OpenFile};
use crate::errno::Result;
use crate::host::Host;

/// How many of one file are fetched at a time.
const CHUNKS_AT_A_TIME: u64 = 4;

struct Warmer<'a, H>(&'a Bulk<'a, H>, &'a dyn Fn(u64));

impl<H: Host> Bulk<'_, H> {
    /// `on_read` is told of so many more bytes, and may block while the cache takes those.
    pub async fn warm(&self, ino: Ino, on_read: &dyn Fn(u64)) {
        if let Some(stat) = self.conclude(self.call(op::GetAttr { ino }).await, Vec::new) {
            let top = Place { dir: ino, name: Name::default() };
            self.walk(&Warmer(self, on_read), false, top, Target { ino, kind: stat.attr.kind }).await;
        }
    }
}

impl<H: Host> Warmer<'_, H> {
    /// The lookup takes the permission to search.
    async fn is_still_at(&self, is_listed: bool, place: &Place, ino: Ino) -> Result<bool> {
        Ok(!is_listed || self.0.look_up(place).await?.is_some_and(|found| found.ino == ino))
    }
}

impl<H: Host> Visitor for Warmer<'_, H> {
    const WIDTH: usize = 32;
    /// False for what is above the top.
    type Dir = bool;

    async fn visit(&self, &is_listed: &bool, place: &Place, Target { ino, kind }: Target) -> Result<()> {
        if kind != Kind::File || !self.is_still_at(is_listed, place, ino).await? {
            return Ok(());
        }
        let (bulk, chunk) = (self.0, u64::from(MAX_CHUNK_BYTES));
        let opened = bulk.call(op::Open { ino, mode: OpenMode::READ }).await?;
        let file = OpenFile { host: &bulk.fs.host, handle: opened.handle, stat: opened.stat };
        let (handle, mut offset) = (file.handle, 0);
        while let Some(data) = bulk.call(op::Seek { handle, offset, sought: Sought::Data }).await? {
            offset = data.saturating_add(CHUNKS_AT_A_TIME * chunk);
            let read =
                |offset| bulk.call(op::Read { handle, offset, len: MAX_CHUNK_BYTES, fills_pages: false });
            let starts = (data..offset.min(file.stat.attr.size)).step_by(chunk as usize);
            stream::iter(starts)
                .map(Ok)
                .try_for_each_concurrent(None, async |at| read(at).await.map(drop))
                .await?;
            self.1(offset.min(file.stat.attr.size).saturating_sub(data));
        }
        Ok(())
    }

    async fn enter(&self, &is_listed: &bool, place: &Place, dir: Ino) -> Result<(bool, Entries)> {
        let is_there = self.is_still_at(is_listed, place, dir).await?;
        Ok((true, if is_there { self.0.list(dir).await? } else { Entries::default() }))
    }

    async fn leave(&self, _: &bool, _: &Place, _: Ino, _: bool) -> Result<()> {
        Ok(())
    }
}
