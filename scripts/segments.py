"""Counts the TCP segments that servers take, from mounts and from servers. It needs `ss`."""

import re
import subprocess
from collections import Counter
from typing import NamedTuple


class Socket(NamedTuple):
    pid: int
    data_in: int
    acks_in: int


Sockets = dict[tuple[str, str], Socket]


def sockets() -> Sockets:
    """By their own address and the other end's."""
    lines = subprocess.run(["ss", "-tinpH"], check=True, capture_output=True, text=True).stdout.splitlines()
    found = {}
    for head, info in zip(lines[::2], lines[1::2], strict=True):
        numbers = Counter({name: int(it) for name, it in re.findall(r"(\w+)[:=](\d+)", head + info)})
        own, other = head.split()[3:5]
        data = numbers["data_segs_in"]
        found[own, other] = Socket(numbers["pid"], data, numbers["segs_in"] - data)
    return found


def count(before: Sockets, after: Sockets, servers: set[int]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for (own, other), new in after.items():
        old, far_end = before.get((own, other)), after.get((other, own))
        if new.pid not in servers or old is None or far_end is None:
            continue
        kind = "servers" if far_end.pid in servers else "mounts"
        counts[f"{kind}_data"] += new.data_in - old.data_in
        counts[f"{kind}_acks"] += new.acks_in - old.acks_in
    return counts
