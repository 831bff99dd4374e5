"""The load. An episode takes one tree through one feature, on mounts that it draws, and records each answer.

It judges nothing. It writes `saved` only after an answer that promises that, and `removing` before any change that spoils its tree."""

import contextlib
import ctypes
import fcntl
import io
import json
import os
import random
import signal
import stat
import subprocess
import sys
import tarfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from time import monotonic, sleep
from typing import Any

import trees
from trees import ALL, BLOCK, Line, Record, Stopped, bytes_of, name_of, write_file

LIBC = ctypes.CDLL(None, use_errno=True)
PLAIN, COUNTED = "plain", "counted"
KEEP_SECONDS = 3


@dataclass
class Site:
    """A running cluster. A mount's epoch is odd while a loss is being accepted there."""

    program: str
    folder: str
    roots: dict[str, str]
    launchers: dict[str, list[str]]
    epochs: dict[str, Any]
    daemon_of: Callable[[subprocess.Popen[bytes]], int | None]
    crowded: list[str] = field(default_factory=list)


@contextlib.contextmanager
def opened(path: str, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def sync_mount(root: str) -> None:
    """Goes by a directory that the bare mount point lacks."""
    with opened(f"{root}/{PLAIN}") as descriptor:
        if LIBC.syncfs(descriptor):
            raise OSError(ctypes.get_errno(), "syncfs")


def use_of(directory: str) -> list[int]:
    files = size = 0
    for entry in os.scandir(directory):
        attributes = entry.stat(follow_symlinks=False)
        below = use_of(entry.path) if stat.S_ISDIR(attributes.st_mode) else [0, attributes.st_size]
        files, size = files + 1 + below[0], size + below[1]
    return [files, size]


class Episode(Record):
    def __init__(self, site: Site, name: str) -> None:
        super().__init__(site.folder, name)
        self.site, self.rng, self.orders = site, random.Random(name), 0
        self.a, self.b, self.c = self.rng.sample(list(site.roots), 3)
        self.place = f"{self.rng.choice([PLAIN, COUNTED])}/{name}"
        self.tree = {"place": self.place, "version": name}
        self.epochs = {host: epoch.value for host, epoch in site.epochs.items()}

    def path(self, host: str, place: str | None = None) -> str:
        return f"{self.site.roots[host]}/{place or self.place}"

    def launch(self, host: str, *words: str) -> "Command":
        return Command(self, host, list(words))

    def must(self, host: str, *words: str) -> Line:
        if (line := self.launch(host, *words).end())["status"]:
            raise Stopped
        return line

    def order(self, host: str, role: str, wanted: int = 0, **fields: Any) -> list[str]:
        """The command line of a job that plays this role. Its last word is where its signals go."""
        self.orders += 1
        base = f"{self.folder}/{self.episode}.order{self.orders}"
        common = {"folder": self.folder, "episode": self.episode, "base": base, "tree": self.tree}
        write_file(base, json.dumps({**common, "host": host, "role": role, "wanted": wanted, **fields}).encode())
        return [sys.executable, "-BS", os.path.abspath(trees.__file__), base]

    def unbroken(self, host: str) -> None:
        """A sync says nothing of what came before an accepted loss."""
        if self.epochs[host] % 2 or self.site.epochs[host].value != self.epochs[host]:
            raise Stopped

    def save(self, host: str, op: str, *saved: Line) -> None:
        self.step("syncfs", [host], lambda: sync_mount(self.site.roots[host]))
        self.unbroken(host)
        for tree in saved:
            self.note(op, [host], tree=tree)

    def look(self, host: str, tree: Line | None = None) -> None:
        seen = tree or self.tree
        with contextlib.suppress(Stopped):
            self.step("look", [host], lambda: trees.states_of(self.path(host, seen["place"]), seen["version"]), tree=seen)

    def make(self, host: str, tree: Line) -> None:
        """By plain calls, or by `deputy unpack`."""
        directory = self.path(host, tree["place"])
        if self.rng.random() < 0.5:
            self.step("mkdir", [host], lambda: os.mkdir(directory))
            return self.build(host, directory, tree, ALL)
        archive = f"{self.folder}/{tree['version']}.tar"
        with tarfile.open(archive, "w") as out:
            for index in ALL:
                member, data = tarfile.TarInfo(name_of(index)), bytes_of(tree["version"], index)
                member.size = len(data)
                out.addfile(member, io.BytesIO(data))
        try:
            self.must(host, "unpack", archive, directory)
        finally:
            os.unlink(archive)
        self.note("wrote", [host], tree=tree, indexes=ALL, ordered=False)

    def remove(self, host: str, tree: Line, *options: str) -> None:
        self.note("removing", [host], tree=tree)
        self.must(host, "remove", *options, self.path(host, tree["place"]))
        self.save(host, "removed", tree)

    def intrude(self, hosts: list[str], guard: str, refusal: str) -> None:
        top = self.path(hosts[0])
        first = f"{top}/{name_of(0)}"

        def lock() -> None:
            with opened(first) as descriptor:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)

        ways: dict[str, Callable[[], None]] = {
            "create": lambda: write_file(f"{top}/intruder", b""),
            "mkdir": lambda: os.mkdir(f"{top}/intruders"),
            "unlink": lambda: os.unlink(first),
            "open for writing": lambda: os.close(os.open(first, os.O_WRONLY)),
            "truncate": lambda: os.truncate(first, 0),
            "chmod": lambda: os.chmod(first, 0o600),
            "rename": lambda: os.rename(first, f"{first}.moved"),
            "rename of the top": lambda: os.rename(top, f"{top}.moved"),
            **({} if guard == "seal" else {"flock": lock}),
        }
        for way in self.rng.sample(list(ways), 3):
            with contextlib.suppress(Stopped):
                self.step("intrusion", hosts, ways[way], [refusal], way=way, guard=guard, tree=self.tree)


