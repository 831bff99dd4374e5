//! Commands take a path in either form: on a mount, or from the root of the file system.

use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use deputy_cluster::{Cluster, ClusterId, ClusterOption};

use crate::control::{self, Request};
use crate::kernel::{MountEntry, MountTable, Purpose};
use crate::options::Options;

/// A mount that takes longer to say which cluster it is of is paused.
const PATIENCE: Duration = Duration::from_secs(5);
/// As in the kernel.
const MAX_LINKS: usize = 40;

/// For the commands that ask the servers. If `path` is on a mount, it is made to lead from the root, and a `cluster` whose file is
/// missing becomes that mount's. Nothing on the mount is looked at, since these commands are needed most when that hangs.
pub fn lead_from_root(path: &mut PathBuf, cluster: &mut ClusterOption) -> Result<()> {
    let table = MountTable::own()?;
    let local = resolve_up_to_mount(&table, std::path::absolute(&path)?);
    let Some(top) = table.walk(&local).filter(|it| it.is_deputy) else { return Ok(()) };
    // A job's own knows no move above it.
    let mount =
        table.lineage(top).take_while(|it| it.is_deputy).find(|it| !it.is_for(Purpose::Claim)).unwrap_or(top);
    if !cluster.path.exists()
        && let Ok((_, options)) =
            control::ask_within::<(ClusterId, Options)>(mount.device, &Request::ShowOptions, PATIENCE)
    {
        *cluster = options.cluster;
    }
    let id = cluster.load()?.id.to_string();
    ensure!(
        cluster_of(mount).is_none_or(|it| it == id),
        "{} is on a mount of another cluster",
        path.display()
    );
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

/// One that shows `path`, which leads from the root, or else any. It is that of the working directory, or of the cluster that
/// `DEPUTY_CLUSTER` describes, or of the only one that is mounted.
pub(crate) fn any_mount(path: &Path) -> Result<MountEntry> {
    let table = MountTable::own()?;
    let here = MountEntry::of(".".as_ref()).ok().flatten().filter(|it| it.is_deputy);
    let named = std::env::var_os("DEPUTY_CLUSTER").map(|it| Cluster::load(it.as_ref())).transpose()?;
    let wanted = here.as_ref().and_then(cluster_of).or(named.map(|it| it.id.to_string()));
    let mut mounts = Vec::from_iter(table.visible().filter(|it| it.is_deputy && !it.is_for(Purpose::Claim)));
    mounts.sort_by_key(|it| (!path.starts_with(&it.root), here.as_ref().is_none_or(|here| here.id != it.id)));
    let mut mounts = mounts.into_iter().filter_map(|it| Some((it, cluster_of(it)?)));
    let Some((mount, cluster)) = mounts.find(|(_, its)| wanted.as_ref().is_none_or(|it| it == its)) else {
        bail!("no Deputy mount is running here");
    };
    ensure!(
        wanted.is_some() || mounts.all(|(_, its)| its == cluster),
        "several clusters are mounted here; name a mount point"
    );
    Ok(mount.clone())
}

fn cluster_of(mount: &MountEntry) -> Option<String> {
    let terms: String = control::ask_within(mount.device, &Request::ShowTerms, PATIENCE).ok()?;
    Some(terms.split(',').next()?.strip_prefix("cluster=")?.to_owned())
}
