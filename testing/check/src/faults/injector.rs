//! Deals the blows of a storm, heals each in its time, and logs what really happened.

use std::collections::VecDeque;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::lookout::Lookout;
use super::storm::{Action, Aim, Blow, Peers, Storm, Target};
use crate::load::Cues;
use crate::record::{Clock, Fault, Harm, Worker};
use crate::rig::{Disk, Impairment, Node, Outage, Rig};

const CUE_PATIENCE: Duration = Duration::from_millis(300);
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(6);
/// A mount's packets can be this late at no cost to anybody.
const HARMLESS_DELAY_MS: u32 = 50;
/// A mount whose round trip is no longer than this has not failed.
const LONGEST_ROUND_TRIP_MS: u32 = 1500;
/// No more are added to so many.
const MAX_SHARDS: usize = 32;

/// A fault that has not been healed.
struct Wound {
    blow: Blow,
    /// With the process that each was at the time.
    victims: Vec<(Node, Option<u32>)>,
    until: Instant,
    logged_as: usize,
}

pub(crate) struct Injector {
    pub log: Vec<Fault>,
    clock: Clock,
    cues: Cues,
    lookout: Lookout,
    blows: VecDeque<Blow>,
    last_blow: Instant,
    wounds: Vec<Wound>,
    /// Losing a second disk before the first is rebuilt may lose saved work, which nothing promises to survive.
    disk_lost_at: Instant,
    servers_healed_at: Instant,
}

impl Injector {
    pub(crate) fn new(rig: &Rig, clock: Clock, cues: Cues) -> Injector {
        Injector {
            log: Vec::new(),
            clock,
            cues,
            lookout: Lookout::start(rig.operator.clone()),
            blows: VecDeque::new(),
            last_blow: Instant::now(),
            wounds: Vec::new(),
            disk_lost_at: Instant::now(),
            servers_healed_at: Instant::now(),
        }
    }

    pub(crate) fn is_calm(&self) -> bool {
        self.blows.is_empty() && self.wounds.is_empty()
    }

    pub(crate) fn begin(&mut self, storm: Storm) {
        (self.blows, self.last_blow) = (storm.0.into(), Instant::now());
    }

    /// Does whatever is due. Call it every few milliseconds.
    pub(crate) fn advance(&mut self, rig: &mut Rig) -> anyhow::Result<()> {
        while let Some(index) = self.wounds.iter().position(|wound| wound.until <= Instant::now()) {
            let wound = self.wounds.remove(index);
            self.heal(rig, &wound)?;
        }
        if let Some(blow) = self.blows.pop_front_if(|blow| self.last_blow.elapsed() >= blow.after) {
            self.strike(rig, blow)?;
            self.last_blow = Instant::now();
        }
        Ok(())
    }

    pub(crate) fn heal_everything(&mut self, rig: &mut Rig) -> anyhow::Result<()> {
        self.blows.clear();
        std::mem::take(&mut self.wounds).iter().try_for_each(|wound| self.heal(rig, wound))
    }

    /// Cuts the power of every server and kills every mount, so that what is read next comes from the disks.
    pub(crate) fn restart_everything(&mut self, rig: &mut Rig) -> anyhow::Result<()> {
        let mounts = rig.size.all_mounts().map(|mount| (Action::Kill, Target::Node(mount)));
        for (action, target) in mounts.chain([(Action::PowerCut, Target::AllServers)]) {
            self.strike(
                rig,
                Blow {
                    after: Duration::ZERO,
                    aim: None,
                    action,
                    target,
                    lasts: Duration::ZERO,
                    must_be_ridden_out: false,
                },
            )?;
        }
        self.heal_everything(rig)
    }

    /// Logs a node's own crash as a fault, so that its consequences are not reported too.
    pub(crate) fn restart_crashed(&mut self, rig: &mut Rig, node: Node) -> anyhow::Result<()> {
        let (harm, worker) = harm(Action::Kill, node);
        let now = self.clock.now().seconds();
        let what = format!("{node} crashed by itself");
        self.log.push(Fault {
            restarts: 0,
            is_only_full: false,
            harm,
            worker,
            from: now - CHECKPOINT_PATIENCE.as_secs_f64(),
            to: Some(now),
            what,
        });
        rig.restart(node)
    }

