"""The processes, nodes and disks of one scenario. It ends and unmounts whatever it made."""

import json
import os
import select
import shutil
import signal
import socket
import subprocess
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path
from random import Random
from time import monotonic

from record import Json, Record, Sighting, Tally, digest

from harness import disks, usage
from harness.launch import Launcher, call, poll, system

Process = subprocess.Popen[bytes]
PATIENCE = 90.0
IMAGE_SIZES = {"ext4": "512M", "large ext4": "10G"}  # Both are sparse.


class Stuck(Exception):
    """Something that had to happen did not."""


def comes_true(seconds: float, condition: Callable[[], object]) -> bool:
    return bool(poll(seconds, condition, 0.1))


def wait_until(what: str, condition: Callable[[], object]) -> None:
    if not comes_true(PATIENCE, condition):
        raise Stuck(f"waited {PATIENCE:.0f} s for {what}")


def end(process: Process | None, how: signal.Signals = signal.SIGKILL) -> None:
    if process:
        process.send_signal(how)
        process.wait(PATIENCE)


def tell(process: Process, text: str) -> None:
    """The pipe has no buffer, so one write may take only a part."""
    assert process.stdin
    data = text.encode()
    while data:
        data = data[process.stdin.write(data) :]


def lines(process: Process) -> Iterator[tuple[float, float, Json]]:
    """Each line of output, with a time before it was written and a time after."""
    assert process.stdout
    pipe, rest, drained = process.stdout.fileno(), b"", 0.0
    with process.stdout:
        while True:
            looked = monotonic()
            if select.select([pipe], [], [], 0.05)[0]:
                looked = monotonic()
                chunk = os.read(pipe, 1 << 20)  # More than a pipe holds, so this empties it.
                if not chunk:
                    return
                arrived = monotonic()
                *whole, rest = (rest + chunk).split(b"\n")
                yield from ((drained, arrived, json.loads(line)) for line in whole)
            drained = drained if rest else looked


class Rig:
    def __init__(self, binary: Path, home: Path, seed: str, record: Record) -> None:
        self.binary, self.home, self.seed, self.record = binary, home, seed, record
        self.random = Random(seed)
        self.tally = Tally()
        self.complaints: Counter[str] = Counter()
        self.cleanup = Launcher()
        self.stopping = threading.Event()
        self.threads: list[threading.Thread] = []
        self.processes: list[Process] = self.cleanup.started
        self.nodes: list[Node] = []
        # An address of its own, so that a dead node's port never leads to another program.
        self.host = "127.77.{}.{}".format(*divmod(os.getpid() % 62_500 + 1, 250))
        self.environment = dict(os.environ)
        self.ports = count(17_400)
        home.mkdir(parents=True)

    def close(self) -> None:
        self.stopping.set()
        for thread in [*self.threads, None]:
            for process in list(self.processes):
                process.kill()
                process.wait()
            if thread:
                thread.join(5)
        self.cleanup.close()

    def note(self, event: str) -> None:
        self.record.events.append((monotonic(), event))

    def fact(self, rule: str, **fields: object) -> None:
        self.record.facts.append((rule, fields))

    def background(self, work: Callable[[], None]) -> threading.Thread:
        def guarded() -> None:
            try:
                work()
            except Exception as error:
                self.tally.check("Run: scenarios finish", False, repr(error))

        thread = threading.Thread(target=guarded, daemon=True)
        self.threads.append(thread)
        thread.start()
        return thread

    def spawn(self, log: str, *args: object, under: Sequence[str] = ()) -> Process:
        with (self.home / f"{log}.log").open("ab") as errors:
            argv, pipe = [*under, self.binary, *args], subprocess.PIPE
            return self.cleanup.start(
                argv, stdin=pipe, stdout=pipe, stderr=errors, bufsize=0, env=self.environment
            )

    def attempt(self, *args: object, given: list[Json] | None = None) -> tuple[str, list[Json]]:
        """Runs a command to its end. Gives its complaint, which is empty on success, and output."""
        done = call(
            [self.binary, *args],
            input="\n".join(map(json.dumps, given or [])),
            env=self.environment,
            timeout=2 * PATIENCE,
        )
        complaint = f"exit {done.returncode}: {done.stderr.strip()}" if done.returncode else ""
        self.tally.check("Run: no command panics", "panicked" not in done.stderr, args, complaint)
        if complaint:
            self.complaints[f"{args[0]}: {complaint}"] += 1
        return complaint, [json.loads(line) for line in done.stdout.splitlines()]

    def run(self, *args: object, given: list[Json] | None = None) -> list[Json]:
        complaint, output = self.attempt(*args, given=given)
        if complaint:
            raise Stuck(f"{' '.join(map(str, args))}: {complaint} {output[-1:]}")
        return output

    def look(self, kind: str, *args: object, must: bool = False) -> list[Json]:
        """Runs a command that prints a root, and records it. A failure gives no lines."""
        after = monotonic()
        complaint, output = ("", self.run(*args)) if must else self.attempt(*args)
        if complaint:
            return []
        seen = Sighting(kind, " ".join(map(str, args)), after, monotonic(), output[0])
        if args[0] == "dump":
            seen.contents = digest((e["shard"], e["key"], e["value"]) for e in output[1:])
        self.record.sightings.append(seen)
        return output

    def target(self) -> list[str]:
        return ["--addr", ",".join(node.addr for node in self.nodes)]


