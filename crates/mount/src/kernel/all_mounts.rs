//! The mounts of every namespace that something in this PID namespace keeps alive: a thread, a descriptor or a bind mount.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustc_hash::FxHashSet;
use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, StatxFlags, open, openat, openat2, statx};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::mount_table::MountTable;

const PATH_ONLY: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

/// This may block, but sends no Deputy mount a request.
pub(super) fn all_tables() -> Vec<MountTable> {
    let mut search = Search::default();
    for process in numbered("/proc".as_ref()) {
        numbered(&process.join("task")).for_each(|thread| _ = search.add_thread(&thread));
        search.unread.extend(numbered(&process.join("fd")).filter_map(|link| {
            let name = fs::read_link(&link).ok().filter(|it| names_namespace(it))?;
            Some((name, reach(&link).ok()?))
        }));
    }
    while let Some((name, namespace)) = search.unread.pop() {
        let _ = search.add_namespace(name, &namespace);
    }
    search.tables
}

#[derive(Default)]
struct Search {
    tables: Vec<MountTable>,
    /// The namespace and the root of each that is known. A table shows only what is below its root.
    views: FxHashSet<(PathBuf, PathBuf)>,
    /// Namespaces by name, each with what was found in its place a moment later.
    unread: Vec<(PathBuf, OwnedFd)>,
}

impl Search {
    /// Without `CAP_SYS_PTRACE` its table can be read, but not its links.
    fn add_thread(&mut self, thread: &Path) -> io::Result<()> {
        let [namespace, root] = ["ns/mnt", "root"].map(|it| thread.join(it));
        if let Some(view) = fs::read_link(&namespace).ok().zip(fs::read_link(&root).ok()) {
            if self.views.contains(&view) {
                return Ok(());
            }
            if view.1 != Path::new("/") {
                self.unread.push((view.0.clone(), reach(&namespace)?));
            }
            self.add_table(&fs::read(thread.join("mountinfo"))?, Some(reach(&root)?));
            self.views.insert(view);
        } else if thread.file_name() == thread.ancestors().nth(2).and_then(Path::file_name) {
            self.add_table(&fs::read(thread.join("mountinfo"))?, None);
        }
        Ok(())
    }

    fn add_namespace(&mut self, name: PathBuf, found: &OwnedFd) -> io::Result<()> {
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let number = statx(found, "", how, StatxFlags::INO)?.stx_ino;
        if name == Path::new(&format!("mnt:[{number}]")) && self.views.insert((name, "/".into())) {
            let namespace = File::open(format!("/proc/self/fd/{}", found.as_raw_fd()))?;
            let visitor = std::thread::Builder::new().spawn(move || visit(&namespace))?;
            let (text, root) = visitor.join().expect("a panic ends the process")?;
            self.add_table(&text, Some(root));
        }
        Ok(())
    }

    fn add_table(&mut self, text: &[u8], root: Option<OwnedFd>) {
        let table = MountTable::parse(text);
        self.unread.extend(table.iter().filter(|it| names_namespace(&it.root)).filter_map(|bound| {
            // The caller may have a lock that such a walk would need.
            table.lineage(bound).all(|it| !it.is_deputy).then_some(())?;
            let path = bound.mountpoint.strip_prefix("/").ok()?;
            let found = openat2(root.as_ref()?, path, PATH_ONLY, Mode::empty(), ResolveFlags::NO_SYMLINKS);
            Some((bound.root.clone(), found.ok()?))
        }));
        self.tables.push(table);
    }
}

/// Moves this thread there for good. Returns its `mountinfo` and its root.
#[allow(unsafe_code)]
fn visit(namespace: &File) -> io::Result<(Vec<u8>, OwnedFd)> {
    let (own, mut text) = (reach("/proc/thread-self".as_ref())?, Vec::new());
    // SAFETY: the table of descriptors stays shared.
    unsafe { unshare_unsafe(UnshareFlags::FS) }?;
    move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Mount))?;
    File::from(openat(own, "mountinfo", OFlags::CLOEXEC, Mode::empty())?).read_to_end(&mut text)?;
    Ok((text, reach("/".as_ref())?))
}

fn reach(path: &Path) -> io::Result<OwnedFd> {
    Ok(open(path, PATH_ONLY, Mode::empty())?)
}

fn names_namespace(target: &Path) -> bool {
    target.as_os_str().as_encoded_bytes().starts_with(b"mnt:[")
}

fn numbered(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let is_number = |name: &OsStr| name.as_encoded_bytes().iter().all(u8::is_ascii_digit);
    fs::read_dir(dir)
        .into_iter()
        .flatten()
        .flatten()
        .filter(move |it| is_number(&it.file_name()))
        .map(|it| it.path())
}
