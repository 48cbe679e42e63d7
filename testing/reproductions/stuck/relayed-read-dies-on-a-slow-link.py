"""A read that meets damage should be answered by another copy (P74), also over a slow link.

The link to the damaged node has 1 Mbit/s, and the value has 1 MB. The third node is down, so that no
repair comes. With `control` the link has 40 Mbit/s. Needs root, iproute2 and grpcurl.
"""

from isolation import isolate

isolate(network=True)
import base64
import json
import os
import subprocess
import sys
import time

from far_node import ADDRS, FarCluster

from rig import TMP, need, run, stop, verdict, within

cluster = FarCluster()
value = base64.b64encode(os.urandom(750_000))
seq = run("put", "--addr", ADDRS[0], "--shard", 1, "k", stdin=value.decode())[0]["seq"]
need(within(30, lambda: run("status", "--dir", TMP / "n2")[0]["seq"] >= seq), "it was not copied")
run("compact", "--addr", ADDRS[2])
stop(cluster.nodes[[cluster.roles()[it] for it in ADDRS].index("follower")])
time.sleep(2)  # until the leader has missed it
with next((TMP / "n2" / "tables").iterdir()).open("r+b") as table:
    table.seek(5000)
    table.write(bytes(512))
cluster.shape("40mbit" if "control" in sys.argv else "1mbit")

request = json.dumps({"get": {"shard": 1, "key": base64.b64encode(b"k").decode()}})
get = [*cluster.inside, "grpcurl", "-plaintext", "-d", request, ADDRS[2], "shardroot.v1.Store/Get"]
# The error says to try again, and a client would.
for _ in range(3):
    done = subprocess.run(get, capture_output=True, timeout=120)
    if done.returncode == 0:
        break
need("found damage" in cluster.log.read_text(), "the read met no damage")
verdict(base64.b64encode(value) in done.stdout, done.stderr.decode()[-200:] or "it was answered")
