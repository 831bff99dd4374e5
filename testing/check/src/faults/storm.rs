//! Draws storms from the seed.

use std::ops::Range;
use std::time::Duration;

use crate::load::Cue;
use crate::rig::{Impairment, Node, Outage, Size};

/// These mounts are never harmed, so nothing excuses an error on them.
const STEADY_MOUNTS: u16 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Target {
    Node(Node),
    Leader { shard: u16 },
    AllServers,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Action {
    Kill,
    PowerCut,
    EmptyDisk,
    OldDisk,
    Pause,
    Impair {
        how: Impairment,
        peers: Peers,
        sending: bool,
        receiving: bool,
    },
    /// For a mount alone, or if the target is all servers, for all nodes.
    FailStore(Outage),
    JumpClock {
        seconds: i64,
    },
    /// The operator has the shards go on without this server, which is dead.
    Override,
    AddShard,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Peers {
    All,
    Servers,
    Mounts,
    One(u16),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Aim {
    At(Cue),
    Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Blow {
    /// From the blow before.
    pub after: Duration,
    pub aim: Option<Aim>,
    pub action: Action,
    pub target: Target,
    pub lasts: Duration,
    /// The other servers must go on without this one.
    pub must_be_ridden_out: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Storm(pub(super) Vec<Blow>);

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum Kind {
    /// Healthy servers, so that the bound on a reader's wait is tested.
    Mounts,
    Servers,
    Mixed,
    /// All servers go down, and are hit again while the mounts replay.
    Replay,
    /// Servers are hit just as a recall times out.
    Recall,
    Rename,
    Checkpoint,
    Disk,
    Store,
    /// The servers are well, and the store fails for longer than a reader may wait.
    StoreAlone,
    /// One mount can't reach the store.
    MountWithoutStore,
    /// 2% of the store's calls take 6 s.
    LongTail,
    /// Mounts are far away, or pause briefly, while a neighbour dies.
    Laggards,
    /// Three mounts are suddenly 1.3 to 1.5 s away, and nothing else is wrong. This comes only if asked for.
    Distance,
    /// Three mounts die, each just before a reader could get to it. This provokes the known miss, and ends each deck.
    InTurn,
    /// No mount reaches any server for 8 s.
    Blackout,
    /// Mounts go silent with much that is unsaved.
    Losses,
    /// A leader is reached by its peers, but by no mount.
    HiddenLeader,
    /// A holder is dead while leaders change every three seconds.
    Elections,
    /// A server is dead for 30 s, and then another restarts.
    SecondRestart,
    /// One server is dead, the others restart, and the operator overrides.
    Override,
    /// A leader's server runs for a fifth of the time, for 15 s. This comes only if asked for.
    SlowServer,
    /// A shard is added while servers are hit. This comes only if asked for: no probe covers it, so waits are not judged.
    Growth,
    /// Longer than the short reconnect window.
    Marathon,
}

/// Dealt like cards, so that even a short run meets most kinds.
const DECK: [Kind; 21] = {
    use Kind::*;
    [
        Mounts,
        Mounts,
        Mounts,
        Servers,
        Mixed,
        Mixed,
        Replay,
        Recall,
        Rename,
        Checkpoint,
        Disk,
        Disk,
        Store,
        StoreAlone,
        MountWithoutStore,
        LongTail,
        Laggards,
        Blackout,
        Losses,
        HiddenLeader,
        Elections,
    ]
};
const DECKS_PER_SECOND_RESTART: u32 = 2;
const DECKS_PER_OVERRIDE: u32 = 3;
const DECKS_PER_MARATHON: u32 = 4;

pub(crate) struct Storms {
    rng: fastrand::Rng,
    size: Size,
    only: Vec<Kind>,
    deck: Vec<Kind>,
    decks: u32,
}

impl Storms {
    pub(crate) fn new(seed: u64, size: Size, only: &[Kind]) -> Storms {
        Storms { rng: fastrand::Rng::with_seed(seed), size, only: only.to_vec(), deck: Vec::new(), decks: 0 }
    }

    pub(crate) fn draw(&mut self) -> Storm {
        let Some(kind) = self.deck.pop() else {
            self.decks += 1;
            self.deck.extend(&self.only);
            if self.only.is_empty() {
                self.deck.extend(DECK);
                self.deck.extend((self.decks % DECKS_PER_SECOND_RESTART == 1).then_some(Kind::SecondRestart));
                self.deck.extend(self.decks.is_multiple_of(DECKS_PER_OVERRIDE).then_some(Kind::Override));
                self.deck.extend(self.decks.is_multiple_of(DECKS_PER_MARATHON).then_some(Kind::Marathon));
            }
            self.rng.shuffle(&mut self.deck);
            // Last, since the judge has to guess whom a slow read waited for, and a short run must not depend on that.
            self.deck.splice(..0, self.only.is_empty().then_some(Kind::InTurn));
            return self.draw();
        };
        let mut blows = match kind {
            Kind::Mounts => (0..self.rng.u8(3..6)).map(|_| self.on_mount()).collect(),
            Kind::Servers => (0..self.rng.u8(3..6)).map(|_| self.on_server()).collect(),
            Kind::Mixed => (0..self.rng.u8(4..8)).map(|_| self.on_any()).collect(),
            Kind::Replay => self.replay(),
            Kind::Recall => {
                let holder = Blow {
                    aim: Some(Aim::At(Cue::Changed)),
                    lasts: self.millis(5000..9000),
                    ..self.on_mount()
                };
                let reader = Blow { aim: Some(Aim::At(Cue::Recalling)), ..self.on_mount() };
                let server = Blow { after: self.millis(3000..5000), ..self.on_server() };
                vec![holder, reader, server, self.on_mount()]
            }
            Kind::Rename => {
                (0..5).map(|_| Blow { aim: Some(Aim::At(Cue::Renaming)), ..self.on_any() }).collect()
            }
            Kind::Checkpoint => {
                let (action, target) = (self.crash(), self.server());
                vec![
                    Blow { aim: Some(Aim::Checkpoint), ..self.blow(action, target, 100..1500) },
                    self.on_any(),
                    self.on_any(),
                ]
            }
            Kind::Disk => self.lose_disk(),
            Kind::Store => vec![self.on_store(2000..10_000), self.on_any(), self.on_any()],
            Kind::StoreAlone => {
                let outage = self.on_store(8000..11_000);
                self.with_faults_on_mounts(outage, 2, 500..1500)
            }
            Kind::MountWithoutStore => {
                let (outage, mount) =
                    (if self.rng.bool() { Outage::Stalled } else { Outage::Away }, self.mount());
                let outage = self.blow(Action::FailStore(outage), mount, 8000..11_000);
                self.with_faults_on_mounts(outage, 4, 0..1500)
            }
            Kind::LongTail => {
                let tail = self.blow(Action::FailStore(Outage::LongTail), Target::AllServers, 10_000..14_000);
                self.with_faults_on_mounts(tail, 5, 500..1500)
            }
            Kind::Laggards => self.laggards(),
            Kind::Distance => self.distance(),
            Kind::InTurn => self.in_turn(),
            Kind::Blackout => {
                let cut = both_ways(Impairment::Cut, Peers::Mounts);
                let cut = self.blow(cut, Target::AllServers, 7500..8500);
                self.with_faults_on_mounts(cut, 2, 0..1500)
            }
            Kind::HiddenLeader => {
                let (cut, leader) = (self.impair(Impairment::Cut, Peers::Mounts), self.leader());
                let cut = Blow { must_be_ridden_out: true, ..self.blow(cut, leader, 19_000..21_000) };
                self.with_faults_on_mounts(cut, 7, 1500..2500)
            }
            Kind::Losses => (0..3).flat_map(|_| self.loss()).collect(),
            Kind::Elections => self.elections(),
            Kind::SecondRestart => self.second_restart(),
            Kind::Override => self.overriding(),
            Kind::Growth => {
                let addition = self.blow(Action::AddShard, Target::AllServers, 3000..5000);
                vec![addition, self.on_server(), self.on_mount(), self.on_server()]
            }
            Kind::SlowServer => {
                let server = Node::Server(self.rng.u16(..self.size.servers.min(self.size.shards)));
                let pause = self.blow(Action::Pause, Target::Node(server), 200..201);
                vec![Blow { after: Duration::from_millis(250), ..pause }; 60]
            }
            Kind::Marathon => {
                let long = if self.rng.bool() {
                    self.on_mount()
                } else {
                    self.blow(Action::Kill, Target::AllServers, 0..1)
                };
                let long = Blow { lasts: self.millis(46_000..52_000), ..long };
                self.with_faults_on_mounts(long, 16, 2000..3000)
            }
        };
        if self.rng.bool() {
            let (node, seconds) =
                (self.rng.choice(self.size.all_nodes().collect::<Vec<_>>()), [3, 60, 86_400, 30_000_000]);
            let seconds = seconds[self.rng.usize(..seconds.len())] * if self.rng.bool() { 1 } else { -1 };
            blows.extend(
                node.map(|node| self.blow(Action::JumpClock { seconds }, Target::Node(node), 2500..5000)),
            );
        }
        blows[0].after = self.millis(match kind {
            Kind::Mounts
            | Kind::StoreAlone
            | Kind::MountWithoutStore
            | Kind::Laggards
            | Kind::Distance
            | Kind::InTurn
            | Kind::HiddenLeader
            | Kind::Override
            | Kind::SecondRestart => 5000..6000,
            _ => 2000..4500,
        });
        Storm(blows)
    }

    fn millis(&mut self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.rng.u64(range))
    }

    fn blow(&mut self, action: Action, target: Target, millis: Range<u64>) -> Blow {
        Blow {
            after: self.millis(0..900),
            aim: None,
            action,
            target,
            lasts: self.millis(millis),
            must_be_ridden_out: false,
        }
    }

    fn mount(&mut self) -> Target {
        Target::Node(Node::Mount(self.rng.u16(STEADY_MOUNTS..self.size.mounts)))
    }

    /// Every mount that may be harmed, in any order.
    fn mounts(&mut self) -> Vec<Target> {
        let mut numbers = Vec::from_iter(STEADY_MOUNTS..self.size.mounts);
        self.rng.shuffle(&mut numbers);
        numbers.into_iter().map(|number| Target::Node(Node::Mount(number))).collect()
    }

    fn leader(&mut self) -> Target {
        Target::Leader { shard: self.rng.u16(..self.size.shards) }
    }

    fn server(&mut self) -> Target {
        match self.rng.bool() {
            true => self.leader(),
            false => Target::Node(Node::Server(self.rng.u16(..self.size.servers))),
        }
    }

    fn crash(&mut self) -> Action {
        if self.rng.bool() { Action::Kill } else { Action::PowerCut }
    }

    fn impair(&mut self, how: Impairment, peers: Peers) -> Action {
        let (sending, receiving) = [(true, true), (true, false), (false, true)][self.rng.usize(..3)];
        Action::Impair { how, peers, sending, receiving }
    }

    fn on_any(&mut self) -> Blow {
        if self.rng.bool() { self.on_mount() } else { self.on_server() }
    }

    fn on_mount(&mut self) -> Blow {
        let target = self.mount();
        let action = match self.rng.u8(..20) {
            0..5 => Action::Kill,
            5..10 => Action::Pause,
            10..15 => self.impair(Impairment::Cut, Peers::All),
            15..17 => {
                let server = self.rng.u16(..self.size.servers);
                self.impair(Impairment::Cut, Peers::One(server))
            }
            late => {
                let milliseconds = self.rng.u32(if late == 19 { 2000..7000 } else { 5..50 });
                self.impair(Impairment::Delay { milliseconds }, Peers::All)
            }
        };
        // Harmless, around the end of the lease, and well beyond it.
        let millis = [100..1000, 4000..5500, 5500..8000, 5500..8000][self.rng.usize(..4)].clone();
        let millis = match action {
            Action::Kill => 100..2500,
            Action::Pause if self.rng.u8(..3) == 0 => 1000..2000,
            _ => millis,
        };
        let aims = [Cue::Changed, Cue::Changed, Cue::Synced, Cue::Renaming, Cue::Recalling];
        Blow {
            aim: aims.get(self.rng.usize(..=aims.len())).map(|cue| Aim::At(*cue)),
            ..self.blow(action, target, millis)
        }
    }

    fn on_server(&mut self) -> Blow {
        let may_hit_all = if self.rng.u8(..5) == 0 { Target::AllServers } else { self.server() };
        let (action, target) = match self.rng.u8(..20) {
            0..7 => (self.crash(), may_hit_all),
            7..11 => (Action::Pause, may_hit_all),
            11..17 => {
                let peers = [Peers::All, Peers::Servers, Peers::One(self.rng.u16(..self.size.servers))];
                let peers = peers[self.rng.usize(..peers.len())];
                (self.impair(Impairment::Cut, peers), self.server())
            }
            _ => {
                let milliseconds = self.rng.u32(10..300);
                (self.impair(Impairment::Delay { milliseconds }, Peers::All), self.server())
            }
        };
        let millis = if self.rng.u8(..4) == 0 { 4000..7000 } else { 100..2500 };
        let aim = [None, Some(Aim::At(Cue::Synced)), Some(Aim::At(Cue::Recalling))][self.rng.usize(..3)];
        Blow { aim, ..self.blow(action, target, millis) }
    }

    fn with_faults_on_mounts(&mut self, first: Blow, count: u8, gap_ms: Range<u64>) -> Vec<Blow> {
        let rest = (0..count).map(|_| Blow { after: self.millis(gap_ms.clone()), ..self.on_mount() });
        [first].into_iter().chain(rest).collect()
    }

    fn on_store(&mut self, millis: Range<u64>) -> Blow {
        let outage = [Outage::Stalled, Outage::Away, Outage::Full][self.rng.usize(..3)];
        self.blow(Action::FailStore(outage), Target::AllServers, millis)
    }

    /// While its store hangs, a mount goes on working and saves nothing.
    fn loss(&mut self) -> [Blow; 2] {
        let mount = self.mount();
        let backlog = self.blow(Action::FailStore(Outage::Stalled), mount, 5500..6500);
        let silence = Blow { after: self.millis(100..600), ..self.blow(Action::Pause, mount, 6000..7000) };
        [Blow { after: Duration::ZERO, aim: Some(Aim::At(Cue::Changed)), ..backlog }, silence]
    }

    /// Up to three mounts are 0.2 to 1.5 s away. Then one dies, and others pause as readers get past it.
    fn laggards(&mut self) -> Vec<Blow> {
        let (mut mounts, mut blows) = (self.mounts().into_iter(), Vec::new());
        for far in mounts.by_ref().take(self.rng.usize(1..=3)) {
            let delay = Impairment::Delay { milliseconds: self.rng.u32(100..=750) };
            blows.push(self.blow(both_ways(delay, Peers::All), far, 8000..10_000));
        }
        let death = mounts.next().map(|mount| self.blow(Action::Kill, mount, 100..2500));
        blows.extend(death.map(|death| Blow { aim: Some(Aim::At(Cue::Changed)), ..death }));
        for mount in mounts.take(2) {
            blows
                .push(Blow { after: self.millis(1500..2500), ..self.blow(Action::Pause, mount, 1000..2000) });
        }
        blows
    }

    fn distance(&mut self) -> Vec<Blow> {
        let mounts = self.mounts().into_iter().take(3);
        let mut delay = |mount| {
            let delay = Impairment::Delay { milliseconds: self.rng.u32(650..=750) };
            self.blow(both_ways(delay, Peers::All), mount, 8000..16_000)
        };
        mounts.map(&mut delay).collect()
    }

    fn in_turn(&mut self) -> Vec<Blow> {
        let mounts = self.mounts().into_iter().take(3);
        let mut death = |mount| {
            let action = if self.rng.bool() { Action::Kill } else { Action::Pause };
            Blow { after: self.millis(1500..2200), ..self.blow(action, mount, 3000..5000) }
        };
        mounts.map(&mut death).collect()
    }

    fn elections(&mut self) -> Vec<Blow> {
        let (action, holder) = (if self.rng.bool() { Action::Kill } else { Action::Pause }, self.mount());
        let mut blows =
            vec![Blow { aim: Some(Aim::At(Cue::Changed)), ..self.blow(action, holder, 19_000..21_000) }];
        let target = if self.rng.bool() { Target::AllServers } else { self.leader() };
        blows.extend(
            (0..6).map(|_| Blow {
                after: self.millis(2800..3200),
                ..self.blow(Action::Kill, target, 100..200)
            }),
        );
        blows
    }

    fn second_restart(&mut self) -> Vec<Blow> {
        let first = self.rng.u16(..self.size.servers);
        let second = (first + self.rng.u16(1..self.size.servers)) % self.size.servers;
        let [first, second] = [first, second].map(|number| Target::Node(Node::Server(number)));
        let death = Blow { must_be_ridden_out: true, ..self.blow(Action::Kill, first, 49_000..51_000) };
        let mut blows = self.with_faults_on_mounts(death, 14, 2000..2050);
        let action =
            [Action::Kill, Action::PowerCut, Action::EmptyDisk, Action::OldDisk][self.rng.usize(..4)];
        blows.push(Blow { after: self.millis(2000..3000), ..self.blow(action, second, 100..1500) });
        blows
    }

    fn overriding(&mut self) -> Vec<Blow> {
        let (lost, action) = (Target::Node(Node::Server(self.rng.u16(..self.size.servers))), self.crash());
        let death = Blow { aim: Some(Aim::At(Cue::Synced)), ..self.blow(Action::Kill, lost, 34_000..36_000) };
        let restart = self.blow(action, Target::AllServers, 100..1500);
        vec![
            death,
            restart,
            Blow { after: self.millis(6000..7000), ..self.blow(Action::Override, lost, 0..1) },
        ]
    }

    fn replay(&mut self) -> Vec<Blow> {
        let outage = Blow {
            aim: Some(Aim::At(Cue::Synced)),
            ..self.blow(Action::PowerCut, Target::AllServers, 500..5500)
        };
        let (action, target) =
            (self.crash(), if self.rng.bool() { Target::AllServers } else { self.server() });
        let again =
            Blow { after: outage.lasts + self.millis(50..1200), ..self.blow(action, target, 100..800) };
        let mount = Blow { after: again.lasts + self.millis(0..800), aim: None, ..self.on_mount() };
        vec![outage, again, mount, self.on_mount()]
    }

    /// Half the time one server lags and another is away, so that the lost disk held the only second copy.
    fn lose_disk(&mut self) -> Vec<Blow> {
        let first = self.rng.u16(..self.size.servers);
        let [loser, lagger, keeper] =
            [0, 1, 2].map(|k| Target::Node(Node::Server((first + k) % self.size.servers)));
        let action = if self.rng.bool() { Action::EmptyDisk } else { Action::OldDisk };
        let loss = self.blow(action, loser, 100..800);
        if self.rng.bool() {
            return vec![loss, self.on_any(), self.on_any()];
        }
        let lag = self.blow(Action::Kill, lagger, 2500..3000);
        let away = Blow { after: self.millis(1800..2300), ..self.blow(Action::Pause, keeper, 3000..5000) };
        vec![lag, away, Blow { after: Duration::ZERO, ..loss }, self.on_mount()]
    }
}

fn both_ways(how: Impairment, peers: Peers) -> Action {
    Action::Impair { how, peers, sending: true, receiving: true }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: Size = Size { servers: 3, shards: 4, mounts: 8, sync_mounts: 0 };

    #[test]
    fn the_seed_fixes_the_storms() {
        let storms = |seed| {
            let mut storms = Storms::new(seed, SIZE, &[]);
            (0..30).map(|_| storms.draw()).collect::<Vec<_>>()
        };
        assert_eq!(storms(1), storms(1));
        assert_ne!(storms(1), storms(2));
    }

    #[test]
    fn an_hour_has_well_over_a_thousand_faults() {
        let mut storms = Storms::new(1, SIZE, &[]);
        let (mut time, mut faults) = (Duration::ZERO, 0);
        while time < Duration::from_secs(3600) {
            let mut start = time;
            for blow in storms.draw().0 {
                start += blow.after;
                time = time.max(start + blow.lasts);
                faults += 1;
            }
        }
        assert!(faults > 1300, "{faults}");
    }
}
