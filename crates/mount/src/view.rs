//! Which part of the file system a mount shows, and where.

use std::path::{Component, Path, PathBuf};

use anyhow::{Result, bail};

#[derive(Clone)]
pub(crate) struct View {
    mountpoint: PathBuf,
    /// From the root, without a leading slash. Empty for the whole.
    subdir: PathBuf,
}

impl View {
    pub(crate) fn new(mountpoint: &Path, subdir: Option<&Path>) -> Result<View> {
        let mut view = View { mountpoint: std::path::absolute(mountpoint)?, subdir: PathBuf::new() };
        for component in subdir.into_iter().flat_map(Path::components) {
            match component {
                Component::Normal(name) => view.subdir.push(name),
                Component::ParentDir => bail!("--subdir: the path may not contain `..`"),
                _ => {}
            }
        }
        Ok(view)
    }

    pub(crate) fn mountpoint(&self) -> &Path {
        &self.mountpoint
    }

    pub(crate) fn subdir(&self) -> Option<&Path> {
        Some(&*self.subdir).filter(|subdir| !subdir.as_os_str().is_empty())
    }

    /// Where programs find what the core calls `path`, if that is in view.
    pub(crate) fn local_path(&self, path: &str) -> String {
        let root = Path::new("/").join(&self.subdir);
        match Path::new(if path.is_empty() { "/" } else { path }).strip_prefix(root) {
            Ok(below) => self.mountpoint.join(below).display().to_string(),
            Err(_) => path.to_owned(),
        }
    }
}
