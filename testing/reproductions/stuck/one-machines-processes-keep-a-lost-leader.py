"""A leader "hands over in about 2 seconds" if it is "out of its clients' reach" (Q169).

Six machines (addresses) send 50 commits a second each, and a seventh runs two small processes with two a second each.
A firewall cuts the six from the leader alone: 6 of 7 machines, 6 of 8 processes, and 99% of the commits. They must save
again within 15 s. With `control` the seventh machine sends the same from one process. With `one` a single machine with
twelve processes is cut off, beside one light process elsewhere.
"""

import isolation

isolation.isolate(network=True)

import contextlib
import sys
import threading
import time

from rig import Cluster, lines, need, put, spawn, system, verdict_now, within

GID, is_one = 61000, "one" in sys.argv
system("ip", "link", "set", "lo", "up")
snat = "".join(f"meta skgid {GID + n} snat to 127.0.9.{n}; " for n in range(1, 8))
system(
    "nft",
    f"table ip machines {{ chain out {{ type nat hook postrouting priority 100; {snat} }}; }}",
)
cluster = Cluster("--memory", "32MiB").form()
time.sleep(8)  # Leadership settles in its zone.


class Load:
    def __init__(self, machine, gap):
        wrap = "setpriv", "--regid", GID + machine, "--clear-groups"
        self.child = spawn(
            "apply", "--addr", cluster.addr, "--timeout=60s", wrap=wrap, stdin=-1, stdout=-1
        )
        self.gap, self.saved = gap, 0.0
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        with contextlib.suppress(OSError, ValueError):
            while True:
                began = time.monotonic()
                self.child.stdin.write(lines([{"ops": [put(0, "k", str(began))]}]).encode())
                self.child.stdin.flush()
                if b'"seq"' in self.child.stdout.readline():
                    self.saved = time.monotonic()
                time.sleep(self.gap)


busy = [Load(1, 0.04) for _ in range(12)] if is_one else [Load(n, 0.02) for n in range(1, 7)]
light = [Load(7, 0.25)] if "control" in sys.argv or is_one else [Load(7, 0.5), Load(7, 0.5)]
time.sleep(5)
need(all(it.saved for it in busy + light), "a client has not begun")
leader = cluster.leader()
port = cluster.addrs[leader].split(":")[1]
rule = f"type filter hook output priority 0; tcp dport {port} meta skgid {GID + 1}-{GID + 6} drop;"
system("nft", f"table ip wall {{ chain out {{ {rule} }}; }}")
began = time.monotonic()
is_back = within(15, lambda: all(it.saved > began + 0.3 for it in busy))
took = time.monotonic() - began
verdict_now(
    is_back,
    f"after {took:.1f} s the clients that were cut off save {'again' if is_back else 'nothing'}; the leader was node {leader}, and is node {cluster.leader()}",
)
