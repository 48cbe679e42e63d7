"""`add-partition` should never give out the number of a live partition, also if the node in
`--addr` has a damaged map.

One bit of a lone node's `map` is flipped. It restarts with only its own partition in the map, until
another node happens to call it. The command takes that partition for partition 0, and so for the
judge of new numbers. The control leaves the file whole.
"""

import json
import subprocess
import sys
import time

from rig import TMP, call, free_addrs, need, next_line, parse, run, spawn, stop, verdict

control = sys.argv[1:] == ["control"]
*addrs, new = free_addrs(4)


def start(addr: str) -> subprocess.Popen[bytes]:
    return spawn(
        "serve", "--cluster", "c", "--dir", TMP / addr, "--listen", addr, stdout=subprocess.PIPE
    )


nodes = [start(addr) for addr in [*addrs, new]]
(TMP / "topology.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps(addrs)}\n'
)
run("cluster", "init", TMP / "topology.toml")
run("put", "--addr", addrs[0], "--partition", 2, "--shard", 1, "k", "saved")
time.sleep(1.5)
stop(nodes[1])
if not control:
    file = TMP / addrs[1] / "map"
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)
need(next_line(start(addrs[1])), "the node did not start")
time.sleep(0.3)
added = call(
    "cluster", "add-partition", f"z={new}", "--shards", 8, "--addr", addrs[1], "--timeout", "10s"
)
number = parse(added.stdout)[0]["partition"] if added.returncode == 0 else None
time.sleep(30 if number == 2 else 0)
seen = [
    run("get", "--addr", addr, "--partition", 2, "--shard", 1, "k")[0]["value"]
    for addr in (addrs[2], new)[: 1 + (number is not None)]
]
verdict(
    number != 2 and set(seen) == {"saved"},
    f"with partitions 0 to 2 live, the new one got the number {number}; a saved key of partition 2 reads as {seen} through two nodes",
)
