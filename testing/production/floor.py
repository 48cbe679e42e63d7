"""`shardroot-floor` in the place of a build. It brings its own callers, and checks nothing."""

from pathlib import Path

from copies import Copy, on
from setting import Setting

from harness.launch import free_addrs

# The reads for each commit of the loads that it can stand in for.
READS = {"standard": 0, "customer": 5}


def is_floor(program: Path) -> bool:
    return program.name == "shardroot-floor"


def create(copies: list[Copy], floor: Path, flags: list[str]) -> list[Copy]:
    """The first leads. Each waits for those that it calls."""
    barriers, *records = free_addrs(1 + len(copies))
    for copy, record in zip(copies, records, strict=True):
        command = [floor, "copy", "--listen", record, "--file", copy.home / "record"]
        command += ["--fsync-delay=1ms", "--callers", copy.addr, "--barriers", barriers, *flags]
        command += ["--threads", len(copy.cores)]
        command += ["--followers", ",".join(records[1:])] * (copy is copies[0])
        with (copy.home.parent / "log").open("a") as log:
            copy.process = copy.launcher.start([*on(copy.cores), *command], stderr=log)
    return copies


def clients(floor: Path, setting: Setting, part: int, parts: int) -> list[object]:
    """The command of one generator."""
    share = len(range(part, setting.clients or 1, parts))
    flags = ["--rate", setting.rate / parts, "--reads", READS[setting.workload], "--clients", share]
    return [floor, "clients", *flags]
