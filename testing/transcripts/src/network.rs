//! A network with one fixed delay, which keeps the order of everything, and whose links can be cut.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::bail;
use deputy_proto::{Instant, ShardId};

/// Between any two nodes.
pub(crate) const ROUND_TRIP: Duration = Duration::from_millis(10);

/// A client is named by one letter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClientName(pub(crate) u8);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Node {
    Client(ClientName),
    Shard(ShardId),
    Store,
}

impl FromStr for Node {
    type Err = anyhow::Error;

    fn from_str(word: &str) -> anyhow::Result<Node> {
        Ok(match (word.as_bytes(), word.strip_prefix("shard")) {
            (&[letter @ b'a'..=b'z'], _) => Node::Client(ClientName(letter)),
            (b"store", _) => Node::Store,
            (_, Some(number)) => Node::Shard(ShardId(number.parse()?)),
            _ => bail!("`{word}` is not a client's letter, a shard or the store"),
        })
    }
}

impl fmt::Display for ClientName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        char::from(self.0).fmt(f)
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Node::Client(name) => name.fmt(f),
            Node::Shard(id) => write!(f, "shard{id}"),
            Node::Store => f.write_str("store"),
        }
    }
}

pub(crate) struct Network<M> {
    /// In order of arrival.
    in_flight: VecDeque<(Instant, M)>,
    /// Sender and receiver. `None` stands for every node.
    cuts: Vec<(Option<Node>, Option<Node>)>,
}

impl<M> Network<M> {
    pub(crate) fn new() -> Network<M> {
        Network { in_flight: VecDeque::new(), cuts: Vec::new() }
    }

    pub(crate) fn cut(&mut self, from: Option<Node>, to: Option<Node>) {
        self.cuts.push((from, to));
    }

    pub(crate) fn heal(&mut self) {
        self.cuts.clear();
    }

    /// Gives the message back if its link is cut.
    pub(crate) fn send(&mut self, now: Instant, from: Node, to: Node, message: M) -> Result<(), M> {
        if self.cuts.iter().any(|cut| cut.0.unwrap_or(from) == from && cut.1.unwrap_or(to) == to) {
            return Err(message);
        }
        self.in_flight.push_back((now + ROUND_TRIP / 2, message));
        Ok(())
    }

    pub(crate) fn next_arrival(&self) -> Option<Instant> {
        self.in_flight.front().map(|&(arrival, _)| arrival)
    }

    pub(crate) fn receive(&mut self, now: Instant) -> Option<M> {
        self.in_flight.pop_front_if(|(arrival, _)| *arrival <= now).map(|(_, message)| message)
    }
}