    fn strike(&mut self, rig: &mut Rig, mut blow: Blow) -> anyhow::Result<()> {
        let mut nodes: Vec<Node> = match blow.target {
            Target::Node(node) => vec![node],
            Target::Leader { shard } => {
                vec![Node::Server(self.lookout.leader(shard).unwrap_or(shard % rig.size.servers))]
            }
            Target::AllServers => rig.size.all_servers().collect(),
        };
        let aim = self.take_aim(rig, blow.aim, &mut nodes)?;
        if matches!(blow.action, Action::EmptyDisk | Action::OldDisk) {
            if !self.lookout.was_healthy_since(self.disk_lost_at) {
                blow.action = Action::PowerCut;
            } else if !disks(rig, &nodes).all(Disk::has_old_copy) {
                blow.action = Action::EmptyDisk;
            }
        }
        nodes.retain(|&node| self.can_be_hit(rig, blow.action, node));
        let Some(&first) = nodes.first() else { return Ok(()) };

        let (mut harm, worker) = harm(blow.action, first);
        if blow.must_be_ridden_out && self.lookout.was_healthy_since(self.servers_healed_at) {
            harm = Harm::OneServer;
        }
        let what = describe(&blow, &nodes) + aim;
        let kills =
            matches!(blow.action, Action::Kill | Action::PowerCut | Action::EmptyDisk | Action::OldDisk);
        let restarts = nodes.iter().filter(|node| kills && matches!(node, Node::Server(_))).count();
        let is_only_full = matches!(blow.action, Action::FailStore(Outage::Full));
        let from = self.clock.now().seconds();
        self.log.push(Fault { harm, worker, from, to: None, restarts, is_only_full, what });
        let victims = nodes.iter().map(|&node| (node, rig.pid(node))).collect();
        match blow.action {
            Action::Kill | Action::PowerCut | Action::EmptyDisk | Action::OldDisk => {
                nodes.iter().for_each(|&node| rig.signal(node, Signal::KILL));
                if blow.action == Action::PowerCut {
                    disks(rig, &nodes).try_for_each(Disk::cut_power)?;
                }
                nodes.iter().try_for_each(|&node| rig.kill(node))?;
            }
            Action::Pause => nodes.iter().for_each(|&node| rig.signal(node, Signal::STOP)),
            Action::Impair { how, .. } => {
                let links = nodes.iter().flat_map(|&node| links(rig, blow.action, node));
                links.for_each(|(from, to)| rig.network.impair(from, to, how))
            }
            Action::FailStore(outage) => rig.store.fail(first.mount(), outage)?,
            Action::JumpClock { seconds } => rig.clocks.set(first, seconds)?,
            Action::AddShard => rig.operator.begin_to_add_a_shard(),
            Action::Override => rig.operator.override_without(first)?,
        }
        self.wounds.push(Wound {
            blow,
            victims,
            until: Instant::now() + blow.lasts,
            logged_as: self.log.len() - 1,
        });
        Ok(())
    }

    /// Waits a little for the moment, and says for the log whether it came.
    fn take_aim(
        &mut self,
        rig: &Rig,
        aim: Option<Aim>,
        nodes: &mut Vec<Node>,
    ) -> anyhow::Result<&'static str> {
        match aim {
            Some(Aim::At(cue)) if self.cues.wait(cue, harm(Action::Kill, nodes[0]).1, CUE_PATIENCE)? => {
                sleep(cue.lead_time(self.log.len()));
                return Ok(cue.describe());
            }
            None | Some(Aim::At(_)) => {}
            Some(Aim::Checkpoint) => {
                let deadline = Instant::now() + CHECKPOINT_PATIENCE;
                while Instant::now() < deadline {
                    if let Some(server) = rig.disks.iter().position(Disk::is_checkpointing) {
                        *nodes = vec![Node::Server(server as u16)];
                        return Ok(", during a checkpoint");
                    }
                    sleep(Duration::from_millis(1));
                }
            }
        }
        Ok("")
    }

    fn can_be_hit(&self, rig: &Rig, action: Action, node: Node) -> bool {
        let is_paused = |wound: &Wound| {
            wound.blow.action == Action::Pause && wound.victims.contains(&(node, rig.pid(node)))
        };
        match action {
            // With a disk that has yet to be made good, it could lose saved work.
            Action::Override => rig.pid(node).is_none() && self.lookout.was_healthy_since(self.disk_lost_at),
            Action::AddShard => self.lookout.shards() < MAX_SHARDS,
            Action::FailStore(_) => !rig.store.is_out(node.mount()),
            Action::Impair { .. } => links(rig, action, node).next().is_some(),
            Action::Pause => rig.pid(node).is_some() && !self.wounds.iter().any(is_paused),
            _ => rig.pid(node).is_some(),
        }
    }

    fn heal(&mut self, rig: &mut Rig, wound: &Wound) -> anyhow::Result<()> {
        let action = wound.blow.action;
        for &(node, pid) in &wound.victims {
            match action {
                Action::Kill | Action::PowerCut | Action::EmptyDisk | Action::OldDisk => {
                    disks(rig, &[node]).try_for_each(|disk| match action {
                        Action::PowerCut => disk.restore_power(),
                        Action::EmptyDisk => disk.erase(),
                        Action::OldDisk => disk.go_back_to_old_copy(),
                        _ => disk.keep_copy(),
                    })?;
                    rig.restart(node)?;
                }
                Action::Pause if rig.pid(node) == pid => rig.signal(node, Signal::CONT),
                Action::Pause | Action::Override | Action::AddShard => {}
                Action::Impair { how, .. } => {
                    links(rig, action, node).for_each(|(from, to)| rig.network.repair(from, to, how))
                }
                Action::FailStore(_) => rig.store.mend(node.mount())?,
                Action::JumpClock { .. } => rig.clocks.set(node, 0)?,
            }
        }
        if matches!(action, Action::EmptyDisk | Action::OldDisk) {
            self.disk_lost_at = Instant::now();
        }
        if matches!(self.log[wound.logged_as].harm, Harm::Servers | Harm::OneServer) {
            self.servers_healed_at = Instant::now();
        }
        self.log[wound.logged_as].to = Some(self.clock.now().seconds());
        Ok(())
    }
}

