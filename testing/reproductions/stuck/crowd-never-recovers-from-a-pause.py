"""A short pause or a failover should cost a moment, however many clients there are.

Three nodes share one core (`cores=N`). 2,000 clients on the other cores send 1,000 commits a second in all
(`clients=N`, `rate=N`), and a polite one in its own process sends 100. The leader is paused once
for 300 ms. With `kill` or `drain` it is restarted instead. With `burst` there is a bulk load for
2 s, and with `control` nothing. It wants five idle cores, and a faster core needs more clients.

With `all`, all three are paused for 1.5 s. Bug 1998 shows with `all clients=10000 rate=3600 cores=2`
on four cores.
"""

import json
import os
import resource
import signal
import statistics
import sys
import time
from contextlib import contextmanager
from pathlib import Path

from rig import TMP, Cluster, mount, need, run, spawn, verdict

SET = {"clients": "2000", "rate": "1000", "seconds": "35", "cores": "1"} | dict(
    it.split("=") for it in sys.argv if "=" in it
)
CORES, SECONDS, FAULT_AT = sorted(os.sched_getaffinity(0)), int(SET["seconds"]), 10
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


@contextmanager
def on_the_nodes_core():
    os.sched_setaffinity(0, CORES[: int(SET["cores"])])
    yield
    os.sched_setaffinity(0, CORES[int(SET["cores"]) :])


def restart(n):
    with on_the_nodes_core():
        cluster.start(n)


def bench(name, clients, rate):
    flags = [
        "--rate",
        rate,
        "--connections",
        clients,
        "--reads",
        0,
        "--duration",
        f"{SECONDS}s",
        "--start-at",
        T0,
    ]
    return spawn("bench", "--addr", ALL, *flags, stdout=(TMP / name).open("w"))


def cost(first, last):
    """The nodes' and the crowd's CPU in percent of a core, and packets a second."""

    def counts(second):
        time.sleep(max(0, T0 + second - time.time()))
        ticks = [
            sum(
                sum(map(int, Path(f"/proc/{it.pid}/stat").read_text().split()[13:15]))
                for it in group
            )
            for group in (nodes.values(), crowd)
        ]
        return [*ticks, int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[1])]

    return [
        round((b - a) / (last - first)) for a, b in zip(counts(first), counts(last), strict=True)
    ]


memory = mount("memory", "-t", "tmpfs", "tmpfs")
with on_the_nodes_core():
    cluster = Cluster("--fsync-delay", "1ms", shards=4096, dirs=[memory / it for it in "abc"])
ALL, ADDRS, nodes = cluster.form().addr, cluster.addrs, cluster.children
n = cluster.leader()
T0 = int(time.time()) + 5
polite = bench("polite", 1, 100)
crowd = [bench(f"crowd{n}", int(SET["clients"]) // 4, int(SET["rate"]) // 4) for n in range(4)]
before = cost(FAULT_AT - 4, FAULT_AT)
if "kill" in sys.argv:
    nodes[n].kill()
    nodes[n].wait()
    restart(n)
elif "drain" in sys.argv:
    run("cluster", "drain", ADDRS[n], "--addr", ALL)
    nodes[n].terminate()
    nodes[n].wait()
    restart(n)
elif "burst" in sys.argv:
    spawn("bench", "--addr", ALL, "--peak", "--duration", "2s", "--reads", 0)
elif "all" in sys.argv:
    [it.send_signal(signal.SIGSTOP) for it in nodes.values()]
    time.sleep(1.5)
    [it.send_signal(signal.SIGCONT) for it in nodes.values()]
elif "control" not in sys.argv:
    nodes[n].send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    nodes[n].send_signal(signal.SIGCONT)
after = cost(SECONDS - 7, SECONDS - 1)
print("CPU of the nodes, of the crowd, and packets/s. Before:", before, "At the end:", after)
waits = [json.loads(line).get("p50_ms") for line in (TMP / "polite").read_text().splitlines()]
print(
    "The polite client's median wait in each second:", *(f"{it:.0f}" if it else "-" for it in waits)
)
calm = statistics.median(it or 1e6 for it in waits[FAULT_AT - 5 : FAULT_AT - 1])
late = statistics.median([it for it in waits[-6:] if it] or [float("inf")])
need(calm < 30, f"the polite client waited {calm:.0f} ms before the fault")
verdict(late < 50, f"the polite median was {calm:.0f} ms before, and {late:.0f} ms at the end")
