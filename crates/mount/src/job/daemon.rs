//! The process behind a job's mount. It ends when its supervisor says so, or has died.
//!
//! No mount follows it in its place, so it keeps no record of its losses, and none can be accepted.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use deputy_cluster::ClusterId;
use rustix::process::Signal;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tracing::warn;

use super::link::{self, News, Order};
use super::receipt::Receipt;
use super::{graft, processes};
use crate::control::{self, Request};
use crate::kernel::{DeviceNumber, MountEntry, Restrictions};
use crate::options::Options;
use crate::service::{Service, Setting, default_label};
use crate::view::View;

/// A process that takes longer to die is waiting for the mount to leave.
const TIME_TO_DIE: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Args {
    /// A path on the machine's mount
    existing: PathBuf,
    /// The job's directory
    dir: PathBuf,
}

enum Event {
    Grafted(Result<()>),
    Loss,
    /// `None` if the supervisor has died.
    Order(Option<Order>),
    Disconnected,
}

/// Its status and its [`Receipt`] say whether all was saved.
pub fn run(args: Args) -> Result<ExitCode> {
    // An outer job looks for it once this process has its name.
    let receipt = Receipt::new()?;
    rustix::thread::set_name(processes::DAEMON_NAME)?;
    // Where a whole cgroup is asked to stop, the job needs its mount until it has.
    let _unheeded = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
    let link = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let home = MountEntry::of(&args.existing)?.context("the machine's mount has gone")?;
    let (id, options): (ClusterId, Options) = control::ask(&args.existing, &Request::ShowOptions)?;
    let is_nested = control::ask(&args.existing, &Request::IsForJob)?;
    let cluster = options.cluster.load()?;
    ensure!(cluster.id == id, "{} now describes another cluster", options.cluster.path.display());

    let (sender, events) = mpsc::channel();
    let [on_loss, on_end, on_order] = [(); 3].map(|()| sender.clone());
    let setting = Setting {
        view: View::new(&home.mountpoint, Some(&home.root))?,
        label: default_label(&args.dir),
        restrictions: Restrictions::default(),
        is_secluded: true,
        is_for_job: true,
        on_loss: Box::new(move || _ = on_loss.send(Event::Loss)),
    };
    let service = Service::start(&options, &cluster, setting, move |_| _ = on_end.send(Event::Disconnected))?;
    service.caveat.iter().for_each(|caveat| warn!("{caveat}"));
    let (mut orders, root) = (link::receive(&link)?, service.connection.root().try_clone_to_owned()?);
    thread::Builder::new()
        .name("orders".into())
        .spawn(move || on_order.send(Event::Order(orders.next())).ok())?;
    let graft = move || sender.send(Event::Grafted(graft::replace(&home, root.as_fd(), is_nested))).ok();
    thread::Builder::new().name("graft".into()).spawn(graft)?;

    let served = loop {
        match events.recv()? {
            Event::Grafted(Ok(())) => link::send(&link, &News::Ready(service.connection.device())),
            Event::Grafted(Err(error)) => break Err(error),
            Event::Loss => link::send(&link, &News::Loss),
            Event::Order(Some(Order::Leave)) => break Ok(()),
            Event::Order(None) => {
                break kill_job(service.connection.device()).context("cannot end the job's processes");
            }
            Event::Disconnected => break Err(anyhow!("the kernel has ended the job's mount")),
        }
    };
    // Its own supervisor has had its verdict, or will give none but failure.
    let saved = service.departure.leave();
    if served.is_ok() && saved.is_ok() {
        receipt.sign();
    }
    served.map(|()| if saved.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn kill_job(device: DeviceNumber) -> io::Result<()> {
    let deadline = Instant::now() + TIME_TO_DIE;
    loop {
        let left = processes::with_mount(device)?;
        processes::signal(&left.processes, Signal::KILL);
        processes::signal(&left.inner_daemons, Signal::CONT);
        if left.processes.is_empty() {
            return Ok(());
        } else if Instant::now() >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
        thread::sleep(LOOK_INTERVAL);
    }
}
