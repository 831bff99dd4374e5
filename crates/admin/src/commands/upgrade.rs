//! `deputy upgrade`: who runs which version, and the step to a new format.
//!
//! That step has two parts, each safe to repeat. First every server comes to require the format, of its callers and of
//! whoever opens its disk. Only then does any shard log it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::{self, Write};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use deputy_cluster::ClusterOption;
use deputy_net::Version;
use deputy_proto::{ServerId, ShardId};

use crate::{Admin, AdminError, Call, LeaderCall, Versions};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// For clients to find a new leader.
const PATIENCE: Duration = Duration::from_secs(10);
const COMMIT_PATIENCE: Duration = Duration::from_secs(60);
/// A client that has been silent for this long is taken for dead. Its session may last for an hour more.
const LONGEST_ABSENCE: Duration = Duration::from_secs(60);
const MAX_NAMES_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// Let the cluster use the newest format. Older builds are refused from then on, so there is no way back
    #[arg(long)]
    pub finish: bool,
}

pub fn run(Args { cluster, finish }: Args) -> Result<()> {
    let cluster = cluster.load()?;
    let (mut admin, began) = (Admin::new(&cluster)?, Instant::now());
    let mut survey = Survey::take(&mut admin);
    while finish && !survey.is_finished() && !survey.absent.is_empty() && began.elapsed() < PATIENCE {
        thread::sleep(5 * POLL_INTERVAL);
        survey = Survey::take(&mut admin);
    }
    let (format, obstacles, mut out) =
        (survey.newest(), survey.obstacles().join("\n  "), io::stdout().lock());
    if !finish {
        survey.list(&mut out)?;
    }
    if survey.is_finished() {
        writeln!(out, "The cluster uses format {format}. There is nothing to finish.")?;
    } else if finish {
        ensure!(obstacles.is_empty(), "nothing was done. Format {format} can't be used yet:\n  {obstacles}");
        survey
            .bring_to(&mut admin, format)
            .context("the upgrade may be partly finished; run this again, and don't go back")?;
        writeln!(out, "The cluster now uses format {format}, and refuses builds that lack it.")?;
    } else if obstacles.is_empty() {
        writeln!(
            out,
            "All are ready for format {format}. To use it, with no way back: deputy upgrade --finish"
        )?;
    } else {
        writeln!(out, "Not all are known to be ready for format {format}:\n  {obstacles}")?;
    }
    Ok(())
}

/// Brings each shard to the newest format that any server or shard is bound to. An override may have taken one back to before an
/// upgrade was finished. A server that does not answer follows its replicas later.
pub(super) fn catch_up(admin: &mut Admin) -> Result<()> {
    let survey = Survey::take(admin);
    let Some(format) = survey.in_use().max().filter(|&format| survey.shards.keys().any(|&it| it < format))
    else {
        return Ok(());
    };
    survey.bring_to(admin, format).context("a shard is behind an upgrade, and can't follow it")
}

#[derive(Default)]
struct Survey {
    servers: BTreeMap<ServerId, Versions>,
    clients: BTreeMap<Version, BTreeSet<String>>,
    /// By the number of their format.
    shards: BTreeMap<u16, Vec<ShardId>>,
    /// The labels of clients that have lately lost touch with a leader, so that their versions may be unknown.
    absent: BTreeSet<String>,
    failures: Vec<AdminError>,
}

impl Survey {
    fn take(admin: &mut Admin) -> Survey {
        let (statuses, mut survey) = (admin.cluster_status(), Survey::default());
        for shard in statuses.shards() {
            let outcome = match statuses.leader(shard) {
                Some(_) => survey.add_shard(admin, shard),
                None => Err(AdminError::NoLeader(shard)),
            };
            survey.failures.extend(outcome.err());
        }
        for (server, answer) in admin.call_each(&Call::Versions, |_| true) {
            match answer {
                Ok(versions) => survey.add_server(server, versions),
                Err(error) => survey.failures.push(error),
            }
        }
        survey
    }

    fn add_shard(&mut self, admin: &mut Admin, shard: ShardId) -> Result<(), AdminError> {
        self.shards.entry(admin.call_leader(shard, LeaderCall::Format)?).or_default().push(shard);
        let absent =
            admin.sessions(shard)?.into_iter().filter(|it| !it.connected && it.silent_for < LONGEST_ABSENCE);
        self.absent.extend(absent.map(|it| it.label));
        Ok(())
    }

    fn add_server(&mut self, server: ServerId, mut versions: Versions) {
        for (version, labels) in std::mem::take(&mut versions.clients) {
            self.clients.entry(version).or_default().extend(labels);
        }
        self.servers.insert(server, versions);
    }

