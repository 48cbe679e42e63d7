"""If an idle connection was dropped unseen, any call should leave it as soon as an open stream does.

A client of eight partitions reads from each, and then uses only the last for 40 s. A firewall forgets its idle connections.
It then commits to partition 0, which must take under 2 s. With `control` it reads there, as it did before.
"""

import isolation

isolation.isolate(network=True)

import re
import subprocess
import sys
import time

from pools import Caller, Pool

from rig import need, system, verdict

system("ip", "link", "set", "lo", "up")
pool = Pool(partitions=8).form()
groups, client = [pool.group_in(it) for it in range(8)], Caller("--addr", pool.addrs[7])
GET, ADD = {"get": {"key": "n"}}, {"ops": [{"op": "add", "key": "n", "by": 1}]}


def ask(partition, request):
    began = time.monotonic()
    need("error" not in client.ask({"group": groups[partition], **request}), "a request failed")
    return time.monotonic() - began


for partition in range(8):
    ask(partition, GET)
for _ in range(40):
    ask(7, GET)
    time.sleep(1)
sockets = subprocess.run(
    ["ss", "-Htnp", "dst", pool.addrs[0]], capture_output=True, text=True
).stdout
for port in re.findall(rf":(\d+) +\S+ +users:.*pid={client.child.pid},", sockets):
    rules = f"type filter hook input priority 0; tcp sport {port} drop; tcp dport {port} drop;"
    system("nft", f"table ip forgets{port} {{ chain in {{ {rules} }}; }}")
took = ask(0, GET if "control" in sys.argv else ADD)
verdict(took < 2, f"it took {took:.1f} s")
