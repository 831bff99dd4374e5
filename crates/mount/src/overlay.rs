//! An overlay above a directory store shows all that is in that, and keeps what is written to itself.

use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io, thread};

use deputy_cluster::{ClusterId, Store};

use crate::kernel::{DeviceNumber, MountTable};

/// A store that hangs stops no job from starting. Its path is then taken as it is spelt.
const PATIENCE: Duration = Duration::from_secs(2);

/// The one on which this process finds the part of `store` that is `cluster`'s, if any.
pub(crate) fn above(store: &Store, cluster: ClusterId) -> io::Result<Option<DeviceNumber>> {
    let (Store::Directory { path }, table) = (store, MountTable::own()?) else { return Ok(None) };
    if !table.iter().any(|mount| mount.is_overlay) {
        return Ok(None);
    }
    let (spelt, (sender, resolved)) = (std::path::absolute(path.join(cluster.to_string()))?, mpsc::channel());
    let path = spelt.clone();
    let resolve = move || sender.send(path.ancestors().find_map(|it| fs::canonicalize(it).ok()));
    thread::Builder::new().name("store-path".into()).spawn(resolve)?;
    let path = resolved.recv_timeout(PATIENCE).ok().flatten().unwrap_or(spelt);
    Ok(table.walk(&path).filter(|mount| mount.is_overlay).map(|mount| mount.device))
}
