"""Judges the record of the commons load. A model with every byte follows each worker's files. commons_forge.py shows that each rule can fail."""

import functools
import json
import os
import re
import zlib
from collections import Counter
from collections.abc import Callable
from typing import Any, NamedTuple

import judge

import changes
import rules
from changes import Change, Sight
from trees import Line

bytes_of = functools.cache(changes.bytes_of)
MIB = 1 << 20
QUOTA_MIB, MARGIN_MIB = 40, 16
LOSS_TOLD_WITHIN = 60
# SQLite reports EIO from a read as SQLITE_CORRUPT. Real damage would stay, and the next reader would meet it.
ERRORS_OF_A_FAILED_MOUNT = r"EIO|ESTALE|ENOTCONN|ECONNABORTED|SQLITE_(IOERR|CANTOPEN|READONLY|CORRUPT)|.*status (9|125)|.*deputy quota"

BYTES = {"movers": "in directories that move (D249)", "bundlers": "among bundles (D239)", "sharers": "in shared packs (D8 D49 D217)"}
LAST = "a file is whole after the last power cut, with nothing cached (B1 D1)"
PREFIX = "a loss leaves a prefix in each directory, and whole renames (B2 D6)"
PARTS = "a loss leaves a version of each file, no older than its sync or than later changes in its directories (B1 D4)"
CAUSE = "only a mount or job that has failed loses work, and it says so (B5 D18 D20)"
IDENTITY = "a file keeps its inode number, no other gets it, and its link count is true (B7 D9)"
LISTING = "a listing has just the names (B3 D249)"
ERRORS = "errors: a call fails only for a failure of its own mount (D21)"
ENDS = "hangs: once all is healed, everything ends (D23)"
COMMITS = "SQLite: each commit stays (D86)"
SOUND = "SQLite: the database is sound, and has whole transactions (D86)"
KEYS = "store: no key is written twice (D162)"
CLOSED = "store: only their maker can read it and the servers' disks (D129)"
ONCE = "store: known bytes are not stored again (D166)"
LOST_PACK = "store: no sync rests on a lost shared pack (D236)"


class Right(NamedTuple):
    """`needs_calm` is for trials whose commands or open files an eviction can thwart with no error."""

    promise: str
    holds: Callable[[list[Any]], bool]
    needs_calm: bool = False


def attributes_are_right(answers: list[Any]) -> bool:
    can_set, can_list, *rest = answers
    return bool(rest == [*(["ENOSPC", "ok"] if can_set else ["ENOTSUP"] * 2), ["user.a"] * (can_set and can_list)])


RIGHT = {
    "acl": Right("every mount enforces the present ACL (D126)", lambda it: it == ["ok", "ok", "EACCES", "EACCES", "ok"]),
    "inheritance": Right("another mount's default ACL is inherited (D46)", lambda it: it == [0, 4242, "ok", "EACCES"]),
    "open_descriptor": Right("an open descriptor keeps its access (D125)", lambda it: it == [1, 101, "EACCES"]),
    "attributes": Right("attributes need --xattrs, and take 4,096 bytes (D127 D128)", attributes_are_right),
    "removed_directory": Right("a directory that its mount has removed lasts while in use (D136)", lambda it: it == [["file"], 0, [], "ENOENT"]),
    "claim": Right("a claim is refused just over an outside link or a writer (D188)", lambda it: it == [True, True, False], True),
    "seal": Right("a seal is refused just over an outside link or a writer (D219)", lambda it: it == [True, True, False], True),
    "claim_over_a_lock": Right("a claim is refused over another mount's lock (D188)", all, True),
    "seal_over_a_lock": Right("a seal is refused over another mount's lock (D219)", all, True),
    "edge": Right("a claim's edge gives EXDEV, and the job can't remove its directory (D191)", lambda it: it == [3, ["file", "tree"]], True),
    "keep": Right("--keep takes a missing directory, and none that has files (D197)", lambda it: it == [125, ["file"], 0], True),
    "archive": Right("`unpack` writes nothing outside its directory (D214)", lambda it: it == [["file", "tree"], 1]),
    "raised_quota": Right("a higher quota holds at once, and its edge gives EXDEV (D227)", lambda it: it == ["ok", "EDQUOT", "ok", "EDQUOT", "EXDEV"]),
    "crowded_quota": Right("two writers fill a quota, and pass it by one margin at most (D224 D225)", lambda it: QUOTA_MIB <= it[0] <= QUOTA_MIB + MARGIN_MIB + 2),
}


