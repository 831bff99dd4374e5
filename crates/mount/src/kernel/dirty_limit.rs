//! How many of a mount's pages may have stores that are not written back. Beyond that, the kernel has a program that stores wait.

use std::path::PathBuf;
use std::{fs, io};

use super::device_number::DeviceNumber;

/// The limit as a share of the machine's. The kernel keeps only that.
const SHARE: &str = "max_ratio_fine";

/// The earlier one is back when this is dropped.
pub(crate) struct DirtyLimit {
    settings: PathBuf,
    earlier_share: Vec<u8>,
}

impl DirtyLimit {
    /// It raises none that is lower already.
    pub(crate) fn set(mount: DeviceNumber, pages: usize) -> io::Result<DirtyLimit> {
        let places = ["-fuseblk", ""].map(|kind| PathBuf::from(format!("/sys/class/bdi/{mount}{kind}")));
        let settings = places.into_iter().find(|it| it.exists()).ok_or(io::ErrorKind::NotFound)?;
        let (earlier_share, in_bytes) = (fs::read(settings.join(SHARE))?, settings.join("max_bytes"));
        let earlier: usize = fs::read_to_string(&in_bytes)?.trim().parse().map_err(io::Error::other)?;
        fs::write(in_bytes, earlier.min(pages * rustix::param::page_size()).to_string())?;
        Ok(DirtyLimit { settings, earlier_share })
    }
}

impl Drop for DirtyLimit {
    fn drop(&mut self) {
        if let Err(error) = fs::write(self.settings.join(SHARE), &self.earlier_share) {
            tracing::warn!(%error, "cannot lift the limit on dirty pages; stores through mappings stay slow");
        }
    }
}
