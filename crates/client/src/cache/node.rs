//! A cached inode, and the rights that keep it valid.

use std::ops::Range;

use bytes::Bytes;
use deputy_proto::{
    Attr, Birth, Charge, Extents, Ino, Instant, Kind, MAX_FILE_BYTES, Mode, OpenMode, PackId, Seq, ShardId,
    Span, Target, Timestamp, Volume, Xattrs,
};

use super::contents::Contents;
use super::dir::{Dir, NameRight};
use crate::api::{Allocation, FsError, Piece, SetAttr, SetTime, Sought, Stat};
use crate::stream::{Area, Modification, OpenBatch, Slot, Within};

/// What a name points to. `None` if there is no such name.
pub(crate) type Dentry = Option<Target>;

pub(crate) struct Node {
    pub(super) attr: Attr,
    pub(super) xattrs: Xattrs,
    pub(super) body: Body,
    pub(super) home: ShardId,
    /// The right on the whole inode. Only a directory can be cached without one, under rights on names.
    pub(super) whole: Option<Mode>,
    /// Moving an inode takes a right on it, so this cannot go stale.
    pub(super) parent: Option<Ino>,
    /// Whether it may have a name in a directory of another shard.
    pub(super) is_remote: bool,
    pub(super) version: u64,
    pub(super) open_elsewhere: OpenMode,
    pub(super) is_watched: bool,
    pub(super) is_in_use: bool,
    pub(super) birth: Birth,
    pub(super) volume: Option<Volume>,
    pub(super) charge: Charge,

    pub(super) used_at: Instant,
    pub(super) changed_at: Instant,
    pub(super) was_downgraded: bool,
    /// The mode of a right that came by read-ahead, until a call has needed that much.
    pub(super) unused: Option<Mode>,

    /// The batch that created it, if this client did and has held it since. Otherwise zero.
    pub(super) created_in: Seq,
    pub(super) last_batch: Seq,
    /// The last record about it in `last_batch`, if that is of a kind that can be amended while the batch is open.
    pub(super) last_record: Option<Slot>,
    /// Whether it has changes of attributes or contents that are in no record yet.
    pub(super) is_modified: bool,
    /// If those include its extended attributes, the size that these had before.
    pub(super) recorded_xattr_bytes: Option<u32>,
}

pub(super) enum Body {
    File(Contents),
    Dir(Box<Dir>),
    Symlink(Box<Bytes>),
    Special,
}

impl Node {
    pub(super) fn new(attr: Attr, body: Body, home: ShardId, version: u64, now: Instant) -> Node {
        Node {
            attr,
            xattrs: Xattrs::default(),
            body,
            home,
            whole: None,
            parent: None,
            is_remote: false,
            version,
            open_elsewhere: OpenMode::READ,
            is_watched: false,
            is_in_use: false,
            birth: Birth::at(attr.atime),
            volume: None,
            charge: Charge::default(),
            used_at: now,
            changed_at: Instant::default(),
            was_downgraded: false,
            unused: None,
            created_in: Seq(0),
            last_batch: Seq(0),
            last_record: None,
            is_modified: false,
            recorded_xattr_bytes: None,
        }
    }

    pub(crate) fn attr(&self) -> &Attr {
        &self.attr
    }

    /// For a node that is held whole.
    pub(crate) fn stat(&self, ino: Ino) -> Stat {
        Stat {
            ino,
            attr: self.attr,
            holes: self.holes(),
            birth: self.birth,
            acl: self.xattrs.acl_digest(),
            version: self.version,
            may_be_sealed: self.volume.is_some_and(|it| it.is_seal),
        }
    }

    pub(crate) fn birth(&self) -> Birth {
        self.birth
    }

    pub(crate) fn xattrs(&self) -> &Xattrs {
        &self.xattrs
    }

    pub(crate) fn is_dir(&self) -> bool {
        self.attr.kind == Kind::Dir
    }

    pub(crate) fn dir(&self) -> Option<&Dir> {
        if let Body::Dir(dir) = &self.body { Some(dir) } else { None }
    }

    pub(super) fn dir_mut(&mut self) -> Option<&mut Dir> {
        if let Body::Dir(dir) = &mut self.body { Some(dir) } else { None }
    }

    pub(crate) fn symlink(&self) -> Option<&Bytes> {
        if let Body::Symlink(target) = &self.body { Some(target) } else { None }
    }

    /// The shard that keeps it.
    pub(crate) fn home(&self) -> ShardId {
        self.home
    }

