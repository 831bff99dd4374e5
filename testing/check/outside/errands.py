"""The smaller parts of the commons load: a database, short trials across two mounts, and the last trials of the store."""

import contextlib
import fcntl
import itertools
import os
import random
import sqlite3
import stat
import subprocess
import tarfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from time import monotonic, sleep
from typing import Any

import lab
from load import has_xattrs

import changes
from changes import ACL, acl_for, using
from trees import Record, Stopped

TOP = "commons"
USER, STRANGER = 4242, 4343
MIB = 1 << 20
QUOTA_MIB = 40
KNOWN_FILES = 12


class Visitor(Record):
    def __init__(self, site: Any, name: str) -> None:
        super().__init__(site.folder, name)
        self.site, self.rng, self.serials = site, random.Random(name), itertools.count()

    def path(self, host: str, place: str = "") -> str:
        return f"{self.site.cluster.path(host)}/{TOP}/{place}"

    def deputy(self, host: str, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.site.cluster.inside(host), lab.DEPUTY, *words], stdin=subprocess.DEVNULL, capture_output=True, text=True, cwd="/")

    @contextlib.contextmanager
    def on(self, host: str) -> Iterator[int]:
        """All that goes through this descriptor meets one daemon, and no accepted loss."""
        with self.site.gate(host):
            top = os.open(self.path(host), os.O_RDONLY)
            try:
                yield top
            finally:
                changes.LIBC.close(top)

    @contextlib.contextmanager
    def errand(self, what: str, *hosts: str) -> Iterator[list[int]]:
        """Ends with a sync of each mount. After any error it raises `Stopped`. Gates are taken in order, so that waits form no cycle."""
        began = monotonic()
        try:
            with contextlib.ExitStack() as stack:
                tops = {host: stack.enter_context(self.on(host)) for host in sorted(hosts)}
                yield [tops[host] for host in hosts]
                for top in tops.values():
                    changes.checked(changes.LIBC.syncfs(top))
        except (OSError, sqlite3.Error) as error:
            name = changes.name_of(error) if isinstance(error, OSError) else error.sqlite_errorname
            self.note("errand failed", list(hosts), t0=began, what=what, error=name)
            raise Stopped from error


def connect(visitor: Visitor, host: str) -> contextlib.closing[sqlite3.Connection]:
    return contextlib.closing(sqlite3.connect(visitor.path(host, "books/db"), timeout=2, isolation_level=None))


def create_database(visitor: Visitor) -> None:
    os.mkdir(visitor.path("m0", "books"))
    with connect(visitor, "m0") as db:
        db.executescript("create table entries (name primary key, amount, padding); create table total (amount); insert into total values (0);")


def read_database(visitor: Visitor) -> None:
    host, began = visitor.rng.choice(visitor.site.hosts), monotonic()
    with visitor.errand("database", host), connect(visitor, host) as db:
        db.execute("begin")
        counts = dict(db.execute("select substr(name, 1, instr(name, '/') - 1), max(amount) from entries group by 1"))
        sums = [db.execute(f"select coalesce(sum(amount), 0) from {table}").fetchone()[0] for table in ("entries", "total")]
        amounts = [amount for (amount,) in db.execute("select amount from entries where name like ?", [f"{visitor.episode}/%"])]
        integrity = db.execute("pragma integrity_check").fetchone()[0]
    visitor.note("books read", [host], t0=began, latest=counts, own=amounts, sums=sums, integrity=integrity)


def use_database(visitor: Visitor) -> None:
    host, began, amount = visitor.rng.choice(visitor.site.hosts), monotonic(), next(visitor.serials)
    with visitor.errand("database", host), connect(visitor, host) as db:
        db.execute(f"pragma journal_mode = {visitor.rng.choice(['delete', 'truncate', 'persist'])}")
        db.execute("begin immediate")
        db.execute("insert into entries values (?, ?, ?)", [f"{visitor.episode}/{amount}", amount, os.urandom(visitor.rng.randrange(1500))])
        db.execute("update total set amount = amount + ?", [amount])
        db.execute("commit")
    visitor.note("booked", [host], t0=began, amount=amount)
    if visitor.rng.random() < 0.2:
        read_database(visitor)
    sleep(0.15)


def outcome(work: Callable[[], object]) -> str:
    """An error that a failed mount gives is raised instead."""
    try:
        work()
    except OSError as error:
        if (name := changes.name_of(error)) in ("EIO", "ESTALE", "ENOTCONN", "ECONNABORTED"):
            raise
        return name
    return "ok"


@contextlib.contextmanager
def acting_as(user: int) -> Iterator[None]:
    os.setegid(user)
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


