//! The process behind a job's mount. It ends when its keeper says so, or has died.
//!
//! No mount follows it in its place, so it keeps no record of its losses, and none can be accepted.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use deputy_client::{CallId, Caller, Hindrance, Operation, op};
use deputy_cluster::ClusterId;
use deputy_proto::{Expiry, Ino, Volume};
use rustix::process::getpid;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tracing::{error, warn};

use super::claim::Claimant;
use super::figures::Reporter;
use super::messages::{Claim, Mounted, News, Order};
use super::receipt::Receipt;
use super::user::User;
use super::{graft, processes};
use crate::control::{self, Request};
use crate::kernel::{DeviceNumber, MountEntry, Restrictions};
use crate::link;
use crate::options::Options;
use crate::service::{Service, Setting, default_label};
use crate::shell::become_side;
use crate::view::View;
use crate::visits::JobName;

/// A process that takes longer to die is waiting for the mount to leave.
const TIME_TO_DIE: Duration = Duration::from_secs(2);
/// No other call has this bit.
const QUESTION: CallId = CallId(1 << 62);
/// How soon a job that changes nothing hears that its claim has been ended.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long a job whose claim has been ended may take to close its files.
const TIME_TO_YIELD: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// A path on the machine's mount
    existing: PathBuf,
    /// The job's directory
    dir: PathBuf,
    /// The job's name
    #[arg(value_parser = |text: &str| JobName::parse(text).ok_or("no job has such a name"))]
    name: JobName,
    /// The path from the root of the file system to the top of the machine's mount
    shown: PathBuf,
}

enum Event {
    Grafted(Result<DeviceNumber>),
    Found(Claim, Result<Option<Expiry>>),
    Claimed(Claim, Result<Option<Hindrance>>),
    Checked {
        asked: deputy_proto::Instant,
        has_ended: bool,
    },
    Loss,
    /// `None` if the keeper has died.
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
    let worker = control::ask(&args.existing, &Request::ShowWorker).ok();
    let cluster = options.cluster.load()?;
    ensure!(cluster.id == id, "{} now describes another cluster", options.cluster.path.display());

    let (sender, events) = mpsc::channel();
    let label = default_label(&args.dir);
    let start = |is_claimed| {
        let (on_loss, on_end) = (sender.clone(), sender.clone());
        let setting = Setting {
            view: View::new(&home.mountpoint, Some(&args.shown))?,
            label: label.clone(),
            restrictions: Restrictions::default(),
            is_secluded: true,
            is_claimed,
            is_for_job: true,
            worker,
            jobs_per_user: 0,
            on_loss: Box::new(move || _ = on_loss.send(Event::Loss)),
        };
        Service::start(&options, &cluster, setting, move |_| _ = on_end.send(Event::Disconnected))
    };
    let shared = start(false)?;
    shared.caveat.iter().for_each(|caveat| warn!("{caveat}"));
    let (orders, on_order) = (link::receive(&link)?, sender.clone());
    let pass_on = move || orders.map(Some).chain([None]).for_each(|it| _ = on_order.send(Event::Order(it)));
    let keeper = thread::Builder::new().name("orders".into()).spawn(pass_on)?;
    let (machines, shown) = (home.clone(), args.shown.clone());
    put_in_place(&shared, None, &link, &sender, move |root| {
        graft::replace(&machines, &shown, root, is_nested)
    })?;
    let claimed = start(true)?;
    // The keeper waits for that as for the job's save: until the servers answer, or a signal ends it.
    claimed.departure.await_end_of_claim_while(move || !keeper.is_finished());
    shared.mount.host().sibling.get_or_init(|| claimed.mount);
    claimed.mount.host().sibling.get_or_init(|| shared.mount);

    // The job can do without these.
    let _ = have_guarded(home.device, [&shared, &claimed].map(|it| it.connection.device()));
    let reporter = Reporter::start(home.device, &shared, &claimed).ok();