    /// A directory's parent. For a file, where it was last found or created, if that is known.
    pub(crate) fn parent(&self) -> Option<Ino> {
        self.parent
    }

    /// Where a modification of it counts as being made. `None` if it has no name left.
    pub(crate) fn within(&self) -> Option<Within> {
        let only_parent = self.parent.filter(|_| self.is_dir() || self.attr.nlink == 1);
        (self.attr.nlink > 0).then_some(only_parent.map_or(Within::Unknown, Within::Dir))
    }

    pub(crate) fn is_remote(&self) -> bool {
        self.is_remote
    }

    pub(crate) fn mark_remote(&mut self) {
        self.is_remote = true;
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    /// The most that other clients may have it open in, as far as that matters under this right.
    pub(crate) fn open_elsewhere(&self) -> OpenMode {
        self.open_elsewhere
    }

    /// Whether another client must be told each new size.
    pub(crate) fn is_watched(&self) -> bool {
        self.is_watched
    }

    /// Whether another client may have it open or locked.
    pub(crate) fn is_in_use(&self) -> bool {
        self.is_in_use
    }

    pub(crate) fn volume(&self) -> Option<Volume> {
        self.volume
    }

    pub(crate) fn charge(&self) -> &Charge {
        &self.charge
    }

    #[inline]
    pub(crate) fn area(&self) -> Area {
        self.charge.tops().last().copied()
    }

    /// Whether it counts towards any quota.
    #[inline]
    pub(crate) fn is_charged(&self) -> bool {
        !self.charge.tops().is_empty()
    }

    /// The right on the whole inode, if any.
    pub(crate) fn whole(&self) -> Option<Mode> {
        self.whole
    }

    /// Whether the whole inode is held in at least this mode.
    pub(crate) fn holds(&self, mode: Mode) -> bool {
        self.whole >= Some(mode)
    }

    pub(crate) fn name_rights(&self) -> &[NameRight] {
        self.dir().map_or(&[], |dir| &dir.name_rights)
    }

    /// Whether `name` in it is held in at least this mode.
    pub(crate) fn covers(&self, name: &[u8], mode: Mode) -> bool {
        self.holds(mode)
            || self.dir().and_then(|dir| dir.right_on(name)).is_some_and(|right| right.mode >= mode)
    }

    pub(crate) fn writes_names(&self) -> bool {
        self.name_rights().iter().any(|right| right.mode == Mode::Write)
    }

    pub(crate) fn name_rights_in<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a NameRight> {
        self.name_rights().iter().filter(|right| right.overlaps(span))
    }

    /// Whether this client gave up writing it and then needed it back.
    pub(crate) fn was_regained(&self) -> bool {
        self.was_downgraded && self.holds(Mode::Write)
    }

    pub(crate) fn used_at(&self) -> Instant {
        self.used_at
    }

    pub(crate) fn touch(&mut self, now: Instant) {
        self.used_at = now;
        self.unused.take_if(|mode| *mode == Mode::Read);
    }

    /// Whether its right was fetched ahead, and no call has needed it yet.
    pub(crate) fn is_unused(&self) -> bool {
        self.unused.is_some()
    }

    /// When this client last changed it, or zero.
    pub(crate) fn changed_at(&self) -> Instant {
        self.changed_at
    }

    /// Whether this client created it, and has held some right on it since.
    pub(crate) fn was_made_here(&self) -> bool {
        self.created_in != Seq(0)
    }

    pub(crate) fn is_unchanged(&self) -> bool {
        self.changed_at == Instant::default()
    }

    /// Its share of the cache's limit.
    pub(crate) fn weight(&self) -> usize {
        1 + self.dir().map_or(0, |dir| dir.entries.len())
    }

    /// Returns `None` on a miss: no right in at least `mode` covers the name.
    pub(crate) fn lookup(
        &mut self,
        name: &[u8],
        mode: Mode,
        now: Instant,
    ) -> Result<Option<Dentry>, FsError> {
        let (holds_whole, is_removed) = (self.holds(mode), self.attr.nlink == 0);
        let dir = self.dir_mut().ok_or(FsError::NotDir)?;
        if is_removed {
            return Err(FsError::NotFound);
        }
        let dentry = dir.entries.get(name);
        if !holds_whole {
            let Some(right) = dir.right_on_mut(name).filter(|right| right.mode >= mode) else {
                return Ok(None);
            };
            right.is_polled = right.mode > mode && dentry.is_none();
            if !right.is_polled {
                right.used_at = now;
            }
        }
        Ok(Some(dentry))
    }

    /// The directory must be held whole.
    pub(crate) fn list(&self) -> Result<deputy_proto::Entries, FsError> {
        Ok(self.dir().ok_or(FsError::NotDir)?.entries.clone())
    }

    pub(crate) fn read(&self, offset: u64, len: u32) -> Result<Vec<Piece>, FsError> {
        let Body::File(contents) = &self.body else { return Err(FsError::IsDir) };
        let end = offset.saturating_add(len.into()).min(self.attr.size);
        Ok(contents.read(offset.min(end)..end))
    }

    pub(crate) fn holes(&self) -> u64 {
        if let Body::File(contents) = &self.body {
            self.attr.size.saturating_sub(contents.data_bytes())
        } else {
            0
        }
    }

    /// `None` if there is no such place before the end of the file, which counts as a hole.
    pub(crate) fn seek(&self, offset: u64, sought: Sought) -> Result<Option<u64>, FsError> {
        let Body::File(contents) = &self.body else { return Err(FsError::IsDir) };
        Ok(match sought {
            _ if offset >= self.attr.size => None,
            Sought::Data => contents.next_data(offset),
            Sought::Hole => Some(contents.next_hole(offset).min(self.attr.size)),
        })
    }

    pub(crate) fn require_file(&self) -> Result<(), FsError> {
        match self.attr.kind {
            Kind::File => Ok(()),
            Kind::Dir => Err(FsError::IsDir),
            _ => Err(FsError::Invalid),
        }
    }

    /// Without the dirty bytes.
    pub(crate) fn extents(&self) -> Option<&Extents> {
        if let Body::File(contents) = &self.body { Some(contents.extents()) } else { None }
    }

    /// The offset of the first byte in `range` that is in no pack yet.
    pub(crate) fn first_dirty(&self, range: &Range<u64>) -> Option<u64> {
        if let Body::File(contents) = &self.body { contents.first_dirty(range) } else { None }
    }

    /// Only for naming another place that has the same bytes.
    pub(crate) fn extents_mut(&mut self) -> Option<&mut Extents> {
        self.contents_mut().map(Contents::extents_mut)
    }

    pub(crate) fn into_extents(self) -> Option<Extents> {
        if let Body::File(contents) = self.body { Some(contents.into_extents()) } else { None }
    }
}

/// Changes of attributes and contents, for use inside `Writeback::modify`. None can fail: a size or contents change only
/// once [`Node::require_file`] and [`file_range`] have allowed it.
impl Node {
    pub(crate) fn set_attr(&mut self, set: &SetAttr, time: Timestamp) {
        if set.ends_privileges() {
            self.drop_capabilities();
        }
        self.set_attr_keeping_capabilities(set, time);
    }

