//! Drives the index, or this shard's copy of it, and has shared packs retired.

use std::collections::VecDeque;

use deputy_index::{ApprovalRequest, Config, CopyOutput, Counts, Event, Index, IndexCopy, Origin, Times};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Chunk, ChunkHash, ConnId, Health, INDEX_SHARD, IndexNote, Instant, Note, PackHolds, PackId, Reply,
    Retired, ShardId, Stock, Whereabouts,
};

use super::Leader;
use crate::entry::Command;
use crate::output::Output;
use crate::state::State;

impl Leader {
    /// Call once its first entry is applied, which gives it a number to name packs by.
    pub(super) fn start_index(&mut self, state: &State, out: &mut VecDeque<Output>) {
        let leader = state.recalls().leader_number();
        self.shelving.name_bundles(self.config.id, state);
        if self.config.id != INDEX_SHARD {
            self.index_copy
                .get_or_insert_with(|| IndexCopy::new(leader, self.config.policy.shared_pack_grace));
        } else if self.index.is_none() {
            let config =
                Config { grace: self.config.policy.shared_pack_grace, patience: self.config.patience() };
            let base = state.era_names().pack_base(state.era()).0;
            self.index = Some(Index::new(self.index_times(), leader, base, config));
            self.obey_index(state, out);
            if leader > 1 {
                let note = Note::Index { note: IndexNote::Started { leader }, takes_detour: true };
                out.extend(
                    (1..state.shards()).map(|to| Output::Note { to: ShardId(to), note: note.clone() }),
                );
            }
        }
    }

    pub(super) fn find(
        &mut self,
        (conn, asker): (ConnId, PackId),
        hashes: Vec<ChunkHash>,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        self.traffic.note_search();
        if self.index_copy.is_some() {
            self.tell_copy(out, |copy, now| copy.find(now, conn, asker, hashes));
        } else {
            self.tell_index(Event::Find { origin: Origin::Client(conn), asker, hashes: &hashes }, state, out);
        }
    }

    pub(super) fn offer(
        &mut self,
        (conn, pack): (ConnId, PackId),
        chunks: Vec<Chunk>,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        if !self.repeated_offers.admit(self.liveness.real_time(), pack, &chunks, state) {
            return;
        }
        if self.index_copy.is_some() {
            self.tell_copy(out, |copy, _| copy.offer(conn, pack, chunks));
        } else {
            self.tell_index(Event::Offer { pack, chunks }, state, out);
        }
    }

    pub(super) fn on_index_note(
        &mut self,
        (from, takes_detour): (ShardId, bool),
        note: IndexNote,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        match note {
            IndexNote::Find { number, asker, awaited, hashes } => {
                self.traffic.note_search();
                let origin = Origin::Copy { shard: from, number, awaited, takes_detour };
                self.tell_index(Event::Find { origin, asker, hashes: &hashes }, state, out);
            }
            IndexNote::AskApproval { number, asker, packs } => {
                self.traffic.note_search();
                let request = ApprovalRequest { shard: from, number, takes_detour, asker, packs };
                self.tell_index(Event::AskApproval(request), state, out);
            }
            IndexNote::Approval { number, approval } => {
                self.tell_copy(out, |copy, now| copy.on_approval(now, number, &approval))
            }
            IndexNote::Used { packs } => self.tell_index(Event::Used(&packs), state, out),
            IndexNote::Offer { pack, chunks } => self.tell_index(Event::Offer { pack, chunks }, state, out),
            IndexNote::StillUploading { batch, bytes } => {
                self.tell_index(Event::StillUploading { batch, bytes }, state, out)
            }
            IndexNote::Found { number, whereabouts, positions } => {
                self.tell_copy(out, |copy, now| copy.on_found(now, number, &whereabouts, &positions))
            }
            IndexNote::Errand { leader, number, errand } => {
                self.tell_copy(out, |copy, _| copy.on_errand(leader, number, errand))
            }
            IndexNote::Copied { number, pack } => self.tell_index(Event::Copied { number, pack }, state, out),
            IndexNote::Read { number, is_sound } => {
                self.tell_index(Event::Read { number, is_sound }, state, out)
            }
            IndexNote::Started { leader } => self.tell_copy(out, |copy, now| copy.on_started(now, leader)),
            IndexNote::Ping { number } => {
                let note = IndexNote::Pong { number };
                out.push_back(Output::Note { to: from, note: Note::Index { note, takes_detour } });
            }
            IndexNote::Pong { number } => {
                self.tell_copy(out, |copy, now| copy.on_pong(now, number, takes_detour))
            }
            IndexNote::AskReads { number } => {
                let Some(index) = &self.index else { return };
                let note = IndexNote::Reads { number, reads: index.reads(self.liveness.real_time()) };
                out.push_back(Output::Note { to: from, note: Note::Index { note, takes_detour } });
            }
            IndexNote::Reads { number, reads } => {
                self.tell_index(Event::Inherited { leader: number, reads: &reads }, state, out);
                self.tell_copy(out, |copy, _| copy.on_reads(number, reads));
            }
        }
    }

