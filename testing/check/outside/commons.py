"""The commons load: workers keep files in directories that all of them share, and change them from one mount or job after another.

It is shaped to make the cluster move those directories, put small writes into bundles, and share and retire packs. Ambushes bring faults
just as one of those begins. Nothing is judged here: see commons_rules.py."""

import argparse
import glob
import itertools
import json
import multiprocessing
import os
import random
import re
import shutil
import sys
import types
from collections.abc import Callable, Iterator
from time import monotonic, sleep, time
from typing import Any

import calls
import check
import faults
import heavy
import lab

import changes
import errands
from changes import Change, Sight
from errands import Visitor
from trees import Line, Stopped

Fault = Iterator[float]
CREW = "movers movers movers movers bundlers bundlers bundlers bundlers ballast sharers sharers sharers database database manners"
STORMS = "ambush-move ambush-move ambush-move ambush-bundle ambush-bundle ambush-share ambush-share mounts mixed all-servers elections store slow-store disks replace growth"
# So little room makes a shard move its small writes to the store at about 3 MB.
DISK_BYTES = "350M"
PATIENCE = 150
SPREAD = [f"spread/d{number}" for number in range(12)]
ROUND_SECONDS = 6
ROUND_DIRECTORIES = 5
CATALOGUE_SECONDS = 5
# Each job leaves a small pack on most shards, and a bundle takes 64 of those.
JOBS_FOR_A_BUNDLE = 90
BUNDLE = re.compile(r"/0-\w+r$")

EDITS = {"append": 6, "overwrite": 3, "truncate": 2, "punch": 1, "chmod": 2, "acl": 2, "fsync": 2, "copy": 2, "rename": 4, "link": 2, "exchange": 1}
WEIGHTS = {
    "movers": EDITS | {"put": 25, "rename": 14, "link": 5, "exchange": 3, "unlink": 6},
    "bundlers": EDITS | {"put": 40, "unlink": 2},
    "sharers": EDITS | {"put": 30, "unlink": 12, "copy": 5},
}
MOST_FILES = {"movers": 120, "bundlers": 220, "sharers": 30}


