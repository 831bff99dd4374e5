//! The HTTP endpoint that Prometheus scrapes, for servers and mounts alike.
//!
//! It is open to anyone who can reach its address, so it is as small as can be: one thread, one connection at
//! a time, a bounded request and a deadline. A rude caller can delay scrapes and nothing else.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::thread;
use std::time::{Duration, Instant};

const MAX_REQUEST_BYTES: usize = 8 << 10;
const PATIENCE: Duration = Duration::from_secs(2);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Answers `GET /metrics` with what `render` returns, until the process ends. Returns the address it got.
pub fn serve_metrics(
    address: impl ToSocketAddrs,
    render: impl Fn() -> String + Send + 'static,
) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind(address)?;
    let address = listener.local_addr()?;
    thread::Builder::new().name("metrics".into()).spawn(move || {
        for socket in listener.incoming() {
            match socket {
                // Prometheus reports a failed scrape itself.
                Ok(socket) => drop(answer(socket, &render)),
                // Probably out of descriptors, which trying again at once won't cure.
                Err(_) => thread::sleep(PATIENCE),
            }
        }
    })?;
    Ok(address)
}

fn answer(mut socket: TcpStream, render: &impl Fn() -> String) -> io::Result<()> {
    let deadline = Instant::now() + PATIENCE;
    let mut buffer = [0; MAX_REQUEST_BYTES];
    let mut len = 0;
    let wanted = loop {
        socket.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match socket.read(&mut buffer[len..])? {
            0 => return Ok(()),
            more => len += more,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&buffer[..len]).map_err(io::Error::other)?.is_complete() {
            let path = request.path.and_then(|target| target.split('?').next());
            break request.method == Some("GET") && path == Some("/metrics");
        }
    };
    let (status, kind, body) = match wanted {
        true => ("200 OK", OPEN_METRICS, render()),
        false => ("404 Not Found", "text/plain", "Metrics are at /metrics.\n".to_owned()),
    };
    let len = body.len();
    let head =
        format!("HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {len}\r\nConnection: close");
    socket.set_write_timeout(Some(PATIENCE))?;
    socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes())
}
