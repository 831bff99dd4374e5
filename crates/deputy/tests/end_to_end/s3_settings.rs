//! Which keys, address and authorities a node uses for an S3 service.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::{fs, thread};

use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use crate::harness::{fail, succeed};

/// A service that takes any write. Returns its port, and the head of each request.
fn service(tls: Option<Arc<ServerConfig>>) -> (u16, Receiver<String>) {
    let (listener, (sender, heads)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let _ = match tls.clone() {
                Some(tls) => answer(StreamOwned::new(ServerConnection::new(tls).unwrap(), stream), &sender),
                None => answer(stream, &sender),
            };
        }
    });
    (port, heads)
}

fn answer(stream: impl Read + Write, heads: &Sender<String>) -> std::io::Result<()> {
    let (mut reader, mut head) = (BufReader::new(stream), String::new());
    while reader.read_line(&mut head)? > 2 {}
    let len = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    reader.read_exact(&mut vec![0; len.unwrap_or(0)])?;
    let _ = heads.send(head);
    reader
        .get_mut()
        .write_all(b"HTTP/1.1 200 OK\r\netag: 1\r\nconnection: close\r\ncontent-length: 0\r\n\r\n")
}

fn init(dir: &Path, endpoint: &str) -> Command {
    let mut init = Command::new(env!("CARGO_BIN_EXE_deputy"));
    init.arg("init").arg(dir).args([
        "--server",
        "127.0.0.1:7400",
        "--store",
        "s3://b",
        "--s3-endpoint",
        endpoint,
    ]);
    init.env_clear().envs([("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")]);
    init
}

#[test]
fn temporary_keys_are_saved_and_sent_with_their_token() {
    let (dir, (port, heads)) = (tempfile::tempdir().unwrap(), service(None));
    succeed(init(dir.path(), &format!("http://127.0.0.1:{port}")).env("AWS_SESSION_TOKEN", "brief"));
    assert!(heads.recv().unwrap().contains("x-amz-security-token: brief"));
    assert!(fs::read_to_string(dir.path().join("credentials/store.toml")).unwrap().contains("brief"));
}

#[test]
fn the_clusters_endpoint_outranks_the_environments() {
    let (dir, (port, heads), (other, strays)) = (tempfile::tempdir().unwrap(), service(None), service(None));
    let mut init = init(dir.path(), &format!("http://127.0.0.1:{port}"));
    succeed(init.env("AWS_ENDPOINT_URL_S3", format!("http://127.0.0.1:{other}")));
    assert_eq!((heads.try_iter().count(), strays.try_iter().count()), (17, 0), "the marker and 16 stoppers");
}

#[test]
fn plain_http_needs_no_authorities() {
    let (dir, (port, _)) = (tempfile::tempdir().unwrap(), service(None));
    let none = ["SSL_CERT_FILE", "SSL_CERT_DIR"].map(|name| (name, dir.path().join("none")));
    succeed(init(dir.path(), &format!("http://127.0.0.1:{port}")).envs(none));
}

#[test]
fn a_private_authority_is_believed_only_if_it_is_given() {
    let own = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(own.signing_key.serialize_der());
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![own.cert.der().clone()], key.into());
    let (dir, (port, _)) = (tempfile::tempdir().unwrap(), service(Some(Arc::new(tls.unwrap()))));
    let init = |name: &str| init(&dir.path().join(name), &format!("https://localhost:{port}"));
    let complaint = fail(&mut init("first"));
    assert!(complaint.contains("certificate"), "{complaint}");

    let file = dir.path().join("first/credentials/store-ca.pem");
    fs::write(&file, own.cert.pem()).unwrap();
    succeed(&mut init("first"));
    succeed(init("second").env("AWS_CA_BUNDLE", file));
}
