"""Trees whose contents follow from a version's name, and the record of what was done to them.

Run as a program, this is the command of a job. Its argument is a file with its order."""

import errno
import json
import os
import random
import sys
from collections.abc import Callable, Iterable
from time import monotonic, sleep
from typing import Any

Line = dict[str, Any]
FILES = 10
ALL = list(range(FILES))
WHOLE, PART, ABSENT, WRONG = "w", "p", "-", "X"
BLOCK = 4096
LONGEST_HOLD = 120


def name_of(index: int) -> str:
    return f"f{index}"


def bytes_of(version: str, index: int) -> bytes:
    """Every third file has bytes that other versions have too, so that the cluster shares them."""
    source = random.Random(f"{version}/{index}")
    if index % 3 == 2:
        source = random.Random(source.randrange(12))
    return source.randbytes(source.randint(*source.choice([(1, 3000), (3000, 33000), (33000, 250000)])))


def write_file(path: str, data: bytes, sync: bool = False) -> None:
    with open(path, "xb") as file:
        file.write(data)
        file.flush()
        if sync:
            os.fsync(file.fileno())


def state_of(path: str, wanted: bytes) -> str:
    try:
        with open(path, "rb") as file:
            found = file.read()
    except FileNotFoundError:
        return ABSENT
    return WHOLE if found == wanted else PART if wanted.startswith(found) else WRONG


def states_of(directory: str, version: str) -> str:
    """A letter for each file. The last is read first, so a writer at work can't make a gap appear."""
    return "".join(state_of(f"{directory}/{name_of(i)}", bytes_of(version, i)) for i in reversed(ALL))[::-1]


def cache_in(directory: str) -> Line:
    """The version that a cache says it has, and the state of its files."""
    versions = sorted(name[1:] for name in os.listdir(directory) if name.startswith("="))
    return {"versions": versions, "states": states_of(directory, versions[0] if versions else "")}


class Stopped(Exception):
    """A step has failed, so the rest of its episode would show nothing."""


class Record:
    """The lines of one episode. A line's `hosts` are those whose failure would excuse its error."""

    def __init__(self, folder: str, episode: str) -> None:
        self.folder, self.episode = folder, episode

    def note(self, op: str, hosts: list[str], **fields: Any) -> Line:
        line = {"episode": self.episode, "op": op, "hosts": hosts, "t0": monotonic(), "t1": monotonic(), **fields}
        with open(f"{self.folder}/{self.episode}.lines", "ab", buffering=0) as out:
            out.write(json.dumps(line).encode() + b"\n")
        return line

    def step(self, op: str, hosts: list[str], work: Callable[[], Any], may: Iterable[str] = (), **fields: Any) -> Line:
        """`may` has the errors that are ordinary answers."""
        began = monotonic()
        try:
            result = work()
        except OSError as error:
            name = errno.errorcode.get(error.errno or 0, str(error))
            line = self.note(op, hosts, t0=began, error=name, needs_cause=name not in may, **fields)
            if line["needs_cause"]:
                raise Stopped from error
            return line
        return self.note(op, hosts, t0=began, result=result, **fields)

    def build(self, host: str, directory: str, tree: Line, indexes: Iterable[int], pause: float = 0) -> None:
        for index in indexes:
            path, data = f"{directory}/{name_of(index)}", bytes_of(tree["version"], index)
            self.step("wrote", [host], lambda: write_file(path, data), tree=tree, indexes=[index], ordered=True)  # noqa: B023
            sleep(pause)


def hold(record: Record, order: Line) -> None:
    """Writes a tree while others watch, and stays until it is told to go."""
    host, base = order["host"], order["base"]
    record.build(host, ".", order["tree"], ALL[:2])
    write_file(f"{base}.ready", b"")
    record.build(host, ".", order["tree"], ALL[2:], order["pause"])
    end = monotonic() + LONGEST_HOLD
    while not os.path.exists(f"{base}.go") and monotonic() < end:
        sleep(0.01)
    record.note("released", [host])
    if os.path.exists(f"{base}.late"):
        record.step("late write", [host], lambda: write_file("late", b"late", sync=True), may=errno.errorcode.values())


def renew_cache(record: Record, order: Line) -> None:
    host, version = order["host"], order["version"]

    def replace() -> None:
        for name in os.listdir("cache"):
            os.unlink(f"cache/{name}")
        for index in ALL:
            write_file(f"cache/{name_of(index)}", bytes_of(version, index))
        write_file(f"cache/={version}", b"")

    record.step("cache found", [host], lambda: cache_in("cache"), cache=order["cache"], since=order["since"])
    record.step("cache filled", [host], replace, cache=order["cache"], version=version, wanted=order["wanted"])


def until_refused(add: Callable[[int], object], most: int) -> int:
    for count in range(most):
        try:
            add(count)
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
            return count
    return most


def fill(record: Record, order: Line) -> None:
    """Adds files and then blocks until each is refused, frees one of each, and takes them again."""

    def work() -> list[int]:
        files = until_refused(lambda i: os.mkdir(str(i)) if i % 5 == 4 else write_file(str(i), b""), order["files"] + 5)
        with open("0", "ab", buffering=0) as file:
            blocks = until_refused(lambda _: file.write(b"q" * BLOCK), order["blocks"] + 5)
            file.truncate((blocks - 1) * BLOCK)
            more_blocks = until_refused(lambda _: file.write(b"r" * BLOCK), 5)
        os.unlink("1")
        return [files, blocks, until_refused(lambda i: write_file(f"more{i}", b""), 5), more_blocks]

    record.step("filled", [order["host"]], work, wanted=[order["files"], order["blocks"], 1, 1])


def act(order: Line) -> int:
    record, host = Record(order["folder"], order["episode"]), order["host"]
    try:
        if order["role"] == "build":
            record.build(host, ".", order["tree"], order["indexes"])
        elif order["role"] == "look":
            record.step("own look", [host], lambda: states_of(".", order["tree"]["version"]))
        else:
            {"hold": hold, "cache": renew_cache, "fill": fill}[order["role"]](record, order)
    except Stopped:
        return 9
    record.note("command ended", [host], role=order["role"])
    return int(order["wanted"])


if __name__ == "__main__":
    with open(sys.argv[1]) as given:
        sys.exit(act(json.load(given)))
