//! The calls on one inode's attributes and contents.

use bytes::Bytes;
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Kind, MAX_FILE_BYTES, Mode, OpenMode};

use crate::node::Node;
use crate::waiting::{Context, Step};
use crate::{Allocation, Client, Done, FsError, Handle, Position, SetAttr, SetTime, Stat};

/// Keeps a pack within what its offsets can express, however large a batch is allowed to be.
const MAX_WRITE_BYTES: usize = 64 << 20;

impl Client {
    /// Makes sure that `ino` can be modified now. `grows` says whether that could add to its extents.
    fn need_writable(
        &mut self,
        cx: &mut Context,
        ino: Ino,
        handle: Option<Handle>,
        grows: impl FnOnce(&Node) -> bool,
    ) -> Step<&mut Node> {
        let node = self.need_whole(cx, ino, Mode::Write)?;
        let (home, is_dir, grows) = (node.home, node.is_dir(), grows(node));
        if self.damage.exists() {
            let opened_in = handle.and_then(|handle| self.handles.get_mut(handle).ok()?.last_dir);
            self.damage.admit_update(ino, is_dir, self.parent_of(ino).or(opened_in))?;
        }
        if grows {
            self.need_space(home)?;
        }
        self.need_room(home)?;
        Ok(self.node_mut(ino))
    }

    pub(crate) fn set_attr(
        &mut self,
        cx: &mut Context,
        ino: Ino,
        handle: Option<Handle>,
        set: &SetAttr,
    ) -> Step<Done> {
        handle.map(|handle| self.handles.inode(handle)).transpose()?;
        let time = self.now.wall;
        if set.size.is_some() {
            self.need_mode(cx, ino, OpenMode::WRITE)?;
        }
        // A shard cannot tell a file that was cut and then extended from one with a hole punched in it.
        let node = self.need_writable(cx, ino, handle, |node| set.size > Some(node.attr.size))?;
        if let Some(size) = set.size {
            resize(node, size)?;
            node.attr.mtime = time;
        }
        let resolve = |set| if let SetTime::At(at) = set { at } else { time };
        let attr = &mut node.attr;
        attr.perm = set.perm.map_or(attr.perm, |perm| perm & 0o7777);
        (attr.uid, attr.gid) = (set.uid.unwrap_or(attr.uid), set.gid.unwrap_or(attr.gid));
        (attr.atime, attr.mtime) =
            (set.atime.map_or(attr.atime, resolve), set.mtime.map_or(attr.mtime, resolve));
        attr.ctime = time;
        self.modified(ino, cx, 0);
        Ok(Done::Stat(self.expose_attr(ino)))
    }

    pub(crate) fn open(
        &mut self,
        cx: &mut Context,
        ino: Ino,
        mode: OpenMode,
        truncate: bool,
    ) -> Step<(Stat, Handle, OpenMode)> {
        let mode = self.need_mode(cx, ino, mode)?;
        require_file(self.node_mut(ino))?;
        if truncate {
            self.set_attr(cx, ino, None, &SetAttr { size: Some(0), ..SetAttr::default() })?;
        }
        Ok((self.expose_attr(ino), self.handles.open_file(ino, self.parent_of(ino), mode), mode))
    }

    pub(crate) fn read(
        &mut self,
        cx: &mut Context,
        handle: Handle,
        offset: u64,
        len: u32,
        fills_pages: bool,
    ) -> Step<Done> {
        let ino = self.handles.inode(handle)?;
        self.need_whole(cx, ino, Mode::Read)?;
        if let Some(mapped) = self.handles.mapped(ino).filter(|_| fills_pages) {
            mapped.refreshed(offset..offset.saturating_add(len.into()));
        }
        let node = self.node_mut(ino);
        let end = offset.saturating_add(u64::from(len)).min(node.attr.size);
        Ok(Done::Data(node.contents_mut().ok_or(FsError::IsDir)?.read(offset.min(end)..end)))
    }

    pub(crate) fn write(
        &mut self,
        cx: &mut Context,
        handle: Handle,
        position: Position,
        data: &Bytes,
    ) -> Step<Done> {
        let (ino, time) = (self.handles.inode(handle)?, self.now.wall);
        if data.len() > MAX_WRITE_BYTES {
            return Err(FsError::Invalid.into());
        }
        if data.is_empty() {
            return Ok(Done::Unit);
        }
        self.need_room_for_bytes()?;
        // The descriptor's own mode has lapsed if this client was evicted.
        let is_mapped = matches!(position, Position::Mapped(_));
        let mode = self.need_mode(cx, ino, if is_mapped { OpenMode::MAP_WRITE } else { OpenMode::WRITE })?;
        let size = self.need_writable(cx, ino, Some(handle), |_| true)?.attr.size;
        let offset =
            if let Position::At(offset) | Position::Mapped(offset) = position { offset } else { size };
        let end = end_of(offset, data.len() as u64)?;
        let mapped = self.handles.mapped(ino);
        let is_stale = mapped.as_ref().is_none_or(|mapped| mapped.is_stale(&(offset..end)));
        if is_mapped && (mode.maps.is_none() || is_stale && !probe::planted(Bug::WriteBackStalePage)) {
            probe::reached("refused to write a mapped page back");
            return Err(FsError::StalePage.into());
        }
        mapped.into_iter().for_each(|mapped| mapped.refreshed(offset..end));
        let node = self.node_mut(ino);
        node.contents_mut().ok_or(FsError::IsDir)?.write(offset, data.clone());
        (node.attr.size, node.attr.mtime, node.attr.ctime) = (node.attr.size.max(end), time, time);
        self.modified(ino, cx, data.len());
        Ok(Done::Unit)
    }

    pub(crate) fn allocate(
        &mut self,
        cx: &mut Context,
        handle: Handle,
        offset: u64,
        len: u64,
        how: Allocation,
    ) -> Step<Done> {
        let (ino, time, end) = (self.handles.inode(handle)?, self.now.wall, end_of(offset, len)?);
        self.need_mode(cx, ino, OpenMode::WRITE)?;
        let node = self.need_writable(cx, ino, Some(handle), |_| true)?;
        let contents = node.contents_mut().ok_or(FsError::IsDir)?;
        if how.zero {
            contents.clear(offset..end);
        }
        let size = if how.extend { node.attr.size.max(end) } else { node.attr.size };
        if how.zero || size != node.attr.size {
            (node.attr.size, node.attr.mtime) = (size, time);
        }
        node.attr.ctime = time;
        self.modified(ino, cx, 0);
        Ok(Done::Unit)
    }
}

fn require_file(node: &Node) -> Result<(), FsError> {
    match node.attr.kind {
        Kind::File => Ok(()),
        Kind::Dir => Err(FsError::IsDir),
        _ => Err(FsError::Invalid),
    }
}

fn end_of(offset: u64, len: u64) -> Result<u64, FsError> {
    offset.checked_add(len).filter(|&end| end <= MAX_FILE_BYTES).ok_or(FsError::TooLarge)
}

fn resize(node: &mut Node, size: u64) -> Result<(), FsError> {
    require_file(node)?;
    let old = std::mem::replace(&mut node.attr.size, end_of(size, 0)?);
    node.contents_mut().expect("it is a file").clear(size..old);
    Ok(())
}
