"""Many tasks on one Python `AsyncClient`, which sends their commits in groups."""

import asyncio
import threading
from time import monotonic

from machine import Rig
from record import PYTHON, Call, Json
from workload import Workload

from shardroot import AsyncClient, Commit, Conflict, Identity, Invalid, Refused, Unknown

TASKS = 48


def build(request: Json) -> Commit:
    commit = Commit(skip_unchanged=request.get("skip_unchanged", False))
    for op in request["ops"]:
        getattr(commit, op["op"])(**{name: value for name, value in op.items() if name != "op"})
    for condition in request.get("if", []):
        (kind,) = condition.keys() - {"shard", "key"}
        expected = [] if kind == "absent" else [condition[kind]]
        getattr(commit, f"if_{kind}")(condition["shard"], condition["key"], *expected)
    return commit


class Tasks:
    def __init__(self, rig: Rig) -> None:
        self.rig, self.finishing = rig, threading.Event()
        self.work = Workload(PYTHON, rig.seed, rig.record.shards, identities=False)
        self.thread = rig.background(lambda: asyncio.run(self.run()))

    async def run(self) -> None:
        # The timeout is shorter than some outages, so that commits end as unknown.
        async with AsyncClient(self.rig.target()[1], timeout=1) as client:
            await asyncio.gather(*(self.task(client, f"{PYTHON}/{n}") for n in range(TASKS)))

    async def task(self, client: AsyncClient, stream: str) -> None:
        while not self.finishing.is_set() and not self.rig.stopping.is_set():
            tag, request = self.work.commit()
            identity = await self.attempt(client, Call(stream, tag, request, monotonic()), None)
            while identity and not self.rig.stopping.is_set():
                retry = Call(stream, tag, request, monotonic())
                identity = await self.attempt(client, retry, identity)
            await asyncio.sleep(0.25 - monotonic() % 0.25)  # All tasks wake together.

    async def attempt(
        self, client: AsyncClient, call: Call, by: Identity | None
    ) -> Identity | None:
        """Gives the identity to retry under, if the outcome is unknown."""
        self.rig.record.calls.append(call)
        try:
            receipt = await client.commit(build(call.request), by)
            result = {"seq": receipt.seq, "root": receipt.root.hex(), "root_seq": receipt.root_seq}
            by = None
        except (Conflict, Invalid, Refused, Unknown) as error:
            result = {"error": type(error).__name__.lower(), "message": str(error)}
            by = error.identity if isinstance(error, Unknown) else None
        call.received, call.result = monotonic(), result
        self.work.learn(call)
        return by
