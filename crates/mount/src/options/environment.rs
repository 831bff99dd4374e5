//! What a process is started with besides its arguments. Those of `deputy run` are meant for the job, and not for its mount.

use std::ffi::OsString;
use std::{env, io};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Environment {
    pub(crate) variables: Vec<(OsString, OsString)>,
    pub(crate) limits: Limits,
}

impl Environment {
    pub(super) fn own() -> Environment {
        Environment { variables: env::vars_os().collect(), limits: Limits::own() }
    }
}

/// Those whose limits bind root, and can end a daemon or fail its calls.
const RESOURCES: [Resource; 6] =
    [Resource::Cpu, Resource::Fsize, Resource::Data, Resource::Stack, Resource::Nofile, Resource::As];

/// The soft and the hard one of each resource.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Limits([[u64; 2]; RESOURCES.len()]);

impl Limits {
    pub(crate) fn own() -> Limits {
        Limits(RESOURCES.map(get))
    }

    /// Makes them this process's. It neither allocates nor locks.
    pub(crate) fn impose(&self) -> io::Result<()> {
        RESOURCES.into_iter().zip(self.0).try_for_each(|(resource, limit)| set(resource, limit))
    }

    /// Raises this process's to them. Without `CAP_SYS_RESOURCE` that ends at its hard limits.
    pub(crate) fn grant(&self) -> io::Result<()> {
        RESOURCES.into_iter().zip(self.0).try_for_each(|(resource, [soft, hard])| {
            let [own_soft, own_hard] = get(resource);
            let raise = |hard: u64| set(resource, [soft.clamp(own_soft, hard), hard]);
            raise(hard.max(own_hard)).or_else(|_| raise(own_hard))
        })
    }
}

fn get(resource: Resource) -> [u64; 2] {
    let Rlimit { current, maximum } = getrlimit(resource);
    [current, maximum].map(|limit| limit.unwrap_or(u64::MAX))
}

fn set(resource: Resource, limit: [u64; 2]) -> io::Result<()> {
    let [current, maximum] = limit.map(|it| (it != u64::MAX).then_some(it));
    Ok(setrlimit(resource, Rlimit { current, maximum })?)
}
