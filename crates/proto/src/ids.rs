//! One type for each kind of id, so that none can stand in for another.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($repr:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $repr);

        impl $name {
            /// The id that follows this one.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// One Raft group and the part of the tree that it keeps. Shards are numbered from 0.
    ShardId(u16)
}

/// What a node's description of its cluster must have in common with every other node's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    pub id: [u8; 16],
    pub shards: u16,
}

impl fmt::Display for ClusterIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "id = {:08x}-..., shards = {}", u128::from_be_bytes(self.id) >> 96, self.shards)
    }
}

id! {
    /// One server process and its disk.
    ServerId(u32)
}
id! {
    /// One client's session with one shard. The shard numbers them from 1 and never reuses a number.
    SessionId(u32)
}
id! {
    /// A client's connection to a server. A server process never uses the same number twice.
    ConnId(u64)
}
id! {
    /// A batch's place in its session's stream. The first follows the watermark of the first welcome, and 0 means "none".
    Seq(u64)
}
id! {
    /// A place in a shard's history. It rises with each entry, and a history that has been cut short leaves a gap.
    Moment(u64)
}
id! {
    /// A client's number for a query. It rises with time and is never reused.
    QueryId(u64)
}
id! {
    /// A shard's number for a recall. A leader sends a recall before it is logged, so each leader has its own numbers.
    RecallId(u64)
}

impl RecallId {
    const PER_LEADER: u64 = 1 << 40;

    /// The id of the `number`th recall that the shard's `leader`th leader sends.
    pub fn new(leader: u64, number: u64) -> RecallId {
        RecallId(leader.wrapping_mul(Self::PER_LEADER).wrapping_add(number))
    }

    /// Its place among its leader's recalls.
    pub fn number(self) -> u64 {
        self.0 % Self::PER_LEADER
    }

    /// Whether the shard's `leader`th leader sent it.
    pub fn is_from(self, leader: u64) -> bool {
        self == RecallId::new(leader, self.number())
    }
}
id! {
    /// A shard's number for an [early grant](crate::EarlyGrant). It rises from one to the next, and from leader to leader.
    EarlyGrantId(u64)
}

impl EarlyGrantId {
    /// The id of the `number`th early grant that the shard's `leader`th leader makes.
    pub fn new(leader: u64, number: u64) -> EarlyGrantId {
        EarlyGrantId(RecallId::new(leader, number).0)
    }
}
id! {
    /// Who is at the other end of a connection, as proved by its certificate.
    Principal(u128)
}
id! {
    /// An inode number. The top 16 bits name the shard that issued it.
    Ino(u64)
}

impl Ino {
    /// The root directory, which lives on shard 0.
    pub const ROOT: Ino = Ino(1);
    const SERIAL_BITS: u32 = 48;

    /// The lowest number that `shard` may issue.
    pub fn first_of(shard: ShardId) -> Ino {
        Ino(u64::from(shard.0) << Self::SERIAL_BITS | (Self::ROOT.0 + 1))
    }

    /// The shard that issued this number. It keeps the inode, or knows where it went.
    pub fn origin(self) -> ShardId {
        ShardId((self.0 >> Self::SERIAL_BITS) as u16)
    }
}

/// File contents in the object store, which may have several tries at writing them.
///
/// A *private* pack is named for a batch, and only that batch can make a file point into it. Any batch can point into a
/// [shared](PackId::shared) one, until that is [retired](crate::Retired). Either way there comes a time after which
/// the part that is in use only ever shrinks: garbage collection needs no lock and no reference count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    pub shard: ShardId,
    pub session: SessionId,
    pub batch: Seq,
}

