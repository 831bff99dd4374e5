//! A server's own client. There is only one way to change the tree, so a server that has to does it as an ordinary client.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use deputy_client::{CallId, Caller, Config, FsError, Operation};
use deputy_driver::Driver;
use deputy_net::{Credentials, Dialer};
use futures_channel::oneshot;

use crate::shared::Shared;

const GOODBYE_TIMEOUT: Duration = Duration::from_secs(2);
const CALLS_PER_TURN: u64 = 256;

/// Its sessions end when it is dropped.
pub(crate) struct Errand {
    driver: Driver,
    calls: Cell<u64>,
}

impl Errand {
    /// `liveness/src/earshot.rs` must know the `purpose`, or it takes this client for a sign that mounts can be heard.
    pub(crate) fn start(shared: &Shared, purpose: &str) -> anyhow::Result<Errand> {
        let credentials = Credentials::load(&shared.client_credentials, shared.credentials.cluster())?;
        let addresses = shared.addresses();
        let (servers, label) =
            (addresses.keys().copied().collect(), format!("server-{}:{purpose}", shared.id));
        let config = Config::new(shared.first_shards, servers, label);
        let dialer = Dialer::new(&credentials, addresses, Duration::ZERO)?;
        Ok(Errand {
            driver: Driver::start_in_server(config, dialer, shared.store.clone())?,
            calls: Cell::new(0),
        })
    }

    pub(crate) fn call<O: Operation>(&self, operation: O) -> Result<O::Output, FsError> {
        futures_executor::block_on(self.ask(Caller::default(), operation))
    }

    /// Now and then it yields, so a task whose calls are all answered at once keeps no other from running.
    pub(crate) async fn ask<O: Operation>(&self, caller: Caller, operation: O) -> Result<O::Output, FsError> {
        let id = self.calls.replace(self.calls.get() + 1);
        let mut must_yield = id % CALLS_PER_TURN == CALLS_PER_TURN - 1;
        poll_fn(|context| match std::mem::take(&mut must_yield) {
            true => {
                context.waker().wake_by_ref();
                Poll::Pending
            }
            false => Poll::Ready(()),
        })
        .await;
        let (answer, answered) = oneshot::channel();
        self.driver.call(CallId(id), caller, operation, move |outcome| _ = answer.send(outcome));
        answered.await.expect("every call is answered")
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        self.driver.shut_down(GOODBYE_TIMEOUT);
    }
}
