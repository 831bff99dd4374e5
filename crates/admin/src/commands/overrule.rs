//! `deputy override`: has a shard that would wait for good go on with one of its copies.

use std::sync::Mutex;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use deputy_cluster::{Cluster, ClusterOption};
use deputy_net::Roster;
use deputy_proto::{ServerId, ShardId};
use deputy_replica::{
    Choice, Mark, Order, Override, Position, Refusal, Servers, Survey, Waiting, outlasting,
};

use super::fsck::repair_setbacks;
use crate::{Admin, AdminError, Call, ClusterStatus, ServerStatus, Twin};

const GREETING_TIME: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const ELECTION_TIME: Duration = Duration::from_secs(8);
const PATIENCE: Duration = Duration::from_secs(60);
/// A server records an override with several calls to the store. One that dies meanwhile is missed by its heartbeats.
const RECORDING_TIME: Duration = Duration::from_secs(600);
/// Each has a connection to every server.
const SHARDS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// Only this shard [default: every shard that waits]
    #[arg(long)]
    pub shard: Option<u16>,
    /// Go on with this server's copy. One that has been removed joins again [default: the most complete]
    #[arg(long, value_name = "SERVER")]
    pub from: Option<u32>,
    /// Every server that does not answer. Make sure first that none of them runs
    #[arg(long, value_name = "SERVER,...", value_delimiter = ',')]
    pub stopped: Vec<u32>,
    // Gains a shard that serves again though later work may exist; nothing to measure. Off since that work is then lost
    // for good. Turn it on only when the disks that `status` waits for will never return. See
    // journal/bugs/restores/restored-disks-go-back-in-time.md.
    /// Go ahead. If a disk of the servers that answer is empty or an old copy, saved changes may be lost
    #[arg(long)]
    pub accept_data_loss: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let only = args.shard.map(ShardId);
    let mut admin = Admin::new(&cluster)?;
    admin.readmitted = args.from.map(ServerId);
    let statuses = once_acquainted(&mut admin);
    if let Some(from) = admin.readmitted.filter(|from| !statuses.servers.contains_key(from)) {
        bail!("there is no server {from}. If it has been removed, use a cluster.toml that lists it");
    }
    if let Some(server) = statuses.answers().find(|it| it.twin == Some(Twin::Unknown)) {
        bail!(
            "nothing was done, since server {} can't tell without the object store whether it also runs elsewhere",
            server.id
        );
    }
    if let Some(server) = statuses.answers().find(|it| it.twin.is_some()) {
        bail!(
            "nothing was done, since server {} may also be running elsewhere; see `deputy status`",
            server.id
        );
    }
    if let Some(shard) = only.filter(|shard| shard.0 >= cluster.shards.max(statuses.shards().len() as u16)) {
        bail!(AdminError::NoSuchShard(shard));
    }
    let asked =
        Override { from: args.from.map(ServerId), stopped: args.stopped.into_iter().map(ServerId).collect() };
    let is_lost = |shard: ShardId| shard.0 >= cluster.shards && statuses.has_no_trace_of(shard);
    let (mut waiting, mut refusals) = (Vec::new(), Vec::new());
    for shard in statuses.shards().filter(|&shard| only.is_none_or(|only| only == shard)) {
        if is_lost(shard) {
            println!(
                "Shard {shard} was added, and no server that answers has a copy of it. It would go on empty."
            );
            refusals.extend(
                statuses.check_silence(&asked.stopped).err().map(|it| format!("Shard {shard}: {it}")),
            );
            waiting.push(shard);
            continue;
        }
        let survey = survey(&statuses, shard);
        match asked.plan(&survey) {
            Err(Refusal::NotWaiting) => continue,
            Err(refusal) => refusals.push(format!("Shard {shard}: {refusal}")),
            Ok(Choice { from, .. }) if statuses.answers().any(|it| it.id == from && it.has_store_gone_back) => {
                refusals.push(format!(
                    "Shard {shard}: the store lacks what server {from} has seen there, so its disk may have missed a \
                     restore. See `deputy status`, or choose another copy with --from"
                ))
            }
            Ok(_) => waiting.push(shard),
        }
        describe(shard, &survey);
        if let Ok(choice) = asked.plan(&survey) {
            println!("Shard {shard} would {}", going_on(&choice));
        }
    }
    ensure!(refusals.is_empty(), "nothing was done.\n{}", refusals.join("\n"));
    // An earlier run may have got no further than this.
    if waiting.is_empty() && args.accept_data_loss {
        let overridden =
            Vec::from_iter(statuses.shards().filter(|&shard| is_giving_notice(&statuses, shard)));
        if !overridden.is_empty() {
            println!("An override has been ordered already, and its shards do not serve yet.");
            let leases = statuses.answers().flat_map(|it| &it.shards).map(|it| outlasting(it.replica.known));
            let patience = PATIENCE + cluster.recall_timeout / 2 + leases.max().unwrap_or_default();
            let all_serve = await_leaders(&mut admin, overridden.into_iter(), patience);
            return conclude(&mut admin, all_serve);
        }
        if repair(&mut admin)? {
            println!("The shards serve.");
            return Ok(());
        }
    }
    ensure!(!waiting.is_empty(), "no shard waits for anything that an override can end");
    ensure!(
        args.accept_data_loss,
        "nothing was done. The safe way is to start the missing servers. Going on without them loses nothing if \
         the disks of the others are intact and current; otherwise it may lose saved changes. To go on, add \
         --accept-data-loss"
    );
    let mut longer_notice = Duration::ZERO;
    announce_roster(&mut admin, &statuses)?;
    let mut choices = Vec::new();
    for group in
        waiting.chunk_by(|&a, &b| !is_lost(a) && !is_lost(b)).flat_map(|it| it.chunks(SHARDS_AT_ONCE))
    {
        if is_lost(group[0]) {
            admin.make_empty_copy(group[0], cluster.replicas.into())?;
        }
        let mut failure = None;
        for (shard, outcome) in run_together(&cluster, &asked, group) {
            match outcome {
                Ok(choice) => {
                    longer_notice = longer_notice.max(choice.longer_notice());
                    println!("Shard {shard} will {}", going_on(&choice));
                    choices.push((shard, choice));
                }
                Err(error) if error.downcast_ref() == Some(&Refusal::NotWaiting) => {}
                Err(error) => {
                    _ = failure.get_or_insert(error.context(format!("cannot override shard {shard}")))
                }
            }
        }
        failure.map_or(Ok(()), Err)?;
    }
    println!(
        "Any servers that this passes over are given time to stop: 15 s, with the usual recall timeout."
    );
    if !longer_notice.is_zero() {
        let seconds = longer_notice.as_secs();
        println!(
            "Those that are named as stopped could be a majority, so their store lease is outwaited too: {seconds} s more."
        );
    }
    let (shards, patience) = (waiting.iter().copied(), PATIENCE + cluster.recall_timeout / 2 + longer_notice);
    let mut admin = Admin::new(&cluster)?;
    let mut all_serve = await_leaders(&mut admin, shards.clone(), patience);
    for (shard, choice) in choices {
        if !all_serve
            && asked
                .finish(&mut ShardServers { admin: &mut admin, shard, recording: &Mutex::new(()) }, &choice)?
        {
            println!("Shard {shard} had lost that order in a crash, and will {}", going_on(&choice));
            all_serve = await_leaders(&mut admin, shards.clone(), patience);
        }
    }
    conclude(&mut admin, all_serve)
}

