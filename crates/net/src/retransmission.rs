//! Keeping TCP from sleeping through the end of a network cut.
//!
//! It doubles the pause between retransmissions, so a connection can stay dead for as long again as the cut lasted. After a cut
//! of 3 s that would cost a client its session.

use std::ffi::c_int;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

/// Since Linux 6.15.
const TCP_RTO_MAX_MS: c_int = 44;
/// The least that the kernel allows.
const LONGEST_PAUSE_MS: c_int = 1000;

/// An older kernel backs off as it always has. There a client relies on dialling afresh.
pub(crate) fn limit_backoff(socket: BorrowedFd<'_>) {
    // With few packets in flight, the first six pauses are not doubled at all.
    let _ = set_tcp_option(socket, libc::TCP_THIN_LINEAR_TIMEOUTS, 1);
    let _ = set_tcp_option(socket, TCP_RTO_MAX_MS, LONGEST_PAUSE_MS);
}

/// How a connection's packets are faring.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Delivery {
    Connecting,
    Retransmitting,
    Working,
}

#[allow(unsafe_code)]
pub(crate) fn delivery(socket: BorrowedFd<'_>) -> Delivery {
    const TCP_SYN_SENT: u8 = 2;
    // The start of `struct tcp_info`: the state, the congestion state, and the timeouts since the last acknowledgement.
    let mut info = [0u8; 3];
    let mut len = info.len() as libc::socklen_t;
    // SAFETY: the kernel writes at most `len` bytes to `info`, and both outlive the call. If it fails, they stay zero.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &raw mut len,
        )
    };
    match info {
        [TCP_SYN_SENT, ..] => Delivery::Connecting,
        [_, _, 1..=u8::MAX] => Delivery::Retransmitting,
        _ => Delivery::Working,
    }
}

#[allow(unsafe_code)]
fn set_tcp_option(socket: BorrowedFd<'_>, option: c_int, value: c_int) -> io::Result<()> {
    let (address, len) = ((&raw const value).cast(), size_of::<c_int>() as libc::socklen_t);
    // SAFETY: the kernel reads `len` bytes at `address`, and they outlive the call.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, address, len) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