class Keeper(Visitor):
    """Owns some names. `files` has the inode number and the size behind each, as of the last look."""

    def __init__(self, site: Any, name: str) -> None:
        super().__init__(site, name)
        self.kind, self.tag = name.partition("-")[0], "." + name.rpartition("-")[2]
        self.files: dict[str, Sight] = {}

    def new_path(self) -> str:
        is_moving = self.kind == "movers" or self.rng.random() < 0.15
        directory = f"round{self.site.round.value}/c{self.rng.randrange(ROUND_DIRECTORIES)}" if is_moving else self.rng.choice(SPREAD)
        return f"{directory}/{self.rng.randbytes(6).hex()}{self.tag}"

    def new_bytes(self) -> list[Any]:
        """The sharers draw from a catalogue that changes, and at times go back to bytes whose pack is being retired."""
        if self.kind != "sharers":
            return [self.rng.randbytes(6).hex(), self.rng.randint(1, 9000 if self.kind == "bundlers" else 2000)]
        edition = int(monotonic() / CATALOGUE_SECONDS) - self.rng.choice([0, 0, 0, 1, self.rng.randrange(12)])
        source = random.Random(name := f"{edition}/{self.rng.randrange(6)}")
        return [name, source.randint(*source.choice([(2000, 40000), (40000, 300000), (40000, 300000), (1000000, 1400000)]))]

    def plan(self, count: int) -> list[Change]:
        files, plan = {path: (sight[0], sight[2]) for path, sight in self.files.items()}, list[Change]()
        for number in range(count):
            kind = self.rng.choices(list(WEIGHTS[self.kind]), list(WEIGHTS[self.kind].values()))[0] if len(files) > 2 else "put"
            if len(files) > MOST_FILES[self.kind] and kind in ("put", "copy", "link"):
                kind = "unlink"
            new, source = self.new_path(), self.rng.randbytes(6).hex()
            if kind == "put":
                plan.append([kind, new, *self.new_bytes()])
                files[new] = -number, plan[-1][3]
                continue
            path, other = (self.rng.choice(list(files)[-6:] if self.rng.random() < 0.4 else list(files)) for _ in range(2))
            offset, size, are_apart = self.rng.randint(0, files[path][1]), self.rng.randint(1, 5000), files[path][0] != files[other][0]
            if kind == "exchange" and not are_apart:
                continue
            target = other if kind == "exchange" or kind == "rename" and are_apart and self.rng.random() < 0.2 else new
            arguments: dict[str, list[Any]] = {"append": [source, size], "overwrite": [source, size, offset], "punch": [size, offset], "truncate": [offset + size % 2 * size],
                                               "chmod": [self.rng.randrange(0o1000)], "acl": [size], "fsync": [], "unlink": []}
            plan.append([kind, path, *arguments.get(kind, [target])])
            if kind == "exchange":
                files[path], files[target] = files[target], files[path]
            elif kind in ("copy", "link", "rename"):
                files[target] = (-number, files[path][1]) if kind == "copy" else files[path]
            if kind in ("rename", "unlink"):
                del files[path]
        return plan

    def job(self, host: str, plan: list[Change], paths: list[str]) -> tuple[int, list[Any], str]:
        order = f"{self.folder}/{self.episode}.order"
        with open(order, "w") as file, open(f"{order}.answers", "w"):
            json.dump({"top": self.path(host), "changes": plan, "paths": paths}, file)
        done = self.deputy(host, "run", self.path(host, f"homes/{self.episode}"), "--force", "--", sys.executable, "-BS", os.path.abspath(changes.__file__), order)
        with open(f"{order}.answers") as file:
            return done.returncode, [json.loads(text) for text in file if text.endswith("\n")], done.stderr[-400:]

    def change(self, host: str, plan: list[Change]) -> None:
        began, answers = monotonic(), list[Any]()
        outcome: Line = {"saved": False}
        if self.rng.random() < {"movers": 0.02, "bundlers": 0.95, "sharers": 0.15}[self.kind]:
            status, answers, text = self.job(host, plan, [])
            self.site.jobs.value += self.kind == "bundlers" and host != "m3"
            outcome = {"saved": status == 0, "by_job": True} | ({"error": f"status {status}", "text": f"{answers[-1:]} {text}"} if status else {})
        else:
            try:
                with self.on(host) as top:
                    for change in plan:
                        answers.append(changes.make(top, change))
                    if self.rng.random() < 0.6:
                        changes.checked(changes.LIBC.syncfs(top))
                        outcome["saved"] = True
            except OSError as error:
                outcome["error"] = changes.name_of(error)
        self.note("changed", [host], t0=began, changes=plan, inodes=[it for it in answers if isinstance(it, int)], **outcome)

    def look(self, paths: list[str], but: str | None = None, final: bool = False) -> None:
        """Tries mounts and jobs until one answers. A new job has nothing in its memory."""
        while True:
            host, began, listed = self.rng.choice([it for it in self.site.hosts if it != but]), monotonic(), {}
            try:
                if not final and self.rng.random() < 0.04:
                    status, answers, text = self.job(host, [], paths)
                    if status:
                        raise OSError(0, f"status {status} {answers[-1:] if status == 9 else ''} {text}")
                    seen = answers[0]
                else:
                    with self.on(host) as top:
                        seen = changes.look(top, paths)
                        for directory in {os.path.dirname(path) for path in (paths if final else paths[: self.rng.random() < 0.1])}:
                            listed[directory] = [name for name in changes.using(top, directory, os.O_RDONLY, os.listdir) if name.endswith(self.tag)]
            except OSError as error:
                self.note("look failed", [host], t0=began, error=changes.name_of(error))
                sleep(0.3)
                continue
            self.note("looked", [host], t0=began, seen=seen, listed=listed, final=final)
            self.files = {path: sight for path, sight in (self.files | seen).items() if sight}
            return

    def turn(self) -> None:
        host, plan = self.rng.choice(self.site.hosts), self.plan(self.rng.choice([2, 5] if self.kind == "sharers" else [8, 12, 16] if self.kind == "bundlers" else [1, 4, 12, 30]))
        if not plan:
            return
        self.change(host, plan)
        if self.rng.random() < 0.1:
            sleep(self.rng.random())
        touched = {word for change in plan for word in change[1:3] if str(word).endswith(self.tag)}
        inodes = {self.files[path][0] for path in touched & set(self.files)}
        paths = [*touched | {path for path, sight in self.files.items() if sight[0] in inodes} | set(self.rng.sample(list(self.files), min(len(self.files), 12 if self.kind == "bundlers" else 3)))]
        self.look(self.rng.sample(paths, len(paths)), but=host)
        sleep(0.1 * (self.kind == "sharers"))


