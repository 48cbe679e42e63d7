"""The faults that the rig causes itself. They take one node of a partition at a time."""

import asyncio
import os
import shutil
import signal
from pathlib import Path

from .plan import SICKNESSES, Fault
from .records import Record
from .server import Server
from .site import Site

# An old disk lacks the commits of this many seconds.
AGE = 2
# A tight disk has this many bytes free.
TIGHT = 64 << 20
# A starved machine has this many busy loops for each core.
LOOPS = 12
# A node that stutters is paused for the first of these seconds, and runs for the second.
STUTTER = (0.2, 0.3)


async def suffer(site: Site, server: Server, fault: Fault) -> None:
    """Cause a fault once its partition is healthy, or else skip it, which fails the run.

    It must strike well before the next wave, whose look at the partition's health then cannot
    miss it.
    """
    if fault.at < site.started:
        return
    await site.clock.until(fault.at)
    about = {"what": fault.kind, "partition": fault.node.partition}
    status = await _once_healthy(site, fault)
    ready, began = bool(status), site.clock.now()
    if ready and fault.kind in SICKNESSES and _leader(status) != server.node.addr:
        return
    if ready and fault.kind == "old-disk":
        await _copy(server)
        await asyncio.sleep(AGE)
        if not (ready := site.clock.now() < fault.at + 2 * site.plan.fault_seconds - 1):
            pause = about | {"what": "pause"}
            site.out.write(kind="fault", **pause, due=fault.at, at=began, until=site.clock.now())
            await asyncio.to_thread(shutil.rmtree, _old(server))
    if ready:
        if fault.kind == "tight-disk":
            await _fill(site.data / "ballast", site.plan.fault_seconds)
        elif fault.kind == "starve":
            await _starve(site.plan.fault_seconds)
        elif fault.kind == "stutter":
            await _stutter(server, site.plan.fault_seconds)
        else:
            await _strike(server, fault.kind, site.plan.fault_seconds)
        site.out.write(kind="fault", **about, due=fault.at, at=began, until=site.clock.now())
    else:
        site.out.write(kind="skipped", **about, due=fault.at)


def _old(server: Server) -> Path:
    return server.directory.with_name(server.name + "-old")


async def _copy(server: Server) -> None:
    """Copy the node's directory as it is at one instant, which takes a pause."""
    server.process.send_signal(signal.SIGSTOP)
    await asyncio.to_thread(shutil.copytree, server.directory, _old(server))
    server.process.send_signal(signal.SIGCONT)


def _leader(status: Record) -> str:
    nodes = status["partitions"][0]["nodes"]
    return next((node["addr"] for node in nodes if node["role"] == "leader"), "")


async def _once_healthy(site: Site, fault: Fault) -> Record:
    """Give the partition's status once all of its nodes serve, vote and keep up, if in time."""
    while True:
        status = await site.result("cluster", "status", *site.plan.target(fault.node.partition))
        if site.clock.now() > fault.at + site.plan.fault_seconds:
            return {}
        if status.get("healthy"):
            return status
        await asyncio.sleep(0.25)


async def _strike(server: Server, kind: str, seconds: float) -> None:
    server.process.send_signal(signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
    await asyncio.sleep(seconds)
    if kind == "pause":
        server.process.send_signal(signal.SIGCONT)
        return
    await server.process.wait()
    if kind == "damage":
        _damage(server.directory / "manifests")
    elif kind != "kill":
        await asyncio.to_thread(shutil.rmtree, server.directory)
    if kind == "old-disk":
        _old(server).rename(server.directory)
    await server.start()


async def _starve(seconds: float) -> None:
    """Crowd the cores, as another program might. The loops end by themselves, come what may."""
    loop = ["timeout", str(seconds), "sh", "-c", "while :; do :; done"]
    count = LOOPS * len(os.sched_getaffinity(0))
    loops = await asyncio.gather(*(asyncio.create_subprocess_exec(*loop) for _ in range(count)))
    await asyncio.gather(*(each.wait() for each in loops))


async def _stutter(server: Server, seconds: float) -> None:
    for _ in range(round(seconds / sum(STUTTER))):
        await _strike(server, "pause", STUTTER[0])
        await asyncio.sleep(STUTTER[1])


def _damage(folder: Path) -> None:
    """Flip a bit in each of the folder's files."""
    for path in folder.iterdir():
        if content := bytearray(path.read_bytes()):
            content[len(content) // 2] ^= 1
            path.write_bytes(content)


async def _fill(ballast: Path, seconds: float) -> None:
    """Leave little of the disk free for a while, as another program might."""
    with ballast.open("wb") as file:
        # With no name, it goes with this process too.
        ballast.unlink()
        size = max(1, shutil.disk_usage(ballast.parent).free - TIGHT)
        await asyncio.to_thread(os.posix_fallocate, file.fileno(), 0, size)
        await asyncio.sleep(seconds)
