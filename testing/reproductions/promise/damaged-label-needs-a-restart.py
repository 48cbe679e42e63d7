"""A running node should mend its `label` by itself, so that backups of its directory go on."""

from rig import TMP, Cluster, call, run, verdict, within

cluster = Cluster("--scrub-period", "1s").form()
label = cluster.dirs[0] / "label"
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")
with label.open("r+b") as file:
    file.write(bytes([label.read_bytes()[0] ^ 1]))
backup = ("backup", "--dir", cluster.dirs[0], "--to", TMP / "place")
works = within(8, lambda: call(*backup).returncode == 0, 1)
verdict(works, f"backups {'work' if works else 'still fail after 8 s'}")
