//! The mounts of every namespace that something in this PID namespace keeps alive: a thread, a descriptor or a bind mount.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustc_hash::FxHashSet;
use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, StatxFlags, open, openat, openat2, statx};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::mount_table::{MountEntry, MountTable};

const PATH_ONLY: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);
/// Each takes a descriptor. A namespace that can wait is often met later as a thread's, which is cheaper to read.
const MAX_UNREAD: usize = 64;

/// This may block, but sends no Deputy mount a request.
pub(super) fn all_tables() -> Vec<MountTable> {
    let mut search = Search::default();
    for process in numbered("/proc".as_ref()) {
        numbered(&process.join("task")).for_each(|thread| _ = search.add_thread(&thread));
        for link in numbered(&process.join("fd")) {
            if let Some(name) = fs::read_link(&link).ok().filter(|it| names_namespace(it)) {
                let _ = search.note(name, || reach(&link));
                search.read_down_to(MAX_UNREAD);
            }
        }
    }
    search.read_down_to(0);
    search.tables
}

#[derive(Default)]
struct Search {
    tables: Vec<MountTable>,
    /// The namespace and the root of each that is known. A table shows only what is below its root.
    views: FxHashSet<(PathBuf, PathBuf)>,
    /// The names of the namespaces that have been opened. Another search's descriptors lead to the same ones.
    opened: FxHashSet<PathBuf>,
    /// Those of them that are still to be read.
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
                self.note(view.0.clone(), || reach(&namespace))?;
            }
            self.add_table(&fs::read(thread.join("mountinfo"))?, Some(reach(&root)?));
            self.views.insert(view);
        } else if thread.file_name() == thread.ancestors().nth(2).and_then(Path::file_name) {
            self.add_table(&fs::read(thread.join("mountinfo"))?, None);
        }
        Ok(())
    }

    /// Keeps the namespace called `name` for later, unless it is known. `open` may find something else in its place by now.
    fn note(&mut self, name: PathBuf, open: impl FnOnce() -> io::Result<OwnedFd>) -> io::Result<()> {
        if self.opened.contains(&name) || self.views.contains(&(name.clone(), "/".into())) {
            return Ok(());
        }
        let (found, how) = (open()?, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC);
        let number = statx(&found, "", how, StatxFlags::INO)?.stx_ino;
        if name == Path::new(&format!("mnt:[{number}]")) {
            self.opened.insert(name.clone());
            self.unread.push((name, found));
        }
        Ok(())
    }

    fn read_down_to(&mut self, left: usize) {
        while self.unread.len() > left
            && let Some((name, namespace)) = self.unread.pop()
        {
            let _ = self.add_namespace(name, &namespace);
        }
    }

    fn add_namespace(&mut self, name: PathBuf, found: &OwnedFd) -> io::Result<()> {
        let view = (name, "/".into());
        if !self.views.contains(&view) {
            let namespace = File::open(format!("/proc/self/fd/{}", found.as_raw_fd()))?;
            let visitor = std::thread::Builder::new().spawn(move || visit(&namespace))?;
            let (text, root) = visitor.join().expect("a panic ends the process")?;
            // Only now, since the table of one of its threads may yet be read if this has failed.
            self.views.insert(view);
            self.add_table(&text, Some(root));
        }
        Ok(())
    }

    fn add_table(&mut self, text: &[u8], root: Option<OwnedFd>) {
        let table = MountTable::parse(text);
        // The caller may have a lock that a walk through a Deputy mount would need.
        let is_in_reach = |bound: &&MountEntry| table.lineage(bound).all(|it| !it.is_deputy);
        for bound in table.iter().filter(|it| names_namespace(&it.root)).filter(is_in_reach) {
            let Some((root, path)) = root.as_ref().zip(bound.mountpoint.strip_prefix("/").ok()) else {
                continue;
            };
            let open = || Ok(openat2(root, path, PATH_ONLY, Mode::empty(), ResolveFlags::NO_SYMLINKS)?);
            let _ = self.note(bound.root.clone(), open);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_opens_a_namespace_once_however_many_descriptors_lead_to_it() {
        let (mut search, own) = (Search::default(), Path::new("/proc/self/ns/mnt"));
        let name = fs::read_link(own).unwrap();
        search.note(name.clone(), || reach("/".as_ref())).unwrap();
        assert!(search.unread.is_empty(), "something else has taken that descriptor's place");
        (0..3).for_each(|_| search.note(name.clone(), || reach(own)).unwrap());
        assert_eq!(search.unread.len(), 1);
    }
}
