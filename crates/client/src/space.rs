//! How much the shards hold.

use deputy_proto::{Outcome, Usage, Want};

use crate::op::{Context, Step, Stop};
use crate::{Client, Done};

impl Client {
    /// Asks all shards at once.
    pub(crate) fn stat_fs(&mut self, cx: &mut Context) -> Step<Done> {
        let mut answers: Vec<Option<Usage>> = vec![None; self.config.shards.into()];
        for (about, answer) in &cx.answers {
            if let Outcome::Usage(usage) = answer {
                answers[usize::from(about.origin().0)] = Some(*usage);
            }
        }
        let mut is_due: Vec<bool> = answers.iter().map(Option::is_none).collect();
        for ask in self.asks.values().filter(|ask| ask.is_from(cx.id)) {
            is_due[usize::from(ask.shard.0)] = false;
        }
        for shard in self.shards().filter(|shard| is_due[usize::from(shard.0)]) {
            if self.need_link(shard).is_ok() {
                self.ask(shard, Some(cx.id), Want::Usage);
            }
        }
        let add = |sum: Usage, usage: Option<Usage>| {
            let Usage { inodes, bytes } = usage?;
            Some(Usage { inodes: sum.inodes.saturating_add(inodes), bytes: sum.bytes.saturating_add(bytes) })
        };
        answers.into_iter().try_fold(Usage::default(), add).map(Done::Usage).ok_or(Stop::Waiting)
    }
}
