//! What replication needs of the state that it replicates.

use std::error::Error;
use std::time::Duration;

use deputy_proto::{Format, Instant, Moment, ServerId, ShardId};
use deputy_shard::Reachability;

/// A deterministic state machine with a leader's side that makes up its entries.
pub trait Machine: Send + Sized + 'static {
    type Config: Clone + Send + 'static;
    /// The state at one moment. Taking one must be quick; writing it out may take long.
    type Snapshot: Send + 'static;
    /// What a host carries in from the network.
    type Input: Send + 'static;
    /// What a host carries out.
    type Output;

    fn new(config: Self::Config) -> Self;
    fn restore(config: Self::Config, snapshot: Self::Snapshot) -> Self;
    fn snapshot(&self) -> Self::Snapshot;
    /// How large the state is, in any unit that a checkpoint's bytes are roughly proportional to.
    fn size(&self) -> u64 {
        0
    }
    /// Whose state it is, if it says.
    fn shard_of(_snapshot: &Self::Snapshot) -> Option<ShardId> {
        None
    }
    /// Builds that know this format can read its chunks.
    fn format_of(_snapshot: &Self::Snapshot) -> Format {
        Format::OLDEST_WRITTEN
    }
    fn to_chunks(snapshot: &Self::Snapshot) -> impl Iterator<Item = Vec<u8>>;
    fn from_chunks(chunks: impl Iterator<Item = Vec<u8>>) -> Result<Self::Snapshot, String>;

    /// This replica leads, and has applied its whole log. Until [`follow`](Self::follow), the entries
    /// applied are exactly those that [`propose`](Self::propose) returned, in order.
    ///
    /// `era` rises whenever the end of the log may have been lost: by more, the longer that end may be.
    fn lead(&mut self, now: Instant, era: u64);
    /// Follows [`lead`](Self::lead) at once, if an override has given up committed entries since the last leader.
    fn on_setback(&mut self) {}
    /// How long the leases last that it would give as leader.
    fn lease(&self) -> Duration {
        Duration::ZERO
    }
    /// How long those may yet last that the leaders in its log have given.
    fn longest_lease(&self) -> Duration {
        Duration::ZERO
    }
    /// The latest era whose ids it has reached. One that issues many runs ahead of the era that it was told.
    fn era_reached(&self) -> u64 {
        0
    }
    /// Since this moment, it has come to need no further object in the store.
    fn last_upload(&self) -> Moment {
        Moment::default()
    }
    /// This replica does not lead. It believes that `leader` does, or is about to.
    fn follow(&mut self, leader: Option<ServerId>);
    /// A follower that hears the leader, while this spare does not.
    fn set_detour(&mut self, _follower: Option<ServerId>) {}
    fn tick(&mut self, now: Instant);
    /// The next entry, never empty. The machine limits how far it proposes ahead of what it has applied.
    fn propose(&mut self, now: Instant) -> Option<Vec<u8>>;
    /// An error stops this replica. The machine is then only asked to redirect clients, and is never saved.
    /// So does a panic, after which an empty machine takes this one's place.
    fn apply(&mut self, now: Instant, entry: &[u8]) -> Result<(), Box<dyn Error>>;

    /// A digest of what it has refused in entries that no later one has checked. It is not told to lead unless another replica has the same.
    fn unchecked_refusal(&self) -> Option<u64> {
        None
    }

    /// Whether later entries have checked every refusal in a `snapshot` that it gave.
    fn has_checked(&self, _snapshot: &Self::Snapshot) -> bool {
        true
    }

    /// Whether to have a majority confirm, without a write to the log, that this replica still leads.
    /// If so, [`on_confirmed`](Self::on_confirmed) or [`follow`](Self::follow) comes in due course.
    fn begin_confirmation(&mut self, _now: Instant) -> bool {
        false
    }
    fn on_confirmed(&mut self, _now: Instant) {}
    /// Heartbeats are about to leave, so a confirmation would cost nothing.
    fn on_heartbeat(&mut self) {}

    /// Whether its shard is one that is added to a running cluster, and so is [founded](crate::Replica::found).
    fn is_added(&self) -> bool {
        false
    }

    /// On a follower: how many clients come here because they can't reach the leader.
    fn stranded_clients(&self) -> usize {
        0
    }
    /// On the leader: whether it should transfer leadership because so many clients are `stranded`.
    fn is_out_of_reach(&mut self, _now: Instant, _stranded: usize) -> bool {
        false
    }
    /// On the leader: whether `successor`, where so many clients are `stranded`, would serve more of them than this
    /// server does. It finds out while this keeps being called.
    fn is_outdone_by(&mut self, _now: Instant, _successor: ServerId, _stranded: usize) -> bool {
        false
    }
    /// On the leader: whether a client that may be looking for it is not connected.
    fn is_any_client_absent(&self) -> bool {
        false
    }
    /// On the leader: whether much work depends on what it keeps in memory alone, and a successor would have to gather again.
    fn is_costly_to_move(&self) -> bool {
        false
    }
    /// On the leader: whether its clients could follow it to `successor`. It finds out while this keeps being called.
    fn reachability(&mut self, _now: Instant, _successor: ServerId) -> Reachability {
        Reachability::Reachable
    }

    fn on_input(&mut self, now: Instant, input: Self::Input);
    /// Requests are reaching it this long after they reached the server.
    fn set_queue_wait(&mut self, _wait: Duration) {}
    /// It does least work if it is given input only this often.
    fn beat(&self) -> Duration {
        Duration::ZERO
    }
    /// Whose `input` is, if its order counts, and whether it is worth giving between two beats.
    fn sender_of(_input: &Self::Input) -> Option<(u64, bool)> {
        None
    }
    /// Whether a call waits for `input`. If it is a request, a call also waits for its sender's earlier ones.
    fn is_awaited(_input: &Self::Input) -> bool {
        false
    }
    /// The input that follows comes between two beats, or on one.
    fn set_between_beats(&mut self, _is_between: bool) {}
    /// Whether requests should wait.
    fn is_full(&self) -> bool;
    fn poll_output(&mut self) -> Option<Self::Output>;
}
