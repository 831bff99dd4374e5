//! A job's life as its keeper has it: the claim, the steps, and the verdict.
//!
//! The job's work is saved only once its last process has gone. Others on the worker may write until the daemon leaves, which saves again.

use std::ffi::OsString;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use deputy_cluster::ClusterId;
use rustix::fs::{Access, AtFlags, CWD, accessat};
use rustix::mount::MountFlags;
use rustix::process::Uid;
use serde::{Deserialize, Serialize};

use super::cache::{self, Cache, CacheOption};
use super::command::Launch;
use super::elsewhere::{Elsewhere, Inherited};
use super::graft::{find, inode};
use super::keep::{Keep, Wish};
use super::messages::{Claim, Mounted, News};
use super::public_mounts::PublicMounts;
use super::sandbox::{Sandbox, Sight};
use super::steps::{Description, Steps, identity_of_root};
use super::strays::Strays;
use super::supervisor::{Supervisor, say};
use super::user::User;
use super::workplace::{Destination, Workplace, enter, parent_if_empty};
use super::{listener, namespace};
use crate::control::bulk::paths::{either_form, with_present_root};
use crate::control::{self, Request};
use crate::kernel::{
    DeviceNumber, MountEntry, MountNamespace, MountTable, Purpose, choose_transport_after, request_syncfs,
};
use crate::limits::LimitArgs;
use crate::options::Options;
use crate::visits::JobName;
use crate::visits::notes::Interest;
use crate::workspaces::{Entry, Record, Start, Verdict, Worker, own_program};

const MAX_LOG_BYTES: usize = 16 << 10;
/// The machine's mount then goes on by itself.
const TIME_TO_END_CLAIM: Duration = Duration::from_secs(60);

#[derive(clap::Args, Serialize, Deserialize)]
pub struct JobOptions {
    /// The job's directory, on a mount. It is made if it is missing. Without root, it must be yours
    #[arg(value_parser = either_form::<OsString>())]
    pub(super) dir: OsString,
    /// Run the job's commands as this user, by name or number, who then owns a new DIR; for root
    #[arg(long)]
    user: Option<String>,
    #[command(flatten)]
    limits: LimitArgs,
    /// Have the cluster remove DIR this long after the job's end or eviction, as in 90min or 2h; `none` cancels that
    ///
    /// DIR must be missing, empty or kept already. Without this option, a DIR that is kept stays so, and its time begins anew.
    #[arg(long, value_name = "TIME", value_parser = Keep::parse)]
    keep: Option<Keep>,
    /// End another job's claim on DIR. If that job still runs, it fails; for root
    #[arg(long)]
    force: bool,
    /// Start DEST, a path below DIR, as a clone of the directory SRC. If the job succeeds, it replaces SRC in one step
    ///
    /// SRC is on the same mount, and may be missing. The job's user must have the right to replace it.
    #[arg(long, value_name = "SRC:DEST", value_parser = OsStringValueParser::new().try_map(CacheOption::parse))]
    pub(super) cache: Vec<CacheOption>,
}

impl JobOptions {
    /// For a caller without root's powers.
    pub(super) fn ensure_fit_for(&self, caller: Uid) -> Result<()> {
        ensure!(!self.force, "only root may end a claim");
        ensure!(self.user()?.is_none_or(|it| it.uid() == caller), "only root may name another user");
        Ok(())
    }

    fn user(&self) -> Result<Option<User>> {
        self.user
            .as_deref()
            .map(|name| User::find(name).with_context(|| format!("--user {name}")))
            .transpose()
    }
}

/// A user who starts a job without root.
pub(super) struct Guest {
    /// The directory that the user has opened.
    pub(super) ino: u64,
    pub(super) namespace: MountNamespace,
    pub(super) sandbox: Option<Sandbox>,
    /// Likewise for the directory that has each cache.
    pub(super) cache_parents: Vec<(u64, Option<Sight>)>,
}

pub(super) struct Plan {
    options: JobOptions,
    destination: Destination,
    pub(super) user: Option<User>,
    guest: Option<Guest>,
    /// The options of the machine's mount.
    pub(super) mount: Options,
}

impl Plan {
    pub(super) fn for_root(options: JobOptions) -> Result<Plan> {
        let user = options.user()?;
        let destination = Destination::find(options.dir.as_ref(), user.is_some());
        let destination = destination.with_context(|| options.dir.display().to_string())?;
        Plan::new(options, destination, user, None)
    }

    pub(super) fn for_guest(
        options: JobOptions,
        destination: Destination,
        user: User,
        guest: Guest,
    ) -> Result<Plan> {
        Plan::new(options, destination, Some(user), Some(guest))
    }

