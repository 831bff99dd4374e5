//! A network that stops carrying one direction, or both, and tells nobody. Both ends must notice.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use deputy_net::{ClientKey, DialEvent, Dialer};
use deputy_proto::{Instant, Reply, Request};

use crate::harness::{FIRST, ROOT_SHARD, TestCluster, eventually};
use crate::wire::Writer;

#[derive(Default)]
struct Cuts {
    to_server: AtomicBool,
    to_client: AtomicBool,
}

/// The address of a relay to `server`. It passes on no end of file, so each end is left to its own devices.
fn relay(server: String, cuts: Arc<Cuts>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let mut kept_open = Vec::new();
        for near in listener.incoming().flatten() {
            let ends = Arc::new([near, TcpStream::connect(&server).unwrap()]);
            kept_open.push(ends.clone());
            for from in 0..2 {
                let (ends, cuts, mut buffer) = (ends.clone(), cuts.clone(), [0; 4096]);
                thread::spawn(move || {
                    while let Ok(len @ 1..) = (&ends[from]).read(&mut buffer) {
                        if ![&cuts.to_server, &cuts.to_client][from].load(Relaxed) {
                            _ = (&ends[1 - from]).write_all(&buffer[..len]);
                        }
                    }
                });
            }
        }
    });
    address
}

fn both_ends_give_up_and_the_session_goes_on(to_server: bool, to_client: bool) {
    let cluster = TestCluster::start(1, 1);
    let session = Writer::open(&cluster).session;
    let cuts = Arc::new(Cuts::default());
    let addresses = [(FIRST, relay(cluster.address(FIRST), cuts.clone()))].into();
    let mut dialer = Dialer::new(&cluster.client, addresses, Duration::ZERO).unwrap();
    let resume = |dialer: &mut Dialer| {
        let hello = Request::Hello {
            sent: Instant(0),
            resume: Some(session),
            opening: None,
            label: String::new(),
            seen: Default::default(),
            in_touch_for: Default::default(),
        };
        dialer.send(ClientKey(0), FIRST, ROOT_SHARD, &hello);
        eventually("it is welcome", || {
            dialer.turn(None).unwrap();
            matches!(dialer.poll_event()?, DialEvent::Reply { reply: Reply::Welcome { .. }, .. })
                .then_some(())
        });
    };
    resume(&mut dialer);

    cuts.to_server.store(to_server, Relaxed);
    cuts.to_client.store(to_client, Relaxed);
    eventually("the client gives up, though it keeps sending", || {
        dialer.send(
            ClientKey(0),
            FIRST,
            ROOT_SHARD,
            &Request::Renew {
                sent: Instant(0),
                progress: deputy_proto::Progress::Done,
                distance: deputy_proto::Distance::Near,
            },
        );
        dialer.turn(None).unwrap();
        std::iter::from_fn(|| dialer.poll_event())
            .find(|event| matches!(event, DialEvent::Disconnected { .. }))
    });
    eventually("the server gives up", || (cluster.status(FIRST).connections == 0).then_some(()));

    cuts.to_server.store(false, Relaxed);
    cuts.to_client.store(false, Relaxed);
    resume(&mut dialer);
}

#[test]
fn towards_the_server() {
    both_ends_give_up_and_the_session_goes_on(true, false);
}

#[test]
fn towards_the_client() {
    both_ends_give_up_and_the_session_goes_on(false, true);
}

#[test]
fn both_ways() {
    both_ends_give_up_and_the_session_goes_on(true, true);
}
