"""What forced recoveries of 0.5.0 have stored still works after the upgrade.

SHARDROOT_0_5 names that release's binary. Under it a lagging node is forced on and dies, and the
others replace it, and are then forced on twice. They are upgraded, and forced on again with a clock that
is a day slow. The emptied members then replay every era, and nothing may stop or be lost.
"""

import os
import shutil
import time

import rig
from rig import TMP, Cluster, await_listening, call, need, run, spawn, verdict, within

from harness.clock import Clock

need(previous := os.environ.get("SHARDROOT_0_5"), "this needs the binary of 0.5.0")
present, rig.BIN = rig.BIN, previous
cluster = Cluster("--memory", "16MiB", spares=1).form()
addrs, saved = cluster.addrs, []
at = "--addr", ",".join(addrs[1:])


def force(node: int) -> None:
    words = "cluster", "force-recover", "--partition", 0, "--accept-data-loss"
    need(within(30, lambda: not call(*words, "--addr", addrs[node]).returncode, 0.5), "no recovery")


def save() -> None:
    saved.append(f"k{len(saved)}")
    run("put", *at, "--shard", 0, saved[-1], "v")


def is_healthy() -> bool:
    return not call("cluster", "status", *at, "--check").returncode


def lose_two() -> None:
    for n in 2, 3:
        cluster.kill(n)
        shutil.rmtree(cluster.dirs[n])
    force(1)
    save()
    cluster.start(2, 3)


save()
cluster.kill(0)
time.sleep(8)  # It becomes a learner.
for n in 1, 2:
    cluster.kill(n)
cluster.start(0)
force(0)
cluster.kill(0)
cluster.start(1, 2)
await_listening(addrs[1], addrs[2])
run("cluster", "replace", addrs[0], addrs[3], "--addr", addrs[1])
cluster.start(0)
need(within(60, lambda: cluster.children[0].poll() == 78), "the first recovery was not abandoned")
for _ in range(2):
    need(within(60, is_healthy, 0.5), "the old release does not heal")
    lose_two()
need(within(60, is_healthy, 0.5), "the old release does not heal")

cluster.stop(1, 2, 3)
rig.BIN = present
where = "--cluster", TMP.name, "--dir", cluster.dirs[1], "--listen", addrs[1]
cluster.children[1] = spawn("serve", *where, *cluster.flags, wrap=Clock(TMP, -86400).wrap)
cluster.start(2, 3, 0)
if not within(60, is_healthy, 0.5):
    verdict(False, f"the upgrade stops it: {cluster.problems()}")
if not within(30, lambda: cluster.children[0].poll() == 78):
    verdict(False, "the survivor of the abandoned recovery does not exit")
is_raised = within(60, lambda: '"level":6' in call("cluster", "status", "--all", *at).stdout, 0.5)
need(is_raised, "the level does not rise")
lose_two()
if not within(60, is_healthy, 0.5) or within(15, lambda: not is_healthy(), 0.5):
    verdict(False, f"a recovery after the upgrade stops it: {cluster.problems()}")
keys = {it.get("key") for it in run("dump", *at)}
verdict(keys >= set(saved), f"of the keys {saved}, these are lost: {set(saved) - keys}")
