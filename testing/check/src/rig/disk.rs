//! A disk for a server or the store: ext4 on a loop device, so that a power cut really loses what was not synced.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

use super::run;

/// The image is sparse.
const CAPACITY: u64 = 32 << 30;

pub struct Disk {
    image: PathBuf,
    mountpoint: PathBuf,
    old_copy: PathBuf,
}

impl Disk {
    pub fn new(mountpoint: &Path, inodes: u32) -> anyhow::Result<Disk> {
        let mountpoint = mountpoint.to_owned();
        let (image, old_copy) = (mountpoint.with_extension("img"), mountpoint.with_extension("old"));
        fs::create_dir_all(&mountpoint)?;
        File::create(&image)?.set_len(CAPACITY)?;
        run(Command::new("mkfs.ext4")
            .args(["-q", "-N", &inodes.to_string(), "-E", "lazy_journal_init=1"])
            .arg(&image))?;
        let disk = Disk { image, mountpoint, old_copy };
        disk.mount()?;
        Ok(disk)
    }

    fn mount(&self) -> anyhow::Result<()> {
        run(Command::new("mount")
            .args(["-o", "loop,discard,noinit_itable"])
            .arg(&self.image)
            .arg(&self.mountpoint))
    }

    pub(super) fn data(&self) -> PathBuf {
        self.mountpoint.join("data")
    }

    /// From here on nothing reaches the image, neither cached data nor the journal.
    #[expect(unsafe_code, reason = "no library wraps this ioctl")]
    pub fn cut_power(&self) -> anyhow::Result<()> {
        const WITHOUT_FLUSHING: u32 = 2;
        nix::ioctl_write_ptr_bad!(shut_down, nix::request_code_read!(b'X', 125, size_of::<u32>()), u32);
        let root = File::open(&self.mountpoint)?;
        // SAFETY: EXT4_IOC_SHUTDOWN reads one u32 through the pointer, and the descriptor is open.
        unsafe { shut_down(root.as_raw_fd(), &WITHOUT_FLUSHING) }.context("cannot shut a disk down")?;
        Ok(())
    }

    /// The server must be gone.
    pub fn restore_power(&self) -> anyhow::Result<()> {
        unmount(&self.mountpoint, UnmountFlags::DETACH)?;
        self.mount()?;
        if File::create(self.mountpoint.join("probe")).is_ok() {
            return Ok(());
        }
        // Any mount namespace that was made meanwhile keeps the dead file system alive, and `mount` found it
        // again by its image. A copy of the image is a new disk.
        unmount(&self.mountpoint, UnmountFlags::DETACH)?;
        let copy = self.image.with_extension("copy");
        run(Command::new("cp").arg("--sparse=always").arg(&self.image).arg(&copy))?;
        fs::rename(copy, &self.image)?;
        self.mount()
    }

    pub(crate) fn has_old_copy(&self) -> bool {
        self.old_copy.exists()
    }

    pub(crate) fn keep_copy(&self) -> anyhow::Result<()> {
        remove_tree(&self.old_copy)?;
        fs::create_dir_all(self.data())?;
        run(Command::new("cp").arg("-a").arg(self.data()).arg(&self.old_copy))
    }

    pub(crate) fn erase(&self) -> anyhow::Result<()> {
        remove_tree(&self.data())?;
        self.sync()
    }

    pub(crate) fn go_back_to_old_copy(&self) -> anyhow::Result<()> {
        remove_tree(&self.data())?;
        run(Command::new("cp").arg("-a").arg(&self.old_copy).arg(self.data()))?;
        self.sync()
    }

    pub(super) fn fill(&self) -> anyhow::Result<()> {
        let filler = File::create(self.mountpoint.join("filler"))?;
        // It keeps what it got before it ran out.
        match fallocate(&filler, FallocateFlags::empty(), 0, CAPACITY) {
            Ok(()) | Err(Errno::NOSPC) => Ok(()),
            Err(error) => Err(error).context("cannot fill a disk"),
        }
    }

    pub(super) fn make_room(&self) -> anyhow::Result<()> {
        fs::remove_file(self.mountpoint.join("filler"))?;
        self.sync()
    }

    fn sync(&self) -> anyhow::Result<()> {
        Ok(rustix::fs::syncfs(File::open(&self.mountpoint)?)?)
    }

    /// Whether a checkpoint is being written or fetched: it has a suffix until it is renamed into place.
    pub(crate) fn is_checkpointing(&self) -> bool {
        let mut files = fs::read_dir(self.data().join("checkpoints")).into_iter().flatten().flatten();
        files.any(|file| file.path().extension().is_some_and(|it| it == "new" || it == "incoming"))
    }

    pub(super) fn files(&self) -> [PathBuf; 2] {
        [self.image.clone(), self.old_copy.clone()]
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        // The loop device clears itself.
        let _ = unmount(&self.mountpoint, UnmountFlags::DETACH);
    }
}

fn remove_tree(path: &Path) -> io::Result<()> {
    if path.exists() { fs::remove_dir_all(path) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_power_cut_loses_exactly_what_was_not_synced() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(&dir.path().join("disk"), 8192).unwrap();
        let file = disk.mountpoint.join("file");
        fs::write(&file, "synced").unwrap();
        disk.sync().unwrap();
        io::Write::write_all(&mut File::options().write(true).open(&file).unwrap(), b"cached").unwrap();

        disk.cut_power().unwrap();
        disk.restore_power().unwrap();
        assert_eq!(fs::read_to_string(&file).unwrap(), "synced");

        let _keeps_it_alive = File::open(&file).unwrap();
        disk.cut_power().unwrap();
        disk.restore_power().unwrap();
        assert_eq!(fs::read_to_string(&file).unwrap(), "synced");
    }
}
