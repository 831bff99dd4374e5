//! Commands take a path in either form: on a mount, or from the root of the file system.

use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use deputy_cluster::{Cluster, ClusterId, ClusterOption};

use super::conversation::locate;
use crate::control::identity::Identity;
use crate::control::{self, Request};
use crate::kernel::{MountEntry, MountTable, Purpose};
use crate::link;
use crate::options::Options;

/// A mount that takes longer to say which cluster it is of is paused.
const PATIENCE: Duration = Duration::from_secs(5);
/// As in the kernel.
const MAX_LINKS: usize = 40;
const NO_MOUNT: &str = "no Deputy mount is running here";

/// For the commands that ask the servers. If `path` is on a mount, it is made to lead from the root, and a `cluster` whose file is
/// missing becomes that mount's. Nothing below the mount's top is looked at, since these commands are needed most when that hangs.
pub fn lead_from_root(path: &mut PathBuf, cluster: &mut ClusterOption) -> Result<()> {
    let table = MountTable::own()?;
    let local = resolve_up_to_mount(&table, std::path::absolute(&path)?);
    let Some(top) = table.walk(&local).filter(|it| it.is_deputy) else { return Ok(()) };
    // A job's own knows no move above it.
    let mount =
        table.lineage(top).take_while(|it| it.is_deputy).find(|it| !it.is_for(Purpose::Claim)).unwrap_or(top);
    if !cluster.path.try_exists().unwrap_or(false)
        && let Ok((_, options)) =
            control::ask_within::<(ClusterId, Options)>(mount.device, &Request::ShowOptions, PATIENCE)
    {
        *cluster = options.cluster;
    }
    let named = Identity::of(&cluster.load()?);
    let its = Identity::of_mount(mount.device, PATIENCE).ok();
    ensure!(
        its.as_ref().is_none_or(|it| it.is(&named)),
        "{} is on a mount of another cluster",
        path.display()
    );
    // One that is paused or of an older build can't tell more than the table does.
    let mount =
        if its.is_some_and(|it| it.is_complete()) { with_present_root(mount)? } else { mount.clone() };
    *path = mount.root.components().chain(local.strip_prefix(&mount.mountpoint)?.components()).collect();
    Ok(())
}

fn resolve_up_to_mount(table: &MountTable, mut rest: PathBuf) -> PathBuf {
    let (mut done, mut links) = (PathBuf::new(), 0);
    loop {
        let mut components = rest.components();
        let Some(component) = components.next() else { return done };
        let (next, after) = (done.join(component), components.as_path().to_owned());
        let is_local = table.walk(&next).is_none_or(|it| !it.is_deputy);
        rest = match (component, (is_local && links < MAX_LINKS).then(|| next.read_link().ok()).flatten()) {
            (Component::ParentDir, _) => (done.pop(), after).1,
            (_, Some(target)) => (links += 1, target.join(after)).1,
            (_, None) => (done = next, after).1,
        };
    }
}

/// For the commands that work on a mount. An absolute path leads from the root of the file system if its first name exists there, and
/// not on this machine. So no local path is ever taken for one, even if its file is missing or its mount is down.
pub(crate) fn either_form<T: From<OsString> + Clone + Send + Sync + 'static>()
-> impl TypedValueParser<Value = T> {
    OsStringValueParser::new().map(|path| on_a_mount(path.as_ref()).unwrap_or(path).into())
}

pub(crate) fn on_a_mount(path: &Path) -> Option<OsString> {
    let [Component::RootDir, first @ Component::Normal(_)] = Vec::from_iter(path.components().take(2))[..]
    else {
        return None;
    };
    let top = Path::new("/").join(first);
    top.symlink_metadata().err().filter(|it| it.kind() == std::io::ErrorKind::NotFound)?;
    let mount = any_mount(path).ok()?;
    let is_there = mount.root != Path::new("/") || mount.mountpoint.join(first).symlink_metadata().is_ok();
    let mut local = mount.mountpoint.join(path.strip_prefix(&mount.root).ok()?).into_os_string();
    // It says that the path is a directory's.
    if path.as_os_str().as_encoded_bytes().ends_with(b"/") {
        local.push("/");
    }
    is_there.then_some(local)
}

/// One that shows `path`, which leads from the root, or else any. It is of the one cluster that the working directory and
/// `DEPUTY_CLUSTER` stand for, or else of the only one that is mounted.
pub(crate) fn any_mount(path: &Path) -> Result<MountEntry> {
    let table = MountTable::own()?;
    let here = MountEntry::of(".".as_ref()).ok().flatten().filter(|it| it.is_deputy);
    let own = here.as_ref().map(|it| Identity::of_mount(it.device, PATIENCE)).transpose()?;
    let named = std::env::var_os("DEPUTY_CLUSTER").map(|it| Cluster::load(it.as_ref())).transpose()?;
    let named = named.as_ref().map(Identity::of);
    ensure!(
        own.as_ref().zip(named.as_ref()).is_none_or(|(own, named)| own.is(named)),
        "the working directory is on another cluster than DEPUTY_CLUSTER describes; name a mount point"
    );
    let mut mounts = Vec::from_iter(table.visible().filter(|it| it.is_deputy && !it.is_for(Purpose::Claim)));
    mounts.retain(|it| link::has_listener(&control::socket_of(it.device)));
    mounts.sort_by_key(|it| (!path.starts_with(&it.root), here.as_ref().is_none_or(|here| here.id != it.id)));
    let wanted = match own.or(named) {
        Some(wanted) => wanted,
        None => only_cluster(&mounts)?,
    };
    let is_wanted = |it: &&MountEntry| Identity::of_mount(it.device, PATIENCE).is_ok_and(|it| it.is(&wanted));
    let mut other = None;
    for mount in mounts.into_iter().filter(is_wanted).filter_map(|it| with_present_root(it).ok()) {
        if path.starts_with(&mount.root) {
            return Ok(mount);
        }
        other.get_or_insert(mount);
    }
    other.context(NO_MOUNT)
}

/// A mount that does not answer could be of any.
fn only_cluster(mounts: &[&MountEntry]) -> Result<Identity> {
    let each = mounts.iter().map(|it| Identity::of_mount(it.device, PATIENCE));
    let all = each.collect::<Result<Vec<_>>>()?;
    let first = all.first().context(NO_MOUNT)?;
    ensure!(all.iter().all(|it| it.is(first)), "several clusters are mounted here; name a mount point");
    Ok(first.clone())
}

/// The table of mounts has the path that the kernel last knew, though another mount may have moved that directory.
pub(crate) fn with_present_root(mount: &MountEntry) -> Result<MountEntry> {
    let mut mount = mount.clone();
    if mount.root != Path::new("/") {
        mount.root = locate(&mount.mountpoint).with_context(|| mount.mountpoint.display().to_string())?;
    }
    Ok(mount)
}
