//! The shard core as a [`Machine`]. Wherever this crate calls its machine, the product runs `deputy_shard::Shard`.

use std::error::Error;
use std::time::Duration;

use deputy_proto::{
    Attendance, Format, IndexNote, Instant, Moment, Note, PackId, Principal, Request, RouteNews, ServerId,
    ShardId,
};
use deputy_shard::{
    Config, ConnId, IndexNews, IndexOutcome, Output, Reachability, Shard, Snapshot, StoreTest,
};

use crate::machine::Machine;

/// What reaches a shard from the network.
pub enum ShardInput {
    Request { conn: ConnId, who: Principal, request: Request },
    Note { from: ShardId, note: Note, hops: u8 },
    Disconnect(ConnId),
    SlowRoute(ConnId),
    Receipt(ConnId),
    Backlog(ConnId),
    StoreTested { test: StoreTest, has_passed: bool },
    ErrandEnded(IndexOutcome),
    FromIndex(IndexNews),
    Shelved { pack: PackId, is_durable: bool },
}

impl ShardInput {
    /// What tells a shard that of a connection's route.
    pub fn for_route(news: RouteNews) -> fn(ConnId) -> ShardInput {
        match news {
            RouteNews::Slow => ShardInput::SlowRoute,
            RouteNews::Receipt => ShardInput::Receipt,
            RouteNews::Backlog => ShardInput::Backlog,
        }
    }
}

impl Machine for Shard {
    type Config = Config;
    type Snapshot = Snapshot;
    type Input = ShardInput;
    type Output = Output;

    fn new(config: Config) -> Shard {
        Shard::new(config)
    }

    fn restore(config: Config, snapshot: Snapshot) -> Shard {
        Shard::restore(config, snapshot)
    }

    fn snapshot(&self) -> Snapshot {
        Shard::snapshot(self)
    }

    fn size(&self) -> u64 {
        self.namespace().usage().tree_bytes + self.resident_bytes()
    }

    fn shard_of(snapshot: &Snapshot) -> Option<ShardId> {
        Some(snapshot.namespace().shard())
    }

    fn format_of(snapshot: &Snapshot) -> Format {
        snapshot.format().max(Format::OLDEST_WRITTEN)
    }

    fn to_chunks(snapshot: &Snapshot) -> impl Iterator<Item = Vec<u8>> {
        snapshot.chunks()
    }

    fn from_chunks(chunks: impl Iterator<Item = Vec<u8>>) -> Result<Snapshot, String> {
        Snapshot::from_chunks(chunks).map_err(|error| error.to_string())
    }

    fn lead(&mut self, now: Instant, era: u64) {
        Shard::lead(self, now, era);
    }

    fn on_setback(&mut self) {
        Shard::on_setback(self);
    }

    fn lease(&self) -> Duration {
        Shard::lease(self)
    }

    fn longest_lease(&self) -> Duration {
        Shard::longest_lease(self)
    }

    fn is_added(&self) -> bool {
        Shard::is_added(self)
    }

    fn era_reached(&self) -> u64 {
        Shard::era_reached(self)
    }

    fn last_upload(&self) -> Moment {
        Shard::last_upload(self)
    }

    fn follow(&mut self, leader: Option<ServerId>) {
        Shard::follow(self, leader);
    }

    fn set_detour(&mut self, follower: Option<ServerId>) {
        Shard::set_detour(self, follower);
    }

    fn tick(&mut self, now: Instant) {
        Shard::tick(self, now);
    }

    fn propose(&mut self, now: Instant) -> Option<Vec<u8>> {
        Shard::propose(self, now)
    }

    fn apply(&mut self, now: Instant, entry: &[u8]) -> Result<(), Box<dyn Error>> {
        Ok(Shard::apply(self, now, entry)?)
    }

    fn unchecked_refusal(&self) -> Option<u64> {
        Shard::unchecked_refusal(self)
    }

    fn has_checked(&self, snapshot: &Snapshot) -> bool {
        Shard::has_checked(self, snapshot)
    }

    fn on_heartbeat(&mut self) {
        Shard::on_heartbeat(self);
    }

    fn begin_confirmation(&mut self, now: Instant) -> bool {
        Shard::begin_confirmation(self, now)
    }

    fn on_confirmed(&mut self, now: Instant) {
        Shard::on_confirmed(self, now);
    }

    fn stranded_clients(&self) -> usize {
        Shard::stranded_clients(self)
    }

    fn is_out_of_reach(&mut self, now: Instant, stranded: usize) -> bool {
        Shard::is_out_of_reach(self, now, stranded)
    }

    fn is_outdone_by(&mut self, now: Instant, successor: ServerId, stranded: usize) -> bool {
        Shard::is_outdone_by(self, now, successor, stranded)
    }

    fn is_any_client_absent(&self) -> bool {
        Shard::is_any_client_absent(self)
    }

    fn is_costly_to_move(&self) -> bool {
        self.has_busy_index()
    }

    fn reachability(&mut self, now: Instant, successor: ServerId) -> Reachability {
        Shard::reachability(self, now, successor)
    }

    fn on_input(&mut self, now: Instant, input: ShardInput) {
        match input {
            ShardInput::Request { conn, who, request } => self.on_request(now, conn, who, request),
            ShardInput::Note { from, note, hops } => {
                self.on_note(now, from, note.clone());
                self.relay(from, note, hops);
            }
            ShardInput::StoreTested { test, has_passed } => self.on_store_tested(now, test, has_passed),
            ShardInput::ErrandEnded(outcome) => self.on_errand_ended(outcome),
            ShardInput::FromIndex(news) => self.on_index_news(news),
            ShardInput::Shelved { pack, is_durable } => self.on_shelved(pack, is_durable),
            ShardInput::Disconnect(conn) => self.on_disconnect(conn),
            ShardInput::SlowRoute(conn) => self.on_slow_route(conn),
            ShardInput::Receipt(conn) => self.on_receipt(conn),
            ShardInput::Backlog(conn) => self.on_backlog(conn),
        }
    }

    fn set_queue_wait(&mut self, wait: Duration) {
        Shard::set_queue_wait(self, wait);
    }

    fn beat(&self) -> Duration {
        Shard::beat(self)
    }

    fn sender_of(input: &ShardInput) -> Option<(u64, bool)> {
        match input {
            ShardInput::Request { conn, request, .. } => Some((conn.0, Shard::takes_between_beats(request))),
            ShardInput::Disconnect(conn) => Some((conn.0, false)),
            _ => None,
        }
    }

    fn is_awaited(input: &ShardInput) -> bool {
        match input {
            ShardInput::Request { request, .. } => *request == Request::Attend(Attendance::Waiting),
            // These need no entry, so a beat would spare nothing.
            ShardInput::Note { note: Note::Index { note, .. }, .. } => {
                matches!(note, IndexNote::Found { .. } | IndexNote::Approval { .. })
            }
            _ => false,
        }
    }

    fn set_between_beats(&mut self, is_between: bool) {
        Shard::set_between_beats(self, is_between);
    }

    fn is_full(&self) -> bool {
        Shard::is_full(self)
    }

    fn poll_output(&mut self) -> Option<Output> {
        Shard::poll_output(self)
    }
}