class Command:
    """A run of the program on one machine."""

    def __init__(self, episode: Episode, host: str, words: list[str]) -> None:
        self.episode, self.host, self.words, self.began = episode, host, words, monotonic()
        self.output = f"{episode.folder}/{episode.episode}.{self.began}.out"
        with open(self.output, "wb") as out, open(f"{self.output}.errors", "wb") as errors:
            line = [*episode.site.launchers[host], episode.site.program, *words]
            self.process = subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=out, stderr=errors)

    def end(self, wanted: int = 0, **fields: Any) -> Line:
        status = self.process.wait()
        with open(self.output) as out, open(f"{self.output}.errors", errors="replace") as errors:
            said = {"output": out.read(), "errors": errors.read()[-500:]}
        words = " ".join(word.rpartition("/mnt/")[2] for word in self.words[:5])
        return self.episode.note("command", [self.host], t0=self.began, words=words, status=status, needs_cause=status != wanted, wanted=wanted, **said, **fields)


def claim(e: Episode) -> None:
    order = e.order(e.a, "hold", pause=e.rng.choice([0, 0.02, 0.2]))
    job, base = e.launch(e.a, "run", e.path(e.a), "--", *order), order[-1]
    ending, wanted = e.rng.choice(["release", "release", "kill", "force"]), 0
    try:
        while not os.path.exists(f"{base}.ready"):
            if job.process.poll() is not None:
                raise Stopped
            sleep(0.01)
        for host in (e.b, e.c, e.b):
            e.look(host)
            e.intrude([host, e.a], "claim", "EBUSY")
            sleep(e.rng.expovariate(4))
        if e.rng.random() < 0.3:
            rival = e.launch(e.b, "run", e.path(e.b), "--", "true").end(125, rival=True)
            if rival["status"] == 0:
                raise Stopped
        if ending == "kill" and (daemon := e.site.daemon_of(job.process)):
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(daemon, signal.SIGKILL)
                wanted = 125
            os.close(daemon)
        if ending == "force":
            e.note("forcing", [e.b])
            e.must(e.b, "run", e.path(e.b), "--force", "--", "true")
            e.note("forced", [e.b])
            write_file(f"{base}.late", b"")
            wanted = 125
    finally:
        write_file(f"{base}.go", b"")
        status = job.end(wanted, holder=True)["status"]
    if status == 0:
        e.note("saved", [e.a], tree=e.tree)
        e.look(e.a)
        e.step("change after a claim", [e.b], lambda: write_file(f"{e.path(e.b)}/after", b""))
    e.look(e.c)
    if ending == "force":
        e.step("late file", [e.c], lambda: os.lstat(f"{e.path(e.c)}/late").st_size, ["ENOENT"])
    if ending == "kill" and wanted:
        sleep(e.rng.choice([0, 3]))
        e.intrude([e.b, e.a], "dead claim", "EBUSY")
        if e.rng.random() < 0.6:
            e.remove(e.b, e.tree, "--force")
            e.look(e.c)


