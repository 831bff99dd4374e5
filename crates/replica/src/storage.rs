//! What a replica asks of its disk, and what it gets back.
//!
//! A disk holds, for each shard, one checkpoint, the log entries after it, and a [`HardState`].
//! Log writes take effect in order, each whole or not at all. So do jobs, apart from those that only read.
//! The two orders are independent.

use bytes::Bytes;
use deputy_proto::{ServerId, decode_next, encode, probe};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Checkpoint, Header};
use crate::entry::{Entry, Payload, Position};
use crate::era::era_start;
use crate::machine::Machine;
use crate::membership::Membership;

/// What a replica remembers besides its log: Raft's hard state, and what it must know of itself at a start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub vote: Option<ServerId>,
    /// The latest entry known to be committed. After damage, the log may not reach it.
    pub commit: Position,
    /// The latest membership known to be committed. The log may not reach that either.
    pub members: Membership,
    /// False from when the disk is found blank or damaged until the replica has caught up.
    pub is_intact: bool,
    /// Most voters had another state than this replica when it was last compared.
    #[serde(skip)]
    pub has_differed: bool,
}

impl HardState {
    /// Formats 6 and 7 have no `has_differed`, so that takes a byte only if it is set.
    pub fn encode(&self) -> Vec<u8> {
        encode(self).into_iter().chain(self.has_differed.then_some(1)).collect()
    }

    pub fn decode(mut bytes: &[u8]) -> Option<HardState> {
        let state = decode_next(&mut bytes).ok()?;
        matches!(bytes, [] | [1]).then_some(HardState { has_differed: bytes == [1], ..state })
    }
}

/// Numbers a replica's log writes, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(pub u64);

/// A change to the log, to be synced and then confirmed with [`Replica::on_logged`](crate::Replica::on_logged).
#[derive(Clone, Debug, Default)]
pub struct LogWrite {
    pub id: WriteId,
    pub state: HardState,
    /// Discard every entry first.
    pub clear: bool,
    /// These replace whatever the log has from the first of them on.
    pub entries: Vec<Entry>,
    /// Discard the entries up to and including this index.
    pub trim: Option<u64>,
}

impl LogWrite {
    /// The first write of a new shard. It is the same on each of its first members, and so counts as committed.
    pub fn bootstrap(placement: Vec<ServerId>) -> LogWrite {
        let position = Position { term: 1, index: 1 };
        let members = Membership::initial(placement);
        let entries = vec![Entry { position, payload: Payload::Members(Box::new(members.clone())) }];
        let state = HardState { term: 1, commit: position, members, is_intact: true, ..HardState::default() };
        LogWrite { state, entries, ..LogWrite::default() }
    }
}

/// All that a disk of its own needs to hold a replica.
pub struct Image<M: Machine> {
    /// `None` if nothing has been applied.
    pub checkpoint: Option<(Header, M::Snapshot)>,
    pub state: HardState,
    /// Those that follow the checkpoint.
    pub entries: Vec<Entry>,
}

/// What could be read from a disk. Whatever was damaged is simply missing.
pub struct Stored<M: Machine> {
    pub state: HardState,
    pub checkpoint: Option<Checkpoint<M>>,
    /// Consecutive entries. Those before the checkpoint's own may be left out.
    pub entries: Vec<Entry>,
}

impl<M: Machine> Stored<M> {
    /// Makes the three parts agree, since a crash or damage may have left them from different times.
    pub(crate) fn reconciled(self) -> Stored<M> {
        let Stored { mut state, checkpoint, entries } = self;
        let header = checkpoint.as_ref().map(|checkpoint| &checkpoint.header);
        let base = header.map(|header| header.position).unwrap_or_default();
        let entries = continuation(base, entries);
        let last = entries.last().map_or(base, |entry| entry.position);
        state.term = state.term.max(last.term).max(1);
        state.commit = state.commit.max(base);
        state.is_intact &= last.index > 0;
        let members = header.map(|header| header.members.in_era(era_start(base.term)));
        if let Some(members) = members.filter(|members| members.rank() > state.members.rank()) {
            state.members = members;
        }
        Stored { state, checkpoint, entries }
    }
}

/// Those of `entries` that continue a checkpoint at `base`. A log with a gap or another history is of no use.
fn continuation(base: Position, mut entries: Vec<Entry>) -> Vec<Entry> {
    let covered = entries.partition_point(|entry| entry.position.index <= base.index);
    let fits = match covered.checked_sub(1) {
        Some(last_covered) => entries[last_covered].position == base,
        None => entries.first().is_none_or(|first| first.position.index == base.index + 1),
    };
    if !fits {
        probe::reached("replica: the log does not continue the checkpoint");
        return Vec::new();
    }
    entries.split_off(covered)
}

/// Slow work for the disk, whose result goes to [`Replica::on_finished`](crate::Replica::on_finished).
pub enum Job<M: Machine> {
    /// Replace the checkpoint.
    Save {
        header: Header,
        snapshot: M::Snapshot,
    },
    /// Put these bytes into the incoming checkpoint.
    Receive {
        offset: u64,
        bytes: Bytes,
    },
    /// Check that the incoming checkpoint is whole and is the one named, without building its state.
    Verify {
        position: Position,
        bytes: u64,
    },
    /// Read the incoming checkpoint and, if it is whole and is the one named, make it the checkpoint.
    Install {
        position: Position,
        bytes: u64,
    },
    DiscardIncoming,
    DiscardCheckpoint,
    ReadChunk {
        to: ServerId,
        checkpoint: Position,
        offset: u64,
        len: u32,
    },
    /// Read the entries from `first` to `last`.
    ReadLog {
        to: ServerId,
        first: u64,
        last: u64,
    },
}

impl<M: Machine> Job<M> {
    /// Whether the job changes nothing, and so need not wait for those before it.
    pub fn only_reads(&self) -> bool {
        matches!(self, Job::ReadChunk { .. } | Job::ReadLog { .. })
    }
}

/// The result of a [`Job`]. `None` or `false` means that it failed, and left the checkpoint and the log as they were.
pub enum Finished<M: Machine> {
    Saved { position: Position, bytes: Option<u64> },
    Received { is_written: bool },
    Verified { is_sound: bool },
    Installed(Option<Checkpoint<M>>),
    Discarded,
    Chunk { to: ServerId, checkpoint: Position, offset: u64, bytes: Option<Bytes> },
    Entries { to: ServerId, first: u64, entries: Option<Vec<Entry>> },
}
