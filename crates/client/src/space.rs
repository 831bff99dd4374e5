//! How much the shards hold, and whether they have room for more.

use deputy_proto::{Answer, Query, ShardId, Space};

use crate::waiting::{Context, Step, Stop};
use crate::{Client, Done, FsError};

impl Client {
    /// Makes sure that the shard's window allows adding to its tree.
    pub(crate) fn need_space(&mut self, shard: ShardId) -> Step<()> {
        let stream = &self.session(shard).stream;
        match stream.window {
            Some(0) => return Err(FsError::NoSpace.into()),
            Some(window) if stream.unsaved_wire_bytes() < window as usize => return Ok(()),
            Some(_) => self.freeze(shard),
            None => {}
        }
        Err(Stop::Waiting)
    }

    /// Waits as [`need_space`](Client::need_space) does, but takes no for an answer.
    pub(crate) fn has_space(&mut self, shard: ShardId) -> Step<bool> {
        match self.need_space(shard) {
            Err(Stop::Failed(_)) => Ok(false),
            answer => answer.map(|()| true),
        }
    }

    /// Asks all shards at once.
    pub(crate) fn stat_fs(&mut self, cx: &mut Context) -> Step<Done> {
        let mut answers: Vec<Option<Space>> = vec![None; self.config.shards.into()];
        for (about, answer) in &cx.answers {
            if let Answer::Space(space) = answer {
                answers[usize::from(about.origin().0)] = Some(*space);
            }
        }
        let mut is_due: Vec<bool> = answers.iter().map(Option::is_none).collect();
        for ask in self.asks.values().filter(|ask| ask.is_from(cx.id)) {
            is_due[usize::from(ask.shard.0)] = false;
        }
        for shard in self.shards().filter(|shard| is_due[usize::from(shard.0)]) {
            if self.need_link(shard).is_ok() {
                self.ask(shard, Some(cx.id), Query::Space);
            }
        }
        let answers: Vec<Space> = answers.into_iter().collect::<Option<_>>().ok_or(Stop::Waiting)?;
        // Directories spread evenly, so the shard with least room is the first to run out.
        let least = answers.iter().map(|space| space.room_bytes).min().unwrap_or(0);
        let used = answers.iter().map(|space| space.used).sum();
        Ok(Done::Space(Space { used, room_bytes: least.saturating_mul(answers.len() as u64) }))
    }
}
