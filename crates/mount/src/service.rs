//! What the machine's mount and a job's have in common: a client core that serves a connection, not yet in any place.

use std::os::fd::AsFd;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use deputy_client::{CallId, Caller, Config, op};
use deputy_cluster::Cluster;
use deputy_driver::{Driver, MemoryLimit, Notice};
use deputy_net::{Credentials, Dialer, Role};
use deputy_packs::{DiskCacheSettings, Packs};
use deputy_proto::{CertificateName, Ino, cut_label};
use deputy_store::Store;
use tracing::{error, warn};

use crate::budget::Budget;
use crate::control::{self, Profile};
use crate::kernel::{
    Choice, Connection, OwnCalls, Purpose, Restrictions, Transport, choose_transport_after,
    hold_mount_namespace,
};
use crate::loss::ledger::Ledger;
use crate::metrics::Jobs;
use crate::new_servers;
use crate::options::Options;
use crate::shell::{Adapter, Departure, Linux, Mount};
use crate::task::Task;
use crate::view::View;
use crate::visits::Visits;
use crate::visits::notes::Notes;
use crate::workspaces::Worker;

/// The kernel uses only even numbers.
const FIRST_CALL: CallId = CallId(1);

/// What a mount is there for.
pub(crate) struct Setting {
    pub(crate) view: View,
    pub(crate) label: String,
    pub(crate) restrictions: Restrictions,
    /// Whether only a job's processes can reach it, if this is one of them. It is the same for all services of a process.
    pub(crate) is_secluded: bool,
    /// Whether programs will reach only a tree that it has claimed.
    pub(crate) is_claimed: bool,
    pub(crate) is_for_job: bool,
    /// For a job's, what the machine's mount has said of itself.
    pub(crate) worker: Option<Worker>,
    /// How many jobs it starts at a time for one user who is not root.
    pub(crate) jobs_per_user: usize,
    /// Called at each new loss, and when one can be accepted that could not be before. It must not wait.
    pub(crate) on_loss: Box<dyn Fn() + Send + Sync>,
}

impl Setting {
    fn advice_after_loss(&self) -> String {
        let path = self.view.mountpoint().display();
        match self.is_for_job {
            false => format!(", and changes and syncs fail until that is accepted: see `deputy loss {path}`"),
            true => String::new(),
        }
    }
}

/// Belongs to the thread that started it.
pub(crate) struct Service {
    pub(crate) mount: &'static Mount,
    pub(crate) departure: &'static Departure,
    pub(crate) ledger: &'static Ledger,
    pub(crate) visits: &'static Visits,
    pub(crate) connection: Connection,
    pub(crate) packs: Packs,
    pub(crate) jobs: &'static Jobs,
    /// Its [`Worker`]'s key.
    pub(crate) worker: u64,
    /// As its sessions have it.
    pub(crate) label: String,
    pub(crate) transport: Transport,
    /// Whether the kernel itself brings it everybody's `syncfs`.
    pub(crate) hears_all: bool,
    /// Whether every change is saved before it is answered.
    pub(crate) synchronous: bool,
    /// What the user should know.
    pub(crate) caveat: Option<String>,
}

