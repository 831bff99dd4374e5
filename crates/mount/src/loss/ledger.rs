//! What a mount passes on to the next one in its place: a loss that is still open, or that its own end is one.
//!
//! A job that goes by paths can outlive its mount, and must not find a clean slate. So each mount keeps a file, which
//! begins with a *dirty word* that says what a crash would lose, as a disk's dirty bit does. The word is mapped, so
//! setting it takes no system call, and it is current before any call is answered. A report of the open losses follows
//! it. The files are in `/run`, since no job outlives a reboot. A file's name ends in its mount's [`Tag`].

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use deputy_client::{Losses, Stakes};
use deputy_cluster::ClusterId;
use rustix::mm::{MapFlags, ProtFlags, mmap};
use tracing::error;

use super::place::Place;
use super::report::LossReport;
use crate::kernel::{Tag, ensure_state_is_shared, is_dead_mount};
use crate::view::View;
use crate::visits::links::unless_gone;

const DIR: &str = "/run/deputy-losses";

/// The bits of the dirty word, one for each field of [`Stakes`].
const UNSAVED: u32 = 1;
const CLAIMS: u32 = 2;
const LOSS: u32 = 4;
/// A later mount in the same place sets this one. It has a byte to itself.
const REPLACED: u32 = u32::from_ne_bytes([0, 1, 0, 0]);
const REPLACED_OFFSET: u64 = 1;
/// The upper half counts the requests that are under way, and may be about to set one of the bits.
const ONE_REQUEST: u32 = 1 << 16;
const _: () = assert!(REPLACED < ONE_REQUEST);
const WORD_BYTES: usize = size_of::<u32>();

pub(crate) struct Ledger {
    view: View,
    place: Place,
    /// The bits that can no longer be cleared.
    sticky: AtomicU32,
    own: OnceLock<Own>,
}

/// A request that may put something at stake. A mount that takes this one's place meanwhile starts with a loss.
pub(crate) struct Stake<'a>(Option<&'a AtomicU32>);

impl Drop for Stake<'_> {
    fn drop(&mut self) {
        self.0.inspect(|word| _ = word.fetch_sub(ONE_REQUEST, SeqCst));
    }
}

/// Another mount has taken this one's place. Syncs by path reach that one, which would not hear of a loss here.
pub(crate) struct Replaced;

/// This mount's file. It is locked for as long as the process lives.
struct Own {
    path: PathBuf,
    file: File,
    word: &'static AtomicU32,
    inherited: LossReport,
}

/// Whether a mount on `mountpoint`, which must be bare, has ended with a loss, or with work or locks at stake, by the records here.
pub fn has_left_work(cluster: ClusterId, mountpoint: &Path) -> Result<bool> {
    let place = Ledger::new(cluster, View::new(mountpoint, None)?)?.place;
    let records = unless_gone(fs::read_dir(DIR)).with_context(|| format!("cannot read {DIR}"))?;
    let own =
        records.into_iter().flatten().flatten().filter(|it| place.matches(&it.file_name().to_string_lossy()));
    let counts = |record: fs::DirEntry| {
        let word = u32::from_ne_bytes(*fs::read(record.path()).ok()?.first_chunk()?);
        Some(word & (UNSAVED | CLAIMS | LOSS) != 0)
    };
    Ok(own.filter_map(counts).any(|it| it))
}

impl Ledger {
    pub(crate) fn new(cluster: ClusterId, view: View) -> Result<Ledger> {
        let place = Place::of(cluster, view.mountpoint())
            .with_context(|| format!("cannot mount on {}", view.mountpoint().display()))?;
        Ok(Ledger { view, place, sticky: AtomicU32::new(0), own: OnceLock::new() })
    }

    /// With no symbolic link in it.
    pub(crate) fn mountpoint(&self) -> &Path {
        &self.place.resolved
    }

