//! Drives this shard's partition of the index, and has shared packs retired.

use std::collections::VecDeque;

use deputy_index::{Config, Event, Index};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Note, PackId, Reply, Retired, ShardId, Stock, Whereabouts, partitions};

use super::Leader;
use crate::entry::Command;
use crate::output::Output;
use crate::state::State;

impl Leader {
    /// Call once its first entry is applied, which gives it a number to name packs by.
    pub(super) fn start_index(&mut self, state: &State, out: &mut VecDeque<Output>) {
        let (partition, shards) = (self.config.id, self.config.shards);
        if partition.0 < partitions(shards) && self.index.is_none() {
            let (grace, patience) = (self.config.policy.shared_pack_grace, self.config.patience());
            let config = Config { partition, shards, grace, patience };
            let (leader, base) =
                (state.recalls().leader_number(), state.era_names().pack_base(state.era()).0);
            self.index = Some(Index::new(self.liveness.now(), leader, base, config));
            self.obey_index(state, out);
        }
    }

    pub(crate) fn tell_index(&mut self, event: Event<'_>, state: &State, out: &mut VecDeque<Output>) {
        match (&mut self.index, event) {
            (Some(index), mut event) => {
                if let Event::Listed { pack, list: Some(list), .. } = &mut event {
                    if index.is_writing(*pack) {
                        self.intake.push(Command::Shared(*pack));
                    } else if !state.confirmed_packs().contains(*pack)
                        && !probe::planted(Bug::ShareUnconfirmedPack)
                    {
                        probe::reached("passed over a shared pack that was never confirmed");
                        list.clear();
                    }
                }
                index.handle(self.liveness.now(), event);
                self.obey_index(state, out);
            }
            (None, Event::Find { conn, asker, hashes }) => {
                let reply =
                    Reply::Found { pack: asker, whereabouts: vec![Whereabouts::Unread; hashes.len()] };
                out.push_back(Output::Reply { conn, reply });
            }
            (None, _) => {}
        }
    }

    fn obey_index(&mut self, state: &State, out: &mut VecDeque<Output>) {
        use deputy_index::Output as Wish;
        while let Some(wish) = self.index.as_mut().and_then(Index::poll_output) {
            match wish {
                Wish::Found { conn, asker, whereabouts } => {
                    out.push_back(Output::Reply { conn, reply: Reply::Found { pack: asker, whereabouts } })
                }
                Wish::Job(job) => out.push_back(Output::Index(job)),
                Wish::ListSharedPacks => out.push_back(Output::ListSharedPacks),
                Wish::Check(checkup) => out.push_back(Output::Check(checkup)),
                Wish::RollCall(call) => out.push_back(Output::RollCall(call)),
                Wish::TimeStore { number, bytes } => out.push_back(Output::TimeStore { number, bytes }),
                Wish::Retire(packs) => self.retire(packs, state),
            }
        }
    }

    pub(crate) fn suspect(&mut self, pack: PackId, state: &State, out: &mut VecDeque<Output>) {
        if self.config.id == pack.partition() {
            self.tell_index(Event::Suspect(pack), state, out);
        } else if pack.partition().0 < partitions(self.config.shards) {
            out.push_back(Output::Note { to: pack.partition(), note: Note::Damaged { pack } });
        }
    }

    pub(crate) fn share_out_stock(&mut self, all: &[Stock], state: &State, out: &mut VecDeque<Output>) {
        for to in (0..partitions(self.config.shards)).map(ShardId) {
            let stock = Vec::from_iter(all.iter().copied().filter(|it| it.pack.partition() == to));
            if to == self.config.id {
                self.take_stock(&stock, state, out);
            } else {
                out.push_back(Output::Note { to, note: Note::Stock(stock) });
            }
        }
    }

    pub(super) fn take_stock(&mut self, stock: &[Stock], state: &State, out: &mut VecDeque<Output>) {
        self.tell_index(Event::Stock { stock, retired: state.retired() }, state, out);
    }

    pub(crate) fn retire(&mut self, packs: Retired, state: &State) {
        if !self.intake.is_full() && state.retired().union(&packs) != *state.retired() {
            self.intake.push(Command::Retire(packs));
        }
    }
}
