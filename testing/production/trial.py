"""One run: a new partition, a load, and perhaps a fault."""

import math
import os
import re
import signal
import subprocess
import sys
import tempfile
from argparse import Namespace
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

import floor
from copies import Copy, core_seconds, create
from generators import Generators
from result import Cost, LoadCost, Result
from setting import Setting
from standbys import Standbys
from threads import Threads, describe, micros
from waits import Slice, answered, merged, wait

from harness.launch import Launcher, poll
from harness.regions import World

# Counters are read so long before the load begins, and before it ends.
LOOK_SECONDS = 0.1

Step = Callable[[list[Copy]], object]
# What happens a third of the way through, and at two thirds. The leader is the first copy.
FAULTS: dict[str, list[Step]] = {
    "follower-paused": [
        lambda copies: copies[1].process.send_signal(signal.SIGSTOP),
        lambda copies: copies[1].process.send_signal(signal.SIGCONT),
    ],
    "follower-restarted": [
        lambda copies: copies[1].process.kill(),
        lambda copies: copies[1].start(),
    ],
    "leader-killed": [lambda copies: copies[0].process.kill()],
}


def run(args: Namespace, server: Path, generator: Path, setting: Setting, seed: int) -> Result:
    taken = args.copies * setting.cores * (1 + setting.has_standbys)
    cpus = args.cpus * taken  # Only with --share-cores do they come round again.
    own = [cpus[at : at + setting.cores] for at in range(0, taken, setting.cores)]
    os.sched_setaffinity(0, args.cpus[taken:] or args.cpus)
    with Launcher() as launcher:
        home = Path(launcher.enter_context(tempfile.TemporaryDirectory(dir=args.images)))
        copies = [Copy(launcher, home / str(n), it, args.fs) for n, it in enumerate(own)]
        world = launcher.enter_context(closing(World())) if setting.has_standbys else None
        copies, far = copies[:3], copies[3:]
        if floor.is_floor(server):
            copies, generator = floor.create(copies, server, args.serve), server
        else:
            copies = create(copies, server, setting, args.serve, world)
        standbys = Standbys(world, server, copies[0], far) if world else None
        steps = FAULTS.get(args.fault, [])
        if standbys and args.switch:
            steps = [lambda _: standbys.switch("west"), lambda _: standbys.switch("home")]
        result = measure(args, Generators(args, generator, copies, setting, seed), copies, steps)
        if standbys:
            figures, result.are_standbys_sound = standbys.end()
            result.standbys = f" | {figures}"
        if args.stages:
            print_stages(copies)
        sys.stderr.writelines((home / "log").read_text().splitlines(True)[: args.log_lines])
        return result


