"""Starts programs, and ends them again."""

import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, TypeVar

Found = TypeVar("Found")
_claims: list[socket.socket] = []


class Launcher(ExitStack):
    """Closing it ends what it started, newest first, and waits for each."""

    def __init__(self, last_signal: signal.Signals = signal.SIGKILL) -> None:
        super().__init__()
        self.last_signal = last_signal
        self.started: list[subprocess.Popen[Any]] = []

    def start(self, argv: Iterable[object], **options: Any) -> subprocess.Popen[Any]:
        process = subprocess.Popen(list(map(str, argv)), **options)
        self.started.append(process)
        self.callback(self._end, process)
        return process

    def _end(self, process: subprocess.Popen[Any]) -> None:
        process.send_signal(self.last_signal)
        process.send_signal(signal.SIGCONT)
        process.wait()


def call(argv: Iterable[object], **options: Any) -> subprocess.CompletedProcess[str]:
    """Runs a program to its end, and keeps its output."""
    return subprocess.run(list(map(str, argv)), capture_output=True, encoding="utf-8", **options)


def system(*argv: object, **options: Any) -> str:
    """The output of a program that must succeed."""
    done = call(argv, **options)
    if done.returncode:
        raise RuntimeError(f"{argv[0]} failed: {done.stderr}")
    return done.stdout


def poll(seconds: float, look: Callable[[], Found], step: float = 0.05) -> Found:
    """The first true thing that `look` gives, or a false one once the time is up."""
    deadline = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() <= deadline:
        time.sleep(step)
    return found


def pause(pid: int) -> None:
    """Returns once all its threads have stopped. They run on until one has taken the signal."""

    def runs(thread: Path) -> bool:
        try:
            return "State:\tT" not in (thread / "status").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return False

    os.kill(pid, signal.SIGSTOP)
    if not poll(60, lambda: not any(map(runs, Path(f"/proc/{pid}/task").iterdir())), 0.001):
        raise TimeoutError(f"process {pid} has not stopped")


def free_addrs(count: int) -> list[str]:
    """Below the ports that connections are given, so that a restarted node has its own again."""
    found: set[str] = set()
    while len(found) < count:
        port = random.randrange(12000, 32000)
        claim = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        with socket.socket() as probe, claim, suppress(OSError):
            probe.bind(("127.0.0.1", port))
            # While this name is held, no other test or `cluster up` takes this port.
            claim.bind(f"\0shardroot-port-{port}")
            _claims.append(claim.dup())
            found.add(f"127.0.0.1:{port}")
    return sorted(found)


def topology(
    zones: Mapping[str, Sequence[str]], partitions: Iterable[Sequence[str]] = (), **settings: object
) -> str:
    """The file for `cluster init`. Empty settings are left out."""
    lines = [f"{name} = {json.dumps(value)}" for name, value in settings.items() if value]
    lines += ["[zones]", *(f"{zone} = {json.dumps(addrs)}" for zone, addrs in zones.items())]
    lines += [f"[[partition]]\nnodes = {json.dumps(addrs)}" for addrs in partitions]
    return "\n".join(lines) + "\n"


def three_zones(addrs: Sequence[str]) -> dict[str, Sequence[str]]:
    return {f"z{zone}": addrs[zone::3] for zone in range(3)}
