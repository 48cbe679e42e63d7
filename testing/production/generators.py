"""The processes that make a run's load, and hold its clients."""

import json
import os
import subprocess
import time
from argparse import Namespace
from pathlib import Path

import floor
from copies import Copy, on
from result import Json
from setting import Setting
from waits import Slice

# Clients that share a process share its threads. So there are at least so many, and more while
# there are cores, until none has more clients or commits a second than this. Still more would be
# mostly idle, unlike an application server, and each answer would have to wake a core.
PROCESSES, MOST_CLIENTS, MOST_RATE = 10, 100, 2500
# The time that is left for connecting: so many seconds, and these for each client on each core.
CONNECT_SECONDS, CLIENT_SECONDS = 3.0, 0.01
# How far from the agreed time a generator may start.
START_SLACK = 0.02
# After the last request, for a client's timeout and for reading back.
END_SECONDS = 150


class Generators:
    def __init__(
        self, args: Namespace, program: Path, copies: list[Copy], setting: Setting, seed: int
    ) -> None:
        self.cores, self.seconds = sorted(os.sched_getaffinity(0)), args.seconds
        clients, cores = setting.clients or 1, len(self.cores)
        wanted = max(clients // MOST_CLIENTS, setting.rate // MOST_RATE)
        count = min(clients, args.processes or max(PROCESSES, min(wanted, cores)))
        self.begin = round(time.time() + CONNECT_SECONDS + CLIENT_SECONDS * clients / cores, 1)
        addrs = ",".join(copy.addr for copy in copies)
        flags = ["--addr", addrs, "--start-at", self.begin, "--duration", args.seconds]
        flags += ["--histograms", 10 if args.fault else 1, *args.load]
        # They write to files, so that nothing here takes their cores or holds them up.
        self.files = [copies[0].home.parent / f"load{at}" for at in range(count)]
        self.log = copies[0].home.parent / "load-log"
        self.processes = []
        for at, file in enumerate(self.files):
            # On two cores, a process has one thread for its clients and one for making the load.
            width = max(2, cores // count)
            own = {self.cores[(at * cores // count + it) % cores] for it in range(width)}
            if floor.is_floor(program):
                command = floor.clients(program, setting, at, count)
            else:
                command = [program, "bench", "--json", *setting.load(), "--seed", seed]
                command += ["--part", f"{at + 1}/{count}"]
            command = [*on(sorted(own)), *command, *flags]
            with file.open("w") as output, self.log.open("a") as log:
                self.processes.append(copies[0].launcher.start(command, stdout=output, stderr=log))
        self.pids = [it.pid for it in self.processes]

    def wait_until(self, second: float) -> None:
        time.sleep(max(0, self.begin + second - time.time()))

    def results(self) -> tuple[list[Slice], list[Json]]:
        """Their histograms, merged and in order of time, and each one's last line."""
        for process in self.processes:
            try:
                process.wait(max(0, self.begin + self.seconds + END_SECONDS - time.time()))
            except subprocess.TimeoutExpired:
                raise RuntimeError(f"a generator did not end in {END_SECONDS} s") from None
        slices: dict[int, Slice] = {}
        reports = []
        for file in self.files:
            *seconds, report = [*map(json.loads, file.read_text().splitlines())] or [{}]
            if "started_at" not in report:
                raise RuntimeError(f"a generator failed: {self.log.read_text()[-1000:]}")
            if (late := report["started_at"] - self.begin) > START_SLACK:
                raise RuntimeError(f"a generator's clients connected {late:.1f} s too late")
            reports.append(report)
            for it in (it for second in seconds for it in second["slices"]):
                into = slices.setdefault(it["until_ms"], Slice(it["until_ms"] / 1000))
                into.commits.update(dict(it["commit_waits"]))
                into.reads.update(dict(it["read_waits"]))
                into.lateness.update(dict(it["lateness"]))
        return [slices[until] for until in sorted(slices)], reports
