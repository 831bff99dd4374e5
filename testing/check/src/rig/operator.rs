//! The operator's commands, run from a host that no partition touches.

use std::path::PathBuf;
use std::process::{Output, Stdio};

use serde::Deserialize;

use super::{Node, network};

const TIMEOUT_SECONDS: &str = "120";

#[derive(Clone)]
pub(crate) struct Operator {
    pub(super) namespace: PathBuf,
    pub(super) deputy: PathBuf,
    pub(super) description: PathBuf,
}

/// The part of `deputy status --json` that faults are aimed by.
#[derive(Default, Deserialize)]
pub(crate) struct Status {
    /// Every replica of every shard serves, and has caught up.
    pub healthy: bool,
    pub shards: Vec<ShardStatus>,
}

#[derive(Deserialize)]
pub(crate) struct ShardStatus {
    pub leader: Option<u16>,
}

impl Operator {
    fn run(&self, arguments: &[&str]) -> std::io::Result<Output> {
        let mut command = network::enter(&self.namespace);
        command.args(["timeout", TIMEOUT_SECONDS]).arg(&self.deputy).args(arguments);
        command.arg("--cluster").arg(&self.description).stdin(Stdio::null()).output()
    }

    pub(crate) fn status(&self) -> Option<Status> {
        serde_json::from_slice(&self.run(&["status", "--json"]).ok()?.stdout).ok()
    }

    pub(crate) fn describe(&self) -> String {
        self.run(&["status"]).map_or_else(|error| error.to_string(), |output| text(&output))
    }

    /// Returns once the shards serve. It is no failure if none was waiting.
    pub(crate) fn override_without(&self, stopped: Node) -> anyhow::Result<()> {
        let Node::Server(number) = stopped else { anyhow::bail!("{stopped} is no server") };
        let said = text(&self.run(&["override", "--accept-data-loss", "--stopped", &number.to_string()])?);
        anyhow::ensure!(
            said.contains("The shards serve") || said.contains("no shard waits"),
            "the override failed: {said}"
        );
        Ok(())
    }

    /// The command may be refused. It is killed after 3 s, so the cluster often has to finish by itself.
    pub(crate) fn begin_to_add_a_shard(&self) {
        let mut command = network::enter(&self.namespace);
        command
            .args(["timeout", "3"])
            .arg(&self.deputy)
            .args(["add-shards", "1", "--cluster"])
            .arg(&self.description);
        std::thread::spawn(move || command.output());
    }

    /// Returns whether it found the cluster sound, and what it said.
    pub(crate) fn fsck(&self) -> std::io::Result<(bool, String)> {
        self.run(&["fsck"]).map(|output| (output.status.success(), text(&output)))
    }
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).trim_end().to_owned()
}
