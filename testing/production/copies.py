"""A new partition whose copies each have their own cores and their own journalled file system."""

import os
import re
import subprocess
import urllib.request
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path

from setting import Setting

from harness import disks, usage
from harness.launch import Launcher, free_addrs, poll, system, three_zones, topology
from harness.proxy import dial
from harness.regions import World

FORMATS = {
    "ext4": "-N 131072 -J size=512 -E lazy_itable_init=0,lazy_journal_init=0",
    "xfs": "-l size=512m",
}


def on(cores: list[int]) -> list[object]:
    return ["taskset", "-c", ",".join(map(str, cores))]


def is_listening(addr: str) -> bool:
    with suppress(OSError), dial(addr):
        return True
    return False


def core_seconds(cores: list[int]) -> tuple[float, float]:
    """How long those cores have been busy, and how long their host has withheld them."""
    rows = {row[0]: row[1:] for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    ticks = [list(map(int, rows[f"cpu{core}"])) for core in cores]
    busy, stolen = sum(sum(it[:3] + it[5:7]) for it in ticks), sum(it[7] for it in ticks)
    return busy / os.sysconf("SC_CLK_TCK"), stolen / os.sysconf("SC_CLK_TCK")


@dataclass
class Used:
    """What a copy has used so far."""

    process: int
    cpu_seconds: float
    busy_seconds: float
    disk_bytes: int
    reads: int


class Copy:
    def __init__(self, launcher: Launcher, home: Path, cores: list[int], file_system: str) -> None:
        self.launcher, self.home, self.cores = launcher, home, cores
        self.addr, self.metrics = free_addrs(2)
        self.command: list[object] = []
        image = home.with_suffix(".img")
        home.mkdir()
        disks.make_image(image, file_system, "32G", *FORMATS[file_system].split())
        device = Path(system("losetup", "--find", "--show", "--direct-io=on", image).strip())
        try:
            system("mount", "-o", "lazytime", device, home)
        finally:
            system("losetup", "--detach", device)  # It goes once it is unmounted.
        launcher.callback(disks.unmount, home)
        self.device = device.name
        if file_system == "ext4":
            journal = Path(f"/sys/fs/ext4/{self.device}/journal_task").read_text()
            os.sched_setaffinity(int(journal), cores)

    def start(self) -> None:
        where = ["--dir", self.home / "store", "--listen", self.addr, "--metrics", self.metrics]
        with (self.home.parent / "log").open("a") as log:
            command = [*on(self.cores), *self.command, *where]
            self.process = self.launcher.start(command, stdout=subprocess.DEVNULL, stderr=log)

    def used(self) -> Used:
        """Its helper processes count too."""
        pids = [self.process.pid, *usage.children(self.process.pid)]
        cpu = sum(map(usage.cpu_seconds, pids)) if self.process.poll() is None else float("nan")
        sectors = int(Path(f"/sys/block/{self.device}/stat").read_text().split()[6])
        reads = sum(map(int, re.findall(r"^shardroot_reads_total\S* (\d+)", self.scrape(), re.M)))
        return Used(self.process.pid, cpu, core_seconds(self.cores)[0], 512 * sectors, reads)

    def peak_bytes(self) -> int:
        return usage.memory_bytes(self.process.pid) if self.process.poll() is None else 0

    def scrape(self) -> str:
        with suppress(OSError), urllib.request.urlopen(f"http://{self.metrics}/metrics") as reply:
            return str(reply.read().decode())
        return ""

    def leads(self) -> bool:
        return bool(re.search(r"^shardroot_leader\S* 1", self.scrape(), re.MULTILINE))


def create(
    copies: list[Copy], server: Path, setting: Setting, flags: list[str], world: World | None
) -> list[Copy]:
    """Starts them as one partition, and gives them with the leader first. A `world` is given one of
    the catalogue's nodes in each region."""
    launcher, home = copies[0].launcher, copies[0].home.parent
    role = ["--cluster", "production"] if len(copies) > 1 else ["--create"]
    for copy in copies:
        limits = ["--fsync-delay", "1ms", "--memory", setting.memory]
        copy.command = [server, "serve", *role, *limits, "--log", "warn", *flags]
        copy.start()
    # It is idle under load, and shares the generator's cores.
    catalogue = free_addrs(3 * (setting.has_groups or setting.has_standbys))
    for at, addr in enumerate(catalogue):
        where = ["--dir", home / addr, "--listen", addr, "--accept-power-loss"]
        command = [server, "serve", *role, *where, "--memory", "64MiB", "--log", "error"]
        region = world and [world.home, world.west, world.third][at]
        with region.inside() if region else nullcontext():
            launcher.start(command, stdout=subprocess.DEVNULL)
        if world and region:
            world.claim(region, [addr] + [copy.addr for copy in copies if at == 0])
    if not poll(30, lambda: all(copy.scrape() for copy in copies)):
        raise RuntimeError(f"a node did not start: {(home / 'log').read_text()}")
    if len(copies) > 1:
        zones, file = three_zones([copy.addr for copy in copies]), home / "topology.toml"
        if world:
            zones |= {"z0": [*zones["z0"], catalogue[0]], "w0": [catalogue[1]]}
        file.write_text(topology(zones, cluster=role[1], replicas=3, catalogue=catalogue))
        poll(30, lambda: all(map(is_listening, catalogue)))
        system(server, "cluster", "init", file, *["--groups"] * setting.has_groups)
    leaders = poll(30, lambda: [copy for copy in copies if copy.leads()])
    if not leaders:
        raise RuntimeError(f"no copy leads: {(home / 'log').read_text()}")
    return sorted(copies, key=lambda copy: copy is not leaders[0])
