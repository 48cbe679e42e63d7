"""One node's process and directory."""

import asyncio
import contextlib
import os
import shlex
from pathlib import Path

from .plan import Node, is_local, listen_host
from .records import Record
from .site import Site

# A node serves its metrics this many ports above its own, to its own machine alone.
METRICS = 1000


class Server:
    """Call `start` first."""

    process: asyncio.subprocess.Process

    def __init__(self, site: Site, node: Node) -> None:
        self.site, self.node = site, node
        self.name = f"{node.host}-{node.port}"
        self.directory = site.data / self.name
        self.log = site.work / f"{self.name}.log"
        self.metrics = (node.host if is_local(node.host) else "127.0.0.1", node.port + METRICS)

    async def start(self) -> None:
        """Start the node, with the same command each time."""
        node, host = self.node, listen_host(self.node.host)
        flags = [
            "--cluster=rig",
            f"--dir={self.directory}",
            f"--advertise={node.addr}",
            f"--listen={host}:{node.port}",
            "--metrics={}:{}".format(*self.metrics),
            f"--slow-log={self.site.plan.slow_ms}ms",
            "--log-format=json",
            *(["--insecure"] if host != node.host else []),
            *shlex.split(self.site.plan.serve),
        ]
        # What a node logs must not count as its own writes to the disk.
        reader, writer = os.pipe()
        with self.log.open("a") as log:
            await asyncio.create_subprocess_exec("cat", stdin=reader, stdout=log)
        self.process = await asyncio.create_subprocess_exec(
            self.site.binary, "serve", *flags, stdout=writer, stderr=writer
        )
        os.close(reader)
        os.close(writer)

    async def stop(self) -> None:
        """Stop the node, and record it if it had died."""
        if self.process.returncode is None:
            self.process.terminate()
        else:
            log = self.log.read_text()[-2000:]
            self.site.out.write(kind="crash", partition=self.node.partition, log=log)
        await self.process.wait()

    def usage(self) -> Record:
        """Give what the process has used so far."""
        proc = Path(f"/proc/{self.process.pid}")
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
