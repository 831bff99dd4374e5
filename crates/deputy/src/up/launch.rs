//! Starting the nodes that are dead, and watching those that we started.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::process::Command;

use anyhow::{Context, Result};
use deputy_cluster::Cluster;
use deputy_local::{Condition, Layout, Node, mountpoint};

use super::mounts::{self, Mounts};
use crate::daemon::Daemon;

pub(super) struct Launcher<'a> {
    pub(super) layout: &'a Layout,
    pub(super) cluster: &'a Cluster,
    mounts: &'a Mounts,
    started: BTreeMap<Node, Daemon>,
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
    pub(super) fn start_dead_nodes(&mut self) -> Result<()> {
        let _lock = self.layout.lock()?;
        for node in self.nodes() {
            let is_gone =
                matches!(self.layout.process(node).condition()?, Condition::Dead | Condition::Dying);
            if is_gone && !self.started.contains_key(&node) {
                crate::down::await_death(self.layout, node, mountpoint::disconnect)?;
                let started = self.start(node).with_context(|| format!("cannot start {node}"))?;
                self.started.insert(node, started);
            }
        }
        Ok(())
    }

    /// Fails, with the end of its log, if a node that we started has exited.
    pub(super) fn check_on_children(&mut self) -> Result<()> {
        self.started.values_mut().try_for_each(Daemon::check)
    }

    /// Those that we started and that have yet to say that they serve, and others that are not on their mount points.
    /// Those are still starting, or have been unmounted while a program is inside.
    pub(super) fn unready_mounts(&mut self) -> Result<Vec<Node>> {
        let mut unready = Vec::new();
        for k in 0..self.mounts.count() {
            let (node, path) = (Node::Mount(k), self.layout.mountpoint(k));
            let is_ready = match self.started.get_mut(&node) {
                Some(daemon) => daemon.is_ready(),
                None => mountpoint::is_mounted(&path)? && deputy_mount::has_daemon(&path),
            };
            unready.extend((!is_ready).then_some(node));
        }
        Ok(unready)
    }

    fn start(&self, node: Node) -> Result<Daemon> {
        let log = self.layout.log(node);
        fs::create_dir_all(log.with_file_name("")).with_context(|| log.display().to_string())?;
        Daemon::start(node.to_string(), self.command(node)?, log, |command, log| {
            self.layout.process(node).start(command, log)
        })
    }

    fn command(&self, node: Node) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe().context("cannot find this program's file")?);
        match node {
            Node::Server(k) => {
                command.args(["server", "--id", &k.to_string(), "--data"]).arg(self.layout.disk(k));
            }
            Node::Mount(k) => {
                let path = self.layout.mountpoint(k);
                if !mountpoint::is_mounted(&path)? {
                    fs::create_dir_all(&path).with_context(|| path.display().to_string())?;
                }
                command.arg("mount").arg(path).args(self.mounts.sync.then_some("--sync"));
                // The store is on the same disk as a cache would be.
                command.env("DEPUTY_CACHE_SIZE", "0");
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