    /// Takes over from the earlier mounts in this place, and returns whether they have left a loss. Call once, just
    /// before programs can reach the mount.
    pub(crate) fn open(&self, tag: Tag) -> Result<bool> {
        DirBuilder::new().recursive(true).mode(0o700).create(DIR).context(DIR)?;
        ensure_state_is_shared(DIR.as_ref(), self.mountpoint())?;
        let take_over = || {
            let (inherited, superseded) = self.read_earlier()?;
            let own = Own::create(&self.place, tag, inherited)?;
            superseded.iter().try_for_each(|path| unless_gone(fs::remove_file(path)).map(drop))?;
            io::Result::Ok(own)
        };
        let own = take_over().with_context(|| format!("cannot keep track of losses in {DIR}"))?;
        Ok(self.own.get_or_init(|| own).inherited.is_open())
    }

    /// Also returns the files that are of no further use.
    ///
    /// A mount that still runs, perhaps saving after `umount --lazy`, counts as if it crashed now. This one's syncs
    /// don't speak for its changes. So does a dead one whose own file is not here: it may have been moved here.
    fn read_earlier(&self) -> io::Result<(LossReport, Vec<PathBuf>)> {
        let (mut inherited, mut superseded) = (LossReport::default(), Vec::new());
        let mut is_unaccounted_for = is_dead_mount(self.view.mountpoint());
        let its_ending = Tag::at(self.view.mountpoint()).map(|tag| format!("-{tag}"));
        for entry in fs::read_dir(DIR)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if self.place.matches(&name)
                && let Some(mut file) =
                    unless_gone(File::options().read(true).write(true).open(entry.path()))?
            {
                let (is_dead, mut bytes) = (file.try_lock_shared().is_ok(), Vec::new());
                if !is_dead {
                    file.write_all_at(&[1], REPLACED_OFFSET)?;
                }
                file.read_to_end(&mut bytes)?;
                let mut left = decode(&bytes);
                left.follows_crash |=
                    !is_dead && bytes.first_chunk().is_some_and(|&it| u32::from_ne_bytes(it) >= ONE_REQUEST);
                superseded.extend((is_dead || left.is_open()).then(|| entry.path()));
                inherited.merge(left);
                is_unaccounted_for &= !its_ending.as_ref().is_some_and(|it| name.ends_with(it));
            }
        }
        inherited.follows_crash |= is_unaccounted_for;
        Ok((inherited, superseded))
    }

    /// The client's stakes have changed, and no program has been answered since.
    pub(crate) fn set_stakes(&self, stakes: Stakes) {
        let Some(own) = self.own.get() else { return };
        let Stakes { has_unsaved_changes, has_claims, has_loss } = stakes;
        let bits = [(has_unsaved_changes, UNSAVED), (has_claims, CLAIMS), (has_loss, LOSS)];
        let word = bits.iter().fold(0, |word, &(is_set, bit)| if is_set { word | bit } else { word });
        own.word.fetch_or(word, SeqCst);
        own.word.fetch_and(word | self.sticky.load(SeqCst) | !(UNSAVED | CLAIMS | LOSS), SeqCst);
    }

    /// Keep what it returns until the request has had its effect. The later mount sets its bit before it reads the word, so one of
    /// the two sees the other.
    pub(crate) fn begin_stake(&self) -> Result<Stake<'_>, Replaced> {
        if self.is_replaced() {
            return Err(Replaced);
        }
        let word = self.own.get().map(|own| own.word);
        let (before, stake) = (word.map_or(0, |word| word.fetch_add(ONE_REQUEST, SeqCst)), Stake(word));
        if before & REPLACED == 0 { Ok(stake) } else { Err(Replaced) }
    }

    /// See [`Replaced`].
    pub(crate) fn is_replaced(&self) -> bool {
        self.own.get().is_some_and(|own| own.word.load(SeqCst) & REPLACED != 0)
    }

    pub(crate) fn has_loss(&self) -> bool {
        self.own.get().is_some_and(|own| own.word.load(SeqCst) & LOSS != 0)
    }

    /// The core's losses together with those that it has inherited.
    pub(crate) fn report(&self, losses: &Losses) -> LossReport {
        let inherited = self.own.get().filter(|_| losses.is_inherited).map(|own| own.inherited.clone());
        inherited.unwrap_or_default().followed_by(losses, &self.view)
    }

    pub(crate) fn describe(&self, losses: &Losses) {
        if let Some(Err(error)) = self.own.get().map(|own| write_report(&own.file, &self.report(losses))) {
            error!(%error, "cannot write to {DIR}, so the next mount here will know of a loss, but not of what");
        }
    }

    /// The mount is about to refuse all calls, write-backs among them. So closing a file no longer shows that its
    /// stores are safe.
    pub(crate) fn begin_leaving(&self) {
        self.sticky.store(CLAIMS, SeqCst);
    }

    /// Returns whether the mount leaves no loss behind.
    pub(crate) fn close(&self) -> Result<bool> {
        let Some(own) = self.own.get() else { return Ok(true) };
        let is_clean = own.word.load(SeqCst) & (UNSAVED | CLAIMS | LOSS) == 0;
        if is_clean {
            unless_gone(fs::remove_file(&own.path))
                .with_context(|| format!("cannot remove {}", own.path.display()))?;
        }
        Ok(is_clean)
    }
}

