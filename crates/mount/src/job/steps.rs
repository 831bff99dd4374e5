//! The keeper's end of a job's socket. It admits steps, ends them, and answers those who finish the job.
//!
//! It trusts only the socket's credentials and the descriptors that it is sent.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::{Condvar, Mutex};
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::process::{Pid, PidfdFlags, Signal, getpid, pidfd_open, pidfd_send_signal};

use super::messages::{Admission, Mounted, News, Request, Unsaved};
use super::public_mounts::PublicMounts;
use super::strays::Strays;
use super::user::User;
use super::{namespace, processes};
use crate::control::bulk::daemon::Shown;
use crate::kernel::{DeviceNumber, Inside, MountNamespace, Peer, Purpose};
use crate::options::Options;
use crate::task::Task;
use crate::visits::JobName;
use crate::workspaces::{Record, Verdict, Worker};
use crate::{control, link};

/// The connections that the job's user may have at a time. Root's are not counted.
const MAX_CONNECTIONS: usize = 256;
/// How long a command has to send its request, and to take a message.
const TURN: Duration = Duration::from_secs(30);
/// For a message from the job's user.
const MAX_MESSAGE_BYTES: usize = 4 << 10;
/// A step that takes longer to end is waiting for the servers, or is stuck.
const TIME_TO_END: Duration = Duration::from_secs(10);

/// What a step needs to know of its job.
pub(super) struct Description {
    pub(super) name: JobName,
    pub(super) dir: std::ffi::OsString,
    pub(super) ino: u64,
    pub(super) claimed: Mounted,
    pub(super) user: Option<User>,
    pub(super) mount: Options,
    pub(super) worker: Option<Worker>,
    /// The root directory of whoever has made the job's mount namespace.
    pub(super) first_root: (u64, u64),
}

pub(super) struct Steps {
    job: Description,
    pub(super) public_mounts: PublicMounts,
    pub(super) strays: Arc<Strays>,
    /// It is told whether the job has failed.
    on_finish: Box<dyn Fn(bool) + Send + Sync>,
    state: Mutex<State>,
    has_left: Condvar,
}

#[derive(Default)]
struct State {
    /// Each with a descriptor of its supervisor's process.
    running: Vec<(Arc<UnixStream>, Option<OwnedFd>)>,
    finishers: Vec<UnixStream>,
    connections: usize,
    /// How many steps have come.
    count: u32,
    /// Whether a step's supervisor has gone before its processes.
    has_lost_supervisor: bool,
    is_closed: bool,
    failure: Option<String>,
}

impl Steps {
    pub(super) fn new(
        job: Description,
        public_mounts: PublicMounts,
        strays: Arc<Strays>,
        on_finish: impl Fn(bool) + Send + Sync + 'static,
    ) -> Arc<Steps> {
        let (state, has_left) = Default::default();
        Arc::new(Steps { job, public_mounts, strays, on_finish: Box::new(on_finish), state, has_left })
    }

    pub(super) fn serve(self: Arc<Steps>, listener: UnixListener) -> Result<()> {
        let listen = move || {
            loop {
                match listener.accept() {
                    Ok((stream, _)) => _ = Arc::clone(&self).receive(stream),
                    Err(_) => thread::sleep(Duration::from_secs(1)),
                }
            }
        };
        Ok(thread::Builder::new().name("steps".into()).spawn(listen).map(drop)?)
    }

    fn receive(self: Arc<Steps>, stream: UnixStream) -> Result<()> {
        let peer = Peer::of(&stream)?;
        stream.set_write_timeout(Some(TURN))?;
        let counts = usize::from(!peer.uid.is_root());
        let check = |state: &State| {
            let is_user = self.job.user.as_ref().is_some_and(|it| it.uid() == peer.uid);
            ensure!(peer.uid.is_root() || is_user, Record::NOT_YOURS);
            ensure!(
                peer.uid.is_root() || state.connections + state.finishers.len() < MAX_CONNECTIONS,
                "the job has {MAX_CONNECTIONS} steps already"
            );
            Ok(())
        };
        let mut state = self.state.lock();
        check(&state).inspect_err(|refusal| refuse(&stream, refusal))?;
        let steps = Arc::clone(&self);
        thread::Builder::new().name("step".into()).spawn(move || {
            // The caller has gone.
            let _ = steps.converse(stream, peer);
            steps.state.lock().connections -= counts;
        })?;
        state.connections += counts;
        Ok(())
    }