fn disks<'a>(rig: &'a Rig, nodes: &'a [Node]) -> impl Iterator<Item = &'a Disk> {
    nodes.iter().filter_map(|node| match node {
        Node::Server(number) => rig.disks.get(usize::from(*number)),
        Node::Mount(_) => None,
    })
}

/// The links that an impairment of the node covers, as sender and receiver.
fn links(rig: &Rig, action: Action, node: Node) -> impl Iterator<Item = (Node, Node)> + use<> {
    let others = rig.size.all_nodes().filter(move |&other| other != node);
    others
        .flat_map(move |other| {
            let Action::Impair { peers, sending, receiving, .. } = action else { return [None, None] };
            let is_covered = match (peers, other) {
                (Peers::All, _) | (Peers::Servers, Node::Server(_)) | (Peers::Mounts, Node::Mount(_)) => true,
                (Peers::One(one), Node::Server(server)) => one == server,
                _ => false,
            };
            [
                (is_covered && sending).then_some((node, other)),
                (is_covered && receiving).then_some((other, node)),
            ]
        })
        .flatten()
}

fn harm(action: Action, node: Node) -> (Harm, Option<Worker>) {
    match (action, node) {
        (Action::FailStore(_), Node::Server(_)) => (Harm::Store, None),
        (Action::JumpClock { .. } | Action::AddShard, _) => (Harm::Nothing, None),
        (_, Node::Server(_)) => (Harm::Servers, None),
        (Action::Impair { how: Impairment::Delay { milliseconds: ..=HARMLESS_DELAY_MS }, .. }, _) => {
            (Harm::Nothing, None)
        }
        (
            Action::Impair { how: Impairment::Delay { milliseconds }, sending, receiving, .. },
            Node::Mount(number),
        ) if milliseconds * (u32::from(sending) + u32::from(receiving)) <= LONGEST_ROUND_TRIP_MS => {
            (Harm::MountDistant, Some(Worker(number)))
        }
        (Action::Kill, Node::Mount(number)) => (Harm::MountKilled, Some(Worker(number))),
        (_, Node::Mount(number)) => (Harm::MountSilenced, Some(Worker(number))),
    }
}

fn describe(blow: &Blow, nodes: &[Node]) -> String {
    let mut who = nodes.iter().map(Node::to_string).collect::<Vec<_>>().join(" and ");
    if let (Target::Leader { shard }, false) = (blow.target, blow.aim == Some(Aim::Checkpoint)) {
        who += &format!(" (last seen leading shard {shard})");
    }
    match blow.action {
        Action::Kill => format!("kill {who}"),
        Action::PowerCut => format!("power cut on {who}"),
        Action::EmptyDisk => format!("empty disk on {who}"),
        Action::OldDisk => format!("old disk on {who}"),
        Action::Override => format!("override without {who}"),
        Action::AddShard => "add a shard".to_owned(),
        Action::Pause => format!("pause {who}"),
        Action::Impair { how, peers, sending, receiving } => {
            let arrow = format!("{}-{}", if receiving { "<" } else { "" }, if sending { ">" } else { "" });
            let peers = match peers {
                Peers::All => "all".to_owned(),
                Peers::Servers => "the other servers".to_owned(),
                Peers::Mounts => "all mounts".to_owned(),
                Peers::One(number) => Node::Server(number).to_string(),
            };
            match how {
                Impairment::Cut => format!("cut {who} {arrow} {peers}"),
                Impairment::Delay { milliseconds } => {
                    format!("delay {who} {arrow} {peers} by {milliseconds} ms")
                }
            }
        }
        Action::FailStore(Outage::LongTail) => "2% of the object store's calls take 6 s".to_owned(),
        Action::FailStore(outage) => {
            let whom = if blow.target == Target::AllServers { "all" } else { &who };
            format!("the object store is {outage:?} for {whom}").to_lowercase()
        }
        Action::JumpClock { seconds } => format!("clock jump of {seconds:+} s on {who}"),
    }
}