/// Whether an override has gone through for that shard, which has yet to have a leader.
fn is_giving_notice(statuses: &ClusterStatus, shard: ShardId) -> bool {
    let replicas = survey(statuses, shard).into_values().flatten();
    statuses.leader(shard).is_none() && replicas.map(|it| it.waiting).any(|it| awaits_its_start(it.as_ref()))
}

fn awaits_its_start(waiting: Option<&Waiting>) -> bool {
    matches!(waiting, Some(Waiting::Notice | Waiting::Majority))
}

fn conclude(admin: &mut Admin, all_serve: bool) -> anyhow::Result<()> {
    let statuses = admin.cluster_status();
    if statuses.shards().all(|shard| statuses.leader(shard).is_some()) {
        repair(admin)?;
    } else if !admin.setbacks(Duration::ZERO).is_ok_and(|it| it.is_empty()) {
        println!(
            "A shard that has lost saved changes lets no mount in until the tree is repaired. Once every shard has a leader, run `deputy fsck --repair`."
        );
        return Ok(());
    }
    match all_serve {
        true => println!("The shards serve."),
        false => println!("Not every shard serves yet. `deputy status` says why."),
    }
    Ok(())
}

/// An override asks all servers twice, and each time outwaits those that are silent. So several shards do that at once.
fn run_together(
    cluster: &Cluster,
    asked: &Override,
    shards: &[ShardId],
) -> Vec<(ShardId, anyhow::Result<Choice>)> {
    let recording = &Mutex::new(());
    let run = |shard| {
        let mut admin = Admin::new(cluster)?;
        admin.readmitted = asked.from;
        asked.run(&mut ShardServers { admin: &mut admin, shard, recording })
    };
    thread::scope(|scope| {
        let runs = Vec::from_iter(shards.iter().map(|&shard| (shard, scope.spawn(move || run(shard)))));
        runs.into_iter()
            .map(|(shard, run)| (shard, run.join().expect("an override does not panic")))
            .collect()
    })
}

