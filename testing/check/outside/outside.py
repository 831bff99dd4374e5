"""One run: a load on a cluster under faults, and the verdict on its record. `run-all` makes several.

    DEPUTY=PROGRAM unshare --mount python3 outside.py DIR --seed N [--older-load | --heavy | --commons] [--servers 6] [--s3] [--upgrade NEXT]

The load is the episodes. `--older-load` runs the calls and rules of check.py instead, on this file's clusters and with its further storms.
`--heavy` runs those of heavy.py and ledger.py, and `--commons` those of commons.py and commons_rules.py."""

import argparse
import contextlib
import ctypes
import glob
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import sys
import types
from collections.abc import Callable, Iterator
from time import monotonic, sleep, time
from typing import Any

import calls
import check
import faults
import jobs
import judge
import lab

import commons
import commons_rules
import episodes
import heavy
import later
import ledger
import rules
import upgrades
from episodes import Episode, Site
from trees import Line, Stopped

Fault = Iterator[float]
SET_CHILD_SUBREAPER = 36
PATIENCE = 60
STORMS = "mounts mounts mixed losses all-servers elections blackout store slow-store replace disks growth homes homes disk-cache"


def cluster_class(base: Any, servers: int) -> Any:
    class Cluster(base):  # type: ignore[misc]
        """Any number of servers from three on, and a disk cache and a build for each machine."""

        def __init__(self, *arguments: Any) -> None:
            lab.S[:] = [f"s{number}" for number in range(servers)]
            self.builds: dict[str, str] = {}
            super().__init__(*arguments)
            self.spares: list[str] = [name for name in self.spares if name not in lab.S]
            for number, name in enumerate(lab.S):
                self.ip[name], self.lives[name] = f"10.78.0.{number + 1}", 0

        def make_store(self) -> list[str]:
            return [*super().make_store(), "--servers", str(servers)]

        def start(self, node: str) -> None:
            os.environ.update(DEPUTY_CACHE_DIR=f"{self.root}/cache-{node}", DEPUTY_CACHE_SIZE="256M")
            installed, lab.DEPUTY = lab.DEPUTY, self.builds.setdefault(node, os.path.realpath(lab.DEPUTY))
            try:
                super().start(node, *["--metrics", f"{self.ip[node]}:{heavy.METRICS_PORT}"] * (node in self.M))
            finally:
                lab.DEPUTY = installed

    return Cluster


