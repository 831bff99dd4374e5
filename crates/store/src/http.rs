//! The HTTP client for an S3 service. `object_store`'s own can't set TCP's keepalive, and limits the time of a whole request.
//!
//! Here a request may take as long as it keeps moving. One that is cut off starts again from its first byte, so under any
//! fixed limit a slow enough store would be sent the same bytes for ever.

use std::error::Error;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select};
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;
use reqwest::Certificate;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::answers::{Asked, reason};
use crate::key::TRIES;
use crate::resolver::Resolver;

/// After this long with no progress, a request is given up and made anew.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);
/// Megabytes may be moving through the buffers of sockets, unseen. So each new try gets twice as long, up to this.
const MAX_PATIENCE: Duration = Duration::from_secs(16 * 60);
/// Then all are forgotten.
const MAX_GIVEN_UP: usize = 4096;
/// A body is handed to the connection in parts of this size, and each is progress.
const PART_BYTES: usize = 64 << 10;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A store that loses power never closes its connections. Only a keepalive probe finds that out, by getting a reset.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBES: u32 = 10;

/// Whose certificates are believed.
pub(crate) enum Trust {
    /// For plain HTTP, which must work on a machine that has none.
    Nobody,
    SystemAnd(Vec<Certificate>),
}

/// A service has said that it has succeeded, and then not sent all of its answer.
#[derive(Debug, thiserror::Error)]
#[error("the answer was broken off")]
pub(crate) struct BrokenOff(#[source] reqwest::Error);

/// All who connect through it share its connections.
#[derive(Clone, Debug)]
pub(crate) struct Connector(pub(crate) HttpClient);

impl Connector {
    pub(crate) fn new(trust: Trust) -> io::Result<Connector> {
        Service::new(trust, PATIENCE, MAX_PATIENCE).map(HttpClient::new).map(Connector).map_err(with_causes)
    }
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

#[derive(Debug)]
struct Service {
    client: reqwest::Client,
    patience: Duration,
    max_patience: Duration,
    /// The patience for the next try of each request that has been given up.
    given_up: Mutex<FxHashMap<String, Duration>>,
}

impl Service {
    fn new(trust: Trust, patience: Duration, max_patience: Duration) -> reqwest::Result<Service> {
        // Fails only if the process has a provider already, which serves as well.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let builder = match trust {
            Trust::Nobody => reqwest::Client::builder().tls_certs_only([]),
            Trust::SystemAnd(others) => reqwest::Client::builder().tls_certs_merge(others),
        };
        let client = builder
            .dns_resolver(Resolver::default())
            .connect_timeout(CONNECT_TIMEOUT)
            .tcp_keepalive(PROBE_INTERVAL)
            .tcp_keepalive_interval(PROBE_INTERVAL)
            .tcp_keepalive_retries(PROBES)
            // Linux would apply it to a service that lets an upload wait in its queue, and cut every try off after the same time.
            .tcp_user_timeout(None)
            // One connection would carry every pack.
            .http1_only()
            // It would follow an upload with a GET, and hand back the success of that.
            .redirect(reqwest::redirect::Policy::none())
            .build()?;
        Ok(Service { client, patience, max_patience, given_up: Mutex::default() })
    }

    /// Sends `request` and reads all of the response. Tells `moved` whenever either gets further.
    async fn exchange(&self, request: HttpRequest, moved: Arc<Notify>) -> Result<HttpResponse, HttpError> {
        let (asked, (head, body)) = (Asked::by(&request), request.into_parts());
        let body = match body.as_bytes() {
            Some(short) => reqwest::Body::from(short.clone()),
            None => {
                let (parts, moved) = (body.into_data_stream().map_ok(in_parts).try_flatten(), moved.clone());
                reqwest::Body::wrap_stream(parts.inspect(move |_| moved.notify_one()))
            }
        };
        let request = self.client.request(head.method, head.uri.to_string()).headers(head.headers).body(body);
        let (mut incoming, mut body) = (request.send().await.map_err(classify)?, Vec::new());
        moved.notify_one();
        let on_error = if incoming.status().is_success() { broken_off } else { classify };
        while let Some(part) = incoming.chunk().await.map_err(on_error)? {
            body.extend_from_slice(&part);
            moved.notify_one();
        }
        if let Some(flaw) = asked.flaw(incoming.status(), &body) {
            return Err(HttpError::new(HttpErrorKind::Request, io::Error::other(flaw)));
        }
        if !incoming.status().is_success() {
            body = reason(&body).into();
        }
        // The cache of packs counts only its length.
        body.shrink_to_fit();
        let mut response = HttpResponse::new(Bytes::from(body).into());
        *response.status_mut() = incoming.status();
        *response.headers_mut() = std::mem::take(incoming.headers_mut());
        Ok(response)
    }
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        crate::requests::count();
        let (mut name, moved) = (format!("{} {}", request.method(), request.uri()), Arc::new(Notify::new()));
        // The next try at a write has another key.
        name.truncate(name.rfind(&format!("{TRIES}/")).unwrap_or(name.len()));
        let patience = self.given_up.lock().get(&name).copied().unwrap_or(self.patience);
        let stall = async {
            loop {
                if let Err(elapsed) = tokio::time::timeout(patience, moved.notified()).await {
                    return elapsed;
                }
            }
        };
        match select(pin!(self.exchange(request, moved.clone())), pin!(stall)).await {
            Either::Left((result, _)) => result.inspect(|_| _ = self.given_up.lock().remove(&name)),
            Either::Right((elapsed, _)) => {
                let mut given_up = self.given_up.lock();
                if given_up.len() == MAX_GIVEN_UP {
                    given_up.clear();
                }
                given_up.insert(name, (2 * patience).min(self.max_patience));
                Err(HttpError::new(HttpErrorKind::Timeout, elapsed))
            }
        }
    }
}