impl PackId {
    /// What shared packs have in place of a shard. No cluster has that many.
    pub const SHARED: ShardId = ShardId(u16::MAX);
    const REMAINDER: u64 = 1 << 63;
    const RESIDENT: u64 = 1 << 62;
    /// No shared pack is resident.
    const SIGNED: u64 = Self::RESIDENT;
    const ADVANCE: u64 = Self::REMAINDER | Self::RESIDENT;
    /// An advance's number is in the bits from here up to those.
    /// The name of an era takes the 60 below.
    const ADVANCE_SHIFT: u32 = 60;
    pub const MAX_ADVANCES: u8 = 1 << (62 - Self::ADVANCE_SHIFT);
    pub const BUNDLES_PER_LEADER: u32 = 1 << 30;
    const IN_LANE: u64 = 1 << 61;
    pub const LANE_PREFIXES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];
    pub const LANES: u8 = Self::LANE_PREFIXES.len() as u8;
    /// So many numbers of packs in lanes make a [group](PackId::group).
    pub const GROUP_NUMBERS: u64 = 10_000;

    /// A pack that the `leader`th leader of the index's shard has had a server write.
    pub fn shared(leader: u32, number: u64) -> PackId {
        PackId { shard: Self::SHARED, session: SessionId(leader), batch: Seq(number) }
    }

    /// Since format 10 each shared pack is in a *lane*. Each lane has a prefix of its own in the store, so that a service which is divided
    /// by prefixes spreads them over its nodes.
    pub fn in_lane(leader: u32, number: u64, lane: u8) -> PackId {
        PackId::shared(leader, Self::IN_LANE | (number * u64::from(Self::LANES) + u64::from(lane))).signed()
    }

    pub fn lane(self) -> Option<u8> {
        (self.is_signed() && self.session.0 > 0 && self.whole().batch.0 & Self::IN_LANE != 0)
            .then_some((self.batch.0 % u64::from(Self::LANES)) as u8)
    }

    /// Whether its name stands for the same bytes in every history. A lane's packs are numbered from a hash of their era's start, and
    /// every restore begins an era. Other names may have been issued before eras had such a hash.
    pub fn outlasts_eras(self) -> bool {
        self.lane().is_some()
    }

    /// The one in its name.
    pub fn number(self) -> u64 {
        let batch = self.whole().batch.0;
        if self.lane().is_some() { (batch & !Self::IN_LANE) / u64::from(Self::LANES) } else { batch }
    }

    /// The shared packs that one listing of each lane shows together.
    pub fn group(self) -> (SessionId, u64) {
        (self.session, self.number() / if self.lane().is_some() { Self::GROUP_NUMBERS } else { 1000 })
    }

    /// What the names in its lane begin with.
    pub fn prefix(self) -> &'static str {
        self.lane().map_or("", |lane| Self::LANE_PREFIXES[usize::from(lane)])
    }

    /// In its shard's directory of the store.
    pub fn name(self) -> String {
        format!("{}{}-{}{}", self.prefix(), self.session, self.number(), self.suffix())
    }

    pub fn is_shared(self) -> bool {
        self.shard == Self::SHARED
    }

    /// The name of a shared pack that counts only with a server's signature. Before format 8, none had one.
    #[must_use]
    pub const fn signed(self) -> PackId {
        PackId { batch: Seq(self.batch.0 | Self::SIGNED), ..self }
    }

    pub fn is_signed(self) -> bool {
        self.is_shared() && self == self.signed()
    }

    /// The pack for those of a batch's bytes that are in no shared pack. It has a name of its own, since the batch may yet
    /// have to upload them all, and a write to the store may land at any later time.
    #[must_use]
    pub fn remainder(self) -> PackId {
        PackId { batch: Seq(self.batch.0 | Self::REMAINDER), ..self }
    }

    /// One of the packs for chunks that a batch uploads while it still waits to hear of others.
    #[must_use]
    pub fn advance(self, number: u8) -> PackId {
        assert!(number < Self::MAX_ADVANCES);
        PackId { batch: Seq(self.batch.0 | Self::ADVANCE | u64::from(number) << Self::ADVANCE_SHIFT), ..self }
    }

    pub fn is_advance(self) -> bool {
        self.batch.0 & Self::ADVANCE == Self::ADVANCE
    }

    /// The remainder, the resident pack and the advances that this batch may have.
    pub fn siblings(self) -> impl Iterator<Item = PackId> {
        let advances = (0..Self::MAX_ADVANCES).map(move |number| self.advance(number));
        [self.remainder(), self.resident()].into_iter().chain(advances)
    }

    /// The pack for [resident](crate::Resident) bytes that a batch begins. Later batches of its session may add to it.
    #[must_use]
    pub fn resident(self) -> PackId {
        PackId { batch: Seq(self.batch.0 | Self::RESIDENT), ..self }
    }

    /// The object in which the `leader`th leader of `shard` shelves many small resident packs. No session has the number 0.
    pub fn bundle(shard: ShardId, leader: u32, number: u32) -> PackId {
        let batch = Seq(u64::from(leader) * u64::from(Self::BUNDLES_PER_LEADER) + u64::from(number));
        PackId { shard, session: SessionId(0), batch }.remainder()
    }

    pub fn is_bundle(self) -> bool {
        self.session.0 == 0 && self.batch.0 & Self::ADVANCE == Self::REMAINDER
    }

    /// Whether it began as resident bytes. It may have been shelved since.
    pub fn is_resident(self) -> bool {
        self == self.whole().resident() && !self.is_shared()
    }

    /// The own pack of the batch that this is named for.
    #[must_use]
    pub fn whole(self) -> PackId {
        let marks = if self.is_advance() { u64::MAX << Self::ADVANCE_SHIFT } else { Self::ADVANCE };
        PackId { batch: Seq(self.batch.0 & !marks), ..self }
    }

    /// What follows the batch's number in its name.
    pub fn suffix(self) -> String {
        match self.batch.0 & Self::ADVANCE {
            0 => String::new(),
            Self::RESIDENT => "s".into(),
            Self::REMAINDER => "r".into(),
            _ => format!("a{}", (self.batch.0 & !Self::ADVANCE) >> Self::ADVANCE_SHIFT),
        }
    }
}

/// Its path in the store.
impl fmt::Display for PackId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let dir: &dyn fmt::Display = if self.is_shared() { &"shared" } else { &self.shard };
        write!(f, "{dir}/{}", self.name())
    }
}

/// Batches on several shards that apply all or none. They do if `coordinator` applies this `batch` of `session`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    pub coordinator: ShardId,
    pub session: SessionId,
    pub batch: Seq,
}
