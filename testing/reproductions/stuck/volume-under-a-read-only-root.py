"""A store, a cluster's node, a backup and a restore should work in a writable volume that is
mounted on a read-only tree.

That is `docker run --read-only -v ...:/data`, or systemd's ProtectSystem=strict with
StateDirectory. `control` leaves the tree writable. Needs root.
"""

import sys

from isolation import isolate

isolate()
import time

from rig import TMP, Cluster, call, lines, mount, put, run, system, verdict, within

root = mount("root", "-t", "tmpfs", "none")
data, place, restored, member = (
    mount(f"root/{name}", "-t", "tmpfs", "none")
    for name in ("data", "backups", "restored", "member")
)
one = lines([{"ops": [put(0, "k", "v")]}])
run("apply", "--dir", TMP / "source", "--shards", 8, stdin=one)
run("backup", "--dir", TMP / "source", "--to", TMP / "place")
if "control" not in sys.argv:
    system("mount", "-o", "remount,bind,ro", root)

done = {
    "create": call("apply", "--dir", data, "--create", "--shards", 8, stdin=one),
    "backup": call("backup", "--dir", TMP / "source", "--to", place),
    "restore": call("restore", "--from", TMP / "place", "--dir", restored),
}
cluster = Cluster(dirs=[member, TMP / "n1", TMP / "n2"])
time.sleep(2)
failed = {name: it.stderr.strip() for name, it in done.items() if it.returncode}
if cluster.children[0].poll() is not None:
    failed["serve --cluster"] = f"exit {cluster.children[0].returncode}"
elif (init := call("cluster", "init", TMP / "topology.toml")).returncode or not within(
    20, cluster.healthy
):
    failed["cluster init"] = init.stderr.strip() or "not healthy"
for name, why in failed.items():
    print(name, why)
verdict(not failed, f"{len(failed)} of 4 fail: {list(failed)}")
