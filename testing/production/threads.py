"""Where a copy's time goes: how long each kind of its threads ran, and waited for a core."""

from collections import Counter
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

    def describe(self, commits: int) -> str:
        """For each kind: µs running + µs waiting for a core, and (turns on one), for a commit."""
        ran, waited, turns = Counter[str](), Counter[str](), Counter[str]()
        for name, now in self.last.items():
            then = self.first.get(name, Thread(now.kind, 0, 0, 0))
            ran[now.kind] += now.ran_ns - then.ran_ns
            waited[now.kind] += now.waited_ns - then.waited_ns
            turns[now.kind] += now.turns - then.turns
        each = 1000 * commits
        return " ".join(
            f"{kind}={ns / each:.1f}+{waited[kind] / each:.1f}({turns[kind] / commits:.3f})"
            for kind, ns in ran.most_common()
            if ns >= each / 20
        )