def ballast(visitor: Visitor) -> None:
    """Small synced writes push the older ones out to the store."""
    if visitor.site.jobs.value < JOBS_FOR_A_BUNDLE:
        sleep(0.1)
        return
    host, visitor.site.jobs.value = visitor.rng.choice([it for it in visitor.site.hosts if it != "m3"]), 0
    with visitor.errand("ballast", host) as (top,):
        for directory in SPREAD:
            with open(os.open(f"{directory}/ballast", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644, dir_fd=top), "wb", buffering=0) as file:
                for _ in range(25):
                    file.write(os.urandom(30000))
                    os.fsync(file.fileno())


def open_round(visitor: Visitor) -> None:
    """A directory moves only once. So new ones keep coming, all on one shard, each with a first entry that holds it there."""
    number = next(visitor.serials) + 1
    with visitor.errand("round", "m0") as (top,):
        os.mkdir(f"round{number}", dir_fd=top)
        for index in range(ROUND_DIRECTORIES):
            os.mkdir(f"round{number}/c{index}", dir_fd=top)
            changes.make(top, ["put", f"round{number}/c{index}/first", "", 0])
    visitor.site.round.value = number


def keep_opening_rounds(visitor: Visitor) -> None:
    sleep(ROUND_SECONDS)
    open_round(visitor)


def work(site: Any, name: str) -> None:
    kind = name.partition("-")[0]
    chores: dict[str, Callable[[Visitor], object]] = {"ballast": ballast, "rounds": keep_opening_rounds, **errands.KINDS}
    keeper = Keeper(site, name)
    next(keeper.serials)  # 0 is the first round's, and no amount
    while not site.stop.value:
        try:
            chores[kind](keeper) if kind in chores else keeper.turn()
        except Stopped:
            sleep(0.3)
    with open(f"{site.folder}/{name}.paths", "w") as file:
        json.dump(list(keeper.files), file)


def audit(site: Any, name: str) -> None:
    with open(f"{site.folder}/{name}.paths") as file:
        paths = json.load(file)
    if name.startswith("database"):
        errands.read_database(Visitor(site, name))
    elif paths:
        Keeper(site, name).look(paths, final=True)


def watch_store(visitor: Visitor) -> None:
    """Notes each key that comes to hold another object than it did."""
    known: dict[str, list[int]] = {}
    while True:
        sleep(0.5)
        found = errands.objects(visitor.site.cluster)
        new, rewritten = found.keys() - known.keys(), {key: [known[key], it] for key, it in found.items() if known.get(key, it) != it}
        if new or rewritten:
            visitor.note("objects", [], rewritten=rewritten, new=len(new), bundles=sum(bool(BUNDLE.search(key)) for key in new), shared=sum("/shared/" in key for key in new))
        known |= found


def orders_to_move(cluster: Any) -> int:
    return sum(lab.get(path).count(b"order=Relocate") for path in glob.glob(f"{cluster.root}/s*.log"))


def with_ambushes(base: Any) -> Any:
    class Faults(base):  # type: ignore[misc]
        leaders: list[str]

        def sign(self, event: str) -> set[Any]:
            """It gains a member as the event begins."""
            if event == "move":
                return {orders_to_move(self.c)}
            return set(glob.glob(f"{self.c.store}/*/shared/**" if event == "share" else f"{self.c.store}/*/*/0-*r", recursive=True))

        def ambush(self, event: str) -> Fault:
            """Shard 0's leader runs the balancer, the movers and the index, so it is struck most."""
            first = [f"s{it['leader']}" for it in self.c.status()["shards"][:1] if it["leader"] is not None]
            before, end = self.sign(event), monotonic() + (30 if event == "bundle" else 10)
            while not (has_begun := bool(self.sign(event) - before)) and monotonic() < end:
                yield 0.01
            self.log.note("ambush", event=event, has_begun=has_begun)
            yield self.rng.choice([0, self.between(0, 0.03), self.between(0, 0.2)])
            self.leaders = first if first and event != "bundle" and self.rng.random() < 0.6 else self.leaders
            m = self.rng.choice(self.victims)
            on_servers = [self.all_servers(), self.all_servers(), self.restart_server("same"), self.restart_server(), self.pause_server(), self.cut_server()]
            yield from self.rng.choice(on_servers + [self.kill_mount(m), self.pause_mount(m), self.evict_mount(m)] * (event != "bundle") + [self.store_away()] * (event != "move"))

        def storms(self) -> dict[str, Callable[[], list[tuple[float, Fault]]]]:
            return super().storms() | {f"ambush-{event}": lambda event=event: [(0, self.ambush(event))] for event in ("move", "bundle", "share")}  # type: ignore[no-any-return]

    return Faults


