//! A server's own client. There is only one way to change the tree, so a server that has to does it as an ordinary client.

use std::sync::mpsc;
use std::time::Duration;

use deputy_client::{CallId, Caller, Config, FsError, Operation};
use deputy_driver::Driver;
use deputy_net::{Credentials, Dialer};

use crate::shared::Shared;

const GOODBYE_TIMEOUT: Duration = Duration::from_secs(2);

/// Its sessions end when it is dropped.
pub(crate) struct Errand(Driver);

impl Errand {
    /// `liveness/src/earshot.rs` must know the `purpose`, or it takes this client for a sign that mounts can be heard.
    pub(crate) fn start(shared: &Shared, purpose: &str) -> anyhow::Result<Errand> {
        let credentials = Credentials::load(&shared.client_credentials, shared.credentials.cluster())?;
        let addresses = shared.addresses();
        let (servers, label) =
            (addresses.keys().copied().collect(), format!("server-{}:{purpose}", shared.id));
        let config = Config::new(shared.first_shards, servers, label);
        let dialer = Dialer::new(&credentials, addresses, Duration::ZERO)?;
        Ok(Errand(Driver::start_in_server(config, dialer, shared.store.clone())?))
    }

    pub(crate) fn call<O: Operation>(&self, operation: O) -> Result<O::Output, FsError> {
        let (answer, answered) = mpsc::sync_channel(1);
        self.0.call(CallId(0), Caller::default(), operation, move |outcome| _ = answer.send(outcome));
        answered.recv().expect("every call is answered")
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        self.0.shut_down(GOODBYE_TIMEOUT);
    }
}
