//! How long a listing takes when the directory's holder has a great deal that it has not sent.
//!
//! A client left to itself sends its changes a thousand at a time, so this holder's batches are kept from its
//! socket until it is recalled. It goes on creating meanwhile, so that there is a moment to get wrong.

use std::ops::Range;
use std::time::Duration;

use async_channel::{Receiver, Sender};
use deputy_client::Config;
use deputy_proto::{Entries, Ino};
use serde::Serialize;

use crate::churn::{Churn, Naming, number_in_scattered_name};
use crate::executor::{Executor, Session, name};
use crate::fault::{Fault, require};
use crate::latency::Latencies;
use crate::testbed::{Testbed, Workspace};

const MAX_SPOILED_ROUNDS: u32 = 10;

#[derive(Serialize)]
pub(super) struct Listings {
    rounds: u32,
    /// Further rounds, in which batches got out early, as after a change of leader. They are timed too.
    spoiled_rounds: u32,
    /// The least of the other rounds, by the holder's own count when the recall reached it.
    unflushed_at_recall: u64,
    listing_p50_ms: Option<f64>,
    listing_p99_ms: Option<f64>,
    listing_max_ms: Option<f64>,
}

/// The numbers of the files in a listing, if it shows one moment of a churn of scattered names.
pub(super) fn one_moment(entries: &Entries) -> Result<Range<u64>, Fault> {
    let (mut first, mut last) = (u64::MAX, 0);
    for (name, _) in entries.iter() {
        let Some(number) = number_in_scattered_name(name) else {
            return Err(Fault::Wrong(format!("a listing shows {}, which nobody made", name.escape_ascii())));
        };
        (first, last) = (first.min(number), last.max(number));
    }
    let count = entries.len() as u64;
    require!(count == 0 || count == last - first + 1, "a listing has {count} of the files {first} to {last}");
    Ok(if count == 0 { 0..0 } else { first..last + 1 })
}

pub(super) fn measure(
    testbed: &Testbed,
    executor: &mut Executor,
    workspace: &Workspace,
    unflushed: u32,
    rounds: u32,
) -> anyhow::Result<Listings> {
    let parent = workspace.dir(name(format_args!("listed")))?;
    let config = Config {
        min_backlog_records: 4 * unflushed + 10_000,
        min_window_bytes: u32::MAX,
        ..testbed.config("holder")
    };
    let (holder, reader) = (executor.add_worker(config)?, executor.add_worker(testbed.config("reader"))?);
    let (mut latencies, mut backlogs) = (Latencies::default(), Vec::new());
    let mut round = 0;
    while backlogs.len() < rounds as usize && round < rounds.saturating_add(MAX_SPOILED_ROUNDS) {
        let (filled, to_list) = async_channel::bounded(1);
        let holding = holder.start(async move |session| {
            session.report(hold(&session, parent, round, unflushed.into(), filled).await)
        });
        let listing = reader.start(async move |session| session.report(list(&session, to_list).await));
        listing.wait()?.into_iter().for_each(|took| latencies.record(took));
        backlogs.extend(holding.wait()?.filter(|&backlog| backlog >= unflushed.into()));
        round += 1;
    }
    Ok(Listings {
        rounds: backlogs.len() as u32,
        spoiled_rounds: round - backlogs.len() as u32,
        unflushed_at_recall: backlogs.into_iter().min().unwrap_or(0),
        listing_p50_ms: latencies.quantile_ms(0.5),
        listing_p99_ms: latencies.quantile_ms(0.99),
        listing_max_ms: latencies.max_ms(),
    })
}

/// Returns how many records were unsaved when the first recall came.
async fn hold(
    session: &Session,
    parent: Ino,
    round: u32,
    unflushed: u64,
    reader: Sender<(Ino, u64)>,
) -> Result<u64, Fault> {
    let name = name(format_args!("round{round}"));
    let dir = session.mkdir(parent, &name).await?;
    let mut churn = Churn::new(dir, Naming::Scattered, usize::MAX);
    // The first entry may move the directory to another shard, which saves what came before.
    churn.change(session).await?;
    session.sync().await?;
    // A sync does not wait for the record that ends that move. Held back, it would draw a recall of its own.
    while session.counters().unsaved_records > 0 {
        session.sleep_until(session.recently() + Duration::from_millis(1)).await;
    }
    session.hold_until_recalled();
    let recalls = session.counters().recalls;
    while churn.created <= unflushed {
        churn.change(session).await?;
        session.step().await;
    }
    reader.send((dir, churn.created)).await.map_err(|_| Fault::TimeUp)?;
    let mut at_recall = None;
    loop {
        session.sleep_until(session.recently() + Duration::from_millis(1)).await;
        let (is_over, counters) = (reader.is_closed(), session.counters());
        at_recall = at_recall.or((counters.recalls > recalls).then_some(counters.unsaved_at_last_recall));
        if is_over {
            break;
        }
        churn.change(session).await?;
    }
    session.remove_tree(parent, &name).await?;
    session.sync().await.map(|()| at_recall.unwrap_or(0))
}

async fn list(session: &Session, holder: Receiver<(Ino, u64)>) -> Result<Duration, Fault> {
    let (dir, created) = holder.recv().await.map_err(|_| Fault::TimeUp)?;
    let began = session.now();
    let entries = session.list(dir).await?;
    let took = session.now().since(began);
    let shown = one_moment(&entries)?;
    require!(shown.start == 0 && shown.end >= created, "a listing shows the files {shown:?} of {created}");
    Ok(took)
}

/// How long a reader waits for a holder that died with changes unsaved. It must see the saved ones.
pub(super) fn outlast_dead_holder(
    testbed: &Testbed,
    executor: &mut Executor,
    workspace: &Workspace,
) -> anyhow::Result<Duration> {
    const SAVED: u64 = 1000;
    let dir = workspace.dir(name(format_args!("orphaned")))?;
    executor.add_worker(testbed.config("doomed holder"))?.run(async move |session| {
        let mut churn = Churn::new(dir, Naming::Scattered, usize::MAX);
        while churn.created < 2 * SAVED {
            churn.change(&session).await?;
            if churn.created == SAVED {
                session.sync().await?;
            }
        }
        session.die();
        Ok(())
    })?;
    workspace.owner.run(async move |session| {
        let began = session.now();
        let shown = one_moment(&session.list(dir).await?)?;
        require!(shown.start == 0 && shown.end >= SAVED, "of {SAVED} saved files, a listing shows {shown:?}");
        Ok(session.now().since(began))
    })
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Kind, Target};

    use super::*;
    use crate::churn::scattered_name;

    fn listing(numbers: &[u64]) -> Entries {
        let names: Vec<_> = numbers.iter().map(|&number| scattered_name(number)).collect();
        names.iter().map(|name| (&**name, Target { ino: Ino(2), kind: Kind::File })).collect()
    }

    #[test]
    fn a_listing_with_a_hole_shows_no_one_moment() {
        assert_eq!(one_moment(&listing(&[7, 8, 9, 10])).unwrap(), 7..11);
        assert!(matches!(one_moment(&listing(&[7, 8, 10])), Err(Fault::Wrong(_))));
    }
}
