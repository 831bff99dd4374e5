//! Runs the lines of a script.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use deputy_client::{CallId, Done, FsError};
use deputy_proto::Instant;

use crate::cluster::Cluster;
use crate::network::{ClientName, Node};
use crate::program::{LockFile, Program, Step};
use crate::transcript::{Detail, Transcript, cost};

/// A command that takes longer is taken to hang.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// A cluster, and the commands that are running on its clients.
pub struct Script {
    cluster: Cluster,
    /// By the id that each uses for its calls.
    running: BTreeMap<CallId, Running>,
    last_id: CallId,
    lock_files: BTreeMap<ClientName, LockFile>,
    failures: usize,
}

struct Running {
    client: ClientName,
    line: String,
    began: Instant,
    program: Program,
}

impl Script {
    pub fn new(shards: u16) -> Script {
        let (running, lock_files) = Default::default();
        Script { cluster: Cluster::new(shards), running, last_id: CallId(0), lock_files, failures: 0 }
    }

    /// Runs `lines`, and returns their transcript.
    pub fn run(&mut self, lines: &str, detail: Detail) -> Result<String> {
        self.cluster.transcript = Transcript::new(self.cluster.now(), detail);
        for line in lines.lines() {
            self.run_line(line).with_context(|| format!("in `{line}`"))?;
        }
        Ok(self.cluster.transcript.text().to_owned())
    }

    /// Runs `lines`, which must all succeed, and lets the cluster go quiet.
    pub fn set_up(&mut self, lines: &str) -> Result<()> {
        let failures = self.failures;
        let transcript = self.run(lines, Detail::Messages)?;
        ensure!(self.failures == failures, "a command failed:\n{transcript}");
        self.run_line("sleep 3s")
    }

    fn run_line(&mut self, line: &str) -> Result<()> {
        if let Some((client, command)) = line.split_once(": ") {
            let Node::Client(client) = client.parse()? else { bail!("only clients run commands") };
            return match command.strip_suffix(" &") {
                Some(command) => self.start(client, command).map(drop),
                None => self.start(client, command).and_then(|id| self.wait_for(id)),
            };
        }
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["sleep", span] => {
                let end = self.cluster.now() + humantime::parse_duration(span)?;
                while self.cluster.advance(end) {
                    self.resume_programs()?;
                }
                return Ok(());
            }
            ["wait"] => {
                while let Some(&id) = self.running.keys().next() {
                    self.wait_for(id)?;
                }
                return Ok(());
            }
            ["where", path] => {
                let home = self.cluster.paths.find(path).and_then(|ino| self.cluster.home_of(ino));
                let home = Node::Shard(home.context("no shard has saved it")?);
                self.say(Detail::Results, &format!("{path} is on {home}"));
                return Ok(());
            }
            ref fault => {
                self.say(Detail::Messages, line);
                self.inject(fault)?;
            }
        }
        self.resume_programs()
    }

    fn inject(&mut self, fault: &[&str]) -> Result<()> {
        match *fault {
            ["cut", node] => {
                let node = Some(node.parse()?);
                self.cluster.cut(node, None);
                self.cluster.cut(None, node);
            }
            ["cut", from, "->", to] => self.cluster.cut(Some(from.parse()?), Some(to.parse()?)),
            ["heal"] => self.cluster.heal(),
            ["fail-over"] => self.cluster.fail_over(),
            _ => bail!("no such line"),
        }
        Ok(())
    }

    fn start(&mut self, client: ClientName, command: &str) -> Result<CallId> {
        self.last_id.0 += 1;
        let program = Program::new(command.to_owned(), self.lock_files.entry(client).or_default().clone());
        let (id, line) = (self.last_id, format!("{client}: {command}"));
        self.running.insert(id, Running { client, line, began: self.cluster.now(), program });
        self.resume(id, Ok(Done::Unit))?;
        self.resume_programs()?;
        Ok(id)
    }

    fn wait_for(&mut self, id: CallId) -> Result<()> {
        let limit = self.cluster.now() + MAX_WAIT;
        while let Some(running) = self.running.get(&id) {
            ensure!(
                self.cluster.advance(limit),
                "`{}` hangs:\n{}",
                running.line,
                self.cluster.transcript.text()
            );
            self.resume_programs()?;
        }
        Ok(())
    }

    fn resume_programs(&mut self) -> Result<()> {
        while let Some((id, result)) = self.cluster.poll_result() {
            self.resume(id, result)?;
        }
        Ok(())
    }

    /// Runs a program until it makes its next call, or ends.
    fn resume(&mut self, id: CallId, result: Result<Done, FsError>) -> Result<()> {
        let running = self.running.get_mut(&id).expect("results are for running programs");
        match running.program.resume(result) {
            Step::Call(caller, call) => {
                self.cluster.call(running.client, id, caller, call);
                return Ok(());
            }
            Step::Close(handle) => self.cluster.close(running.client, handle),
            Step::Name(ino, place) => self.cluster.paths.set(ino, place),
            Step::Exit(result) => return self.finish(id, result),
        }
        self.resume(id, Ok(Done::Unit))
    }

    fn finish(&mut self, id: CallId, result: Result<String>) -> Result<()> {
        let Running { line, began, .. } = self.running.remove(&id).expect("it was running");
        self.failures += usize::from(result.is_err());
        let result =
            result.or_else(|error| error.downcast().map(|error: FsError| format!("error: {error}")))?;
        self.say(
            Detail::Results,
            &format!("{line} => {result}  [{}]", cost(self.cluster.now().since(began))),
        );
        Ok(())
    }

    fn say(&mut self, detail: Detail, line: &str) {
        let now = self.cluster.now();
        self.cluster.transcript.line(now, detail, line);
    }
}
