"""The faults that the rig causes itself. They take one node of a partition at a time."""

import asyncio
import shutil
import signal

from .plan import Fault
from .server import Server
from .site import Site

# An old disk lacks the commits of this many seconds.
AGE = 2


async def suffer(site: Site, server: Server, fault: Fault) -> None:
    """Cause a fault once its partition is healthy, or else record that it was skipped.

    It must start in the first half of its wave. The next wave's look at the partition's health
    therefore comes well after this fault has begun, and cannot miss it.
    """
    if fault.at < site.started:
        return
    await site.clock.until(fault.at)
    about = {"what": fault.kind, "partition": fault.node.partition, "due": fault.at}
    old = server.directory.with_name(server.name + "-old")
    ready = await _healthy(site, fault)
    if ready and fault.kind == "old-disk":
        began = site.clock.now()
        server.process.send_signal(signal.SIGSTOP)
        await asyncio.to_thread(shutil.copytree, server.directory, old)
        server.process.send_signal(signal.SIGCONT)
        site.out.write(
            kind="fault", **about | {"what": "pause to copy"}, at=began, until=site.clock.now()
        )
        await asyncio.sleep(AGE)
        about["due"] = site.clock.now()
        ready = await _healthy(site, fault)
    if ready:
        began = site.clock.now()
        await _strike(server, fault.kind, site.plan.fault_seconds)
        site.out.write(kind="fault", **about, at=began, until=site.clock.now())
    else:
        site.out.write(kind="skipped", **about)
    await asyncio.to_thread(shutil.rmtree, old, ignore_errors=True)


async def _healthy(site: Site, fault: Fault) -> bool:
    """Wait until all of the partition's nodes serve, vote and keep up."""
    while True:
        status = await site.result("cluster", "status", *site.plan.target(fault.node.partition))
        if site.clock.now() > fault.at + site.plan.fault_seconds:
            return False
        if status.get("healthy"):
            return True
        await asyncio.sleep(0.25)


async def _strike(server: Server, kind: str, seconds: float) -> None:
    server.process.send_signal(signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
    await asyncio.sleep(seconds)
    if kind == "pause":
        server.process.send_signal(signal.SIGCONT)
        return
    await server.process.wait()
    if kind != "kill":
        await asyncio.to_thread(shutil.rmtree, server.directory)
    if kind == "old-disk":
        server.directory.with_name(server.name + "-old").rename(server.directory)
    await server.start()
