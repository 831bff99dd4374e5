//! Opening, reading and writing files.
//!
//! Every write reaches the client core before it returns: the kernel's writeback cache would hide data from a
//! recall. Reads and writes bypass the page cache, which is for mappings: see `mapped.rs`.

use std::ops::Range;

use bytes::Bytes;
use deputy_client::{Created, Handle, Opened, Piece, Sought, Stat, op};
use deputy_kernel_cache::{Access, Dentry, EntryFor, NodeId, Reply, Write};
use deputy_proto::{Ino, OpenMode};

use super::libraries::Late;
use super::mapped::hull;
use super::names::entry_reply;
use super::open_files::Route;
use super::pieces::total_length;
use super::vectors::Part;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::Host;
use crate::reply::{Cacheable, EntryReply, OpenReply, Receipt};

/// The kernel's `__FMODE_EXEC`, which it leaves among the flags.
const FOR_EXEC: i32 = 0x20;
/// The bytes that an append may have changed, unless it is known to have landed at its offset.
pub(super) const ANYWHERE: Range<u64> = 0..u64::MAX;

/// How a program asked for a file to be opened: the flags of `open`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening(pub i32);

impl Opening {
    pub(super) fn has(self, flag: i32) -> bool {
        self.0 & flag != 0
    }

    pub(super) fn can_read(self) -> bool {
        self.0 & libc::O_ACCMODE != libc::O_WRONLY
    }

    fn access(self) -> Access {
        Access { reads: self.can_read(), writes: self.0 & libc::O_ACCMODE != libc::O_RDONLY }
    }

    pub(super) fn mode(self, allows_stores: bool) -> OpenMode {
        match self.0 & libc::O_ACCMODE {
            libc::O_RDONLY if self.has(FOR_EXEC) => OpenMode::EXECUTE,
            libc::O_RDONLY => OpenMode::MAP_READ,
            libc::O_RDWR if allows_stores => OpenMode::MAP_WRITE,
            _ => OpenMode::WRITE,
        }
    }
}

#[derive(Clone, Debug)]
pub struct WriteRequest {
    pub ino: Ino,
    pub handle: Handle,
    pub offset: u64,
    pub data: Bytes,
    /// The descriptor's flags as they are now.
    pub flags: Opening,
    /// `FUSE_WRITE_CACHE`
    pub is_mapped_page: bool,
    /// `FUSE_WRITE_KILL_SUIDGID`
    pub drops_privileges: bool,
}

impl<H: Host> Filesystem<H> {
    /// Many mounts may append to one log, and would each wait for all. A lock is all that needs the size there, and its call shows that.
    fn for_opening(&self, origin: Origin, opening: Opening) -> Origin {
        let only_appends = !opening.can_read() && opening.has(libc::O_APPEND);
        Origin { reads: opening.can_read(), watches: !only_appends || !self.host.sees_calls(), ..origin }
    }