class File(NamedTuple):
    data: bytes
    mode: int = 0o644
    user: int = 0

    def fits(self, sight: Sight) -> bool:
        return sight[2:] == [len(self.data), zlib.crc32(self.data), self.mode, self.user]


def edited(file: File, change: Change) -> File:
    data = file.data
    match change:
        case ["append", _, source, size]:
            data += bytes_of(source, size)
        case ["overwrite", _, source, size, offset]:
            data = data[:offset].ljust(offset, b"\0") + bytes_of(source, size) + data[offset + size :]
        case ["punch", _, size, offset]:
            data = data[:offset] + bytes(len(data[offset : offset + size])) + data[offset + size :]
        case ["truncate", _, size]:
            data = data[:size].ljust(size, b"\0")
        case ["chmod", _, mode]:
            return file._replace(mode=mode)
        case ["acl", _, user]:
            return file._replace(mode=0o640, user=user)
    return file._replace(data=data)


class Turn:
    """Every state that one run of changes goes through. State k is that after k changes. The one that failed may have taken effect.

    A file goes by its inode number, or by 0 if the call that made it gave none."""

    def __init__(self, names: dict[str, int], files: dict[int, File], line: Line) -> None:
        self.line, self.answered, self.names = line, len(line["inodes"]), [names]
        self.versions: dict[int, list[tuple[int, File]]] = {}
        self.synced: dict[int, int] = {}
        self.saved_names: dict[str, int] = {}
        self.new: dict[int, tuple[str, int]] = {}
        for k, (change, inode) in enumerate(zip(line["changes"], [*line["inodes"], 0], strict=False), 1):
            (kind, path), names = change[:2], dict(names)
            old = self.versions.setdefault(names[path], [(0, files[names[path]])] if names[path] in files else [])[-1][1] if kind != "put" else File(b"")
            if kind in ("put", "copy"):
                names[new := path if kind == "put" else change[2]] = inode
                self.versions[inode] = [(k, File(bytes_of(*change[2:]) if kind == "put" else old.data))]
                self.new[inode] = os.path.dirname(new), k
            elif kind == "exchange":
                names[path], names[change[2]] = names[change[2]], names[path]
            elif kind in ("link", "rename"):
                names[change[2]] = names[path]
            elif kind == "fsync" and k <= self.answered:
                self.synced[names[path]] = k
                if names[path] in self.new:
                    directory, made = self.new[names[path]]
                    self.saved_names[directory] = max(made, self.saved_names.get(directory, 0))
            elif kind not in ("unlink", "fsync"):
                self.versions[names[path]].append((k, edited(old, change)))
            if kind in ("rename", "unlink"):
                del names[path]
            self.names.append(names)

    def candidates(self, inode: int, size: int) -> list[tuple[float, File]]:
        """A plain write may be saved in parts, which counts as half a change."""
        found: list[tuple[float, File]] = []
        for k, file in self.versions[inode]:
            kind = self.line["changes"][k - 1][0] if k else None
            found += [(k - 0.5, file._replace(data=file.data[:size]))] * (kind in ("put", "copy")) + [(k, file)]
        return found