impl Service {
    /// Waits for no server. `on_end` is called when the kernel ends the connection.
    pub(crate) fn start(
        options: &Options,
        cluster: &Cluster,
        setting: Setting,
        on_end: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> Result<Service> {
        ensure!(
            Task::can_be_found(),
            "/proc is missing or of another PID namespace, so callers can't be told apart"
        );
        hold_mount_namespace()?;
        let setting: &'static Setting = Box::leak(Box::new(setting));
        let path = setting.view.mountpoint();
        // A mount that can't make `syncfs` fail for good must have nothing unsaved. No request answers a store through a mapping.
        static CHOICE: OnceLock<Choice> = OnceLock::new();
        let &Choice { transport, ref deafness, needs_filter } = CHOICE.get_or_init(|| {
            choose_transport_after(setting.worker.and_then(|it| it.proven), setting.is_secluded)
        });
        // One that can't see calls could neither save a read into a mapping, nor keep a store from a thread that cuts its page.
        let sees_calls = Task::can_be_traced()?;
        let synchronous = options.sync || deafness.is_some();
        let allows_stores = deafness.is_none() && sees_calls;
        let deaf = deafness.as_ref().map(|why| {
            format!(
                "syncfs does not reach this mount, so it runs synchronously and refuses writable shared mappings; \
                 before Linux 6.18 only the jobs of `deputy run` delegate ({why})"
            )
        });
        let blind = (!sees_calls).then_some(
            "this mount can't read its callers' system calls and stacks, so it refuses shared mappings, even to read; \
             they take CAP_SYS_PTRACE, kernel.yama.ptrace_scope below 3, and no security module that forbids it",
        );
        let caveat =
            deaf.into_iter().chain(blind.map(str::to_owned)).reduce(|it, more| format!("{it}; {more}"));

        let ledger: &'static Ledger = Box::leak(Box::new(Ledger::new(cluster.id, setting.view.clone())?));
        let credentials = credentials(options, cluster)?;
        let limit = setting.is_for_job.then(MemoryLimit::own).flatten();
        let budget = Budget::new(options.cache_mib, limit.map(|it| it.bytes));
        let packs = packs(options, cluster, &credentials, &budget)?;
        let slot: &'static OnceLock<Mount> = Box::leak(Box::default());
        let notes = Notes::new(|| slot.wait().host().driver.counters().lost_locks);
        let visits = Visits::new(needs_filter, notes).context("cannot tell which job this mount runs in")?;
        let visits: &'static Visits = Box::leak(Box::new(visits));
        let label = full_label(&setting.label, &credentials);
        let driver = Driver::start(
            budget.apply_to(configure(options, cluster, label.clone(), synchronous)),
            dialer(options, cluster, &credentials)?,
            packs.clone(),
            move |notice| heed(slot, setting, ledger, visits, notice),
            |stakes| ledger.set_stakes(stakes),
        )?;
        if setting.is_for_job {
            // The session opens while the rest is set up.
            driver.call(FIRST_CALL, Caller::default(), op::GetAttr { ino: Ino::ROOT }, drop);
        }
        if !setting.restrictions.read_only {
            packs.show_a_token();
        }
        let host = Linux::new(driver, slot, path, allows_stores, sees_calls, setting.is_claimed)?;
        let mount = slot.get_or_init(|| Mount::new(host));

        let departure: &'static Departure = Box::leak(Box::new(Departure::new(mount, options.save_timeout)));
        let adapter = Adapter {
            fs: mount,
            departure,
            ledger,
            visits,
            has_xattrs: options.xattrs,
            is_synchronous: synchronous,
        };
        let purpose = match setting {
            Setting { is_claimed: true, .. } => Purpose::Claim,
            Setting { is_for_job: true, .. } => Purpose::Job,
            _ => Purpose::Machine,
        };
        let (connection, session) = Connection::open(transport, purpose, setting.restrictions, adapter)?;
        visits.notes.sign_as(connection.tag());
        let superblock = connection.superblock(session.as_fd().try_clone_to_owned()?);
        mount.host().connect(&session, OwnCalls::new(path.to_owned(), superblock))?;
        let hears_all = deafness.is_none() && !needs_filter;
        let own_key = || Worker::key_of(cluster.id, ledger.mountpoint());
        let worker = setting.worker.map_or_else(own_key, |it| it.key);
        let jobs: &'static Jobs = Box::leak(Box::default());
        let profile = Profile {
            jobs,
            worker: Worker { key: worker, proven: hears_all.then_some(transport) },
            jobs_per_user: setting.jobs_per_user,
            terms: terms(options, cluster, &setting.view, setting.restrictions),
            cluster: cluster.id,
            identity: Box::leak(control::identity::Identity::of(cluster).into()),
            options: options.made_absolute()?,
            is_for_job: setting.is_for_job,
        };
        control::serve(connection.device(), mount, ledger, visits, profile)?;
        if !options.no_follow
            && let Err(error) = mount.host().placement.start(mount.host().device().as_fd())
        {
            warn!(%error, "cannot follow programs to their cores, so each request will be slower");
        }
        thread::Builder::new().name("session".into()).spawn(move || on_end(session.run()))?;
        let proof = mount.host().own_calls().prove(connection.root());
        proof.context("cannot use open_by_handle_at, without which the kernel's caches could be stale")?;
        if setting.is_claimed {
            mount.host().own_calls().keep_anchor(connection.root())?;
            departure.before_end_of_claim(connection.aborter());
        }
        Ok(Service {
            mount,
            departure,
            ledger,
            visits,
            connection,
            packs,
            label,
            transport,
            jobs,
            worker,
            hears_all,
            synchronous,
            caveat,
        })
    }
}

pub(crate) fn default_label(path: &Path) -> String {
    format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), path.display())
}

