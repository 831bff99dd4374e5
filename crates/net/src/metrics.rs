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
const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Answers `GET /metrics` with what `render` returns, until the process ends. Returns the address it got.
///
/// The page is in Prometheus's own text format. Its `promtool` does not read OpenMetrics.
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
        true => ("200 OK", PROMETHEUS_TEXT, render()),
        false => ("404 Not Found", "text/plain", "Metrics are at /metrics.\n".to_owned()),
    };
    let len = body.len();
    let head =
        format!("HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {len}\r\nConnection: close");
    socket.set_write_timeout(Some(PATIENCE))?;
    socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_metrics_are_served_and_nonsense_harms_nobody() {
        let address = serve_metrics("127.0.0.1:0", || "up 1\n".to_owned()).unwrap();
        let ask = |request: &[u8]| {
            let (mut socket, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
            let _reset = socket.write_all(request).and_then(|()| socket.read_to_string(&mut answer));
            answer
        };
        assert_eq!(ask(&[0xff; 100]), "");
        assert_eq!(ask(format!("GET /{}", "x".repeat(MAX_REQUEST_BYTES)).as_bytes()), "");
        assert!(ask(b"GET / HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 404"));
        assert!(ask(b"GET /metrics?x=1 HTTP/1.1\r\nHost: a\r\n\r\n").ends_with("\r\n\r\nup 1\n"));
    }
}
