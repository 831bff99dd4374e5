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

/// An older kernel backs off as it always has, which costs only time.
pub(crate) fn limit_backoff(socket: BorrowedFd<'_>) {
    // With few packets in flight, the first six pauses are not doubled at all.
    let _ = set_tcp_option(socket, libc::TCP_THIN_LINEAR_TIMEOUTS, 1);
    let _ = set_tcp_option(socket, TCP_RTO_MAX_MS, LONGEST_PAUSE_MS);
}

#[allow(unsafe_code)]
fn set_tcp_option(socket: BorrowedFd<'_>, option: c_int, value: c_int) -> io::Result<()> {
    let (address, len) = ((&raw const value).cast(), size_of::<c_int>() as libc::socklen_t);
    // SAFETY: the kernel reads `len` bytes at `address`, and they outlive the call.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, address, len) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