    let path = args.shown.join(args.dir.strip_prefix(&home.mountpoint)?);
    let daemon = Daemon { shared, claimed, path, name: args.name, link, sender };
    let served = daemon.serve(&events);
    daemon.claimant().give_up();
    let (claim, is_saved) = (daemon.own_claim(), daemon.leave());
    if let Some(claim) = claim.filter(|_| !daemon.claimed.departure.has_ended_claim()) {
        // It goes on waiting for the servers.
        let _ = control::open_link(home.device, &Request::EndClaim(claim));
    }
    // Servers that have just gone away confirm nothing, though nothing is at stake.
    let stakes = daemon.claimed.mount.host().driver.stakes();
    link::send(
        &daemon.link,
        &News::Left { is_saved: is_saved || !stakes.has_unsaved_changes && !stakes.has_loss },
    );
    reporter.iter().for_each(|it| it.conclude(is_saved));
    if is_saved {
        [daemon.shared.visits, daemon.claimed.visits].iter().for_each(|it| it.notes.withdraw());
    }
    if served.is_ok() && is_saved {
        receipt.sign();
    }
    served.map(|()| if is_saved { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Has the machine's mount, which has `device`, end these `connections` if this process is killed.
fn have_guarded(device: DeviceNumber, connections: [DeviceNumber; 2]) -> Result<()> {
    control::open_link(device, &Request::GuardJob { connections }).map(std::mem::forget)
}

/// For a call that needs no server.
fn ask<O: Operation>(service: &Service, call: O) -> O::Output {
    let (sender, answer) = mpsc::sync_channel(1);
    service.mount.host().driver.call(QUESTION, Caller::default(), call, move |it| _ = sender.send(it));
    answer.recv().expect("every call is answered").expect("it cannot fail")
}

/// `graft` waits for the servers, so it gets a thread. That tells the keeper, which can then go on while this one is busy.
fn put_in_place(
    service: &Service,
    claim: Option<Volume>,
    link: &UnixStream,
    events: &Sender<Event>,
    graft: impl FnOnce(BorrowedFd<'_>) -> Result<()> + Send + 'static,
) -> Result<()> {
    let (root, events) = (service.connection.root().try_clone_to_owned()?, events.clone());
    let (device, hears_all) = (service.connection.device(), service.hears_all);
    let mounted = Mounted { device, hears_all, is_deaf: !hears_all && service.visits.hears_all(), claim };
    let link = link.try_clone()?;
    let graft = move || {
        let outcome = graft(root.as_fd()).inspect(|()| link::send(&link, &News::Ready(mounted)));
        events.send(Event::Grafted(outcome.map(|()| device))).ok()
    };
    Ok(thread::Builder::new().name("graft".into()).spawn(graft).map(drop)?)
}

/// To each of its two connections the other is another mount.
struct Daemon {
    shared: Service,
    claimed: Service,
    /// The job's directory, from the root of the file system.
    path: PathBuf,
    name: JobName,
    link: UnixStream,
    sender: Sender<Event>,
}

impl Daemon {
    fn claimant(&self) -> Claimant {
        Claimant(self.claimed.mount)
    }

    /// Lets the job change what is outside its directory `until` then, or no longer. It holds when this returns.
    fn fence(&self, until: Option<deputy_proto::Instant>) {
        ask(&self.shared, op::Fence { until });
    }

    fn own_claim(&self) -> Option<Volume> {
        ask(&self.claimed, op::OwnClaim {})
    }

    /// Returns whether both connections have saved all.
    fn leave(&self) -> bool {
        self.shared.departure.outlast_claim_of(self.claimed.departure);
        let [shared, claimed] =
            [&self.shared, &self.claimed].map(|&Service { departure, visits, .. }| {
                move || visits.writers.conclude(|| departure.leave()).is_ok()
            });
        thread::scope(|scope| {
            // The job's cgroup may be at its limit of threads.
            let beside = thread::Builder::new().spawn_scoped(scope, shared);
            claimed() & beside.map_or_else(|_| shared(), |it| it.join().expect("a panic aborts"))
        })
    }

    fn serve(&self, events: &Receiver<Event>) -> Result<()> {
        let (shared, mut patience) = (self.shared.connection.device(), Duration::MAX);
        let (mut has_forced, mut first_refusal) = (false, None);
        loop {
            let sender = self.sender.clone();
            let Ok(event) = events.recv_timeout(patience) else {
                let asked = deputy_driver::now().instant;
                self.claimant().check(move |has_ended| _ = sender.send(Event::Checked { asked, has_ended }));
                patience = Duration::MAX;
                continue;
            };
            match event {
                Event::Grafted(device) => {
                    patience = if device? == shared { patience } else { CHECK_INTERVAL }
                }
                Event::Order(Some(Order::Claim(claim @ Claim { dir, force: true, .. }))) => {
                    has_forced = true;
                    let next = move |outcome| match outcome {
                        Ok(()) => Event::Order(Some(Order::Claim(Claim { force: false, ..claim }))),
                        Err(error) => Event::Claimed(claim, Err(error)),
                    };
                    self.claimant().force(Ino(dir), move |outcome| _ = sender.send(next(outcome)));
                }
                Event::Order(Some(Order::Claim(claim))) => {
                    self.claimant()
                        .find_expiry(Ino(claim.dir), move |it| _ = sender.send(Event::Found(claim, it)));
                }
                Event::Found(claim, earlier) => {
                    let (dir, expiry) = (Ino(claim.dir), claim.wish.expiry(self.path.file_name(), earlier?)?);
                    let terms =
                        (claim.limits.get(), claim.user.as_ref().map(User::as_caller).unwrap_or_default());
                    let done = move |it| _ = sender.send(Event::Claimed(claim, it));
                    self.claimant().claim(dir, &self.claimed.label, expiry, terms, done);
                }
                Event::Claimed(claim, Ok(Some(Hindrance::Writer(_))))
                    if has_forced
                        && first_refusal.get_or_insert_with(Instant::now).elapsed() < TIME_TO_YIELD =>
                {
                    thread::sleep(CHECK_INTERVAL / 2);
                    _ = sender.send(Event::Order(Some(Order::Claim(claim))));
                }
                Event::Claimed(_, Ok(Some(hindrance))) => bail!(hindrance),
                Event::Claimed(Claim { dir, .. }, outcome) => {
                    let path = outcome.map(|_| self.path.clone())?;
                    if self.claimed.mount.host().driver.counters().spared_trees > 0 {
                        warn!(
                            "this job cancels the --keep of a directory above or below its own, which now stays until it is removed"
                        );
                    }
                    self.shared.mount.cover(Ino(dir));
                    self.fence(Some(deputy_driver::now().instant + deputy_proto::Claim::TERM));
                    for &Service { mount, visits, worker, ref connection, .. } in
                        [&self.shared, &self.claimed].into_iter().filter(|it| it.hears_all)
                    {
                        become_side(mount, &visits.writers, control::side(connection.device(), worker, dir))?;
                    }
                    put_in_place(&self.claimed, self.own_claim(), &self.link, &sender, move |root| {
                        graft::cover(shared, root, &path, dir)
                    })?;
                }
                Event::Checked { asked, has_ended: false } => {
                    self.fence(Some(asked + deputy_proto::Claim::TERM));
                    patience = CHECK_INTERVAL;
                }
                Event::Checked { has_ended: true, .. } => {
                    self.fence(None);
                    error!("the job's claim on its directory has been ended by force");
                    link::send(&self.link, &News::Loss);
                    self.claimant().surrender();
                }
                Event::Loss => link::send(&self.link, &News::Loss),
                Event::Order(Some(Order::Leave)) => return Ok(()),
                Event::Order(None) => {
                    let find = || {
                        let mut own =
                            processes::with_mount([shared, self.claimed.connection.device()], self.name)?;
                        own.extend(processes::with_badge(|it| it.is_of(self.name))?);
                        Ok(processes::with_descendants(own, Some(getpid())))
                    };
                    return processes::kill_all(find, TIME_TO_DIE).context("cannot end the job's processes");
                }
                Event::Disconnected => bail!("the kernel has ended the job's mount"),
            }
        }
    }
}