/// What programs could tell two mounts apart by.
pub(crate) fn terms(options: &Options, cluster: &Cluster, view: &View, restrictions: Restrictions) -> String {
    let subdir = view.subdir().unwrap_or("".as_ref()).display();
    let switches =
        restrictions.options().into_iter().chain([("sync", options.sync), ("xattrs", options.xattrs)]);
    let given: String = switches.filter(|switch| switch.1).flat_map(|switch| [",", switch.0]).collect();
    format!("cluster={},subdir=/{subdir}{given}", cluster.id)
}

/// Brackets at its end always have the certificate, since a claim keeps only this.
fn full_label(label: &str, credentials: &Credentials) -> String {
    let label = cut_label(label);
    let number = label.ends_with(')').then(|| CertificateName::of_unnamed(credentials.principal()));
    label + &credentials.name().or(number.as_ref()).map(|name| name.suffix()).unwrap_or_default()
}

fn configure(options: &Options, cluster: &Cluster, label: String, synchronous: bool) -> Config {
    let config = Config {
        synchronous,
        has_kernel: true,
        closes_late: true,
        max_resident_bytes: cluster.small_write_bytes,
        ..Config::new(cluster.shards, cluster.server_ids(), label)
    };
    match options.hold_records.map(u32::from) {
        Some(held) => Config {
            batch_records: held,
            min_backlog_records: 2 * held,
            linger: Duration::from_secs(60),
            ..config
        },
        None => config,
    }
}

fn credentials(options: &Options, cluster: &Cluster) -> Result<Credentials> {
    let path = options.credentials.clone().unwrap_or(cluster.client_credentials());
    let credentials = Credentials::load(&path, cluster.identity())?;
    let role = credentials.role();
    ensure!(role == Role::Client, "{}: these credentials are for {role}, not a client", path.display());
    Ok(credentials)
}

/// A job's two services share the caches. That of its claim may never greet the first shard, whose era the disk cache needs.
fn packs(options: &Options, cluster: &Cluster, credentials: &Credentials, budget: &Budget) -> Result<Packs> {
    static PACKS: OnceLock<Packs> = OnceLock::new();
    if let Some(packs) = PACKS.get() {
        return Ok(packs.sibling(packs.store().clone()));
    }
    let store = Store::open_as(cluster, credentials)?;
    store.check_rights()?;
    let disk = options.disk_cache().map(|it| DiskCacheSettings { queue_bytes: budget.queue_bytes, ..it });
    let packs = Packs::with_disk_cache(store, budget.cache_bytes, disk);
    Ok(PACKS.get_or_init(|| packs).clone())
}

fn dialer(options: &Options, cluster: &Cluster, credentials: &Credentials) -> Result<Dialer> {
    let mut dialer = Dialer::new(credentials, new_servers::addresses(cluster), cluster.added_round_trip)?;
    dialer.follow(new_servers::watch(options.cluster.clone(), cluster)?);
    Ok(dialer)
}

fn heed(
    mount: &'static OnceLock<Mount>,
    setting: &Setting,
    ledger: &Ledger,
    visits: &Visits,
    notice: Notice,
) {
    let view = &setting.view;
    match notice {
        Notice::Purge(purge) => mount.wait().begin_purge(purge),
        Notice::PurgeOver { ino } => mount.wait().end_purge(ino),
        Notice::Resize(resize) => mount.wait().begin_resize(resize),
        Notice::CheckLock(check) => mount.wait().host().check_lock(*check),
        Notice::SaveSides(sides) => crate::shell::before_handover(mount.wait(), *sides),
        Notice::DescriptorFailed { ino } => {
            warn!(%ino, "another mount wrote a program while this one was silent; descriptors that run it fail");
        }
        Notice::Evicted { shard, loss } => match loss {
            None => warn!(%shard, "evicted; no change was lost"),
            Some(loss) => error!(
                %shard,
                lost_records = loss.changes,
                lost_locks = loss.locks,
                paths = ?Vec::from_iter(loss.paths.iter().map(|path| view.local_path(path))),
                "evicted; locks or unsaved changes are lost{}",
                setting.advice_after_loss()
            ),
        },
        Notice::Losses(losses) => {
            ledger.describe(&losses);
            if losses.is_open() {
                visits.notes.report_loss();
                (setting.on_loss)();
            }
        }
        Notice::Refused { server, refusal } => error!(%server, %refusal, "a server refused this mount"),
    }
}
