//! The mount's end of the control socket. Anybody may connect, so no command waits for another.

use std::fs::{self, Permissions};
use std::io::{IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use deputy_client::{CallId, Caller, FsError, LossId, Operation, op};
use deputy_cluster::ClusterId;
use deputy_proto::{Expiry, Ino, Name, Place};
use parking_lot::Mutex;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Uid, geteuid};
use rustix::thread::gettid;
use serde_json::{Value, to_value};
use tracing::{debug, warn};

use super::bulk::daemon::Site;
use super::identity::Identity;
use super::{Request, SOCKETS, socket_of};
use crate::kernel::{DeviceNumber, Peer};
use crate::link;
use crate::loss::ledger::Ledger;
use crate::loss::report::LossReport;
use crate::metrics::Jobs;
use crate::options::Options;
use crate::shell::{Mount, save_for_other_side};
use crate::visits::Visits;
use crate::workspaces::{Record, Worker, Workspaces, guard, seclude_for};

/// A user may be in thousands of groups.
const MAX_REQUEST_BYTES: usize = 32 << 10;
/// How long a command has to send its request, and to take the reply.
const TURN: Duration = Duration::from_secs(2);
/// The connections that one user may have at a time, and all together. Root's and the owner's are not counted.
const MAX_OF_ONE_GUEST: usize = 32;
const MAX_OF_ALL_GUESTS: usize = 256;

/// How the mount was started.
pub(crate) struct Profile {
    pub(crate) terms: String,
    pub(crate) cluster: ClusterId,
    pub(crate) identity: &'static Identity,
    pub(crate) options: Options,
    pub(crate) is_for_job: bool,
    pub(crate) worker: Worker,
    pub(crate) jobs_per_user: usize,
    pub(crate) jobs: &'static Jobs,
}

struct Responder {
    site: Site,
    ledger: &'static Ledger,
    profile: Profile,
    /// Whose the counted connections are.
    guests: Mutex<Vec<Uid>>,
    workspaces: Workspaces,
}

/// The socket is left behind at the end, since another mount may have the device's number by then.
pub(crate) fn serve(
    device: DeviceNumber,
    mount: &'static Mount,
    ledger: &'static Ledger,
    visits: &'static Visits,
    profile: Profile,
) -> Result<()> {
    let socket = socket_of(device);
    let listener = listen(&socket).with_context(|| format!("cannot listen at {}", socket.display()))?;
    let site = Site { mount, ledger, visits, device, cluster: profile.identity };
    let (guests, workspaces) = Default::default();
    let responder = Arc::new(Responder { site, ledger, profile, guests, workspaces });
    thread::Builder::new().name("control".into()).spawn(move || {
        loop {
            match listener.accept() {
                Ok((stream, _)) => responder
                    .admit(stream)
                    .unwrap_or_else(|error| debug!(%error, "a command was turned away")),
                Err(_) => thread::sleep(TURN),
            }
        }
    })?;
    Ok(())
}

fn listen(socket: &Path) -> Result<UnixListener> {
    fs::create_dir_all(SOCKETS)?;
    fs::set_permissions(SOCKETS, Permissions::from_mode(0o755))?;
    let _ = fs::remove_file(socket);
    let listener = UnixListener::bind(socket)?;
    fs::set_permissions(socket, Permissions::from_mode(0o666))?;
    Ok(listener)
}

impl Responder {
    fn admit(self: &Arc<Responder>, stream: UnixStream) -> Result<()> {
        let uid = Peer::of(&stream)?.uid;
        let is_owner = uid.is_root() || uid == geteuid();
        if !is_owner {
            let mut guests = self.guests.lock();
            let own = guests.iter().filter(|&&guest| guest == uid).count();
            ensure!(own < MAX_OF_ONE_GUEST && guests.len() < MAX_OF_ALL_GUESTS, "too many connections");
            guests.push(uid);
        }
        let responder = Arc::clone(self);
        let started = thread::Builder::new().name("command".into()).spawn(move || {
            responder
                .converse(&stream, uid, is_owner)
                .unwrap_or_else(|error| debug!(%error, "a command left"));
            responder.see_off(uid);
        });
        Ok(started.map(drop).inspect_err(|_| self.see_off(uid))?)
    }

    fn see_off(&self, uid: Uid) {
        let mut guests = self.guests.lock();
        if let Some(index) = guests.iter().position(|&guest| guest == uid) {
            guests.swap_remove(index);
        }
    }

