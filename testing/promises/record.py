"""What was sent and what came back. The rig fills a record, and the judge reads nothing else."""

import hashlib
import json
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf
from typing import Any

Json = dict[str, Any]
Entry = tuple[int, str, str]
MIB = 1 << 20
DAY = 86_400

# Nearly every commit appends its tag under this prefix, so the final contents give the order.
TAGS = "tag/"
# Keys under this prefix are appended, and also put with numbers ahead of the `seq`.
CHAT = "a/"
# Begins the tag of a commit that is sent under the identity of another, saved one.
IMPOSTOR = "impostor of "
# The client that uses the Python library, from many tasks.
PYTHON = "python"
# The client that spreads its reads over all three copies.
SPREAD = "spread"


@dataclass
class Call:
    """One line of `apply`. The times enclose the request's real duration."""

    stream: str
    tag: str
    request: Json
    sent: float
    received: float = inf
    result: Json = field(default_factory=dict)

    @property
    def is_commit(self) -> bool:
        return "ops" in self.request

    @property
    def outcome(self) -> str:
        """`ok`, or the kind of error. No answer at all counts as `unknown`."""
        return str(self.result.get("error", "ok")) if self.result else "unknown"


@dataclass
class Sighting:
    """A root that some command printed, having decided on it between `after` and `before`."""

    kind: str
    source: str
    after: float
    before: float
    line: Json
    contents: str | None = None


@dataclass
class Feed:
    """The lines of one `watch --from start`, each with the time of its arrival."""

    start: int
    lines: list[tuple[float, Json]] = field(default_factory=list)


@dataclass
class Tally:
    """Counts and violations, by "Promise: check"."""

    checked: Counter[str] = field(default_factory=Counter)
    violations: list[tuple[str, str]] = field(default_factory=list)

    def check(self, name: str, holds: object, *evidence: object) -> bool:
        self.checked[name] += 1
        if not holds:
            self.violations.append((name, " | ".join(str(part)[:700] for part in evidence)))
        return bool(holds)

    def add(self, other: "Tally") -> None:
        self.checked += other.checked
        self.violations += other.violations


@dataclass
class Record:
    """Everything that happened to one store."""

    shards: int
    fsync_delay: float = 0.0
    planned: bool = False  # Only planned restarts happened, so every request had to succeed.
    calls: list[Call] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)
    feeds: list[Feed] = field(default_factory=list)
    events: list[tuple[float, str]] = field(default_factory=list)
    facts: list[tuple[str, Json]] = field(default_factory=list)  # By the name of a rule.
    final_seq: int = 0
    final: list[Entry] = field(default_factory=list)


def digest(entries: Iterable[Entry]) -> str:
    """Stands for a whole dump, its order included."""
    return hashlib.sha256(json.dumps(list(entries)).encode()).hexdigest()
