//! The HTTP endpoint that Prometheus scrapes and health checks ask, for servers and mounts alike.
//!
//! It is open to anyone who can reach its address, so it is bounded: one thread, one connection at a time, a limit on
//! the request's size, and a deadline. A hostile caller can delay scrapes and nothing else.

use std::convert::Infallible;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;
use std::{future, io, thread};

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpListener;
use tokio::{runtime, time};

const MAX_REQUEST_BYTES: usize = 8 << 10;
/// How long a caller has to send its request, and how much longer to take the answer.
const TIMEOUT: Duration = Duration::from_secs(2);
const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Answers `GET /metrics` with what `render` returns, until the process ends. Returns the address it got.
/// `GET /health` gives 200, or 503 and the `problems` if there are any.
///
/// The page is in Prometheus's own text format. Its `promtool` does not read OpenMetrics.
pub fn serve_metrics(
    address: impl ToSocketAddrs,
    render: impl Fn() -> String + Send + 'static,
    problems: impl Fn() -> Vec<String> + Send + 'static,
) -> io::Result<SocketAddr> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = std::net::TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
    let address = listener.local_addr()?;
    thread::Builder::new()
        .name("metrics".into())
        .spawn(move || runtime.block_on(serve(listener, render, problems)))?;
    Ok(address)
}

async fn serve(listener: TcpListener, render: impl Fn() -> String, problems: impl Fn() -> Vec<String>) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(TIMEOUT).max_buf_size(MAX_REQUEST_BYTES);
    http.keep_alive(false).half_close(true);
    let service =
        service_fn(|request| future::ready(Ok::<_, Infallible>(answer(&request, &render, &problems))));
    loop {
        match listener.accept().await {
            // Prometheus reports a failed scrape itself.
            Ok((socket, _)) => {
                drop(time::timeout(2 * TIMEOUT, http.serve_connection(TokioIo::new(socket), service)).await)
            }
            // Probably out of descriptors, which trying again at once won't cure.
            Err(_) => time::sleep(TIMEOUT).await,
        }
    }
}

fn answer<B>(
    request: &Request<B>,
    render: impl Fn() -> String,
    problems: impl Fn() -> Vec<String>,
) -> Response<String> {
    let (status, kind, body) = match (request.method(), request.uri().path()) {
        (&Method::GET, "/metrics") => (StatusCode::OK, PROMETHEUS_TEXT, render()),
        (&Method::GET | &Method::HEAD, "/health") => match &problems()[..] {
            [] => (StatusCode::OK, "text/plain", "ok\n".to_owned()),
            problems => (StatusCode::SERVICE_UNAVAILABLE, "text/plain", problems.join("\n") + "\n"),
        },
        _ => (StatusCode::NOT_FOUND, "text/plain", "There are only /metrics and /health.\n".to_owned()),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    response
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn only_the_metrics_are_served_and_nonsense_harms_nobody() {
        let address = serve_metrics("127.0.0.1:0", || "up 1\n".to_owned(), Vec::new).unwrap();
        let ask = |request: &[u8]| {
            let (mut socket, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
            let _reset = socket.write_all(request).and_then(|()| socket.read_to_string(&mut answer));
            answer
        };
        let _silent = TcpStream::connect(address).unwrap();
        assert!(ask(&[0xff; 100]).starts_with("HTTP/1.1 400"));
        let oversized =
            format!("GET /metrics HTTP/1.1\r\nHost: {}\r\n\r\n", "x".repeat(4 * MAX_REQUEST_BYTES));
        assert!(!ask(oversized.as_bytes()).contains("up 1"));
        assert!(ask(b"GET / HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 404"));
        assert!(ask(b"GET /metrics?x=1 HTTP/1.1\r\nHost: a\r\n\r\n").ends_with("\r\n\r\nup 1\n"));
    }
}
