//! Pages that a direct read may fill after they have been written back.
//!
//! The kernel drops a clean page though a read has hold of it, and never writes it back again. No look at `/proc` can rule such a read
//! out. So the mount *keeps* a reference to each page that is written back. Before those bytes are read or synced, it saves what has
//! changed in it. If the kernel has been given another page in its place by then, a mapping may have shown old bytes, and that is a loss.
//!
//! Nothing tells when a read has let go of a page. A sign of one decides only for how long its file's pages are kept.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use deputy_client::{Handle, Position, op};
use deputy_proto::Ino;
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::hold::Holds;
use super::mapped::ANYWHERE;
use super::read_buffers::WriteBack;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{Host, KeptPage};

/// For the whole mount: of files with no sign of a direct read, and of the others. Each takes a page and its copy.
const MAX_PAGES: [usize; 2] = [8 << 10, 32 << 10];
/// How many of the oldest make room together.
const PAGES_TO_FREE: usize = 256;
/// How often a page is compared with its copy while there is no sign. Otherwise each sync would read all that earlier ones have saved.
const MAX_COMPARISONS: u32 = 8;

/// A page's offset, and its place in the order in which all were kept.
type Key = (u64, u64);

#[derive(Default)]
pub(super) struct KeptPages(Mutex<State>);

#[derive(Default)]
struct State {
    files: BTreeMap<Ino, File>,
    /// By [`File::has_sign`].
    by_age: [BTreeMap<u64, (Ino, u64)>; 2],
    kept: u64,
    turns_to_make_room: Arc<Turns>,
}

#[derive(Default)]
struct File {
    pages: BTreeMap<Key, Page>,
    has_sign: bool,
    /// Held from a look at the pages until they are saved, so that no later write is undone.
    turns: Arc<Turns>,
}

/// The mutex of `futures` wakes a waiter under its own lock, and a host may poll it from there.
#[derive(Default)]
struct Turns {
    is_taken: AtomicBool,
    waiters: Holds,
}

impl Turns {
    async fn take(self: Arc<Turns>) -> Turn {
        loop {
            let progress = self.waiters.next_progress();
            if !self.is_taken.swap(true, Ordering::SeqCst) {
                return Turn(self);
            }
            let _ = progress.await;
        }
    }
}

struct Turn(Arc<Turns>);

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.is_taken.store(false, Ordering::SeqCst);
        self.0.waiters.wake_all();
    }
}

#[derive(Clone)]
struct Page {
    reference: Arc<dyn KeptPage>,
    saved: Bytes,
    /// The file's bytes that have been changed in another way since.
    overwritten: RangeSet<u64>,
    is_replaced: bool,
    comparisons: u32,
}

impl Page {
    /// The ranges of the file for which it still counts.
    fn parts(&self, offset: u64) -> Vec<Range<u64>> {
        self.overwritten.gaps(&(offset..offset + self.saved.len() as u64)).collect()
    }
}

impl KeptPages {
    /// Visits the pages that have any of `range`, and lets those go for which `stays` returns false.
    fn retain(
        &self,
        ino: Ino,
        range: &Range<u64>,
        page_bytes: u64,
        mut stays: impl FnMut(Key, &mut Page) -> bool,
    ) {
        let State { files, by_age, .. } = &mut *self.0.lock();
        let Some(file) = files.get_mut(&ino) else { return };
        let keys = keys_of(range, page_bytes);
        for ((_, age), _) in file.pages.extract_if(keys, |&key, page| !stays(key, page)) {
            by_age[usize::from(file.has_sign)].remove(&age);
        }
    }

    /// `None` at once for nearly all files, which have no kept pages.
    async fn turn(&self, ino: Ino) -> Option<Turn> {
        let turns = Arc::clone(&self.0.lock().files.get(&ino)?.turns);
        Some(turns.take().await)
    }

    fn let_go(&self, ino: Ino, keys: &[Key]) {
        let State { files, by_age, .. } = &mut *self.0.lock();
        for key @ (_, age) in keys {
            files.get_mut(&ino).and_then(|file| file.pages.remove(key));
            by_age.iter_mut().for_each(|it| _ = it.remove(age));
        }
    }

    fn has_sign(&self, ino: Ino) -> bool {
        self.0.lock().files.get(&ino).is_some_and(|file| file.has_sign)
    }

    fn note_sign(&self, ino: Ino) {
        let State { files, by_age: [without, with], .. } = &mut *self.0.lock();
        if let Some(file) = files.get_mut(&ino).filter(|file| !file.has_sign) {
            file.has_sign = true;
            with.extend(file.pages.keys().filter_map(|(_, age)| without.remove_entry(age)));
        }
    }

