"""The checks that a run must have made, and its verdict on each promise."""

from collections import Counter

import busy
import unsynced
from forgeries import FORGED, FORGERIES
from record import Tally
from rules import RULES
from scenarios import PLANS, Scenario

REQUIRED = {
    "Saved": [
        "receipts hold",
        "Python's receipts hold",
        "a batch has one root",
        "not before its sync",
        "a restart is not behind",
        "a crashed directory is not behind",
    ],
    "Whole": ["final contents", "dumps match their root", "verify finds no damage"],
    "Observed": [
        "only returned roots",
        "never backward",
        "fresh within 1 s",
        "answers that said stale",
        "observers write nothing",
    ],
    "Dirty only": [
        "an idle node writes nothing",
        "empty commits write nothing",
        "invalid commits write nothing",
        "a commit touches only its shards",
        "an unwritten shard has no file",
        "open and close write nothing",
    ],
    "Refused": ["never appears", "a full disk gives reads", "a full disk takes deletes"],
    "Replicated": [
        "caught up before serving",
        "every copy ends current",
        "every copy ends the same",
        "planned restarts fail nothing",
    ],
    "Once": [
        "applied once",
        "a retry gets its receipt",
        "unknowns settled by a retry",
        "another commit under an identity is invalid",
    ],
    "Commits": [
        "real-time order",
        "apply in line order",
        "conditions held",
        "a conflict had a cause",
        "an append replaces no key",
        "appends that went after a higher key",
    ],
    "Reads": [
        "linearizable `get`",
        "linearizable `scan`",
        "linearizable `reads`",
        "linearizable on followers",
        "empty commits are current",
        "dumps are current",
    ],
    "Roots": ["one for each seq", "recomputed"],
    "Feed": ["each commit, in order"],
    "Backup": ["restores match their root", "restores the seq asked for"],
    "Epochs": [],
    "Damage": [],
    "Directory": [],
    "Retention": [],
    "Clocks": [],
    "Purge": [],
    "Moving keys": [],
    "Growth": [],
    "Space": [],
    "History": [],
    "Pins": [],
    "Budgets": [],
    "Load": busy.REQUIRED,
    "Faults": ["tables written", "tables removed"],
    "Forgeries": [*FORGERIES, "facts of stories"],
    "Run": ["scenarios finish"],
}


def required(played: list[str], full: bool) -> set[str]:
    """A full run must make every check. Any other needs its faults, aims and forgeries."""
    plans = [PLANS[name] for name in played if name in PLANS]
    names = {Scenario.plan_name(plan, fault) for plan in plans for fault in plan.faults}
    names |= {unsynced.AIMS[name] for name in played if name in unsynced.AIMS}
    for promise, checks in REQUIRED.items():
        if full or promise == "Run" or (promise == "Forgeries" and FORGED in played):
            names |= {f"{promise}: {check}" for check in checks}
    return names | RULES.keys() if full else names


def report(tally: Tally, names: set[str]) -> bool:
    """Prints the verdicts, and says whether every check was kept, and those named were made."""
    names = names | tally.checked.keys()
    broken = Counter(name for name, _ in tally.violations)
    for promise in REQUIRED:
        own = sorted(name for name in names if name.startswith(f"{promise}: "))
        if not own:
            continue
        verdict = "ok" if all(tally.checked[name] for name in own) else "NOT EXERCISED"
        print(f"{promise}: {'VIOLATED' if any(broken[name] for name in own) else verdict}")
        for name in own:
            failed = f"  ({broken[name]} FAILED)" if broken[name] else ""
            print(f"{tally.checked[name]:10,}  {name.partition(': ')[2]}{failed}")
    shown: Counter[tuple[str, str]] = Counter()
    for name, evidence in tally.violations:
        place = name, evidence.partition(":")[0]
        shown[place] += 1
        if shown[place] <= 2:
            print(f"\nFAILED {name}\n  {evidence}")
    return not broken and all(tally.checked[name] for name in names)
