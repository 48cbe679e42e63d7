"""A backup that is restored on the machines of another partition should be refused, or go back to
its own number.
"""

import shutil
import time

from rig import TMP, Cluster, call, need, parse, run, verdict, within

cluster = Cluster(partitions=3).form()


def get(p):
    return call(
        "get", "--addr", cluster.addr, "--partition", p, "--timeout", "3s", "--shard", 1, "whose"
    )


for p in range(3):
    run("put", "--addr", cluster.addr, "--partition", p, "--shard", 1, "whose", p)
time.sleep(2)
for p in range(3):
    need(
        run("backup", "--dir", cluster.dirs[3 * p], "--to", TMP / f"p{p}")[0]["seq"] == 1,
        "a backup lacks its commit",
    )

wrong, figures = 0, []
for mistake, backups in (("two swapped", (0, 2, 1)), ("one restored twice", (0, 0, 2))):
    cluster.stop(*cluster.nodes)
    for folder in cluster.dirs:
        shutil.rmtree(folder, ignore_errors=True)
    if any(
        call("restore", "--from", TMP / f"p{b}", "--dir", cluster.dirs[3 * p]).returncode
        for p, b in enumerate(backups)
    ):
        figures.append(f"{mistake}: restore refuses")
        continue
    cluster.start(*cluster.nodes)
    init = call("cluster", "init", TMP / "topology.toml")
    within(0 if init.returncode else 10, cluster.healthy)
    served = {
        p: parse(done.stdout)[0]["value"] for p in range(3) if (done := get(p)).returncode == 0
    }
    wrong += sum(value not in (str(p), None) for p, value in served.items())
    figures.append(
        f"{mistake}: init exits {init.returncode}, and partitions hold the data of {served}"
    )
verdict(not wrong, "; ".join(figures))