fn in_parts(bytes: Bytes) -> impl stream::Stream<Item = Result<Bytes, HttpError>> {
    let starts = (0..bytes.len()).step_by(PART_BYTES);
    stream::iter(starts.map(move |start| Ok(bytes.slice(start..bytes.len().min(start + PART_BYTES)))))
}

/// Any request but a write may be made twice, as after a connection that the store had closed.
fn classify(error: reqwest::Error) -> HttpError {
    let kind = if error.is_builder() { HttpErrorKind::InvalidRequest } else { HttpErrorKind::Request };
    HttpError::new(kind, with_causes(error.without_url()))
}

/// By itself it would not say that a connection was refused, or a certificate unknown.
fn with_causes(error: reqwest::Error) -> io::Error {
    io::Error::other(Vec::from_iter(causes(&error).map(ToString::to_string)).join(": "))
}

/// Beginning with `error` itself.
pub(crate) fn causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&it| it.source())
}

fn broken_off(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Request, BrokenOff(error.without_url()))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::thread::{self, sleep};

    use object_store::PutPayload;

    use super::*;

    const BODY_BYTES: u64 = 64 << 20;
    const ANSWER_BYTES: usize = 30;

    /// Takes the start of a body and gives its answer in thirty steps each. In between it is `silent`.
    fn serve(stream: &TcpStream, step: Duration, silent: Duration) -> io::Result<()> {
        let (mut reader, mut writer) = (BufReader::new(stream), stream);
        (&mut reader).lines().map_while(Result::ok).find(String::is_empty);
        let mut body = reader.take(BODY_BYTES);
        for _ in 0..30 {
            io::copy(&mut (&mut body).take(1 << 20), &mut io::sink())?;
            sleep(step);
        }
        io::copy(&mut body, &mut io::sink())?;
        sleep(silent);
        write!(writer, "HTTP/1.1 200 OK\r\nContent-Length: {ANSWER_BYTES}\r\n\r\n")?;
        (0..ANSWER_BYTES).try_for_each(|_| writer.write_all(b" ").map(|()| sleep(step)))
    }

    /// Whether an upload gets through in a few tries.
    fn gets_through(
        (patience, max_patience): (Duration, Duration),
        step: Duration,
        silent: Duration,
    ) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/pack", listener.local_addr().unwrap());
        thread::spawn(move || {
            listener.incoming().flatten().for_each(|it| _ = thread::spawn(move || serve(&it, step, silent)))
        });
        let (service, body) =
            (Service::new(Trust::Nobody, patience, max_patience).unwrap(), vec![0; BODY_BYTES as usize]);
        let (runtime, payload) = (tokio::runtime::Runtime::new().unwrap(), PutPayload::from(body));
        (0..10).any(|number| {
            let url = if number == 0 { url.clone() } else { format!("{url}{TRIES}/{number}") };
            let mut request = HttpRequest::new(payload.clone().into());
            (*request.method_mut(), *request.uri_mut()) = (reqwest::Method::PUT, url.parse().unwrap());
            request.headers_mut().insert("content-length", BODY_BYTES.into());
            let answer = runtime.block_on(async { service.call(request).await?.into_body().bytes().await });
            answer.is_ok_and(|answer| answer.len() == ANSWER_BYTES)
        })
    }

    #[test]
    fn no_timer_of_the_kernels_cuts_off_an_upload_that_waits_in_a_queue() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (service, runtime) = (
            Service::new(Trust::Nobody, PATIENCE, MAX_PATIENCE).unwrap(),
            tokio::runtime::Runtime::new().unwrap(),
        );
        runtime.spawn(service.client.put(format!("http://{}/pack", listener.local_addr().unwrap())).send());
        let (_held, sender) = listener.accept().unwrap();
        let own =
            rustix::process::pidfd_open(rustix::process::getpid(), rustix::process::PidfdFlags::empty())
                .unwrap();
        let timeout_of_sender = |number| {
            let socket =
                rustix::process::pidfd_getfd(&own, number, rustix::process::PidfdGetfdFlags::empty()).ok()?;
            let socket =
                Some(TcpStream::from(socket)).filter(|it| it.local_addr().is_ok_and(|it| it == sender))?;
            rustix::net::sockopt::tcp_user_timeout(socket).ok()
        };
        assert_eq!((0..4096).find_map(timeout_of_sender), Some(0));
    }

    #[test]
    fn a_request_that_keeps_moving_is_not_given_up() {
        let patience = Duration::from_secs(2);
        assert!(gets_through((patience, patience), patience / 20, Duration::ZERO));
    }

    #[test]
    fn a_request_that_stands_still_is_given_up_and_then_gets_longer() {
        let (patience, silent) = (Duration::from_millis(50), Duration::from_millis(300));
        assert!(gets_through((patience, MAX_PATIENCE), Duration::ZERO, silent));
        assert!(!gets_through((patience, patience), Duration::ZERO, MAX_PATIENCE));
    }
}
