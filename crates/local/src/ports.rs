//! Loopback ports that stay a cluster's own, even while its nodes are down.
//!
//! That a port can be bound now says little: the kernel may lend it to an outgoing connection, or another
//! cluster may pick it before our server starts or restarts. So ports come from outside the kernel's own
//! range, and each is claimed by a symbolic link to its cluster's directory, which lapses with that directory.
//!
//! A directory in another mount namespace seems to be gone. So ports are also given out in turn: none comes up
//! again until all the others have.

use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};

/// Well-known services mostly sit below this.
const LOWEST: u16 = 10_000;
/// Not `TMPDIR`: processes that differ in that still share the machine's ports.
const CLAIMS: &str = "/var/tmp";

/// Claims `count` free ports for as long as the directory `owner` exists.
pub fn reserve_ports(owner: &Path, count: usize) -> Result<Vec<SocketAddr>> {
    let claims = Path::new(CLAIMS).join(format!("deputy-ports-{}", rustix::process::geteuid().as_raw()));
    let ports = claim(&claims, owner, candidates, count)
        .with_context(|| format!("cannot reserve ports in {}", claims.display()))?;
    ensure!(ports.len() == count, "{count} free ports are needed, and there are only {}", ports.len());
    Ok(ports)
}

fn candidates(last_given: u16) -> Vec<u16> {
    let lent = ephemeral_ports().unwrap_or(32_768..=60_999);
    let mut ports: Vec<u16> = (LOWEST..=u16::MAX).collect();
    // Some machines lend nearly every port, and there we have to risk a clash.
    ports.sort_by_key(|port| (lent.contains(port), *port <= last_given));
    ports
}

fn ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (low, high) = range.trim().split_once('\t')?;
    Some(low.parse().ok()?..=high.parse().ok()?)
}

fn claim(
    claims: &Path,
    owner: &Path,
    candidates: impl FnOnce(u16) -> Vec<u16>,
    count: usize,
) -> io::Result<Vec<SocketAddr>> {
    fs::create_dir_all(claims)?;
    let lock = File::open(claims)?;
    lock.lock()?;
    for claim in fs::read_dir(claims)? {
        let claim = claim?.path();
        if !claim.exists() {
            fs::remove_file(claim)?;
        }
    }
    let link = |address: &SocketAddr| claims.join(address.port().to_string());
    let turn = claims.join("last-given");
    let last_given = fs::read_to_string(&turn).ok().and_then(|port| port.parse().ok());
    let claimed: Vec<SocketAddr> = candidates(last_given.unwrap_or_else(|| fastrand::u16(LOWEST..)))
        .into_iter()
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|address| !link(address).exists() && try_to_bind(address).is_ok())
        .take(count)
        .map(|address| symlink(owner, link(&address)).map(|()| address))
        .collect::<io::Result<_>>()?;
    if let Some(last) = claimed.last() {
        fs::write(turn, last.port().to_string())?;
    }
    Ok(claimed)
}

/// It must not listen. A child that another thread is starting keeps a copy of the socket for a moment, which
/// would then stand in the way of the port's real server, or pass for it.
fn try_to_bind(address: &SocketAddr) -> rustix::io::Result<()> {
    let socket = socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    bind(&socket, address)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_port_is_taken_while_it_is_bound_or_its_owner_exists() {
        let [claims, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let ours = reserve_ports(claims.path(), 3).unwrap();
        let ports: Vec<u16> = ours.iter().map(SocketAddr::port).collect();
        let _bound = TcpListener::bind(ours[0]).unwrap();
        let take = |owner: &Path, count| claim(claims.path(), owner, |_| ports.clone(), count).unwrap();

        assert_eq!(take(first.path(), 1), [ours[1]]);
        assert_eq!(take(second.path(), 3), [ours[2]]);
        first.close().unwrap();
        assert_eq!(take(second.path(), 3), [ours[1]]);
    }

    #[test]
    fn a_port_whose_owner_cannot_be_seen_comes_up_again_only_after_the_others() {
        let claims = tempfile::tempdir().unwrap();
        let hidden = claims.path().join("in-another-namespace");
        let given = (0..100).flat_map(|_| claim(claims.path(), &hidden, candidates, 10).unwrap());
        assert_eq!(given.collect::<std::collections::BTreeSet<_>>().len(), 1000);
    }
}