fn repair(admin: &mut Admin) -> anyhow::Result<bool> {
    let advice = "a shard that has lost saved changes lets no mount in until `deputy fsck --repair` has run";
    repair_setbacks(admin, PATIENCE).context(advice)
}

/// The disks may be too old to know the last roster, and a server that returns with that would shut the present ones out.
/// So each override gives these a generation that no earlier history has reached.
fn announce_roster(admin: &mut Admin, statuses: &ClusterStatus) -> anyhow::Result<()> {
    let (known, mut addresses) = (statuses.roster().cloned().unwrap_or_default(), admin.addresses());
    addresses.extend(known.addresses.clone());
    let overrides_of = |shard| {
        let replicas = survey(statuses, shard).into_values().flatten();
        replicas.map(|replica| replica.known.overrides).max()
    };
    let overrides: u64 = statuses.shards().filter_map(overrides_of).sum();
    let generation = known.generation_after(overrides + 1);
    let last_id = addresses.keys().copied().fold(known.last_id, ServerId::max);
    let call = Call::Adopt(Roster { generation, addresses, last_id, ..known }.signed(&admin.credentials));
    let usual = std::mem::replace(&mut admin.timeout, PATIENCE);
    // A server whose disk is full follows it all the same, and the others pass it on.
    let answers = admin.call_each::<()>(&call, |id| statuses.answers().any(|it| it.id == id));
    admin.timeout = usual;
    answers.into_values().reduce(Result::or).transpose().map(drop).context("cannot announce the servers")
}

