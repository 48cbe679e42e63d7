#!/usr/bin/env python3
"""Makes a release's archive for `upgrade/pool.rs`: archive_pool.py PROGRAM VERSION KIND...

The kinds are `pool` and `regions`. Run it where that release's Python client is installed.
"""

import dataclasses
import itertools
import json
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from archive_release import IMPORTED, Release, archive

from shardroot import Client, Commit, Unknown

ADDRS = [f"127.0.1.77:{port}" for port in range(7411, 7423)]
AT = f"--addr {ADDRS[0]}"
GATEWAY = "127.0.1.77:7430"


def await_that(holds: Callable[[], object]) -> None:
    while not holds():
        time.sleep(0.1)


class PoolRelease(Release):
    def last(self, command: str, text: str = "") -> Any:
        return json.loads(self.run(f"{command} {AT}", text).splitlines()[-1])

    def group_in(self, partition: int, stem: str) -> str:
        names = (f"{stem}{n}" for n in itertools.count())
        return next(
            it for it in names if self.last(f"locate --group {it}")["partition"] == partition
        )

    def form(self) -> list[subprocess.Popen[bytes]]:
        Path("backups").mkdir()
        Path("backup.key").write_text("0123456789abcdef" * 4 + "\n")
        Path("backup.key").chmod(0o600)
        schedule = f"--backup-every 2s --backup-key backup.key --backup-to {Path.cwd()}/backups"
        nodes = [
            self.serve(f"--cluster test --dir {n} --listen {addr} {schedule}")
            for n, addr in enumerate(ADDRS)
        ]
        zones = "".join(f"z{n} = {json.dumps(ADDRS[n::3])}\n" for n in range(3))
        settings = f'cluster = "test"\nshards = 32\ncatalogue = {json.dumps(ADDRS[9:])}'
        Path("topology.toml").write_text(f"{settings}\n[zones]\n{zones}")
        self.run("cluster init topology.toml --groups")
        self.last("cluster auto --balance off")
        return nodes

    def leave_unknown(self, crew: list[subprocess.Popen[bytes]], name: str) -> dict[str, Any]:
        """Saves a commit whose caller has given up, and gives its identity."""
        group = Client(ADDRS[0], timeout=1).group(name)
        group.commit(Commit().put("", "first", "v"))
        for node in crew:
            node.send_signal(signal.SIGSTOP)
        try:
            group.commit(Commit().add("", "unknown", 1))
        except Unknown as error:
            for node in crew:
                node.send_signal(signal.SIGCONT)
            await_that(lambda: group.get("", "unknown"))
            return dataclasses.asdict(error.identity)
        raise AssertionError("a paused node has answered")

    def delete_imported(self, group: str) -> list[str]:
        """Imports a key under each of several prefixes, deletes those, and gives them."""
        keys = [f"m{n}/{number:020}" for n, number in enumerate(IMPORTED)]
        for ops in ({"op": "put", "value": "imported"}, {"op": "delete"}):
            self.last(
                "apply", json.dumps({"group": group, "ops": [ops | {"key": it} for it in keys]})
            )
        return keys

    def use_features(self, group: str) -> None:
        """Gives it two timers, an idempotency key, a hold and a value that this has preserved."""
        self.last(f"put --group {group} --expire-after 300d lasting v")
        self.last(f"put --group {group} edited before")
        self.run(f"legal-hold set {AT} --group {group} --name case --no-wait")
        self.last(f"put --group {group} edited after")
        gateway = [self.program, "gateway", *AT.split(), "--listen", GATEWAY]
        self.nodes.callback(subprocess.Popen(gateway).kill)
        time.sleep(2)
        commit = {"group": group, "ops": [{"op": "add", "key": "keyed", "by": 1}]}
        headers = {"Idempotency-Key": "once", "Content-Type": "application/json"}
        request = urllib.request.Request(
            f"http://{GATEWAY}/v1/apply", json.dumps(commit).encode(), headers
        )
        urllib.request.urlopen(request).read()
        self.last(f"put --group {group} --expire-after 20s passing v")

    def regions(self) -> None:
        """Nodes 0 to 2 are at home, 3 to 5 stand by, and 6 to 8 are the catalogue."""
        Path("requests.jsonl").unlink()
        Path("backups").mkdir()
        schedule = f"--backup-every 2s --backup-to {Path.cwd()}/backups"
        for n, addr in enumerate(ADDRS[:9]):
            self.serve(f"--cluster test --dir {n} --listen {addr} {schedule}")
        home = {"a": [0, 6], "b": [1], "c": [2], "west-a": [7]}
        west = {"west-a": [3], "west-b": [4], "west-c": [5]}
        settings = f'cluster = "test"\nshards = 16\ncatalogue = {json.dumps(ADDRS[6:9])}\n'
        for name, head, zones in ("home", settings, home), ("west", "", west):
            rows = (f"{it} = {json.dumps([ADDRS[n] for n in zones[it]])}\n" for it in zones)
            Path(f"{name}.toml").write_text(f"{head}[zones]\n{''.join(rows)}")
        self.run("cluster init home.toml --groups")
        self.run(f"cluster region add west west.toml {AT}")
        self.use_features("acme")
        saved = "dump --from backups --group acme"
        await_that(lambda: '"passing"' in self.run(saved, check=False))

    def pool(self) -> None:
        Path("requests.jsonl").unlink()
        nodes = self.form()
        homes = {"mover": 0, "sender": 0, "receiver": 2}
        facts: dict[str, Any] = {stem: self.group_in(home, stem) for stem, home in homes.items()}
        mover, sender, receiver = facts.values()
        facts["deleted"] = self.delete_imported(mover)
        facts["cursor"] = self.last("watch --groups --snapshot --no-follow")["cursor"]
        facts["identity"] = self.leave_unknown(nodes[6:9], receiver)
        saved = f"dump --from backups --backup-key backup.key --group {receiver}"
        await_that(lambda: '"unknown"' in self.run(saved, check=False))
        # Encrypted, what follows would not compress.
        Path("backups").rename("encrypted")

        for node in nodes[6:9]:
            node.kill()
        letter = {"group": receiver, "ops": [{"op": "add", "key": "letters", "by": 1}]}
        self.last("apply", 3 * (json.dumps({"group": sender, "ops": [], "send": [letter]}) + "\n"))
        for n in range(40):
            put = {"op": "put", "key": str(n), "value": "v" * 100_000}
            self.last("apply", json.dumps({"group": mover, "ops": [put]}))
        self.use_features(mover)
        move = f"cluster move {AT} --group {mover} --to 1 --move-rate 1MiB"
        with subprocess.Popen([self.program, *move.split()]) as command:
            await_that(lambda: "incoming" in self.run(f"ranges {AT} --partition 1"))
            time.sleep(1.5)
            for child in [*nodes, command]:
                child.kill()
        Path("facts.jsonl").write_text(json.dumps(facts, default=bytes.decode) + "\n")


if __name__ == "__main__":
    archive(PoolRelease, *sys.argv[1:])