def workspace(e: Episode) -> None:
    """A step writes half of the tree, and a program outside the job the rest. That keeps a descriptor past the end."""
    top = e.path(e.a)
    e.must(e.a, "job", "start", top)
    with contextlib.ExitStack() as stack:
        old = None
        with contextlib.suppress(Stopped):
            e.must(e.a, "job", "exec", top, "--", *e.order(e.a, "build", indexes=ALL[:5]))
            e.build(e.a, top, e.tree, ALL[5:], e.rng.choice([0, 0.05, 0.3]))
            e.step("wrote extra", [e.a], lambda: write_file(f"{top}/extra", b"old"))
            old = e.step("open", [e.a], lambda: stack.enter_context(opened(f"{top}/extra")))["result"]
            e.step("read", [e.a], lambda: os.pread(old, 9, 0).decode())
            if e.rng.random() < 0.5:
                e.look(e.b)
                e.intrude([e.b, e.a], "workspace", "EBUSY")
        e.note("released", [e.a])
        for _ in range(30):
            if (finish := e.launch(e.a, "job", "finish", top, "--json").end(finish=True))["status"] != 1:
                break
            sleep(0.5)
        if finish["status"] == 0:
            e.note("saved", [e.a], tree=e.tree)
        e.look(e.c)
        if finish["status"] == 0 and old is not None:
            e.step("overwrote", [e.b], lambda: overwrite(f"{e.path(e.b)}/extra", b"new"))
            e.step("old descriptor", [e.a], lambda: os.pread(old, 9, 0).decode("latin1"), ["ENOTCONN"], wanted="new")


def overwrite(path: str, data: bytes) -> None:
    with opened(path, os.O_WRONLY) as descriptor:
        os.write(descriptor, data)
        os.fsync(descriptor)


def seal(e: Episode) -> None:
    """Others' kernels cache the sealed tree. It is then removed, and another version takes its name."""
    e.make(e.a, e.tree)
    e.must(e.a, "seal", e.path(e.a))
    e.unbroken(e.a)
    e.note("saved", [e.a], tree=e.tree)
    for host in (e.b, e.c, e.a):
        e.look(host)
        e.intrude([host], "seal", "EROFS")
    if e.rng.random() < 0.25:
        return
    with contextlib.ExitStack() as stack:
        held = e.step("open", [e.b], lambda: stack.enter_context(opened(f"{e.path(e.b)}/{name_of(1)}")))["result"]
        sleep(e.rng.expovariate(2))
        e.remove(e.rng.choice([e.a, e.c]), e.tree)
        e.look(e.b)
        with contextlib.suppress(Stopped):
            e.step("held file", [e.b], lambda: os.pread(held, 1 << 20, 0) == bytes_of(e.episode, 1), wanted=True)
    second = {"place": e.place, "version": f"{e.episode}.2"}
    e.note("name reused", [e.a], tree=e.tree)
    e.make(e.a, second)
    e.save(e.a, "saved", second)
    e.look(e.b, second)
    e.look(e.c, second)


def copy_by_ranges(source: str, target: str) -> None:
    os.mkdir(target)
    for index in ALL:
        with open(f"{source}/{name_of(index)}", "rb") as old, open(f"{target}/{name_of(index)}", "xb") as new:
            while os.copy_file_range(old.fileno(), new.fileno(), 1 << 20):
                pass


def clone(e: Episode) -> None:
    """A chain of clones, each of which outlives its original."""
    e.make(e.a, source := e.tree)
    if (host := e.rng.choice([e.a, e.b, e.b])) != e.a:
        e.save(e.a, "saved", source)
        if e.rng.random() < 0.2:
            e.must(e.a, "seal", e.path(e.a))
    for link in range(e.rng.randint(1, 3)):
        copy = {"place": f"{e.rng.choice([PLAIN, COUNTED])}/{e.episode}.{link}", "version": e.episode}
        old, new = e.path(host, source["place"]), e.path(host, copy["place"])
        if e.rng.random() < 0.3:
            e.step("copy_file_range", [host], lambda: copy_by_ranges(old, new))  # noqa: B023
        else:
            e.must(host, "clone", old, new)
        e.note("wrote", [host], tree=copy, indexes=ALL, ordered=False)
        if early := e.rng.random() < 0.5:
            e.remove(host, source)
        e.save(host, "saved", copy)
        if not early:
            e.remove(e.c, source)
        sleep(e.rng.expovariate(3))
        source, host = copy, e.rng.choice([e.a, e.b, e.c])
    e.look(e.c, source)


def cache(e: Episode) -> None:
    shared, wanted = f"{e.rng.choice([PLAIN, COUNTED])}/cache", e.rng.choice([0, 0, 0, 3])
    order = e.order(e.a, "cache", wanted, cache=shared, version=e.episode, since=monotonic())
    e.launch(e.a, "run", e.path(e.a), "--cache", f"{e.path(e.a, shared)}:cache", "--", *order).end(wanted, publishes=True)
    e.must(e.b, "remove", "--force", e.path(e.b))