    /// Of this program and the servers. Clients have no say in it.
    fn newest(&self) -> u16 {
        self.servers.values().map(|it| it.own.format).fold(Version::ours().format, u16::max)
    }

    fn in_use(&self) -> impl Iterator<Item = u16> {
        self.servers.values().map(|it| it.required).chain(self.shards.keys().copied())
    }

    fn is_finished(&self) -> bool {
        self.failures.is_empty() && self.in_use().all(|format| format >= self.newest())
    }

    fn obstacles(&self) -> Vec<String> {
        let is_old = |version: &Version| version.format < self.newest();
        let own = Some(Version::ours()).filter(is_old).map(|it| format!("this command is of {it}"));
        let servers = self.servers.iter().filter(|(_, it)| is_old(&it.own));
        let clients = self.clients.iter().filter(|(version, _)| is_old(version));
        let absent = (!self.absent.is_empty()).then(|| {
            format!(
                "clients are out of touch, and may have unsaved work; wait a minute, or evict them: {}",
                some_of(self.absent.iter())
            )
        });
        (self.failures.iter().map(AdminError::to_string).chain(own))
            .chain(servers.map(|(server, it)| format!("server {server} runs {}", it.own)))
            .chain(
                clients.map(|(version, labels)| format!("clients run {version}: {}", some_of(labels.iter()))),
            )
            .chain(absent)
            .collect()
    }

    fn list(&self, out: &mut impl Write) -> io::Result<()> {
        for (server, versions) in &self.servers {
            writeln!(out, "server {server} runs {}", versions.own)?;
        }
        for (version, labels) in &self.clients {
            labels.iter().try_for_each(|it| writeln!(out, "client {} runs {version}", it.escape_debug()))?;
        }
        let mut shards = self.shards.iter();
        shards.try_for_each(|(format, shards)| {
            writeln!(out, "shards in format {format}: {}", some_of(shards.iter()))
        })
    }

    /// The servers that have answered, and then the shards.
    fn bring_to(&self, admin: &mut Admin, format: u16) -> Result<()> {
        let answers =
            admin.call_each::<()>(&Call::RequireFormat(format), |it| self.servers.contains_key(&it));
        answers.into_values().try_for_each(|it| it)?;
        for &shard in self.shards.values().flatten() {
            let began = Instant::now();
            while !admin.call_leader::<bool>(shard, LeaderCall::Upgrade(format))? {
                ensure!(began.elapsed() < COMMIT_PATIENCE, "shard {shard} commits nothing");
                thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }
}

fn some_of(names: impl ExactSizeIterator<Item = impl Display>) -> String {
    let more = (names.len() > MAX_NAMES_SHOWN).then(|| format!("and {} more", names.len() - MAX_NAMES_SHOWN));
    let shown = names.take(MAX_NAMES_SHOWN).map(|it| it.to_string().escape_debug().to_string());
    Vec::from_iter(shown.chain(more)).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A cluster in the format before this build's. Its second server and its client lag behind this build by so much.
    fn survey(server_lag: u16, client_lag: u16) -> Survey {
        let version = |lag: u16| Version { format: Version::ours().format - lag, name: "some".into() };
        let mut survey =
            Survey { shards: [(version(1).format, vec![ShardId(0)])].into(), ..Survey::default() };
        for (id, lag) in [(0, 0), (1, server_lag)] {
            let clients = [(version(client_lag), ["worker".into()].into())].into();
            survey.add_server(
                ServerId(id),
                Versions { own: version(lag), required: version(1).format, clients },
            );
        }
        survey
    }

    #[test]
    fn an_upgrade_is_held_up_by_whoever_is_old_or_does_not_answer() {
        assert!(survey(0, 0).obstacles().is_empty() && !survey(0, 0).is_finished());
        for (survey, named) in [
            (survey(1, 0), "server 1 runs"),
            (survey(0, 1), ": worker"),
            (Survey { failures: vec![AdminError::Silent(ServerId(2))], ..survey(0, 0) }, "server 2"),
            (Survey { absent: ["gone".into()].into(), ..survey(0, 0) }, ": gone"),
        ] {
            assert!(matches!(&survey.obstacles()[..], [only] if only.contains(named)), "{named}");
        }
    }

    #[test]
    fn an_upgrade_is_not_finished_while_a_shard_is_behind_the_servers() {
        let (mut survey, newest) = (survey(0, 0), Version::ours().format);
        survey.servers.values_mut().for_each(|it| it.required = newest);
        assert!(!survey.is_finished());
        survey.shards = [(newest, vec![ShardId(0)])].into();
        assert!(survey.is_finished());
    }
}
