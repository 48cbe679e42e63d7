"""Posts, reads and follows through three gateways, while they and the leaders are killed and
paused, and groups move. It checks the record against the promises. `SHARDROOT` names the binary.

Callers give up on a try after a second, and go to another gateway. So a paused one holds attempts
that arrive long after their commit's verdict.
"""

import argparse
import json
import os
import pickle
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from itertools import count
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))  # For `harness`.

from judge import Call, Message, Record, report

from harness.launch import Launcher, call, free_addrs

SHARDROOT = os.environ["SHARDROOT"]
GROUPS = [f"w/{number}" for number in range(4)]
DOOR, COUNT = {"lane": "c", "key": "door"}, {"lane": "u", "key": "count"}
PATIENCE = 300


class Storm:
    def __init__(self, launcher: Launcher, home: Path) -> None:
        self.launcher, self.record, self.calm = launcher, Record(), threading.Event()
        self.log = launcher.enter_context((home / "log").open("w"))
        size = ["--groups", "--partitions=2", "--replicas=3", "--shards=64"]
        up = self.start([SHARDROOT, "cluster", "up", "--dir", home / "pool", *size])[1]
        self.programs = {node["addr"]: (node["pid"], node["argv"]) for node in up["nodes"]}
        self.nodes, self.gateways = ",".join(self.programs), free_addrs(3)
        for addr in self.gateways:
            argv = [SHARDROOT, "gateway", "--addr", self.nodes, "--listen", addr]
            self.programs[addr] = self.start(argv)[0], argv

    def start(self, argv: list[Any]) -> tuple[int, Any]:
        """A program's id, and its first line. One that was just killed may still hold its port."""
        for _ in range(PATIENCE):
            process = self.launcher.start(argv, stdout=subprocess.PIPE, stderr=self.log)
            if process.stdout and (line := process.stdout.readline()):
                return process.pid, json.loads(line)
            time.sleep(0.2)
        raise RuntimeError(f"{argv} does not start")

    def command(self, *args: str) -> Any:
        done = call([SHARDROOT, *args, "--addr", self.nodes])
        print(done.stderr, end="", file=self.log, flush=True)
        return json.loads(done.stdout or "{}")

    def send(self, gateway: str, request: Any, key: str | None = None, wait: float = 1) -> Call:
        headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
        began, status, result = time.monotonic(), 0, {}
        connection = HTTPConnection(gateway, timeout=wait)
        with closing(connection), suppress(OSError, HTTPException):
            connection.request("POST", "/v1/apply", json.dumps(request), headers)
            response = connection.getresponse()
            result, status = json.load(response), response.status
        text = request.get("ops", [{}])[0].get("value")
        ended, has_if = time.monotonic(), bool(request.get("if"))
        return Call(request["group"], text, bool(key), has_if, began, ended, status, result)

    def post(self, seed: str) -> None:
        rng, calls = random.Random(seed), self.record.calls
        for text in (f"{seed}/{number}" for number in count()):
            group, gateway = rng.choice(GROUPS), rng.choice(self.gateways)
            append = {"op": "append", "lane": "c", "prefix": "m/", "value": text}
            request = {"group": group, "ops": [append, {"op": "add", **COUNT, "by": 1}]}
            request["if"] = [{**DOOR, "absent": True}] * rng.randrange(2)
            if self.calm.is_set():
                return
            elif (kind := rng.randrange(10)) == 0:
                door = rng.choice([{"op": "put", "value": text}, {"op": "delete"}]) | DOOR
                turn = self.send(gateway, {"group": group, "ops": [door]}, wait=0.2)
                self.record.turns.append(turn)
            elif kind == 1:
                calls.append(self.send(gateway, {"group": group, "get": COUNT}))
            elif kind == 2:
                calls.append(self.send(gateway, request))
            else:
                # An impatient try races with the next, and some ask again after a verdict.
                verdicts, wait, began = (
                    rng.choice([1, 1, 2]),
                    rng.choice([0.001, 1]),
                    time.monotonic(),
                )
                while verdicts and time.monotonic() - began < PATIENCE:
                    calls.append(tried := self.send(rng.choice(self.gateways), request, text, wait))
                    verdicts, wait = (
                        verdicts - (tried.status not in {0, 504}),
                        1 + tried.began - began,
                    )

    def follow(self, group: str, query: str) -> str:
        """Reads a feed until it breaks or the storm ends, and gives the query that resumes it."""
        fed, unsaved = self.record.fed.setdefault(group, []), list[Message]()
        door = self.record.doors.setdefault(group, {})
        is_last, start = self.calm.is_set(), f"/v1/watch?group={group}&lane=c"
        connection = HTTPConnection(
            random.choice(self.gateways), timeout=PATIENCE if is_last else 2
        )
        with closing(connection), suppress(OSError, HTTPException, ValueError):
            connection.request("GET", start + query + "&no_follow" * (is_last or not query))
            for line in map(json.loads, connection.getresponse()):
                puts = [it for it in line.get("ops", ()) if it.get("key", "").startswith("m/")]
                unsaved += [(it["key"], it["value"], line["seq"]) for it in puts]
                for turn in (it for it in line.get("ops", ()) if it.get("key") == DOOR["key"]):
                    door[line["seq"]] = turn.get("value")
                if "cursor" in line:
                    fed += unsaved
                    query, unsaved = "&from=" + line["cursor"], []
                    if self.calm.is_set() and not is_last:
                        break
        return query

    def keep_following(self, group: str, query: str) -> str:
        while not self.calm.is_set():
            query = self.follow(group, query)
        return query

    def leader(self, rng: random.Random) -> str:
        partition = self.command("locate", "--group", rng.choice(GROUPS)).get("partition", 0)
        nodes = self.command("status", f"--partition={partition}").get("nodes", [])
        return next(
            (it["addr"] for it in nodes if it["role"] == "leader"), self.nodes.split(",")[0]
        )

    def kill(self, addr: str) -> None:
        pid, argv = self.programs[addr]
        os.kill(pid, signal.SIGKILL)
        time.sleep(0.5)
        self.programs[addr] = self.start(argv)[0], argv

    def pause(self, addr: str) -> None:
        os.kill(self.programs[addr][0], signal.SIGSTOP)
        time.sleep(3)
        os.kill(self.programs[addr][0], signal.SIGCONT)

    def move(self, group: str) -> None:
        to = 1 - self.command("locate", "--group", group).get("partition", 0)
        moved = self.command("cluster", "move", "--group", group, f"--to={to}")
        home = self.command("locate", "--group", group).get("partition")
        self.record.moves.append((group, "tenure" in moved and home == to))

    def play(self, seed: int, decks: int) -> None:
        rng = random.Random(seed)
        deck: list[Callable[[], None]] = [
            lambda: self.kill(rng.choice(self.gateways)),
            lambda: self.pause(rng.choice(self.gateways)),
            lambda: self.kill(self.leader(rng)),
            lambda: self.pause(self.leader(rng)),
            lambda: self.move(rng.choice(GROUPS)),
        ]
        queries = dict.fromkeys(GROUPS, "")
        for group in GROUPS:
            while not queries[group]:
                queries[group] = self.follow(group, "")
        with ThreadPoolExecutor(32) as threads:
            feeds = [threads.submit(self.keep_following, *it) for it in queries.items()]
            posters = [threads.submit(self.post, f"{seed}/{number}") for number in range(12)]
            try:
                for fault in rng.sample(deck * decks, len(deck) * decks):
                    time.sleep(0.5)
                    fault()
                time.sleep(1)
            finally:
                self.calm.set()
        for poster in posters:
            poster.result()
        # No gateway may still hold an attempt when the groups are read.
        for gateway in self.gateways:
            self.kill(gateway)
        for group, feed in zip(GROUPS, feeds, strict=True):
            self.finish(group, feed.result())

    def finish(self, group: str, query: str) -> None:
        reads = {"group": group, "reads": [{"scan": {"lane": "c", "prefix": "m/"}}, {"get": COUNT}]}
        result = self.send(self.gateways[0], reads, wait=PATIENCE).result
        page, counter = result["results"]
        self.record.stored[group] = [
            (it["key"], it["value"], it["version"]) for it in page["entries"]
        ]
        self.record.counts[group] = int(counter["value"] or 0)
        self.follow(group, query)
        self.record.fed[group] = [it for it in self.record.fed[group] if it[2] <= result["seq"]]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 testing/gateway", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="picks the requests and the faults")
    parser.add_argument(
        "--decks", type=int, default=1, help="how often to make each of five faults"
    )
    args, home = parser.parse_args(), Path(tempfile.mkdtemp(prefix="gateway-"))
    with Launcher(signal.SIGTERM) as launcher:
        storm = Storm(launcher, home)
        storm.play(args.seed, args.decks)
    (home / "record.pickle").write_bytes(pickle.dumps(storm.record))
    if not report(storm.record):
        sys.exit(f"The log and the record are in {home}")
    shutil.rmtree(home)


main()
