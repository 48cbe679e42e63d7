"""A pool whose nodes each run one of two releases."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import Any

import rig
from rig import TMP, Json, free_addrs, need, parse, within

from harness import launch

NEW, OLD = rig.BIN, os.environ.get("SHARDROOT_PREVIOUS", "")
need(Path(OLD).is_file(), "SHARDROOT_PREVIOUS does not name the last release's binary")
OLD_LEVEL, NEW_LEVEL = 5, 6
BACKUPS = TMP / "backups"
PATIENCE_S = 120  # for anything that must happen, on a loaded machine
BEGAN = time.monotonic()


def say(*words: object) -> None:
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


def expect(holds: object, why: str) -> None:
    if not holds:
        kept = Path(tempfile.mkdtemp(prefix="upgrade-failed-"))
        for log in TMP.glob("*.log"):
            shutil.copy(log, kept)
        say(why, f"\nthe logs are in {kept}")
        rig.verdict_now(False, why)


def crashed(*error: Any) -> None:
    traceback.print_exception(*error)
    rig.crashed(*error)


sys.excepthook = crashed


def call(binary: str, *args: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    return launch.call([binary, *args], input=stdin, timeout=rig.CALL_S)


def run(binary: str, *args: object, stdin: str = "") -> list[Json]:
    done = call(binary, *args, stdin=stdin)
    expect(done.returncode == 0, f"{args[:2]} of {binary} failed: {done.stderr or done.stdout}")
    return parse(done.stdout)


class Node:
    def __init__(self, zone: int, history_s: int | None = None) -> None:
        self.flags = ("--history", f"{history_s}s") if history_s else ()
        self.addr, self.metrics = free_addrs(2)
        self.zone, self.binary, self.starts = f"z{zone}", OLD, 0
        self.dir, self.log = (TMP / f"{self.addr.split(':')[1]}{end}" for end in ("", ".log"))
        self.start()

    def start(self, binary: str | None = None) -> None:
        self.binary, self.starts = binary or self.binary, self.starts + 1
        argv = (self.binary, "serve", "--cluster", "pool", "--dir", self.dir, "--memory", "32MiB")
        argv += ("--listen", self.addr, "--metrics", self.metrics, *self.flags)
        argv += ("--backup-to", BACKUPS, "--backup-every", "3s")
        with self.log.open("ab") as log:
            self.child = rig.cleanup.start(argv, stdout=log, stderr=log)

    def kill(self) -> None:
        rig.kill(self.child)

    def stop(self) -> None:
        rig.stop(self.child)

    def empty(self) -> None:
        shutil.rmtree(self.dir)

    def images(self) -> int:
        return self.log.read_text().count("installed seq")


class Mixed:
    """Two partitions of three nodes and a catalogue, which the old release has created."""

    def __init__(self, has_lone: bool, history_s: int | None = None) -> None:
        BACKUPS.mkdir()
        self.has_risen, self.history_s = False, history_s
        self.catalogue, *self.partitions = (
            [Node(zone, history_s) for zone in range(3)] for _ in range(3)
        )
        self.at = ("--addr", ",".join(it.addr for crew in self.partitions for it in crew))
        run(OLD, "cluster", "init", self.topology(), "--groups")
        run(OLD, "cluster", "auto", *self.at, "--balance", "off", "--linger", "0s")
        if has_lone:
            self.partitions.append([lone := Node(0)])
            run(OLD, "cluster", "add-partition", "--groups", f"z0={lone.addr}", *self.at)
        self.await_health()

    @property
    def nodes(self) -> list[Node]:
        return [node for crew in [self.catalogue, *self.partitions] for node in crew]

    def topology(self) -> Path:
        nodes = [node for crew in self.partitions for node in crew]
        zones = {f"z{n}": [it.addr for it in nodes if it.zone == f"z{n}"] for n in range(3)}
        crews = [[it.addr for it in crew] for crew in self.partitions]
        settings = dict(cluster="pool", shards=32, catalogue=[it.addr for it in self.catalogue])
        (path := TMP / "topology.toml").write_text(launch.topology(zones, crews, **settings))
        return path

    def status(self) -> Json:
        return (parse(call(NEW, "cluster", "status", *self.at).stdout) or [{}])[0]

    def logs(self) -> str:
        return "".join(node.log.read_text() for node in self.nodes)

    def await_health(self) -> None:
        is_healthy = within(PATIENCE_S, lambda: self.status().get("healthy"), 0.2)
        gone = {it.addr: it.child.returncode for it in self.nodes if it.child.poll() is not None}
        expect(not gone, f"{gone} have exited")
        expect(is_healthy, f"the cluster stays ill: {self.status().get('problems')}")

    def levels(self) -> set[int | None]:
        status = self.status()
        crews = [status["catalogue"], *(it["nodes"] for it in status["partitions"])]
        return {node["level"] for crew in crews for node in crew}

    def drain(self, node: Node, *flags: str) -> None:
        run(NEW, "cluster", "drain", node.addr, "--wait", f"{PATIENCE_S}s", *self.at, *flags)

    def check_while_mixed(self) -> None:
        """The level waits for the last node, and an old member can read its partition's backups."""
        if any(node.binary == OLD for node in self.nodes):
            expect(NEW_LEVEL not in self.levels(), "the level has risen beside an old node")
            self.check_timers()
        for number, crew in enumerate(self.partitions):
            if any(node.binary == OLD for node in crew):
                run(OLD, "backup", "check", "--from", BACKUPS / f"partition-{number}")

    def check_timers(self) -> None:
        """They are taken and run out, whichever release leads."""
        key = ("--group", "timed", *self.at, "k")

        def is_set() -> bool:
            return not call(NEW, "put", *key, "v", "--expire-after", "1s").returncode

        def has_gone() -> bool:
            return any(it.get("value", 0) is None for it in parse(call(NEW, "get", *key).stdout))

        expect(within(PATIENCE_S, is_set, 0.2), "no timer is set")
        expect(within(PATIENCE_S, has_gone, 0.2), "a timer does not run out")

    def await_rise(self) -> None:
        has_risen = within(PATIENCE_S, lambda: self.levels() == {NEW_LEVEL}, 0.2)
        expect(has_risen, f"the levels stay at {self.levels()}")
        self.has_risen = True
        say("the level has risen")
        self.check_timers()

    def await_backups(self) -> None:
        """Until each partition's last backup has all that the partition has saved by now."""
        for number, it in enumerate(self.status()["partitions"]):
            place = BACKUPS / f"partition-{number}"
            seq = max(node["seq"] or 0 for node in it["nodes"])
            run(NEW, "apply", *self.at, "--partition", number, stdin='{"ops":[]}\n')

            def has_it(place: Path = place, seq: int = seq) -> bool:
                made = parse(call(NEW, "backup", "list", "--from", place).stdout)
                return any(it["state"] == "complete" and it["seq"] >= seq for it in made)

            expect(within(PATIENCE_S, has_it, 0.5), f"partition {number}'s backups have stopped")

    def end(self) -> None:
        """Kills every node, and checks the backups that they leave."""
        self.await_backups()
        for node in self.nodes:
            node.kill()
        for number in range(len(self.partitions)):
            run(NEW, "backup", "check", "--from", BACKUPS / f"partition-{number}")

    def restore(self) -> None:
        """Empties every disk of a cluster that has ended, and restores it from its backups."""
        for node in self.nodes:
            node.empty()
            node.start()
        run(NEW, "cluster", "restore", "--from", BACKUPS, self.topology(), "--take-over")