    fn new(
        options: JobOptions,
        destination: Destination,
        user: Option<User>,
        guest: Option<Guest>,
    ) -> Result<Plan> {
        cache::check_all(&options.cache)?;
        let (_, mount): (ClusterId, _) = control::ask(&destination.existing, &Request::ShowOptions)?;
        Ok(Plan { options, destination, user, guest, mount })
    }

    /// Call before any thread is started. If the job `must_be_finished`, its verdict is kept until somebody has asked for it.
    pub(super) fn open(
        self,
        inherited: &[BorrowedFd<'_>],
        must_be_finished: bool,
        logging: &[&str],
    ) -> Result<Workspace> {
        let Destination { dir, existing } = &self.destination;
        // A mount of an older version serves only `deputy run`.
        let worker = control::ask::<Worker>(existing, &Request::ShowWorker);
        let worker = if must_be_finished { Some(worker?) } else { worker.ok() };
        let home = MountEntry::of(existing)?.context("the machine's mount has gone")?;
        let table = MountTable::own()?;
        let is_read_only = table.walk(dir).is_some_and(|it| it.flags.contains(MountFlags::RDONLY));
        ensure!(!is_read_only, "{}: the file system is mounted read-only", self.options.dir.display());
        // The kernel never learns of a move above the top of a subdirectory's mount. A mount of an older build can't tell of one.
        let is_of_subdir = table.iter().all(|it| it.device != home.device || it.root != Path::new("/"));
        let present = (is_of_subdir && home.is_for(Purpose::Machine)).then(|| with_present_root(&home));
        let shown = present.and_then(Result::ok).map_or(home.root.clone(), |it| it.root);
        self.mount.environment.limits.grant().context("cannot take the limits of the machine's mount")?;
        let spelling =
            self.guest.is_none().then(|| std::path::absolute(&self.options.dir)).transpose()?.map(Into::into);
        let name = JobName::draw();
        name.assume()?;
        let declare = || {
            let interest = Interest::declare(name)?;
            self.user.iter().try_for_each(|user| interest.extend_to(user.uid())).map(|()| interest)
        };
        let interest = declare().context("cannot keep track of the job's work on other mounts")?;
        let (inherited, origin) = (Inherited::find(inherited)?, MountNamespace::own()?);
        let first_root = identity_of_root(find(CWD, "/".as_ref())?.as_fd())?;
        namespace::enter_new().context("cannot make a mount namespace, which takes root")?;
        std::env::set_current_dir("/")?;
        // Inside another job, that one's listener serves this mount too.
        if choose_transport_after(worker.and_then(|it| it.proven), true).deafness.is_some()
            && let Err(error) = listener::start()
        {
            say(format_args!("cannot install a seccomp filter for syncfs: {error}"));
        }
        let mut daemon = own_program();
        daemon.arg("job-mount").args(logging).arg(existing).arg(dir).arg(name.to_string()).arg(shown);
        // How it logs is for the job to say.
        let variables = self.mount.environment.variables.iter().cloned();
        daemon
            .env_clear()
            .envs(variables.filter(|(name, _)| !name.as_encoded_bytes().starts_with(b"DEPUTY_LOG")));
        let owner = self.user.as_ref().map_or(Uid::ROOT, User::uid);
        let strays = Arc::new(Strays::new(name, owner));
        let (mut supervisor, shared) = Supervisor::of_daemon(daemon, Arc::clone(&strays))?;

        let begin = || {
            let covered = match self.guest {
                Some(_) => enter(shared.device, CWD, dir)?,
                None => self.destination.make(shared.device, self.user.as_ref())?,
            };
            let caches = self.find_caches(shared)?;
            let (ino, claimed) = self.claim(covered.as_fd(), worker, &mut supervisor)?;
            self.guest
                .iter()
                .flat_map(|it| &it.sandbox)
                .try_for_each(Sandbox::ensure_nothing_is_uncovered)?;
            let workplace =
                self.destination.enter(covered, claimed.device, Elsewhere { job: name, inherited })?;
            caches.iter().try_for_each(|it| it.fill(workplace.dir()))?;
            let public_mounts = PublicMounts::new(workplace.dir().try_clone_to_owned()?, must_be_finished);
            let (user, mount) = (self.user.clone(), self.mount.clone());
            let job = Description { name, dir: dir.into(), ino, claimed, user, mount, worker, first_root };
            // Whoever finishes a `deputy run` from outside cuts its command short.
            let finish = supervisor.finisher();
            let steps = Steps::new(job, public_mounts, strays, move |has_failed| {
                finish(has_failed || !must_be_finished)
            });
            let Some(worker) = worker else { return Ok((workplace, caches, steps, None, false)) };
            let path = home.root.join(dir.strip_prefix(&home.mountpoint)?);
            let is_shown = claimed.hears_all && home.is_for(Purpose::Machine);
            if is_shown {
                let callers = self.guest.as_ref().map_or(&origin, |it| &it.namespace);
                steps
                    .public_mounts
                    .show(home.device, &path, callers)
                    .inspect_err(|_| steps.public_mounts.close())?;
            }
            let start = Start { path: path.into(), spelling, must_be_finished };
            let listen = || {
                let (entry, listener) = Record::of(worker.key, ino).enter(owner, &start)?;
                Arc::clone(&steps).serve(listener).map(|()| entry)
            };
            let entry = listen()
                .inspect_err(|_| steps.public_mounts.close())
                .context("cannot listen for the job's steps")?;
            anyhow::Ok((workplace, caches, steps, Some(entry), is_shown))
        };
        match begin() {
            Ok((workplace, caches, steps, entry, is_shown)) => Ok(Workspace {
                supervisor,
                name,
                dir: dir.into(),
                workplace: Arc::new(workplace),
                caches,
                guests_claim: steps.claim().filter(|_| self.guest.is_some()).map(|it| (home.device, it)),
                steps,
                entry,
                origin: Arc::new(origin),
                is_shown,
                must_be_finished,
                _interest: interest,
            }),
            Err(error) => {
                supervisor.dismiss_daemon();
                Err(error.context(self.options.dir.display().to_string()))
            }
        }
    }

    fn find_caches(&self, shared: Mounted) -> Result<Vec<Cache>> {
        let find = |(index, option)| {
            let cache = Cache::find(option, &self.destination.dir, shared.device, self.user.as_ref())?;
            let Some(guest) = &self.guest else { return Ok(cache) };
            let (ino, sight): &(u64, Option<Sight>) = &guest.cache_parents[index];
            ensure!(*ino == inode(cache.parent())?, "a cache's directory has been moved meanwhile");
            Ok(cache.seen_by(sight.as_ref().map(Sight::try_clone).transpose()?))
        };
        self.options.cache.iter().enumerate().map(find).collect()
    }

    /// Also returns the number of `dir`.
    fn claim(
        &self,
        dir: BorrowedFd<'_>,
        worker: Option<Worker>,
        supervisor: &mut Supervisor,
    ) -> Result<(u64, Mounted)> {
        let (ino, JobOptions { limits, keep, force, .. }) = (inode(dir)?, &self.options);
        ensure!(self.guest.as_ref().is_none_or(|it| it.ino == ino), "it has been moved meanwhile");
        ensure!(
            *force || !worker.map_or(Ok(false), |it| Record::of(it.key, ino).awaits_finish())?,
            "an earlier job there has ended, and awaits `deputy job finish`"
        );
        let user = self.user.clone().filter(|_| self.guest.is_some());
        if let (Some(user), Some(Keep::For(_))) = (&user, keep) {
            let parent = find(dir, Path::new(".."))?;
            let may_change =
                || Ok(accessat(&parent, ".", Access::WRITE_OK | Access::EXEC_OK, AtFlags::EACCESS)?);
            user.acting(may_change).context("--keep takes the right to remove it")?;
        }
        let empty_in = keep.map(|_| parent_if_empty(dir)).transpose()?.flatten();
        let on_behalf_of =
            self.user.as_ref().map(|it| it.uid().as_raw()).filter(|&it| user.is_none() && it != 0);
        let wish = Wish {
            keep: *keep,
            empty_in,
            user: user.as_ref().map_or(0, |it| it.uid().as_raw()),
            on_behalf_of,
        };
        Ok((ino, supervisor.claim(Claim { dir: ino, force: *force, wish, limits: *limits, user })?))
    }
}

pub(super) struct Workspace {
    supervisor: Supervisor,
    name: JobName,
    dir: OsString,
    workplace: Arc<Workplace>,
    caches: Vec<Cache>,
    steps: Arc<Steps>,
    entry: Option<Entry>,
    /// The mount namespace of which the job's is a copy.
    origin: Arc<MountNamespace>,
    /// For a job that a user has started: the device of the machine's mount, and the claim.
    guests_claim: Option<(DeviceNumber, deputy_proto::Volume)>,
    is_shown: bool,
    must_be_finished: bool,
    _interest: Interest,
}

impl Workspace {
    /// Returns when the command has ended, or must end, with its status.
    pub(super) fn run(&mut self, launch: Launch, grace: Option<Duration>) -> Result<u8> {
        self.supervisor.set_grace(grace);
        self.supervisor.run(launch.into_command(
            self.name,
            None,
            self.workplace.dir().try_clone_to_owned()?,
            &self.dir,
        ))
    }