    fn converse(&self, mut stream: &UnixStream, uid: Uid, is_owner: bool) -> Result<()> {
        stream.set_read_timeout(Some(TURN))?;
        stream.set_write_timeout(Some(TURN))?;
        // A request is sent in one piece.
        let mut request = [0; MAX_REQUEST_BYTES];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut rights = RecvAncillaryBuffer::new(&mut space);
        let len =
            recvmsg(stream, &mut [IoSliceMut::new(&mut request)], &mut rights, RecvFlags::CMSG_CLOEXEC)?
                .bytes;
        let reply = match (serde_json::from_slice(&request[..len]), rights.drain().next()) {
            (Ok(Request::Bulk(order)), Some(RecvAncillaryMessage::ScmRights(descriptors))) => {
                return self.site.obey(order, None, descriptors.collect(), stream);
            }
            (Ok(Request::BulkFor(user, order)), Some(RecvAncillaryMessage::ScmRights(descriptors))) => {
                return self.site.obey(order, Some(user), descriptors.collect(), stream);
            }
            (Ok(Request::StartJob), _) => {
                if let Err(refusal) = self.start_job(stream, uid) {
                    link::send(stream, &Err::<(), _>(format!("{refusal:#}")));
                }
                return Ok(());
            }
            (Ok(Request::WatchJob { dir, must_be_finished }), _) if is_owner => {
                return self.workspaces.watch(stream, (self.profile.worker.key, dir), must_be_finished);
            }
            (Ok(Request::Seclude), _) if is_owner => return seclude_for(stream),
            (Ok(Request::GuardJob { connections }), _) if is_owner => return guard(stream, connections),
            (Ok(Request::HearOfLoss { dir }), _) => {
                let process = Peer::of(stream)?
                    .pid
                    .context("the mount cannot see the command")?
                    .as_raw_pid()
                    .cast_unsigned();
                self.site.visits.writers.hear_of_loss(dir, process).map(Value::from).map_err(Into::into)
            }
            (Ok(Request::CountJob), _) if is_owner => return Ok(self.profile.jobs.count(stream)?),
            (request, _) => request
                .context("the mount does not know this request")
                .and_then(|it| self.answer(it, uid, is_owner)),
        };
        Ok(stream.write_all(&serde_json::to_vec(&reply.map_err(|error| format!("{error:#}")))?)?)
    }

    fn start_job(&self, stream: &UnixStream, user: Uid) -> Result<()> {
        ensure!(!self.profile.is_for_job, "on a job's own mount, only root can start another job");
        self.workspaces.start_keeper(stream, user, self.ledger.mountpoint(), self.profile.jobs_per_user)
    }

    fn answer(&self, request: Request, uid: Uid, is_owner: bool) -> Result<Value> {
        match request {
            Request::StartJob
            | Request::WatchJob { .. }
            | Request::Seclude
            | Request::CountJob
            | Request::HearOfLoss { .. }
            | Request::GuardJob { .. } => {
                bail!("only root or the mount's owner may keep a job")
            }
            Request::Save => {
                ensure!(is_owner, "only root or the mount's owner may have it save");
                // A mount that is leaving takes no more requests, but its client core still saves.
                let save = || save_for_other_side(self.site.mount).or_else(|_| self.call(op::SyncAll {}));
                Ok(to_value(self.site.visits.writers.settle(save)?)?)
            }
            Request::EndClaim(volume) => {
                ensure!(is_owner, "only root or the mount's owner may end a claim");
                Ok(to_value(self.call(op::EndClaimOf { volume })?)?)
            }
            Request::ShowWorker => Ok(to_value(self.profile.worker)?),
            Request::FindJob { path } => {
                Ok(to_value(Record::started_at(self.profile.worker.key, &path, uid)?.map(|it| it.dir))?)
            }
            Request::FinishJob { dir } => {
                let verdict = Record::of(self.profile.worker.key, dir).take_verdict(uid)?;
                Ok(to_value(verdict.inspect(|_| self.workspaces.forget(dir)))?)
            }
            Request::Bulk(_) | Request::BulkFor(..) => bail!("it has come without a directory"),
            Request::Expire { dir, parent, name, keep, user } => {
                ensure!(is_owner, "only root or the mount's owner may have a tree removed later");
                let place =
                    Place { dir: Ino(parent), name: Name::new(&name).context("no file can have that name")? };
                let expiry = Box::new(Expiry::new(place, keep, user));
                let caller = Caller { may_have_mounts: true, ..Caller::default() };
                Ok(to_value(self.call_as(caller, op::SetExpiry { dir: Ino(dir), expiry })?)?)
            }
            Request::ShowLoss => Ok(to_value(self.show_loss(is_owner))?),
            Request::ShowTerms => Ok(to_value(&self.profile.terms)?),
            Request::ShowIdentity => Ok(to_value(self.profile.identity)?),
            Request::IsForJob => Ok(self.profile.is_for_job.into()),
            Request::ShowOptions => {
                ensure!(is_owner, "only root or the mount's owner may see its options");
                Ok(to_value((self.profile.cluster, &self.profile.options))?)
            }
            Request::AcceptLoss { seen } => {
                ensure!(is_owner, "only root or the mount's owner may accept a loss");
                ensure!(!self.profile.is_for_job, "a job's loss cannot be accepted; it ends the job");
                if self.call(op::AcceptLoss { seen: LossId(seen) }).is_err() {
                    bail!("more has been lost since, or is about to be; nothing is accepted, so look again");
                }
                warn!(through = seen, "the loss has been accepted");
                Ok(Value::Null)
            }
        }
    }

    fn show_loss(&self, with_paths: bool) -> LossReport {
        let mut report = self.ledger.report(&self.call(op::ShowLoss {}).expect("it cannot fail"));
        if !with_paths {
            report.losses.iter_mut().for_each(|loss| loss.paths.clear());
        }
        report
    }

    fn call<O: Operation>(&self, call: O) -> Result<O::Output, FsError> {
        self.call_as(Caller::default(), call)
    }

    fn call_as<O: Operation>(&self, caller: Caller, call: O) -> Result<O::Output, FsError> {
        let (sender, receiver) = mpsc::sync_channel(1);
        // The kernel's numbers are lower, and each command has a thread.
        let id = CallId(1 << 60 | u64::from(gettid().as_raw_pid().cast_unsigned()));
        self.site.mount.host().driver.call(id, caller, call, move |outcome| drop(sender.send(outcome)));
        receiver.recv().expect("every call is answered")
    }
}
