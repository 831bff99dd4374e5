//! The mount's end of the control socket. It serves one command at a time.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use deputy_client::{CallId, Caller, FsError, LossId, Operation, op};
use deputy_driver::Driver;
use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;
use serde_json::{Value, to_value};
use tracing::{debug, warn};

use super::{Request, SOCKETS, socket_of};
use crate::kernel::DeviceNumber;
use crate::loss::ledger::Ledger;
use crate::loss::report::LossReport;

/// The kernel numbers its requests from 2, and leaving uses 0.
const OWN_CALL: CallId = CallId(1);
const MAX_REQUEST_BYTES: usize = 256;
/// For how long one command may keep the next waiting.
const TURN: Duration = Duration::from_secs(2);

struct Server {
    driver: Driver,
    ledger: &'static Ledger,
}

/// The socket is left behind at the end, since another mount may have the device's number by then.
pub(crate) fn serve(device: DeviceNumber, driver: Driver, ledger: &'static Ledger) -> Result<()> {
    let socket = socket_of(device);
    let listener = listen(&socket).with_context(|| format!("cannot listen at {}", socket.display()))?;
    let server = Server { driver, ledger };
    thread::Builder::new().name("control".into()).spawn(move || {
        loop {
            match listener.accept() {
                Ok((stream, _)) => {
                    server.converse(&stream).unwrap_or_else(|error| debug!(%error, "a command left"))
                }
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

impl Server {
    fn converse(&self, mut stream: &UnixStream) -> Result<()> {
        stream.set_read_timeout(Some(TURN))?;
        stream.set_write_timeout(Some(TURN))?;
        // A request is sent in one piece.
        let mut request = [0; MAX_REQUEST_BYTES];
        let len = stream.read(&mut request)?;
        let uid = socket_peercred(stream)?.uid;
        let reply = self.answer(&request[..len], uid.is_root() || uid == geteuid());
        Ok(stream.write_all(&serde_json::to_vec(&reply.map_err(|error| format!("{error:#}")))?)?)
    }

    fn answer(&self, request: &[u8], is_owner: bool) -> Result<Value> {
        match serde_json::from_slice(request).context("the mount does not know this request")? {
            Request::ShowLoss => Ok(to_value(self.show_loss(is_owner))?),
            Request::AcceptLoss { seen } => {
                ensure!(is_owner, "only root or the mount's owner may accept a loss");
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

    /// For calls that never wait.
    fn call<O: Operation>(&self, call: O) -> Result<O::Output, FsError> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.driver.call(OWN_CALL, Caller::default(), call, move |outcome| drop(sender.send(outcome)));
        receiver.recv().expect("every call is answered")
    }
}
