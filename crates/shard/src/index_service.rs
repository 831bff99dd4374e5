//! The index's side of a replica of the first shard. It is a core of its own, which a server runs on another thread.
//!
//! So no burst of questions delays the shard's heartbeats, and no question waits for the shard's requests. It shares nothing with the
//! shard but messages, which may be late. While the shard leads it has the [`Index`], and otherwise a [`Standby`].

use std::collections::VecDeque;
use std::time::Duration;

use deputy_index::{ApprovalRequest, Counts, Event, Index, IndexJob, Origin, Standby, Times};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{IndexNote, Instant, Note, PackId, Reply, ShardId, Whereabouts};

use crate::index_messages::{IndexInput, IndexNews, IndexOutcome, Leadership, LoggedPacks};
use crate::output::Output;

const TICK: Duration = Duration::from_millis(50);
const STANDBY_TICK: Duration = Duration::from_secs(1);
/// A longer pause of its thread counts only for this much in the index's waits, so that it makes no uploader look silent.
const MAX_STEP: Duration = Duration::from_millis(200);

/// Call [`poll_output`](IndexService::poll_output) until it returns `None`, after each input and each tick.
#[derive(Default)]
pub struct IndexService {
    role: Role,
    times: Times,
    ticked_at: Instant,
    /// Since the last tick.
    searches: u64,
    outputs: VecDeque<Output>,
}

enum Role {
    Following(Standby),
    Leading { index: Box<Index>, leader: u64, at_start: LoggedPacks },
}

impl Default for Role {
    fn default() -> Role {
        Role::Following(Standby::default())
    }
}

impl IndexService {
    pub fn on_input(&mut self, now: Instant, input: IndexInput) {
        self.advance_clock(now);
        match input {
            IndexInput::Follow(packs) => self.role = Role::Following(self.take_standby(&packs)),
            IndexInput::Lead(leadership) => self.lead(*leadership),
            IndexInput::Note { from, note, takes_detour } => self.on_note(from, note, takes_detour),
            IndexInput::Find { conn, asker, hashes } => {
                self.tell(Event::Find { origin: Origin::Client(conn), asker, hashes: &hashes })
            }
            IndexInput::Offer { pack, chunks } => self.tell(Event::Offer { pack, chunks }),
            IndexInput::StillUploading { batch, bytes } => self.tell(Event::StillUploading { batch, bytes }),
            IndexInput::Awaited(conn) => self.tell(Event::Awaited(Some(conn))),
            IndexInput::Suspect(pack) => self.tell(Event::Suspect(pack)),
            IndexInput::Stock { stock, retired } => {
                self.tell(Event::Stock { stock: &stock, retired: &retired })
            }
            IndexInput::Full => self.tell(Event::Full),
            IndexInput::Outcome(outcome) => self.tell(match outcome {
                IndexOutcome::Listed { pack, list, stamp } => Event::Listed { pack, list, stamp },
                IndexOutcome::Checked { pack, health } => Event::Checked { pack, health },
                IndexOutcome::Called { number, stamps } => Event::Called { number, stamps },
                IndexOutcome::Timed { number } => Event::Timed { number },
            }),
        }
        self.obey();
    }

    /// When the next tick is due.
    pub fn deadline(&self) -> Instant {
        self.ticked_at + if self.is_leading() { TICK } else { STANDBY_TICK }
    }

