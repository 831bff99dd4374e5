//! Carries `syncfs` to the mounts on a kernel that would answer it by itself.
//!
//! A seccomp filter hands each call to this process, which asks the mount that the descriptor is on. Once this process has
//! died, the kernel fails every call with `ENOSYS`, for good. So no death lets a call succeed.

use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::sync::Arc;
use std::{io, thread};

use libc::{seccomp_notif, seccomp_notif_resp};
use rustix::fs::{Mode, OFlags, open};
use rustix::io::Errno;

use super::seccomp::Filter;
use crate::kernel::request_syncfs;

/// Filters this thread, and all that it starts from now on.
pub(super) fn start() -> io::Result<()> {
    let listener = Arc::new(Listener::install()?);
    let listen = move || {
        loop {
            // It fails if the caller has been interrupted first.
            let Ok(call) = listener.receive() else { continue };
            let its_own = Arc::clone(&listener);
            let serve = move || its_own.answer(&call, save(&call));
            if thread::Builder::new().name("syncfs".into()).spawn(serve).is_err() {
                listener.answer(&call, Err(Errno::NOMEM));
            }
        }
    };
    thread::Builder::new().name("listener".into()).spawn(listen).map(drop)
}

fn save(call: &seccomp_notif) -> Result<(), Errno> {
    let path = format!("/proc/{0}/task/{0}/fd/{1}", call.pid, call.data.args[0] as u32);
    let file = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    let file = file.map_err(|errno| if errno == Errno::NOENT { Errno::BADF } else { errno })?;
    match request_syncfs(file.as_fd()) {
        // It is on another file system. No Deputy mount gives these.
        Err(Errno::NOTSUP | Errno::NODATA | Errno::ACCESS | Errno::PERM) => Ok(()),
        outcome => outcome,
    }
}

struct Listener(OwnedFd);

#[allow(unsafe_code)]
impl Listener {
    fn install() -> io::Result<Listener> {
        // A call that has been received ends at no signal that its caller survives.
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
        let listener = Filter::for_syncfs()?.install(flags)?;
        // SAFETY: the descriptor is new. It is closed on `exec`.
        Ok(Listener(unsafe { OwnedFd::from_raw_fd(listener as i32) }))
    }

    fn receive(&self) -> io::Result<seccomp_notif> {
        // SAFETY: the structure is all integers, and the kernel wants them zero.
        let mut call: seccomp_notif = unsafe { std::mem::zeroed() };
        // SAFETY: this request writes one `seccomp_notif`.
        let result =
            unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) };
        if result < 0 { Err(io::Error::last_os_error()) } else { Ok(call) }
    }

    /// After a success the kernel makes the call too, which is all that another file system needs.
    fn answer(&self, call: &seccomp_notif, outcome: Result<(), Errno>) {
        let (error, flags) = match outcome {
            Ok(()) => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
            Err(errno) => (-errno.raw_os_error(), 0),
        };
        let mut answer = seccomp_notif_resp { id: call.id, val: 0, error, flags };
        // Any other failure means that the caller has been killed.
        // SAFETY: this request reads one `seccomp_notif_resp`.
        while unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut answer) } < 0
            && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
        {}
    }
}
