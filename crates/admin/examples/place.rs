//! Moves one shard to the given servers, of which the first is to lead it. `deputy status` shows when it is there.
//!
//!     cargo run --release -p deputy-admin --example place -- cluster.toml SHARD SERVER...

use std::error::Error;
use std::path::Path;

use deputy_admin::{Admin, LeaderCall};
use deputy_cluster::Cluster;
use deputy_proto::{ServerId, ShardId};

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [cluster, shard, servers @ ..] = args.as_slice() else {
        return Err("expected cluster.toml, a shard, and its servers".into());
    };
    let cluster = Cluster::load(Path::new(cluster))?;
    let servers = servers.iter().map(|id| id.parse().map(ServerId)).collect::<Result<Vec<_>, _>>()?;
    if let Some(stranger) = servers.iter().find(|&&id| cluster.server(id).is_none()) {
        return Err(format!("there is no server {stranger}").into());
    }
    Ok(Admin::new(&cluster)?.call_leader(ShardId(shard.parse()?), LeaderCall::Place(servers))?)
}
