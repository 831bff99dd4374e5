//! What replication needs of the state that it replicates.

use deputy_proto::{DecodeError, Instant, ServerId};

/// A deterministic state machine with a leader's side that makes up its entries.
pub trait Machine: Send + Sized + 'static {
    type Config: Clone + Send + 'static;
    /// The state at one moment. Taking one must be quick; writing it out may take long.
    type Snapshot: Send + 'static;
    /// What a [`Host`](crate::Host) carries in from the network.
    type Input: Send + 'static;
    /// What a [`Host`](crate::Host) carries out.
    type Output;

    fn new(config: Self::Config) -> Self;
    fn restore(config: Self::Config, snapshot: Self::Snapshot) -> Self;
    fn snapshot(&self) -> Self::Snapshot;
    fn to_chunks(snapshot: &Self::Snapshot) -> impl Iterator<Item = Vec<u8>>;
    fn from_chunks(chunks: impl Iterator<Item = Vec<u8>>) -> Result<Self::Snapshot, String>;

    /// This replica leads, and has applied its whole log. Until [`follow`](Self::follow), the entries
    /// applied are exactly those that [`propose`](Self::propose) returned, in order.
    ///
    /// `era` rises with each operator's override, which may have given up the end of the log.
    fn lead(&mut self, now: Instant, era: u64);
    /// This replica does not lead. It believes that `leader` does, or is about to.
    fn follow(&mut self, leader: Option<ServerId>);
    fn tick(&mut self, now: Instant);
    /// The next entry, never empty. The machine limits how far it proposes ahead of what it has applied.
    fn propose(&mut self, now: Instant) -> Option<Vec<u8>>;
    fn apply(&mut self, now: Instant, entry: &[u8]) -> Result<(), DecodeError>;

    fn on_input(&mut self, now: Instant, input: Self::Input);
    /// Whether requests should wait.
    fn is_full(&self) -> bool;
    fn poll_output(&mut self) -> Option<Self::Output>;
}