class Trial:
    """`a` and `b` are one new directory on two mounts. Each trial returns its answers, and commons_rules.py has the right ones."""

    def __init__(self, visitor: Visitor, hosts: list[str], place: str, a: int, b: int) -> None:
        self.visitor, self.hosts, self.place, self.a, self.b = visitor, hosts, place, a, b
        changes.make(a, ["put", "file", "", 100])

    def status(self, command: str, name: str, *words: str) -> int:
        return self.visitor.deputy(self.hosts[0], command, self.visitor.path(self.hosts[0], f"{self.place}/{name}"), *words).returncode

    def may_read(self, user: int, name: str = "file") -> str:
        with acting_as(user):
            return outcome(lambda: using(self.b, name, os.O_RDONLY, os.fstat))

    def acl(self) -> list[object]:
        answers: list[object] = [self.may_read(STRANGER)]
        for user in (USER, STRANGER):
            changes.make(self.a, ["acl", "file", user])
            answers += [self.may_read(USER), self.may_read(STRANGER)]
        return answers

    def inheritance(self) -> list[object]:
        changes.make(self.b, ["put", "before", "", 0])
        os.setxattr(self.a, ACL.replace("access", "default"), acl_for(USER))
        changes.make(self.b, ["put", "after", "", 0])
        return [*(using(self.a, name, os.O_RDONLY, changes.user_in_acl) for name in ("before", "after")), self.may_read(USER, "after"), self.may_read(STRANGER, "after")]

    def open_descriptor(self) -> list[object]:
        def use(file: int) -> list[object]:
            os.chmod("file", 0, dir_fd=self.a)
            with acting_as(USER):
                sizes = [os.pwrite(file, b"x", 100), len(os.pread(file, 200, 0))]
            return [*sizes, self.may_read(USER)]

        os.chmod("file", 0o666, dir_fd=self.a)
        with acting_as(USER):
            file = os.open("file", os.O_RDWR, dir_fd=self.b)
        with open(file, "rb", buffering=0):
            return use(file)

    def attributes(self) -> list[object]:
        """An attribute takes its name, its value and 16 bytes."""
        def set_largest(file: int) -> list[object]:
            return [outcome(lambda size=size: os.setxattr(file, "user.a", bytes(size))) for size in (4096 - 22 + 1, 4096 - 22)]  # type: ignore[misc]

        return [*map(has_xattrs, self.hosts), *using(self.a, "file", os.O_RDONLY, set_largest), using(self.b, "file", os.O_RDONLY, os.listxattr)]

    def removed_directory(self) -> list[object]:
        def use(directory: int) -> list[object]:
            os.rmdir("gone", dir_fd=self.a)
            names = os.listdir(self.b)
            return [names, os.fstat(directory).st_nlink, os.listdir(directory), outcome(lambda: os.mkdir("new", dir_fd=directory))]

        os.mkdir("gone", dir_fd=self.b)
        return list(using(self.a, "gone", os.O_RDONLY, use))

    def obstacles(self, attempt: Callable[[], int]) -> list[object]:
        """Whether it is refused over an outside link, over another mount's writer, and then with neither."""
        os.mkdir("tree", dir_fd=self.b)
        os.link("file", "tree/file", src_dir_fd=self.b, dst_dir_fd=self.b)
        statuses = [attempt()]
        os.unlink("file", dir_fd=self.b)
        statuses.append(using(self.b, "tree/file", os.O_WRONLY, lambda _: attempt()))
        sleep(0.2)  # the kernel releases a file just after its close
        return [status != 0 for status in [*statuses, attempt()]]

    def over_a_lock(self, attempt: Callable[[], int]) -> list[object]:
        os.mkdir("tree", dir_fd=self.b)
        changes.make(self.b, ["rename", "file", "tree/file"])
        with open(os.open("tree/file", os.O_RDONLY, dir_fd=self.b), "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            return [attempt() != 0]

    def claim(self) -> list[object]:
        return self.obstacles(lambda: self.status("run", "tree", "--", "true"))

    def claim_over_a_lock(self) -> list[object]:
        return self.over_a_lock(lambda: self.status("run", "tree", "--", "true"))

    def seal(self) -> list[object]:
        return self.obstacles(lambda: self.status("seal", "tree"))

    def seal_over_a_lock(self) -> list[object]:
        return self.over_a_lock(lambda: self.status("seal", "tree"))

    def edge(self) -> list[object]:
        """A job tries to link and rename across its edge, and to remove its directory. Its shell prints each refusal."""
        script = "LC_ALL=C; export LC_ALL; touch own; ln own ../out; ln ../file in; perl -e 'rename(q(own), q(../out)) or warn qq($!\\n)'; rm own; rmdir ../tree; true"
        said = self.visitor.deputy(self.hosts[0], "run", self.visitor.path(self.hosts[0], f"{self.place}/tree"), "--", "sh", "-c", script).stderr
        return [said.count("Invalid cross-device link"), sorted(os.listdir(self.b))]

    def keep(self) -> list[object]:
        """--keep must not take over what is there."""
        os.mkdir("tree", dir_fd=self.b)
        changes.make(self.b, ["rename", "file", "tree/file"])
        status = self.status("run", "tree", "--keep", "1s", "--", "true")
        return [status, using(self.b, "tree", os.O_RDONLY, os.listdir), self.status("run", "missing", "--keep", "1s", "--", "true")]

    def archive(self) -> list[object]:
        """Its members lead out of the directory by `..`, by a symbolic link, and by a hard link."""
        members = [("../dots", tarfile.REGTYPE, ""), ("up", tarfile.SYMTYPE, ".."), ("up/through", tarfile.REGTYPE, ""), ("hard", tarfile.LNKTYPE, "../file")]
        with tarfile.open(path := f"{self.visitor.folder}/{self.visitor.episode}.tar", "w", format=tarfile.GNU_FORMAT) as archive:
            for name, kind, target in members:
                member = tarfile.TarInfo(name)
                member.type, member.linkname = kind, target
                archive.addfile(member)
        os.mkdir("tree", dir_fd=self.b)
        self.visitor.deputy(self.hosts[0], "unpack", path, self.visitor.path(self.hosts[0], f"{self.place}/tree"))
        return [sorted(os.listdir(self.b)), os.stat("file", dir_fd=self.b).st_nlink]

    def limit(self, mib: int) -> None:
        if self.status("quota", "tree", "--bytes", str(mib * MIB)):
            raise OSError(0, "deputy quota")

    def grow(self, top: int, name: str) -> str:
        return outcome(lambda: using(top, f"tree/{name}", os.O_WRONLY | os.O_CREAT, lambda file: os.ftruncate(file, MIB)))

    def raised_quota(self) -> list[object]:
        os.mkdir("tree", dir_fd=self.a)
        self.limit(1)
        answers: list[object] = [self.grow(self.b, "first"), self.grow(self.b, "second")]
        self.limit(2)
        return [*answers, self.grow(self.b, "second"), self.grow(self.b, "third"), outcome(lambda: changes.make(self.b, ["rename", "file", "tree/file"]))]

    def crowded_quota(self) -> list[object]:
        """Returns the MiB that two writers have got."""
        def fill(top: int) -> int:
            return next(count for count in itertools.count() if count > 10 * QUOTA_MIB or self.grow(top, f"{top}.{count}") != "ok")

        os.mkdir("tree", dir_fd=self.a)
        self.limit(QUOTA_MIB)
        with ThreadPoolExecutor() as threads:
            return [sum(threads.map(fill, [self.a, self.b]))]


TRIALS = ["acl", "inheritance", "open_descriptor", "attributes", "removed_directory", "claim", "claim_over_a_lock", "seal", "seal_over_a_lock", "edge", "keep", "archive", "raised_quota", "crowded_quota"]


def try_manners(visitor: Visitor) -> None:
    number, hosts, began = next(visitor.serials), visitor.rng.sample(visitor.site.hosts, 2), monotonic()
    name, place = TRIALS[number % len(TRIALS)], f"homes/{visitor.episode}.{number}"
    with visitor.errand(name, *hosts) as (first, second):
        os.mkdir(place, dir_fd=first)
        answers = using(first, place, os.O_RDONLY, lambda a: using(second, place, os.O_RDONLY, lambda b: getattr(Trial(visitor, hosts, place, a, b), name)()))
    visitor.note("trial", hosts, t0=began, what=name, answers=answers)
    sleep(0.15)


KINDS: dict[str, Callable[[Visitor], object]] = {"database": use_database, "manners": try_manners}


def objects(cluster: Any) -> dict[str, list[int]]:
    """The size and the time of each pack, in a store that is a directory."""
    found = {}
    for directory, _, names in os.walk(cluster.store):
        for path in (f"{directory}/{name}" for name in names if "/marks" not in directory):
            with contextlib.suppress(OSError):
                facts = os.stat(path)
                found[path.removeprefix(cluster.store)] = [facts.st_size, facts.st_mtime_ns]
    return found


def try_the_store(visitor: Visitor) -> None:
    """With no fault, four mounts write the same files in turn. Before the last, the store loses the shared packs that the others have led to."""
    cluster, paths = visitor.site.cluster, [f"homes/known-m4.{index}" for index in range(KNOWN_FILES)]

    def write(host: str) -> dict[str, list[int]]:
        before = objects(cluster)
        with visitor.errand("known bytes", host) as (top,):
            for index in range(KNOWN_FILES):
                changes.make(top, ["put", f"homes/known-{host}.{index}", f"known/{index}", MIB])
        sleep(0.5)
        return {key: facts for key, facts in objects(cluster).items() if key not in before}

    closed = [stat.S_IMODE(os.stat(path).st_mode) & 0o077 == 0 for path in [*(f"{cluster.root}/{it}/data" for it in lab.S), *(it.path for it in os.scandir(cluster.store) if it.is_dir())]]
    visitor.note("closed to others", [], answers=closed)
    added = [write(host) for host in ("m0", "m1", "m2")]
    visitor.note("stored again", ["m2"], written=KNOWN_FILES * MIB, stored=[sum(size for size, _ in it.values()) for it in added])
    lost = [key for it in added for key, (size, _) in it.items() if "/shared/" in key and size >= MIB]
    for key in lost:
        os.unlink(cluster.store + key)
    write("m4")
    with contextlib.suppress(Stopped), visitor.errand("known bytes", "m3") as (top,):
        visitor.note("known bytes read", ["m3"], lost=len(lost), checksums=[sight and sight[3] for sight in changes.look(top, paths).values()])
