"""Where a process's time goes: how long each kind of its threads ran, and waited for a core."""

from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from harness import usage


@dataclass
class Thread:
    kind: str
    ran_ns: int
    waited_ns: int
    turns: int


class Threads:
    """Those of one process and its helpers. Threads come and go, so it must look often."""

    def __init__(self, process: int) -> None:
        self.process = process
        self.last: dict[str, Thread] = {}
        self.look()
        self.first = dict(self.last)

    def look(self) -> None:
        for process in [self.process, *usage.children(self.process)]:
            for task in Path(f"/proc/{process}/task").glob("*"):
                with suppress(OSError):
                    counts = map(int, (task / "schedstat").read_text().split())
                    kind = (task / "comm").read_text().strip().removeprefix("sr-")
                    self.last[task.name] = Thread(kind, *counts)

    def used(self) -> Iterator[Thread]:
        """Each thread, with its counts between the first look and the last."""
        for name, now in self.last.items():
            then = self.first.get(name, Thread(now.kind, 0, 0, 0))
            ran, waited = now.ran_ns - then.ran_ns, now.waited_ns - then.waited_ns
            yield Thread(now.kind, ran, waited, now.turns - then.turns)


def micros(watched: list[Threads], kind: str = "") -> float:
    """How long those of that kind ran, or all."""
    return sum(it.ran_ns for of in watched for it in of.used() if kind in ("", it.kind)) / 1000


def describe(watched: list[Threads], requests: int) -> str:
    """For each kind: µs running + µs waiting for a core, and (turns on one), for a request."""
    ran, waited, turns = Counter[str](), Counter[str](), Counter[str]()
    for it in (it for of in watched for it in of.used()):
        ran[it.kind] += it.ran_ns
        waited[it.kind] += it.waited_ns
        turns[it.kind] += it.turns
    each = 1000 * requests
    return " ".join(
        f"{kind}={ns / each:.1f}+{waited[kind] / each:.1f}({turns[kind] / requests:.3f})"
        for kind, ns in ran.most_common()
        if ns >= each / 20
    )
