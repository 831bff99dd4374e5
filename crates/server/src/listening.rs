//! Where a server listens.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use deputy_cluster::{Address, Cluster, Server};
use deputy_net::resolve;

/// Where `server` must listen to be reached at `address`, which is its own or that of its metrics.
///
/// Debian and others put a machine's own name on a loopback address in `/etc/hosts`, and other machines know that name by another
/// address. So the server then listens on all that it has, unless the whole cluster is on loopback.
pub(crate) fn socket_for(cluster: &Cluster, server: &Server, address: &Address) -> io::Result<SocketAddr> {
    socket_by(|it| resolve(&it.to_string()), cluster, server, address)
}

fn socket_by(
    resolve: impl Fn(&Address) -> io::Result<SocketAddr>,
    cluster: &Cluster,
    server: &Server,
    address: &Address,
) -> io::Result<SocketAddr> {
    let (mut socket, text) = (resolve(address)?, address.to_string());
    let is_own_name = server.listen.is_none()
        && address.with_port(0) == server.address.with_port(0)
        && text.parse::<SocketAddr>().is_err()
        && !text.split(['.', ':']).any(|label| label == "localhost");
    let mut others = cluster.servers.iter().filter(|it| it.id != server.id);
    let is_elsewhere = |it: &Server| !resolve(&it.address).is_ok_and(|it| it.ip().is_loopback());
    if is_own_name && socket.ip().is_loopback() && (cluster.servers.len() == 1 || others.any(is_elsewhere)) {
        socket.set_ip(if socket.is_ipv4() {
            IpAddr::from(Ipv4Addr::UNSPECIFIED)
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        });
    }
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use deputy_proto::ServerId;

    use super::*;

    #[test]
    fn a_server_whose_own_name_is_on_loopback_listens_where_other_machines_reach_it() {
        let resolve = |address: &Address| {
            let ip = if address.to_string().starts_with("far") { [10, 0, 0, 2] } else { [127, 0, 1, 1] };
            Ok(SocketAddr::from((ip, address.port())))
        };
        for (own, other, expected) in [
            ("near:1", "far:1", "0.0.0.0:1"),
            ("near:1", "near:2", "127.0.1.1:1"),
            ("localhost:1", "far:1", "127.0.1.1:1"),
            ("127.0.1.1:1", "far:1", "127.0.1.1:1"),
            ("far:1", "far:2", "10.0.0.2:1"),
        ] {
            let server = |(id, address): (u32, &str)| Server::new(ServerId(id), address.parse().unwrap());
            let cluster = Cluster::new(Default::default(), [(0, own), (1, other)].map(server).into());
            let first = &cluster.servers[0];
            assert_eq!(socket_by(resolve, &cluster, first, &first.address).unwrap().to_string(), expected);
        }
    }
}