class Shelf:
    """What one worker's files are known to be."""

    def __init__(self, verdict: rules.Verdict, used: set[int]) -> None:
        self.v, self.used = verdict, used
        self.names: dict[str, int] = {}
        self.files: dict[int, File] = {}

    def settle(self, line: Line, look: Line) -> bool:
        """Goes on to the state that the look shows, if the promises allow it."""
        turn, known = Turn(self.names, self.files, line), set(self.files)
        self.v.check(IDENTITY, self.used.isdisjoint(filter(None, turn.new)), line)
        self.used.update(turn.new)
        seen = {path: sight and (sight[0] if sight[0] in known or sight[0] in turn.new else 0) for path, sight in look["seen"].items()}
        last = {inode: versions[-1][1] for inode, versions in turn.versions.items()}
        is_whole = all(turn.names[-1].get(path) == inode and (inode not in last or last[inode].fits(look["seen"][path])) for path, inode in seen.items())
        if line["saved"] or is_whole or not ("error" in line or has_cause(self.v, line, look["t1"])):
            self.names, self.files = turn.names[-1], self.files | last
        elif not self.settle_loss(turn, look, seen):
            return False
        if inode := next((look["seen"][path][0] for path, it in seen.items() if it == 0), None):
            self.names = {path: it or inode for path, it in self.names.items()}
            self.files[inode] = self.files.get(0, File(b""))
        self.files = {inode: self.files[inode] for inode in self.names.values() if inode in self.files}
        return True

    def settle_loss(self, turn: Turn, look: Line, seen: dict[str, int | None]) -> bool:
        line, cuts = turn.line, {}
        for directory in {os.path.dirname(path) for path in seen}:
            here = {path: inode for path, inode in seen.items() if os.path.dirname(path) == directory}
            cuts[directory] = [k for k, names in enumerate(turn.names) if all(names.get(path) == inode for path, inode in here.items())]
        cuts = {directory: [k for k in ks if k >= turn.saved_names.get(directory, 0)] for directory, ks in cuts.items()}
        is_prefix = all(cuts.values()) and not any(
            min(cuts[one]) >= k > max(cuts[other])
            for k, change in enumerate(line["changes"][: len(turn.names) - 1], 1)
            if change[0] in ("rename", "exchange")
            for one, other in (map(os.path.dirname, change[1:3]), map(os.path.dirname, change[2:0:-1]))
        )
        self.v.check(PREFIX, is_prefix, line, look)
        if not is_prefix:
            return False
        is_lost = any(max(ks) < turn.answered for ks in cuts.values())
        for path, inode in seen.items():
            if inode is None or inode not in turn.versions:
                continue
            due = [k for k, _ in turn.versions[inode] if k < turn.synced.get(inode, 0) or any(
                it == inode and k < min(cuts[os.path.dirname(name)]) for name, it in turn.names[k].items())]
            fitting = [(k, file) for k, file in turn.candidates(inode, look["seen"][path][2]) if file.fits(look["seen"][path]) and k >= max(due, default=0)]
            self.v.check(PARTS, bool(fitting), line, look)
            if not fitting:
                return False
            self.files[inode] = fitting[-1][1]
            is_lost |= any(fitting[-1][0] < k <= turn.answered for k, _ in turn.versions[inode])
        self.names = {path: inode for path, inode in (turn.names[0] | seen).items() if inode is not None}
        if is_lost:
            told = (it for it in self.v.of("loss") if it["hosts"] == line["hosts"] and line["t0"] < it["t1"] and it["t0"] < look["t1"] + LOSS_TOLD_WITHIN)
            self.v.check(CAUSE, has_cause(self.v, line, look["t1"]) and (line.get("error") == "status 125" if line.get("by_job") else any(told)), line, look)
        return True

    def compare(self, line: Line | None, look: Line) -> bool:
        promise = LAST if look["final"] else f"another mount sees every name, byte, mode and ACL {BYTES[look['episode'].partition('-')[0]]}"
        links, is_right = Counter(self.names.values()), True
        for path, sight in look["seen"].items():
            inode = self.names.get(path)
            file = self.files.get(inode or 0)
            fits = sight is None and inode is None or bool(sight and file and file.fits(sight))
            proof = look | {"seen": {path: sight}, "listed": None, "due": file and [inode, links[inode or 0], len(file.data), *file[1:]]}
            self.v.check(promise, fits, line, proof)
            if fits and sight:
                self.v.check(IDENTITY, sight[:2] == [inode, links[inode or 0]], line, proof)
            is_right &= fits
        for directory, names in look["listed"].items():
            self.v.check(LISTING, sorted(names) == sorted(os.path.basename(it) for it in self.names if os.path.dirname(it) == directory), line, look)
        return is_right