    fn oldest_in_excess(&self) -> BTreeMap<Ino, Vec<Key>> {
        let (state, mut oldest) = (self.0.lock(), BTreeMap::<_, Vec<_>>::new());
        for (by_age, _) in state.by_age.iter().zip(MAX_PAGES).filter(|(by_age, most)| by_age.len() > *most) {
            for (&age, &(ino, offset)) in by_age.iter().take(PAGES_TO_FREE) {
                oldest.entry(ino).or_default().push((offset, age));
            }
        }
        oldest
    }
}

/// Of the pages that have any of `range`.
fn keys_of(range: &Range<u64>, page_bytes: u64) -> Range<Key> {
    let first = if range.is_empty() { range.end } else { range.start - range.start % page_bytes };
    (first, 0)..(range.end, 0)
}

/// The parts of `range` that lie in one page each.
pub fn by_page(range: Range<u64>, page_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = (range.start - range.start % page_bytes..range.end).step_by(page_bytes as usize);
    starts.map(move |start| start.max(range.start)..range.end.min(start + page_bytes))
}

impl<H: Host> Filesystem<H> {
    /// These pages, from `offset` on, have been written back.
    pub(super) async fn keep_pages(&self, origin: Origin, ino: Ino, offset: u64, written: WriteBack) {
        let WriteBack { data, pages, has_sign } = written;
        let parts = by_page(offset..offset + data.len() as u64, self.host.page_bytes());
        for (reference, Range { start, end }) in pages.into_iter().zip(parts) {
            let saved = Bytes::copy_from_slice(&data[(start - offset) as usize..(end - offset) as usize]);
            let page =
                Page { reference, saved, overwritten: RangeSet::new(), is_replaced: false, comparisons: 0 };
            let State { files, by_age, kept, .. } = &mut *self.kept_pages.0.lock();
            let file = files.entry(ino).or_default();
            *kept += 1;
            by_age[usize::from(file.has_sign)].insert(*kept, (ino, start));
            file.pages.insert((start, *kept), page);
        }
        if has_sign {
            self.kept_pages.note_sign(ino);
        }
        if !self.kept_pages.oldest_in_excess().is_empty() {
            Box::pin(self.make_room(origin)).await;
        }
    }

    async fn make_room(&self, origin: Origin) {
        let turns = Arc::clone(&self.kept_pages.0.lock().turns_to_make_room);
        let _turn = turns.take().await;
        while let Some((ino, _)) = self.kept_pages.oldest_in_excess().pop_first() {
            let _turn = self.kept_pages.turn(ino).await;
            self.seek_sign(ino).await;
            let keys = self.kept_pages.oldest_in_excess().remove(&ino).unwrap_or_default();
            if self.compare_and_save(origin, ino, &keys).await.is_err() {
                return;
            }
            self.kept_pages.let_go(ino, &keys);
        }
    }

    /// Before pages are compared for the last time. A reader that was awake at their write-back may be asleep by now.
    async fn seek_sign(&self, ino: Ino) {
        if !self.kept_pages.has_sign(ino) && self.host.direct_read_into(ino, ANYWHERE).await.is_sign() {
            self.kept_pages.note_sign(ino);
        }
    }

    /// `None` at once if none of `range` is kept.
    async fn turn_for(&self, ino: Ino, range: &Range<u64>) -> Option<Turn> {
        let keys = keys_of(range, self.host.page_bytes());
        self.kept_pages.0.lock().files.get(&ino)?.pages.range(keys).next()?;
        self.kept_pages.turn(ino).await
    }

    /// Before `range` is written back. That is from the very pages that were kept, unless those have been replaced.
    pub(super) async fn supersede_kept(&self, ino: Ino, range: Range<u64>) {
        let Some(_turn) = self.turn_for(ino, &range).await else { return };
        self.kept_pages.retain(ino, &range, self.host.page_bytes(), |_, page| page.is_replaced);
    }

    /// Before a call changes `range`.
    pub(super) async fn overwrite_kept(&self, ino: Ino, range: Range<u64>) {
        let Some(_turn) = self.turn_for(ino, &range).await else { return };
        self.kept_pages.retain(ino, &range, self.host.page_bytes(), |(offset, _), page| {
            page.overwritten.insert(range.clone());
            !page.parts(offset).is_empty()
        });
    }

    /// Before `range` is read or synced. It fails only if it is interrupted: the client core reports a loss.
    pub async fn save_late_reads(&self, origin: Origin, ino: Ino, range: Range<u64>) -> Result<()> {
        let Some(_turn) = self.turn_for(ino, &range).await else { return Ok(()) };
        Box::pin(self.save_changed_pages(origin, ino, &range)).await
    }

