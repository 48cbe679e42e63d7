"""One run: a new partition, a load, and perhaps a fault."""

import json
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from copies import Copy, core_seconds, create
from result import Cost, Json, Result
from setting import Setting
from standbys import Standbys
from threads import Threads

from harness.launch import Launcher, poll
from harness.regions import World

# A new store's first seconds count, and are also reported apart.
START_SECONDS = 5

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


def run(args: Namespace, server: Path, setting: Setting, seed: int) -> Result:
    taken = args.copies * setting.cores * (1 + setting.has_standbys)
    own = [args.cpus[at : at + setting.cores] for at in range(0, taken, setting.cores)]
    os.sched_setaffinity(0, args.cpus[taken:] or args.cpus)
    with Launcher() as launcher:
        home = Path(launcher.enter_context(tempfile.TemporaryDirectory(dir=args.images)))
        copies = [Copy(launcher, home / str(n), it, args.fs) for n, it in enumerate(own)]
        world = launcher.enter_context(closing(World())) if setting.has_standbys else None
        copies, far = create(copies[:3], server, setting, args.serve, world), copies[3:]
        standbys = Standbys(world, server, copies[0], far) if world else None
        steps = FAULTS.get(args.fault, [])
        if standbys and args.switch:
            steps = [lambda _: standbys.switch("west"), lambda _: standbys.switch("home")]
        result = measure(args, copies, setting, seed, steps)
        result.standbys = f" | {standbys.end()}" if standbys else ""
        if args.stages:
            print_stages(copies)
        sys.stderr.writelines((home / "log").read_text().splitlines(True)[: args.log_lines])
        return result


def measure(
    args: Namespace, copies: list[Copy], setting: Setting, seed: int, faults: list[Step]
) -> Result:
    launcher, addrs = copies[0].launcher, ",".join(copy.addr for copy in copies)
    bench = [args.generator, "bench", "--json", "--addr", addrs, *setting.load(), *args.load]
    # One generator hands over to another, so that each part has a histogram of its own.
    begin, parts = int(time.time() + 2.5), []
    for after, length in [(0, START_SECONDS), (START_SECONDS, args.seconds - START_SECONDS)]:
        timing = ["--seed", seed + after, "--start-at", begin + after, "--duration", length]
        parts.append((launcher.start([*bench, *timing], stdout=subprocess.PIPE), length))
    time.sleep(max(0, begin - time.time()))
    if args.beside:
        start_beside(launcher, args.beside, copies)

    before, stolen = [copy.used() for copy in copies], core_seconds(args.cpus)[1]
    steps = {args.seconds * n // 3: it for n, it in enumerate(faults, 1)}
    watched = [Threads(copy.process.pid) for copy in copies if args.threads]
    seconds: list[Json] = []
    reports: list[Json] = []
    for generator, length in parts:
        for line in map(json.loads, generator.stdout or ()):
            if "second" not in line:
                reports.append(line)
            elif line["second"] < length:
                seconds.append(line)
                if not args.fault and any(copy.process.poll() is not None for copy in copies):
                    log = (copies[0].home.parent / "log").read_text()
                    raise RuntimeError(f"a copy has ended: {log[-1000:]}")
                for threads in watched:
                    threads.look()
                if args.each_second:
                    waits = (f"{it}={line[f'{it}_ms']:.1f}" for it in ("p50", "p99", "read_p99"))
                    print(len(seconds), *waits, flush=True)
                if step := steps.get(len(seconds)):
                    step(copies)
    if len(reports) < len(parts):
        raise RuntimeError("the generator failed")
    commits, costs = max(1, sum(report["commits"] for report in reports)), []
    for name, threads in zip(["leader", "follower", "follower"], watched, strict=False):
        print(f"  {name}:", threads.describe(commits))
    for copy, then in zip(copies, before, strict=True):
        now = copy.used()
        busy = (now.busy_seconds - then.busy_seconds) / setting.cores / args.seconds
        cpu, written = now.cpu_seconds - then.cpu_seconds, now.disk_bytes - then.disk_bytes
        cpu = cpu if now.process == then.process else math.nan
        costs.append(Cost(1e6 * cpu / commits, busy, written / commits, copy.peak_bytes()))
    stolen = (core_seconds(args.cpus)[1] - stolen) / len(args.cpus) / args.seconds
    shares_cores = len(args.cpus) == args.copies * setting.cores
    return Result(reports[0], reports[1], seconds[START_SECONDS:], costs, stolen, shares_cores)


def start_beside(launcher: Launcher, command: str, copies: list[Copy]) -> None:
    pids = {"LEADER": copies[0].process.pid, "FOLLOWER": copies[-1].process.pid}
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
