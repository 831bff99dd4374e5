//! Starting the nodes that are dead, and watching those that we started.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::path::Path;
use std::process::{Child, Command};

use anyhow::{Context, Result, bail};
use deputy_cluster::Cluster;
use deputy_local::{Condition, Layout, Node};

use super::mounts::{self, Mounts};
use crate::readiness::Readiness;

pub(super) struct Launcher<'a> {
    pub(super) layout: &'a Layout,
    pub(super) cluster: &'a Cluster,
    mounts: &'a Mounts,
    started: BTreeMap<Node, Started>,
}

struct Started {
    child: Child,
    readiness: Readiness,
    /// Where this run's part of the log begins.
    log_start: u64,
}

impl<'a> Launcher<'a> {
    pub(super) fn new(layout: &'a Layout, cluster: &'a Cluster, mounts: &'a Mounts) -> Launcher<'a> {
        Launcher { layout, cluster, mounts, started: BTreeMap::new() }
    }

    pub(super) fn nodes(&self) -> Vec<Node> {
        let servers = self.cluster.servers.iter().map(|server| Node::Server(server.id.0));
        servers.chain((0..self.mounts.count()).map(Node::Mount)).collect()
    }

    /// Starts each node that is dead or dying, unless we have started it once already.
    pub(super) fn start_the_dead(&mut self) -> Result<()> {
        let _lock = self.layout.lock()?;
        for node in self.nodes() {
            let is_gone =
                matches!(self.layout.process(node).condition()?, Condition::Dead | Condition::Dying);
            if is_gone && !self.started.contains_key(&node) {
                crate::down::bury(self.layout, node)?;
                let started = self.start(node).with_context(|| format!("cannot start {node}"))?;
                self.started.insert(node, started);
            }
        }
        Ok(())
    }

    /// Fails, with its last words, if a node that we started has exited.
    pub(super) fn check_on_children(&mut self) -> Result<()> {
        for (&node, started) in &mut self.started {
            if let Some(status) = started.child.try_wait()? {
                let path = self.layout.log(node);
                let words = read_from(&path, started.log_start).unwrap_or_default();
                bail!("{node} ended with {status}. From {}:\n{}", path.display(), words.trim_end());
            }
        }
        Ok(())
    }

    /// Those that we started and that have yet to say that they serve.
    pub(super) fn unready_mounts(&mut self) -> Vec<Node> {
        let mounts = self.started.iter_mut().filter(|(node, _)| matches!(node, Node::Mount(_)));
        mounts.filter_map(|(&node, started)| (!started.readiness.is_ready()).then_some(node)).collect()
    }

    fn start(&self, node: Node) -> Result<Started> {
        let mut command = self.command(node)?;
        let readiness = Readiness::of(&mut command)?;
        let path = self.layout.log(node);
        let log = fs::create_dir_all(path.with_file_name(""))
            .and_then(|()| File::options().append(true).create(true).open(&path))
            .with_context(|| path.display().to_string())?;
        let log_start = log.metadata()?.len();
        Ok(Started { child: self.layout.process(node).start(command, log)?, readiness, log_start })
    }

    fn command(&self, node: Node) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe().context("cannot find this program's file")?);
        match node {
            Node::Server(k) => {
                command.args(["server", "--id", &k.to_string(), "--data"]).arg(self.layout.disk(k));
            }
            Node::Mount(k) => {
                let mountpoint = self.layout.mountpoint(k);
                fs::create_dir_all(&mountpoint).with_context(|| mountpoint.display().to_string())?;
                command.arg("mount").arg(mountpoint).args(self.mounts.sync.then_some("--sync"));
                command.args(["--label", &node.to_string()]);
                command.args(["--metrics", &self.mounts.metrics[k as usize].to_string()]);
                command.arg("--credentials").arg(mounts::credentials(self.cluster, k));
            }
        }
        let own = self.layout.own_cluster_file(node);
        command.arg("--cluster").arg(if own.exists() { own } else { self.layout.cluster_file() });

        let path = self.layout.environment_file(node);
        match fs::read_to_string(&path) {
            Ok(text) => drop(command.envs(text.lines().filter_map(|line| line.split_once('=')))),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error).context(path.display().to_string()),
        }
        Ok(command)
    }
}

/// The text of a file from `start` on, or only its end if that is long.
fn read_from(path: &Path, start: u64) -> std::io::Result<String> {
    const MOST_BYTES: u64 = 2000;
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(start.max(file.metadata()?.len().saturating_sub(MOST_BYTES))))?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
