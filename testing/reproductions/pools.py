"""A running pool, for the scripts about groups."""

from __future__ import annotations

import contextlib
import itertools
import re
import subprocess
import sys
from pathlib import Path

import rig
from rig import (
    BIN,
    TMP,
    Json,
    accept_old_disks,
    await_listening,
    free_addrs,
    kill,
    lines,
    need,
    next_line,
    run,
    spawn,
    stop,
    within,
)

from harness.launch import three_zones, topology


class Pool:
    """Blank nodes until `form` or a restore. The catalogue's three come last."""

    def __init__(
        self,
        *flags: object,
        partitions: int = 2,
        replicas: int = 1,
        shards: int = 32,
        name: str = "pool",
        stderr: int = subprocess.DEVNULL,
    ) -> None:
        self.name, self.flags, self.replicas, self.stderr = name, flags, replicas, stderr
        self.addrs = free_addrs(partitions * replicas + 3)
        self.dirs = [TMP / f"{name}-{addr.split(':')[1]}" for addr in self.addrs]
        self.at = ("--addr", ",".join(self.addrs[:-3]))
        self.topology = TMP / f"{name}.toml"
        crews = [[self.addrs[n] for n in self.nodes(p)] for p in range(partitions)]
        settings = dict(cluster=name, replicas=replicas, shards=shards, catalogue=self.addrs[-3:])
        self.topology.write_text(topology(three_zones(self.addrs), crews, **settings))
        self.children: dict[int, subprocess.Popen[bytes]] = {}
        self.start(*range(len(self.addrs)))

    def nodes(self, partition: int) -> range:
        return range(partition * self.replicas, (partition + 1) * self.replicas)

    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = ("--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n])
            flags = (*where, "--memory", "32MiB", *self.flags)
            self.children[n] = spawn("serve", *flags, stderr=self.stderr)

    def start_lone(self, partition: int) -> bool:
        """Starts a lone node, and gives up what it is found to lack. It says whether it was."""
        self.start(partition)
        return accept_old_disks(self.addrs[partition], partition)

    def kill(self, *nodes: int) -> None:
        """All of them, if none is named."""
        for n in nodes or self.children:
            kill(self.children[n])

    def form(self, linger: str = "0s") -> Pool:
        run("cluster", "init", self.topology, "--groups")
        run("cluster", "auto", *self.at, "--balance", "off", "--linger", linger)
        return self

    def return_root(self, partition: int) -> None:
        """Lets observers show the pool's own commits too."""
        run("apply", *self.at, "--partition", partition, stdin='{"ops":[]}\n')

    def group_in(self, partition: int, stem: str = "g") -> str:
        names = (f"{stem}{n}" for n in itertools.count())
        return next(it for it in names if self.locate(it) == partition)

    def locate(self, group: str) -> int:
        return run("locate", *self.at, "--group", group)[0]["partition"]

    def move(self, group: str, to: int) -> None:
        run("cluster", "move", *self.at, "--group", group, "--to", to)

    def recipe_for_one_group(self, backups: Path, moment: str) -> str:
        """The manual's, which returns the group `acme` to that moment."""
        manual = (Path(__file__).parents[2] / "docs/operating/restore.md").read_text()
        recipe = re.findall(r"## One group.*?```sh\n(.*?)```", manual, re.S)[0]
        for old, new in ("shardroot", BIN), ("s3://backups/prod", backups), ("ANY", self.at[1]):
            recipe = recipe.replace(old, str(new))
        return recipe.replace("2027-01-04 13:30", moment)

    def grow(self, partition: int) -> None:
        """Gives a lone node two more."""
        new = dict(zip("xy", free_addrs(2), strict=True))
        for zone, addr in new.items():
            spawn("serve", "--cluster", self.name, "--dir", TMP / zone, "--listen", addr)
        await_listening(*new.values())
        run("cluster", "add-replicas", "--addr", self.addrs[partition], *map("=".join, new.items()))

    def retire(self, partition: int) -> None:
        """Returns once its nodes have stopped, which needs a short `--history`."""
        run("cluster", "retire", *self.at, "--partition", partition)
        own = [self.children[n] for n in self.nodes(partition)]
        need(within(120, lambda: all(it.poll() is not None for it in own)), "its nodes go on")


class UpgradedPool(Pool):
    """One of release 0.5.0, which takes no notes. This one does not work beside that, so when a
    node is first killed or started again, the others and the commands are upgraded."""

    def __init__(self, *flags: object, partitions: int = 2) -> None:
        self.own = rig.use_previous_release("SHARDROOT_0_5")
        super().__init__(*flags, partitions=partitions)

    def kill(self, *nodes: int) -> None:
        super().kill(*nodes)
        self.upgrade()

    def start(self, *nodes: int) -> None:
        if self.children:
            self.upgrade()
        super().start(*nodes)

    def upgrade(self) -> None:
        if self.own == rig.BIN:
            return
        running = [n for n, child in self.children.items() if child.poll() is None]
        for n in running:
            stop(self.children[n])
        rig.BIN = self.own
        super().start(*running)
        for n in (it for it in running if it < len(self.addrs) - 3):
            need(not accept_old_disks(self.addrs[n], n), "an upgraded node doubts its disk")


def chosen_pool(*flags: object, partitions: int = 2) -> Pool:
    """With `upgraded`, a script's rollback meets a disk and a catalogue that have had no note."""
    kind = UpgradedPool if "upgraded" in sys.argv else Pool
    return kind(*flags, partitions=partitions).form()


def tls_flags(certs: Path, name: str) -> tuple[object, ...]:
    own = "--tls-cert", certs / f"{name}.pem", "--tls-key", certs / f"{name}.key"
    return "--tls-ca", certs / "ca.pem", *own


def start_secure_pool(certs: Path) -> str:
    """Gives the address of a new pool's one lone node, under the authority in `certs`."""
    addrs = free_addrs(4)
    for n, addr in enumerate(addrs):
        where = "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr
        spawn("serve", *where, "--memory", "32MiB", *tls_flags(certs, "peer"))
    settings = dict(cluster="c", replicas=1, shards=32, catalogue=addrs[1:])
    (TMP / "topology.toml").write_text(topology({"z": addrs[:1]}, **settings))
    run("cluster", "init", TMP / "topology.toml", "--groups", *tls_flags(certs, "admin"))
    return addrs[0]


class Caller:
    """One `apply`, and so one client, that stays open."""

    def __init__(self, *flags: object) -> None:
        self.child = spawn("apply", *flags, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def ask(self, request: Json) -> Json:
        assert self.child.stdin
        # One that has ended gives the same answer, whether or not its pipe has closed yet.
        with contextlib.suppress(BrokenPipeError):
            self.child.stdin.write(lines([request]).encode())
            self.child.stdin.flush()
        return next_line(self.child) or {"error": "ended"}
