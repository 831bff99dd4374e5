//! Who a job runs as.

use std::ffi::{CString, OsString};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};
use deputy_client::{Caller, Credentials, Standing};
use nix::unistd::{self, getgrouplist, setfsgid, setfsuid};
use rustix::process::geteuid;
use rustix::thread::{
    Gid, Uid, capabilities, set_capabilities, set_thread_gid, set_thread_groups, set_thread_res_gid,
    set_thread_res_uid, set_thread_uid,
};
use serde::{Deserialize, Serialize};

use crate::control::bulk::Ids;
use crate::kernel::Peer;

/// As in the kernel.
const MAX_GROUPS: usize = 65_536;

/// Whether this process is the machine's root, and not only that of a user namespace.
pub(super) fn is_privileged() -> bool {
    let has_all_ids = |map: String| map.split_whitespace().eq(["0", "0", "4294967295"]);
    geteuid().is_root() && fs::read_to_string("/proc/self/uid_map").map_or(true, has_all_ids)
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct User {
    uid: u32,
    gid: u32,
    groups: Vec<u32>,
    /// The name and the home directory.
    account: Option<(String, OsString)>,
}

impl User {
    pub(super) fn root() -> User {
        User { uid: 0, gid: 0, groups: Vec::new(), account: None }
    }

    /// A number needs no account. Without one it is the group's too.
    pub(super) fn find(name: &str) -> Result<User> {
        let account = match unistd::User::from_name(name)? {
            Some(account) => account,
            None => {
                let id: u32 = name.parse().ok().context("there is no such user")?;
                // To the kernel, that means no change.
                ensure!(id != u32::MAX, "no user can have that number");
                let Some(account) = unistd::User::from_uid(id.into())? else {
                    return Ok(User { uid: id, gid: id, groups: vec![], account: None });
                };
                account
            }
        };
        let groups = getgrouplist(&CString::new(account.name.as_str())?, account.gid)?;
        Ok(User {
            uid: account.uid.as_raw(),
            gid: account.gid.as_raw(),
            groups: groups.iter().map(|group| group.as_raw()).collect(),
            account: Some((account.name, account.dir.into())),
        })
    }

    /// With the ids and groups that `peer` had when it connected, whatever its account says.
    #[allow(unsafe_code)]
    pub(super) fn of_peer(stream: &UnixStream, peer: Peer) -> io::Result<User> {
        let mut groups = vec![0_u32; MAX_GROUPS];
        let mut len = size_of_val(&*groups) as libc::socklen_t;
        // SAFETY: the call writes at most `len` bytes, and then their number.
        nix::Error::result(unsafe {
            libc::getsockopt(
                stream.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_PEERGROUPS,
                groups.as_mut_ptr().cast(),
                &raw mut len,
            )
        })?;
        groups.truncate(len as usize / size_of::<u32>());
        let (uid, gid) = (peer.uid.as_raw(), peer.gid.as_raw());
        let account = unistd::User::from_uid(uid.into()).ok().flatten();
        Ok(User { uid, gid, groups, account: account.map(|it| (it.name, it.dir.into())) })
    }

    pub(super) fn with_group(&self, gid: Gid) -> User {
        User { gid: gid.as_raw(), ..self.clone() }
    }

    pub(super) fn ids(&self) -> Ids {
        Ids { uid: self.uid, gid: self.gid, groups: self.groups.clone() }
    }

    pub(super) fn uid(&self) -> Uid {
        Uid::from_raw(self.uid)
    }

    pub(super) fn gid(&self) -> Gid {
        Gid::from_raw(self.gid)
    }

    /// Whether it is not root.
    pub(super) fn is_another(&self) -> bool {
        self.uid != 0
    }

    /// It has no capability.
    pub(super) fn as_caller(&self) -> Caller {
        let credentials = Credentials { groups: Some(self.groups.clone()), ..Credentials::default() };
        Caller {
            uid: self.uid,
            gid: self.gid,
            standing: Standing::Known(Arc::new(credentials)),
            ..Caller::default()
        }
    }

    pub(super) fn environment(&self) -> impl Iterator<Item = (&'static str, OsString)> {
        self.account.iter().flat_map(|(name, home)| {
            [("HOME", home.clone()), ("USER", name.into()), ("LOGNAME", name.into())]
        })
    }

    /// Runs `make` with root's powers, but so that what it makes is this user's.
    pub(super) fn owning_new_files(&self, make: impl FnOnce() -> io::Result<()> + Send) -> io::Result<()> {
        on_a_thread(|| {
            let powers = capabilities(None)?;
            setfsgid(self.gid.into());
            setfsuid(self.uid.into());
            set_capabilities(None, powers)?;
            make()
        })
    }

    /// Does `work` with this user's rights alone.
    pub(super) fn acting<T: Send>(&self, work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        on_a_thread(|| self.assume_effectively().and_then(|()| work()))
    }

    /// For a process with one thread. It neither allocates nor locks.
    pub(super) fn assume(&self) -> io::Result<()> {
        self.assume_groups()?;
        set_thread_gid(self.gid())?;
        Ok(set_thread_uid(self.uid())?)
    }

    /// The same for one thread, whose real ids stay. So the user can neither signal nor trace it.
    fn assume_effectively(&self) -> io::Result<()> {
        self.assume_groups()?;
        set_thread_res_gid(None, self.gid(), None)?;
        Ok(set_thread_res_uid(None, self.uid(), None)?)
    }

    #[allow(unsafe_code)]
    fn assume_groups(&self) -> io::Result<()> {
        // SAFETY: a `Gid` is a transparent `u32`.
        let groups =
            unsafe { std::slice::from_raw_parts(self.groups.as_ptr().cast::<Gid>(), self.groups.len()) };
        Ok(set_thread_groups(groups)?)
    }
}

fn on_a_thread<T: Send>(work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    thread::scope(|scope| thread::Builder::new().spawn_scoped(scope, work)?.join().expect("a panic aborts"))
}