    /// It does nothing before the [`deadline`](IndexService::deadline).
    pub fn tick(&mut self, now: Instant) {
        if now < self.deadline() {
            return;
        }
        self.ticked_at = now;
        self.advance_clock(now);
        self.tell(Event::Tick);
        if let count @ 1.. = std::mem::take(&mut self.searches) {
            self.outputs.push_back(Output::FromIndex(IndexNews::Searches(count)));
        }
        self.obey();
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// While it is, notes for the index need not go by way of its shard.
    pub fn is_leading(&self) -> bool {
        matches!(self.role, Role::Leading { .. })
    }

    /// Zero unless it is leading.
    pub fn counts(&self) -> Counts {
        if let Role::Leading { index, .. } = &self.role { index.counts() } else { Counts::default() }
    }

    fn advance_clock(&mut self, now: Instant) {
        self.times.serving += now.since(self.times.real).min(MAX_STEP);
        self.times.real = self.times.real.max(now);
    }

    /// It has the lists of those `packs` that have been read, in either role.
    fn take_standby(&mut self, packs: &LoggedPacks) -> Standby {
        let mut standby = match std::mem::take(&mut self.role) {
            Role::Following(standby) => standby,
            Role::Leading { index, at_start, .. } => Standby::with(at_start.era, index.into_lists()),
        };
        standby.follow(packs.era, packs.confirmed.logged().filter(|&pack| !packs.retired.contains(pack)));
        standby
    }

    fn lead(&mut self, Leadership { leader, pack_base, shards, config, packs }: Leadership) {
        // The copies answer while the lists are being entered. The ages in their answers count from before this.
        if leader > 1 {
            (1..shards).for_each(|to| self.send(ShardId(to), IndexNote::Started { leader }, true));
        }
        let index = Index::new(self.times, leader, pack_base, config, self.take_standby(&packs).into_lists());
        self.role = Role::Leading { index: Box::new(index), leader, at_start: packs };
    }

    fn on_note(&mut self, shard: ShardId, note: IndexNote, takes_detour: bool) {
        self.searches += u64::from(matches!(note, IndexNote::Find { .. } | IndexNote::AskApproval { .. }));
        match note {
            IndexNote::Find { number, asker, awaited, hashes } => {
                let origin = Origin::Copy { shard, number, awaited, takes_detour };
                self.tell(Event::Find { origin, asker, hashes: &hashes });
            }
            IndexNote::AskApproval { number, asker, packs } => {
                self.tell(Event::AskApproval(ApprovalRequest { shard, number, takes_detour, asker, packs }))
            }
            IndexNote::Used { packs } => self.tell(Event::Used(&packs)),
            IndexNote::Offer { pack, chunks } => self.tell(Event::Offer { pack, chunks }),
            IndexNote::StillUploading { batch, bytes } => self.tell(Event::StillUploading { batch, bytes }),
            IndexNote::Copied { number, pack } => self.tell(Event::Copied { number, pack }),
            IndexNote::Read { number, is_sound } => self.tell(Event::Read { number, is_sound }),
            IndexNote::AskReads { number } => self.tell(Event::AskReads { shard, number, takes_detour }),
            IndexNote::Reads { number, reads } => {
                self.tell(Event::Inherited { leader: number, reads: &reads })
            }
            IndexNote::Awaited => self.tell(Event::Awaited(None)),
            IndexNote::Ping { number } => self.send(shard, IndexNote::Pong { number }, takes_detour),
            IndexNote::Found { .. }
            | IndexNote::Approval { .. }
            | IndexNote::Errand { .. }
            | IndexNote::Started { .. }
            | IndexNote::Pong { .. } => {}
        }
    }

    fn tell(&mut self, event: Event<'_>) {
        match (&mut self.role, event) {
            (Role::Leading { index, at_start, .. }, mut event) => {
                // The index reads no list of a pack whose write it has itself seen confirmed.
                if let Event::Listed { pack, list: Some(list), .. } = &mut event
                    && !index.is_writing(*pack)
                    && !at_start.confirmed.contains(*pack)
                    && !probe::planted(Bug::ShareUnconfirmedPack)
                {
                    probe::reached("passed over a shared pack that was never confirmed");
                    list.clear();
                }
                index.handle(self.times, event);
            }
            (Role::Following(standby), Event::Listed { pack, list, .. }) => standby.on_listed(pack, list),
            (Role::Following(_), Event::Find { origin, asker, hashes }) => {
                self.answer(origin, asker, vec![Whereabouts::Unread; hashes.len()], Vec::new())
            }
            (Role::Following(_), _) => {}
        }
    }

    fn obey(&mut self) {
        use deputy_index::Output as Wish;
        if let Role::Following(standby) = &mut self.role {
            let reads = std::iter::from_fn(|| standby.next_read(self.times.real));
            self.outputs.extend(reads.map(|pack| Output::Index(IndexJob::ReadList(pack))));
        }
        while let Role::Leading { index, leader, .. } = &mut self.role
            && let (leader, Some(wish)) = (*leader, index.poll_output())
        {
            match wish {
                Wish::Found { origin, asker, whereabouts, positions } => {
                    self.answer(origin, asker, whereabouts, positions)
                }
                Wish::Note { to, note, takes_detour } => self.send(to, note, takes_detour),
                Wish::Job(job) => self.outputs.push_back(Output::Index(job)),
                Wish::Check(checkup) => self.outputs.push_back(Output::Check(checkup)),
                Wish::RollCall(call) => self.outputs.push_back(Output::RollCall(call)),
                Wish::TimeStore { number, bytes } => {
                    self.outputs.push_back(Output::TimeStore { number, bytes })
                }
                Wish::Confirmed(pack) => {
                    self.outputs.push_back(Output::FromIndex(IndexNews::Confirmed(pack)))
                }
                Wish::Retire(packs) => {
                    self.outputs.push_back(Output::FromIndex(IndexNews::Retire { leader, packs }))
                }
            }
        }
    }

    fn answer(&mut self, origin: Origin, asker: PackId, whereabouts: Vec<Whereabouts>, positions: Vec<u16>) {
        match origin {
            Origin::Client(conn) => self
                .outputs
                .push_back(Output::Reply { conn, reply: Reply::Found { pack: asker, whereabouts } }),
            Origin::Copy { shard, number, takes_detour, .. } => {
                self.send(shard, IndexNote::Found { number, whereabouts, positions }, takes_detour)
            }
        }
    }

    fn send(&mut self, to: ShardId, note: IndexNote, takes_detour: bool) {
        self.outputs.push_back(Output::Note { to, note: Note::Index { note, takes_detour } });
    }
}
