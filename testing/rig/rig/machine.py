"""One machine's part of a run: its nodes, their observers, witnesses, load and faults.

If the machine loses power, run it again with the same arguments. It goes on where the plan is.
"""

import asyncio
import contextlib
import json
import os
import shlex
import shutil
import signal
import time
from collections.abc import AsyncGenerator
from dataclasses import asdict
from pathlib import Path

from . import check, records, witness
from .plan import QUIET, WARMUP, WITNESS_LEAD, Fault, Node, Plan
from .records import Record, Recorder

Process = asyncio.subprocess.Process

# Nodes stay up this long after the load, for the slowest witness's last read.
LINGER = 25


async def _until(when: float) -> None:
    await asyncio.sleep(when - time.time())


def _usage(pid: int) -> Record:
    proc = Path(f"/proc/{pid}")
    stat = (proc / "stat").read_text().rpartition(")")[2].split()
    io = dict(line.split(": ") for line in (proc / "io").read_text().splitlines())
    links = []
    for descriptor in (proc / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            links.append(str(descriptor.readlink()))
    return {
        "cpu_s": (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
        "resident": int(stat[21]) * os.sysconf("SC_PAGE_SIZE"),
        "written": int(io["write_bytes"]),
        "sockets": sum(link.startswith("socket:") for link in links),
    }


class Machine:
    """`data` holds the stores, `work` the full histories, and `out` what the report needs."""

    def __init__(
        self, plan: Plan, index: int, binary: str, data: Path, work: Path, out: Path
    ) -> None:
        self.plan, self.index, self.binary, self.data, self.work = plan, index, binary, data, work
        for folder in (data, work, out):
            folder.mkdir(parents=True, exist_ok=True)
        self.out = Recorder(out / f"{index}.jsonl")
        self.nodes = [node for node in plan.nodes if node.machine == index]
        self.servers: dict[Node, Process] = {}
        self.started = time.time()
        self.out.write(
            kind="start", machine=index, at=self.started, plan=None if index else asdict(plan)
        )

    async def run(self) -> None:
        """Do everything, and stop by itself."""
        plan = self.plan
        for node in self.nodes:
            await self._serve(node)
        watching = [asyncio.create_task(self._observe(node)) for node in self.nodes]
        partitions = {node.partition for node in self.nodes}
        await asyncio.gather(
            self._create(),
            self._stay_quiet(),
            *(self._witness(partition) for partition in partitions),
            *(self._load(partition, rate) for partition, rate in plan.loads(self.index).items()),
            *(self._suffer(fault) for fault in plan.schedule() if fault.node in self.nodes),
        )
        for task in watching:
            task.cancel()
        await asyncio.gather(*watching, return_exceptions=True)
        await asyncio.to_thread(self._judge)
        if self.nodes:
            await _until(plan.end_at + LINGER)
        for node, server in self.servers.items():
            if server.returncode is not None:
                self.out.write(
                    kind="crash", partition=node.partition, log=self._log(node).read_text()[-2000:]
                )
                continue
            server.terminate()
        await asyncio.gather(*(server.wait() for server in self.servers.values()))

    def _name(self, node: Node) -> str:
        return node.addr.replace(":", "-")

    def _log(self, node: Node) -> Path:
        return self.work / f"{self._name(node)}.log"

    def _target(self, partition: int) -> list[str]:
        addrs = ",".join(node.addr for node in self.plan.members(partition))
        return [f"--addr={addrs}", f"--partition={partition}"]

    async def _serve(self, node: Node) -> None:
        host, port = node.addr.rsplit(":", 1)
        listen = (
            [f"--listen={node.addr}"]
            if host.startswith("127.")
            else [f"--listen=0.0.0.0:{port}", "--insecure"]
        )
        flags = [f"--dir={self.data / self._name(node)}", f"--advertise={node.addr}", *listen]
        with self._log(node).open("a") as log:
            self.servers[node] = await asyncio.create_subprocess_exec(
                self.binary,
                "serve",
                "--cluster=rig",
                *flags,
                *shlex.split(self.plan.serve),
                stdout=log,
                stderr=log,
            )

    async def _lines(self, *args: str) -> AsyncGenerator[Record, None]:
        """Run a command, and give its results. It ends if the caller does."""
        with (self.work / "commands.log").open("a") as log:
            process = await asyncio.create_subprocess_exec(
                self.binary, *args, stdout=asyncio.subprocess.PIPE, stderr=log, limit=1 << 24
            )
        assert process.stdout
        try:
            async for line in process.stdout:
                yield json.loads(line)
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def _create(self) -> None:
        """Create the cluster from the first machine, and time its status once it is loaded."""
        plan = self.plan
        if self.index or self.started > plan.start_at:
            return
        topology = self.work / "topology.toml"
        topology.write_text(plan.topology())
        while time.time() < plan.start_at and not [
            x async for x in self._lines("cluster", "init", str(topology))
        ]:
            await asyncio.sleep(1)
        self.out.write(kind="created", took=time.time() - self.started)
        for when in (plan.start_at - WITNESS_LEAD, plan.start_at + plan.duration / 2):
            await _until(when)
            began = time.time()
            lines = [
                x async for x in self._lines("cluster", "status", f"--addr={plan.nodes[0].addr}")
            ]
            self.out.write(
                kind="status", at=began, took=time.time() - began, first=str(lines[:1])[:300]
            )

    async def _stay_quiet(self) -> None:
        """Measure the nodes while they get only empty commits."""
        if self.started > self.plan.start_at - WITNESS_LEAD:
            return
        samples = []
        for lead in QUIET:
            await _until(self.plan.start_at - lead)
            samples.append([_usage(self.servers[node].pid) for node in self.nodes])
        for node, before, after in zip(self.nodes, *samples, strict=True):
            cpu = (after["cpu_s"] - before["cpu_s"]) / (QUIET[0] - QUIET[1])
            self.out.write(
                kind="quiet", cpu=cpu, resident=after["resident"], sockets=after["sockets"]
            )
            if written := after["written"] - before["written"]:
                self._broken(
                    node.partition, check.Broken("dirty only", f"{node.addr} wrote {written} bytes")
                )

    async def _observe(self, node: Node) -> None:
        """Follow a node's directory with one observer, once there is a store to follow."""
        directory = self.data / self._name(node)
        while True:
            log = Recorder(self.work / f"{self._name(node)}.{time.time_ns()}.observed")
            last = None
            async with contextlib.aclosing(
                self._lines("observe", "--follow", f"--dir={directory}")
            ) as lines:
                async for line in lines:
                    log.write(**line)
                    if line["seq"] != last:
                        self._sample(
                            "shown",
                            node.partition,
                            line["seq"],
                            line["root"],
                            at=round(line["at"], 1),
                        )
                    last = line["seq"]
            await asyncio.sleep(1)

    def _sample(self, kind: str, partition: int, seq: int, root: str, **more: float) -> None:
        """Record a root if its hash picks it, so that all who see it make the same choice."""
        if int(root[:4], 16) % self.plan.root_sample == 0:
            self.out.write(kind=kind, partition=partition, seq=seq, root=root[4:12], **more)

    async def _witness(self, partition: int) -> None:
        path = self.work / f"{partition}.witnessed"
        log = Recorder(path)
        earlier = {record["ledger"] for record in records.read(path)}
        names = [*sorted(earlier), f"witness-{self.index}-{time.time_ns()}"]
        *old, ledger = (witness.Ledger(name, self.plan.shards) for name in names)
        await witness.run(
            self.plan, [self.binary, "apply", *self._target(partition)], ledger, old, log
        )

    async def _load(self, partition: int, rate: float) -> None:
        plan = self.plan
        await _until(plan.start_at - WARMUP - 1.5)
        first = max(plan.start_at, int(time.time()) + 4)
        warmup = WARMUP if first == plan.start_at else 1
        if first >= plan.end_at:
            return
        timing = [
            f"--start-at={first - warmup}",
            f"--warmup={warmup}",
            f"--duration={plan.end_at - first}",
        ]
        traffic = [
            f"--rate={rate}",
            f"--workload={plan.workload}",
            f"--print-roots={plan.root_sample}",
        ]
        async for line in self._lines("bench", *self._target(partition), *timing, *traffic):
            if "root" in line:
                self._sample("returned", partition, line["root_seq"], line["root"])
            elif "commit_waits" in line:
                line.pop("read_waits", None)
                self.out.write(kind="load", partition=partition, **line)
            else:
                figures = {key: line[key] for key in ("commits", "p99_ms", "errors", "wrong")}
                figures["second"] = first + line["second"]
                self.out.write(kind="second", partition=partition, **figures)

    async def _suffer(self, fault: Fault) -> None:
        node, directory = fault.node, self.data / self._name(fault.node)
        old = directory.with_name(directory.name + "-old")
        if fault.at < self.started:
            return
        if fault.kind == "old-disk":
            await _until(fault.at - 2)
            self.servers[node].send_signal(signal.SIGSTOP)
            await asyncio.to_thread(shutil.copytree, directory, old)
            self.servers[node].send_signal(signal.SIGCONT)
        await _until(fault.at)
        server, began = self.servers[node], time.time()
        server.send_signal(signal.SIGSTOP if fault.kind == "pause" else signal.SIGKILL)
        await _until(fault.until)
        if fault.kind == "pause":
            server.send_signal(signal.SIGCONT)
        else:
            await server.wait()
            if fault.kind != "kill":
                await asyncio.to_thread(shutil.rmtree, directory)
            if fault.kind == "old-disk":
                old.rename(directory)
            await self._serve(node)
        self.out.write(
            kind="fault", what=fault.kind, partition=node.partition, at=began, until=time.time()
        )

    def _broken(self, partition: int, broken: check.Broken) -> None:
        self.out.write(kind="broken", partition=partition, **broken._asdict())

    def _judge(self) -> None:
        """Check the histories here, since they are too large to gather."""
        for partition in {node.partition for node in self.nodes}:
            history = records.read(self.work / f"{partition}.witnessed")
            found = list(check.ledgers(history))
            for result in (
                record["got"] for record in history if "root_seq" in record.get("got", {})
            ):
                self._sample("returned", partition, result["root_seq"], result["root"])
            stale: dict[int, list[int]] = {}
            for node in (node for node in self.nodes if node.partition == partition):
                for lines in map(records.read, self.work.glob(f"{self._name(node)}.*.observed")):
                    found += check.observer(lines, history)
                    for line in lines:
                        counts = stale.setdefault(int(line["at"]), [0, 0])
                        counts[0] += line["stale"]
                        counts[1] += 1
            seconds = [
                stale.get(second, [0, 0]) for second in range(self.plan.start_at, self.plan.end_at)
            ]
            self.out.write(
                kind="judged", partition=partition, requests=len(history) // 2, stale=seconds
            )
            for broken in found[:5]:
                self._broken(partition, broken)
