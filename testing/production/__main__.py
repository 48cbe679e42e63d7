"""The production setting, from which every headline figure comes. It needs root.

    python3 testing/production 4:customer:25000 2:customer:40000:few --server OLD --server NEW

Three copies each have their own cores and their own ext4 with a journal, 4 GiB of memory, and 1 ms
added to every fsync. On the other cores, 1,000 clients in ten processes or more load them over
loopback, in an open loop, and check every answer. Each has its own connections, and its requests
fall due by themselves. They connect before the load begins, so its first seconds have a new store
and new processes, but no dialling.

A setting is CORES:WORKLOAD:RATE, with cores for each copy. These may follow, in this order:
`:plain`, since loads with reads otherwise go through a pool with 1,000 groups; the memory, as in
`:1GiB`; `:300clients`, or `:few` for a handful in one process, which gather their requests;
and `:standbys`, which adds three more copies 80 ms away, and prints their lag.

A server may be `shardroot-floor`, which gives the least that the same callers can cost.

Each run prints a line, and a summary comes last. Waits are in ms, and count from when a request
was due. `reads` is their median and p99. `start` is the answers of the first five seconds, and
`steady` the rest, whose `usual` is the median second's p99 and whose `slow` counts the seconds that
missed. Then come, leader first, each copy's CPU for a commit, its `callers`' threads' CPU for each
commit or read that it answered, and the share of its cores that was busy; the leader's disk bytes
for a commit; and the most memory of any. `client` is the generators' µs for each commit or read,
and `making` the part of that in the threads that make, submit and check them. Their `busy` is that
of their cores, and of their busiest thread. After a fault come the longest wait, and the time until
the rate held `again`.

A run marked † measured the machine: the generators were `late`, a thread or the cores of theirs
were full, they shared the copies' cores, or the host had `stolen` some.

It exits 1 after a wrong answer, a failed switch, or standbys that end at another root.
"""

import argparse
import dataclasses
import os
import random
import resource
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))  # For `harness`.

import trial
from floor import READS, is_floor
from result import START_SECONDS, Result, summary
from setting import HEADLINES, Setting

from harness.disks import keep_mounts_apart

# A search ends when a rate that holds and one that does not are this close.
CLOSE_ENOUGH, LOWEST_RATE = 1.1, 1000


def cpu_list(text: str) -> list[int]:
    spans = [[int(end) for end in span.split("-")] for span in text.split(",")]
    return [cpu for span in spans for cpu in range(span[0], span[-1] + 1)]


