"""A standby region 80 ms away, with three copies like the first three."""

import json
import re
import statistics
import threading
import time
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
        self.switches: list[str] = []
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
        def run() -> None:
            began = time.monotonic()
            done = call(
                [self.server, "cluster", "region", "switch", "--to", to, "--addr", self.addr]
            )
            self.switches.append(
                done.stderr if done.returncode else f"{time.monotonic() - began:.1f}s"
            )

        background(run)

    def end(self) -> str:
        """What the lags were, in ms, and whether all six copies have come to one root."""
        self.has_ended.set()

        def are_alike() -> bool:
            status = json.loads(system(self.server, "cluster", "status", "--addr", self.addr))
            roots = [node["root"] for node in status["partitions"][0]["nodes"]]
            return len(roots) == 6 and len(set(roots)) == 1

        cuts = statistics.quantiles(self.lags, n=100)
        return (
            f"lag p50={cuts[49]:.0f} p99={cuts[98]:.0f} max={max(self.lags):.0f} "
            f"roots={'equal' if poll(20, are_alike) else 'DIFFER'}"
            + "".join(f" switch={it}" for it in self.switches)
        )
