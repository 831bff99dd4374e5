//! A source tree drawn from a seed, which real tar unpacks and which can be checked byte for byte afterwards.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;

use fastrand::Rng;

const CHECKERS: usize = 4;

pub(crate) struct Tree {
    /// A directory comes just before everything in it, as in an archive.
    entries: Vec<Entry>,
}

struct Entry {
    path: PathBuf,
    mode: u32,
    mtime: u64,
    body: Body,
}

enum Body {
    Directory,
    File { length: usize, seed: u64 },
    Symlink(PathBuf),
}

impl Tree {
    /// `files` files, mostly small, in nested directories below one called `name`.
    pub(crate) fn new(name: &str, files: usize) -> Tree {
        let mut rng = Rng::with_seed(
            name.bytes().fold(files as u64, |seed, byte| seed.rotate_left(7) ^ u64::from(byte)),
        );
        let mut entries = Vec::new();
        let mut add = |rng: &mut Rng, path, mode, body| {
            entries.push(Entry { path, mode, mtime: rng.u64(1 << 29..1 << 30), body });
        };
        let mut dir = PathBuf::from(name);
        add(&mut rng, dir.clone(), 0o755, Body::Directory);
        for n in 0..files {
            if rng.u8(..14) == 0 {
                let depth = dir.components().count();
                dir = dir.components().take(rng.usize(1..=depth + 2).min(8)).collect();
                dir.push(format!("dir{n}"));
                add(&mut rng, dir.clone(), 0o775, Body::Directory);
            }
            let stem: String = (0..rng.u8(1..16)).map(|_| rng.lowercase()).collect();
            let name = format!("{stem}-{n}.c");
            let length = if rng.u16(..4000) == 0 { rng.usize(..3 << 20) } else { 1 << rng.u8(..14) };
            let body = Body::File { length: rng.usize(length / 2..=length), seed: rng.u64(..) };
            let mode = rng.choice([0o644, 0o644, 0o755, 0o440]).unwrap();
            add(&mut rng, dir.join(&name), mode, body);
            if rng.u8(..200) == 0 {
                add(&mut rng, dir.join(format!("link{n}")), 0o777, Body::Symlink(name.into()));
            }
        }
        Tree { entries }
    }

    #[track_caller]
    pub(crate) fn unpack_in(&self, parent: &Path) {
        let mut tar = Command::new("tar").arg("-xpC").arg(parent).stdin(Stdio::piped()).spawn().unwrap();
        let written = self.archive(BufWriter::new(tar.stdin.take().unwrap()));
        assert!(tar.wait().unwrap().success(), "tar failed in {}", parent.display());
        written.unwrap();
    }

    /// Panics unless `parent` holds exactly this tree: every name, byte, mode and time.
    pub(crate) fn check_in(&self, parent: &Path) {
        let mut children = BTreeMap::<&Path, Vec<String>>::new();
        for entry in &self.entries {
            let name = entry.path.file_name().unwrap().to_str().unwrap().to_owned();
            children.entry(entry.path.parent().unwrap()).or_default().push(name);
        }
        children.values_mut().for_each(|names| names.sort());
        thread::scope(|scope| {
            for share in self.entries.chunks(self.entries.len().div_ceil(CHECKERS)) {
                scope.spawn(|| {
                    for entry in share.iter() {
                        let names = children.get(&*entry.path).map_or(&[][..], Vec::as_slice);
                        let path = parent.join(&entry.path);
                        entry.check(&path, names).unwrap_or_else(|error| panic!("{path:?}: {error}"));
                    }
                });
            }
        });
    }

    fn archive(&self, out: impl Write) -> io::Result<()> {
        let mut archive = tar::Builder::new(out);
        for Entry { path, mode, mtime, body } in &self.entries {
            let mut header = tar::Header::new_gnu();
            header.set_mode(*mode);
            header.set_mtime(*mtime);
            header.set_uid(0);
            header.set_gid(0);
            header.set_size(0);
            match body {
                Body::Directory => {
                    header.set_entry_type(tar::EntryType::Directory);
                    archive.append_data(&mut header, path, io::empty())?;
                }
                &Body::File { length, seed } => {
                    header.set_size(length as u64);
                    archive.append_data(&mut header, path, &contents(length, seed)[..])?;
                }
                Body::Symlink(target) => {
                    header.set_entry_type(tar::EntryType::Symlink);
                    archive.append_link(&mut header, path, target)?;
                }
            }
        }
        archive.into_inner()?.flush()
    }
}

impl Entry {
    fn check(&self, path: &Path, children: &[String]) -> io::Result<()> {
        let found = fs::symlink_metadata(path)?;
        assert_eq!((found.mode() & 0o7777, found.mtime() as u64), (self.mode, self.mtime), "{path:?}");
        match &self.body {
            Body::Directory => assert_eq!(crate::harness::list(path), children, "{path:?}"),
            &Body::File { length, seed } => {
                assert_eq!(found.len(), length as u64, "{path:?}");
                assert!(fs::read(path)? == contents(length, seed), "{path:?} has the wrong bytes");
            }
            Body::Symlink(target) => assert_eq!(&fs::read_link(path)?, target, "{path:?}"),
        }
        Ok(())
    }
}

pub(crate) fn contents(length: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; length];
    Rng::with_seed(seed).fill(&mut bytes);
    bytes
}
