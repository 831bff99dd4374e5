"""Shows that each rule of the commons load can fail. It spoils one kind of answer at a time in a real record, and the rule for it must object.

    python3 commons_forge.py DIR/seed-N    that of a run with --commons, on a store that is a directory"""

import json
import sys
import zlib
from collections.abc import Callable
from typing import Any

import commons_rules as rules
from changes import Sight, bytes_of
from trees import Line

Record = tuple[list[Line], list[Line]]
Forgery = Callable[[Record], object]
MANY = 40


def each(op: str, spoil: Callable[[Line], object]) -> Forgery:
    return lambda record: [spoil(line) for line in record[0] if line["op"] == op]


def sights(kind: str, field: int, final: bool = False) -> Forgery:
    def spoil(line: Line) -> None:
        for sight in line["seen"].values():
            if sight and line["episode"].startswith(kind) and line["final"] == final:
                sight[field] ^= 1 << 20

    return each("looked", spoil)


def trial(what: str, index: int, answer: object) -> tuple[str, Forgery]:
    """Adds a copy of that trial's lines, on a mount that has not failed, with one answer changed."""
    def add(record: Record) -> None:
        for line in [it for it in record[0] if it["op"] == "trial" and it["what"] == what]:
            record[0].append(line | {"hosts": ["forged"], "answers": [answer if at == index else it for at, it in enumerate(line["answers"])]})

    return rules.RIGHT[what].promise, add


def sight_of(inode: int, *sources: str) -> Sight:
    return [inode, 1, 10 * len(sources), zlib.crc32(b"".join(bytes_of(source, 10) for source in sources)), 0o644, 0]


def loss(seen: dict[str, Sight], has_failed: bool = True, is_told: bool = True) -> Forgery:
    """Adds a worker whose mount loses some of these changes."""
    plan = [["put", "a/1", "x", 10], ["put", "b/2", "y", 10], ["fsync", "b/2"], ["append", "a/1", "z", 10], ["put", "a/3", "w", 10], ["rename", "a/3", "b/3"]]
    common = {"episode": "movers-forged", "hosts": ["forged"], "t0": 1.0, "t1": 2.0}

    def add(record: Record) -> None:
        record[0].append(common | {"op": "changed", "changes": plan, "inodes": [-1, -2, 0, 0, -3, 0], "saved": False, "error": "EIO"})
        record[0].append(common | {"op": "looked", "t0": 2.0, "seen": dict.fromkeys(["a/1", "b/2", "a/3", "b/3"]) | seen, "listed": {}, "final": False})
        record[0].extend([common | {"op": "loss", "episode": "losses"}] * is_told)
        record[1].extend([common | {"op": "fault", "harm": "failed", "what": "killed", "nodes": ["forged"]}] * has_failed)

    return add