    pub(crate) fn set_attr_keeping_capabilities(&mut self, set: &SetAttr, time: Timestamp) {
        if let Some(size) = set.size {
            let old_size = std::mem::replace(&mut self.attr.size, size);
            self.contents_mut().expect("it is a file").clear(size..old_size);
            self.attr.mtime = time;
        }
        if let Some(dir) = self.dir_mut().filter(|_| set.mtime.is_some()) {
            dir.names_changed_at = Instant::default();
        }
        let resolve = |set| if let SetTime::At(at) = set { at } else { time };
        let attr = &mut self.attr;
        attr.perm = set.perm.map_or(attr.perm, |perm| perm & 0o7777);
        attr.uid = set.uid.unwrap_or(attr.uid);
        attr.gid = set.gid.unwrap_or(attr.gid);
        attr.atime = set.atime.map_or(attr.atime, resolve);
        attr.mtime = set.mtime.map_or(attr.mtime, resolve);
        attr.changed(time);
    }

    pub(crate) fn write(&mut self, offset: u64, data: Bytes, time: Timestamp) {
        self.drop_capabilities();
        let end = offset + data.len() as u64;
        self.contents_mut().expect("it is a file").write(offset, data);
        (self.attr.size, self.attr.mtime, self.attr.ctime) = (self.attr.size.max(end), time, time);
    }

    /// Like a write of `range`, with the bytes of `extents` and zeros between them.
    pub(crate) fn borrow(&mut self, range: Range<u64>, extents: Extents, time: Timestamp) {
        self.drop_capabilities();
        let (old_size, end) = (self.attr.size, range.end);
        self.contents_mut().expect("it is a file").borrow(range, extents, old_size);
        (self.attr.size, self.attr.mtime, self.attr.ctime) = (old_size.max(end), time, time);
    }

