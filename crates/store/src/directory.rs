//! A store in a directory. Everything here blocks.
//!
//! The directory may be moved, unmounted or mounted over at any moment, and then its path leads somewhere else.
//! So each operation follows the path once, checks the marker in what it finds, and works through that descriptor.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deputy_proto::{PackId, PackStamp, ShardId};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, mkdirat, openat, renameat, statat, unlinkat};
use rustix::io::Errno;

use crate::backend::{
    Location, MARKER, MARKER_TEXT, MARKS, MaybeDamage, Slice, dir_name, missing_marker, pack_named, stamp,
};
use crate::key::{Key, TRIES, tries_dir};
use crate::listing::{Listing, TempFile};
use crate::permits::Permit;

const READ_DIR: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);
/// A pack has the bytes of files of any owner and mode, so only the user who runs the cluster may read it.
const PRIVATE_DIR: u32 = 0o700;
const PRIVATE_FILE: u32 = 0o600;
const NEW_FILE: OFlags = OFlags::WRONLY.union(OFlags::CREATE).union(OFlags::EXCL).union(OFlags::CLOEXEC);
/// An overlay keeps what it covers mounted, and so has another device. But a device's number comes again after an unmount.
const PERMIT_LIFE: Duration = Duration::from_secs(1);
const TOKEN_PREFIX: &str = "token-";
/// An older token has been left by a mount that ended.
const TOKEN_LIFE_SECONDS: i64 = 120;

pub(crate) struct Directory {
    /// The cluster's own part of the store.
    path: PathBuf,
    /// A mount's writes are proved by its tokens, but nobody checks a server's. So that uses no overlay but one that is [allowed](Self::allow_file_system).
    is_servers: bool,
    /// Where a permit was last found, and when.
    allowed: Mutex<Option<(Location, Instant)>>,
    /// Shards whose directories this process knows to be durable.
    synced: Mutex<FxHashSet<ShardId>>,
}

impl Directory {
    pub(crate) fn new(path: PathBuf, is_servers: bool) -> Directory {
        Directory { path, is_servers, allowed: Mutex::default(), synced: Mutex::default() }
    }

    pub(crate) fn create(&self) -> io::Result<()> {
        let missing = self.path.ancestors().take_while(|dir| !dir.exists()).count();
        DirBuilder::new().recursive(true).mode(PRIVATE_DIR).create(&self.path)?;
        self.path.ancestors().take(missing + 1).try_for_each(|dir| File::open(dir)?.sync_all())?;
        publish(&File::open(&self.path)?, MARKER, &[MARKER_TEXT.into()])?;
        self.allow_file_system()
    }

    /// Lets servers use the store on the file system that it is on now.
    pub(crate) fn allow_file_system(&self) -> io::Result<()> {
        let root = self.open()?;
        self.lacking_permit(&root)?.map_or(Ok(()), |name| publish(&root, &name, &[]))
    }

    /// The name of the file that would allow the file system of `root`, if that needs one and has none.
    fn lacking_permit(&self, root: &File) -> io::Result<Option<String>> {
        if !Permit::is_needed_for(root)? {
            return Ok(None);
        }
        let location = location_of(root)?;
        if self.allowed.lock().is_some_and(|(at, found)| at == location && found.elapsed() < PERMIT_LIFE) {
            return Ok(None);
        }
        let permit = Permit::of(root)?;
        if unless_missing(statat(root, &permit.name, AtFlags::empty()))?.is_none() {
            if !permit.is_inherited(&names(root)?) {
                return Ok(Some(permit.name));
            }
            // The old one holds until this succeeds.
            _ = openat(root, &permit.name, NEW_FILE, Mode::from_raw_mode(PRIVATE_FILE));
        }
        *self.allowed.lock() = Some((location, Instant::now()));
        Ok(None)
    }

    /// Fails unless the store is there.
    pub(crate) fn open(&self) -> io::Result<File> {
        let root = openat(CWD, &self.path, READ_DIR, Mode::empty())
            .and_then(|root| statat(&root, MARKER, AtFlags::empty()).and(Ok(root)));
        let root = unless_missing(root)?.map(File::from);
        let root = root.ok_or_else(|| {
            io::Error::other(missing_marker(self.path.file_name().unwrap_or_default().display()))
        })?;
        if self.is_servers
            && let Some(name) = self.lacking_permit(&root)?
        {
            let permit = self.path.join(name);
            return Err(io::Error::other(format!(
                "it is on overlayfs or FUSE, and was not made there. If all nodes see what is written there, create {}",
                permit.display()
            )));
        }
        Ok(root)
    }

    /// `None` if nothing has been written to that shard yet.
    fn open_shard(&self, root: &File, shard: ShardId) -> io::Result<Option<File>> {
        let dir = open_dir(root, &dir_name(shard))?;
        match &dir {
            Some(dir) if dir.metadata()?.dev() != root.metadata()?.dev() => {
                Err(io::Error::other(format!("another file system is mounted on the packs of shard {shard}")))
            }
            _ => Ok(dir),
        }
    }

