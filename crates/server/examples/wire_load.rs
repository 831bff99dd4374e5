//! What small messages cost, apart from the work that they ask for.
//!
//!     cargo run --release -p deputy-server --example wire_load -- --cluster DIR/cluster.toml
//!
//! Every client sends renewals to every server, evenly paced. It has no session, so each goes as far as a
//! shard's thread and is answered there, with nothing logged.

use std::collections::VecDeque;
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Parser;
use deputy_admin::Admin;
use deputy_cluster::{Cluster, ClusterOption};
use deputy_net::{ClientKey, Credentials, DialEvent, Dialer};
use deputy_proto::{Request, ShardId};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    #[arg(long, default_value_t = 4000)]
    clients: u32,
    #[arg(long, default_value_t = 4)]
    threads: u32,
    /// Requests a second, from all clients together
    #[arg(long, default_value_t = 500_000)]
    rate: u32,
    #[arg(long, default_value_t = 5)]
    seconds: u32,
}

const RENEW: Request = Request::Renew {
    sent: deputy_proto::Instant(u64::MAX >> 20),
    progress: deputy_proto::Progress::Done,
    distance: deputy_proto::Distance::Near,
};

fn main() -> Result<()> {
    let args = Args::parse();
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let cluster = args.cluster.load()?;
    let credentials = Credentials::load(&cluster.client_credentials(), cluster.identity())?;
    let mut admin = Admin::new(&cluster)?;
    let mut cpu = || {
        let own = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        (Instant::now(), own, admin.cluster_status().answers().map(|server| server.cpu).sum::<Duration>())
    };

    let (connected, begun) = (Barrier::new(args.threads as usize + 1), Instant::now());
    let (before, mut latencies) = thread::scope(|scope| {
        let start = |_| scope.spawn(|| drive(&args, &cluster, &credentials, &connected));
        let threads: Vec<_> = (0..args.threads).map(start).collect();
        connected.wait();
        let before = cpu();
        let results = threads.into_iter().map(|thread| thread.join().expect("no thread panics"));
        anyhow::Ok((before, results.collect::<Result<Vec<_>>>()?.concat()))
    })?;
    let after = cpu();

    latencies.sort_unstable();
    let wall = after.0 - before.0;
    let at = |permille: usize| latencies[(latencies.len() - 1) * permille / 1000];
    println!(
        "{} connections made in {:.2?}",
        args.clients as usize * cluster.servers.len(),
        before.0 - begun
    );
    println!("{:.0} exchanges a second", latencies.len() as f64 / wall.as_secs_f64());
    println!("round trip: least {:.0?}, p50 {:.0?}, p99 {:.0?}", at(0), at(500), at(990));
    let cores = |before: Duration, after: Duration| (after - before).div_duration_f64(wall);
    println!("cores: clients {:.2}, servers {:.2}", cores(before.1, after.1), cores(before.2, after.2));
    Ok(())
}

fn drive(
    args: &Args,
    cluster: &Cluster,
    credentials: &Credentials,
    connected: &Barrier,
) -> Result<Vec<Duration>> {
    let addresses = cluster.servers.iter().map(|server| (server.id, server.address.to_string())).collect();
    let dialer = Dialer::new(credentials, addresses, cluster.added_round_trip)?;
    let lines = (args.clients / args.threads) as usize * cluster.servers.len();
    let mut load =
        Load { cluster, dialer, unanswered: vec![VecDeque::new(); lines], sent: 0, latencies: Vec::new() };
    let greeted = load.run(lines, Duration::ZERO);
    connected.wait();
    greeted?;
    let rate = args.rate / args.threads;
    load.run(rate as usize * args.seconds as usize, Duration::from_secs(1) / rate)?;
    Ok(load.latencies)
}

struct Load<'a> {
    cluster: &'a Cluster,
    dialer: Dialer,
    /// When each request was sent, by connection.
    unanswered: Vec<VecDeque<Instant>>,
    sent: usize,
    latencies: Vec<Duration>,
}

impl Load<'_> {
    /// Sends `count` requests, `gap` apart and to each connection in turn, and waits for the replies.
    fn run(&mut self, count: usize, gap: Duration) -> Result<()> {
        let (servers, start) = (self.cluster.server_ids(), Instant::now());
        (self.sent, self.latencies) = (0, Vec::with_capacity(count));
        while self.latencies.len() < count {
            let now = Instant::now();
            // A thread that falls behind sends no more than one round before it reads.
            let most = count.min(self.sent + self.unanswered.len());
            let first = self.sent;
            while self.sent < most && start + gap * self.sent as u32 <= now {
                let line = self.sent % self.unanswered.len();
                let client = line / servers.len();
                let shard = ShardId((client % usize::from(self.cluster.shards)) as u16);
                self.dialer.send(ClientKey(client as u32), servers[line % servers.len()], shard, &RENEW);
                self.unanswered[line].push_back(now);
                self.sent += 1;
            }
            let patience = if self.sent > first { Duration::ZERO } else { Duration::from_millis(1) };
            self.dialer.turn(Some(patience))?;
            while let Some(event) = self.dialer.poll_event() {
                let (client, server) = match event {
                    DialEvent::Reply { client, server, .. } => (client, server),
                    DialEvent::Disconnected { reason, .. } => bail!(reason),
                    DialEvent::Receiving { .. } | DialEvent::Servers(_) | DialEvent::Store(_) => continue,
                };
                let line = client.0 as usize * servers.len()
                    + servers.iter().take_while(|&&id| id != server).count();
                self.latencies.extend(self.unanswered[line].pop_front().map(|sent| sent.elapsed()));
            }
        }
        Ok(())
    }
}
