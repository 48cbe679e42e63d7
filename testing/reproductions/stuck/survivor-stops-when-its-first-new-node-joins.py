"""The manual's recipe for two lost nodes: force the third on, and replace the others. The replacement
must end, and the partition serve. A new node needs an image, as in any partition that is older than
its history. Here it was seeded. With `control` it was not, so the new node replays the log.

With `one-copy` the survivor saves commits while the image is fetched, and the operator then forces
the recovery that `cluster status` advises. Those commits must stay.
"""

import sys
import time

from rig import TMP, Cluster, call, fill, lines, need, parse, put, run, spawn, verdict, within

is_one_copy = "one-copy" in sys.argv
if "control" not in sys.argv:
    run("apply", "--dir", TMP / "n0", "--shards", 8, stdin=lines([{"ops": [put(0, "k", "seed")]}]))
cluster = Cluster("--memory", "16MiB", "--fetch-rate", "1MiB", spares=1).form()
at = ("--addr", cluster.addrs[0])
key = (*at, "--timeout", "10s", "--shard", 0, "k")
fill(cluster.addr, list(range(200)), 8)
run("put", *key, "first")
time.sleep(1)
for n in (1, 2):
    cluster.kill(n)
force = ["cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at]
force += [f"--off={cluster.addrs[1]},{cluster.addrs[2]}", *["--one-copy"] * is_one_copy]
need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")
swap = spawn("cluster", "replace", cluster.addrs[1], cluster.addrs[3], *at, "--timeout", "25s")
saved = "first"
if is_one_copy:
    time.sleep(1.5)  # The fetch takes 3 s.
    run("put", *key, saved := "second")
code, problems = swap.wait(90), cluster.problems()
if not is_one_copy:
    exits = [code, call("put", *key, "later").returncode]
    verdict(exits == [0, 0], f"replace and put exit {exits}: {problems}")
if code:
    call(*force)
values = [it.get("value") for it in parse(call("get", *key).stdout)]
verdict(values == [saved], f"replace exits {code}, {saved!r} was saved, and a read gives {values}")
