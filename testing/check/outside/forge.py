"""Shows that the rules can fail. It spoils one kind of answer at a time in a real record, and each forgery must be caught.

    python3 forge.py DIR/seed-N/record.json"""

import json
import sys
from collections.abc import Callable

import rules
from trees import Line

Forgery = tuple[str, Callable[[Line], object]]


def result(value: object) -> Callable[[Line], object]:
    return lambda line: (line.pop("error", None), line.update(result=value, needs_cause=False))


FORGERIES: dict[str, Forgery] = {
    "a wrong byte": ("look", lambda line: line.update(result=line.get("result", "").replace("w", "X", 1).ljust(10, "-"))),
    "a lost last file": ("look", lambda line: line.update(result=line.get("result", "")[:-1].ljust(10, "-"))),
    "a removed tree that stays": ("look", result("w" * 10)),
    "an intrusion that succeeds": ("intrusion", result(None)),
    "a late write that succeeds": ("late file", result(4)),
    "an old answer": ("old descriptor", result("old")),
    "a held file with other bytes": ("held file", result(False)),
    "a limit that is passed": ("filled", result([999, 999, 1, 1])),
    "a wrong use": ("quota listed", result([0, 0])),
    "a cache that is never published": ("cache found", result({"versions": [], "states": "-" * 10})),
    "a cache from a failed job": ("cache filled", lambda line: line.update(wanted=3)),
    "a name that is missing": ("listed", result([])),
    "a job that gives 0 whatever happens": ("command", lambda line: line.update(status=0)),
    "an error without a cause": ("syncfs", lambda line: line.update(error="EIO", needs_cause=True)),
}


def findings(text: str, forgery: Forgery | None = None) -> int:
    lines, events = json.loads(text)
    for line in lines:
        if forgery and line["op"] == forgery[0]:
            forgery[1](line)
    return sum(map(len, rules.judge(lines, [event for event in events if event["op"] == "fault"]).broken.values()))


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        record = file.read()
    honest = findings(record)
    missed = [name for name, forgery in FORGERIES.items() if findings(record, forgery) <= honest]
    print(f"{len(FORGERIES) - len(missed)} of {len(FORGERIES)} forgeries were caught; missed: {missed}")
    sys.exit(bool(missed))