    pub(crate) fn allocate(&mut self, range: Range<u64>, how: Allocation, time: Timestamp) {
        self.drop_capabilities();
        let size = if how.extend { self.attr.size.max(range.end) } else { self.attr.size };
        if how.zero {
            self.contents_mut().expect("it is a file").clear(range);
        }
        if how.zero || size != self.attr.size {
            (self.attr.size, self.attr.mtime) = (size, time);
        }
        self.attr.ctime = time;
    }

    pub(crate) fn set_xattrs(&mut self, xattrs: Xattrs) {
        self.recorded_xattr_bytes.get_or_insert(self.xattrs.bytes() as u32);
        self.xattrs = xattrs;
    }

    /// A file's capabilities go with any change of its contents or owners.
    #[inline]
    fn drop_capabilities(&mut self) {
        if self.xattrs.get(Xattrs::CAPABILITIES).is_some() && !self.is_dir() {
            let mut xattrs = self.xattrs.clone();
            xattrs.set(Xattrs::CAPABILITIES, None);
            self.set_xattrs(xattrs);
        }
    }

    fn contents_mut(&mut self) -> Option<&mut Contents> {
        if let Body::File(contents) = &mut self.body { Some(contents) } else { None }
    }
}

/// Its ties to the stream of its home shard.
impl Node {
    /// The last batch that depends on any right on it. No release of the whole inode may overtake that batch.
    pub(crate) fn last_batch(&self) -> Seq {
        self.last_batch
    }

    pub(crate) fn created_in(&self) -> Seq {
        self.created_in
    }

    pub(crate) fn is_modified(&self) -> bool {
        self.is_modified
    }

    /// Makes `seq` the last batch that needs a right on it.
    pub(crate) fn note_dependent(&mut self, seq: Seq) {
        (self.last_batch, self.last_record) = (seq, None);
    }

    /// Notes that batch `seq` needs the right on `name`.
    pub(super) fn note_dependent_on_name(&mut self, name: &[u8], seq: Seq) {
        if let Some(right) = self.dir_mut().and_then(|dir| dir.right_on_mut(name)) {
            right.last_batch = seq;
        }
    }

    pub(super) fn note_changed(&mut self, seq: Seq, record: Option<Slot>, now: Instant) {
        (self.last_batch, self.last_record, self.changed_at, self.unused) = (seq, record, now, None);
        if let Some(dir) = self.dir_mut() {
            dir.last_change = seq;
        }
    }

    /// Marks it as modified in the open batch `seq`, and returns what that batch must be told.
    pub(crate) fn note_modified(
        &mut self,
        ino: Ino,
        seq: Seq,
        written: Range<u64>,
        now: Instant,
    ) -> Modification {
        self.note_changed(seq, self.last_record.filter(|_| self.last_batch == seq), now);
        let is_first = !std::mem::replace(&mut self.is_modified, true);
        Modification {
            ino,
            is_first,
            written,
            xattr_bytes: self.recorded_xattr_bytes.map(|_| self.xattrs.bytes()),
            at: now,
        }
    }

    /// Puts its modifications into a record of the open batch, and its dirty bytes into that batch's `pack`.
    pub(crate) fn write_out(&mut self, ino: Ino, pack: PackId, batch: &mut OpenBatch) {
        self.is_modified = false;
        let edits = self.contents_mut().map(|contents| contents.write_out(pack, batch.pack_mut()));
        batch.write_out(ino, self.last_record.take(), self.attr.settings(), edits.unwrap_or_default());
        if let Some(before) = self.recorded_xattr_bytes.take() {
            batch.write_out_xattrs(ino, self.xattrs.clone(), self.xattrs.bytes() > before as usize);
        }
    }

    /// For an inode with no name left. If it was created in the open batch `seq` too, nobody else can know of it, or want its
    /// last bytes. Returns how many that spares.
    pub(crate) fn forget_modifications(&mut self, seq: Seq) -> usize {
        if self.created_in != seq {
            return 0;
        }
        self.is_modified = false;
        self.contents_mut().map_or(0, |contents| contents.dirty_bytes())
    }

    /// The record in the open batch `seq` that may have removed its last name, unless something must follow that record.
    pub(crate) fn removal_in(&self, seq: Seq) -> Option<Slot> {
        self.last_record.filter(|_| self.last_batch == seq && !self.is_modified)
    }
}

/// Fails if the range would end past the largest size that a file may have.
pub(crate) fn file_range(offset: u64, len: u64) -> Result<Range<u64>, FsError> {
    offset
        .checked_add(len)
        .filter(|&end| end <= MAX_FILE_BYTES)
        .map(|end| offset..end)
        .ok_or(FsError::TooLarge)
}