    /// On success the object is durable.
    pub(crate) fn put(&self, key: Key, parts: &[Bytes]) -> io::Result<Location> {
        self.put_in(self.open()?, key, parts)
    }

    /// The same, if the directory that takes the object has the `stamp`. Otherwise it writes nothing, and returns `None`.
    pub(crate) fn put_beside(
        &self,
        stamp: Option<Key>,
        key: Key,
        parts: &[Bytes],
    ) -> io::Result<Option<Location>> {
        let root = self.open()?;
        let has_stamp = stamp.is_some_and(|it| statat(&root, it.to_string(), AtFlags::empty()).is_ok());
        has_stamp.then(|| self.put_in(root, key, parts)).transpose()
    }

    fn put_in(&self, root: File, key: Key, parts: &[Bytes]) -> io::Result<Location> {
        let pack = key.pack;
        let is_new = make_dir(&root, &dir_name(pack.shard))?;
        // Whoever else made it may not have synced that yet.
        if is_new || !self.synced.lock().contains(&pack.shard) {
            root.sync_all()?;
            self.synced.lock().insert(pack.shard);
        }
        let dir = self.open_shard(&root, pack.shard)?.ok_or(Errno::NOENT)?;
        if !key.is_later() {
            publish(&dir, &key.name(), parts)?;
        } else {
            let name = tries_dir(pack);
            make_dir(&dir, &name)?;
            let tries = open_dir(&dir, &name)?.ok_or(Errno::NOENT)?;
            let published = publish(&tries, &key.id.to_string(), parts);
            published.inspect_err(|_| _ = unlinkat(&dir, &name, AtFlags::REMOVEDIR))?;
            dir.sync_all()?;
        }
        // A copy that has taken the store's place meanwhile may lack the pack.
        let location = location_of(&root)?;
        if location == location_of(&self.open()?)? {
            Ok(location)
        } else {
            Err(io::Error::other("it was replaced during a write"))
        }
    }