    /// `stream` is to hear the verdict. Returns what finishes the job, given whether it has failed.
    pub(super) fn finisher(&self, stream: UnixStream) -> impl Fn(bool) + use<> {
        self.steps.add_finisher(stream);
        self.supervisor.finisher()
    }

    /// Nobody knows that the job has started, so nobody will ask for its verdict.
    pub(super) fn disown(&mut self) {
        self.must_be_finished = false;
    }

    /// Returns when the job must end, with whether it has failed.
    pub(super) fn await_finish(&mut self) -> bool {
        self.supervisor.await_finish()
    }

    pub(super) fn finish(self, has_failed: bool) -> Verdict {
        self.finish_with_log(has_failed, String::new)
    }

    /// `log` returns what the job's mount has said, unless that has gone to the job's standard error.
    pub(super) fn finish_with_log(mut self, has_failed: bool, log: impl FnOnce() -> String) -> Verdict {
        let (mut saved, mut unpublished, mut report) = (self.end_and_save(), None, Vec::new());
        if saved.is_ok() {
            self.steps.public_mounts.close();
            let has_failed = has_failed || self.supervisor.is_finished_as_failed();
            if !has_failed && !self.caches.is_empty() && self.supervisor.check_inner_jobs().is_ok() {
                saved = self.publish().map(|failure| unpublished = failure);
            }
        }
        if saved.is_err() {
            self.steps.close(&News::Loss);
            if self.supervisor.can_ask_daemon() {
                self.workplace.describe_losses(&mut report);
            }
            self.steps.await_end();
        }
        let has_saved_again = self.supervisor.dismiss_daemon();
        if let Some((device, claim)) = self.guests_claim.filter(|_| self.supervisor.has_daemon_been_killed())
        {
            // Its user could not, and so could not run the job again.
            let end = move || control::ask_within::<()>(device, &Request::EndClaim(claim), TIME_TO_END_CLAIM);
            self.supervisor
                .await_work(end, |_| false)
                .unwrap_or_else(|error| say(format_args!("the claim may stay: {error:#}")));
        }
        self.supervisor.await_messages();
        let outcome = saved.and_then(|()| self.supervisor.check_inner_jobs()).and_then(|()| {
            ensure!(
                has_saved_again || !self.is_shown,
                "the last changes in the job's directory are not known to be saved"
            );
            Ok(())
        });
        let loss = outcome.err().map(|it| format!("{it:#}"));
        let verdict = Verdict {
            loss,
            unpublished,
            log: shorten(log()) + &shorten(String::from_utf8_lossy(&report).into()),
        };
        self.entry.iter().for_each(|it| it.leave_verdict(&verdict));
        // Whoever has heard the verdict waits for the end of this process.
        if self.steps.announce(&verdict) || !self.must_be_finished {
            self.steps.public_mounts.close();
            self.entry.iter().for_each(Entry::remove);
        }
        verdict
    }

