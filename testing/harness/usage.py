"""What the kernel counts for a process."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path


def count(pid: int, file: str, field: str) -> int:
    return int(Path(f"/proc/{pid}/{file}").read_text().partition(f"\n{field}:")[2].split()[0])


def children(pid: int) -> Iterator[int]:
    for listed in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):  # the thread has ended
            yield from map(int, listed.read_text().split())


def memory_bytes(pid: int, field: str = "VmHWM") -> int:
    """That field of its status, with what its helpers have now. Their mapped logs are left out,
    since the page cache would hold those anyway."""
    kib = count(pid, "status", field)
    for helper in children(pid):
        with suppress(OSError, IndexError):  # it has ended
            kib += count(helper, "status", "RssAnon") + count(helper, "status", "VmPTE")
    return kib << 10


def cpu_seconds(pid: int) -> float:
    stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")


def open_files(pid: int) -> Iterator[str]:
    for descriptor in Path(f"/proc/{pid}/fd").glob("*"):
        with suppress(OSError):
            yield str(descriptor.readlink())