class Faults(upgrades.Faults):
    shards = 4
    lure = types.SimpleNamespace()

    def all_servers(self) -> Fault:
        """This replaces a storm that restarts only three."""
        with self.harm("servers", "power cut", lab.S):
            self.c.power_cut()
            yield self.between(0.1, 3)
            for name in self.rng.sample(lab.S, len(lab.S)):
                self.c.start(name)
                yield self.between(0, 0.3)
            yield from self.until("available")

    def grow(self) -> Fault:
        """A server dies as shards are added, and so may the command. It is then run again."""
        self.shards += 2
        words = ["add-shards", "--up-to", str(self.shards)]
        interrupted = self.c.operate(*words)
        yield self.between(0.05, 0.8)
        if self.rng.random() < 0.5:
            interrupted.kill()
        yield from self.restart_server("same")
        yield from self.until("healthy")
        interrupted.kill()
        yield from self.command(*words, refusal="has no leader")  # the lead may be going back to the restarted server

    def harm_homes(self) -> Fault:
        """Any server may be a mount's home, though it leads no shard."""
        for _ in range(2):
            self.leaders = list(lab.S)
            yield from self.rng.choice([self.pause_server, self.cut_server, lambda: self.restart_server("same")])()
            yield from self.until("healthy")

    def destroy_server(self) -> Fault:
        """Nobody steps in until the cluster has moved its replicas. It takes --replace-after, and a server to spare."""
        gone = self.rng.choice(self.leaders)
        with self.harm("server", "destroyed", [gone]):
            self.c.crash(gone)
            end, placed = monotonic() + PATIENCE + int(os.environ["DEPUTY_REPLACE_AFTER"]), [int(gone[1:])]
            while int(gone[1:]) in placed and monotonic() < end:
                yield 0.5
                placed = [replica["server"] for shard in self.c.status()["shards"] for replica in shard["replicas"]] or placed
            self.answer("moves: a silent server's replicas are replaced", int(gone[1:]) not in placed, str(placed), True)
        yield from self.replace_server(gone)

    def spoil_disk_caches(self) -> Fault:
        for _ in range(15):
            for path in glob.glob(f"{self.c.root}/cache-m*/**", recursive=True):
                with contextlib.suppress(OSError), open(path, "r+b") as file:
                    size = os.fstat(file.fileno()).st_size
                    for _ in range(min(size // 20000, 400)):
                        os.pwrite(file.fileno(), b"spoiled", self.rng.randrange(size - 7))
                    if self.rng.random() < 0.02:
                        os.unlink(path)
            yield 0.2

    def backlog(self) -> Fault:
        """Large bursts are drawn to one mount, which lacks the store or a server. It fails once it has much unsaved."""
        m, wanted, end = self.rng.choice(self.victims), self.rng.choice([2000, 4000, 8000]), monotonic() + 8
        self.lure.value = self.c.M.index(m)
        yield self.between(0.3, 1.5)
        dam = self.mount_without_store(m) if self.rng.random() < 0.8 else self.cut_mount(m, from_all=0)
        next(dam)
        while heavy.unsaved(self.c, m) < wanted and monotonic() < end:
            yield 0.1
        self.lure.value = -1
        if self.rng.random() < 0.25:  # so that it fails as the backlog drains
            list(dam)
            yield self.between(0, 0.3)
        yield from self.rng.choice([self.kill_mount(m), self.kill_mount(m), self.pause_mount(m, 4), self.cut_mount(m, 4, from_all=1), self.evict_mount(m), self.stop_mount(m)])
        list(dam)

    def dammed(self) -> list[tuple[float, Fault]]:
        """The store is away, so that every mount has much unsaved. The servers fail just before it is back, or as the backlogs drain."""
        def dam(seconds: float) -> Fault:
            self.lure.value = self.c.M.index(m)
            with self.harm("store", "away"):
                self.c.store_away()
                yield seconds
                self.c.store_back()
            self.lure.value = -1

        seconds, m = self.between(3, 7), self.rng.choice(self.victims)
        blow = self.rng.choice([self.all_servers, self.all_servers, self.restart_server, self.pause_server, self.cut_server, self.grow, self.blackout])
        return [(0, dam(seconds)), (seconds + self.between(-1, 0.7), blow())] + self.perhaps([(seconds + self.between(-1, 0.7), self.kill_mount(m))])

    def fill_disk(self) -> Fault:
        """Something else takes all or nearly all of a server's disk, as the backlogs grow. Only the heavy load expects ENOSPC."""
        server, self.lure.value = self.rng.choice(self.leaders), self.rng.randrange(len(self.c.M))
        yield self.between(0.5, 3)
        with self.harm("server", "its disk is full", [server]), open(path := f"{self.c.root}/{server}/filler", "wb") as file:
            for size in [256 << 20, 16 << 20, 1 << 20, 4096][: self.rng.choice([2, 4])]:
                while not lab.libc.fallocate(file.fileno(), 0, *map(ctypes.c_long, (os.fstat(file.fileno()).st_size, size))):
                    pass
            yield self.between(3, 9)
            os.unlink(path)
        self.lure.value = -1

    def outlast_store_lease(self) -> Fault:
        self.lure.value = self.rng.randrange(len(self.c.M))
        with self.harm("store", "away"):
            self.c.store_away()
            yield 40
            with self.harm("servers", "without the store for longer than its lease", lab.S):
                yield self.between(8, 12)
                self.c.store_back()
                yield from self.until("available")
        self.lure.value = -1

    def storms(self) -> dict[str, Callable[[], list[tuple[float, Fault]]]]:
        return {
            **super().storms(),
            "backlog": lambda: [(0, self.backlog())] + self.perhaps([(self.between(2, 8), self.rng.choice([self.restart_server, self.pause_server, self.cut_server])())]),
            "dammed": self.dammed,
            "full-disk": lambda: [(0, self.fill_disk())] + self.perhaps([(4, self.kill_mount(self.rng.choice(self.victims)))]),
            "store-lease": lambda: [(0, self.outlast_store_lease())],
            "growth": lambda: [(0, self.grow())],
            "destruction": lambda: [(0, self.destroy_server())] + self.perhaps([(10, self.kill_mount(self.rng.choice(self.victims)))]),
            "homes": lambda: [(0, self.harm_homes())],
            "disk-cache": lambda: [(0, self.spoil_disk_caches())],
        }


def accept_losses(cluster: Any, site: Site, host: str) -> None:
    while True:
        sleep(0.4)
        status, text = cluster.loss(host, "--json")
        if status == 1 and text:
            site.epochs[host].value += 1
            while cluster.loss(host, "--accept")[0]:
                sleep(0.2)
            site.epochs[host].value += 1


def repeat(site: Site, stop: Any, name: str, play: Callable[[Episode], None]) -> None:
    for number in itertools.count():
        if stop.value:
            return
        try:
            play(Episode(site, f"{name}-{number}"))
        except Stopped:
            sleep(0.3)
        sleep(0.1)


def gather(folder: str) -> list[Line]:
    lines: list[Line] = []
    for path in glob.glob(f"{folder}/*.lines"):
        with open(path) as file:
            lines += map(json.loads, file)
    return lines


def audit(site: Site, host: str, trees: list[Line]) -> None:
    episode = Episode(site, f"audit-{host}")
    for tree in trees:
        episode.look(host, tree)


def await_all(episode: Episode, workers: list[Any]) -> bool:
    end = monotonic() + PATIENCE
    results = [worker.wait(max(end - monotonic(), 0)) for worker in workers]
    episode.note("ended", [], finished=set(results) == {"ok"}, results=results)
    return "HUNG" not in results


def exercise(cluster: Any, site: Site, log: Any, options: argparse.Namespace) -> None:
    hosts, stop, seed = cluster.M, multiprocessing.RawValue("b"), options.seed
    idle = types.SimpleNamespace(pids={host: [] for host in hosts}, hoarding={host: types.SimpleNamespace() for host in hosts})
    injector, own = Faults(cluster, idle, log, random.Random(seed)), Episode(site, "run")
    lab.Job(check.watch_machine, site.folder)
    episodes.set_up(own)
    for host in hosts:
        lab.Job(accept_losses, cluster, site, host)
    workers = [lab.Job(repeat, site, stop, f"{kind}-{seed}", play) for kind, play in (episodes.KINDS | episodes.UNPRIVILEGED | later.KINDS).items()]
    workers += [lab.Job(repeat, site, stop, f"crowd-{seed}.{k}", lambda e, host=host: episodes.crowd(e, host)) for k, host in enumerate(hosts * options.crowds)]
    injector.rage(options.seconds, options.storms.split(","))
    stop.value = 1
    if not await_all(own, workers):
        return
    injector.revive()
    with injector.harm("servers", "power cut", lab.S):
        cluster.crash(*hosts)
        cluster.power_cut()
        for node in lab.S + hosts:
            cluster.start(node)
        injector.run([(0, injector.until("healthy"))])
    trees = list({rules.key_of(line): line["tree"] for line in gather(site.folder) if "tree" in line}.values())
    auditors = [lab.Job(audit, site, host, trees[number :: len(hosts)]) for number, host in enumerate(hosts)]
    await_all(own, [*auditors, lab.Job(episodes.audit_shared, Episode(site, "audit-shared")), lab.Job(later.audit, Episode(site, "audit-later"), gather(site.folder))])
    fsck = cluster.admin("fsck")
    log.note("fsck", status=fsck.returncode, text=(fsck.stdout + fsck.stderr)[-1500:])
    injector.revive()


def report(out: str) -> bool:
    with open(f"{out}/record.json") as file:
        lines, events = json.load(file)
    older, newer = judge.judge(events), rules.judge(lines, [event for event in events if event["op"] == "fault"])
    print(older.report(), newer.report(), sep="\n\n")
    return bool(older.broken or newer.broken)


def run(options: argparse.Namespace, out: str) -> None:
    os.makedirs(out)
    with (faults.S3Cluster if options.s3 else faults.Cluster)() as cluster:
        os.mkdir(folder := f"{cluster.root}/episodes")
        os.chmod(folder, 0o777)
        roots, launchers = {m: cluster.path(m) for m in cluster.M}, {m: cluster.inside(m) for m in cluster.M}
        site = Site(lab.DEPUTY, folder, roots, launchers, {m: multiprocessing.RawValue("l") for m in cluster.M}, jobs.daemon_of, cluster.root, upgrades.SPARES_JOBS)
        log = calls.Recorder(folder, "check")
        for host in cluster.M:
            log.note("start", mount=host, seed=options.seed, wall=time(), s3=options.s3, synchronous=[])
        try:
            exercise(cluster, site, log, options)
        finally:
            check.note_evictions(cluster, log)
            with open(f"{out}/record.json", "w") as file:
                json.dump([gather(folder) + upgrades.ANSWERS, calls.gather(folder)], file)
            for path in glob.glob(f"{cluster.root}/*.log"):
                shutil.copy(path, out)


def end_descendants() -> None:
    """Jobs' keepers and daemons outlive their callers, and come to this process as orphans."""
    for _ in range(100):
        with open(f"/proc/self/task/{os.getpid()}/children") as file:
            children = [int(word) for word in file.read().split()]
        if not children:
            return
        for child in children:
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, os.WNOHANG)
        sleep(0.05)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--crowds", type=int, default=1, help="writers of busy shared directories on each mount; 4 make them move")
    parser.add_argument("--storms", help="only these kinds, with commas between")
    parser.add_argument("--s3", action="store_true")
    parser.add_argument("--upgrade", metavar="NEXT", help="roll back and forth to this build of the next format, and finish; that takes a further minute or so")
    parser.add_argument("--older-load", action="store_true")
    parser.add_argument("--heavy", action="store_true", help="the heavy load and its rules")
    parser.add_argument("--commons", action="store_true", help="the commons load and its rules")
    parser.add_argument("--eager", action="store_true", help="with --commons: a test's setting by which light loads move directories. Repeat what it finds without it")
    parser.add_argument("--files", type=int, default=5000, help="in each large tree of the heavy load")
    parser.add_argument("--crew", help="the workers of the heavy load or the commons")
    parser.add_argument("--omit", default="", help="kinds of change that the heavy load leaves out: see bursts.WEIGHTS")
    parser.add_argument("--judge", action="store_true", help="only judge the record of that seed again")
    parser.add_argument("--narrowed", action="store_true", help="with --older-load: also the requests that are known to go wrong with no fault")
    parser.add_argument("--sync", action="store_true", help="with --older-load: mount m4 with --sync")
    parser.set_defaults(only=None, keep=True)
    options = parser.parse_args()
    out = f"{options.dir}/seed-{options.seed}"
    options.storms = options.storms or (heavy.STORMS if options.heavy else commons.STORMS if options.commons else STORMS).replace(" ", ",")
    options.crew = options.crew or (commons.CREW if options.commons else heavy.CREW).replace(" ", ",")
    load, judgement = (heavy.run, ledger.report) if options.heavy else (commons.run, commons_rules.report) if options.commons else (run, report)
    if options.judge:
        return judgement(out)
    os.umask(0o022)
    os.makedirs(options.dir, exist_ok=True)
    episodes.LIBC.prctl(SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    faults.Cluster, faults.S3Cluster = (cluster_class(base, options.servers) for base in (faults.Cluster, faults.S3Cluster))
    faults.Faults = Faults
    try:
        upgrades.install(options.upgrade, f"{out}.deputy")
        if options.older_load:
            is_broken, answers = check.run(options), rules.judge(upgrades.ANSWERS, [])
            print(answers.report())
            return bool(is_broken or answers.broken)
        load(options, out)
    finally:
        end_descendants()
    return judgement(out)


if __name__ == "__main__":
    sys.exit(main())
