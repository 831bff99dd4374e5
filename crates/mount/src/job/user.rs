//! Who a job runs as.

use std::ffi::{CString, OsString};
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use nix::unistd::{self, getgrouplist, setfsgid, setfsuid};
use rustix::thread::{
    Gid, Uid, capabilities, set_capabilities, set_thread_gid, set_thread_groups, set_thread_uid,
};

#[derive(Clone)]
pub(super) struct User {
    pub(super) uid: Uid,
    pub(super) gid: Gid,
    groups: Vec<Gid>,
    account: Option<unistd::User>,
}

impl User {
    /// A number needs no account. Without one it is the group's too.
    pub(super) fn find(name: &str) -> Result<User> {
        let account = match unistd::User::from_name(name)? {
            Some(account) => account,
            None => {
                let id: u32 = name.parse().ok().context("there is no such user")?;
                // To the kernel, that means no change.
                ensure!(id != u32::MAX, "no user can have that number");
                let Some(account) = unistd::User::from_uid(id.into())? else {
                    return Ok(User {
                        uid: Uid::from_raw(id),
                        gid: Gid::from_raw(id),
                        groups: vec![],
                        account: None,
                    });
                };
                account
            }
        };
        let groups = getgrouplist(&CString::new(account.name.as_str())?, account.gid)?;
        Ok(User {
            uid: Uid::from_raw(account.uid.as_raw()),
            gid: Gid::from_raw(account.gid.as_raw()),
            groups: groups.iter().map(|group| Gid::from_raw(group.as_raw())).collect(),
            account: Some(account),
        })
    }

    /// Whether it is not root.
    pub(super) fn is_another(&self) -> bool {
        !self.uid.is_root()
    }

    pub(super) fn environment(&self) -> impl Iterator<Item = (&'static str, OsString)> {
        self.account.iter().flat_map(|it| {
            [
                ("HOME", it.dir.clone().into()),
                ("USER", it.name.clone().into()),
                ("LOGNAME", it.name.clone().into()),
            ]
        })
    }

    /// Runs `make` with root's powers, but so that what it makes is this user's.
    pub(super) fn owning_new_files(&self, make: impl FnOnce() -> io::Result<()> + Send) -> io::Result<()> {
        let act = || {
            let powers = capabilities(None)?;
            setfsgid(self.gid.as_raw().into());
            setfsuid(self.uid.as_raw().into());
            set_capabilities(None, powers)?;
            make()
        };
        thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, act)?.join().expect("a panic aborts")
        })
    }

    /// For a process with one thread.
    pub(super) fn assume(&self) -> io::Result<()> {
        set_thread_groups(&self.groups)?;
        set_thread_gid(self.gid)?;
        Ok(set_thread_uid(self.uid)?)
    }
}
