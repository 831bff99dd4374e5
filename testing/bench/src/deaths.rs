//! What one worker's death costs the workers that have nothing to do with it.
//!
//! The bystanders have a session with every shard, and do nothing. Their packets are counted through a calm
//! period, and through one in which holders keep dying while a reader lists the directory of each.

use std::num::NonZero;
use std::thread::sleep;
use std::time::Duration;

use deputy_driver::now;
use deputy_proto::Ino;
use serde::Serialize;

use crate::contents::Contents;
use crate::executor::{Executor, Pending, Worker, name, wait_for_all};
use crate::fault::{Fault, require};
use crate::report;
use crate::rounding::{rate, ratio};
use crate::testbed::{Options, Testbed, Workspace, parse_seconds};

/// Four renewals at the default recall timeout.
const SAMPLE: Duration = Duration::from_millis(3600);
const MAX_SAMPLES: usize = 10;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    options: Options,
    /// Bystanders
    #[arg(long, value_name = "N", default_value = "4000")]
    sessions: NonZero<u32>,
    /// How long each of the two periods lasts
    #[arg(long, value_name = "S", default_value = "18", value_parser = parse_seconds)]
    seconds: Duration,
    /// The time from one death to the next
    #[arg(long, value_name = "S", default_value = "2", value_parser = parse_seconds)]
    every: Duration,
}

#[derive(Serialize)]
struct Figures {
    deaths: u32,
    calm_packets_per_s: u64,
    packets_per_s_with_deaths: u64,
    packets_with_deaths_over_calm: f64,
    longest_wait_ms: Option<u128>,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let deaths = args.seconds.div_duration_f64(args.every).ceil() as u32;
    anyhow::ensure!((1..=1000).contains(&deaths), "--seconds and --every must make 1 to 1000 deaths");
    let (testbed, sessions) = (Testbed::open(&args.options)?, args.sessions.get() as usize);
    let bystanders = &mut testbed.executor(sessions)?;
    bystanders.add_workers((0..sessions).map(|number| testbed.config(format_args!("bystander {number}"))))?;

    let actors = &mut testbed.executor(1)?;
    let workspace = Workspace::make(&testbed, actors, None)?;
    let dirs = workspace.dirs((0..deaths).map(|number| name(format_args!("{number}"))).collect())?;
    let mut cast =
        |role| actors.add_workers((0..deaths).map(|it| testbed.config(format_args!("{role} {it}"))));
    let (holders, readers) = (cast("holder")?, cast("reader")?);
    settle(bystanders)?;

    let calm = idle_packets_per_s(bystanders, args.every * deaths)?;
    let mut waits = Vec::new();
    let with_deaths = packets_per_s(bystanders, || {
        for ((holder, reader), &dir) in holders.iter().zip(&readers).zip(&dirs) {
            waits.push(outlast(holder, reader, dir)?);
            sleep(args.every);
        }
        Ok(())
    })?;
    let waits = wait_for_all(waits)?.into_iter().collect::<Result<Vec<_>, _>>()?;

    if !args.options.keep {
        workspace.remove()?;
    }
    let mut mishaps = bystanders.shut_down()?;
    mishaps.merge(actors.shut_down()?);
    let figures = Figures {
        deaths,
        calm_packets_per_s: calm,
        packets_per_s_with_deaths: with_deaths,
        packets_with_deaths_over_calm: ratio(with_deaths as f64, calm as f64),
        longest_wait_ms: waits.iter().max().map(Duration::as_millis),
    };
    report::print(figures, &mishaps, args.options.json)
}

/// Thousands of handshakes can set off elections, whose packets would make the calm period look busy.
fn settle(sessions: &Executor) -> anyhow::Result<()> {
    let mut last = 0;
    for _ in 0..MAX_SAMPLES {
        let rate = idle_packets_per_s(sessions, SAMPLE)?;
        if rate.abs_diff(std::mem::replace(&mut last, rate)) <= rate / 20 {
            return Ok(());
        }
    }
    tracing::warn!("the sessions' traffic has not settled, so the figures will be rough");
    Ok(())
}

fn idle_packets_per_s(sessions: &Executor, span: Duration) -> anyhow::Result<u64> {
    packets_per_s(sessions, || {
        sleep(span);
        Ok(())
    })
}

fn packets_per_s(sessions: &Executor, period: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<u64> {
    let began = now().instant;
    sessions.begin(began)?;
    period()?;
    Ok(rate(sessions.tally()?.packets, now().instant.since(began)))
}

/// `holder` saves a file in `dir` and dies. Gives the time that `reader` takes to list it.
fn outlast(holder: &Worker, reader: &Worker, dir: Ino) -> anyhow::Result<Pending<Result<Duration, Fault>>> {
    holder.run(async move |session| {
        session.create(dir, &name(format_args!("saved")), Contents::EMPTY).await?;
        session.sync().await.map(|()| session.die())
    })?;
    Ok(reader.start(async move |session| {
        let began = session.now();
        let entries = session.list(dir).await?;
        require!(entries.len() == 1, "of one saved file, a listing shows {}", entries.len());
        Ok(session.now().since(began))
    }))
}