def set_up(site: Any, own: Visitor) -> None:
    os.makedirs(own.path("m0", "spread"))
    os.mkdir(own.path("m0", "homes"))
    for directory, host in zip(SPREAD, itertools.cycle(site.hosts[1:])):
        os.mkdir(own.path("m0", directory))
        lab.put(own.path(host, f"{directory}/ballast"))
    errands.create_database(own)
    open_round(own)
    for host in site.hosts:
        lab.syncfs(own.path(host))


def exercise(site: Any, log: Any, options: argparse.Namespace) -> None:
    cluster, hosts, own = site.cluster, site.hosts, Visitor(site, "run")
    idle = types.SimpleNamespace(pids={host: [] for host in hosts}, hoarding={host: types.SimpleNamespace() for host in hosts})
    injector = with_ambushes(faults.Faults)(cluster, idle, log, random.Random(options.seed))

    def have_ended(crew: list[Any]) -> bool:
        end = monotonic() + PATIENCE
        results = [job.wait(max(end - monotonic(), 0)) for job in crew]
        return bool(own.note("ended", [], finished=set(results) == {"ok"}, results=results)["finished"])

    set_up(site, own)
    lab.Job(check.watch_machine, site.folder)
    for host in hosts:
        lab.Job(heavy.accept_losses, site, host)
    watchers = [lab.Job(watch_store, Visitor(site, "store")) for _ in range(not options.s3)]
    names = [f"{kind}-{options.seed}n{number}" for number, kind in enumerate(["rounds", *options.crew.split(",")])]
    crew = [lab.Job(work, site, name) for name in names]
    injector.rage(options.seconds, options.storms.split(","))
    site.stop.value = 1
    if not have_ended(crew):
        return
    injector.revive()
    with injector.harm("failed", "killed", hosts), injector.harm("servers", "power cut", lab.S):
        cluster.crash(*hosts)
        cluster.power_cut()
        for host in hosts:
            shutil.rmtree(f"{cluster.root}/cache-{host}", ignore_errors=True)
        for node in lab.S + hosts:
            cluster.start(node)
        injector.run([(0, injector.until("healthy"))])
    sleep(2)  # for the losses of the killed mounts to be accepted
    have_ended([lab.Job(audit, site, name) for name in names])
    fsck = cluster.admin("fsck")
    log.note("fsck", status=fsck.returncode, text=(fsck.stdout + fsck.stderr)[-1500:])
    for watcher in watchers:
        watcher.kill()
        have_ended([lab.Job(errands.try_the_store, own)])
    injector.revive()


def gather(folder: str) -> list[Line]:
    lines: list[Line] = []
    for path in glob.glob(f"{folder}/*.lines"):
        with open(path) as file:
            lines += [json.loads(text) for text in file if text.endswith("\n")]
    return lines


def run(options: argparse.Namespace, out: str) -> None:
    os.makedirs(out)
    lab.Lab.mount_options = []
    os.environ.update(DEPUTY_DISK_BYTES=DISK_BYTES, DEPUTY_TEST_EAGER_BALANCER=json.dumps(options.eager))
    with (faults.S3Cluster if options.s3 else faults.Cluster)() as cluster:
        os.mkdir(folder := f"{cluster.root}/commons")
        site, log = heavy.Site(cluster, folder, 0), calls.Recorder(folder, "check")
        site.round, site.jobs = multiprocessing.RawValue("l"), multiprocessing.RawValue("l")
        for host in cluster.M:
            log.note("start", mount=host, seed=options.seed, wall=time(), s3=options.s3, synchronous=[])
        try:
            exercise(site, log, options)
        finally:
            check.note_evictions(cluster, log)
            Visitor(site, "run").note("moves", [], orders=orders_to_move(cluster))
            losses = [{"episode": "losses", "op": "loss", "hosts": [it["host"]], "t0": it["t0"], "t1": it["t1"]} for it in heavy.gather(folder)]
            with open(f"{out}/commons.json", "w") as file:
                json.dump([gather(folder) + losses, calls.gather(folder)], file)
            for path in glob.glob(f"{cluster.root}/*.log"):
                shutil.copy(path, out)
