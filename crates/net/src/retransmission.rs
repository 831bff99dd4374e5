//! Keeping TCP from sleeping through the end of a network cut.
//!
//! It doubles the pause between retransmissions, so a connection can stay dead for as long again as the cut lasted. After a cut
//! of 3 s that would cost a client its session.

use std::ffi::c_int;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use rustix::net::sockopt::{set_tcp_congestion, set_tcp_quickack};

/// Since Linux 6.15.
const TCP_RTO_MAX_MS: c_int = 44;
/// The least that the kernel allows.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// The limit also binds the first wait for an acknowledgement. On a longer round trip every packet counts as lost, and holds up
/// those behind it. So a client's is above any round trip at which it keeps its session.
pub(crate) const LONGEST_PAUSE_FOR_CLIENTS: Duration = Duration::from_secs(2);

/// An older kernel backs off as it always has. There a client relies on dialling afresh.
pub(crate) fn limit_backoff(socket: BorrowedFd<'_>, longest_pause: Duration) {
    // With few packets in flight, the first six pauses are not doubled at all.
    let _ = set_tcp_option(socket, libc::TCP_THIN_LINEAR_TIMEOUTS, 1);
    let _ = set_tcp_option(socket, TCP_RTO_MAX_MS, longest_pause.as_millis() as c_int);
}

/// BBR sizes its window by the shortest round trip of the last ten seconds, and shrinks it to four packets to measure that.
/// Each small message is a packet, so on a long route they would wait for room, for a round trip at each end.
pub(crate) fn avoid_bbr(socket: BorrowedFd<'_>) {
    // Every kernel has Reno, and allows it to everybody.
    let _ = set_tcp_congestion(socket, "cubic").or_else(|_| set_tcp_congestion(socket, "reno"));
}

/// Until the next that it sends by itself, the kernel lets acknowledgements wait up to 40 ms for bytes to carry them.
pub(crate) fn delay_acks(socket: BorrowedFd<'_>) {
    let _ = set_tcp_quickack(socket, false);
}

/// How a connection's packets are faring.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Delivery {
    Connecting,
    Retransmitting,
    Working,
}

/// What the kernel says of a connection.
#[derive(Clone, Copy)]
pub(crate) struct TcpInfo {
    pub(crate) delivery: Delivery,
    /// How long it would wait for an acknowledgement.
    pub(crate) timeout: Duration,
    pub(crate) bytes_acked: u64,
    pub(crate) bytes_received: u64,
    /// What the socket holds back, for want of room in its window.
    pub(crate) bytes_unsent: u32,
}

/// The start of `struct tcp_info`, with names for the fields that are used.
#[derive(Default)]
#[repr(C)]
struct RawTcpInfo {
    state: u8,
    _ca_state: u8,
    /// The timeouts since the last acknowledgement.
    retransmits: u8,
    _flags: [u8; 5],
    rto_us: u32,
    _others: [u32; 27],
    bytes_acked: u64,
    bytes_received: u64,
    _segments: [u32; 2],
    bytes_unsent: u32,
}

impl TcpInfo {
    #[allow(unsafe_code)]
    pub(crate) fn of(socket: BorrowedFd<'_>) -> TcpInfo {
        const TCP_SYN_SENT: u8 = 2;
        let mut raw = RawTcpInfo::default();
        let (address, mut len) = ((&raw mut raw).cast(), size_of::<RawTcpInfo>() as libc::socklen_t);
        // SAFETY: the kernel writes at most `len` bytes to `raw`, and both outlive the call. If it fails, they stay zero.
        unsafe {
            libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, address, &raw mut len)
        };
        let delivery = match (raw.state, raw.retransmits) {
            (TCP_SYN_SENT, _) => Delivery::Connecting,
            (_, 0) => Delivery::Working,
            _ => Delivery::Retransmitting,
        };
        let RawTcpInfo { rto_us, bytes_acked, bytes_received, bytes_unsent, .. } = raw;
        let timeout = Duration::from_micros(rto_us.into());
        TcpInfo { delivery, timeout, bytes_acked, bytes_received, bytes_unsent }
    }
}

#[allow(unsafe_code)]
fn set_tcp_option(socket: BorrowedFd<'_>, option: c_int, value: c_int) -> io::Result<()> {
    let (address, len) = ((&raw const value).cast(), size_of::<c_int>() as libc::socklen_t);
    // SAFETY: the kernel reads `len` bytes at `address`, and they outlive the call.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, address, len) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn the_kernels_figures_are_read_from_the_right_places() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        server.write_all(&[0; 7]).unwrap();
        client.read_exact(&mut [0; 7]).unwrap();
        client.write_all(&[0; 3]).unwrap();
        server.read_exact(&mut [0; 3]).unwrap();
        let info = TcpInfo::of(server.as_fd());
        assert_eq!((info.bytes_acked, info.bytes_received), (7, 3));
        assert!(info.timeout >= Duration::from_millis(200));
        assert_eq!(info.bytes_unsent, 0);
        server.set_nonblocking(true).unwrap();
        while server.write(&[0; 1 << 16]).is_ok() {}
        assert!(TcpInfo::of(server.as_fd()).bytes_unsent > 0);
    }
}
