"""What the kernel counts for a machine, its programs and their threads. All counts only rise."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

Counts = dict[str, float]

PROC = Path("/proc")
TICKS = os.sysconf("SC_CLK_TCK")


def cores() -> Counts:
    """Give the core-seconds in each state. `disk` is idle time while a thread waits for a disk."""
    with (PROC / "stat").open() as stat:
        ticks = stat.readline().split()[1:9]
    user, nice, system, idle, disk, irq, softirq, stolen = (int(it) / TICKS for it in ticks)
    busy = user + nice + system + irq + softirq
    return {"busy": busy, "stolen": stolen, "disk": disk, "idle": idle}


def traffic() -> Counts:
    """Give what the machine has sent and written, and how often it has changed threads."""
    devices = (it.replace(":", " ").split() for it in (PROC / "net/dev").read_text().splitlines())
    packets = {f"packets on {it[0]}": int(it[10]) for it in devices if it[1].isdigit()}
    switches = (PROC / "stat").read_text().partition("\nctxt ")[2].split()[0]
    written_kib = (PROC / "vmstat").read_text().partition("\npgpgout ")[2].split()[0]
    return {**packets, "switches": int(switches), "KiB written": int(written_kib)}


def programs() -> dict[tuple[int, str], float]:
    """Give the CPU seconds of each process, by its id and name, with our subcommand."""
    found = {}
    for path in PROC.glob("[0-9]*/stat"):
        with suppress(OSError):  # It has ended.
            head, _, tail = path.read_text(errors="replace").rpartition(")")
            pid, _, name = head.partition(" (")
            if name == "shardroot":
                name += " " + "".join(
                    path.with_name("cmdline").read_text(errors="replace").split("\0")[1:2]
                )
            found[int(pid), name] = sum(map(int, tail.split()[11:13])) / TICKS
    return found


def threads(pid: int) -> Iterator[tuple[int, str, Counts]]:
    """Give the id, name and counts of each thread of a process and of its helpers."""
    with suppress(OSError):
        for task in (PROC / f"{pid}/task").iterdir():
            with suppress(OSError):
                ran, queued, wakes = map(int, (task / "schedstat").read_text().split())
                counts = {"ran": ran / 1e9, "queued": queued / 1e9, "wakes": wakes}
                yield int(task.name), (task / "comm").read_text().strip(), counts
                for child in (task / "children").read_text().split():
                    yield from threads(int(child))
