"""If `backup check` finds every place whole, `cluster restore` should work: one wrong bit in a
lease should be reported, or do no harm.
"""

from rig import TMP, Cluster, call, need, parse, run, verdict, within

places = TMP / "places"
places.mkdir()
cluster = Cluster("--backup-to", places, "--backup-every", "2s", partitions=2).form()
for partition in (0, 1):
    run("put", "--addr", cluster.addr, "--partition", partition, "--shard", 1, "k", "v")


def roots():
    return [
        line.get("seq")
        for line in parse(call("cluster", "restore", "--from", places, "--dry-run").stdout)
    ]


need(within(30, lambda: roots() == [1, 1], 0.5), "the partitions were not backed up")
for node in cluster.nodes:
    cluster.kill(node)

leases = sorted((places / "partition-0" / "leases").glob("*.lease"))
damaged = bytearray(leases[-1].read_bytes())
damaged[len(damaged) // 2] ^= 1
leases[-1].write_bytes(damaged)
checked = call("backup", "check", "--from", places / "partition-0").returncode
done = call(
    "cluster", "restore", "--from", places, TMP / "topology.toml", "--dry-run", "--accept-data-loss"
)
verdict(
    done.returncode == 0,
    f"with the newest of {len(leases)} leases damaged, check exits {checked}, and the restore says: {done.stderr.replace(str(TMP), '').strip()}",
)