    pub(super) async fn save_all_late_reads(&self, origin: Origin) -> Result<()> {
        let files = Vec::from_iter(self.kept_pages.0.lock().files.keys().copied());
        for ino in files {
            self.save_late_reads(origin, ino, ANYWHERE).await?;
        }
        Ok(())
    }

    /// Before `pages` are filled. After a sign, read-ahead over kept pages is refused, and the kernel then asks only for those that are used.
    pub(super) async fn replace_kept(&self, origin: Origin, ino: Ino, pages: Range<u64>) -> Result<()> {
        let Some(_turn) = self.turn_for(ino, &pages).await else { return Ok(()) };
        Box::pin(self.save_changed_pages(origin, ino, &pages)).await?;
        let (page_bytes, mut outcome) = (self.host.page_bytes(), Ok(()));
        let is_allowed = pages.end - pages.start == page_bytes || !self.kept_pages.has_sign(ino);
        self.kept_pages.retain(ino, &pages, page_bytes, |_, page| {
            page.is_replaced |= is_allowed;
            outcome = outcome.and(if page.is_replaced { Ok(()) } else { Err(Errno::INTR) });
            true
        });
        outcome
    }

    /// Before a descriptor that can store is closed. The last takes the kept pages with it.
    pub(super) async fn release_storer(&self, origin: Origin, ino: Ino, handle: Handle) {
        let turn = self.kept_pages.turn(ino).await;
        if turn.is_some() && self.storers.of(ino) == [handle] {
            let _ = Box::pin(self.save_changed_pages(origin, ino, &ANYWHERE)).await;
            self.kept_pages.retain(ino, &ANYWHERE, self.host.page_bytes(), |_, _| false);
            self.kept_pages.0.lock().files.remove(&ino);
        }
        self.storers.released(ino, handle);
    }

    /// Under the file's turn.
    async fn save_changed_pages(&self, origin: Origin, ino: Ino, range: &Range<u64>) -> Result<()> {
        let (mut keys, mut expiring) = (Vec::new(), Vec::new());
        self.kept_pages.retain(ino, range, self.host.page_bytes(), |key, page| {
            keys.push(key);
            page.comparisons = page.comparisons.saturating_add(1);
            expiring.extend((page.comparisons >= MAX_COMPARISONS).then_some(key));
            true
        });
        if !expiring.is_empty() {
            self.seek_sign(ino).await;
        }
        self.compare_and_save(origin, ino, &keys).await?;
        if !self.kept_pages.has_sign(ino) {
            self.kept_pages.let_go(ino, &expiring);
        }
        Ok(())
    }

    async fn compare_and_save(&self, origin: Origin, ino: Ino, keys: &[Key]) -> Result<()> {
        let Some(handle) = self.storers.of(ino).pop().filter(|_| !keys.is_empty()) else { return Ok(()) };
        // It stands for stores, which the mapping allows.
        let origin = Origin { is_exempt: true, has_taken_effect: true, ..origin };
        let page =
            |key: &Key| Some((*key, self.kept_pages.0.lock().files.get(&ino)?.pages.get(key)?.clone()));
        let (page_bytes, pages) = (self.host.page_bytes(), Vec::from_iter(keys.iter().filter_map(page)));
        let references = pages.iter().map(|(_, page)| Arc::clone(&page.reference)).collect();
        let Ok(present) = self.host.read_kept(references).await else {
            return self.call(origin, op::LoseStores { handle }).await;
        };
        for ((key @ (offset, _), page), now) in pages.into_iter().zip(present) {
            if now == page.saved {
                continue;
            }
            let within = |part: &Range<u64>| (part.start - offset) as usize..(part.end - offset) as usize;
            let mut outcome = Ok(());
            for part in page.parts(offset).iter().filter(|it| now[within(it)] != page.saved[within(it)]) {
                let (position, data) = (Position::Mapped(part.start), now.slice(within(part)));
                outcome = outcome.and(match page.is_replaced {
                    true => self.call(origin, op::LoseStores { handle }).await.and(Err(Errno::IO)),
                    false => self.call(origin, op::Write { handle, position, data }).await,
                });
                self.with(|cache| cache.changed_unseen(self.host.now(), ino)).await;
            }
            match outcome {
                Err(Errno::INTR) => return outcome,
                Err(errno) => tracing::error!(%ino, offset, %errno, "a direct read into a mapping is lost"),
                Ok(()) => {}
            }
            self.kept_pages.retain(ino, &(offset..offset + 1), page_bytes, |other, page| {
                if other == key {
                    page.saved = now.clone();
                }
                other != key || outcome.is_ok()
            });
        }
        Ok(())
    }
}
