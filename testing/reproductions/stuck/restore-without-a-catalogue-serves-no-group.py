"""A restored pool serves every group (P253).

A pool is restored with a topology that names no catalogue, which `init --groups` would refuse. The
restore must refuse too, or the groups must be served. With `control` the topology names one.
"""

import sys

from pools import Pool

from rig import TMP, call, need, parse, run, verdict, within

from harness.launch import three_zones, topology

(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s", partitions=1).form()
KEY = ("--group", "acme", "--lane", "l", "k")
seq = run("put", *pool.at, *KEY, "v")[0]["seq"]


def is_backed_up():
    listed = parse(call("backup", "list", "--from", place / "partition-0").stdout)
    return any(it.get("seq", 0) >= seq for it in listed)


need(within(30, is_backed_up, 0.3), "no backup came")
pool.kill()
new = Pool(partitions=1)
if "control" not in sys.argv:
    own = new.addrs[:1]
    new.topology.write_text(topology(three_zones(own), [own], cluster=new.name, replicas=1))
done = call("cluster", "restore", "--from", place, new.topology, "--take-over")
if done.returncode:
    need("catalogue" in done.stderr, f"the restore failed: {done.stderr}")
    verdict("control" not in sys.argv, f"the restore is refused: {done.stderr}")
read = call("get", *new.at, *KEY)
check = call("cluster", "status", *new.at, "--check").returncode
verdict(
    read.returncode == 0,
    f"the restore exits 0, `status --check` {check}, and a read {read.returncode}: {read.stderr}",
)