    /// Returns why a cache could not be. It fails if that is not saved.
    fn publish(&mut self) -> Result<Option<String>> {
        let (caches, workplace, job) =
            (std::mem::take(&mut self.caches), Arc::clone(&self.workplace), self.name);
        self.supervisor.save(move || {
            let failures = caches
                .iter()
                .enumerate()
                .filter_map(|(index, it)| it.publish(workplace.dir(), job, index).err());
            let failures = Vec::from_iter(failures.map(|it| format!("{it:#}")));
            request_syncfs(workplace.dir()).context("the job's caches are not saved")?;
            Ok((!failures.is_empty()).then(|| failures.join("; ")))
        })
    }

    fn end_and_save(&mut self) -> Result<()> {
        self.steps.close(if self.supervisor.check_fate().is_ok() { &News::End } else { &News::Loss });
        self.supervisor.end_processes()?;
        self.supervisor.hang_up();
        let (steps, workplace, origin) =
            (Arc::clone(&self.steps), Arc::clone(&self.workplace), Arc::clone(&self.origin));
        let save = move || {
            let machines = steps.public_mounts.namespaces();
            workplace.save(&Vec::from_iter(machines.iter().chain([&*origin])))
        };
        if self.steps.has_had_any() {
            let (steps, save) = (Arc::clone(&self.steps), save.clone());
            let (devices, daemon) = (self.workplace.devices(), self.supervisor.daemon());
            self.supervisor.save(move || {
                steps.ensure_ended(save)?;
                let killed = steps.has_lost_supervisor().then(|| steps.strays.kill_rest(devices, daemon));
                killed.unwrap_or(Ok(())).context("cannot find the job's processes")
            })?;
            // The steps may have started inner jobs until now.
            self.supervisor.end_processes()?;
        }
        self.supervisor.save(save)?;
        self.steps.check()
    }
}

/// A verdict must fit into a socket's buffer.
fn shorten(mut text: String) -> String {
    if text.len() > MAX_LOG_BYTES {
        text.truncate(text.floor_char_boundary(MAX_LOG_BYTES));
        text += "...\n";
    }
    text
}
