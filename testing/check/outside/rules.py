"""Judges the episodes' lines. Each rule counts the answers that tested a promise, and shows the lines that broke it."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from math import inf

from trees import ABSENT, APPENDS, FILES, PART, WHOLE, WRONG, Line

LEAST_SILENCE = 1.9
AFTERMATH = 15
LONGEST_OVERSTAY = 30


def key_of(line: Line) -> tuple[str, str]:
    return line["tree"]["place"], line["tree"]["version"]


def first(lines: Iterable[Line], op: str) -> Line | None:
    return next((line for line in lines if line["op"] == op), None)


class Verdict:
    """`faults` have `harm`, `what`, `nodes`, `t0` and `t1`. Only the harm `failed` excuses anything, and only on its own nodes."""

    def __init__(self, lines: list[Line], faults: list[Line]) -> None:
        self.lines, self.faults = sorted(lines, key=lambda line: line["t0"]), faults
        self.episodes: dict[str, list[Line]] = defaultdict(list)
        self.trees: dict[tuple[str, str], list[Line]] = defaultdict(list)
        for line in self.lines:
            self.episodes[line["episode"]].append(line)
            if "tree" in line:
                self.trees[key_of(line)].append(line)
        self.tested: Counter[str] = Counter()
        self.known: Counter[str] = Counter()
        self.broken: dict[str, list[list[Line]]] = defaultdict(list)

    def of(self, op: str) -> list[Line]:
        return [line for line in self.lines if line["op"] == op]

    def beside(self, line: Line, op: str) -> Line | None:
        return first(self.episodes[line["episode"]], op)

    def check(self, promise: str, holds: bool, *proof: Line | None) -> None:
        self.tested[promise] += 1
        if not holds:
            self.broken[promise].append([line for line in proof if line])

    def failures(self, hosts: list[str], t0: float, t1: float) -> list[Line]:
        return [f for f in self.faults if f["harm"] == "failed" and set(hosts) & set(f["nodes"]) and f["t0"] < t1 and t0 < f["t1"]]

    def has_cause(self, line: Line, hosts: list[str] | None = None) -> bool:
        since = self.episodes[line["episode"]][0]["t0"] - AFTERMATH
        found = self.failures(hosts or line["hosts"], since, line["t1"])
        return any(f["t1"] - f["t0"] >= LEAST_SILENCE or f["what"].startswith(("killed", "evicted", "ended")) for f in found)

    def answered(self, line: Line) -> bool:
        """A mount that has ended in good order leaves a bare directory, in which everything is missing."""
        return "result" in line and not any("SIGTERM" in f["what"] for f in self.failures(line["hosts"][:1], line["t0"], line["t1"]))

    def report(self) -> str:
        zero = self.lines[0]["t0"] if self.lines else 0

        def show(line: Line) -> str:
            rest = {k: v for k, v in line.items() if k not in ("t0", "t1") and v not in ("", None)}
            return f"    {line['t0'] - zero:9.3f} {line['t1'] - zero:9.3f} {json.dumps(rest)[:900]}"

        kinds = Counter(name.partition("-")[0] for name in self.episodes)
        out = [f"{len(self.lines)} lines, {len(self.faults)} faults; episodes: {dict(kinds)}"]
        out += [f"{count:7} {promise}" + f": BROKEN {len(self.broken.get(promise, []))} times" * (promise in self.broken) for promise, count in sorted(self.tested.items())]
        out += [f"KNOWN {count} times: {issue}" for issue, count in self.known.items()]
        for promise, proofs in self.broken.items():
            for proof in proofs[:5]:
                t0, t1 = min(line["t0"] for line in proof), max(line["t1"] for line in proof)
                near = [{k: f[k] for k in ("t0", "t1", "what", "nodes")} for f in self.faults if f["t0"] < t1 and t0 - 3 < f["t1"]]
                out += [f"\nBROKEN {promise}", *map(show, proof), *map(show, near[:5])]
        return "\n".join([*out, "\nsome promises are broken" if self.broken else "\nthe new promises held"])


def spoiled_from(v: Verdict, lines: list[Line]) -> float:
    """From when a tree may lack what was written."""
    times = [line["t0"] for line in lines if line["op"] == "removing" or line["op"] == "intrusion" and "result" in line]
    if (kept := first(lines, "kept")) and (ended := v.beside(kept, "command ended")):
        own = v.beside(kept, "own look")
        if not (first(lines, "cancelled") and own and own.get("result") == WHOLE * FILES):
            # The time also runs from an eviction, if the job does not come back. This one has.
            times.append(ended["t0"] + kept["seconds"])
    elif lines[0]["episode"].startswith("keep") and not kept:
        times.append(-inf)
    return min(times, default=inf)


def contents(v: Verdict) -> None:
    for lines in v.trees.values():
        kind, spoiled = lines[0]["episode"].partition("-")[0], spoiled_from(v, lines)
        written = [line for line in lines if line["op"] == "wrote" and "error" not in line]
        saved, removed, reused = first(lines, "saved"), first(lines, "removed"), first(lines, "name reused")
        seen: list[Line] = []
        for look in (line for line in lines if line["op"] == "look" and v.answered(line)):
            states = look["result"]
            if removed and removed["t1"] < look["t0"] and not (reused and reused["t0"] < look["t1"]):
                v.check(f"{kind}: a removed tree is gone", states == ABSENT * FILES, removed, look)
            if look["t1"] >= spoiled or not written:
                continue
            if saved:
                due = [i for line in written if line["t1"] < min(look["t0"], saved["t0"]) for i in line["indexes"]]
                when = "is whole after the last power cut" if look["episode"].startswith("audit") else "is fresh and whole"
                v.check(f"{kind}: a saved tree {when}", all(states[i] == WHOLE for i in due), written[-1], saved, look)
            if look["hosts"] == written[0]["hosts"] and v.has_cause(look):
                continue
            if written[0]["ordered"]:
                in_order = WRONG not in states and states.rstrip(ABSENT).removesuffix(PART).strip(WHOLE) == ""
                v.check(f"{kind}: others see right bytes, in the order written", in_order, written[-1], look)
            for earlier in [line for line in seen if line["t1"] < look["t0"]][-1:]:
                stays = all(now == WHOLE for then, now in zip(earlier["result"], states, strict=True) if then == WHOLE)
                v.check(f"{kind}: what another mount has seen stays", stays, earlier, look)
            if look["hosts"] != written[0]["hosts"]:
                seen.append(look)


def guards(v: Verdict) -> None:
    """A claim surely stood if its command ran afterwards. A job that has lost work may have ended its claim."""
    for line in v.of("intrusion"):
        released, guard = v.beside(line, "released"), line["guard"]
        if guard == "claim":
            in_doubt = not (released and line["t1"] < released["t0"])
        else:
            in_doubt = guard != "seal" and v.has_cause(line, line["hosts"][1:])
        if not in_doubt:
            v.check(f"{guard}: changes from outside are refused", "error" in line, line, released)
    for line in v.of("command"):
        released = v.beside(line, "released")
        if line.get("rival") and released and line["t1"] < released["t0"]:
            v.check("claim: a second job does not start", line["status"] == 125, line, released)
        if line.get("holder") and line["wanted"] == 125:
            v.check("claim: a job that is forced out or loses its daemon gives 125", line["status"] == 125, line, v.beside(line, "forced"))
        if line.get("finish") and line["output"].strip():
            v.check("workspace: `saved` is true just if the status is 0", json.loads(line["output"])["saved"] == (line["status"] == 0), line)
    for line in v.of("late write") + v.of("late file"):
        v.check("claim: a job that is forced out saves nothing more", "error" in line, v.beside(line, "forced"), line)


def fixed_answers(v: Verdict) -> None:
    promises = {
        "old descriptor": "workspace: a descriptor that outlives the job gives no old answer",
        "held file": "seal: an open file keeps its bytes through the removal",
        "user": "without root: a step runs as the job's user",
        "filled": "quota: one writer stops exactly at each limit, and can use what it frees",
        "quota listed": "quota: the listed use is true",
        "quota walked": "quota: what was allowed is saved, and no more",
    }
    for op, promise in promises.items():
        for line in v.of(op):
            if "result" in line or line["error"] == "ENOTCONN" and op == "old descriptor":
                v.check(promise + " at the end" * line.get("final", False), line.get("result", line["wanted"]) == line["wanted"], line)


def caches(v: Verdict) -> None:
    fills = {line["version"]: line for line in v.of("cache filled") if "result" in line}
    exits = {line["episode"]: line for line in v.of("command") if line.get("publishes")}
    for look in v.of("cache found"):
        if "result" not in look and look["needs_cause"]:
            continue
        found = look.get("result", {"versions": [], "states": ABSENT * FILES})
        versions = found["versions"]
        v.check("cache: a job gets one whole version", len(versions) < 2 and found["states"] == (WHOLE if versions else ABSENT) * FILES, look)
        fill, its_exit = (fills.get(versions[0]), exits.get(versions[0])) if versions else (None, None)
        if versions:
            v.check("cache: only a job that succeeded publishes", bool(fill and fill["wanted"] == 0 and fill["cache"] == look["cache"]), fill, look)
        published = -inf if not versions else its_exit["t1"] if its_exit and its_exit["status"] == 0 else inf
        newer = (
            other
            for version, other in fills.items()
            if other["cache"] == look["cache"] and version in exits and exits[version]["status"] == 0
            if published < other["t1"] and exits[version]["t1"] < look["since"]
        )
        missed = next(newer, None)
        v.check("cache: the last job to finish wins", missed is None, its_exit, missed, look)


def expiry(v: Verdict) -> None:
    """That no tree goes early is a part of `contents`."""
    for kept in v.of("kept"):
        lines = v.trees[key_of(kept)]
        last = [line for line in lines if line["op"] == "look" and v.answered(line)][-1:]
        if last and not first(lines, "cancelling") and last[0]["t0"] > kept["t1"] + 2 * kept["seconds"] + LONGEST_OVERSTAY:
            v.check("keep: the cluster removes the tree", last[0]["result"] == ABSENT * FILES, kept, last[0])


def crowded_directories(v: Verdict) -> None:
    listings = [(line, set(line["result"])) for line in v.of("listed") if v.answered(line)]
    for names in v.of("names"):
        for line, shown in listings:
            if line["episode"] == names["episode"] or line.get("everything"):
                right = shown >= set(names["present"]) and shown.isdisjoint(names["absent"])
                v.check("moves: listings of busy shared directories have just the saved names", right, names, line)


def listed_jobs(v: Verdict) -> None:
    for line in v.of("jobs listed"):
        released = v.beside(line, "released")
        if line["wanted"] and line["is_first"] and not line["result"]:
            v.known["a job is not listed while its directory moves"] += 1
        elif not line["wanted"] or released and line["t1"] < released["t0"]:
            v.check("jobs: a job is listed while it runs, and not once it has succeeded", line["result"] == line["wanted"], line, v.beside(line, "command"))


def edges(v: Verdict) -> None:
    for line in filter(v.answered, v.of("sides")):
        old, new = line["result"]
        is_there = all(WHOLE in pair for pair in zip(old, new, strict=True))
        v.check("edge: a moved file is on one side at least" + " after a loss" * (not line["is_saved"]), is_there, line)
        if line["is_saved"]:
            v.check("edge: a job that gives 0 has moved all", line["result"] == [ABSENT * FILES, WHOLE * FILES], line)


def appends(v: Verdict) -> None:
    """A call whose daemon dies between two of its requests gives a short count."""
    for line in (line for line in v.of("appended") if "result" in line):
        job = v.beside(line, "command")
        if not (job and job.get("killed") or v.has_cause(line)):
            v.check("appends: none is cut short", line["result"], line, job)
    last: dict[str, Line] = {}
    for line in filter(v.answered, v.of("log read")):
        v.check("appends: other mounts see the first ones, each whole", line["result"] >= 0, line)
        if line["is_saved"]:
            v.check("appends: a job that gives 0 has saved all", line["result"] == APPENDS, line)
        if earlier := last.get(line["log"]):
            v.check("appends: what another mount has seen stays", line["result"] >= earlier["result"], earlier, line)
        last[line["log"]] = line


def strangers(v: Verdict) -> None:
    for line in v.of("command"):
        if line.get("forbidden"):
            v.check(f"without root: {line['forbidden']} is refused", line["status"] != 0, line)


def revocations(v: Verdict) -> None:
    for line in v.of("revoked call"):
        v.check(f"revocation: {line['way']} fails", line.get("error", "ENOENT") != "ENOENT", v.beside(line, "revoked"), line)
    for line in v.of("shut out"):
        v.check("revocation: a new mount gives EKEYREVOKED" + " after the last power cut" * line["final"], line.get("error") == "EKEYREVOKED", line)
    for line in filter(v.answered, v.of("left behind")):
        own = v.episodes[line["writer"]]
        revoked = first(own, "revoked")
        for write in (x for x in own if x["op"] == "racing write"):
            if "error" not in write:
                v.check("revocation: what was synced until then stays", write["name"] in line["result"], write, line)
            if revoked and revoked["t1"] < write["t0"]:
                v.check("revocation: no later change is saved", "error" in write and write["name"] not in line["result"], revoked, write, line)


def operators_answers(v: Verdict) -> None:
    for line in v.of("answer"):
        v.check(line["promise"], line["succeeded"] == line["must_succeed"] and bool(re.search(line["must_say"], line["text"])), line)


def errors(v: Verdict) -> None:
    for line in v.lines:
        if "error" not in line and "result" not in line and "status" not in line:
            continue
        # A job's own failure is due once it is being forced out or killed, and a rival's success is judged by `guards`.
        holder = next((x for x in v.episodes[line["episode"]] if x.get("holder")), None)
        doomed = holder and line["hosts"] == holder["hosts"] and (holder["wanted"] == 125 or holder.get("killed") or v.beside(line, "forcing"))
        fine = not line.get("needs_cause") or doomed or line.get("rival") or line.get("forbidden") or v.has_cause(line)
        if not fine and (cancelling := v.beside(line, "cancelling")) and cancelling["t0"] < line["t0"] and "no such file" in line.get("errors", "").lower():
            v.known["a job does not start as its directory expires"] += 1
            continue
        what = line["words"].split()[0] if line["op"] == "command" else "a call"
        v.check(f"errors: {what} fails only for a failure of its own machine", bool(fine), line)
    for line in v.of("ended"):
        v.check("hangs: once all is healed, every episode ends", line["finished"], line)


RULES: list[Callable[[Verdict], None]] = [contents, guards, fixed_answers, caches, expiry, crowded_directories, listed_jobs, edges, appends, strangers, revocations, operators_answers, errors]


def judge(lines: list[Line], faults: list[Line]) -> Verdict:
    verdict = Verdict(lines, faults)
    for rule in RULES:
        rule(verdict)
    return verdict