/// A replica that has yet to hear from one that runs may need no override, or not know its members. Those that
/// can't reach each other are not waited for long.
fn once_acquainted(admin: &mut Admin) -> ClusterStatus {
    let (began, mut has_explained) = (Instant::now(), false);
    loop {
        let statuses = admin.cluster_status();
        let runs = |server: &ServerId| matches!(statuses.servers.get(server), Some(Ok(_)));
        let mut reasons = statuses.answers().flat_map(|it| &it.shards).map(|it| &it.replica.waiting);
        let lacks_news =
            reasons.any(|it| matches!(it, Some(Waiting::Peers { silent }) if silent.iter().any(runs)));
        drop(reasons);
        let is_unsure = statuses.answers().any(|it| it.twin == Some(Twin::MayRun));
        let is_looking =
            statuses.answers().any(|it| it.twin == Some(Twin::Unknown) && it.store_failure.is_none());
        if is_unsure && !std::mem::replace(&mut has_explained, true) {
            println!(
                "A server is making sure that it runs only once. That takes a little over the store lease."
            );
        }
        let leases = statuses.answers().flat_map(|it| &it.shards).map(|it| outlasting(it.replica.known));
        let lease = leases.max().unwrap_or_default();
        let patience = if is_unsure || is_looking { PATIENCE + lease } else { GREETING_TIME };
        if !(lacks_news || is_unsure || is_looking) || began.elapsed() > patience {
            return statuses;
        }
        sleep(POLL_INTERVAL);
    }
}

fn survey(statuses: &ClusterStatus, shard: ShardId) -> Survey {
    let replica = |server: &ServerStatus| Some(server.shards.get(usize::from(shard.0))?.replica.clone());
    statuses.servers.iter().map(|(id, answer)| (*id, answer.as_ref().ok().and_then(replica))).collect()
}

fn describe(shard: ShardId, survey: &Survey) {
    for (server, status) in survey.iter().filter_map(|(server, status)| Some((server, status.as_ref()?))) {
        let copy = match status.last_index {
            0 if status.waiting.is_none() => continue,
            0 => "no copy".to_owned(),
            last => format!("a copy up to entry {last}"),
        };
        let reason = status.waiting.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
        println!("Shard {shard} on server {server}, which has {copy}{reason}");
    }
}

fn going_on(choice: &Choice) -> String {
    let Choice { from, last, placement, known, .. } = choice;
    let servers = Vec::from_iter(placement.iter().map(ServerId::to_string)).join(", ");
    let loss = if known.commit > *last { " That is known to give up saved changes." } else { "" };
    format!("go on with the copy of server {from}, up to entry {}, on servers {servers}.{loss}", last.index)
}

struct ShardServers<'a> {
    admin: &'a mut Admin,
    shard: ShardId,
    /// Shards take turns at the store.
    recording: &'a Mutex<()>,
}

impl Servers for ShardServers<'_> {
    type Error = anyhow::Error;

    fn survey(&mut self) -> Survey {
        survey(&self.admin.cluster_status(), self.shard)
    }

    fn record(&mut self, server: ServerId, known: Mark, kept: Position) -> anyhow::Result<Mark> {
        let _turn = self.recording.lock().unwrap();
        let usual = std::mem::replace(&mut self.admin.timeout, RECORDING_TIME);
        let mark = self.admin.call(server, &Call::RecordOverride { shard: self.shard, known, kept });
        self.admin.timeout = usual;
        Ok(mark?)
    }

    fn order(&mut self, server: ServerId, order: Order) -> anyhow::Result<bool> {
        Ok(self.admin.call(server, &Call::Override(self.shard, order))?)
    }
}

/// What is given up is settled only when the `shards` serve. Returns whether they do.
fn await_leaders(
    admin: &mut Admin,
    shards: impl Iterator<Item = ShardId> + Clone,
    patience: Duration,
) -> bool {
    let (start, mut last_hope) = (Instant::now(), Instant::now());
    loop {
        let is_late = last_hope.elapsed() > ELECTION_TIME || start.elapsed() > patience;
        let statuses = admin.cluster_status();
        let all_serve = shards.clone().all(|shard| statuses.leader(shard).is_some());
        if all_serve || is_late {
            return all_serve;
        }
        let mut replicas = statuses.answers().flat_map(|server| &server.shards);
        if replicas.any(|it| awaits_its_start(it.replica.waiting.as_ref())) {
            last_hope = Instant::now();
        }
        sleep(POLL_INTERVAL);
    }
}
