"""A standby region 80 ms away, with three copies like the first three."""

import json
import re
import statistics
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from copies import Copy

from harness.launch import call, poll, system, topology
from harness.proxy import background
from harness.regions import World

# How often one of the standbys is asked for its lag. No multiple of it is a heartbeat.
LOOK_SECONDS = 0.037


class Standbys:
    def __init__(self, world: World, server: Path, first: Copy, copies: list[Copy]) -> None:
        self.world, self.server, self.addr, self.copies = world, server, first.addr, copies
        self.lags: list[float] = []
        # Each gives what to print, and whether it succeeded.
        self.switches: list[Future[tuple[str, bool]]] = []
        self.switcher = ThreadPoolExecutor()
        world.claim(world.west, [copy.addr for copy in copies])
        with world.west.inside():
            for copy in copies:
                copy.command = first.command
                copy.start()
            poll(30, lambda: all(copy.scrape() for copy in copies))
        file = first.home.parent / "west.toml"
        file.write_text(topology({f"w{at}": [copy.addr] for at, copy in enumerate(copies)}))
        system(server, "cluster", "region", "add", "west", file, "--addr", self.addr)
        self.has_ended = threading.Event()
        with world.west.inside():
            background(self._watch)

    def _watch(self) -> None:
        while not self.has_ended.is_set():
            for copy in self.copies:
                found = re.findall(r"^shardroot_standby_lag_seconds\S* (\S+)", copy.scrape(), re.M)
                self.lags += [1000 * float(seconds) for seconds in found]
                time.sleep(LOOK_SECONDS)

    def switch(self, to: str) -> None:
        def run() -> tuple[str, bool]:
            began = time.monotonic()
            done = call(
                [self.server, "cluster", "region", "switch", "--to", to, "--addr", self.addr]
            )
            took = f"{time.monotonic() - began:.1f}s"
            return (f"FAILED: {done.stderr.strip()}", False) if done.returncode else (took, True)

        self.switches.append(self.switcher.submit(run))

    def end(self) -> tuple[str, bool]:
        """The lags in ms, and whether each switch succeeded and all six copies have one root."""
        switches = [it.result() for it in self.switches]
        self.has_ended.set()

        def are_alike() -> bool:
            status = json.loads(system(self.server, "cluster", "status", "--addr", self.addr))
            roots = [node["root"] for node in status["partitions"][0]["nodes"]]
            return len(roots) == 6 and len(set(roots)) == 1 and all(roots)

        cuts = statistics.quantiles(self.lags, n=100)
        is_equal = bool(poll(20, are_alike))
        figures = (
            f"lag p50={cuts[49]:.0f} p99={cuts[98]:.0f} max={max(self.lags):.0f} "
            f"roots={'equal' if is_equal else 'DIFFER'}"
            + "".join(f" switch={it}" for it, _ in switches)
        )
        return figures, is_equal and all(is_done for _, is_done in switches)
