//! An operator's decisions about the object store.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use deputy_cluster::ClusterOption;
use deputy_replica::Role;

use crate::{Admin, Call, ClusterStatus, LeaderCall, ServerStatus};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A server first asks the others about its disk.
const ACCEPTING_TIME: Duration = Duration::from_secs(60);
/// A healthy mount ends each loan within a minute.
const HOLDING_TIME: Duration = Duration::from_secs(90);

#[derive(clap::Args)]
pub struct AcceptArgs {
    #[command(flatten)]
    pub cluster: ClusterOption,
    // Gains a cluster that saves again; nothing to measure. Off since the right store may only be unmounted. Turn it on
    // when that is gone for good. See journal/bugs/restores/old-copy-of-the-store.md.
    /// Go ahead. Files whose contents this store lacks will give EIO
    #[arg(long)]
    pub accept_data_loss: bool,
}

pub fn accept(args: AcceptArgs) -> anyhow::Result<()> {
    let mut admin = Admin::new(&args.cluster.load()?)?;
    let statuses = admin.cluster_status();
    ensure!(
        statuses.answers().any(|it| it.has_store_gone_back),
        "no server says that the store has gone back"
    );
    ensure!(
        args.accept_data_loss,
        "nothing was done. The safe way is to bring the newer store back. To give up what was saved there since this \
         copy was made, add --accept-data-loss"
    );
    ensure!(
        statuses.answers().flat_map(|it| &it.shards).all(|it| it.replica.role != Role::Loading),
        "a server is still reading its disk; run this again once it has finished"
    );
    admin.timeout = ACCEPTING_TIME;
    let accept = |server: &ServerStatus| {
        let needs_vouching = is_outweighed(server, &statuses)?;
        anyhow::Ok(admin.call::<()>(server.id, &Call::AcceptStore { needs_vouching })?)
    };
    statuses.answers().map(accept).reduce(Result::and).transpose()?;
    println!("The servers go on with this store. `deputy fsck` names the files that it lacks.");
    Ok(())
}

/// Whether a shard that `server` holds has a leader, or a majority of copies whose servers find nothing wrong with the store.
/// It may then be the disk that is wrong, having missed a restore. It is if it has saved what such a majority lacks.
fn is_outweighed(server: &ServerStatus, statuses: &ClusterStatus) -> anyhow::Result<bool> {
    let mut is_outweighed = false;
    for own in server.shards.iter().map(|it| &it.replica).filter(|it| it.last_index > 0) {
        let content = statuses.answers().filter(|it| !it.has_store_gone_back && it.store_failure.is_none());
        let copies = content.filter_map(|it| Some(it.shards.get(usize::from(own.shard.0))?.replica.last()));
        let ends = Vec::from_iter(copies.filter(|end| end.index > 0));
        let are_most = 2 * ends.len() > own.membership.placement.len();
        let is_led = statuses.leader(own.shard).is_some();
        ensure!(
            is_led || !are_most || ends.iter().any(|&end| end >= own.commit()),
            "the disk of server {} is newer than the store and the other disks. Keep that one, and give it an empty disk",
            server.id
        );
        is_outweighed |= is_led || are_most;
    }
    Ok(is_outweighed)
}

pub fn release_packs(option: &ClusterOption) -> anyhow::Result<()> {
    let mut admin = Admin::new(&option.load()?)?;
    // An override may have given up the holds of clones, and their copies on other shards are still there.
    admin.restore_all_holds(HOLDING_TIME).context("cannot make sure that clones keep their bytes")?;
    for shard in admin.shards()? {
        while !admin.call_leader::<bool>(shard, LeaderCall::ReleasePacks)? {
            sleep(POLL_INTERVAL);
        }
    }
    println!("The servers will delete the packs that only a disk which was passed over needs.");
    Ok(())
}
