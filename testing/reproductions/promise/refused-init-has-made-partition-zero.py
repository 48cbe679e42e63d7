"""`cluster init` "changes nothing until every node has answered and passed its checks" (P140).

Partition 1's node holds a plain store of 8 shards. `init --groups` is refused for it. Run again
without `--groups`, `init` must then give a plain cluster. With `shards`, the mistake is the
topology's shard count. With `control` the first run has no mistake.
"""

import sys

from rig import TMP, call, free_addrs, lines, need, put, run, spawn, verdict

from harness.launch import three_zones, topology

addrs, file = free_addrs(5), TMP / "topology.toml"
run("apply", "--dir", TMP / "n1", "--shards", 8, stdin=lines([{"ops": [put(0, "k", "v")]}]))
for n, addr in enumerate(addrs):
    spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr, "--memory", "32MiB")


def init(shards: int, *flags: str):
    settings = dict(cluster="c", replicas=1, shards=shards, catalogue=addrs[2:])
    file.write_text(topology(three_zones(addrs), [addrs[:1], addrs[1:2]], **settings))
    return call("cluster", "init", file, *flags)


if "control" not in sys.argv:
    first = init(16) if "shards" in sys.argv else init(8, "--groups")
    need(first.returncode, "the mistake was not refused")
problems = ["the refused init made partition 0"] * (TMP / "n0/manifests").exists()
second = init(8)
at = "--addr", addrs[0], "--partition", 0, "--timeout", "5s"
written = call("put", *at, "--shard", 0, "k", "v")
if second.returncode or written.returncode:
    problems.append(
        f"the corrected one exits with {second.returncode} {second.stderr}{written.stderr}"
    )
elif call("put", *at, "--shard", 15, "k", "v").returncode == 0:
    problems.append("the corrected one exits with 0, and partition 0 has 16 shards, not 8")
verdict(not problems, "; ".join(problems) or "the cluster is as its topology says")
