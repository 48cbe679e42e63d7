"""The whole run on one machine. The clients have a network namespace, so that they count apart."""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import nodes
import report
from meter import metered

from harness.launch import Launcher, poll, system

HOSTS = [f"192.0.2.{n}" for n in (1, 2, 3)]
# The seconds of each phase. The first lets the pool's founding die down.
SETTLE, IDLE, START, STEADY, FAULT, STALL = 25, 20, 10, 30, 10, 5


def join_namespace(launcher: Launcher) -> list[str]:
    """Makes one that reaches `HOSTS`, and gives what comes before a command to run it there."""
    pid = launcher.start(["unshare", "--net", "sleep", "infinity"]).pid
    own = Path("/proc/self/ns/net").readlink()
    poll(10, lambda: Path(f"/proc/{pid}/ns/net").readlink() != own)
    there = ["nsenter", f"--net=/proc/{pid}/ns/net"]
    system("ip", "link", "add", "name", "near", "type", "veth", "peer", "name", "far", "netns", pid)
    for host in HOSTS:
        system("ip", "address", "add", f"{host}/24", "dev", "near")
    system(*there, "ip", "address", "add", "192.0.2.100/24", "dev", "far")
    for where, device in [([], "lo"), ([], "near"), (there, "far")]:
        system(*where, "ip", "link", "set", "dev", device, "up")
    return there


def run(args: argparse.Namespace) -> None:
    """Runs --each partitions here."""
    # As the first process of a namespace, it takes every other with it when it ends.
    if os.getpid() != 1:
        unshare = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*unshare, "--propagation", "private", sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory() as home, Launcher() as launcher:
        args.hosts, args.flags, args.interface = HOSTS, [], None
        args.dir, args.out, args.run, args.phases = Path(home, "data"), Path(home), Path(home), []
        there = join_namespace(launcher)
        zones = [nodes.start(launcher, host, host, args) for host in HOSTS]
        with metered(args.out / "nodes.meter", [pid for zone in zones for pid in zone]):
            nodes.init(args)
            play(launcher, there, zones[0], args)
        report.run(args)


def play(launcher: Launcher, there: list[str], zone: list[int], args: argparse.Namespace) -> None:
    def phase(name: str, seconds: int) -> None:
        began = args.phases[-1].seconds.stop if args.phases else int(time.time())
        args.phases.append(report.Phase(name, range(began, began + seconds)))
        time.sleep(max(0, began + seconds - time.time()))

    time.sleep(SETTLE)
    phase("idle", IDLE)
    load = dict(binary=args.binary, hosts=",".join(HOSTS), clients=args.clients, rate=args.rate)
    load |= dict(seconds=START + STEADY + 2 * FAULT, ramp=0, name="n", out=args.out)
    command = [*there, sys.executable, sys.argv[0], "callers"]
    command += [f"--{flag}={value}" for flag, value in load.items()]
    callers = launcher.start(command, process_group=0, stdout=subprocess.DEVNULL)
    phase("all start at once", START)
    phase("steady", STEADY)
    os.killpg(callers.pid, signal.SIGSTOP)
    time.sleep(STALL)
    os.killpg(callers.pid, signal.SIGCONT)
    phase("the clients stall", FAULT)
    for pid in zone:
        os.kill(pid, signal.SIGKILL)
    phase("a zone is killed", FAULT)
    if callers.wait():
        raise SystemExit("the clients' driver has failed")
