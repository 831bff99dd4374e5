//! Quotas for the workloads to run into.

use deputy_client::{Limits, op};
use deputy_proto::{Amount, Ino};
use fastrand::Rng;

use crate::world::World;

/// Some of the directories that they use.
const TOPS: [&str; 7] = ["common0", "common1", "home1", "jobs", "logs", "scratch", "tangle"];

pub(crate) fn draw_margin(rng: &mut Rng) -> Amount {
    Amount { files: 1 << rng.u8(..5), bytes: 16 << rng.u8(..8) }
}

/// Call before anything else is done.
pub(crate) fn set_quotas(world: &mut World, mut rng: Rng) {
    let operator = world.add_client();
    let outcome = world.run(operator, async move |fs| {
        for path in [None].into_iter().chain(TOPS.map(Some)) {
            if rng.u8(..4) < if path.is_none() { 3 } else { 2 } {
                let scale = if path.is_none() { 8 } else { 1 };
                let files = rng.choice([Some(3), Some(10), Some(40), None]).map(|it| it.map(|it| scale * it));
                let bytes = rng.choice([Some(100), Some(6000), None]).map(|it| it.map(|it| scale * it));
                let dir = if let Some(path) = path { fs.mkdir(path).await? } else { Ino::ROOT };
                fs.call(op::SetQuota { dir, limits: Limits { files, bytes }, counts_entries: false }).await?;
            }
        }
        fs.syncfs().await
    });
    outcome.expect("there has been no fault yet");
    world.unmount(operator);
}