    /// Does nothing unless this leader has a copy.
    pub(super) fn tell_copy(
        &mut self,
        out: &mut VecDeque<Output>,
        tell: impl FnOnce(&mut IndexCopy, Instant),
    ) {
        let Some(copy) = &mut self.index_copy else { return };
        tell(copy, self.liveness.real_time());
        out.extend(std::iter::from_fn(|| copy.poll_output()).map(|output| match output {
            CopyOutput::Reply(conn, reply) => Output::Reply { conn, reply },
            CopyOutput::Note(note) => Output::Note { to: INDEX_SHARD, note },
            CopyOutput::Job(job) => Output::Index(job),
            CopyOutput::Check(checkup) => Output::Check(checkup),
        }));
    }

    pub(crate) fn tell_index(&mut self, event: Event<'_>, state: &State, out: &mut VecDeque<Output>) {
        let times = self.index_times();
        match (&mut self.index, event) {
            (Some(index), mut event) => {
                if let Event::Listed { pack, list: Some(list), .. } = &mut event
                    && !index.is_writing(*pack)
                    && !state.confirmed_packs().contains(*pack)
                    && !probe::planted(Bug::ShareUnconfirmedPack)
                {
                    probe::reached("passed over a shared pack that was never confirmed");
                    list.clear();
                }
                index.handle(times, event);
                self.obey_index(state, out);
            }
            (None, Event::Find { origin, asker, hashes }) => {
                out.push_back(answer(origin, asker, vec![Whereabouts::Unread; hashes.len()], Vec::new()))
            }
            (None, Event::Listed { pack, list, stamp }) => {
                self.tell_copy(out, |copy, _| copy.on_copied(pack, list.zip(stamp)))
            }
            (None, Event::Checked { pack, health }) => {
                self.tell_copy(out, |copy, _| copy.on_checked(pack, health == Health::Sound))
            }
            (None, _) => {}
        }
    }

    pub(crate) fn has_busy_index(&self) -> bool {
        self.index.is_some() && self.traffic.has_many_searches()
    }

    pub(crate) fn index_counts(&self) -> Option<Counts> {
        self.index.as_ref().map(Index::counts)
    }

    fn index_times(&self) -> Times {
        Times { serving: self.liveness.now(), real: self.liveness.real_time() }
    }

    fn obey_index(&mut self, state: &State, out: &mut VecDeque<Output>) {
        use deputy_index::Output as Wish;
        while let Some(wish) = self.index.as_mut().and_then(Index::poll_output) {
            match wish {
                Wish::Found { origin, asker, whereabouts, positions } => {
                    out.push_back(answer(origin, asker, whereabouts, positions))
                }
                Wish::Job(job) => out.push_back(Output::Index(job)),
                Wish::Note { to, note, takes_detour } => {
                    out.push_back(Output::Note { to, note: Note::Index { note, takes_detour } })
                }
                Wish::Confirmed(pack) => self.intake.push(Command::Shared(pack)),
                Wish::ListSharedPacks => out.push_back(Output::ListSharedPacks),
                Wish::Check(checkup) => out.push_back(Output::Check(checkup)),
                Wish::RollCall(call) => out.push_back(Output::RollCall(call)),
                Wish::TimeStore { number, bytes } => out.push_back(Output::TimeStore { number, bytes }),
                Wish::Retire(packs) => self.retire(packs, state),
            }
        }
    }

    pub(crate) fn suspect(&mut self, pack: PackId, state: &State, out: &mut VecDeque<Output>) {
        if self.config.id == INDEX_SHARD {
            self.tell_index(Event::Suspect(pack), state, out);
        } else if pack.is_shared() {
            out.push_back(Output::Note { to: INDEX_SHARD, note: Note::Damaged { pack } });
        }
    }

    pub(crate) fn take_stock(&mut self, stock: &[Stock], state: &State, out: &mut VecDeque<Output>) {
        self.tell_index(Event::Stock { stock, retired: state.retired() }, state, out);
    }

    /// Returns whether it will be logged.
    pub(crate) fn end_holds(&mut self, ended: PackHolds, fence: u64) -> bool {
        (!self.intake.is_full()).then(|| self.intake.push(Command::EndHolds { ended, fence })).is_some()
    }

    pub(crate) fn restore_holds(&mut self, holds: PackHolds) {
        if !self.intake.is_full() {
            self.intake.push(Command::RestoreHolds(holds));
        }
    }

    pub(crate) fn retire(&mut self, packs: Retired, state: &State) {
        if !self.intake.is_full() && state.retired().union(&packs) != *state.retired() {
            self.intake.push(Command::Retire(packs));
        }
    }
}

fn answer(origin: Origin, asker: PackId, whereabouts: Vec<Whereabouts>, positions: Vec<u16>) -> Output {
    match origin {
        Origin::Client(conn) => Output::Reply { conn, reply: Reply::Found { pack: asker, whereabouts } },
        Origin::Copy { shard, number, takes_detour, .. } => {
            let note = IndexNote::Found { number, whereabouts, positions };
            Output::Note { to: shard, note: Note::Index { note, takes_detour } }
        }
    }
}
