//! A network between mounts and servers that can be cut, or made long or slow.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

/// What all connections through some TCP relays meet.
#[derive(Clone, Default)]
pub(crate) struct Route(Arc<Conditions>);

#[derive(Default)]
struct Conditions {
    is_cut: AtomicBool,
    round_trip_ms: AtomicU64,
    nanos_per_byte: AtomicU64,
}

impl Route {
    /// Starts a relay, and returns its address.
    pub(crate) fn to(&self, target: String) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, route) = (listener.local_addr().unwrap(), self.clone());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&target) else { continue };
                for (from, to) in [(&near, &far), (&far, &near)] {
                    route.pass(from.try_clone().unwrap(), to.try_clone().unwrap());
                }
            }
        });
        address
    }

    /// A route that is cut passes nothing and closes nothing, like a network that drops packets.
    pub(crate) fn set_cut(&self, is_cut: bool) {
        self.0.is_cut.store(is_cut, Relaxed);
    }

    pub(crate) fn set_round_trip(&self, round_trip: Duration) {
        self.0.round_trip_ms.store(round_trip.as_millis() as u64, Relaxed);
    }

    /// For each connection, and each direction.
    pub(crate) fn set_bytes_per_second(&self, rate: u64) {
        self.0.nanos_per_byte.store(1_000_000_000 / rate, Relaxed);
    }

    fn pass(&self, mut from: TcpStream, mut to: TcpStream) {
        let (sender, on_the_way) = mpsc::sync_channel(1024);
        let (at_start, at_end) = (self.0.clone(), self.0.clone());
        thread::spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let Ok(len @ 1..) = from.read(&mut buffer) {
                sleep(Duration::from_nanos(at_start.nanos_per_byte.load(Relaxed) * len as u64));
                let due = Instant::now() + Duration::from_millis(at_start.round_trip_ms.load(Relaxed) / 2);
                if sender.send((due, buffer[..len].to_vec())).is_err() {
                    return;
                }
            }
        });
        thread::spawn(move || {
            let _ = to.set_nodelay(true);
            loop {
                let next = on_the_way.recv();
                next.iter().for_each(|(due, _)| sleep(due.saturating_duration_since(Instant::now())));
                while at_end.is_cut.load(Relaxed) {
                    sleep(Duration::from_millis(10));
                }
                if !next.is_ok_and(|(_, bytes)| to.write_all(&bytes).is_ok()) {
                    return drop(to.shutdown(Shutdown::Both));
                }
            }
        });
    }
}