def quota(e: Episode) -> None:
    files, blocks = e.rng.randint(3, 150), e.rng.randint(2, 100)
    order = e.order(e.a, "fill", files=files, blocks=blocks)
    e.must(e.a, "run", e.path(e.a), "--files", str(files), "--bytes", str(blocks * BLOCK), "--", *order)
    wanted = [files, blocks * BLOCK]
    e.note("quota listed", [e.b], result=listed_use(e, e.b, e.place), wanted=wanted)
    e.step("quota walked", [e.c], lambda: use_of(e.path(e.c)), wanted=wanted)
    if e.rng.random() < 0.7:
        e.must(e.b, "remove", e.path(e.b))


def listed_use(e: Episode, host: str, place: str) -> list[int] | None:
    quotas = json.loads(e.must(host, "quota", "--json", e.path(host, place))["output"])["quotas"]
    return next(([q["files"], q["bytes"]] for q in quotas if q["path"] == f"/{place}"), None)


def keep(e: Episode) -> None:
    """A tree is removed after its time, and no sooner. Or a second job cancels that."""
    e.must(e.a, "run", e.path(e.a), "--keep", f"{KEEP_SECONDS}s", "--", *e.order(e.a, "build", indexes=ALL))
    e.note("saved", [e.a], tree=e.tree)
    e.note("kept", [e.a], tree=e.tree, seconds=KEEP_SECONDS)
    if e.rng.random() < 0.5:
        sleep(e.rng.uniform(0, KEEP_SECONDS + 1))
        e.note("cancelling", [e.b], tree=e.tree)
        e.must(e.b, "run", e.path(e.b), "--keep", "none", "--", *e.order(e.b, "look"))
        e.note("cancelled", [e.b], tree=e.tree)
    else:
        sleep(KEEP_SECONDS - 0.6)
    e.look(e.c)


def crowd(e: Episode, host: str) -> None:
    """Unpredictable names in shared directories of one shard, fast enough for the cluster to move some. Each moves only once, so they take turns."""
    turn = int(monotonic() / 8) * 3
    busy = [e.site.crowded[(turn + i) % len(e.site.crowded)] for i in range(3)]
    names = [f"{e.rng.choice(busy)}/{e.rng.randbytes(6).hex()}" for _ in range(200)]

    def churn() -> None:
        for count, name in enumerate(names):
            write_file(e.path(host, name), b"")
            if count >= 2:
                os.unlink(e.path(host, name))
            sleep(0.002)

    e.step("churn", [host], churn)
    e.save(host, "saved")
    e.note("names", [host], present=names[:2], absent=names[2:])
    reader = e.a if e.a != host else e.b
    e.step("listed", [reader], lambda: sorted(set(names) & set(crowded_names(e, reader, busy))))


def crowded_names(e: Episode, host: str, places: list[str]) -> list[str]:
    return [f"{place}/{name}" for place in places for name in os.listdir(e.path(host, place))]


KINDS: dict[str, Callable[[Episode], None]] = {kind.__name__: kind for kind in (claim, workspace, seal, clone, cache, quota, keep)}


def set_up(e: Episode) -> None:
    """The counted directory has a quota that nothing reaches."""
    for top in (PLAIN, COUNTED):
        os.mkdir(e.path(e.a, top))
    e.must(e.a, "quota", e.path(e.a, COUNTED), "--files", "10000000", "--bytes", "1T")
    shards: dict[int, list[str]] = {}
    for number, host in enumerate(list(e.site.roots) * 40):
        os.mkdir(path := e.path(host, place := f"crowd{number}"))
        shards.setdefault(os.stat(path).st_ino >> 48, []).append(place)
    e.site.crowded = max(shards.values(), key=len)
    for root in e.site.roots.values():
        sync_mount(root)


def audit_shared(e: Episode) -> None:
    """Kept trees and old caches may still be going, so the quota is compared once two walks around it agree."""
    e.step("listed", [e.a], lambda: crowded_names(e, e.a, e.site.crowded), everything=True)
    for shared in (f"{PLAIN}/cache", f"{COUNTED}/cache"):
        since = monotonic()
        e.step("cache found", [e.a], lambda: trees.cache_in(e.path(e.a, shared)), ["ENOENT"], cache=shared, since=since)  # noqa: B023
    for _ in range(8):
        with contextlib.suppress(OSError):
            before, listed = use_of(e.path(e.b, COUNTED)), listed_use(e, e.c, COUNTED)
            if before == use_of(e.path(e.b, COUNTED)):
                e.note("quota listed", [e.c], result=listed, wanted=before, final=True)
                return
