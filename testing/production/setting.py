"""What one row of the benchmark asks for."""

import argparse
import re
from dataclasses import dataclass

GROUPS = 1000
MEMORY = "4GiB"
# Every application server calls every partition. `:few` stands for no more than make the rate.
CLIENTS = 1000
# `standard` has next to no reads, and `crowd`'s conversations share keys, which groups cannot.
PLAIN_WORKLOADS = ("standard", "crowd")
# With only the clients that their mean rate needs, the generator falls behind in each burst.
BURSTY_WORKLOADS, BURSTS_WEIGHT = ("crowd", "rush", "medley"), 3
HEADLINES = ("4:customer:25000", "4:customer:50000", "4:customer:25000:3000clients")
SHAPE = r"([1-9]\d*):([\w-]+):([1-9]\d*)(:plain|:groups)?(:\d+[MG]iB)?(:few|:[1-9]\d*clients)?"


@dataclass(frozen=True)
class Setting:
    cores: int
    workload: str
    rate: int
    has_groups: bool
    memory: str
    # None for a few, in one process, each of which gathers many requests into a message.
    clients: int | None
    has_standbys: bool

    @classmethod
    def parse(cls, text: str) -> "Setting":
        usual = text.removesuffix(":standbys")
        found = re.fullmatch(SHAPE, usual)
        if not found:
            like = "2:customer:25000[:plain][:1GiB][:300clients]"
            raise argparse.ArgumentTypeError(f"{text} is not like {like}")
        cores, workload, rate, kind, memory, count = found.groups(default="")
        has_groups = kind == ":groups" if kind else workload not in PLAIN_WORKLOADS
        memory = memory[1:] if memory else MEMORY
        clients = None if count == ":few" else int(count[1:].removesuffix("clients") or CLIENTS)
        return cls(int(cores), workload, int(rate), has_groups, memory, clients, usual != text)

    def __str__(self) -> str:
        kind = "groups" if self.has_groups else "plain"
        memory = "" if self.memory == MEMORY else f":{self.memory}"
        standbys = ":standbys" if self.has_standbys else ""
        clients = f"{self.clients}clients" if self.clients else "few"
        return f"{self.cores}:{self.workload}:{self.rate}:{kind}{memory}:{clients}{standbys}"

    def load(self) -> list[object]:
        """Its flags for `shardroot bench`."""
        flags: list[object] = ["--workload", self.workload, "--rate", self.rate, "--follower-reads"]
        sized_for = self.rate * (BURSTS_WEIGHT if self.workload in BURSTY_WORKLOADS else 1)
        few = max(4, sized_for // 8000)
        if self.clients:
            flags += ["--connections", self.clients]
        elif self.workload != "standard":
            flags += ["--connections", few]
            flags += ["--threads", few] if sized_for > 25000 else []
        return flags + (["--groups", GROUPS] if self.has_groups else [])
