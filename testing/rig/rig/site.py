"""What all of one machine's tasks share."""

import asyncio
import contextlib
import json
from collections.abc import AsyncGenerator
from dataclasses import dataclass
from pathlib import Path

from .check import Broken
from .clock import Clock
from .plan import Plan
from .records import Record, Recorder


@dataclass(frozen=True)
class Site:
    """`data` holds the stores, `work` the full histories, and `out` what the report needs."""

    plan: Plan
    host: str
    clock: Clock
    started: float
    binary: str
    data: Path
    work: Path
    out: Recorder

    async def lines(self, *args: str, program: str = "") -> AsyncGenerator[Record, None]:
        """Run a command, and give its results. It ends if the caller does."""
        with (self.work / "commands.log").open("a") as log:
            process = await asyncio.create_subprocess_exec(
                program or self.binary,
                *args,
                stdout=asyncio.subprocess.PIPE,
                stderr=log,
                limit=1 << 24,
            )
        assert process.stdout
        try:
            async for line in process.stdout:
                yield json.loads(line)
        finally:
            if not process.stdout.at_eof():
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
            await process.wait()

    async def result(self, *args: str) -> Record:
        """Run a command, and give its last result. That is empty if it failed."""
        return [{}, *[line async for line in self.lines(*args)]][-1]

    def sample(self, kind: str, partition: int, seq: int, root: str, **more: float) -> None:
        """Record a root if its hash picks it, so that all who see it make the same choice."""
        if int(root[:4], 16) % self.plan.root_sample == 0:
            self.out.write(kind=kind, partition=partition, seq=seq, root=root[4:12], **more)

    def broken(self, partition: int, broken: Broken) -> None:
        """Record a broken promise."""
        self.out.write(kind="broken", partition=partition, **broken._asdict())