FAIR_LOSS = {"a/1": sight_of(-1, "x"), "b/2": sight_of(-2, "y")}
IN = {kind: f"another mount sees every name, byte, mode and ACL {where}" for kind, where in rules.BYTES.items()}
FORGERIES: dict[str, tuple[str, Forgery]] = {
    "a wrong byte in a directory that moves": (IN["movers"], sights("movers", 3)),
    "an old mode": (IN["movers"], sights("movers", 4)),
    "an old ACL": (IN["movers"], sights("movers", 5)),
    "a removed name that stays": (IN["movers"], each("looked", lambda line: line["seen"].update({"round1/c0/gone": sight_of(-9)}))),
    "a wrong byte in a small file": (IN["bundlers"], sights("bundlers", 3)),
    "a wrong size of a shared file": (IN["sharers"], sights("sharers", 2)),
    "a wrong byte after the last power cut": (rules.LAST, sights("bundlers", 3, final=True)),
    "a wrong link count": (rules.IDENTITY, sights("movers", 1)),
    "another inode number": (rules.IDENTITY, sights("movers", 0, final=True)),
    "a name that is not listed": (rules.LISTING, each("looked", lambda line: [names.clear() for names in line["listed"].values()])),
    "a later name without an earlier one": (rules.PREFIX, loss({"a/3": sight_of(-3, "w"), "b/2": sight_of(-2, "y")})),
    "half of a rename": (rules.PREFIX, loss({"a/1": sight_of(-1, "x", "z"), "a/3": sight_of(-3, "w"), "b/2": sight_of(-2, "y"), "b/3": sight_of(-3, "w")})),
    "a later name without an earlier append": (rules.PARTS, loss(FAIR_LOSS | {"a/3": sight_of(-3, "w")})),
    "a synced file that is empty": (rules.PARTS, loss(FAIR_LOSS | {"b/2": sight_of(-2)})),
    "a synced file that is gone": (rules.PREFIX, loss({"a/1": sight_of(-1, "x")})),
    "a loss with no failure": (rules.CAUSE, loss(FAIR_LOSS, has_failed=False)),
    "a loss in silence": (rules.CAUSE, loss(FAIR_LOSS, is_told=False)),
    "an error without a cause": (rules.ERRORS, each("booked", lambda line: line.update(error="EIO"))),
    "a worker that hangs": (rules.ENDS, each("ended", lambda line: line.update(finished=False))),
    "a lost commit": (rules.COMMITS, each("books read", lambda line: line.update(own=sorted(line["own"])[MANY:]))),
    "an old view of another's commits": (rules.COMMITS, each("books read", lambda line: line.update(latest={}))),
    "half a transaction": (rules.SOUND, each("books read", lambda line: line.update(sums=[1, 2]))),
    "a key that is written twice": (rules.KEYS, each("objects", lambda line: line.update(rewritten={"key": [[1, 1], [1, 2]]}))),
    "a disk that all can read": (rules.CLOSED, each("closed to others", lambda line: line["answers"].append(False))),
    "known bytes that are uploaded": (rules.ONCE, each("stored again", lambda line: line.update(stored=[line["written"]] * 3))),
    "a file in a lost pack": (rules.LOST_PACK, each("known bytes read", lambda line: line["checksums"].__setitem__(0, 0))),
    "a former reader who is let in": trial("acl", 3, "ok"),
    "a default ACL that is missed": trial("inheritance", 1, 0),
    "a descriptor that loses its access": trial("open_descriptor", 0, 0),
    "an attribute that is too large": trial("attributes", 2, "ok"),
    "a create in a removed directory": trial("removed_directory", 3, "ok"),
    "a claim over an outside link": trial("claim", 0, False),
    "a claim over a lock": trial("claim_over_a_lock", 0, False),
    "a seal over a writer": trial("seal", 1, False),
    "a seal over a lock": trial("seal_over_a_lock", 0, False),
    "a link across a claim's edge": trial("edge", 0, 2),
    "--keep on a directory with files": trial("keep", 0, 0),
    "a member outside the directory": trial("archive", 0, ["dots", "file", "tree"]),
    "a higher quota that comes late": trial("raised_quota", 2, "EDQUOT"),
    "a quota that is passed by far": trial("crowded_quota", 0, 100),
    "a quota that refuses early": trial("crowded_quota", 0, 39),
}


def misses(text: str, chosen: list[Any], forgery: Forgery | None = None) -> dict[str, int]:
    lines, events = json.loads(text)
    if forgery:
        forgery((lines, events))
    verdict = rules.verdict_on(lines, events, chosen)
    return {promise: len(verdict.broken.get(promise, [])) for promise in verdict.tested}


def main() -> bool:
    with open(f"{sys.argv[1]}/commons.json") as file:
        text = file.read()
    by_rule = {rule: misses(text, [rule]) for rule in rules.RULES}
    honest = {promise: count for counts in by_rule.values() for promise, count in counts.items()}
    # The rules for losses are not reached by a record that has none.
    rule_of = {promise: rule for rule, counts in by_rule.items() for promise in counts}
    missed = [name for name, (promise, forgery) in FORGERIES.items() if misses(text, [rule_of.get(promise, rules.files)], forgery).get(promise, 0) <= honest.get(promise, 0)]
    unforged = sorted(set(honest) - {promise for promise, _ in FORGERIES.values()})
    is_fair = sum(misses(text, rules.RULES, loss(FAIR_LOSS)).values()) == sum(honest.values())
    print(f"{len(FORGERIES) - len(missed)} of {len(FORGERIES)} forgeries were caught; missed: {missed}; rules with none: {unforged}; a fair loss passes: {is_fair}")
    return bool(missed or unforged or not is_fair)


if __name__ == "__main__":
    sys.exit(main())