def has_cause(v: rules.Verdict, line: Line, until: float = 0) -> bool:
    found = v.failures(line["hosts"], line["t0"] - rules.AFTERMATH, max(line["t1"], until))
    return any(it["t1"] - it["t0"] >= rules.LEAST_SILENCE or it["what"].startswith(("killed", "evicted", "ended")) for it in found)


def files(v: rules.Verdict) -> None:
    """After a worker's first miss, the rest would only echo it."""
    used: set[int] = set()
    for lines in v.episodes.values():
        shelf, change = Shelf(v, used), None
        for line in lines:
            if line["op"] == "changed":
                change = line
            elif line["op"] == "looked":
                if change and not shelf.settle(change, line) or not shelf.compare(change, line):
                    break
                change = None


def errors(v: rules.Verdict) -> None:
    for line in v.lines:
        if line["op"] in ("changed", "looked", "booked", "trial"):
            v.check(ERRORS, True)
        if (error := line.get("error")) and error != "SQLITE_BUSY":
            # A mount that has ended in good order leaves a bare directory, and a loss takes new names with it.
            v.check(ERRORS, has_cause(v, line) and bool(re.match(ERRORS_OF_A_FAILED_MOUNT, error) or error == "ENOENT"), line)
    for line in v.of("ended"):
        v.check(ENDS, line["finished"], line)


def database(v: rules.Verdict) -> None:
    for line in v.of("books read"):
        v.check(SOUND, line["integrity"] == "ok" and line["sums"][0] == line["sums"][1], line)
        own = set(line["own"])
        booked = (it for it in v.of("booked") if it["t1"] < line["t0"])
        missed = next((it for it in booked if (it["amount"] not in own if it["episode"] == line["episode"] else it["amount"] > line["latest"].get(it["episode"], 0))), None)
        v.check(COMMITS, missed is None, missed, line)


def trials(v: rules.Verdict) -> None:
    for line in v.of("trial"):
        right = RIGHT[line["what"]]
        if not (right.needs_calm and has_cause(v, line)):
            v.check(right.promise, right.holds(line["answers"]), line)


def store(v: rules.Verdict) -> None:
    for line in v.of("objects"):
        v.check(KEYS, not line["rewritten"], line)
    for line in v.of("closed to others"):
        v.check(CLOSED, all(line["answers"]), line)
    for line in v.of("stored again"):
        v.check(ONCE, line["stored"][2] < line["written"] / 2, line)
    for line in v.of("known bytes read"):
        if line["lost"]:
            v.check(LOST_PACK, line["checksums"] == [zlib.crc32(bytes_of(f"known/{index}", MIB)) for index in range(len(line["checksums"]))], line)


RULES: list[Callable[[rules.Verdict], None]] = [files, errors, database, trials, store]


def verdict_on(lines: list[Line], events: list[Line], chosen: list[Callable[[rules.Verdict], None]] = RULES) -> rules.Verdict:
    verdict = rules.Verdict(lines, [event for event in events if event["op"] == "fault"])
    for rule in chosen:
        rule(verdict)
    return verdict


def load(folder: str) -> tuple[list[Line], list[Line]]:
    with open(f"{folder}/commons.json") as file:
        lines, events = json.load(file)
    return lines, events


def report(folder: str) -> bool:
    lines, events = load(folder)
    older, newer = judge.judge(events), verdict_on(lines, events)
    made = {what: sum(line[what] for line in newer.of("objects")) for what in ("bundles", "shared")}
    ambushes = Counter(event["event"] for event in events if event["op"] == "ambush" and event["has_begun"])
    reached = (f"reached: {sum(len(line['inodes']) for line in newer.of('changed'))} changes, {sum(line['orders'] for line in newer.of('moves'))} orders to move a directory, "
               f"{made['bundles']} bundles, {made['shared']} shared objects, {len(newer.of('booked'))} commits; ambushes: {dict(ambushes)}")
    print(older.report(), reached, newer.report(), sep="\n\n")
    return bool(older.broken or newer.broken)