impl Own {
    #[allow(unsafe_code)]
    fn create(place: &Place, tag: Tag, inherited: LossReport) -> io::Result<Own> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let unique = format!("{}.{now}-{tag}", std::process::id());
        let (draft, path) = (Path::new(DIR).join(&unique), Path::new(DIR).join(place.file_name(&unique)));
        let file = File::create_new(&draft)?;
        file.lock()?;
        file.write_all_at(&if inherited.is_open() { LOSS } else { 0 }.to_ne_bytes(), 0)?;
        write_report(&file, &inherited)?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is aligned and never removed. The file has the word, which this process changes only
        // through this reference, and others only by a single byte.
        let word = unsafe {
            AtomicU32::from_ptr(
                mmap(std::ptr::null_mut(), WORD_BYTES, access, MapFlags::SHARED, &file, 0)?.cast(),
            )
        };
        fs::rename(draft, &path)?;
        Ok(Own { path, file, word, inherited })
    }
}

fn write_report(file: &File, report: &LossReport) -> io::Result<()> {
    let json = serde_json::to_vec(report)?;
    file.write_all_at(&json, WORD_BYTES as u64)?;
    file.set_len((WORD_BYTES + json.len()) as u64)
}

/// Only the word decides. The report may be late or torn.
fn decode(bytes: &[u8]) -> LossReport {
    let (word, json) = bytes.split_first_chunk().unwrap_or((&[u8::MAX; WORD_BYTES], &[]));
    let word = u32::from_ne_bytes(*word);
    let mut report: LossReport =
        serde_json::from_slice(json).ok().filter(|_| word & LOSS != 0).unwrap_or_default();
    report.follows_crash |= word & (UNSAVED | CLAIMS) != 0 || word & LOSS != 0 && !report.is_open();
    report
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_word_decides_whatever_the_report_says() {
        let report = serde_json::to_vec(&LossReport { count: 2, ..LossReport::default() }).unwrap();
        let left = |word: u32, json: &[u8]| {
            let left = decode(&[&word.to_ne_bytes(), json].concat());
            (left.count, left.follows_crash)
        };
        assert_eq!(left(0, &report), (0, false));
        assert_eq!(left(UNSAVED, &report), (0, true));
        assert_eq!(left(CLAIMS, b""), (0, true));
        assert_eq!(left(LOSS, &report), (2, false));
        assert_eq!(left(LOSS, &report[..9]), (0, true));
        assert!(decode(b"").is_open());
    }
}
