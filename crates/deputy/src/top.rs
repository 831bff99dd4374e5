//! `deputy top`: a live view of rates, waits, and the busiest directories and clients.

mod activity;
mod screen;

use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use deputy_cluster::ClusterOption;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};

use self::activity::{Activity, Observer};

/// More than any terminal is wide.
const HISTORY: usize = 1000;
const KEY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The time over which rates are taken
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = crate::parse_timeout)]
    interval: Duration,
    // Gains a screen to copy; nothing to measure. Off since `top` is for watching. Turn it on for a report. No journal
    // entry.
    /// Print one screen and exit. That is also what happens if the output is not a terminal
    #[arg(long)]
    once: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let mut observer = Observer::new(args.cluster.load()?, args.interval)?;
    if args.once || !io::stdout().is_terminal() {
        return Ok(io::stdout().write_all(screen::as_text(&observer.observe()).as_bytes())?);
    }
    // On a thread of its own, so that a server that is slow to answer doesn't hold up the keys.
    let (sender, activities) = mpsc::sync_channel(1);
    thread::Builder::new().spawn(move || while sender.send(observer.observe()).is_ok() {})?;
    let result = show(&mut ratatui::try_init()?, &activities);
    ratatui::restore();
    Ok(result?)
}

fn show(terminal: &mut DefaultTerminal, activities: &Receiver<Activity>) -> io::Result<()> {
    let (mut latest, mut rates) = (None, VecDeque::new());
    loop {
        if let Ok(activity) = activities.try_recv() {
            rates.truncate(HISTORY);
            rates.push_front(activity.changes_per_s() as u64);
            latest = Some(activity);
        }
        terminal.draw(|frame| match &latest {
            Some(activity) => {
                screen::draw(activity, rates.make_contiguous(), frame.area(), frame.buffer_mut())
            }
            None => frame.render_widget("Asking the servers...", frame.area()),
        })?;
        if event::poll(KEY_INTERVAL)?
            && let Event::Key(key) = event::read()?
            && matches!(
                (key.code, key.modifiers),
                (KeyCode::Char('q') | KeyCode::Esc, _) | (KeyCode::Char('c'), KeyModifiers::CONTROL)
            )
        {
            return Ok(());
        }
    }
}