    fn converse(&self, stream: UnixStream, peer: Peer) -> Result<()> {
        let (is_privileged, descriptors) =
            match link::receive_from_user(&stream, MAX_MESSAGE_BYTES, Some(TURN))? {
                (Request::Exec { is_privileged }, descriptors) => {
                    (is_privileged && peer.uid.is_root(), descriptors)
                }
                (Request::Finish { has_failed }, _) => {
                    self.add_finisher(stream);
                    (self.on_finish)(has_failed);
                    return Ok(());
                }
                (Request::Signal { number }, processes) => return self.signal_for(peer, &processes, number),
                (Request::AdoptInnerJobs, _) => {
                    self.note_failure(
                        self.strays.inner_jobs().err().map(|it| format!("inner jobs can't be found: {it}")),
                    );
                    return Ok(());
                }
            };
        let way_in = match is_privileged {
            true => MountNamespace::own().map(|it| vec![it.0]).map_err(Into::into),
            false => self.way_in_for_user(descriptors, peer),
        };
        let namespaces = way_in.inspect_err(|refusal| refuse(&stream, refusal))?;
        let Description { name, dir, claimed, user, mount, .. } = &self.job;
        let for_root = is_privileged.then(|| (user.clone(), mount.clone()));
        let step = {
            let count = &mut self.state.lock().count;
            *count = count.saturating_add(1);
            *count
        };
        let admission =
            Admission { name: *name, step: Some(step), dir: dir.clone(), claimed: *claimed, for_root };
        let open = |process: Pid| {
            let descriptor = pidfd_open(process, PidfdFlags::empty()).ok()?;
            // Its id may be another user's by now.
            let user = Task(process.as_raw_pid().cast_unsigned()).belonging()?.user;
            (user == peer.uid.as_raw()).then_some(descriptor)
        };
        let (stream, process) = (Arc::new(stream), peer.pid.and_then(open));
        {
            // No news may come before the admission.
            let mut state = self.state.lock();
            if state.is_closed {
                refuse(&stream, &"the job is being finished, or has lost work");
                return Ok(());
            }
            link::send_with(
                &stream,
                &Ok::<_, String>(admission),
                &Vec::from_iter(namespaces.iter().map(AsFd::as_fd)),
            )?;
            state.running.push((Arc::clone(&stream), process));
        }
        drop(namespaces);
        let mut has_processes = true;
        while let Ok((message, _)) = link::receive_from_user(&stream, MAX_MESSAGE_BYTES, None) {
            has_processes &= Option::is_some(&message);
            self.note_failure(message.map(|Unsaved(why)| why.replace(char::is_control, "?")));
        }
        if has_processes {
            self.note_failure(
                self.strays.kill_step(step).err().map(|it| format!("processes can't be found: {it}")),
            );
        }
        let mut state = self.state.lock();
        state.running.retain(|(it, _)| !Arc::ptr_eq(it, &stream));
        state.has_lost_supervisor |= has_processes;
        self.has_left.notify_all();
        Ok(())
    }

    fn note_failure(&self, why: Option<String>) {
        let failure = &mut self.state.lock().failure;
        *failure = failure.take().or(why);
    }

    /// Only the job's user and root get this far, and only for what is below a step's supervisor.
    fn signal_for(&self, peer: Peer, processes: &[OwnedFd], number: i32) -> Result<()> {
        let signal = Signal::from_named_raw(number).context("there is no such signal")?;
        let supervisor = peer.pid.context("the step is in another PID namespace")?;
        let is_its =
            |(_, it): &(_, Option<OwnedFd>)| it.as_ref().and_then(processes::id_of) == Some(supervisor);
        ensure!(self.state.lock().running.iter().any(is_its), "it supervises no step");
        let below = processes::with_descendants(processes::children(supervisor)?, None).processes;
        for process in
            processes.iter().filter(|it| processes::id_of(it).is_some_and(|id| below.contains(&id)))
        {
            // It may have ended.
            let _ = pidfd_send_signal(process, signal);
        }
        Ok(())
    }

