//! An operator's decisions about the object store.

use std::thread::sleep;
use std::time::Duration;

use anyhow::ensure;
use deputy_cluster::ClusterOption;

use crate::{Admin, Call, LeaderCall, ServerStatus};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A server first asks the others about its disk.
const ACCEPTING_TIME: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct AcceptArgs {
    #[command(flatten)]
    pub cluster: ClusterOption,
    // Gains a cluster that saves again; nothing to measure. Off since the right store may only be unmounted. Turn it on
    // when that is gone for good. See journal/bug-old-copy-of-the-store.md.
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
    admin.timeout = ACCEPTING_TIME;
    let accept = |server: &ServerStatus| {
        let mut held = server.shards.iter().map(|it| &it.replica).filter(|it| it.last_index > 0);
        let others_serve = held.any(|it| statuses.leader(it.shard).is_some());
        admin.call::<()>(server.id, &Call::AcceptStore { others_serve })
    };
    statuses.answers().map(accept).reduce(Result::and).transpose()?;
    println!("The servers go on with this store. `deputy fsck` names the files that it lacks.");
    Ok(())
}

pub fn release_packs(option: &ClusterOption) -> anyhow::Result<()> {
    let cluster = option.load()?;
    let mut admin = Admin::new(&cluster)?;
    for shard in cluster.shard_ids() {
        while !admin.call_leader::<bool>(shard, LeaderCall::ReleasePacks)? {
            sleep(POLL_INTERVAL);
        }
    }
    println!("The servers will delete the packs that only a disk which was passed over needs.");
    Ok(())
}
