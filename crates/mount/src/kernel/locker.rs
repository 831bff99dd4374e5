//! A socket in which the disk's descriptor stays queued, so that each keeper can take a copy.
//!
//! A keeper must not open the disk. `sync` holds the lock that opening takes, while it waits for the keeper.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use rustix::cmsg_space;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};

pub(super) fn put(locker: impl AsFd, file: impl AsFd) -> io::Result<()> {
    let (mut space, files) = ([MaybeUninit::uninit(); cmsg_space!(ScmRights(1))], [file.as_fd()]);
    let mut attached = SendAncillaryBuffer::new(&mut space);
    attached.push(SendAncillaryMessage::ScmRights(&files));
    Ok(sendmsg(locker, &[IoSlice::new(&[0])], &mut attached, SendFlags::empty()).map(drop)?)
}

/// `None` if the locker is empty.
pub(super) fn copy(locker: impl AsFd) -> Option<OwnedFd> {
    receive(locker, RecvFlags::PEEK)
}

pub(super) fn take(locker: impl AsFd) -> Option<OwnedFd> {
    receive(locker, RecvFlags::empty())
}

fn receive(locker: impl AsFd, flags: RecvFlags) -> Option<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))];
    let mut attached = RecvAncillaryBuffer::new(&mut space);
    recvmsg(locker, &mut [IoSliceMut::new(&mut [0])], &mut attached, flags | RecvFlags::DONTWAIT).ok()?;
    let RecvAncillaryMessage::ScmRights(mut files) = attached.drain().next()? else { return None };
    files.next()
}
