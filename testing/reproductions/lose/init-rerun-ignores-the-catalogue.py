"""`init` never creates a partition twice, while other nodes of its topology remember it.

One partition and a catalogue. The partition's nodes come up on empty directories, as when their
volumes are not mounted, and `init` is run again. With `control` the other three nodes are a second
partition in place of the catalogue. With `lone` the partition has one node.
"""

import json
import sys
import time

from rig import TMP, Cluster, call, run, verdict

cluster = Cluster(partitions=2) if "control" in sys.argv else Cluster(spares=3)
own = [0] if "lone" in sys.argv else [0, 1, 2]
topology, addr = TMP / "topology.toml", ("--addr", cluster.addrs[0])
if "lone" in sys.argv:
    topology.write_text(
        f'cluster = "{TMP.name}"\nreplicas = 1\nshards = 8\n[zones]\nz0 = ["{addr[1]}"]\n'
    )
if "control" not in sys.argv:
    topology.write_text(f"catalogue = {json.dumps(cluster.addrs[3:])}\n" + topology.read_text())
cluster.form()
run("put", *addr, "--shard", 1, "k", "saved")
cluster.stop(*own)
for n in own:
    cluster.dirs[n] = TMP / f"empty{n}"
cluster.start(*own)
again = call("cluster", "init", topology, "--timeout", "10s")
print("init:", again.returncode, again.stdout, again.stderr)
time.sleep(25)
get = call("get", *addr, "--timeout", "3s", "--shard", 1, "k")
print("get:", get.returncode, get.stdout, get.stderr)
put = call("put", *addr, "--timeout", "3s", "--shard", 1, "k2", "later")
print("status:", call("cluster", "status", *addr, "--check").returncode)
cluster.stop(*own)
for n in own:
    cluster.dirs[n] = TMP / f"n{n}"
cluster.start(*own)
kept = "later" in call("get", *addr, "--shard", 1, "k2").stdout
verdict(
    put.returncode or kept,
    f"the rerun exited {again.returncode}, a put {put.returncode}; it is on the real disks: {kept}",
)