class Node:
    """One store's directory, on a plain folder, `tmpfs` or `ext4`, and the process serving it."""

    def __init__(self, rig: Rig, disk: str, flags: list[str]) -> None:
        port = next(rig.ports)
        socket.create_server((rig.host, port)).close()  # Fails if the address is in use.
        self.rig, self.flags, self.name = rig, flags, f"node-{port}"
        self.addr = self.listen = f"{rig.host}:{port}"
        self.disk = rig.home / self.name
        self.dir = self.disk / "store"
        self.image = rig.home / f"{self.name}.img"
        self.process: Process | None = None
        self.ready = threading.Event()
        self.judged = True  # It is a copy of the store that the record is about.
        # Observers start and probe under this lock, and the rig holds it to take the disk away.
        self.present = threading.RLock()
        self.observers: list[Process] = []
        self.disk.mkdir()
        if disk == "tmpfs":
            system("mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", self.disk)
        elif disk in IMAGE_SIZES:
            disks.make_image(self.image, "ext4", IMAGE_SIZES[disk], "-b", 4096)
            self.mount()
        rig.cleanup.callback(disks.unmount, self.disk)

    def mount(self) -> None:
        system("mount", "-o", "loop", self.image, self.disk)
        system("fstrim", self.disk)  # Keeps the image sparse.

    def start(self, *extra: str, under: Sequence[str] = ()) -> None:
        after, self.ready = monotonic(), threading.Event()
        where = ["--dir", self.dir, "--listen", self.listen]
        self.process = self.rig.spawn(self.name, "serve", *where, *self.flags, *extra, under=under)
        process, ready = self.process, self.ready
        kind = "replica start" if "--cluster" in self.flags else "lone start"

        def listen() -> None:
            for _, before, line in lines(process):
                if self.judged:
                    seen = Sighting(kind, self.name, after, before, line)
                    self.rig.record.sightings.append(seen)
                ready.set()

        self.rig.note(f"start {self.name}")
        self.rig.background(listen)

    def gauges(self) -> Json:
        nodes: list[Json] = self.rig.run("status", "--addr", self.addr)[0]["nodes"]
        return next(node for node in nodes if node["addr"] == self.addr)

    def usage(self, file: str, field: str) -> int:
        """A number that the kernel keeps about the process."""
        assert self.process
        return usage.count(self.process.pid, file, field)

    def peak_memory(self) -> int:
        assert self.process
        return usage.memory_bytes(self.process.pid)

    def bytes_in(self, *folders: str) -> int:
        """The disk space that some of the store's folders take."""
        total = 0
        for path in (path for folder in folders for path in (self.dir / folder).iterdir()):
            with suppress(FileNotFoundError):
                total += path.stat().st_blocks * 512
        return total

    def files_with(self, text: str, files: str = "**/*") -> list[str]:
        found = []
        for path in self.dir.glob(files):
            with suppress(FileNotFoundError, IsADirectoryError):
                found += [f"{self.name} {path.name}"] * (text.encode() in path.read_bytes())
        return found

    def send(self, how: signal.Signals) -> None:
        assert self.process
        self.rig.note(f"{how.name} {self.name}")
        self.process.send_signal(how)

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        self.rig.note(f"{how.name} {self.name}")
        end(self.process, how)

    def drop_unsynced(self) -> None:
        """Shuts the file system down with no flush. Every later call on it fails."""
        self.rig.note(f"shut down the disk of {self.name}")
        disks.shut_down(self.disk)

    def remount(self) -> None:
        for observer in self.observers:
            end(observer)
        wait_until(
            "the unmount", lambda: not subprocess.run(["umount", "-q", self.disk]).returncode
        )
        self.mount()

    def swap_dir(self, copy: Path | None) -> None:
        """Puts an older copy, or an empty directory, in the place of a stopped node's."""
        self.rig.note(f"give {self.name} {copy or 'an empty directory'}")
        with self.present:
            shutil.rmtree(self.dir.rename(self.disk / "gone"))
            if copy:
                copy.rename(self.dir)
            self.dir.mkdir(exist_ok=True)


def flip_a_bit(path: Path, at: int) -> bool:
    """False if the file is too short, or has gone."""
    with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        if byte := os.pread(file.fileno(), 1, at):
            return bool(os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), at))
    return False