def measure(args: Namespace, load: Generators, copies: list[Copy], faults: list[Step]) -> Result:
    load.wait_until(-LOOK_SECONDS)
    if args.beside:
        start_beside(copies[0].launcher, args.beside, copies, load.pids[0])
    nodes, clients = [Threads(it.process.pid) for it in copies], list(map(Threads, load.pids))
    before, stolen = [copy.used() for copy in copies], core_seconds(args.cpus)[1]
    load_busy = core_seconds(load.cores)[0]
    steps = {args.seconds * n // 3: it for n, it in enumerate(faults, 1)}
    for second in range(1, args.seconds):
        load.wait_until(second)
        if step := steps.get(second):
            step(copies)
        if not args.fault and any(copy.process.poll() is not None for copy in copies):
            log = (copies[0].home.parent / "log").read_text()
            raise RuntimeError(f"a copy has ended: {log[-1000:]}")
        for threads in nodes if args.threads else []:
            threads.look()
    # Costs are those of the timed seconds, in which the generators' threads are all still there.
    load.wait_until(args.seconds - LOOK_SECONDS)
    for threads in clients + nodes:
        threads.look()
    load_busy = (core_seconds(load.cores)[0] - load_busy) / len(load.cores) / args.seconds
    after = [copy.used() for copy in copies]
    stolen = (core_seconds(args.cpus)[1] - stolen) / len(args.cpus) / args.seconds

    slices, reports = load.results()
    timed = merged(slices, 0, args.seconds - LOOK_SECONDS)
    # The last look falls within a slice, so its requests count by the time.
    scale = (args.seconds - LOOK_SECONDS) / timed.until
    commits, reads = (max(1, round(scale * answered(it))) for it in (timed.commits, timed.reads))
    costs = []
    for copy, threads, then, now in zip(copies, nodes, before, after, strict=True):
        busy = (now.busy_seconds - then.busy_seconds) / len(copy.cores) / args.seconds
        cpu, written = now.cpu_seconds - then.cpu_seconds, now.disk_bytes - then.disk_bytes
        cpu = cpu if now.process == then.process else math.nan
        # The floor has no metrics, and its followers share the reads evenly.
        own_reads = now.reads - then.reads if copy.command else reads // 2 * (copy is not copies[0])
        requests = own_reads + commits * (copy is copies[0])
        callers = micros([threads], "callers") / max(1, requests)
        # A fault moves the commits to another copy, and starts the counts again.
        callers = math.nan if faults else callers
        costs.append(Cost(1e6 * cpu / commits, callers, busy, written / commits, copy.peak_bytes()))
    if args.threads:
        for name, threads in zip(["leader", "follower", "follower"], nodes, strict=False):
            print(f"  {name}:", describe([threads], commits))
        print("  clients:", describe(clients, commits + reads))
    for fault in ("first_error", "first_wrong"):
        if first := next((it[fault] for it in reports if fault in it), None):
            print(f"  {fault}: {first}")
    if args.each_second:
        print_each_second(slices)
    requests, fault_at = commits + reads, min(steps, default=None)
    busiest = max(it.ran_ns for of in clients for it in of.used()) / 1e9 / args.seconds
    making = micros(clients, "load") / requests
    spent = LoadCost(micros(clients) / requests, making, (load_busy, busiest))
    shares_cores = not set(load.cores).isdisjoint(copies[0].cores)
    return Result(args.seconds, slices, reports, costs, spent, stolen, shares_cores, fault_at)


def print_each_second(slices: list[Slice]) -> None:
    for second in range(math.ceil(slices[-1].until)):
        it = merged(slices, second, second + 1)
        p50, p99, reads = wait(it.commits, 0.5), wait(it.commits, 0.99), wait(it.reads, 0.99)
        print(second + 1, f"p50={p50:.1f} p99={p99:.1f} read_p99={reads:.1f}")


def start_beside(launcher: Launcher, command: str, copies: list[Copy], client: int) -> None:
    pids = {"LEADER": copies[0].process.pid, "FOLLOWER": copies[-1].process.pid, "CLIENT": client}
    environment = os.environ | {name: str(pid) for name, pid in pids.items()}
    environment["ADDRS"] = ",".join(copy.addr for copy in copies)
    shell = launcher.start(["bash", "-c", command], env=environment, process_group=0)
    launcher.callback(end_group, shell)


def end_group(shell: subprocess.Popen[bytes]) -> None:
    """Asks first, so that a profiler can finish its file."""
    with suppress(ProcessLookupError):
        os.killpg(shell.pid, signal.SIGTERM)
        poll(10, lambda: shell.poll() is not None)
        os.killpg(shell.pid, signal.SIGKILL)


def print_stages(copies: list[Copy]) -> None:
    """The mean of each stage in µs: the leader's for a request, and a follower's for a batch.
    A request's stages also have the buckets of their median and their p99."""
    for name, copy in [("leader", copies[0]), ("follower", copies[-1])]:
        text, means = copy.scrape(), []
        of = r'^shardroot_(\w+)_stage_seconds_{}\{{.*stage="(\w+)".*\}} (\S+)'
        sums, counts = (re.findall(of.format(it), text, re.MULTILINE) for it in ("sum", "count"))
        batches = re.findall(r"^shardroot_batches_total\S* (\S+)", text, re.MULTILINE)
        if copy is not copies[0]:
            of = r'^shardroot_(batch)_seconds_total\{.*stage="(\w+)".*\} (\S+)'
            own = re.findall(of, text, re.MULTILINE)
            sums, counts = sums + own, counts + [(kind, it, *batches) for kind, it, _ in own]
        for (kind, stage, seconds), (*_, count) in zip(sums, counts, strict=True):
            if int(count):
                means.append(f"{kind}.{stage}={1e6 * float(seconds) / int(count):.0f}")
                means[-1] += buckets_of(text, kind, stage, int(count))
        means += [f"batches={it}" for it in batches]
        print(f"  {name}:", *means)


def buckets_of(metrics: str, kind: str, stage: str, count: int) -> str:
    lines = re.findall(rf'^shardroot_{kind}_stage_seconds_bucket.*"{stage}".*', metrics, re.M)
    buckets = [(float(it.split('le="')[1].split('"')[0]), int(it.split()[-1])) for it in lines]
    ends = ([end for end, below in buckets if below >= share * count] for share in (0.5, 0.99))
    return "".join(f"/{1e6 * min(it):.0f}" for it in ends if it)
