"""A node with an empty disk should get its copy over a link that is slow but moving (bug 58, for
images).

The store has 70 MB and is idle. The kernel's shaper gives the link to the third node 4 Mbit/s, with
a queue of 100 ms, and that node is emptied. After a minute it should hold much of what the link has
carried. With `control` the link has 40 Mbit/s. Needs root and iproute2.
"""

from isolation import isolate

isolate(network=True)
import json
import os
import shutil
import subprocess
import sys
import time

from rig import TMP, cleanup, fill, kill, run, spawn, stop, system, verdict, within

far = subprocess.Popen(["unshare", "-n", "sleep", "infinity"])
cleanup.callback(kill, far)
time.sleep(0.5)
inside = ["nsenter", "-t", far.pid, "-n"]
system(
    "sh",
    "-ec",
    f"ip link set lo up; ip link add near type veth peer name far netns {far.pid}; ip addr add 10.9.0.1/24 dev near; ip link set near up",
)
system(
    *inside, "sh", "-ec", "ip link set lo up; ip addr add 10.9.0.2/24 dev far; ip link set far up"
)
addrs, log = ["10.9.0.1:7400", "10.9.0.1:7401", "10.9.0.2:7400"], (TMP / "log").open("ab")


def start(n):
    flags = ["--dir", TMP / f"n{n}", "--listen", addrs[n], "--insecure"]
    return spawn("serve", "--cluster", "c", *flags, wrap=inside * (n == 2), stderr=log)


nodes = [start(n) for n in range(3)]
zones = "".join(f'z{n} = ["{addr}"]\n' for n, addr in enumerate(addrs))
(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = 3\nshards = 64\n[zones]\n{zones}[[partition]]\nnodes = {json.dumps(addrs)}\n'
)
run("cluster", "init", TMP / "t.toml")
fill(addrs[0], list(range(4400)), 64)
run("compact", "--addr", addrs[0], "--purge")  # ends history, so that only an image will do
stop(nodes[2])
shutil.rmtree(TMP / "n2")

rate = os.environ.get("RATE", "40mbit" if "control" in sys.argv else "4mbit")
system(
    *f"tc qdisc add dev near root tbf rate {rate} burst 32kb latency {os.environ.get('QUEUE', '100ms')}".split()
)
started = time.monotonic()
start(2)


def held():
    try:
        files = [it for part in ("staging", "tables") for it in (TMP / "n2" / part).iterdir()]
        return sum(it.stat().st_size for it in files if "partial" not in it.name) >> 20
    except OSError:
        return 0


def carried():
    show = ["tc", "-s", "qdisc", "show", "dev", "near"]
    stats = subprocess.run(show, text=True, capture_output=True).stdout
    return int(stats.split("Sent ")[-1].split()[0]) >> 20


# That is what the link carries in a minute, however busy this machine is.
within(180, lambda: held() >= 12 or carried() >= 28, 1)
failures = [line for line in (TMP / "log").read_text().splitlines() if "cannot fetch" in line]
verdict(
    held() >= 12,
    f"after {time.monotonic() - started:.0f} s the link has carried {carried()} MiB, and the node holds {held()}; "
    f"{len(failures)} fetches failed {[it[-130:] for it in failures[-1:]]}",
)
