"""Application servers. Each is an `apply` that adds to counters of random groups."""

import argparse
import asyncio
import json
import os
import random
import subprocess
import time
from collections import Counter, defaultdict, deque

from meter import metered
from nodes import catalogue

GROUPS = 30_000


class Crowd:
    def __init__(self, args: argparse.Namespace) -> None:
        seeds = ",".join(catalogue(args.hosts))
        self.apply = [args.binary, "apply", "--addr", seeds, "--group=g0", "--timeout=30s"]
        self.args, self.pids = args, []
        self.began = max(args.at, time.time())
        # By the second in which each commit was due. Its wait counts from then too.
        self.seconds = defaultdict(lambda: {"waits": [], "late": [], "errors": Counter()})
        self.saved, self.doubtful = Counter(), Counter()

    def line(self, group: int, **request: object) -> str:
        return json.dumps({"group": f"g{group}", **request}) + "\n"

    async def call(self, core: int) -> None:
        first = self.began + random.uniform(0, self.args.ramp)
        await asyncio.sleep(first - time.time())
        # A client sizes its threads by its cores.
        command = ["taskset", "-c", str(core), *self.apply]
        pipe = subprocess.PIPE
        client = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe)
        self.pids.append(client.pid)
        sent: deque[tuple[float, int]] = deque()
        sender = asyncio.create_task(self.send(client, first, sent))
        while line := await client.stdout.readline():
            self.note(*sent.popleft(), json.loads(line))
        await sender
        await client.wait()
        for due, group in sent:
            self.note(due, group, {"error": "unknown", "message": "the client ended"})

    async def send(self, client: asyncio.subprocess.Process, due: float, sent: deque) -> None:
        add = [{"op": "add", "key": self.args.name, "by": 1}]
        while due < self.began + self.args.seconds:
            await asyncio.sleep(due - time.time())
            sent.append((due, group := random.randrange(GROUPS)))
            if client.returncode is None:
                client.stdin.write(self.line(group, ops=add).encode())
            self.seconds[int(due)]["late"].append(milliseconds_since(due))
            due += random.expovariate(self.args.rate)
        client.stdin.close()

    def note(self, due: float, group: int, answer: dict) -> None:
        second = self.seconds[int(due)]
        second["waits"].append(milliseconds_since(due))
        if "error" in answer:
            second["errors"][f"{answer['error']}: {answer.get('message', '')[:60]}"] += 1
            self.doubtful[group] += answer["error"] == "unknown"
        else:
            self.saved[group] += 1

    def check(self) -> dict[str, int]:
        """Each counter must have every saved commit, and besides only those that are unknown."""
        groups = list({*self.saved, *self.doubtful})
        gets = "".join(self.line(it, get={"key": self.args.name}) for it in groups)
        ran = subprocess.run(self.apply, input=gets, text=True, stdout=subprocess.PIPE)
        answers = zip(groups, map(json.loads, ran.stdout.splitlines()), strict=False)
        found = {group: int(it.get("value") or 0) for group, it in answers if "error" not in it}
        wrong = sum(not 0 <= n - self.saved[it] <= self.doubtful[it] for it, n in found.items())
        return {"counters": len(groups), "unread": len(groups) - len(found), "wrong": wrong}


def milliseconds_since(then: float) -> float:
    return round(1000 * (time.time() - then), 1)


def run(args: argparse.Namespace) -> None:
    """Runs this machine's clients, and then checks their counters."""
    crowd, cores = Crowd(args), sorted(os.sched_getaffinity(0))

    async def call() -> None:
        await asyncio.gather(*(crowd.call(cores[n % len(cores)]) for n in range(args.clients)))

    args.out.mkdir(parents=True, exist_ok=True)
    with metered(args.out / "callers.meter", crowd.pids):
        asyncio.run(call())
    record = {"seconds": crowd.seconds, "check": crowd.check()}
    (args.out / f"{args.name}.calls").write_text(json.dumps(record, separators=(",", ":")))
    failed = sum(it["errors"].total() for it in crowd.seconds.values())
    print(json.dumps({"saved": crowd.saved.total(), "failed": failed, **record["check"]}))