def parse() -> argparse.Namespace:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser("testing/production", None, __doc__, formatter_class=formatter)
    add, headlines = parser.add_argument, list(map(Setting.parse, HEADLINES))
    add("settings", nargs="*", type=Setting.parse, default=headlines, help=" ".join(HEADLINES))
    add("--server", type=Path, action="append", help="the nodes' binary; repeat it to alternate")
    add(
        "--generator",
        type=Path,
        action="append",
        help="makes the load; or one for each server [the last server]",
    )
    add("--rounds", type=int, default=1, help="runs of each build in each setting [1]")
    add("--seconds", type=int, default=120, help="of each run [120]")
    add("--search", action="store_true", help="go on from each rate to the highest that holds")
    add("--fault", choices=trial.FAULTS, help="what goes wrong for the middle third of a run")
    add("--switch", action="store_true", help="with standbys: that third is served from there")
    add("--copies", type=int, default=3, choices=[1, 3])
    add("--fs", default="ext4", choices=["ext4", "xfs"])
    add("--images", default="/dev/shm", help="holds the disks: 4 GB each at 25,000/s [/dev/shm]")
    add("--cpus", type=cpu_list, help="the copies take the first of these, and the load the rest")
    add("--share-cores", action="store_true", help="with too few cores: only CPU figures count")
    add("--processes", type=int, help="that hold the clients [10, or more for a large load]")
    add("--serve", action="append", default=[], help="a flag for the nodes: --serve=--history=1h")
    add("--load", action="append", default=[], help="a flag for `bench`: --load=--reads=0")
    add(
        "--beside",
        help="a shell command for each run, with $ADDRS and the pids $LEADER, $FOLLOWER, $CLIENT",
    )
    add("--each-second", action="store_true", help="also print each second's waits")
    add("--stages", action="store_true", help="also print each stage's mean, in µs")
    add(
        "--threads",
        action="store_true",
        help="also print each kind of thread's µs running+waiting(turns) for a core: a copy's for "
        "a commit, and the clients' for a request",
    )
    add("--log-lines", type=int, default=0, help="also print so many of the nodes' warnings")
    args = parser.parse_intermixed_args()
    args.server = args.server or [Path("target/release/shardroot")]
    args.generator = args.generator or [it for it in args.server if not is_floor(it)][-1:]
    if len(args.generator) < 2:
        args.generator = (args.generator or args.server[:1]) * len(args.server)
    if len(args.generator) != len(args.server):
        parser.error("give one generator, or one for each server")
    args.cpus = args.cpus or sorted(os.sched_getaffinity(0))
    if missing := [it for it in args.server + args.generator if not os.access(it, os.X_OK)]:
        parser.error(f"no program at {missing[0]}: run `cargo build --release -p shardroot`")
    if args.seconds <= START_SECONDS:
        parser.error(f"a run must last over {START_SECONDS} seconds")
    if args.copies == 1 and (args.fault or any(it.has_groups for it in args.settings)):
        parser.error("a lone node takes only `:plain` settings, and no fault")
    suits_floor = all(it.workload in READS and not it.has_standbys for it in args.settings)
    if any(map(is_floor, args.server)) and (args.fault or args.copies == 1 or not suits_floor):
        parser.error(f"the floor takes three copies under {' or '.join(READS)}, and no fault")
    needed = args.copies * max(it.cores << it.has_standbys for it in args.settings)
    if len(args.cpus) < needed and not args.share_cores:
        parser.error(f"the copies need {needed} cores, and there are {len(args.cpus)}")
    if os.geteuid() != 0:
        parser.error("it mounts file systems, so run it as root")
    return args


def run(server: Path, setting: Setting, seed: int) -> Result:
    generator = args.generator[args.server.index(server)]
    result = trial.run(args, server.absolute(), generator, setting, seed)
    print(setting, name_of(server), result, flush=True)
    results.setdefault((setting, server), []).append(result)
    return result


def name_of(server: Path) -> str:
    """The first part of its path that no other server's has."""
    others = {part for it in args.server if it != server for part in it.parts}
    return next((it for it in server.parts if it not in others), str(server)) if others else "-"


def search(server: Path, setting: Setting, seed: int) -> None:
    holds, misses, rate = 0, 0, setting.rate
    while rate >= LOWEST_RATE and not 0 < misses <= holds * CLOSE_ENOUGH:
        if run(server, dataclasses.replace(setting, rate=rate), seed).holds:
            holds = rate
        else:
            misses = rate
        rate = round((holds * misses) ** 0.5) or holds * 2 or misses // 2
    print(setting, name_of(server), f"held at most {holds}/s", flush=True)


args = parse()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
keep_mounts_apart()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
results: dict[tuple[Setting, Path], list[Result]] = {}
for _ in range(args.rounds):
    for setting in args.settings:
        seed = random.getrandbits(31)
        for server in args.server:
            (search if args.search else run)(server, setting, seed)
if args.rounds > 1 or len(results) > 1:
    print()
    for (setting, server), runs in results.items():
        print(setting, name_of(server), summary(runs))
expiry = Path("/proc/sys/vm/dirty_expire_centisecs").read_text().strip()
if expiry != "3000":
    print(f"vm.dirty_expire_centisecs is {expiry} here, and not Linux's default of 3000")
sys.exit(not all(it.is_right for runs in results.values() for it in runs))
