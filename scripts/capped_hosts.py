"""Hosts on one machine, whose links carry only so many packets a second.

Each host is a network namespace, and this process's own namespace routes between them. Packets are dropped there, out of
the sender's sight, as a switch would drop them. The caller must be root, in network and mount namespaces of its own.
"""

import ctypes
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

# A token bucket counts bytes. It charges each packet this many more, so that it counts packets in effect.
CHARGE = 60_000
BURST_PACKETS = 20
QUEUE_PACKETS = 64
# All links share it and do without ARP, since the kernel's table of neighbours is small and is the whole machine's.
MAC = "02:00:00:00:00:01"
CLONE_NEWNET = 0x4000_0000


def configure(tool: str, script: str) -> None:
    subprocess.run([*tool.split(), "-batch", "-"], input=script, text=True, check=True)


def become_router() -> None:
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def set_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot enter a network namespace")


class Host:
    """It begins with no cap. `cap` is in packets a second, each way, and 0 stands for none."""

    def __init__(self, number: int, cap: int) -> None:
        self.name, self.address, self.cap = f"host{number}", f"198.18.0.{number + 1}", cap
        # The first carries what the host receives. What it sends is diverted through the second.
        self.devices = down, up = f"down{number}", f"up{number}"
        link = f"address {MAC} mtu {CHARGE}"
        configure(
            "ip",
            f"""netns add {self.name}
            link add name {down} {link} type veth peer name eth0 {link} netns {self.name}
            link add name {up} mtu {CHARGE} txqueuelen 10000 type ifb
            link set dev {up} up
            link set dev {down} arp off up
            route add {self.address} dev {down}
            """.strip(),
        )
        configure(
            f"ip -n {self.name}",
            f"link set dev lo up\naddress add {self.address}/24 dev eth0\nlink set dev eth0 arp off up",
        )
        divert = f"u32 match u32 0 0 action mirred egress redirect dev {up}"
        configure("tc", f"qdisc add dev {down} ingress\nfilter add dev {down} ingress {divert}")
        self.lift_cap()

    def limit(self, share: float = 1) -> None:
        if not self.cap:
            return self.lift_cap()
        bits = round(self.cap * share) * CHARGE * 8
        sizes = f"burst {BURST_PACKETS * CHARGE} limit {QUEUE_PACKETS * CHARGE}"
        return self.set_queues(f"1: stab overhead {CHARGE} tbf rate {bits}bit {sizes}")

    def lift_cap(self) -> None:
        self.set_queues("2: pfifo limit 10000")

    def unplug(self) -> None:
        self.set_queues("3: pfifo limit 0")

    def set_queues(self, queue: str) -> None:
        configure("tc", "\n".join(f"qdisc replace dev {device} root handle {queue}" for device in self.devices))

    def command(self, *words: object) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.name}", *map(str, words)]

    @contextmanager
    def entered(self) -> Iterator[None]:
        with open("/proc/thread-self/ns/net") as outside, open(f"/run/netns/{self.name}") as inside:
            set_namespace(inside.fileno())
            try:
                yield
            finally:
                set_namespace(outside.fileno())

    def packets(self) -> tuple[int, int]:
        """How many it has sent, and how many have reached it."""
        with self.entered():
            lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
        counts = next(line for line in lines if "eth0:" in line).partition(":")[2].split()
        return int(counts[9]), int(counts[1])

    def fetch(self, port: int, path: str, timeout: float) -> str:
        """Asks the host's own HTTP server, past the cap. Returns nothing if that does not answer."""
        try:
            with self.entered():
                connection = socket.create_connection((self.address, port), timeout)
            with connection:
                connection.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
                return connection.makefile().read()
        except OSError:
            return ""
