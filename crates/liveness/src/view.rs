//! All that the core reads of its shard.

use std::time::Duration;

use deputy_proto::{ConnId, Instant, MountKey, Principal, RecallTimer, SessionId};

/// A shard at its leader. It is lent for one call, and changes only through the core's [outputs](crate::Output).
pub trait ShardView {
    /// The lease clock as of the last entry applied.
    fn time(&self) -> Instant;
    /// When every lease has ended that the leaders in the log may have given.
    fn leases_end(&self) -> Instant;
    /// That of the last leader in the log, as in its welcomes.
    fn term(&self) -> u64;

    /// The live ones.
    fn sessions(&self) -> impl Iterator<Item = SessionId>;
    fn session_on(&self, conn: ConnId) -> Option<SessionId>;
    fn is_connected(&self, session: SessionId) -> bool;
    fn is_owned_by(&self, session: SessionId, who: Principal) -> bool;
    fn mount_of(&self, session: SessionId) -> Option<MountKey>;
    /// Whether it has yet to acknowledge a forfeit.
    fn is_lapsed(&self, session: SessionId) -> bool;
    /// Whether it has nothing to lose, or its place may be needed.
    fn is_dispensable(&self, session: SessionId) -> bool;

    /// The sessions that have an open recall.
    fn holders(&self) -> impl Iterator<Item = SessionId>;
    /// The earliest times of `holder`'s recalls, if it has any.
    fn recall_timer(&self, holder: SessionId) -> Option<RecallTimer>;
    /// When the oldest of them was sent.
    fn first_asked(&self, holder: SessionId) -> Option<Instant>;
    /// Whether the log says of one of them that another shard had given the holder up.
    fn was_given_up(&self, holder: SessionId) -> bool;
    /// Whether taking its read rights would close one of them.
    fn may_forfeit(&self, holder: SessionId) -> bool;

    /// Whether the oldest proposal has waited too long, by the real clock.
    fn is_stalled(&self, now: Instant) -> bool;
    /// Whether the leader has no room for more commands.
    fn is_full(&self) -> bool;
    /// For how long the oldest command has waited to be proposed, by the real clock.
    fn proposal_wait(&self, now: Instant) -> Duration;
    /// Whether large batches of the session wait to be proposed, and so perhaps an acknowledgement behind them.
    fn has_backlog(&self, session: SessionId) -> bool;
}
