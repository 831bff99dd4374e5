//! `deputy job exec`: one step of a job, which the caller's own process starts.
//!
//! What the command leaves running must stay below a supervisor until the job is finished. So the supervisor is a child, and the process
//! in front of it only passes on signals and the status.

use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use nix::unistd::{ForkResult, fork};
use rustix::fs::CWD;
use rustix::process::{Pid, PidfdFlags, Signal, WaitOptions, pidfd_open, setsid, waitpid};

use super::command::Launch;
use super::elsewhere::Inherited;
use super::finish::NO_JOB;
use super::graft::{find, inode};
use super::messages::{Admission, Request, Unsaved};
use super::supervisor::{FAILURE, Supervisor, forward_signals, say};
use super::user::is_privileged;
use super::whereabouts::Whereabouts;
use super::{inherited, listener, namespace};
use crate::kernel::{DeviceNumber, MountNamespace, choose_transport};
use crate::link;
use crate::visits::JobName;
use crate::workspaces::Record;

/// The keeper takes only short messages.
const MAX_REASON_CHARS: usize = 500;

/// Call before any thread is started. Returns the status to exit with.
#[allow(unsafe_code)]
pub(super) fn exec(dir: &Path, words: &[OsString]) -> Result<u8> {
    let inherited = inherited::descriptors()?;
    let (front, back) = UnixStream::pair()?;
    // SAFETY: this process has one thread.
    if let ForkResult::Parent { child } = unsafe { fork() }? {
        drop(back);
        let supervisor = Pid::from_raw(child.as_raw()).expect("it is a child's");
        forward_signals(supervisor)?;
        link::send(&front, &());
        let status = link::receive(&front)?.next();
        if status.is_none() {
            let ending = waitpid(Some(supervisor), WaitOptions::empty())?;
            return Ok(ending.and_then(|(_, it)| it.exit_status()).map_or(FAILURE, |it| it as u8));
        }
        return Ok(status.unwrap_or(FAILURE));
    }
    drop(front);
    // Until then a signal ends the front, and nothing starts.
    link::receive_with::<()>(&back).context("the step has been interrupted")?;
    let step = Whereabouts::of(dir).and_then(|it| Step::join(&it, words, &inherited));
    let step = step.with_context(|| dir.display().to_string())?;
    step.supervisor.heed_front(&back)?;
    let (mut step, status) = step.run(None)?;
    if !step.supervisor.must_end() && step.supervisor.has_processes()? {
        step.supervisor.hang_up();
        let status =
            step.save().map_or_else(|error| (say(format_args!("{error:#}")), FAILURE).1, |()| status);
        step.supervisor.outlive_front();
        let_go_of(&inherited)?;
        step.inherited = Arc::default();
        setsid()?;
        link::send(&back, &status);
        step.supervisor.await_processes()?;
    }
    step.end().map(|()| status)
}

