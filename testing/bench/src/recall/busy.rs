//! What a reader that never rests costs a writer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deputy_driver::now;
use deputy_proto::{Ino, Instant};
use serde::Serialize;

use super::listing::one_moment;
use crate::churn::{Churn, Naming, scattered_name};
use crate::executor::{Executor, Session, name};
use crate::fault::{Fault, require};
use crate::rounding::{rate, ratio};
use crate::testbed::{Testbed, Workspace};

/// Files that the writer keeps in its directory.
const WINDOW: usize = 10_000;

#[derive(Serialize)]
pub(super) struct Busy {
    alone: Phase,
    listed: Phase,
    statted: Phase,
}

#[derive(Serialize)]
struct Phase {
    saved_changes_per_s: u64,
    share_of_rate_alone: f64,
    longest_stall_ms: f64,
    reads_per_s: u64,
}

#[derive(Clone, Copy)]
enum Reading {
    Nothing,
    Lists,
    Stats,
}

/// How many files the writer has created. It may have done one more create, or one removal, since.
type Progress = Arc<AtomicU64>;

pub(super) fn measure(
    testbed: &Testbed,
    executor: &mut Executor,
    workspace: &Workspace,
    span: Duration,
) -> anyhow::Result<Busy> {
    let (writer, reader) =
        (executor.add_worker(testbed.config("writer"))?, executor.add_worker(testbed.config("reader"))?);
    let mut rate_alone = None;
    let mut phase = |reading| -> anyhow::Result<Phase> {
        let dir = workspace.dir(name(format_args!("busy{}", reading as u8)))?;
        let mut churn = writer.run(async move |session| {
            let mut churn = Churn::new(dir, Naming::Scattered, WINDOW);
            while churn.live.len() < WINDOW {
                churn.change(&session).await?;
            }
            session.sync().await.map(|()| churn)
        })?;
        let written = Arc::new(AtomicU64::new(churn.created));
        let (seen, start) = (written.clone(), now().instant);
        let end = start + span / 3;
        let reads =
            reader.start(async move |session| session.report(read(&session, dir, reading, &seen, end).await));
        let (churn, stall) = writer.run(async move |session| {
            write(&session, &mut churn, &written, end).await.map(|stall| (churn, stall))
        })?;
        let elapsed = now().instant.since(start);
        let saved_changes_per_s = rate(churn.changes() - WINDOW as u64, elapsed);
        let reads_per_s = rate(reads.wait()?.unwrap_or(0), elapsed);
        writer.start(|session| churn.clean_up(session)).wait()?;
        let rate_alone = *rate_alone.get_or_insert(saved_changes_per_s);
        Ok(Phase {
            saved_changes_per_s,
            share_of_rate_alone: ratio(saved_changes_per_s as f64, rate_alone as f64),
            longest_stall_ms: stall.as_micros() as f64 / 1000.0,
            reads_per_s,
        })
    };
    Ok(Busy {
        alone: phase(Reading::Nothing)?,
        listed: phase(Reading::Lists)?,
        statted: phase(Reading::Stats)?,
    })
}

/// Returns the longest time from one change to the next.
async fn write(
    session: &Session,
    churn: &mut Churn,
    written: &Progress,
    end: Instant,
) -> Result<Duration, Fault> {
    let (mut last, mut stall) = (session.now(), Duration::ZERO);
    while last < end {
        churn.change(session).await?;
        written.store(churn.created, Ordering::Release);
        session.step().await;
        let now = session.recently();
        (last, stall) = (now, stall.max(now.since(last)));
    }
    session.sync().await.map(|()| stall)
}

async fn read(
    session: &Session,
    dir: Ino,
    reading: Reading,
    written: &Progress,
    end: Instant,
) -> Result<u64, Fault> {
    let mut reads = 0;
    while session.now() < end {
        let created = written.load(Ordering::Acquire);
        match reading {
            Reading::Nothing => break,
            Reading::Lists => {
                let entries = session.list(dir).await?;
                let shown = one_moment(&entries)?;
                let is_right = shown.end >= created && (WINDOW..=WINDOW + 1).contains(&entries.len());
                require!(is_right, "after {created} creates, a listing shows the files {shown:?}");
                session.give_way().await;
            }
            Reading::Stats if reads % 2 == 0 => drop(session.stat(dir).await?),
            Reading::Stats => {
                let is_there = session.lookup(dir, &scattered_name(created - 1)).await?.is_some();
                let may_be_removed = written.load(Ordering::Acquire) >= created + WINDOW as u64;
                require!(is_there || may_be_removed, "file {} was created, and is not found", created - 1);
            }
        }
        reads += 1;
        session.step().await;
    }
    Ok(reads)
}