    pub async fn open(&self, origin: Origin, ino: Ino, opening: Opening) -> Result<Cacheable<OpenReply>> {
        if self.is_claimed() {
            return Box::pin(self.claimed_open(origin, ino, opening)).await.map(Cacheable::untracked);
        }
        let is_sealed = opening.0 & libc::O_ACCMODE == libc::O_RDONLY && self.seals.is_kept(NodeId::of(ino));
        let mut origin = self.for_opening(origin, opening);
        origin.watches &= !is_sealed;
        let mode = opening.mode(self.host.allows_stores());
        let opened = self.call(origin, op::Open { ino, mode }).await?;
        let (Opened { stat, handle, mode }, library) =
            if is_sealed { (opened, None) } else { self.reopen_if_library(origin, opened).await };
        self.files.opened((ino, handle), origin.request.thread);
        self.files.descriptor((ino, handle), |it| it.late = library);
        self.watch_size(origin, ino, handle);
        let say = |cache: &mut Reply<'_>| {
            (
                self.admit_file(cache, &stat, handle, (opening, mode), is_sealed),
                cache.hold_open(ino).filter(|_| origin.watches),
            )
        };
        let opened = self.reply(origin, say).await;
        if let (_, Some(ticket)) = opened.reply {
            // A thread that is being killed will only close the file.
            let _ = Box::pin(self.hold(origin.request.thread, ticket)).await;
        }
        Ok(opened.map(|(open, _)| open))
    }

    /// If another mount has just made the name, `ESTALE` has the kernel look again and check permissions.
    pub async fn create(
        &self,
        origin: Origin,
        dentry: Dentry,
        perm: u16,
        opening: Opening,
    ) -> Result<Cacheable<(OpenReply, EntryReply)>> {
        if self.is_claimed() {
            return Box::pin(self.claimed_create(origin, dentry, perm, opening))
                .await
                .map(Cacheable::untracked);
        }
        let origin = self.for_opening(origin, opening);
        let (exclusive, truncate) = (opening.has(libc::O_EXCL), opening.has(libc::O_TRUNC));
        let call = op::Create {
            place: self.place(&dentry),
            perm,
            exclusive,
            truncate,
            mode: opening.mode(self.host.allows_stores()),
        };
        let _creating = self.sizes.creating();
        let Created { found, handle, mode } = self.call(origin.about(dentry.parent), call).await?;
        self.files.opened((found.stat.ino, handle), origin.request.thread);
        Box::pin(self.let_readers_pass(found.stat.ino)).await;
        let say = |cache: &mut Reply<'_>| {
            let entry = entry_reply(cache, EntryFor::Change, &dentry, found.stat);
            self.watch_size(origin, found.stat.ino, handle);
            (self.admit_file(cache, &found.stat, handle, (opening, mode), false), entry)
        };
        Ok(self.reply_behind_checks(origin, (NodeId::of(found.stat.ino), found.stat), say).await)
    }

    fn watch_size(&self, origin: Origin, ino: Ino, handle: Handle) {
        if origin.watches {
            self.files.with(ino, |file| file.watch(handle));
        }
    }

    /// Notes the new descriptor, which the core has opened in `mode`, and chooses how the kernel is to treat it.
    fn admit_file(
        &self,
        cache: &mut Reply<'_>,
        stat: &Stat,
        handle: Handle,
        (opening, mode): (Opening, OpenMode),
        is_sealed: bool,
    ) -> OpenReply {
        let is_cached = is_sealed || mode.executes || mode == OpenMode::MAP_READ && self.host.caches_reads();
        self.files.with(stat.ino, |file| {
            file.route(handle, if is_cached { Route::Cached { is_followed: true } } else { Route::Direct });
            if mode.reserves() {
                file.allow_stores(handle);
            }
        });
        self.files.descriptor((stat.ino, handle), |it| {
            (it.is_syncing, it.is_sealed) = (opening.has(libc::O_DSYNC), is_sealed)
        });
        let keeps_pages = cache.open(stat, opening.access());
        OpenReply { handle, is_direct: !is_cached, keeps_pages, skips_flush: false }
    }

    /// The last descriptor of an open file has been closed.
    pub async fn release(&self, ino: Ino, handle: Handle, opening: Opening) {
        let descriptor = self.files.released((ino, handle));
        match self.is_claimed() {
            true => self.claimed_release(ino, opening),
            false => self.with(|cache| cache.close(ino, opening.access())).await,
        }
        if let Some(Late::RunBy(library)) = descriptor.and_then(|it| it.late) {
            self.host.close(library);
        }
        self.host.close(handle);
    }

    /// One that bypasses the page cache.
    pub async fn read(&self, origin: Origin, ino: Ino, call: op::Read) -> Result<Vec<Piece>> {
        let offset = call.offset;
        self.save_landed_in(origin, ino, offset..offset.saturating_add(call.len.into())).await?;
        let handle = self.reader_for(origin, ino, call.handle, offset).await?;
        let pieces = self.call(origin, op::Read { handle, ..call }).await?;
        self.write_through(origin, offset, &pieces).await?;
        let got = total_length(&pieces);
        if got > 0 && !self.is_claimed() && offset + got > self.inspect_cache(|cache| cache.size(ino)) {
            // A mapping or a `splice` may follow, which goes by the kernel's size.
            let _ = Box::pin(self.bring_size(origin, ino)).await;
        }
        Ok(pieces)
    }

    async fn bring_size(&self, origin: Origin, ino: Ino) -> Result<()> {
        let stat = self.call(origin, op::GetAttr { ino }).await?;
        match self.with(|cache| cache.begin_copy(self.host.now(), origin.request, &stat)).await {
            Some(ticket) => self.hold(origin.request.thread, ticket).await,
            None => Ok(()),
        }
    }

    /// Returns how many bytes it has written. Only a quota in a claimed tree can make that a part of them.
    pub async fn write(&self, origin: Origin, mut request: WriteRequest) -> Cacheable<Result<usize>> {
        let WriteRequest { ino, handle, offset, flags, .. } = request;
        let (thread, sent) = (origin.request.thread, request.data.len());
        if request.is_mapped_page {
            return Cacheable {
                reply: Box::pin(self.write_back(origin, ino, handle, offset, request.data))
                    .await
                    .and(Ok(sent)),
                receipt: Receipt::default(),
            };
        }
        if self.is_claimed() {
            return Cacheable::untracked(Box::pin(self.claimed_write(origin, request)).await);
        }
        // Should the wait be cut short, the change is made or fails like any other.
        let _ = self.follow_write_backs(origin).await;
        self.begin_tail(origin, (ino, handle), offset, sent);
        let mut outcome = Ok(true);
        let mut is_written = false;
        if flags.has(libc::O_APPEND) {
            match Box::pin(self.part_of_append(origin, (ino, handle), offset, &request.data)).await {
                Ok(Part::Written) => is_written = true,
                Ok(Part::Brings(data)) => request.data = data,
                Err(errno) => outcome = Err(errno),
            }
        }
        let end = offset + request.data.len() as u64;
        let mut bypassed = offset..end;
        if !is_written && outcome.is_ok() {
            bypassed = hull(bypassed, self.await_cuts(origin, ino, end).await);
            self.outdate_reads(origin, ino, offset..end).await;
            outcome = self.land(origin, &request, &mut bypassed).await;
            if outcome.is_ok() && sent < request.data.len() {
                self.note_rest((ino, handle), thread, offset, &request.data, sent);
                self.cache.lock().appended_ahead(ino, offset, (request.data.len() - sent) as u64);
            }
        }
        // The kernel sends no fsync after a write that bypasses its cache. O_SYNC includes this bit.
        if outcome.is_ok() && flags.has(libc::O_DSYNC) {
            let origin = Origin { has_taken_effect: true, ..origin };
            outcome = self.call(origin, op::Fsync { handle }).await.and(outcome);
        }
        let outcome = outcome.map(|appends| Write { offset, len: sent as u64, appends });
        let reply = self.end_write(origin, ino, outcome, bypassed).await.map(|it| it.and(Ok(sent)));
        self.answer_tail(origin, ino, outcome.is_ok());
        if outcome.is_ok() {
            return reply;
        }
        let noted = self.reply(origin, |cache| cache.not_written(ino, offset)).await;
        self.settle_after_write(ino);
        noted.map(|()| reply.reply)
    }

    /// `bypassed` has all the bytes that it may have changed, even if it has failed.
    async fn end_write(
        &self,
        origin: Origin,
        ino: Ino,
        outcome: Result<Write>,
        bypassed: Range<u64>,
    ) -> Cacheable<Result<()>> {
        self.changed(origin, ino);
        let may_be_elsewhere = bypassed == ANYWHERE;
        self.drop_bypassed(ino, bypassed).await;
        let write = match outcome {
            Ok(write) => write,
            Err(errno) => {
                self.settle_after_failure(ino, errno).await;
                return Cacheable { reply: Err(errno), receipt: Receipt::default() };
            }
        };
        if !write.appends {
            self.await_announced_sizes(origin, ino).await;
        }
        let is_settled = self.settle_append(origin, ino, write, may_be_elsewhere).await;
        let overshoots = is_settled
            && self.inspect_cache(|it| it.has_read_pages(ino) && it.size(ino) < write.offset + write.len);
        if overshoots {
            Box::pin(self.drop_short_pages(ino)).await;
        }
        let reply = match is_settled {
            true => self.reply(origin, |cache| cache.settled_append(ino, write)).await,
            false => self.reply(origin, |cache| cache.written(ino, write)).await,
        };
        if overshoots {
            Box::pin(self.let_readers_pass(ino)).await;
        }
        self.settle_after_write(ino);
        reply.map(Ok)
    }

    /// Any hole may be reported as data, and so it is if there is a doubt.
    pub async fn seek(&self, origin: Origin, ino: Ino, call: op::Seek) -> Result<u64> {
        let found = if self.may_hide_data(ino) {
            let size = self.call(origin, op::GetAttr { ino }).await?.attr.size;
            (call.offset < size).then_some(if call.sought == Sought::Data { call.offset } else { size })
        } else {
            self.call(origin, call).await?
        };
        found.ok_or(Errno::NXIO)
    }

    pub async fn allocate(&self, origin: Origin, ino: Ino, call: op::Allocate) -> Cacheable<Result<()>> {
        let _unstable = self.sizes.unstable(origin, ino);
        let (offset, len) = if call.how.extend { (call.offset, call.len) } else { (0, 0) };
        let zeroed = call.offset..call.offset.saturating_add(if call.how.zero { call.len } else { 0 });
        let _ = self.follow_write_backs(origin).await;
        self.outdate_reads(origin, ino, zeroed.clone()).await;
        if self.is_claimed() {
            return Cacheable::untracked(
                Box::pin(self.claimed_extension(self.as_unflagged_write(origin), ino, call)).await,
            );
        }
        let bypassed = hull(zeroed, self.await_cuts(origin, ino, offset.saturating_add(len)).await);
        let outcome = self.call(self.as_unflagged_write(origin), call).await;
        self.end_write(origin, ino, outcome.map(|()| Write { offset, len, appends: false }), bypassed).await
    }

    /// For a request with no flag that says whether it takes a file's privileges away. The kernel goes by the mode that it has cached.
    pub(super) fn as_unflagged_write(&self, origin: Origin) -> Origin {
        origin
            .dropping_privileges(!self.host.credentials(origin.request.thread, origin.uid).keeps_privileges())
    }

    /// Of a file or a directory. `fdatasync` saves the name and the attributes too.
    pub async fn fsync(&self, origin: Origin, node: NodeId, handle: Handle) -> Result<()> {
        self.save_landed(origin, self.ino(node)).await?;
        self.call(origin, op::Fsync { handle }).await?;
        // Another mount may have changed it since this one last looked. Whatever has been seen is saved.
        match self.call(origin, op::GetAttr { ino: self.ino(node) }).await {
            Ok(_) | Err(Errno::STALE) => Ok(()),
            Err(errno) => Err(errno),
        }
    }

    pub async fn syncfs(&self, origin: Origin) -> Result<()> {
        self.save_all_landed(origin).await?;
        self.call(origin, op::SyncAll {}).await
    }
}
