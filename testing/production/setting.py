"""What one row of the benchmark asks for."""

import argparse
import re
from dataclasses import dataclass

GROUPS = 1000
MEMORY = "4GiB"
# `standard` has next to no reads, and `crowd`'s conversations share keys, which groups cannot.
PLAIN_WORKLOADS = ("standard", "crowd")
# With only the clients that their mean rate needs, the generator falls behind in each burst.
BURSTY_WORKLOADS, BURSTS_WEIGHT = ("crowd", "rush", "medley"), 3
HEADLINES = ("1:standard:25000", "2:customer:40000", "4:customer:75000")


@dataclass(frozen=True)
class Setting:
    cores: int
    workload: str
    rate: int
    has_groups: bool
    memory: str
    has_standbys: bool

    @classmethod
    def parse(cls, text: str) -> "Setting":
        usual = text.removesuffix(":standbys")
        found = re.fullmatch(r"([1-9]\d*):([\w-]+):([1-9]\d*)(:plain|:groups)?(:\d+[MG]iB)?", usual)
        if not found:
            raise argparse.ArgumentTypeError(f"{text} is not like 2:customer:25000[:plain][:1GiB]")
        cores, workload, rate, kind, memory = found.groups()
        has_groups = kind == ":groups" if kind else workload not in PLAIN_WORKLOADS
        memory = memory[1:] if memory else MEMORY
        return cls(int(cores), workload, int(rate), has_groups, memory, usual != text)

    def __str__(self) -> str:
        kind = "groups" if self.has_groups else "plain"
        memory = "" if self.memory == MEMORY else f":{self.memory}"
        standbys = ":standbys" if self.has_standbys else ""
        return f"{self.cores}:{self.workload}:{self.rate}:{kind}{memory}{standbys}"

    def load(self) -> list[object]:
        """Its flags for `shardroot bench`."""
        flags: list[object] = ["--workload", self.workload, "--rate", self.rate, "--follower-reads"]
        sized_for = self.rate * (BURSTS_WEIGHT if self.workload in BURSTY_WORKLOADS else 1)
        clients = max(4, sized_for // 8000)
        if self.workload != "standard":
            flags += ["--connections", clients]
            flags += ["--threads", clients] if sized_for > 25000 else []
        return flags + (["--groups", GROUPS] if self.has_groups else [])
