//! Two shards at the mercy of hostile clients, whose requests are well formed and often nearly right.
//!
//! No shard may panic, a follower must come to the same state, and the tree must stay sound.

mod arena;
mod forge;

use arbitrary::{Result, Unstructured};

pub(crate) use self::arena::{Arena, config};
use self::arena::{CLIENTS, SHARDS};
use self::forge::Forge;

pub(crate) fn run(input: &[u8]) {
    Arena::after(input).verify();
}

impl Arena {
    /// Some states that hostile clients have led to, for other targets to start from.
    pub(crate) fn samples() -> impl Iterator<Item = Arena> {
        crate::noise().into_iter().step_by(2).map(|input| Arena::after(&input))
    }

    fn after(input: &[u8]) -> Arena {
        let (mut arena, mut choices) = (Arena::new(), Unstructured::new(input));
        while !choices.is_empty() && arena.step(&mut choices).is_ok() {}
        arena.commit();
        arena
    }

    fn step(&mut self, choices: &mut Unstructured) -> Result<()> {
        let actor = choices.choose_index(SHARDS * CLIENTS * 8)?;
        let (shard, client, is_pipelined) =
            (actor % SHARDS, actor / SHARDS % CLIENTS, actor / SHARDS / CLIENTS == 7);
        let mut forge = Forge {
            choices,
            arena: self,
            shard,
            client,
            has_transacted: false,
            spans: false,
            named: Vec::new(),
        };
        match forge.choices.choose_index(32)? {
            24..=26 => forge.transact()?,
            0..=23 => {
                let request = forge.request()?;
                self.send(shard, client, request);
            }
            27 => {
                let note = forge.note()?;
                self.forge_note(shard, note);
            }
            28 | 29 => self.wait(choices.int_in_range(0..=40)?),
            30 => self.reconnect(shard, client),
            _ => self.fail_over(shard),
        }
        if !is_pipelined {
            self.commit();
        }
        Ok(())
    }
}
