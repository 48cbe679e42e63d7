"""Records what a machine sends and computes."""

import json
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from harness import usage


def totals(pids: list[int]) -> dict[str, float]:
    """Counts that only rise. Those of the network are of this process's namespace."""
    snmp = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(it.split() for it in snmp if it.startswith("Tcp:")), strict=True))
    found = {"segments": int(tcp["OutSegs"]), "dials": int(tcp["ActiveOpens"]), "own_cores": 0.0}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, counts = line.split(":")
        found[f"packets {interface.strip()}"] = int(counts.split()[9])
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, _, _, irq, softirq, steal = map(int, ticks)
    found["cores"] = (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")
    found["stolen_cores"] = steal / os.sysconf("SC_CLK_TCK")
    for pid in pids:
        with suppress(OSError):  # it has ended
            found["own_cores"] += usage.cpu_seconds(pid)
    return found


@contextmanager
def metered(file: Path, pids: list[int]) -> Iterator[None]:
    """Adds a line to `file` each second, with what the totals have gained. `pids` may grow."""
    is_over = threading.Event()

    def record() -> None:
        before = totals(pids)
        with file.open("a") as lines:
            while not is_over.wait(1 - time.time() % 1):
                after = totals(pids)
                gains = {it: max(0, after[it] - before.get(it, 0)) for it in after}
                print(json.dumps({"at": time.time(), "gains": gains}), file=lines, flush=True)
                before = after

    thread = threading.Thread(target=record, daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()
