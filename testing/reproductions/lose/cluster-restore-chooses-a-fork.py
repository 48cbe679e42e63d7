"""`cluster restore` should not choose between two courses of a partition, and should give the one
that has taken the place over. The nodes are put back to copies of their directories in between.
"""

import shutil

from rig import TMP, Cluster, call, need, run, system, verdict, within

places, chosen = TMP / "places", TMP / "chosen"
places.mkdir()
place = places / "partition-0"
cluster = Cluster("--backup-to", places, "--backup-every", "1s").form()


def is_backed_up(value: str, where: object) -> bool:
    root = run("put", "--addr", cluster.addr, "--shard", 1, "k", value)[0]["root"]
    return within(30, lambda: root in call("backup", "list", "--from", where).stdout, 0.3)


need(is_backed_up("first", place), "there was no backup")
cluster.stop(0, 1, 2)
for it in cluster.dirs:
    system("cp", "-a", it, f"{it}.copy")
cluster.start(0, 1, 2)
need(is_backed_up("test", place), "there was no second backup")
cluster.stop(0, 1, 2)
for it in cluster.dirs:
    system("find", it, "-mindepth", 1, "-delete")
    system("cp", "-a", f"{it}.copy/.", it)
cluster.start(0, 1, 2)
is_kept = is_backed_up("real", place / "fork-1")
for n in (0, 1, 2):
    cluster.kill(n)
    shutil.rmtree(cluster.dirs[n])

cluster.start(0, 1, 2)
restore = ("cluster", "restore", "--from", places, "--take-over")
first = call(*restore, "--accept-data-loss")
if not (is_kept and first.returncode and "have parted" in first.stderr):
    verdict(False, f"both courses are kept: {is_kept}. The restore exits {first.returncode}")
run("restore", "--from", place / "fork-1", "--dir", chosen)
run("backup", "--dir", chosen, "--to", place, "--take-over")
run(*restore)
value = run("get", "--addr", cluster.addr, "--shard", 1, "k")[0]["value"]
run("backup", "--dir", cluster.dirs[0], "--to", place, "--take-over", "--allow-stale")
goes_on = is_backed_up("later", place)
verdict(value == "real" and goes_on, f"after the choice k = {value!r}; backups go on: {goes_on}")