    /// The namespaces that it is to enter. It needs none if it can be shown the job's directory where it is.
    fn way_in_for_user(&self, descriptors: Vec<OwnedFd>, peer: Peer) -> Result<Vec<OwnedFd>> {
        let Ok([dir, root, callers]) = <[OwnedFd; 3]>::try_from(descriptors) else {
            bail!("it has come without a directory")
        };
        if DeviceNumber::of_file(dir.as_fd())? == self.job.claimed.device {
            return Ok(Vec::new());
        }
        if self.job.claimed.hears_all {
            let callers = MountNamespace(callers);
            let Shown { ino, mount, path } = Shown::by(dir, &callers.visit(Inside::table)?, getpid())?;
            let worker = || control::ask_device::<Worker>(mount.device, &control::Request::ShowWorker).ok();
            let is_ours = ino.0 == self.job.ino
                && mount.is_for(Purpose::Machine)
                && worker().zip(self.job.worker).is_some_and(|(its, ours)| its.key == ours.key);
            if let Some(path) = path.filter(|_| is_ours) {
                self.public_mounts.show(mount.device, &path, &callers)?;
                let table = callers.visit(Inside::table)?;
                if table.iter().any(|it| it.parent == mount.id && it.device == self.job.claimed.device) {
                    return Ok(Vec::new());
                }
            }
        }
        // It could otherwise leave a sandbox.
        ensure!(
            identity_of_root(root.as_fd())? == self.job.first_root,
            "the job's directory can't be shown in this mount namespace; run the step in the one that the job was started from, or as root"
        );
        let user = self
            .job
            .user
            .as_ref()
            .filter(|it| it.uid() == peer.uid)
            .context("the step takes the machine's root")?;
        Ok(namespace::copy_for(&user.with_group(peer.gid))
            .context("a step can't be run without root here")?
            .into())
    }

    pub(super) fn add_finisher(&self, stream: UnixStream) {
        self.state.lock().finishers.push(stream);
    }

    /// No further step is admitted. `news` says whether those that run get time to end.
    pub(super) fn close(&self, news: &News) {
        let mut state = self.state.lock();
        state.is_closed = true;
        for (stream, process) in &state.running {
            link::send(stream, news);
            process.iter().for_each(|it| _ = pidfd_send_signal(it, Signal::CONT));
        }
    }

    /// Returns whether all have ended in time.
    pub(super) fn await_end(&self) -> bool {
        !self
            .has_left
            .wait_while_for(&mut self.state.lock(), |it| !it.running.is_empty(), TIME_TO_END)
            .timed_out()
    }

    /// Waits for the steps to end. One that is slow may be waiting for the servers, as `save` does.
    pub(super) fn ensure_ended(&self, save: impl Fn() -> Result<()>) -> Result<()> {
        if !self.await_end() {
            save()?;
            ensure!(
                (0..3).any(|_| self.await_end()),
                "a step has not ended, so its work is not known to be saved"
            );
        }
        Ok(())
    }

    pub(super) fn claim(&self) -> Option<deputy_proto::Volume> {
        self.job.claimed.claim
    }

    pub(super) fn has_had_any(&self) -> bool {
        self.state.lock().count > 0
    }

    pub(super) fn has_lost_supervisor(&self) -> bool {
        self.state.lock().has_lost_supervisor
    }

    pub(super) fn check(&self) -> Result<()> {
        self.state.lock().failure.take().map_or(Ok(()), |why| bail!("in one of the job's steps, {why}"))
    }

    /// Returns whether anybody was still there. It waits for nobody, and their streams end with this process.
    pub(super) fn announce(&self, verdict: &Verdict) -> bool {
        let tell = |stream: &&UnixStream| {
            stream
                .set_nonblocking(true)
                .and_then(|()| link::send_with(stream, &Ok::<_, String>(verdict), &[]))
                .is_ok()
        };
        self.state.lock().finishers.iter().filter(tell).count() > 0
    }
}

fn refuse(stream: &UnixStream, refusal: &dyn std::fmt::Display) {
    link::send(stream, &Err::<(), _>(format!("{refusal:#}")));
}

/// A directory's mount and inode.
pub(super) fn identity_of_root(root: BorrowedFd<'_>) -> Result<(u64, u64)> {
    let stat = statx(
        root,
        "",
        AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC,
        StatxFlags::INO | StatxFlags::MNT_ID,
    )?;
    Ok((stat.stx_mnt_id, stat.stx_ino))
}
