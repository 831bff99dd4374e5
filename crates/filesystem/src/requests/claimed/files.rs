//! Opening and closing files in a claimed tree.
//!
//! A descriptor is *direct*, and goes past the page cache, if it only writes and no cached one is open. Its writes then come whole, in
//! fewer requests. An older reader might be holding the last page, and would copy its zeros once the file had grown.
//!
//! Any other can be mapped for stores. So where the mount allows none, one that reads and writes is direct too. And a mount that
//! can't see calls could join no append, so there only programs use the cache.

use deputy_client::{Created, Handle, Piece, op};
use deputy_kernel_cache::Dentry;
use deputy_proto::{Ino, OpenMode};

use crate::errno::Result;
use crate::host::Host;
use crate::reply::{EntryReply, OpenReply};
use crate::requests::open_files::Route;
use crate::requests::{Filesystem, Opening, Origin, Unsent};

impl<H: Host> Filesystem<H> {
    /// No other mount writes here, so nothing can be in a reader's way.
    fn mode_for(&self, opening: Opening) -> OpenMode {
        Some(opening.mode(self.host.allows_stores())).filter(|mode| mode.writes).unwrap_or(OpenMode::READ)
    }

    fn is_direct(&self, opening: Opening, uses_pages: bool) -> bool {
        match opening.mode(true) {
            OpenMode::EXECUTE => false,
            _ if !self.host.sees_calls() => true,
            OpenMode::WRITE => !uses_pages,
            mode => mode.writes && !self.host.allows_stores(),
        }
    }

    /// Whether a direct descriptor may come after one that uses the cache. Then each `read` must begin with a getattr.
    pub(super) fn must_see_reads(&self) -> bool {
        self.host.sees_calls() && !self.host.allows_stores()
    }

    pub(in crate::requests) async fn claimed_open(
        &self,
        origin: Origin,
        ino: Ino,
        opening: Opening,
    ) -> Result<OpenReply> {
        self.await_doubted(ino, || self.host.is_dying(origin.request.thread)).await?;
        let checked = Origin { reads: opening.can_read(), ..self.through(origin, [ino]) };
        let mode = match opening.mode(true) {
            OpenMode::EXECUTE if !checked.is_exempt => OpenMode::EXECUTE,
            _ => self.mode_for(opening),
        };
        let opened = self.call(checked, op::Open { ino, mode }).await?;
        Ok(self.admit_claimed(origin, ino, opened.handle, opening).await)
    }

    pub(in crate::requests) async fn claimed_create(
        &self,
        origin: Origin,
        dentry: Dentry,
        perm: u16,
        opening: Opening,
    ) -> Result<(OpenReply, EntryReply)> {
        let (place, mode) = (self.place(&dentry), self.mode_for(opening));
        let exclusive = !place.is_nameless() || opening.has(libc::O_EXCL);
        let call = op::Create { place: place.clone(), perm, exclusive, truncate: false, mode };
        let create = self.call(self.through(origin, [place.dir]), call);
        let Created { found, handle, .. } = self.naming(origin, &place, create).await?;
        let entry = self.entry(origin, place.dir, found.stat, None).await;
        Ok((self.admit_claimed(origin, found.stat.ino, handle, opening).await, entry))
    }

    /// The kernel files no reply during a write that extends the file, so then it would be too late to withdraw a timeout.
    async fn admit_claimed(&self, origin: Origin, ino: Ino, handle: Handle, opening: Opening) -> OpenReply {
        let mode = self.mode_for(opening);
        self.files.opened((ino, handle), origin.request.thread);
        if opening.has(libc::O_DSYNC) {
            self.files.descriptor((ino, handle), |it| it.is_syncing = true);
        }
        if mode.writes {
            self.begin_change(ino).await;
        }
        let is_direct = self.files.with(ino, |file| {
            if mode.reserves() {
                file.allow_stores(handle);
            }
            let is_direct = self.is_direct(opening, file.uses_pages());
            let is_followed = file.has_direct() || self.must_see_reads();
            file.route(handle, if is_direct { Route::Direct } else { Route::Cached { is_followed } });
            if !is_direct {
                self.claimed.nodes.lock().get(ino).into_iter().for_each(|node| node.may_have_pages = true);
            }
            is_direct
        });
        OpenReply { handle, is_direct, keeps_pages: true, skips_flush: !mode.writes }
    }

    pub(in crate::requests) fn claimed_release(&self, ino: Ino, opening: Opening) {
        if self.mode_for(opening).writes {
            self.claimed.nodes.lock().end_change(ino);
        }
    }

    /// The kernel has the true size, and no right ends while the claim lasts.
    pub(in crate::requests) async fn claimed_fill(
        &self,
        origin: Origin,
        ino: Ino,
        call: op::Read,
    ) -> Result<(Vec<Piece>, Unsent)> {
        self.claimed.nodes.lock().get(ino).into_iter().for_each(|node| node.may_have_pages = true);
        self.save_landed_for_fill(origin, ino, self.pages(call.offset, call.len.into())).await?;
        let pieces = self.call(origin, op::Read { fills_pages: false, ..call }).await?;
        Ok((pieces, self.note_fill(ino)))
    }
}
