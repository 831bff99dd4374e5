//! Talks to the index or drives this shard's copy of it, and has shared packs retired.

use std::collections::VecDeque;

use deputy_index::{Config, CopyOutput, IndexCopy};
use deputy_proto::{
    Chunk, ChunkHash, ConnId, Format, Health, INDEX_SHARD, IndexNote, Instant, Note, PackHolds, PackId,
    Reply, Retired, ShardId, Stock, Whereabouts,
};

use super::Leader;
use crate::entry::Command;
use crate::index_messages::{IndexInput, IndexNews, IndexOutcome, Leadership};
use crate::output::Output;
use crate::state::State;

impl Leader {
    /// Call once its first entry is applied, which gives it a number to name packs by.
    pub(super) fn start_index(&mut self, state: &State, out: &mut VecDeque<Output>) {
        let (leader, grace) = (state.recalls().leader_number(), self.config.policy.shared_pack_grace);
        self.shelving.name_bundles(self.config.id, state);
        if self.config.id != INDEX_SHARD {
            self.index_copy.get_or_insert_with(|| IndexCopy::new(leader, grace));
        } else if !std::mem::replace(&mut self.has_index, true) {
            let leadership = Leadership {
                leader,
                pack_base: state.era_names().pack_base(state.era()).0,
                shards: state.shards(),
                config: Config { grace, patience: self.config.patience() },
                packs: state.logged_packs(),
            };
            self.tell_index(IndexInput::Lead(Box::new(leadership)), out);
        }
    }

    pub(super) fn find(
        &mut self,
        (conn, asker): (ConnId, PackId),
        hashes: Vec<ChunkHash>,
        out: &mut VecDeque<Output>,
    ) {
        self.traffic.note_searches(1);
        if self.index_copy.is_some() {
            self.tell_copy(out, |copy, now| copy.find(now, conn, asker, hashes));
        } else if self.has_index {
            self.tell_index(IndexInput::Find { conn, asker, hashes }, out);
        } else {
            let reply = Reply::Found { pack: asker, whereabouts: vec![Whereabouts::Unread; hashes.len()] };
            out.push_back(Output::Reply { conn, reply });
        }
    }

    /// The client on `conn` has said that it is waiting.
    pub(super) fn hurry_questions(&mut self, conn: ConnId, state: &State, out: &mut VecDeque<Output>) {
        if state.format() >= Format::V11 {
            self.tell_copy(out, |copy, _| copy.hurry(conn));
            self.tell_index(IndexInput::Awaited(conn), out);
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
            self.tell_index(IndexInput::Offer { pack, chunks }, out);
        }
    }

    pub(super) fn on_still_uploading(&mut self, batch: PackId, bytes: u32, out: &mut VecDeque<Output>) {
        self.tell_index(IndexInput::StillUploading { batch, bytes }, out);
        self.tell_copy(out, |copy, _| copy.on_still_uploading(batch, bytes));
    }

    pub(super) fn on_index_note(
        &mut self,
        (from, takes_detour): (ShardId, bool),
        note: IndexNote,
        out: &mut VecDeque<Output>,
    ) {
        if self.config.id == INDEX_SHARD {
            return out.push_back(Output::ToIndex(IndexInput::Note { from, note, takes_detour }));
        }
        self.tell_copy(out, |copy, now| match note {
            IndexNote::Approval { number, approval } => copy.on_approval(now, number, &approval),
            IndexNote::Found { number, whereabouts, positions } => {
                copy.on_found(now, number, &whereabouts, &positions)
            }
            IndexNote::Errand { leader, number, errand } => copy.on_errand(leader, number, errand),
            IndexNote::Started { leader } => copy.on_started(now, leader),
            IndexNote::Pong { number } => copy.on_pong(now, number, takes_detour),
            IndexNote::Reads { number, reads } => copy.on_reads(number, reads),
            IndexNote::Find { .. }
            | IndexNote::AskApproval { .. }
            | IndexNote::Used { .. }
            | IndexNote::Offer { .. }
            | IndexNote::StillUploading { .. }
            | IndexNote::Copied { .. }
            | IndexNote::Read { .. }
            | IndexNote::Awaited
            | IndexNote::Ping { .. }
            | IndexNote::AskReads { .. } => {}
        });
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

    /// Does nothing unless this leader has the index.
    pub(super) fn tell_index(&self, input: IndexInput, out: &mut VecDeque<Output>) {
        out.extend(self.has_index.then_some(Output::ToIndex(input)));
    }

    pub(crate) fn on_errand_ended(&mut self, outcome: IndexOutcome, out: &mut VecDeque<Output>) {
        self.tell_copy(out, |copy, _| match outcome {
            IndexOutcome::Listed { pack, list, stamp } => copy.on_copied(pack, list.zip(stamp)),
            IndexOutcome::Checked { pack, health } => copy.on_checked(pack, health == Health::Sound),
            IndexOutcome::Called { .. } | IndexOutcome::Timed { .. } => {}
        });
    }

    /// It may be from the index of an earlier leader on this server.
    pub(crate) fn on_index_news(&mut self, news: IndexNews, state: &State) {
        match news {
            IndexNews::Confirmed(pack) => self.intake.push(Command::Shared(pack)),
            IndexNews::Retire { leader, packs }
                if self.has_index && leader == state.recalls().leader_number() =>
            {
                self.retire(packs, state)
            }
            IndexNews::Retire { .. } => {}
            IndexNews::Searches(count) => self.traffic.note_searches(count),
        }
    }

    pub(crate) fn has_busy_index(&self) -> bool {
        self.has_index && self.traffic.has_many_searches()
    }

    pub(crate) fn suspect(&mut self, pack: PackId, out: &mut VecDeque<Output>) {
        if self.config.id == INDEX_SHARD {
            self.tell_index(IndexInput::Suspect(pack), out);
        } else if pack.is_shared() {
            out.push_back(Output::Note { to: INDEX_SHARD, note: Note::Damaged { pack } });
        }
    }

    pub(crate) fn take_stock(&mut self, stock: &[Stock], state: &State, out: &mut VecDeque<Output>) {
        self.tell_index(IndexInput::Stock { stock: stock.to_vec(), retired: state.retired().clone() }, out);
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
