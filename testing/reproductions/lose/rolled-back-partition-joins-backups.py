"""A place should refuse a partition whose machines were all put back to a snapshot, also once its
history has expired.

Three nodes are stopped and copied. They save 40 more commits, which are backed up. The copies are
put back, and go on with other commits to every shard. The control does the same to a lone node.
"""

import sys
import time

from rig import (
    TMP,
    Cluster,
    call,
    free_addrs,
    need,
    parse,
    run,
    serve,
    stop,
    system,
    verdict,
    within,
)

flags, place = ("--history", "3s"), TMP / "place"
if "control" in sys.argv:
    dirs, (addr,) = [TMP / "store"], free_addrs(1)
    running = []

    def start():
        return running.append(serve(dirs[0], "--shards", 4, *flags, listen=addr)[0])

    def halt():
        return stop(running.pop())

    start()
else:
    cluster = Cluster(*flags, shards=4).form()
    dirs, addr, halt = cluster.dirs, cluster.addr, lambda: cluster.stop(0, 1, 2)

    def start():
        return (
            cluster.start(0, 1, 2),
            need(within(30, cluster.healthy), "it did not come back"),
        )


def commit(name: str, count: int, pause: float = 0.1) -> None:
    for n in range(count):
        run("put", "--addr", addr, "--shard", n % 4, f"{name}{n}", name)
        time.sleep(pause)


def back_up(*more):
    return call("backup", "--dir", dirs[0], "--to", place, *more)


commit("first", 4)
halt()
for it in dirs:
    system("cp", "-a", it, f"{it}.snapshot")
start()
commit("lost", 40, 0)
time.sleep(1.5)
need(back_up("--skip-history").returncode == 0, "the first backup failed")
halt()
for it in dirs:  # in place, as a volume's snapshot is put back
    system("find", it, "-mindepth", 1, "-delete")
    system("cp", "-a", f"{it}.snapshot/.", it)
start()
commit("other", 44)
time.sleep(1.2)
early = back_up()
need(
    early.returncode != 0 and not parse(early.stdout),
    f"it was not refused at first: {early.stderr}",
)


def has_expired():
    return (
        "too_old"
        in (it := call("watch", "--dir", dirs[0], "--from", 44, "--no-follow")).stdout + it.stderr
        or "history" in it.stderr
    )


need(within(90, has_expired, 0.5), "its history did not expire")
late = back_up()
listed = [it for it in run("backup", "list", "--from", place) if it["state"] == "complete"]
if len(listed) == 1:
    verdict(True, f"still refused: {late.stderr}")
commit("last", 1, 1.2)
after = back_up()
run("restore", "--from", place, "--dir", TMP / "restored")
lost = sum("lost" in line for line in call("dump", "--dir", TMP / "restored").stdout.split("\n"))
verdict(
    False,
    f"refused at first, then backup {listed[-1]['backup']} joined the line, and the next exits {after.returncode}; "
    f"a restore has {lost} of the 40 commits of backup 1. It said: {late.stderr}",
)
