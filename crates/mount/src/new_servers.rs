//! Watches the cluster's file for servers that this mount has not heard of.
//!
//! Servers tell their clients of new ones. A mount that was unused or away while all were replaced has nobody to tell it.

use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{io, thread};

use deputy_cluster::{Cluster, ClusterOption};
use deputy_net::Addresses;

const INTERVAL: Duration = Duration::from_secs(2);

pub(crate) fn addresses(cluster: &Cluster) -> Addresses {
    cluster.servers.iter().map(|server| (server.id, server.address.to_string())).collect()
}

/// On a thread of its own, since the file may be on a disk that hangs. One that is half copied is read again later.
pub(crate) fn watch(file: ClusterOption, cluster: &Cluster) -> io::Result<Receiver<Addresses>> {
    let (id, mut known) = (cluster.id, addresses(cluster));
    let (sender, receiver) = mpsc::channel();
    thread::Builder::new().name("new-servers".into()).spawn(move || {
        loop {
            thread::sleep(INTERVAL);
            let listed = file.load().ok().filter(|it| it.id == id).map(|it| addresses(&it));
            if let Some(listed) = listed.filter(|it| *it != known) {
                known = listed.clone();
                let _ = sender.send(listed);
            }
        }
    })?;
    Ok(receiver)
}
