//! A switch in user space between the nodes' network namespaces.
//!
//! It drops and delays IP packets, each direction of each link by itself, so the nodes meet what a real
//! partition does to TCP: no error, only silence and ever longer gaps between retries. The namespaces have no
//! names and no way out, and vanish with the process.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, unshare};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::{Node, Size};

/// Large, because each packet costs two system calls here.
const MTU: u16 = 60_000;
/// For each sender. Beyond it packets are dropped, as by a router.
const MOST_DELAYED: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Impairment {
    Cut,
    Delay { milliseconds: u32 },
}

/// `None` stands for the operator's host.
struct Host {
    node: Option<Node>,
    device: SyncDevice,
    namespace: File,
    /// By receiver.
    links: Vec<Link>,
}

/// Impairments add up, so that overlapping ones can be lifted in any order.
#[derive(Default)]
struct Link {
    cuts: AtomicU32,
    delay_ms: AtomicU32,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Delayed {
    due: Instant,
    receiver: usize,
    packet: Vec<u8>,
}

pub(crate) struct Network(Arc<Vec<Host>>);

impl Network {
    pub(super) fn new(size: Size) -> anyhow::Result<Network> {
        let nodes: Vec<_> = size.all_nodes().map(Some).chain([None]).collect();
        let mut hosts = Vec::new();
        for &node in &nodes {
            let links = nodes.iter().map(|_| Link::default()).collect();
            let host = thread::spawn(move || Host::new(node, links)).join();
            hosts.push(host.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        let hosts = Arc::new(hosts);
        for sender in 0..hosts.len() {
            let (delay, delayed) = mpsc::sync_channel(MOST_DELAYED);
            let (for_prompt, for_delayed) = (hosts.clone(), hosts.clone());
            thread::spawn(move || forward(&for_prompt, sender, &delay));
            thread::spawn(move || {
                hold_back(&delayed, |late| drop(for_delayed[late.receiver].device.send(&late.packet)));
            });
        }
        Ok(Network(hosts))
    }

    pub(super) fn address(node: Option<Node>) -> Ipv4Addr {
        let host = match node {
            Some(Node::Server(number)) => 10 + number,
            Some(Node::Mount(number)) => 100 + number,
            None => 1,
        };
        Ipv4Addr::new(10, 77, 0, host as u8)
    }

    fn index(&self, node: Option<Node>) -> usize {
        self.0.iter().position(|host| host.node == node).expect("every node has a host")
    }

    pub(super) fn namespace(&self, node: Option<Node>) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0[self.index(node)].namespace.as_raw_fd()).into()
    }

    pub(crate) fn impair(&self, from: Node, to: Node, impairment: Impairment) {
        let (counter, amount) = self.counter(from, to, impairment);
        counter.fetch_add(amount, Relaxed);
    }

    pub(crate) fn repair(&self, from: Node, to: Node, impairment: Impairment) {
        let (counter, amount) = self.counter(from, to, impairment);
        counter.fetch_sub(amount, Relaxed);
    }

    fn counter(&self, from: Node, to: Node, impairment: Impairment) -> (&AtomicU32, u32) {
        let link = &self.0[self.index(Some(from))].links[self.index(Some(to))];
        match impairment {
            Impairment::Cut => (&link.cuts, 1),
            Impairment::Delay { milliseconds } => (&link.delay_ms, milliseconds),
        }
    }
}

impl Host {
    /// Moves the calling thread into the new namespace for good.
    fn new(node: Option<Node>, links: Vec<Link>) -> anyhow::Result<Host> {
        unshare(CloneFlags::CLONE_NEWNET)?;
        super::run(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        let device = DeviceBuilder::new().ipv4(Network::address(node), 24, None).mtu(MTU).build_sync()?;
        Ok(Host { node, device, namespace: File::open("/proc/thread-self/ns/net")?, links })
    }
}

/// A command that runs its arguments in the namespace.
pub(super) fn enter(namespace: &Path) -> Command {
    let mut command = Command::new("nsenter");
    command.arg(format!("--net={}", namespace.display()));
    command
}

fn forward(hosts: &[Host], sender: usize, delay: &mpsc::SyncSender<Delayed>) {
    const DESTINATION: std::ops::Range<usize> = 16..20;
    let mut buffer = vec![0; usize::from(MTU)];
    loop {
        let packet = match hosts[sender].device.recv(&mut buffer) {
            Ok(length) => &buffer[..length],
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => continue,
            Err(error) => panic!("the switch cannot read: {error}"),
        };
        let is_for = |host: &Host| packet.get(DESTINATION) == Some(&Network::address(host.node).octets());
        let Some(receiver) = hosts.iter().position(is_for) else { continue };
        let link = &hosts[sender].links[receiver];
        match (link.cuts.load(Relaxed), link.delay_ms.load(Relaxed)) {
            (0, 0) => drop(hosts[receiver].device.send(packet)),
            (0, milliseconds) => {
                let due = Instant::now() + Duration::from_millis(milliseconds.into());
                let _ = delay.try_send(Delayed { due, receiver, packet: packet.to_vec() });
            }
            _ => {}
        }
    }
}

/// Delivers each packet when it is due, so that a slow link holds up none of its sender's others.
fn hold_back(arrivals: &mpsc::Receiver<Delayed>, mut deliver: impl FnMut(Delayed)) {
    let mut held: BTreeSet<Delayed> = BTreeSet::new();
    loop {
        let wait =
            held.first().map_or(Duration::MAX, |next| next.due.saturating_duration_since(Instant::now()));
        match arrivals.recv_timeout(wait) {
            Ok(late) if held.len() < MOST_DELAYED => drop(held.insert(late)),
            Ok(_) | Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        while held.first().is_some_and(|next| next.due <= Instant::now()) {
            held.pop_first().into_iter().for_each(&mut deliver);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_delay_holds_up_no_shorter_one() {
        let (delay, delayed) = mpsc::channel();
        for (receiver, wait) in [(0, Duration::from_secs(3600)), (1, Duration::from_millis(5))] {
            delay.send(Delayed { due: Instant::now() + wait, receiver, packet: Vec::new() }).unwrap();
        }
        let (mut delay, mut receivers) = (Some(delay), Vec::new());
        hold_back(&delayed, |late| {
            receivers.push(late.receiver);
            delay.take();
        });
        assert_eq!(receivers, [1]);
    }
}