    pub(crate) fn get(&self, key: Key, range: Range<u64>) -> io::Result<Option<Slice>> {
        let Some(dir) = self.open_shard(&self.open()?, key.pack.shard)? else { return Ok(None) };
        let file = unless_missing(openat(dir, key.name(), OFlags::CLOEXEC, Mode::empty()))?;
        let Some(file) = file.map(File::from) else { return Ok(None) };
        let stat = file.metadata()?;
        let mut bytes = vec![0; range.end.min(stat.len()).saturating_sub(range.start) as usize];
        file.read_exact_at(&mut bytes, range.start).map_err(|error| match Errno::from_io_error(&error) {
            // The last two are what ext4 and XFS give for a bad checksum or structure.
            Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN) => MaybeDamage::error(bytes.len() as u64, error),
            _ => error,
        })?;
        Ok(Some(Slice { bytes: bytes.into(), object_bytes: stat.len() }))
    }

    pub(crate) fn list(&self, shard: ShardId) -> io::Result<Listing> {
        let dir = self.open_shard(&self.open()?, shard)?;
        dir.map_or_else(|| Ok(Listing::default()), |dir| list(&dir, shard))
    }

    pub(crate) fn stamps(&self, packs: &[PackId]) -> io::Result<Vec<Option<PackStamp>>> {
        let Some(dir) = self.open_shard(&self.open()?, PackId::SHARED)? else {
            return Ok(vec![None; packs.len()]);
        };
        let of = |&pack: &PackId| {
            let stat = unless_missing(statat(&dir, Key::first(pack).name(), AtFlags::empty()))?;
            Ok(stat
                .map(|it| stamp(&(it.st_size, it.st_mtime, it.st_mtime_nsec, it.st_ctime, it.st_ctime_nsec))))
        };
        packs.iter().map(of).collect()
    }

    /// So few names take one call to read, which shows one moment.
    pub(crate) fn later_tries(&self, pack: PackId) -> io::Result<Vec<Key>> {
        let Some(dir) = self.open_shard(&self.open()?, pack.shard)? else { return Ok(Vec::new()) };
        let paths = paths_in(&dir, &tries_dir(pack))?;
        Ok(paths.iter().filter_map(|path| Key::named(pack.shard, path)).collect())
    }

    /// With or without a marker.
    pub(crate) fn has_packs(&self) -> io::Result<bool> {
        let Some(root) = unless_missing(openat(CWD, &self.path, READ_DIR, Mode::empty()))?.map(File::from)
        else {
            return Ok(false);
        };
        for shard in
            names(&root)?.iter().filter_map(|name| name.parse().ok()).map(ShardId).chain([PackId::SHARED])
        {
            let Some(dir) = self.open_shard(&root, shard)? else { continue };
            if !list(&dir, shard)?.objects.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// One file that cannot be deleted does not stop the others from being deleted.
    pub(crate) fn delete(&self, shard: ShardId, names: &[String]) -> io::Result<()> {
        let Some(dir) = self.open_shard(&self.open()?, shard)? else { return Ok(()) };
        let delete = |name: &String| {
            let unlinked = if name.ends_with('/') { Ok(()) } else { unlinkat(&dir, name, AtFlags::empty()) };
            if let Some((tries, _)) = name.split_once('/') {
                // It goes with the last thing in it.
                _ = unlinkat(&dir, tries, AtFlags::REMOVEDIR);
            }
            unless_missing(unlinked).err()
        };
        names.iter().filter_map(delete).reduce(|first, _| first).map_or(Ok(()), Err)?;
        // A pack that comes back is deleted again, but a ticket would be spent twice.
        if shard == MARKS { dir.sync_all() } else { Ok(()) }
    }

    /// It need not be durable. Old ones are deleted.
    pub(crate) fn write_token(&self, token: u64) -> io::Result<Location> {
        let root = self.open()?;
        let file = File::from(openat(&root, token_name(token), NEW_FILE, Mode::from_raw_mode(PRIVATE_FILE))?);
        let limit = file.metadata()?.mtime() - TOKEN_LIFE_SECONDS;
        for name in names(&root)?.iter().filter(|name| name.starts_with(TOKEN_PREFIX)) {
            if statat(&root, name, AtFlags::empty()).is_ok_and(|stat| stat.st_mtime < limit) {
                _ = unlinkat(&root, name, AtFlags::empty());
            }
        }
        location_of(&root)
    }

    pub(crate) fn find_token(&self, token: u64) -> io::Result<bool> {
        Ok(unless_missing(statat(self.open()?, token_name(token), AtFlags::empty()))?.is_some())
    }

    pub(crate) fn delete_token(&self, token: u64) -> io::Result<()> {
        Ok(unlinkat(self.open()?, token_name(token), AtFlags::empty())?)
    }
}

fn token_name(token: u64) -> String {
    format!("{TOKEN_PREFIX}{token:016x}")
}

fn location_of(root: &File) -> io::Result<Location> {
    root.metadata().map(|root| Location { device: root.dev(), inode: root.ino() })
}

fn list(dir: &File, shard: ShardId) -> io::Result<Listing> {
    let (mut listing, mut paths) = (Listing::default(), Vec::new());
    for name in names(dir)? {
        match name.strip_suffix(TRIES).and_then(|name| pack_named(shard, name)) {
            Some(pack) => match paths_in(dir, &name)? {
                tries if tries.is_empty() => listing.temp_files.push(TempFile { pack, name: name + "/" }),
                tries => paths.extend(tries),
            },
            None => paths.push(name),
        }
    }
    for name in paths {
        if let Some(key) = Key::named(shard, &name) {
            let stat = unless_missing(statat(dir, &name, AtFlags::empty()))?;
            let file = stat.filter(|stat| FileType::from_raw_mode(stat.st_mode).is_file());
            listing.objects.extend(file.map(|stat| (key, stat.st_size as u64)));
        } else if let Some(key) = name.split_once('#').and_then(|(name, _)| Key::named(shard, name)) {
            listing.temp_files.push(TempFile { pack: key.pack, name });
        }
    }
    Ok(listing)
}

/// Returns whether it is new.
fn make_dir(parent: &File, name: &str) -> io::Result<bool> {
    match mkdirat(parent, name, Mode::from_raw_mode(PRIVATE_DIR)) {
        Err(Errno::EXIST) => Ok(false),
        made => Ok(made.map(|()| true)?),
    }
}

fn open_dir(parent: &File, name: &str) -> io::Result<Option<File>> {
    Ok(unless_missing(openat(parent, name, READ_DIR, Mode::empty()))?.map(File::from))
}

/// What is in the directory `name`, as paths from its `parent`.
fn paths_in(parent: &File, name: &str) -> io::Result<Vec<String>> {
    let names = open_dir(parent, name)?.map_or(Ok(Vec::new()), |dir| names(&dir))?;
    Ok(names.iter().filter(|it| !it.starts_with('.')).map(|it| format!("{name}/{it}")).collect())
}

/// Makes a whole, durable file called `name`.
fn publish(dir: &File, name: &str, parts: &[Bytes]) -> io::Result<()> {
    let mut number = 1;
    let (mut file, temporary) = loop {
        let temporary = format!("{name}#{number}");
        match openat(dir, &temporary, NEW_FILE, Mode::from_raw_mode(PRIVATE_FILE)) {
            Err(Errno::EXIST) => number += 1,
            file => break (File::from(file?), temporary),
        }
    };
    if let Err(error) = parts.iter().try_for_each(|part| file.write_all(part)).and_then(|()| file.sync_all())
    {
        // Failing that, the collector finds it.
        _ = unlinkat(dir, &temporary, AtFlags::empty());
        return Err(error);
    }
    debug_assert!(statat(dir, name, AtFlags::empty()).is_err(), "{name} is written twice");
    renameat(dir, &temporary, dir, name)?;
    dir.sync_all()
}

fn names(dir: &File) -> io::Result<Vec<String>> {
    Dir::read_from(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn unless_missing<T>(result: rustix::io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(Errno::NOENT) => Ok(None),
        result => Ok(Some(result?)),
    }
}