/// Whoever reads the step's output waits for the last copy of its descriptor.
#[allow(unsafe_code)]
fn let_go_of(descriptors: &[BorrowedFd<'_>]) -> Result<()> {
    let nothing = File::options().read(true).write(true).open("/dev/null")?;
    for descriptor in descriptors {
        // SAFETY: the descriptor has no owner, and stays open.
        nix::Error::result(unsafe { libc::dup2(nothing.as_raw_fd(), descriptor.as_raw_fd()) })?;
    }
    Ok(())
}

/// Returns once the keeper has done that. If it has died, the job's daemon kills all processes.
fn tell(record: &Record, request: &Request, descriptors: &[BorrowedFd<'_>]) {
    if let Ok(Some(mut keeper)) = record.connect() {
        let _ = link::send_with(&keeper, request, descriptors).and_then(|()| keeper.read(&mut [0]));
    }
}

fn have_signalled(record: &Record, processes: &[Pid], signal: Signal) {
    for some in processes.chunks(link::MAX_DESCRIPTORS) {
        let open = Vec::from_iter(some.iter().filter_map(|&it| pidfd_open(it, PidfdFlags::empty()).ok()));
        tell(
            record,
            &Request::Signal { number: signal.as_raw() },
            &Vec::from_iter(open.iter().map(AsFd::as_fd)),
        );
    }
}

pub(super) struct Step {
    supervisor: Supervisor,
    keeper: UnixStream,
    record: Record,
    number: Option<u32>,
    inherited: Arc<Inherited>,
    /// Until the command has started.
    start: Option<(Launch, JobName, OwnedFd, OsString)>,
}

impl Step {
    /// Call before any thread is started.
    pub(super) fn join(
        job: &Whereabouts,
        words: &[OsString],
        descriptors: &[BorrowedFd<'_>],
    ) -> Result<Step> {
        let Some(keeper) = job.record.connect()? else {
            ensure!(job.record.exists(), NO_JOB);
            bail!("the job has ended; `deputy job finish` says whether it has lost work");
        };
        let (root, own) = (find(CWD, "/".as_ref())?, MountNamespace::own()?);
        let request = Request::Exec { is_privileged: is_privileged() };
        // A refusal may have come first.
        let _ = link::send_with(&keeper, &request, &[job.dir.as_fd(), root.as_fd(), own.0.as_fd()]);
        let (answer, namespaces): (Result<_, String>, _) =
            link::receive_with(&keeper).context("the job has ended")?;
        let Admission { name, step: number, dir, claimed, for_root } =
            answer.map_err(|refusal| anyhow!(refusal))?;
        let is_roots = for_root.is_some();
        let launch = match for_root {
            Some((user, options)) => Launch::for_root(words, user, &options, descriptors)?,
            None => Launch::for_user(words),
        };
        let inherited = Arc::new(Inherited::find(descriptors)?);
        let path = if namespaces.is_empty() { job.path()?.into() } else { dir };
        namespace::enter(&namespaces).context("cannot enter the job's mount namespace")?;
        std::env::set_current_dir("/")?;
        let dir = find(CWD, path.as_ref()).with_context(|| path.display().to_string())?;
        ensure!(
            DeviceNumber::of_file(dir.as_fd())? == claimed.device && inode(dir.as_fd())? == job.ino,
            "the job's directory is no longer at {}",
            path.display()
        );
        // The job's mount takes whatever is below a process with its name to have a filter.
        if !claimed.hears_all
            && !name.is_inherited()
            && let Err(error) = listener::start()
            && !(is_roots && choose_transport(true).deafness.is_none())
        {
            ensure!(claimed.is_deaf, "cannot install a seccomp filter for syncfs: {error}");
        }
        name.assume()?;
        let [record, its_record] = [(); 2].map(|()| job.record.clone());
        let supervisor =
            Supervisor::of_step(&keeper, Box::new(move |them, it| have_signalled(&its_record, them, it)))?;
        Ok(Step { supervisor, keeper, record, number, inherited, start: Some((launch, name, dir, path)) })
    }

    /// Returns when the command has ended, or must end, with its status.
    pub(super) fn run(mut self, grace: Option<Duration>) -> Result<(Step, u8)> {
        self.supervisor.set_grace(grace);
        let (launch, name, dir, path) = self.start.take().expect("a step runs once");
        let status = self.supervisor.run(launch.into_command(name, self.number, dir, &path))?;
        Ok((self, status))
    }

    /// Call before the job's last processes are signalled, which may have inner jobs end.
    pub(super) fn announce_end_of_job(&self) {
        tell(&self.record, &Request::AdoptInnerJobs, &[]);
    }

    /// Ends what is left running.
    pub(super) fn end(&mut self) -> Result<()> {
        self.supervisor.end_processes()?;
        self.supervisor.hang_up();
        let saved =
            self.save().and_then(|()| self.supervisor.check_inner_jobs().inspect_err(|it| self.report(it)));
        // Otherwise the keeper looks for them.
        if self.supervisor.has_processes().is_ok_and(|has| !has) {
            link::send(&self.keeper, &None::<Unsaved>);
        }
        saved
    }

    /// The keeper saves all but what has been written through the step's descriptors.
    fn save(&mut self) -> Result<()> {
        let inherited = Arc::clone(&self.inherited);
        let saved = match inherited.is_empty() {
            true => self.supervisor.check_fate(),
            false => self.supervisor.save(move || inherited.save()),
        };
        self.supervisor.await_messages();
        saved.inspect_err(|it| self.report(it))
    }

    fn report(&self, failure: &anyhow::Error) {
        link::send(&self.keeper, &Unsaved(format!("{failure:#}").chars().take(MAX_REASON_CHARS).collect()));
    }

    /// Tells the keeper that the step is over, and then does `work` unless a signal interrupts that.
    pub(super) fn leave_and<T: Send + 'static>(
        mut self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        // It may have died.
        let _ = self.keeper.shutdown(Shutdown::Write);
        let outcome = self.supervisor.await_work(work, |_| false);
        self.supervisor.await_messages();
        outcome
    }
}
