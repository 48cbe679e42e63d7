#!/usr/bin/env python3
"""Makes a release's archives for `upgrade.rs`: archive_release.py PROGRAM VERSION KIND...

The kinds are `partition` and `lone`, which send an earlier archive's requests,
`pinned` and `imported`.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import ExitStack, chdir
from pathlib import Path

HERE = Path(__file__).resolve().parent
ADDRS = [f"127.0.1.77:{port}" for port in (7411, 7412, 7413)]
# Numbers as a counter, a date in milliseconds and Slack give them.
IMPORTED = [50_000, 1_512_085_950_000, 1_512_085_950_000_216]


class Release:
    """One release's program, run in the current folder."""

    def __init__(self, program: Path, version: str, nodes: ExitStack) -> None:
        self.program, self.nodes = program, nodes
        self.has_ages = version != "0.1.0"
        with tarfile.open(HERE / f"release-{min(version, '0.2.0')}.tar.gz") as earlier:
            earlier.extract("requests.jsonl", filter="data")
        self.requests = Path("requests.jsonl").read_text().splitlines(keepends=True)
        self.sent = 0

    def run(self, command: str, text: str = "", *, check: bool = True) -> str:
        args = [self.program, *command.split()]
        done = subprocess.run(args, input=text, text=True, stdout=subprocess.PIPE, check=check)
        return done.stdout

    def serve(self, flags: str, history: str = "1GiB") -> subprocess.Popen[bytes]:
        command = [self.program, "serve", "--history", history, "--log", "error", *flags.split()]
        node = self.nodes.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        self.nodes.callback(node.kill)
        assert node.stdout
        # A cluster's node is ready only after `cluster init`.
        assert "--cluster" in flags or node.stdout.readline()
        return node

    def send_through(self, last: int, addr: str) -> None:
        with Path("results.jsonl").open("a") as results:
            results.writelines(
                self.run(f"apply --addr {addr}", line) for line in self.requests[self.sent : last]
            )
        self.sent = last

    def scheduled(self) -> str:
        place = "scheduled/partition-0"
        return self.run(f"backup list --from {place}") if any(Path(place).glob("backups/*")) else ""

    def partition(self) -> None:
        Path("scheduled").mkdir()
        schedule = f"--backup-every 1s --backup-to {Path('scheduled').resolve()}"
        nodes = [
            self.serve(f"--cluster test --dir {copy} --listen {addr} {schedule}")
            for copy, addr in enumerate(ADDRS)
        ]
        zones = "".join(f'z{copy} = ["{addr}"]\n' for copy, addr in enumerate(ADDRS))
        Path("topology.toml").write_text(f'cluster = "test"\nshards = 70\n[zones]\n{zones}')
        self.run("cluster init topology.toml")
        addrs = ",".join(ADDRS)
        for last in (60, 100):
            self.send_through(last, addrs)
            while f'"seq":{last},' not in self.scheduled():
                time.sleep(1)
            time.sleep(3)
            self.run("backup --dir 0 --to backups")
        nodes[2].kill()
        self.send_through(len(self.requests), ",".join(ADDRS[:2]))
        Path("dump.jsonl").write_text(self.run(f"dump --addr {addrs}"))

    def lone(self) -> None:
        if self.has_ages:
            # Loads that take turns, so that each range has commits that did not name it.
            for n in range(1, 7):
                key = {"shard": 5, "key": f"turns/{n}", "value": "old"}
                first, last = ("turns/", "turns/9") if n % 2 else ("x", "y")
                age = {"of_shard": 5, "first": first, "last": last, "age": "30000d"}
                ops = [{"op": "put", **key}, {"op": "backdate", "shard": 0, **age}]
                request = {"id": {"client": "turns", "n": n}, "ops": ops}
                self.requests.insert(40 + n, json.dumps(request) + "\n")
            Path("requests.jsonl").write_text("".join(self.requests))
        flags = f"--dir closed --create --shards 70 --listen {ADDRS[0]}"
        for last in (60, 100):
            node = self.serve(flags)
            self.send_through(last, ADDRS[0])
            self.run("backup --dir closed --to backups")
            if last == 60:
                self.run(f"compact --addr {ADDRS[0]}")
            node.terminate()
            node.wait()
        node = self.serve(flags)
        self.send_through(len(self.requests), ADDRS[0])
        ages = "--ages" if self.has_ages else ""
        Path("dump.jsonl").write_text(self.run(f"dump {ages} --addr {ADDRS[0]}"))
        node.kill()
        node.wait()
        shutil.copytree("closed", "crashed", ignore=shutil.ignore_patterns("reserve"))
        self.run("apply --history 1GiB --dir closed", '{"ops":[]}')

    def pinned(self) -> None:
        """A closed store whose history has a gap, behind the segments that a reader pinned."""
        node = self.serve(f"--dir store --create --shards 2 --listen {ADDRS[0]}", "2MiB")
        puts = [{"op": "put", "shard": 0, "key": str(n), "value": "v" * 50_000} for n in range(9)]
        commit = f"apply --addr {ADDRS[0]}", json.dumps({"ops": puts})
        self.run(*commit)
        dump = [self.program, "dump", "--dir", "store"]
        with subprocess.Popen(dump, stdout=subprocess.PIPE) as reader:
            assert reader.stdout
            assert reader.stdout.readline()
            for _ in range(24):
                self.run(*commit)
                time.sleep(0.5)
                self.run(f"compact --shard 0 --addr {ADDRS[0]}", check=False)
            node.terminate()
            node.wait()
            reader.kill()

    def imported(self) -> None:
        """A crashed store whose keys have another system's numbers, in tables and in logs."""
        flags = f"--dir store --create --shards 2 --listen {ADDRS[0]}"
        node = self.serve(flags)
        apply = f"apply --addr {ADDRS[0]}"
        highest = []
        for n in range(400):
            place = {"shard": n % 2, "prefix": f"c/{n}/m/"}
            key = f"{place['prefix']}{IMPORTED[n % 5 % 3] + n * 7919 % 1000:020}"
            ops = [{"op": "put", "shard": n % 2, "key": key, "value": "imported"}]
            self.run(apply, json.dumps({"ops": ops}))
            if n % 3:
                self.run(f"delete --addr {ADDRS[0]} --shard {n % 2} {key}")
            highest.append(json.dumps({**place, "key": key}) + "\n")
            if n == 200:
                self.run(f"compact --addr {ADDRS[0]}")
        Path("requests.jsonl").unlink()
        Path("highest.jsonl").write_text("".join(highest))
        Path("dump.jsonl").write_text(self.run(f"dump --addr {ADDRS[0]}"))
        self.run("backup --dir store --to backups")
        node.kill()


def without_spare_space(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uname = member.gname = ""
    if Path(member.name).name in ("reserve", "ballast"):
        member.size = min(member.size, 16384)
    return member


def archive(maker: type[Release], program: str, version: str, *kinds: str) -> None:
    path = Path(program).resolve()
    for kind in kinds:
        with tempfile.TemporaryDirectory() as home, chdir(home):
            with ExitStack() as nodes:
                release = maker(path, version, nodes)
                getattr(release, kind)()
            name = version if kind == "partition" else f"{version}-{kind}"
            with tarfile.open(HERE / f"release-{name}.tar.gz", "x:gz") as archive:
                for entry in sorted(Path().iterdir()):
                    archive.add(entry, filter=without_spare_space)


if __name__ == "__main__":
    archive(Release, *sys.argv[1:])
